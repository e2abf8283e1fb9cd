//! Whose report or view a witness waits for, and for how long (A2, A3).
//!
//! A member is *awaited* if it was heard in one of the last two epochs, since a radio stalls for less
//! than a period.
//!
//! **Why no station loses the wait up to the last call.** Liars that hold their reports back look just like
//! honest radios that are slow, and without those radios' reports the liars could set the level.
//!
//! **Why the overtime is hard to lose.** It is all that stops a large lie, and honest radios can be slow for hours.
//! So a station loses it only for making epochs late. If its report came that takes three, since liars
//! can make the first ones late by spoiling the signing, until the coordinators have found them out (S7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey};

use super::Instance;
use crate::roster::KnownRoster;
use crate::seats::{Seat, Seats};

/// A bit for each of the last two epochs.
const BOTH_EPOCHS: u8 = 0b11;
const LATE_EPOCHS_TO_FORFEIT: u8 = 3;
/// An hour at the usual period.
const FORFEIT_EPOCHS: u64 = 720;

/// The members that have been heard lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Awaited {
    pub stations: Seats,
    pub witnesses: Seats,
}

/// For how long each station has kept a witness waiting past one epoch's last call.
#[derive(Default)]
pub struct Overtime {
    running: Seats,
    waited_ms: BTreeMap<Seat, u64>,
}

impl Overtime {
    /// The overtime has lasted so long, and goes on for the `late`.
    pub(super) fn note(&mut self, late: Seats, waited_ms: impl FnOnce() -> Option<u64>) {
        let running = std::mem::replace(&mut self.running, late);
        if let Some(waited_ms) = (!running.is_empty()).then(waited_ms).flatten() {
            self.waited_ms.extend(running.iter().map(|seat| (seat, waited_ms)));
        }
    }
}

/// A witness that has just started awaits all.
#[derive(Default)]
pub struct Attendance {
    /// In which of the last two epochs each member went unheard. The lowest bit is the newer.
    unheard: BTreeMap<NodeKey, u8>,
    /// The peers that have sent what no honest node does, since the last epoch closed.
    offenders: BTreeSet<NodeKey>,
    /// For each station, the last late epoch that gave it overtime, and how many count against it.
    late_epochs: BTreeMap<NodeKey, (Epoch, u8)>,
}

impl Attendance {
    /// The wait is for honest radios. A station that floods is throttled, so its reports come late.
    pub fn on_offence(&mut self, peer: NodeKey) {
        self.offenders.insert(peer);
    }

    /// Notes whose reports and views came in an epoch, and who made it late. An epoch in which the witness
    /// heard no quorum of stations may say more of the witness than of the others, and does not count.
    pub fn settle(
        &mut self,
        instance: &Instance,
        (authors, viewers): (Seats, Seats),
        overtime: &Overtime,
        is_signed: bool,
    ) {
        let (roster, offenders) = (&instance.roster, std::mem::take(&mut self.offenders));
        if authors.len() < roster.quorum().honest_alone() {
            return;
        }
        for (seat, key) in keys(&roster.stations).filter(|_| !is_signed) {
            if let Some(waited_ms) = overtime.waited_ms.get(&seat)
                && self.has_overtime(key)
            {
                let was_in_vain =
                    instance.last_call_ms() + waited_ms >= instance.overtime_ends_ms();
                let (last, count) = self.late_epochs.entry(*key).or_default();
                (*last, *count) = (instance.epoch, *count + 1);
                if was_in_vain {
                    *count = LATE_EPOCHS_TO_FORFEIT;
                }
            }
        }
        self.late_epochs.retain(|_, (last, _)| instance.epoch.abs_diff(*last) < FORFEIT_EPOCHS);
        let authors =
            authors.without(offenders.iter().filter_map(|it| roster.station_seat(it)).collect());
        let unheard = [(&roster.stations, authors), (&roster.witnesses, viewers)].map(|it| {
            let shifted = |key, seat| self.unheard(key) << 1 | u8::from(!it.1.contains(seat));
            Vec::from_iter(keys(it.0).map(|(seat, key)| (*key, shifted(key, seat) & BOTH_EPOCHS)))
        });
        self.unheard = unheard.into_iter().flatten().filter(|it| it.1 != 0).collect();
    }

    pub fn awaited(&self, roster: &KnownRoster) -> Awaited {
        let among = |members| {
            keys(members).filter(|it| self.unheard(it.1) != BOTH_EPOCHS).map(|it| it.0).collect()
        };
        Awaited { stations: among(&roster.stations), witnesses: among(&roster.witnesses) }
    }

    /// A3: whether this station is awaited past the last call. One that went unheard lately may well be dead.
    pub(super) fn has_overtime(&self, station: &NodeKey) -> bool {
        let late_epochs = self.late_epochs.get(station).map_or(0, |(_, count)| *count);
        self.unheard(station) == 0 && late_epochs < LATE_EPOCHS_TO_FORFEIT
    }

    fn unheard(&self, member: &NodeKey) -> u8 {
        self.unheard.get(member).copied().unwrap_or(0)
    }
}

fn keys(members: &[Arc<Member>]) -> impl Iterator<Item = (Seat, &NodeKey)> {
    (0..).zip(members.iter().map(|it| &it.key))
}
