//! Greeting the peers after a start, answering their greetings, and saving the mark (C5).

use std::ops::{Range, RangeInclusive};

use basin_reading::{ChainPosition, Epoch, NodeKey, Outcome};

use super::{Node, Turn, of_log};
use crate::consensus::{LOCK_PREFIX, Lock, Span, newest_on};
use crate::history::{Outcomes, WINDOW_BYTES, WINDOW_EPOCHS};
use crate::log::{Name, Post};
use crate::machine::{Action, MAX_MESSAGE_BYTES, Severity};
use crate::offence::Offence;
use crate::restart::Forgotten;
use crate::statement::encode;
use crate::station::Station;
use crate::verdict::Verdict;
use crate::view::Knowledge;
use crate::wire::{Hello, Message, Welcome};
use crate::witness::Witness;

/// A greeting for the epochs from this one on asks only about the log (C7).
const NO_EPOCHS: Epoch = Epoch::MAX;

/// The oldest of these epochs of a kind, given a way to find the newest. Their end if there is none.
fn oldest_that(
    epochs: Range<Epoch>,
    newest_of: impl Fn(RangeInclusive<Epoch>) -> Option<Epoch>,
) -> Epoch {
    let Range { start: mut none_before, end: mut found } = epochs;
    while none_before < found {
        let middle = none_before.midpoint(found);
        match newest_of(none_before..=middle) {
            Some(earlier) => found = earlier,
            None => none_before = middle + 1,
        }
    }
    none_before
}

impl Node {
    /// Before each event: a read may have found damage, and a slow clock may have been set.
    pub(super) fn note_losses(&mut self, turn: &Turn) {
        let Some(witness) = &self.witness else {
            let (recovery, at) = self.known.recovering(turn.now, turn.ledger);
            return recovery.on_a_stations_damage(at);
        };
        let horizon = turn.view(&self.known).last_epoch_to_hear_of();
        let (recovery, at) = self.known.recovering(turn.now, turn.ledger);
        if recovery.on_damage(at, witness.locks()) || recovery.greeting.take_up(horizon) {
            self.stir();
        }
    }

    pub(super) fn on_keepers_word(&mut self, turn: &mut Turn, generation: u64) {
        let (recovery, at) = self.known.recovering(turn.now, turn.ledger);
        if let Err(why) = recovery.vouch(at, generation) {
            let text = format!("`basin vouch` is refused: {why}");
            turn.actions.push(Action::Notice(Severity::Warning, text));
        }
        self.stir();
    }

    /// The mark follows an event's first save, and so shares its sync. But it names no lock before
    /// that is saved, or a crash between the two would look like damage.
    pub(super) fn save_mark(&mut self, turn: &mut Turn) {
        let is_a_save = |it: &Action| matches!(it, Action::Put(label, _) if !label.is_secret());
        let is_a_lock =
            |it: &Action| matches!(it, Action::Put(label, _) if label.0.starts_with(LOCK_PREFIX));
        let first_save = turn.actions.iter().position(is_a_save);
        let after = turn.actions.iter().rposition(is_a_lock).or(first_save);
        // So does a station's reservation of the next epoch, which the mark then names (A1).
        let station = self.station.as_mut().filter(|_| first_save.is_some());
        let reservation = station.and_then(|it| it.reserve_next_epoch(turn.view(&self.known)));
        let (recovery, at) = self.known.recovering(turn.now, turn.ledger);
        if after.is_some() || recovery.is_unsaved() {
            let held = self.witness.as_ref().map(Witness::locks).unwrap_or_default();
            let reported_before = self.station.as_ref().map_or(0, Station::reported_before);
            self.station.iter_mut().for_each(|it| it.record.note_in(recovery.sampled_mut()));
            let place = after.map_or(turn.actions.len(), |it| it + 1);
            let mark = recovery.save(at, held, reported_before);
            turn.actions.splice(place..place, reservation.into_iter().chain(mark));
        }
    }

    /// A station that finds its record false goes on as if it had lost it, and asks for the true one.
    fn forget_a_false_record(&mut self, turn: &mut Turn) {
        if let Some(station) = &mut self.station
            && let Some(erased) = self.known.log.drop_a_refuted_head(&self.known.rosters)
        {
            super::of_log(turn, erased);
            station.on_recovery();
            let up_ms = turn.view(&self.known).up_ms();
            self.known.recovery.greeting.begin_again(up_ms);
        }
    }

