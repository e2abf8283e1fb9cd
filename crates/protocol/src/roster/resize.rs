//! One roster adds and drops any number of stations, and every threshold follows the new size (O15).
//!
//! Were each seat a step, a reach would need a sharing and an erasure for each, and one dead station would
//! hold up the steps that drop the others.
//!
//! The stations that stay keep their order, so their seats move up. A seat therefore means something only
//! together with its roster: an epoch goes by its own roster's size, and a sharing by that of its holders.
//! `tests/resize_model.rs` has the limits on liars while two sizes are in use.

use std::collections::BTreeSet;
use std::sync::Arc;

use basin_reading::{Member, NodeKey, Roster};
use serde::{Deserialize, Serialize};

use super::{BadRoster, Change, Gauge, KnownRoster, Rosters};
use crate::seats::Seat;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resize {
    /// Their seats go, even if those have been vacated.
    pub leaving: BTreeSet<NodeKey>,
    /// They take new seats at the end.
    pub joining: Vec<(Member, Gauge)>,
    /// The size that the authority has agreed to. The step applies only if that is its outcome.
    pub stations: usize,
}

impl Resize {
    pub(super) fn apply(&self, roster: &mut Roster) -> Result<(), BadRoster> {
        for leaver in &self.leaving {
            let keys = [*leaver, leaver.vacated()];
            let seat = roster.stations.iter().position(|it| keys.contains(&it.key));
            roster.stations.remove(seat.ok_or(BadRoster::NoSuchMember)?);
            roster.annex.tables.remove(leaver);
            roster.annex.positions.remove(leaver);
        }
        // A vacancy is named after its seat, and a later one must find its own name free.
        for (seat, it) in roster.stations.iter_mut().enumerate().filter(|(_, it)| it.is_vacant()) {
            *it = Arc::new(Member::vacancy(seat, it.key));
        }
        for (station, gauge) in &self.joining {
            roster.stations.push(Arc::new(station.clone()));
            gauge.write_into(station, roster)?;
        }
        let (ordered, made) = (self.stations, roster.stations.len());
        if made == ordered { Ok(()) } else { Err(BadRoster::OtherSize { ordered, made }) }
    }
}

impl Change {
    pub fn resize(&self) -> Option<&Resize> {
        if let Self::Resize(it) = self { Some(it) } else { None }
    }
}

impl KnownRoster {
    pub fn is_a_resize(&self) -> bool {
        self.amendment.as_ref().is_some_and(|it| it.change.resize().is_some())
    }
}

impl Rosters {
    /// Where a seat of the roster `from` is in the roster `to`, which may be the earlier one. Swaps do not
    /// move a seat. `None` if it has been added or dropped in between.
    pub fn follow_seat(&self, seat: Seat, from: u64, to: u64) -> Option<Seat> {
        let between = self.since(from.min(to)).get(..=usize::try_from(from.abs_diff(to)).ok()?)?;
        let mut resizes = between.windows(2).filter(|it| it[1].is_a_resize());
        let cross = |seat, one: &KnownRoster, other: &KnownRoster| {
            other.station_seat(&one.station_key(seat)?)
        };
        match from <= to {
            true => resizes.try_fold(seat, |seat, it| cross(seat, &it[0], &it[1])),
            false => resizes.try_rfold(seat, |seat, it| cross(seat, &it[1], &it[0])),
        }
    }
}
