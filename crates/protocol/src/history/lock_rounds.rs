//! For each epoch, the round of the newest lock that a witness has had on it (C5).
//!
//! A lock of that round or a later one is as good as the one that it had: a round has one lock, and
//! every lock from the round that settles a slot on is of the settled value. So a witness that has lost
//! its locks can tell when others have made up for them, and where it never had one.

use serde::{Deserialize, Serialize};

use crate::consensus::{Round, Span};

/// It may have had a lock of any round, so no lock makes up for it.
pub const ANY_ROUND: Round = Round::MAX;

/// The same, of epochs of which none was open. So one that is open later shows damage, whatever lock it has.
const ANY_ROUND_SETTLED: Round = ANY_ROUND - 1;

/// So few that a mark fits the 255 bytes of its copy.
const MAX_RUNS: usize = 8;

/// In a long mark, which has no copy. It is a few KB.
const MAX_LONG_RUNS: usize = 256;

/// Runs of epochs, in order and apart. An epoch that is in none has had no lock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRounds(Vec<(Span, Round)>);

impl LockRounds {
    /// Of a witness that may have had any lock on any epoch before this one.
    pub fn any_before(end: u64) -> Self {
        Self(Vec::from_iter(end.checked_sub(1).map(|last| (Span { first: 0, last }, ANY_ROUND))))
    }

    pub fn runs(&self) -> &[(Span, Round)] {
        &self.0
    }

    /// Takes out the epochs for which a lock of this span and round makes up.
    pub fn strike(&mut self, span: Span, round: Round) {
        self.strike_if(span, |its_round| its_round <= round);
    }

    /// Takes out those of these epochs that have [`ANY_ROUND`].
    pub fn strike_unknown(&mut self, span: Span) {
        self.strike_if(span, |its_round| its_round == ANY_ROUND);
    }

    fn strike_if(&mut self, span: Span, is_struck: impl Fn(Round) -> bool) {
        let left_of = |&(run, its_round): &(Span, Round)| {
            let pieces = if is_struck(its_round) && run.overlaps(span) {
                let before = (run.first < span.first).then(|| Span { last: span.first - 1, ..run });
                [before, (span.last < run.last).then(|| Span { first: span.last + 1, ..run })]
            } else {
                [Some(run), None]
            };
            pieces.into_iter().flatten().map(move |piece| (piece, its_round))
        };
        self.0 = self.0.iter().flat_map(left_of).collect();
    }

    pub fn add(&mut self, span: Span, round: Round) {
        self.strike(span, round);
        let mut new = Self(vec![(span, round)]);
        self.0.iter().for_each(|(newer, _)| new.strike(*newer, ANY_ROUND));
        self.0.extend(new.0);
        self.0.sort_unstable();
        self.0.dedup_by(|(next, next_round), (run, round)| {
            let goes_on = round == next_round && run.last.checked_add(1) == Some(next.first);
            if goes_on {
                run.last = next.last;
            }
            goes_on
        });
    }

    /// Joins runs, which only ever makes a witness wait for more. It takes the oldest two that have no
    /// open epoch in or between them, until the rest fit a mark. Others it joins only to fit a long mark.
    pub fn shorten(&mut self, has_an_open_epoch: impl Fn(Span) -> bool) {
        let mut at = 0;
        while self.0.len() > MAX_RUNS && at + 1 < self.0.len() {
            if has_an_open_epoch(self.joined(at, at + 1)) {
                at += 1;
            } else {
                self.0[at] = (self.joined(at, at + 1), ANY_ROUND_SETTLED);
                self.0.remove(at + 1);
            }
        }
        self.join_the_oldest(MAX_LONG_RUNS);
    }

    /// What a mark can say of them.
    pub fn abridged(&self) -> Self {
        let mut abridged = self.clone();
        abridged.join_the_oldest(MAX_RUNS);
        abridged
    }

    fn join_the_oldest(&mut self, most_runs: usize) {
        let excess = self.0.len().saturating_sub(most_runs);
        if excess > 0 {
            self.0[excess] = (self.joined(0, excess), ANY_ROUND);
            self.0.drain(..excess);
        }
    }

    fn joined(&self, from: usize, to: usize) -> Span {
        Span { first: self.0[from].0.first, last: self.0[to].0.last }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_of(rounds: &LockRounds, epoch: u64) -> Option<Round> {
        rounds.0.iter().find(|(run, _)| run.slots().contains(&epoch)).map(|(_, round)| *round)
    }

    #[test]
    fn c5_each_epoch_has_the_round_of_its_newest_lock_in_whatever_order_they_come() {
        let spans = (0..4).flat_map(|first| (first..4).map(move |last| Span { first, last }));
        let locks = Vec::from_iter(spans.flat_map(|span| [(span, 0), (span, 8), (span, 16)]));
        for pick in 0..locks.len().pow(3) {
            let taken = [0, 1, 2].map(|place| locks[pick / locks.len().pow(place) % locks.len()]);
            let mut rounds = LockRounds::default();
            taken.iter().for_each(|&(span, round)| rounds.add(span, round));
            let (mut lacking, (shown, shown_round)) = (rounds.clone(), locks[pick % 29]);
            lacking.strike(shown, shown_round);
            for epoch in 0..5 {
                let on_it = taken.iter().filter(|(span, _)| span.slots().contains(&epoch));
                let newest = on_it.map(|(_, round)| *round).max();
                assert_eq!(round_of(&rounds, epoch), newest);
                let is_made_up = shown.slots().contains(&epoch) && newest <= Some(shown_round);
                assert_eq!(round_of(&lacking, epoch), newest.filter(|_| !is_made_up));
            }
        }
    }

    #[test]
    fn c5_a_lock_of_any_round_excuses_only_a_run_that_was_joined_over_an_open_epoch() {
        for was_open in [false, true] {
            let mut rounds = LockRounds::default();
            (0..=MAX_RUNS as u64).for_each(|at| rounds.add(Span::one(2 * at), 8));
            rounds.shorten(|_| was_open);
            rounds = rounds.abridged();
            rounds.strike_unknown(Span { first: 0, last: 99 });
            assert_eq!([0, 4].map(|it| round_of(&rounds, it).is_some()), [!was_open, true]);
        }
    }

    #[test]
    fn c5_to_shorten_it_forgets_no_lock_and_spares_the_open_epochs_while_it_can() {
        for open in [1..=2, 0..=99] {
            let mut rounds = LockRounds::default();
            for epoch in (0..100).step_by(2) {
                rounds.add(Span::one(epoch), 8);
                rounds.shorten(|span| span.slots().any(|epoch| open.contains(&epoch)));
            }
            rounds = rounds.abridged();
            assert_eq!(rounds.0.len(), MAX_RUNS);
            assert!((0..100).step_by(2).all(|epoch| round_of(&rounds, epoch) >= Some(8)));
            let spared = [1, 2].map(|epoch| round_of(&rounds, epoch)) == [None, Some(8)];
            assert_eq!(spared, open == (1..=2));
        }
    }

    #[test]
    fn c5_a_long_mark_is_bounded_and_forgets_no_lock() {
        let (mut rounds, locked) = (LockRounds::default(), (0..600).step_by(2));
        locked.clone().for_each(|epoch| rounds.add(Span::one(epoch), 8));
        rounds.shorten(|_| true);
        assert_eq!(rounds.0.len(), MAX_LONG_RUNS);
        assert!(locked.into_iter().all(|epoch| round_of(&rounds, epoch) >= Some(8)));
        assert_eq!([1, 101].map(|epoch| round_of(&rounds, epoch)), [Some(ANY_ROUND), None]);
    }
}