    pub(super) fn greet(&mut self, turn: &mut Turn) {
        self.forget_a_false_record(turn);
        let (recovery, at) = self.known.recovering(turn.now, turn.ledger);
        self.upkeep_at_ms = self.upkeep_at_ms.min(recovery.review(at).unwrap_or(u64::MAX));
        let (asked, again_ms) = recovery.ask_about_the_log(at);
        self.upkeep_at_ms = self.upkeep_at_ms.min(again_ms.unwrap_or(u64::MAX));
        let Knowledge { rosters, log, recovery, .. } = &mut self.known;
        let (ChainPosition { recovery: number, generation }, next_slot) =
            (rosters.newest().position(), log.next_slot());
        if !asked.is_empty() {
            let (nonce, from_epoch) = (recovery.greeting.nonce_for_the_log(), NO_EPOCHS);
            let hello = Hello { nonce, recovery: number, generation, next_slot, from_epoch };
            turn.send(asked, &Message::Hello(hello));
        }
        for (peer, nonce, from_epoch) in recovery.greeting.wake(self.now_ms, rosters.newest()) {
            let from_epoch = self.first_needed(turn, from_epoch);
            let hello = Hello { nonce, recovery: number, generation, next_slot, from_epoch };
            turn.send(vec![peer], &Message::Hello(hello));
        }
    }

    /// C5, H2: no page is signed in an outage, so the outcomes since the last may be days of them. A
    /// station votes on none of those, and a witness on none that it holds.
    fn first_needed(&self, turn: &Turn, from_epoch: u64) -> u64 {
        let open_epoch = turn.view(&self.known).epoch();
        if self.witness.is_none() {
            return from_epoch.max(open_epoch.saturating_sub(WINDOW_EPOCHS - 1));
        }
        let first = from_epoch.max(self.known.log.state().first_unpaged().unwrap_or(0));
        // Once it has heard enough to vote there is no hurry, and a reading may put a `missed` right.
        let view = turn.view(&self.known);
        if self.known.recovery.knows_enough_of(view.situation(), Span { first, last: Epoch::MAX }) {
            return from_epoch;
        }
        oldest_that(first..open_epoch, |epochs| turn.ledger.newest_gap(epochs))
    }

    /// C5, B2: adds what it holds of the first epochs from `first` on, so few that the message fits.
    /// Returns whether it could read them.
    fn fill_window(
        &self,
        turn: &Turn,
        welcome: &mut Welcome,
        first: Epoch,
        locks: &[Lock<Verdict>],
    ) -> Result<bool, Offence> {
        let history = &self.known.history;
        let newest_of = |epochs: RangeInclusive<Epoch>| {
            let span = Span { first: *epochs.start(), last: *epochs.end() };
            let locked = locks.iter().filter(|lock| lock.span.overlaps(span));
            let locked = locked.map(|lock| lock.span.last.min(span.last)).max();
            history.newest_known(epochs, turn.ledger).max(locked)
        };
        let Some(newest) = newest_of(first..=Epoch::MAX) else { return Ok(true) };
        // After a blackout, nothing is known of days of epochs.
        let first = oldest_that(first..newest.min(turn.view(&self.known).epoch()), newest_of);
        let mut span = Span { first, last: newest.min(first.saturating_add(WINDOW_EPOCHS - 1)) };
        let most_bytes = MAX_MESSAGE_BYTES.min(encode(welcome).len() + WINDOW_BYTES);
        loop {
            welcome.outcomes = history.answer(span, turn.ledger)?;
            welcome.epoch_locks = newest_on(span, locks);
            welcome.more_from = (span.last < newest).then(|| span.last + 1);
            if span.first == span.last || encode(welcome).len() < most_bytes {
                let is_told = |epoch| {
                    welcome.outcomes.signed.iter().any(|it| it.0 == epoch)
                        || turn.ledger.outcome(epoch) == Some(Outcome::Missed)
                        || turn.ledger.newest_gap(epoch..=epoch).is_some()
                };
                return Ok(span.slots().all(is_told));
            }
            span.last = span.first.midpoint(span.last);
        }
    }

