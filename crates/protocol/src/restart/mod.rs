//! What a node may have forgotten, and where a witness may therefore vote (C5).
//!
//! **The rule.** A witness keeps a [`mark`] beside its identity, which names the slots on which it has
//! had a lock. It has *forgotten* a slot if the mark names a lock there that it no longer holds, and it
//! abstains on that slot. It is *whole* there again once it holds a lock that is as new, or every other
//! witness has answered a *late* greeting and none of them has forgotten the slot. Three answers that
//! remember the slot will do among five. A greeting is late if it is sent two periods after the loss,
//! when every round that the witness took part in is over.
//!
//! **Why that is safe.** If a lost lock helped to settle a slot, another honest witness was locked on
//! the same value in the same round. Its late answer holds that lock, a newer one or the outcome, or
//! else says that it has forgotten too. Every lock since that round is of the settled value.
//!
//! A witness without a mark may have forgotten rosters as well, and votes on nothing: see [`Standing`].
//! A mark that is put back with the disk shows no loss. So the log has a rule that does not rest on the
//! mark, which is in `sureness.rs`.
//!
//! This file holds the states and their changes, and `voting.rs` answers [`Recovery::may_vote`].

mod closing;
mod greeting;
mod lock_rounds;
pub mod mark;
mod sampled;
mod situation;
mod sureness;
#[cfg(test)]
mod tests;
mod voting;
mod warnings;

use basin_reading::{Epoch, NodeKey};
use serde::{Deserialize, Serialize};

pub use self::greeting::{Greeting, Told};
use self::lock_rounds::{ANY_ROUND, LockRounds, Run};
use self::mark::Mark;
pub use self::sampled::Sampled;
pub use self::situation::Situation;
pub use self::sureness::Memory;
use self::sureness::Sureness;
pub use self::voting::Slots;
use crate::consensus::{Lock, Span};
use crate::log::Record;
use crate::machine::{Action, Damage, Role, Setup};
use crate::roster::KnownRoster;
use crate::verdict::Verdict;

/// Those that a witness holds on epochs, and on the log.
pub type HeldLocks<'a> = (&'a [Lock<Verdict>], &'a [Lock<Record>]);

/// How far a witness can trust its mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// The mark names every slot on which it may have had a lock.
    #[default]
    Marked,
    /// Formats 6 to 9 saved this for a witness that had started without a mark. It is read as `Unmarked`.
    Undated { since_ms: u64 },
    /// It has no mark, and so may have forgotten a roster. It is `Marked` again, with all past epochs as
    /// forgotten, once the other witnesses or its keeper have shown that it knows the newest roster.
    Unmarked,
}

/// What a node cannot speak for. It says so in its answers to greetings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    /// It is a witness that is not [`Standing::Marked`].
    everything: bool,
    /// A witness's locks that it no longer holds. For a station, what it may have signed on a lost disk.
    epochs: LockRounds,
    pub log: Memory,
}

impl Forgotten {
    pub fn has_any_of(&self, epochs: Span) -> bool {
        self.everything || self.epochs.runs().iter().any(|run| run.span.overlaps(epochs))
    }

    /// Adds what the other names, and perhaps more, so as to stay small.
    fn include(&mut self, other: &Self) {
        self.everything |= other.everything;
        self.epochs.include(&other.epochs);
        self.log = self.log.max(other.log);
    }
}

pub struct Recovery {
    pub greeting: Greeting,
    role: Role,
    mark: Mark,
    /// The mark has changed, and is saved even if the event saves nothing else.
    is_unsaved: bool,
    /// What the copy beside the identity holds, even after a power cut.
    synced: Option<Mark>,
    /// The locks that the mark named at the last loss or start, and that it has not held since.
    lacking: LockRounds,
    lacking_slots_before: u64,
    is_vouched_for: bool,
    /// This start, and no earlier one, has found no mark.
    has_just_lost_its_mark: bool,
    has_a_pinned_key: bool,
    sureness: Sureness,
    /// As much of the archive's damage as it has dealt with.
    damage: Damage,
}

impl Recovery {
    /// A node that has forgotten nothing, and is sure of that.
    pub fn new(me: NodeKey, role: Role, nonce: u64) -> Self {
        Self {
            greeting: Greeting::new(me, nonce),
            role,
            mark: Mark::default(),
            is_unsaved: false,
            synced: None,
            lacking: LockRounds::default(),
            lacking_slots_before: 0,
            is_vouched_for: false,
            has_just_lost_its_mark: false,
            has_a_pinned_key: false,
            sureness: Sureness::reassured(),
            damage: Damage::default(),
        }
    }

    /// Compares the disk, on which a witness has found these locks, with the mark.
    pub fn load(setup: &Setup, held: HeldLocks, nonce: u64) -> Self {
        let (mark, has_just_lost_its_mark) = Mark::load(setup, held);
        let mut recovery = Self {
            // Any other save would make the disk look as if it had never been empty.
            is_unsaved: mark.standing != Standing::Marked || mark.forgotten_before == Epoch::MAX,
            has_a_pinned_key: setup.pinned_key.is_some(),
            sureness: match setup.role {
                Role::Witness => Sureness::default(),
                Role::Station => Sureness::reassured(),
            },
            lacking: mark.epochs.clone(),
            lacking_slots_before: mark.slots_before,
            mark,
            has_just_lost_its_mark,
            ..Self::new(setup.identity.key(), setup.role, nonce)
        };
        recovery.hold(held);
        recovery
    }

