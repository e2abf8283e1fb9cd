//! What a calibration assumes of the roster that it changes (O11).
//!
//! Days may pass between a plan and its enactment, and another list may be carried out meanwhile. So the
//! signed step says what it was planned for, and the witnesses skip it if that no longer holds.

use std::collections::BTreeSet;

use basin_reading::{Datum, Member, NodeKey, Roster};
use serde::{Deserialize, Serialize};

use crate::roster::{BadRoster, Calibration, Change};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Premise {
    /// The reach's datum before the step. Its tables are for this one, unless it sets another.
    pub datum: Option<Datum>,
    /// The stations that the step may leave without a table, and so without reports.
    pub silenced: BTreeSet<NodeKey>,
}

impl Premise {
    /// `None` unless the change sets tables or a datum. It makes `next` of `previous`.
    pub(super) fn of(change: &Change, previous: &Roster, next: &Roster) -> Option<Self> {
        change.calibration().filter(|it| it.datum.is_some() || !it.tables.is_empty())?;
        let silenced = silenced(previous, next).map(|it| it.key).collect();
        Some(Self { datum: previous.annex.datum.clone(), silenced })
    }

    /// `None` unless the change is a swap whose newcomer gets its table only with a `later` datum.
    pub(super) fn of_a_swap(change: &Change, next: &Roster, later: &[Change]) -> Option<Self> {
        let newcomer = change.swap()?.1.key;
        let mut datums =
            later.iter().filter_map(Change::calibration).filter(|it| it.datum.is_some());
        let gets_one = datums.any(|it| it.tables.get(&newcomer).is_some_and(Option::is_some));
        (next.annex.awaits_table(&newcomer) && gets_one)
            .then(|| Self { datum: next.annex.datum.clone(), silenced: [newcomer].into() })
    }

    /// Whether this newcomer may be seated without a table.
    pub(super) fn lets_wait(&self, newcomer: &NodeKey, previous: &Roster) -> bool {
        self.silenced.contains(newcomer)
            && Datum::are_same(self.datum.as_ref(), previous.annex.datum.as_ref())
    }

    /// Whether this calibration's tables are right for a reach that has this datum before it.
    pub fn fits(&self, calibration: &Calibration, datum: Option<&Datum>) -> bool {
        Datum::are_same(self.datum.as_ref(), datum)
            || (calibration.datum.is_some() && Datum::are_same(calibration.datum.as_ref(), datum))
    }

    pub(super) fn check(
        &self,
        calibration: &Calibration,
        previous: &Roster,
        next: &Roster,
    ) -> Result<(), BadRoster> {
        if !self.fits(calibration, previous.annex.datum.as_ref()) {
            return Err(BadRoster::DatumHasChanged);
        }
        match silenced(previous, next).find(|it| !self.silenced.contains(&it.key)) {
            Some(station) => Err(BadRoster::WouldSilence(station.name.clone())),
            None => Ok(()),
        }
    }
}

/// The stations that may report under `previous`, and lack a table under `next`.
pub fn silenced<'a>(previous: &'a Roster, next: &'a Roster) -> impl Iterator<Item = &'a Member> {
    next.stations.iter().map(|it| &**it).filter(|it| {
        !it.is_vacant() && next.annex.awaits_table(&it.key) && !previous.annex.awaits_table(&it.key)
    })
}