    /// C5: a node answers from its very start, or nodes that start together would wait for ever.
    pub(super) fn on_hello(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        hello: Hello,
    ) -> Result<(), Offence> {
        if hello.from_epoch != NO_EPOCHS && self.known.recovery.greeting.on_hello(from, hello.nonce)
        {
            let offered_bytes = self.known.log.meet(&self.known.rosters, from) * size_of::<Name>();
            self.rations.charge(self.now_ms, self.asker(from), offered_bytes);
            self.known.recovery.greeting.hurry(&from);
            self.health.watch.on_restart(turn.view(&self.known), from);
            self.stir();
        }
        let log = &self.known.log;
        // A node at rest has no peers (O16), and must hide no lock for that.
        let is_to_a_witness = self.known.peers.get(&from).is_some_and(|it| it.is_witness)
            || (self.winding.is_at_rest
                && self.known.rosters.newest().witness_seat(&from).is_some());
        let witness = self.witness.as_ref().filter(|_| is_to_a_witness);
        let (held_locks, record_locks) = witness.map(|it| it.locks()).unwrap_or_default();

        let next_slot = Span::one(hello.next_slot.max(log.next_slot()));
        let mut welcome = Welcome {
            nonce: hello.nonce,
            generation: self.known.rosters.newest().generation,
            amendments: self.amendments_after(ChainPosition {
                recovery: hello.recovery,
                generation: hello.generation,
            }),
            head: if log.next_slot() > hello.next_slot { log.head().cloned() } else { None },
            outcomes: Outcomes::default(),
            more_from: None,
            epoch_locks: Vec::new(),
            record_locks: newest_on(next_slot, record_locks),
            forgotten: Forgotten::default(),
            clock_ms: self.now_ms,
            last_report: self.witness.as_ref().and_then(|it| it.last_report_of(&from)),
            has_run_since: Some(
                self.known.recovery.first_own_epoch(turn.view(&self.known).situation()),
            ),
        };
        // A page can be settled before its last epoch ends, and nobody looks for an open epoch (H1).
        let after_open = turn.view(&self.known).epoch().saturating_add(1);
        if let Some(first) = log.state().first_unpaged().map(|it| it - u64::from(it == after_open))
            && !self.fill_window(turn, &mut welcome, hello.from_epoch.max(first), held_locks)?
        {
            // Such an error may pass, and the peer asks again.
            return Ok(());
        }
        // These very reads may have found damage.
        self.note_losses(turn);
        welcome.forgotten = self.known.recovery.forgotten(turn.view(&self.known).situation());
        self.serve(turn, from, &Message::Welcome(Box::new(welcome)));
        Ok(())
    }

    /// C5: a peer counts as heard once this node holds all that the peer does.
    pub(super) fn on_welcome(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        welcome: Welcome,
    ) -> Result<(), Offence> {
        let greeting = &self.known.recovery.greeting;
        let is_of_the_log = self.known.recovery.awaits_word_of_the_log(&from, welcome.nonce);
        if !is_of_the_log && !greeting.awaits(&from, welcome.nonce) {
            return Ok(());
        }
        self.stir();
        if let (Some(station), Some(last)) = (&mut self.station, welcome.last_report) {
            station.on_own_report(turn.view(&self.known), from, last)?;
        }
        self.on_rosters(turn, from, &welcome.amendments)?;
        if self.known.rosters.newest().generation < welcome.generation {
            return Ok(());
        }
        if let Some(head) = welcome.head {
            let (slot, head) = (head.value.entry.slot, Post::Head(Box::new(head)));
            of_log(turn, self.known.log.on_post(self.now_ms, &self.known.rosters, from, head)?);
            if self.known.log.next_slot() <= slot {
                return Ok(());
            }
        }
        let misses = welcome.outcomes.settled.iter().filter(|it| it.value == Verdict::Missed);
        let misses = Vec::from_iter(misses.map(|it| it.span));
        self.on_outcomes(turn, from, welcome.outcomes, false)?;
        self.refute_misses(turn, from, &misses);
        if let Some(witness) = &mut self.witness {
            let (Knowledge { history, recovery, .. }, mut locks) =
                (&self.known, welcome.epoch_locks);
            locks.retain(|Lock { span, value, .. }| {
                *value == Verdict::Missed
                    || !(history.closures.has(span.first) || witness.is_closing(*span))
                    || recovery.needs_a_lock_on_undecided(*span)
            });
            let effects = witness.adopt(turn.view(&self.known), locks, welcome.record_locks)?;
            self.apply(turn, effects);
        }
        if is_of_the_log {
            self.known.recovery.on_answer_about_the_log(from, welcome.forgotten.log);
            return Ok(());
        }
        let started_ms = welcome.clock_ms.saturating_sub(turn.view(&self.known).up_ms());
        self.known.recovery.greeting.on_answer(&from, &welcome.forgotten, started_ms)?;
        self.known.recovery.greeting.note_run(&from, welcome.has_run_since);
        match welcome.more_from {
            Some(from_epoch) if from_epoch > turn.view(&self.known).last_epoch_to_hear_of() => {
                self.known.recovery.greeting.put_off(from, from_epoch)
            }
            Some(from_epoch) => self.known.recovery.greeting.on_part(&from, from_epoch),
            None => self.known.recovery.greeting.on_whole(from),
        }
        Ok(())
    }
}
