//! What the witnesses' answers to one nonce confirm (P2).
//!
//! Any two quorums share an honest witness. So if a quorum had a newer roster in force, or had voted on an
//! epoch, before the nonce was drawn, then no quorum of answers denies it, whatever any clock shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_reading::{Epoch, NodeKey, Nonce, Present, Roster, SignedPresent};

use crate::Archive;

/// Right clocks that are read in one round differ by less.
pub const CLOCKS_AGREE_MS: u64 = 750;

#[derive(Clone, Default)]
pub struct Answers {
    /// `None` between rounds.
    nonce: Option<Nonce>,
    by_witness: BTreeMap<NodeKey, SignedPresent>,
}

#[derive(Clone)]
pub struct Confirmed {
    /// The roster in force.
    pub roster: Arc<Roster>,
    /// Honest witnesses' clocks lie on both sides of it.
    pub time_ms: u64,
    /// Of all the witnesses that count.
    pub clocks_ms: Vec<u64>,
    /// This epoch and all later ones had no outcome, and were not past their deadlines.
    pub first_open: Epoch,
    /// Further answers cannot come, or could at best spare a client the wait for the running epoch.
    pub is_complete: bool,
}

impl Answers {
    pub fn to(nonce: Nonce) -> Self {
        Self { nonce: Some(nonce), by_witness: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.by_witness.len()
    }

    pub fn awaits(&self, nonce: Nonce, witness: &NodeKey) -> bool {
        self.nonce == Some(nonce) && !self.by_witness.contains_key(witness)
    }

    /// Returns whether the answer was awaited.
    pub fn add(&mut self, nonce: Nonce, answer: SignedPresent) -> bool {
        self.awaits(nonce, &answer.witness)
            && self.by_witness.insert(answer.witness, answer).is_none()
    }

    /// The answers for a client whose nonce leads to this round's by this path.
    pub fn by_way_of(&self, path: &[Nonce]) -> Vec<SignedPresent> {
        let extend = |it: &SignedPresent| SignedPresent { path: [path, &it.path].concat(), ..*it };
        self.by_witness.values().map(extend).collect()
    }

    /// The newest roster whose own witnesses say that it is in force.
    pub fn confirm(&self, archive: &Archive) -> Option<Confirmed> {
        let mut roster = archive.roster_at(Epoch::MAX)?;
        let newest_generation = roster.position().number();
        // An outcome proves that its epoch has come, and no roster matters before the first epoch.
        let earliest = archive.newest(0..=Epoch::MAX).max(archive.earliest_epoch()).unwrap_or(0);
        let slowest_ms = self.by_witness.values().map(|it| it.present.clock_ms).min()?;
        loop {
            if let Some(confirmed) = self.count(archive, &roster, newest_generation) {
                let epoch = roster.schedule.epoch_at(confirmed.time_ms).max(earliest);
                if archive.roster_at(epoch)?.generation == roster.generation {
                    // Before a reach's first epoch, a further answer could open no earlier one.
                    let is_all_open = Some(confirmed.first_open) <= archive.earliest_epoch();
                    let is_complete = confirmed.is_complete || is_all_open;
                    return Some(Confirmed { is_complete, ..confirmed });
                }
            }
            if roster.from_epoch <= roster.schedule.epoch_at(slowest_ms).max(earliest) {
                return None;
            }
            roster = archive.roster_at(roster.from_epoch - 1)?;
        }
    }

    /// A witness that names a roster or a recovery which this server lacks confirms nothing, nor does one that has
    /// not caught up. If it lies about that, it has only thrown its own answer away.
    fn count(
        &self,
        archive: &Archive,
        roster: &Arc<Roster>,
        newest_generation: u64,
    ) -> Option<Confirmed> {
        let (quorum, schedule) = (roster.witness_quorum(), roster.schedule);
        let given = roster.witnesses.iter().filter_map(|it| self.by_witness.get(&it.key));
        let caught_up =
            given.map(|it| it.present).filter(|it| it.unvoted_from != Present::NOT_CAUGHT_UP);
        let mut counted = Vec::from_iter(caught_up.filter(|it| it.generation <= newest_generation));
        let open_from = |it: &Present| it.unvoted_from.max(schedule.epoch_at(it.clock_ms));
        counted.sort_by_key(open_from);
        let first_open = open_from(counted.get(quorum.settling() - 1)?);
        counted.sort_by_key(|it| it.clock_ms);
        let time_ms = counted[(counted.len() - 1) / 2].clock_ms;
        // Two fast clocks are the middle of three, but not of four. Streams would follow them.
        // Two slow ones are the middle of four, so the agreement must reach past all that may lie.
        let beyond_liars_ms = time_ms.max(counted[quorum.max_lying()].clock_ms);
        let is_time_agreed = beyond_liars_ms - counted[0].clock_ms <= CLOCKS_AGREE_MS
            && !archive.doubts_the_time(time_ms);
        let is_next_open = first_open <= schedule.epoch_at(time_ms).saturating_add(1);
        let is_complete =
            (is_time_agreed && is_next_open) || counted.len() == roster.witnesses.len();
        let clocks_ms = counted.iter().map(|it| it.clock_ms).collect();
        Some(Confirmed { roster: roster.clone(), time_ms, clocks_ms, first_open, is_complete })
    }
}
