//! Who is in charge of an epoch (R1-R4).
//!
//! The authority orders each change, and the log settles the roster with the epoch from which it holds.
//! A node keeps the whole chain from the charter on, and [`Rosters::at`] is its one answer.
//!
//! **Why two readings cannot be signed across a swap of witnesses.** Nodes learn of a roster at
//! different times, so one epoch may be voted on under several. Two readings need two quorums of
//! prevotes, and each quorum is of one roster, since a vote is signed in its roster's scope.
//! (`docs/protocol.md` traces each step to its code.)
//!
//! 1. *Neighbouring rosters* differ by one witness at most ([`Change`]), so their quorums share more
//!    witnesses than the smaller set allows to lie. The honest one among them prevotes once in the
//!    epoch's round 0, whatever the roster (`Consensus::may_vote`) and across restarts
//!    (`Witness::prevote_first`).
//! 2. *Rosters further apart* never meet. Roster `g + 2` was first prevoted before its date, by a
//!    quorum of `g + 1`'s witnesses, who knew `g + 1` (O4). That quorum shares an honest witness with
//!    every quorum of `g`, and it votes under nothing older than it knows ([`Rosters::at`]).
//!
//! The second step needs a witness to remember its rosters. One that may have lost them abstains (O9).

mod amendment;
mod bequest;
mod calibration;
mod link;
mod recovery;
mod resize;
mod table;
#[cfg(test)]
mod tests;
mod timing;
mod vouchers;

use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey, Roster, Schedule};

pub use self::amendment::*;
pub use self::bequest::{Bequest, Inheritance, sealing_key};
pub use self::calibration::{Calibration, Gauge};
pub use self::link::*;
pub use self::recovery::*;
pub use self::resize::Resize;
pub use self::table::Table;
pub use self::timing::Timing;
pub use self::vouchers::Vouchers;
use crate::seats::{Seat, keys_of, seat_of};
use crate::statement::Digest;

/// A roster that is known to be the reach's.
#[derive(Debug)]
pub struct KnownRoster {
    roster: Arc<Roster>,
    /// The scope of statements under this roster.
    pub scope: Digest,
    /// The scope of statements that name no roster.
    pub charter_scope: Digest,
    /// `None` for the charter.
    pub amendment: Option<Amendment>,
    /// The first generation of its set of witnesses, which names that set.
    pub witnesses_since: u64,
    /// The consensus's Δ is never below the charter's, which has been seen to work. Otherwise a Δ that
    /// is too short could not be taken back, for that roster's slots would never be settled.
    pub consensus_delta_ms: u64,
    /// When this node learned of it, or started (R2).
    pub known_since_ms: u64,
}

impl Deref for KnownRoster {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.roster
    }
}

impl KnownRoster {
    pub fn shared(&self) -> Arc<Roster> {
        Arc::clone(&self.roster)
    }

    pub fn delta_ms(&self) -> u64 {
        self.settings.delta_ms
    }

    pub fn station_seat(&self, key: &NodeKey) -> Option<Seat> {
        seat_of(&self.stations, key)
    }

    pub fn witness_seat(&self, key: &NodeKey) -> Option<Seat> {
        seat_of(&self.witnesses, key)
    }

    pub fn station_key(&self, seat: Seat) -> Option<NodeKey> {
        self.stations.get(usize::from(seat)).map(|station| station.key)
    }

    /// Whether the same stations have the same seats in both.
    pub fn has_the_stations_of(&self, other: &Roster) -> bool {
        self.stations.iter().map(|it| it.key).eq(other.stations.iter().map(|it| it.key))
    }

    pub fn witness_keys(&self) -> Vec<NodeKey> {
        keys_of(&self.witnesses)
    }

    /// R2, A11: whether what was learned then may be acted on in this epoch. Δ later, every timely
    /// station has learned it too.
    pub fn is_common_knowledge(&self, learned_ms: u64, epoch: Epoch) -> bool {
        learned_ms.saturating_add(self.delta_ms()) <= self.schedule.tick_ms(epoch)
    }

    /// How long a dealing or an excerpt waits before it passes between these two (B3). Each station has
    /// one witness that goes first, and one that goes second. By then the rest should have no need to.
    pub fn turn_ms(&self, witness: Seat, station: Seat) -> u64 {
        const DELTAS_FOR_A_TURN: u64 = 4;
        let rank = (u64::from(witness) + u64::from(station)) % self.witnesses.len() as u64;
        rank.min(2) * DELTAS_FOR_A_TURN * self.delta_ms()
    }

