//! What peers have said about one window of past epochs, and what follows from it.
//!
//! An epoch is **missed** on any of three grounds:
//! - a majority of witnesses have closed it, so no permit can exist;
//! - so many stations say that it is missed that one of them is honest;
//! - a quorum of stations have waived it, so too few are left to sign.
//!
//! The last is for when the witnesses are split. Without any, waivers are only the first votes of an
//! appeal (`station/appeals.rs`). A station waives an epoch only if a quorum of stations hold no
//! permit and none has turned up for 2Δ; and besides, a trial has found none, or the witnesses have
//! stamped rival motions. A witness that may have lost its stamp closes an epoch on much the same
//! terms.
//!
//! Closings prove nothing once other witnesses have taken over. But then a majority of the old ones
//! have stamped that swap. Each of those either still keeps its fence, and closes nothing behind it,
//! or knows a later generation, and says so with every closing.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Member, NodeKey, Roster};

use super::Rank;
use crate::wire::{Claims, Mask, named_by};

#[derive(Default)]
pub struct Case {
    /// The epochs that still lack an outcome, as of the last round of asking.
    pub wanted: Mask,
    /// Rounds of asking so far.
    pub rounds: u32,
    pub ask_at_ms: u64,
    /// When which epochs were first put to everybody.
    asked: Vec<(u64, Mask)>,
    /// Peers that have not answered since they were last asked.
    awaited: BTreeSet<NodeKey>,
    claims: BTreeMap<NodeKey, Claims>,
}

impl Case {
    pub fn take_claims(&mut self, from: NodeKey, claims: Claims) {
        self.awaited.remove(&from);
        self.claims.insert(from, claims);
    }

    /// Those of `peers` to ask now: all at first or about a new slot, and else those that answered.
    /// While the witnesses are silent nothing is settled, and stations can have little to add.
    pub fn poll(&mut self, now_ms: u64, roster: &Roster, mut peers: Vec<NodeKey>) -> Vec<NodeKey> {
        let new = self.wanted & !self.asked_by(u64::MAX);
        if new != 0 {
            self.asked.push((now_ms, new));
        }
        if new != 0 || self.rounds == 1 {
            self.awaited.clear();
        }
        let heard = roster.witnesses.iter().filter(|it| !self.awaited.contains(&it.key));
        if heard.count() < roster.witness_quorum().blocking() {
            return Vec::new();
        }
        peers.retain(|peer| self.awaited.insert(*peer));
        peers
    }

    /// The epochs that everybody had been asked about by this time.
    pub fn asked_by(&self, time_ms: u64) -> Mask {
        self.asked.iter().filter(|(at_ms, _)| *at_ms <= time_ms).fold(0, |all, (_, m)| all | m)
    }

    /// Peers that say they have a wanted reading.
    pub fn sources(&self) -> Vec<NodeKey> {
        let has_some = |(_, claims): &(&NodeKey, &Claims)| claims.signed & self.wanted != 0;
        self.claims.iter().filter(has_some).map(|(peer, _)| *peer).collect()
    }

    /// Epochs that the stations have given up, whatever this node holds.
    pub fn missed_by_stations(&self, roster: &Roster) -> Mask {
        let (stations, quorum) = (&roster.stations, roster.quorum());
        let missed = self.claimed_by(stations, quorum.one_honest(), |claims| claims.missed);
        let waived = self.claimed_by(stations, quorum.honest_alone(), |claims| claims.refused);
        if roster.witnesses.is_empty() { missed } else { missed | waived }
    }

    pub fn closed_by_witnesses(&self, roster: &Roster) -> Mask {
        match roster.witness_quorum().majority() {
            0 => 0,
            majority => self.claimed_by(&roster.witnesses, majority, |claims| claims.refused),
        }
    }

    /// Epochs that this node may refuse, if it holds nothing for them and has waited.
    pub fn unbacked(&self, rank: Rank, roster: &Roster) -> Mask {
        let (witnesses, blocking) = (&roster.witnesses, roster.witness_quorum().blocking());
        let doubted = match rank {
            Rank::Station => self.claimed_by(witnesses, blocking, |claims| claims.refused),
            // Its own claim is among these, and proves nothing. A signed reading may be slow to
            // fetch, so a witness that says it has one is still waited for.
            Rank::Witness => {
                self.claimed_by(witnesses, witnesses.len(), |claims| !claims.signed)
                    | self.claimed_by(witnesses, blocking + 1, |claims| claims.clear)
            }
        };
        doubted & self.without_permit(roster)
    }

    /// Epochs for which a quorum of stations hold no permit.
    pub fn without_permit(&self, roster: &Roster) -> Mask {
        self.claimed_by(&roster.stations, roster.quorum().honest_alone(), |claims| claims.clear)
    }

    /// What each witness has claimed, by seat.
    pub fn of_witnesses(&self, roster: &Roster) -> Vec<Claims> {
        let claims = |witness: &Member| self.claims.get(&witness.key).copied().unwrap_or_default();
        roster.witnesses.iter().map(claims).collect()
    }

    /// The wanted epochs that at least `count` of `members` have in the chosen mask.
    fn claimed_by(&self, members: &[Member], count: usize, pick: impl Fn(&Claims) -> Mask) -> Mask {
        let claims = members.iter().filter_map(|member| self.claims.get(&member.key));
        self.wanted & named_by(claims.map(pick), count)
    }
}
