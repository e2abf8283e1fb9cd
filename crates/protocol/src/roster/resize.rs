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
use crate::seats::{Seat, Seats};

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
    /// Whether it may have another size than the roster before.
    pub fn is_a_resize(&self) -> bool {
        let change = self.amendment.as_ref().map(|it| &it.change);
        matches!(change, Some(Change::Resize(_) | Change::Reseat { .. }))
    }

    /// The seat that this roster brings back, if this station or vacancy was dropped with it.
    fn returned_seat(&self, dropped: NodeKey) -> Option<Seat> {
        let Change::Reseat { outgoing, incoming, .. } = &self.amendment.as_ref()?.change else {
            return None;
        };
        self.station_seat(&incoming.key)
            .filter(|_| [*outgoing, outgoing.vacated()].contains(&dropped))
    }
}

impl Rosters {
    /// Where a seat of the roster `from` is in the roster `to`, which may be the earlier one. Swaps do not
    /// move a seat. `None` if it has been added in between, or dropped and not brought back.
    pub fn follow_seat(&self, seat: Seat, from: u64, to: u64) -> Option<Seat> {
        if to < from {
            let seats = Seats::all(self.get(to)?.stations.len());
            return seats.iter().find(|it| self.follow_seat(*it, to, from) == Some(seat));
        }
        let between = self.since(from).get(..=usize::try_from(to - from).ok()?)?;
        // The seat, or else the key that was in it when it was dropped.
        let mut place: Result<Seat, NodeKey> = Ok(seat);
        for pair in between.windows(2).filter(|it| it[1].is_a_resize()) {
            place = match place {
                Ok(seat) => {
                    pair[0].station_key(seat).map(|it| pair[1].station_seat(&it).ok_or(it))?
                }
                Err(dropped) => pair[1].returned_seat(dropped).ok_or(dropped),
            };
        }
        place.ok()
    }

    /// The last roster that seats this station or its vacancy, and that seat.
    pub(super) fn last_seat(&self, station: &NodeKey) -> Option<(u64, Seat)> {
        self.since(0).iter().rev().find_map(|it| {
            let seat = it.station_seat(station).or_else(|| it.station_seat(&station.vacated()))?;
            Some((it.generation, seat))
        })
    }

    /// Whether a resize has dropped this station's seat, and no heir has brought it back.
    pub fn is_dropped(&self, station: &NodeKey) -> bool {
        self.last_seat(station).is_some_and(|(generation, seat)| {
            self.get(generation + 1).is_some_and(|it| it.is_a_resize())
                && self.follow_seat(seat, generation, self.newest().generation).is_none()
        })
    }
}
