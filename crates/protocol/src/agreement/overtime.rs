//! Whose report a witness waits for past the last call, while the level is in doubt (A3).
//!
//! That wait, the *overtime*, uses up the time in which a coordinator gets past the liars. So a station
//! has it only if it was heard in the last two epochs. It loses it for an hour if an epoch is late
//! after waiting for it in vain. If its report did come, that takes three late epochs, since liars can make the
//! first ones late by spoiling the signing, until the coordinators have found them out (S7).
//!
//! **What liars gain.** Where honest gauges are close there is no doubt, whatever liars report. Elsewhere
//! each liar can make three epochs an hour late, and none missed.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

use super::{Gathering, Instance};
use crate::roster::KnownRoster;
use crate::seats::Seats;

/// An hour at the usual period.
const FORFEIT_EPOCHS: u64 = 720;

const LATE_EPOCHS_TO_FORFEIT: u8 = 3;

/// The stations that one epoch has waited for.
#[derive(Clone, Copy, Default)]
pub(super) struct GivenOvertime {
    all: Seats,
    in_vain: Seats,
}

impl GivenOvertime {
    /// The witness would bid now, but for these stations.
    pub fn note(&mut self, wanted: Seats, has_time: bool) {
        if has_time {
            self.all = self.all.with(wanted);
        } else {
            self.in_vain = wanted;
        }
    }
}

#[derive(Default)]
pub struct Overtime {
    /// The stations of each of the last two epochs in which it heard a quorum, the newer first.
    heard: Vec<Vec<NodeKey>>,
    /// For each station, the last epoch that waited for it and was late, and how many count against it.
    late: BTreeMap<NodeKey, (Epoch, u8)>,
}

impl Overtime {
    /// At an epoch's deadline.
    pub fn note(&mut self, gathering: &Gathering, is_signed: bool) {
        let (Instance { epoch, roster }, authors) =
            (gathering.instance(), gathering.reports().authors());
        let GivenOvertime { all, in_vain } = gathering.given_overtime;
        for seat in all.iter().filter(|_| !is_signed) {
            let more = if in_vain.contains(seat) { LATE_EPOCHS_TO_FORFEIT } else { 1 };
            let late = self.late.entry(roster.stations[usize::from(seat)].key).or_default();
            *late = (*epoch, late.1.saturating_add(more));
        }
        self.late.retain(|_, (then, _)| epoch.saturating_sub(*then) < FORFEIT_EPOCHS);
        if authors.len() >= roster.quorum().honest_alone() {
            self.heard.truncate(1);
            self.heard.insert(0, authors.keys(&roster.stations));
        }
    }

    pub fn owed(&self, roster: &KnownRoster) -> Seats {
        let is_owed = |key: &&NodeKey| {
            self.heard.iter().all(|it| it.contains(key))
                && self.late.get(key).is_none_or(|(_, count)| *count < LATE_EPOCHS_TO_FORFEIT)
        };
        let owed = self.heard.first().into_iter().flatten().filter(is_owed);
        owed.filter_map(|it| roster.station_seat(it)).collect()
    }
}
