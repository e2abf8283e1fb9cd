//! For the log, every start may be a restore (C7).
//!
//! **The rule.** A machine that is put back from a copy looks just like one that has restarted. So after
//! any start a witness is *unsure*, and votes on no record. From two periods after the start, when every
//! round that it took part in is over, it asks the other witnesses for their newest records and locks.
//! It is *sure* once it has saved those of enough sure witnesses, or of all the others.
//!
//! **Why that is safe.** Enough is more than a quorum leaves out and a liar. So one of the answers is from
//! an honest witness that helped to settle the slot, or that became sure after it was settled. By
//! induction each of those holds the lock or the record. The adversary's `sure_answers.rs` models this.
//!
//! A witness needs no such answers if a quorum shows that it can never have voted. Only its keeper's
//! word stands in for them, and a witness that is vouched for wrongly counts as lying.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};

use super::{Recovery, Situation, Standing, Told};
use crate::retry::Backoff;

/// How far a witness can speak for the log's next slot, from the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Memory {
    #[default]
    Sure,
    /// It knows of no loss, but has not been reassured since its start.
    Unsure,
    /// Its mark is gone, or names a lock there that it does not hold.
    Lost,
}

/// What a witness has been told of the log since its start. None of it is saved.
#[derive(Default)]
pub(super) struct Sureness {
    /// It holds every lock that can have helped to settle a record.
    pub is_reassured: bool,
    /// A quorum has shown that no roster listed it yet, so all its votes are of this run.
    pub is_a_newcomer: bool,
    /// The best answer of each witness.
    answers: BTreeMap<NodeKey, Memory>,
    /// Those whose answer to the last question has not come.
    asked: BTreeSet<NodeKey>,
    retry: Backoff,
}

impl Sureness {
    pub fn reassured() -> Self {
        Self { is_reassured: true, ..Self::default() }
    }
}

impl Recovery {
    /// Whether it has no doubt about the log's next slot.
    pub fn is_sure(&self, at: Situation) -> bool {
        self.memory(at) == Memory::Sure
    }

    pub(super) fn memory(&self, at: Situation) -> Memory {
        let is_lost = self.mark.standing != Standing::Marked
            || at.log.next_slot() < self.lacking_slots_before
            || at.last_record_ms() < self.mark.log_before_ms;
        match (is_lost, self.sureness.is_reassured || self.is_vouched_for) {
            (true, _) => Memory::Lost,
            (false, true) => Memory::Sure,
            (false, false) => Memory::Unsure,
        }
    }

    /// Whom to ask about the log now, and when to call this again.
    pub fn ask_about_the_log(&mut self, at: Situation) -> (Vec<NodeKey>, Option<u64>) {
        let roster = at.rosters.newest();
        if self.sureness.is_reassured || !at.is_seated(roster) {
            return (Vec::new(), None);
        }
        if let Some(wait_ms) = at.two_periods_ms().checked_sub(at.up_ms()).filter(|it| *it > 0) {
            return (Vec::new(), Some(at.now.unix_ms.saturating_add(wait_ms)));
        }
        let is_due = self.sureness.retry.fire(at.now.unix_ms, roster);
        let asked = Vec::from_iter(self.doubtful_witnesses(at).filter(|_| is_due).map(|it| it.0));
        self.sureness.asked.extend(&asked);
        (asked, Some(self.sureness.retry.due_ms()))
    }

    pub fn awaits_word_of_the_log(&self, from: &NodeKey, nonce: u64) -> bool {
        nonce == self.greeting.nonce_for_the_log() && self.sureness.asked.contains(from)
    }

    /// The witness has saved the record and the locks that came with this answer.
    pub fn on_answer_about_the_log(&mut self, from: NodeKey, memory: Memory) {
        self.sureness.asked.remove(&from);
        let best = self.sureness.answers.entry(from).or_insert(memory);
        *best = memory.min(*best);
    }

    /// The other witnesses that have not answered that they are sure, each with what it did answer.
    /// Those that a recovery lists as absent are stopped for good, and have not voted since.
    pub(super) fn doubtful_witnesses(
        &self,
        at: Situation,
    ) -> impl Iterator<Item = (NodeKey, Option<Memory>)> {
        let absent = at.rosters.last_recovery().map(|(_, it)| &it.absent);
        let others = at
            .others(at.rosters.newest())
            .filter(move |key| absent.is_none_or(|it| !it.contains(key)));
        let answers = others.map(|key| (key, self.sureness.answers.get(&key).copied()));
        answers.filter(|(_, answer)| *answer != Some(Memory::Sure))
    }

    pub(super) fn weigh_the_answers(&mut self, at: Situation) {
        if self.sureness.is_reassured {
            return;
        }
        let roster = at.rosters.newest();
        let is_sure = |key: &NodeKey| self.sureness.answers.get(key) == Some(&Memory::Sure);
        let are_enough =
            at.others(roster).filter(is_sure).count() >= roster.witness_quorum().reassuring();
        // Two that know of a loss do not speak for each other, for they may have held the only copies.
        let worst = if self.memory(at) == Memory::Lost { Memory::Unsure } else { Memory::Lost };
        let are_all = at.is_seated(roster)
            && self.doubtful_witnesses(at).all(|(_, it)| it.is_some_and(|it| it <= worst));
        self.sureness.is_reassured = are_enough || are_all;

        // Any quorum includes an honest witness that knows of the key, or of a roster that was voted under.
        if self.greeting.has_heard_witnesses(roster) {
            let is_unfounded = !self.has_a_pinned_key
                && at.log.state().founding.is_none()
                && self.greeting.count(&roster.stations, Told::ThePresent)
                    >= roster.quorum().honest_alone();
            self.sureness.is_a_newcomer = at.first_listing().is_none();
            if is_unfounded || self.sureness.is_a_newcomer {
                self.sureness.is_reassured = true;
                self.is_unsaved |= self.mark.standing != Standing::Marked;
                self.mark.standing = Standing::Marked;
            }
        }
    }
}