    /// The witness whose turn it is. Reaches begin with different ones, to spread the work.
    pub fn leader(&self, turn: u64) -> NodeKey {
        let witnesses = &self.witnesses;
        let count = witnesses.len() as u64;
        let first = u64::from(self.reach.0.saturating_sub(1));
        witnesses[((first + turn % count) % count) as usize].key
    }
}

/// Every roster that a node knows, by generation.
#[derive(Clone, Debug)]
pub struct Rosters(Vec<Arc<KnownRoster>>);

impl Rosters {
    /// The charter must pass [`check`].
    pub fn new(charter: Roster, now_ms: u64) -> Self {
        assert_eq!(check(&charter), Ok(()), "whoever reads a charter checks it");
        assert_eq!((charter.generation, charter.from_epoch), (0, 0), "the charter comes first");
        let scope = digest(&charter);
        Self(vec![Arc::new(KnownRoster {
            consensus_delta_ms: charter.settings.delta_ms,
            roster: Arc::new(charter),
            scope,
            charter_scope: scope,
            amendment: None,
            witnesses_since: 0,
            known_since_ms: now_ms,
        })])
    }

    /// Adds the next roster, whoever has brought it. Returns whether it is new.
    ///
    /// It takes no new roster of the old format, or the thief of a replaced key would use that (O10).
    pub fn add(&mut self, amendment: &Amendment, now_ms: u64) -> Result<bool, BadRoster> {
        if amendment.is_old_format() && amendment.generation > self.newest().generation {
            return Err(BadRoster::OldFormat(amendment.generation));
        }
        self.restore(amendment, now_ms)
    }

    /// The last roster of the old format, which is the charter if there is none (O10).
    pub fn bridge(&self) -> &Arc<KnownRoster> {
        let is_old = |it: &Arc<KnownRoster>| it.amendment.iter().all(Amendment::is_old_format);
        &self.0[self.0.partition_point(is_old) - 1]
    }

    /// The number of the last list or recovery that has made a roster, or zero.
    pub fn last_list(&self) -> u64 {
        let origin = |it: &Arc<KnownRoster>| it.amendment.as_ref()?.origin();
        let enacted = self.0.iter().rev().find_map(origin).map_or(0, |(number, _)| number);
        enacted.max(self.newest().recovery())
    }

    /// Like [`Self::add`], for an amendment from the node's own disk or configuration, or one that an
    /// honest witness vouches for. That may be of the old format, unless it follows an enacted one.
    pub fn restore(&mut self, amendment: &Amendment, now_ms: u64) -> Result<bool, BadRoster> {
        if amendment.recovery().is_some() {
            return self.recover(amendment, now_ms);
        }
        let (given, next) = (amendment.generation, self.newest().generation + 1);
        let previous = given.checked_sub(1).and_then(|it| self.get(it));
        let previous = previous.ok_or(BadRoster::Generation { given, next })?;
        if let Some(held) = self.get(given) {
            let is_the_same = held.amendment.as_ref() == Some(amendment)
                || amendment.verify(previous).is_ok_and(|it| digest(&it) == held.scope);
            return is_the_same.then_some(false).ok_or(BadRoster::Generation { given, next });
        }
        if amendment.is_old_format() && self.bridge().generation != previous.generation {
            return Err(BadRoster::OldFormat(given));
        }
        self.push(amendment.verify(previous)?, amendment, now_ms);
        Ok(true)
    }

    fn push(&mut self, roster: Roster, amendment: &Amendment, now_ms: u64) {
        let (charter, before) = (self.charter(), self.newest());
        let is_same_set = keys_of(&roster.witnesses) == before.witness_keys();
        self.0.push(Arc::new(KnownRoster {
            witnesses_since: if is_same_set { before.witnesses_since } else { roster.generation },
            consensus_delta_ms: roster.settings.delta_ms.max(charter.delta_ms()),
            scope: digest(&roster),
            roster: Arc::new(roster),
            charter_scope: charter.scope,
            amendment: Some(amendment.clone()),
            known_since_ms: now_ms,
        }));
    }

    pub fn charter(&self) -> &Arc<KnownRoster> {
        &self.0[0]
    }