    pub fn standing(&self) -> Standing {
        self.mark.standing
    }

    /// For an answer to a greeting, which also holds the outcomes that have taken the place of locks.
    pub fn forgotten(&self, at: Situation) -> Forgotten {
        let (mut lacking, has_no_log) =
            (self.lacking.clone(), at.log.state().first_unpaged().is_none());
        lacking.retain(|span| has_no_log || at.newest_open(span).is_some());
        Forgotten {
            everything: self.mark.standing != Standing::Marked,
            epochs: match self.role {
                Role::Witness => lacking.abridged(),
                Role::Station => LockRounds::any_before(self.mark.forgotten_before),
            },
            log: self.memory(at),
        }
    }

    /// Names these locks in the mark. Each makes up for a lost one of its round or an earlier one.
    fn hold(&mut self, (epochs, records): HeldLocks) {
        for lock in epochs {
            self.mark.epochs.add(Run::of(lock));
            self.lacking.strike(lock.span, lock.round);
        }
        let Mark { slots_before, slot_round, .. } = &mut self.mark;
        let newest = records.iter().map(|it| (it.span.last.saturating_add(1), it.round)).max();
        if let Some(newest) = newest.filter(|it| *it >= (*slots_before, *slot_round)) {
            (*slots_before, *slot_round) = newest;
            self.lacking_slots_before = self.lacking_slots_before.min(*slots_before - 1);
        }
    }

    /// An outcome takes the place of a lock, and of what the greeting told. So a witness that cannot read
    /// an unpaged outcome goes on as after a start. Returns whether it does.
    pub fn on_damage(&mut self, at: Situation, held: HeldLocks) -> bool {
        let is_a_loss = self.takes_note_of_a_loss(at);
        if is_a_loss {
            self.lacking = self.mark.epochs.clone();
            self.hold(held);
            self.greeting.begin_again(at.up_ms());
        }
        is_a_loss
    }

    /// A station may have signed the reading that it cannot read, so it no longer says that it remembers.
    pub fn on_a_stations_damage(&mut self, at: Situation) {
        if self.takes_note_of_a_loss(at) {
            self.mark.forgotten_before = self.mark.forgotten_before.max(self.damage.before);
            self.is_unsaved = true;
        }
    }

    /// Whether the archive has found new damage among the unpaged outcomes.
    fn takes_note_of_a_loss(&mut self, at: Situation) -> bool {
        let damage = at.ledger.damage();
        let is_new = std::mem::replace(&mut self.damage, damage) != damage;
        is_new && at.log.state().first_unpaged().unwrap_or(0) < damage.before
    }

    /// The keeper's word that this roster is the newest, that no recovery is under way, and that the
    /// witness was not put back from a copy. It holds until the next start.
    pub fn vouch(&mut self, at: Situation, generation: u64) -> Result<(), String> {
        let newest = at.rosters.newest().generation;
        if newest != generation {
            return Err(format!("its newest roster is {newest}, not {generation}"));
        }
        self.is_vouched_for = true;
        Ok(())
    }

    /// For a recovery, which voids every lock that was lost. The caller must see to it that the witness
    /// never votes on the slots that were open before.
    fn make_whole(&mut self) {
        for run in std::mem::take(&mut self.lacking).runs() {
            self.mark.epochs.clear(run.span);
        }
        self.mark.standing = Standing::Marked;
        self.restore_the_log(0);
    }

    /// A recovery that it has countersigned takes hold while it runs, and the log begins afresh.
    pub fn resume(&mut self) {
        self.make_whole();
        self.sureness.is_reassured = true;
    }

    /// At a start, for a recovery that it has countersigned, whose record is the newest that it knows, in
    /// this slot and with this date. The witness is whole unless it may have lost a lock since.
    pub fn make_whole_as_of(&mut self, slot: u64, epoch: Epoch) {
        if self.has_just_lost_its_mark {
            // It may have voted on the next slot, and must know that at its next start too.
            (self.mark.slots_before, self.mark.slot_round) = (slot + 2, ANY_ROUND);
            self.lacking_slots_before = self.mark.slots_before;
        }
        let since = Span { first: epoch, last: Epoch::MAX };
        if self.lacking_slots_before <= slot && !self.lacks_a_lock_on(since) {
            self.make_whole();
        }
    }

    /// Acts on the answers so far, and greets the witnesses again if it needs more. Returns when it must
    /// next be called, if nothing happens before.
    pub fn review(&mut self, at: Situation) -> Option<u64> {
        self.weigh_the_answers(at);
        if self.greeting.confirms_the_clock(at) {
            self.date_the_loss(at);
        }
        if self.mark.standing == Standing::Marked {
            self.restore(at);
        }
        let is_undated = self.mark.standing != Standing::Marked
            || self.mark.forgotten_before > self.first_own_epoch(at);
        let needs_answers = is_undated || self.forgotten_epochs(at).next().is_some();
        needs_answers.then(|| self.greeting.ask_the_witnesses_again(at))?
    }

