//! The dated succession of a relay's settings, by which it judges the readings that it tells the agency of.
//!
//! A reading is judged by the settings that the relay had loaded last when the reading was taken, on the reading's
//! datum. So the agency hears the same of an epoch whether the relay watched it, was down, or got it late, and an
//! edit never changes what the past meant.

use std::ops::Range;

use basin_reading::Datum;
use serde::{Deserialize, Serialize};

use super::notice::Subject;
use crate::alerts::Settings;
use crate::{DatumStages, Issuer, Place};

/// All that decides a reach's notices, on every datum. So a change of datum makes no new edition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edition {
    title: String,
    issuer: Issuer,
    /// Without its levels.
    place: Place,
    /// The public stages and the duty officer's.
    datums: Vec<DatumStages>,
}

impl Edition {
    pub fn new(Settings { title, issuer, place }: &Settings, duty: &Place) -> Self {
        let mut own = place.own_stages();
        own.stages.extend_from_slice(&duty.stages);
        own.stages.sort_by_key(|it| it.level_mm);
        let all = duty.other_datums.iter().cloned().chain([own]).filter(|it| !it.stages.is_empty());
        let mut datums = Vec::from_iter(all.map(|it| DatumStages { usual_mm: None, ..it }));
        datums.sort_by_cached_key(|it| it.datum.as_ref().map(Datum::to_string));
        let place = place.with_only(DatumStages::default());
        Self { title: title.clone(), issuer: issuer.clone(), place, datums }
    }

    /// `None` if it has stages, but none on this datum.
    fn on(&self, datum: Option<&Datum>) -> Option<(Settings, Subject)> {
        let is_on_it = |it: &DatumStages| Datum::are_same(it.datum.as_ref(), datum);
        let (chosen, other_datums): (Vec<_>, _) = self.datums.iter().cloned().partition(is_on_it);
        let chosen = chosen.into_iter().next().or(self.datums.is_empty().then(Default::default))?;
        let [public, place] =
            Place { other_datums, ..self.place.with_only(chosen) }.public_and_duty();
        let settings = Settings::new(&self.title, self.issuer.clone(), &public);
        Some((settings, Subject { place, status: self.issuer.status }))
    }
}

/// Oldest first, each with the time from which it is in force.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Editions(Vec<(u64, Edition)>);

impl Editions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first edition holds for all earlier times too.
    pub fn load(&mut self, edition: Edition, now_ms: u64) {
        match self.0.last() {
            None => self.0.push((0, edition)),
            Some((_, last)) if *last == edition => {}
            Some(&(from_ms, _)) => self.0.push((now_ms.max(from_ms + 1), edition)),
        }
    }

    /// When the present edition came into force.
    pub fn since_ms(&self) -> u64 {
        self.0.last().map_or(0, |it| it.0)
    }

    pub fn postdate_the_last(&mut self, time_ms: u64) {
        self.0.last_mut().into_iter().for_each(|it| it.0 = it.0.max(time_ms));
    }

    pub fn redate_to(&mut self, latest_ms: u64) {
        self.0.iter_mut().for_each(|it| it.0 = it.0.min(latest_ms));
    }

    pub fn forget_before(&mut self, time_ms: u64) {
        let begun = self.0.partition_point(|it| it.0 <= time_ms);
        self.0.drain(..begun.saturating_sub(1));
    }

    /// The times of each edition, and what judges their readings on this datum.
    ///
    /// An edition that has no stages on the datum could not judge them, and leaves that to the next one that has.
    pub fn on(
        &self,
        datum: Option<&Datum>,
    ) -> impl Iterator<Item = (Range<u64>, (Settings, Subject))> {
        self.0.iter().enumerate().filter_map(move |(at, (from_ms, _))| {
            let until_ms = self.0.get(at + 1).map_or(u64::MAX, |it| it.0);
            Some((*from_ms..until_ms, self.0[at..].iter().find_map(|it| it.1.on(datum))?))
        })
    }
}