    pub fn schedule(&self) -> Schedule {
        self.charter().schedule
    }

    /// It may not be in force yet.
    pub fn newest(&self) -> &Arc<KnownRoster> {
        &self.0[self.0.len() - 1]
    }

    pub fn get(&self, generation: u64) -> Option<&Arc<KnownRoster>> {
        self.0.get(usize::try_from(generation).ok()?)
    }

    /// That generation and all later ones.
    pub fn since(&self, generation: u64) -> &[Arc<KnownRoster>] {
        let first = usize::try_from(generation).unwrap_or(usize::MAX);
        self.0.get(first..).unwrap_or_default()
    }

    /// R3: an epoch belongs to the newest roster dated at or before it.
    pub fn at(&self, epoch: Epoch) -> &Arc<KnownRoster> {
        &self.0[self.0.partition_point(|roster| roster.from_epoch <= epoch) - 1]
    }

    pub fn in_force(&self, now_ms: u64) -> &Arc<KnownRoster> {
        self.at(self.schedule().epoch_at(now_ms))
    }

    /// The roster that was in force two periods ago, whose last epochs may still be open.
    pub fn lately_in_force(&self, now_ms: u64) -> &Arc<KnownRoster> {
        self.in_force(now_ms.saturating_sub(2 * self.schedule().period_ms))
    }

    /// R3: a permit or a lock may be of its epochs' roster, or of the one before. None older can be
    /// genuine (R2), so the stolen keys of former members prove nothing.
    pub fn vouching_for(
        &self,
        epochs: &RangeInclusive<Epoch>,
        generation: u64,
    ) -> Option<&Arc<KnownRoster>> {
        let roster = self.get(generation)?;
        let had_begun = roster.from_epoch <= *epochs.start();
        let is_recent = generation + 1 >= self.at(*epochs.end()).generation;
        (had_begun && is_recent).then_some(roster)
    }

    /// K8: whether so many of the epoch's witnesses have been removed by `now` that liars among the
    /// rest can keep it open.
    pub fn has_lost_witnesses(&self, epoch: Epoch, now: Epoch) -> bool {
        let (own, present) = (self.at(epoch), self.at(now.max(epoch)));
        let staying = own.witnesses.iter().filter(|it| present.witness_seat(&it.key).is_some());
        staying.count() < own.witness_quorum().settling_despite_liars().min(own.witnesses.len())
    }

    /// K8: whether any of the epoch's stations has been removed by `now`, so that liars among the
    /// rest can keep a restarted witness from voting on it (C5).
    pub fn has_lost_stations(&self, epoch: Epoch, now: Epoch) -> bool {
        let (own, present) = (self.at(epoch), self.at(now.max(epoch)));
        own.stations.iter().any(|it| present.station_seat(&it.key).is_none())
    }

    /// The first generation of the set of witnesses before the newest set.
    pub fn previous_witnesses_since(&self) -> u64 {
        let previous = self.newest().witnesses_since.saturating_sub(1);
        self.get(previous).map_or(0, |roster| roster.witnesses_since)
    }

    /// K5: the seat whose parts this witness keeps, of those that were split among the set that began
    /// with this roster. A witness that came later has the first seat that was left, and never another.
    pub fn keeper_seat(&self, set: u64, witness: &NodeKey) -> Option<Seat> {
        let first = self.get(set).filter(|it| it.witnesses_since == set)?;
        let mut keepers = first.witness_keys();
        let mut ever_seated = keepers.clone();
        for roster in self.since(set).iter().filter(|it| it.witnesses_since == it.generation) {
            for (keeper, seat) in keepers.iter_mut().zip(0..) {
                if roster.witness_seat(keeper).is_none()
                    && let Some(next) =
                        roster.witnesses.iter().find(|it| !ever_seated.contains(&it.key))
                {
                    *keeper = next.key;
                    ever_seated.push(next.key);
                }
                if keeper == witness {
                    return Some(seat);
                }
            }
        }
        None
    }

    /// The newest roster that lists this key, and its entry there.
    pub fn last_listing(&self, key: &NodeKey) -> Option<(&Arc<KnownRoster>, &Arc<Member>)> {
        self.0.iter().rev().find_map(|roster| {
            roster.members().find(|member| member.key == *key).map(|member| (roster, member))
        })
    }
}