    /// Without a mark, a node has forgotten all that came before its start. Only a clock that is known
    /// not to be behind can say what that is.
    fn date_the_loss(&mut self, at: Situation) {
        let (first_own, before) = (self.first_own_epoch(at), self.mark.clone());
        self.mark.forgotten_before = self.mark.forgotten_before.min(first_own);
        let knows_the_rosters = self.is_vouched_for
            || self.sureness.is_reassured
            || self.awaited(at, at.rosters.newest(), |it| it.everything).is_empty();
        if self.mark.standing == Standing::Unmarked && knows_the_rosters {
            let past = Run::any(Span { first: 0, last: first_own - 1 });
            self.mark.epochs.add(past);
            self.lacking.add(past);
            self.mark.log_before_ms = at.rosters.schedule().tick_ms(first_own);
            self.mark.standing = Standing::Marked;
        }
        self.is_unsaved |= self.mark != before;
    }

    /// It has saved the locks that came with the answers, and the mark names those from now on.
    fn restore(&mut self, at: Situation) {
        for span in Vec::from_iter(self.forgotten_epochs(at)) {
            let roster = at.rosters.at(span.first);
            let remembers =
                |it: &NodeKey| self.greeting.late_answer(it).is_some_and(|it| !it.has_any_of(span));
            // As for the log, so many include an honest witness of any quorum. Without that, two that
            // have forgotten would wait for each other, and an open epoch would stop the reach.
            // The lost lock may have been made under the roster before (R3), whose quorum is another.
            let before = roster.generation.checked_sub(1).and_then(|it| at.rosters.get(it));
            let are_enough = before.into_iter().chain([roster]).all(|it| {
                at.others(it).filter(remembers).count() >= it.witness_quorum().reassuring()
            });
            let awaited = at.others(roster).filter(|_| !are_enough);
            for piece in self.greeting.remembered_by_all(awaited, span).runs() {
                self.lacking.clear(piece.span);
                self.mark.epochs.clear(piece.span);
                self.is_unsaved = true;
            }
        }
        if self.sureness.is_reassured && self.memory(at) == Memory::Lost {
            self.restore_the_log(at.log.next_slot());
        }
        if self.lacking_slots_before <= at.log.next_slot() {
            self.lacking_slots_before = 0;
        }
    }

    fn restore_the_log(&mut self, next_slot: u64) {
        self.mark.end_the_log_before(next_slot);
        (self.lacking_slots_before, self.is_unsaved) = (0, true);
    }

    /// The other witnesses of this roster that have given no late answer, or have forgotten too.
    fn awaited(
        &self,
        at: Situation,
        roster: &KnownRoster,
        matters: impl Fn(&Forgotten) -> bool,
    ) -> Vec<NodeKey> {
        at.others(roster).filter(|it| self.greeting.late_answer(it).is_none_or(&matters)).collect()
    }

    /// The open epochs, up to the present, on which it lacks a lock. Each span has one roster.
    fn forgotten_epochs(&self, at: Situation) -> impl Iterator<Item = Span> {
        let open = self.lacking.runs().iter().flat_map(move |run| at.open_spans(run.span));
        open.filter(move |span| at.is_seated(at.rosters.at(span.first)))
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    /// For an event that saves anything. A station has made no report from `reported_before` on.
    pub fn save(&mut self, at: Situation, held: HeldLocks, reported_before: Epoch) -> Vec<Action> {
        self.hold(held);
        self.is_unsaved = false;
        let mark = &mut self.mark;
        // A node that has lost its mark must still count on from above every old copy.
        mark.saves = mark.saves.saturating_add(1).max(at.now.unix_ms);
        if self.role == Role::Station {
            mark.reported_before = mark.reported_before.max(reported_before);
            if reported_before > 0 {
                // It names the open epoch or the next, and the station may report either.
                mark.sampled.strike(reported_before.saturating_sub(2), reported_before - 1);
            }
            mark.signed_before = mark.signed_before.max(at.permitted_before());
            return mark.writes();
        }
        mark.epochs.shorten(|span| at.newest_open(span).is_some());
        // A precommit must not leave while a power cut could take its lock out of the copy.
        let copy = Some(Mark { saves: 0, ..mark.abridged() });
        let says_more = std::mem::replace(&mut self.synced, copy) != self.synced;
        mark.writes().into_iter().chain(says_more.then_some(Action::SyncMark)).collect()
    }

    /// The epochs for which a station has taken one level only (A9).
    pub fn sampled(&self) -> &Sampled {
        &self.mark.sampled
    }

    /// For an event that saves the station's record, before the mark is saved.
    pub fn sampled_mut(&mut self) -> &mut Sampled {
        &mut self.mark.sampled
    }

    /// The last epoch that a station may have reported on a disk that it has lost (A1).
    pub fn last_forgotten_report(&self) -> Option<Epoch> {
        self.mark.forgotten_reports_before.checked_sub(1)
    }
}
