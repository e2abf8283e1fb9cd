//! Whose report a witness waits for past the last call, while the level is in doubt (A3).
//!
//! That wait, the *overtime*, uses up the time in which a coordinator gets past the liars. So a station
//! has it only if it was heard in the last two epochs, and no epoch that waited for it within the hour was late.
//!
//! **What liars gain.** Where honest gauges are close there is no doubt, whatever liars report. Elsewhere
//! each liar can make one epoch an hour late, and none missed.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

use super::{Gathering, Instance};
use crate::roster::KnownRoster;
use crate::seats::Seats;

/// An hour at the usual period.
const FORFEIT_EPOCHS: u64 = 720;

#[derive(Default)]
pub struct Overtime {
    /// The stations of each of the last two epochs in which it heard a quorum, the newer first.
    heard: Vec<Vec<NodeKey>>,
    /// For each station, the last epoch that waited for it and was late.
    wasted: BTreeMap<NodeKey, Epoch>,
}

impl Overtime {
    /// At an epoch's deadline.
    pub fn note(&mut self, gathering: &Gathering, is_signed: bool) {
        let (Instance { epoch, roster }, authors) =
            (gathering.instance(), gathering.reports().authors());
        if !is_signed {
            let wasters = gathering.given_overtime().keys(&roster.stations);
            self.wasted.extend(wasters.into_iter().map(|it| (it, *epoch)));
        }
        self.wasted.retain(|_, then| epoch.saturating_sub(*then) < FORFEIT_EPOCHS);
        if authors.len() >= roster.quorum().honest_alone() {
            self.heard.truncate(1);
            self.heard.insert(0, authors.keys(&roster.stations));
        }
    }

    pub fn owed(&self, roster: &KnownRoster) -> Seats {
        let is_owed = |key: &&NodeKey| {
            self.heard.iter().all(|it| it.contains(key)) && !self.wasted.contains_key(key)
        };
        let owed = self.heard.first().into_iter().flatten().filter(is_owed);
        owed.filter_map(|it| roster.station_seat(it)).collect()
    }
}
