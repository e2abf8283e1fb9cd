//! Whose report a witness waits for past the last call, while the level is in doubt (A2).
//!
//! That wait, the *overtime*, uses up the time in which a coordinator gets past the liars. So a station
//! has it only if it was heard in the last epoch, and has not wasted one within the hour. It wastes one
//! if its report never comes, or if the epoch is then not signed by its deadline.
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
    /// The stations of the last epoch in which it heard a quorum.
    heard: Vec<NodeKey>,
    /// The last epoch in which each station has wasted the wait.
    wasted: BTreeMap<NodeKey, Epoch>,
}

impl Overtime {
    /// At an epoch's deadline.
    pub fn note(&mut self, gathering: &Gathering, is_signed: bool) {
        let (Instance { epoch, roster }, authors) =
            (gathering.instance(), gathering.reports().authors());
        let useful = if is_signed { authors } else { Seats::default() };
        let wasters = gathering.given_overtime().without(useful).keys(&roster.stations);
        self.wasted.extend(wasters.into_iter().map(|it| (it, *epoch)));
        self.wasted.retain(|_, then| epoch.saturating_sub(*then) < FORFEIT_EPOCHS);
        if authors.len() >= roster.quorum().honest_alone() {
            self.heard = authors.keys(&roster.stations);
        }
    }

    pub fn owed(&self, roster: &KnownRoster) -> Seats {
        let owed = self.heard.iter().filter(|it| !self.wasted.contains_key(it));
        owed.filter_map(|it| roster.station_seat(it)).collect()
    }
}
