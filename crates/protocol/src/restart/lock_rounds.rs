//! For each epoch, the round of the newest lock that a witness has had on it (C5).
//!
//! A lock of that round or a later one is as good as the one that it had: a round has one lock, and
//! every lock from the round that settles a slot on is of the settled value. So a witness that has lost
//! its locks can tell when others have made up for them, and where it never had one.

use serde::{Deserialize, Serialize};

use crate::consensus::{Lock, Round, Span};
use crate::verdict::Verdict;

/// It may have had a lock of any round, so no lock makes up for it.
pub const ANY_ROUND: Round = Round::MAX;

/// So few that a mark fits the 255 bytes of its copy.
const MAX_RUNS: usize = 8;

/// Epochs whose newest locks are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub span: Span,
    pub round: Round,
    /// None of the locks is on a level.
    pub is_missed: bool,
}

impl Run {
    pub fn of(lock: &Lock<Verdict>) -> Self {
        Self { span: lock.span, round: lock.round, is_missed: lock.value == Verdict::Missed }
    }

    /// Of a witness that may have had any lock on these epochs.
    pub fn any(span: Span) -> Self {
        Self { span, round: ANY_ROUND, is_missed: false }
    }
}

/// Runs of epochs, in order and apart. An epoch that is in none has had no lock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockRounds(Vec<Run>);

impl LockRounds {
    /// Of a witness that may have had any lock on any epoch before this one.
    pub fn any_before(end: u64) -> Self {
        Self(Vec::from_iter(end.checked_sub(1).map(|last| Run::any(Span { first: 0, last }))))
    }

    pub fn runs(&self) -> &[Run] {
        &self.0
    }

    /// For runs that a peer has sent.
    pub fn is_well_formed(&self) -> bool {
        self.0.len() <= MAX_RUNS && self.0.iter().all(|run| run.span.first <= run.span.last)
    }

    /// Takes out the epochs for which a lock of this span and round makes up.
    pub fn strike(&mut self, span: Span, round: Round) {
        self.strike_if(span, |its_round| its_round <= round);
    }

    pub fn retain(&mut self, is_kept: impl Fn(Span) -> bool) {
        self.0.retain(|run| is_kept(run.span));
    }

    pub fn clear(&mut self, span: Span) {
        self.strike(span, ANY_ROUND);
    }

    /// Takes out those of these epochs that have [`ANY_ROUND`].
    pub fn clear_unknown(&mut self, span: Span) {
        self.strike_if(span, |its_round| its_round == ANY_ROUND);
    }

    fn strike_if(&mut self, span: Span, is_struck: impl Fn(Round) -> bool) {
        let left_of = |&run: &Run| {
            let its = run.span;
            let pieces = if is_struck(run.round) && its.overlaps(span) {
                let before = (its.first < span.first).then(|| Span { last: span.first - 1, ..its });
                [before, (span.last < its.last).then(|| Span { first: span.last + 1, ..its })]
            } else {
                [Some(its), None]
            };
            pieces.into_iter().flatten().map(move |span| Run { span, ..run })
        };
        self.0 = self.0.iter().flat_map(left_of).collect();
    }

    pub fn add(&mut self, added: Run) {
        // Where the round is unknown, either lock may be the newer.
        let unknown = self.0.iter_mut().filter(|it| it.round == ANY_ROUND);
        for run in unknown.filter(|it| it.span.overlaps(added.span)) {
            run.is_missed &= added.is_missed;
        }
        self.strike(added.span, added.round);
        let mut new = Self(vec![added]);
        let newer = self.0.iter().filter(|it| it.span.overlaps(added.span));
        newer.for_each(|it| new.clear(it.span));
        self.0.extend(new.0);
        self.0.sort_unstable();
        self.0.dedup_by(|next, run| {
            let is_alike = (run.round, run.is_missed) == (next.round, next.is_missed);
            let goes_on = is_alike && run.span.last.checked_add(1) == Some(next.span.first);
            if goes_on {
                run.span.last = next.span.last;
            }
            goes_on
        });
    }

    /// Adds the other's epochs, whatever their locks were, and stays as short as a mark.
    pub fn include(&mut self, other: &Self) {
        other.0.iter().for_each(|run| self.add(Run::any(run.span)));
        *self = self.abridged();
    }

    /// Joins the oldest two runs that have no open epoch in or between them, until the rest fit a mark
    /// or none can be joined. To join runs only ever makes a witness wait for more.
    pub fn shorten(&mut self, has_an_open_epoch: impl Fn(Span) -> bool) {
        let mut at = 0;
        while self.0.len() > MAX_RUNS && at + 1 < self.0.len() {
            let joined = self.joined(at, at + 1);
            if has_an_open_epoch(joined.span) {
                at += 1;
            } else {
                self.0.splice(at..=at + 1, [joined]);
            }
        }
    }

    /// What a mark can say of them: the oldest are joined.
    pub fn abridged(&self) -> Self {
        let (mut runs, excess) = (self.0.clone(), self.0.len().saturating_sub(MAX_RUNS));
        if excess > 0 {
            runs.splice(..=excess, [self.joined(0, excess)]);
        }
        Self(runs)
    }

    fn joined(&self, from: usize, to: usize) -> Run {
        let span = Span { first: self.0[from].span.first, last: self.0[to].span.last };
        Run { is_missed: self.0[from..=to].iter().all(|run| run.is_missed), ..Run::any(span) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round_of(rounds: &LockRounds, epoch: u64) -> Option<Round> {
        rounds.0.iter().find(|run| run.span.slots().contains(&epoch)).map(|run| run.round)
    }

    fn run(span: Span, round: Round) -> Run {
        Run { span, round, is_missed: false }
    }

    #[test]
    fn c5_each_epoch_has_the_round_of_its_newest_lock_in_whatever_order_they_come() {
        let spans = (0..4).flat_map(|first| (first..4).map(move |last| Span { first, last }));
        let locks = Vec::from_iter(spans.flat_map(|span| [(span, 0), (span, 8), (span, 16)]));
        for pick in 0..locks.len().pow(3) {
            let taken = [0, 1, 2].map(|place| locks[pick / locks.len().pow(place) % locks.len()]);
            let mut rounds = LockRounds::default();
            taken.iter().for_each(|&(span, round)| rounds.add(run(span, round)));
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
    fn c5_to_shorten_it_forgets_no_lock_and_spares_the_open_epochs_while_it_can() {
        for open in [1..=2, 0..=99] {
            let mut rounds = LockRounds::default();
            for epoch in (0..100).step_by(2) {
                rounds.add(run(Span::one(epoch), 8));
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
    fn c5_no_epoch_that_was_locked_on_a_level_counts_as_locked_on_missed() {
        for (level, is_joined_first) in (0..20).flat_map(|it| [(it, false), (it, true)]) {
            let mut rounds = LockRounds::default();
            for epoch in 0..20 {
                rounds.add(Run { span: Span::one(epoch), round: epoch, is_missed: true });
            }
            rounds.shorten(|_| !is_joined_first);
            assert!(rounds.abridged().0.iter().all(|it| it.is_missed));
            rounds.add(run(Span::one(level), 99));
            let is_on_it = |it: &Run| it.span.slots().contains(&level);
            assert!(!rounds.abridged().0.into_iter().find(is_on_it).unwrap().is_missed);
        }
    }
}
