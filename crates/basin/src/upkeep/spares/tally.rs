//! When a witness has copied enough spare reports to say that another may leave (R4).
//!
//! It must have all that a quorum holds, however long that takes. Each removal then leaves three witnesses
//! with the reports, so the next leaver may be dead or cut off, and takes no last copy along.
//! It waits for the others too, unless they seem dead, or the copying brings little: a liar can make it endless.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use basin_reading::{NodeKey, WitnessQuorum};

/// A witness seems dead after so many tries in a row, a period apart.
const TRIES: u32 = 4;
const PATIENCE: Duration = Duration::from_secs(3600);
/// So many new reports renew the patience. An honest witness hands them over in about a second.
const GAINS_FOR_PATIENCE: u64 = 1000;

/// How one try to copy from a witness has ended.
#[derive(Clone, Copy)]
pub enum Try {
    /// The witness gave all that it has.
    Done,
    /// It failed after new reports had come.
    BrokenOff,
    Failed,
}

/// When the copying last brought much. It is for all reaches, since they take turns at each witness.
pub struct Progress {
    gains: u64,
    at: Instant,
}

impl Progress {
    pub fn new(at: Instant) -> Self {
        Self { gains: 0, at }
    }

    /// The sum falls when a reach's copying begins anew.
    pub fn note(&mut self, at: Instant, gains: u64) {
        self.gains = self.gains.min(gains);
        if gains - self.gains >= GAINS_FOR_PATIENCE {
            *self = Self { gains, at };
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Source {
    /// It is in the newest roster.
    is_seated: bool,
    failures: u32,
    is_done: bool,
}

impl Source {
    fn is_awaited(&self) -> bool {
        !self.is_done && self.failures < TRIES
    }
}

/// How one reach's copying stands. The witness asks itself too.
pub struct Tally {
    since: Instant,
    sources: BTreeMap<NodeKey, Source>,
}

impl Tally {
    pub fn new(since: Instant) -> Self {
        Self { since, sources: BTreeMap::new() }
    }

    pub fn expect(&mut self, witnesses: impl Iterator<Item = NodeKey>, seated: &[NodeKey]) {
        let source = |key| {
            let known = self.sources.get(&key).copied().unwrap_or_default();
            (key, Source { is_seated: seated.contains(&key), ..known })
        };
        self.sources = witnesses.map(source).collect();
    }

    pub fn note(&mut self, witness: &NodeKey, ended: Try) {
        let Some(source) = self.sources.get_mut(witness) else { return };
        match ended {
            Try::Done => source.is_done = true,
            Try::BrokenOff => source.failures = 0,
            Try::Failed => source.failures = source.failures.saturating_add(1),
        }
    }

    /// For a removal it asks in every period, even those that seem dead if it lacks a quorum without them.
    pub fn is_due(&self, witness: &NodeKey, for_a_removal: bool, has_paused: bool) -> bool {
        self.sources.get(witness).is_some_and(|it| {
            let is_needed = for_a_removal && (it.is_awaited() || !self.has_a_quorum());
            !it.is_done && (has_paused || is_needed)
        })
    }

    /// It is the quorum of the roster without the leaver, which the removal needs to be up anyway.
    fn has_a_quorum(&self) -> bool {
        let seated = || self.sources.values().filter(|it| it.is_seated);
        let quorum = WitnessQuorum::of(seated().count().saturating_sub(1));
        seated().filter(|it| it.is_done).count() >= quorum.settling()
    }

    pub fn is_over(&self, now: Instant, progress: &Progress) -> bool {
        let has_patience = now < self.since.max(progress.at) + PATIENCE;
        self.has_a_quorum() && !(has_patience && self.sources.values().any(Source::is_awaited))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAVER: u8 = 0;

    /// Five witnesses and a newcomer, of which these have given all that they have.
    fn with_done(done: impl IntoIterator<Item = u8>) -> (Tally, Progress, Instant) {
        let (start, keys) = (Instant::now(), [0, 1, 2, 3, 4, 5].map(key));
        let mut tally = Tally::new(start);
        tally.expect(keys.into_iter(), &keys);
        done.into_iter().for_each(|it| tally.note(&key(it), Try::Done));
        (tally, Progress::new(start), start)
    }

    fn key(number: u8) -> NodeKey {
        NodeKey([number; 32])
    }

    #[test]
    fn a_failed_copy_holds_up_a_removal_until_it_succeeds_or_has_failed_four_times_in_a_row() {
        let holds_up = |tries: &[Try]| {
            let (mut tally, progress, start) = with_done(1..6);
            tries.iter().for_each(|it| tally.note(&key(LEAVER), *it));
            !tally.is_over(start, &progress)
        };
        let failed = [Try::Failed; 4];
        assert!(holds_up(&failed[..1]) && holds_up(&failed[..3]) && !holds_up(&failed));
        assert!(!holds_up(&[Try::Done]) && !holds_up(&[Try::Failed, Try::Done]));
        assert!(holds_up(&[&failed[..3], &[Try::BrokenOff], &failed[..3]].concat()));
    }

    #[test]
    fn neither_time_nor_failures_end_the_copying_before_it_has_all_that_a_quorum_holds() {
        let (mut tally, progress, start) = with_done(3..6);
        assert!(!tally.is_over(start + 24 * PATIENCE, &progress));
        (0..3 * TRIES as u8).for_each(|it| tally.note(&key(it % 3), Try::Failed));
        assert!(!tally.is_over(start, &progress) && tally.is_due(&key(2), true, false));
        tally.note(&key(2), Try::Done);
        assert!(tally.is_over(start, &progress), "a dead leaver and a liar hold it up");
    }

    #[test]
    fn a_leaver_is_waited_for_while_it_hands_reports_over_and_a_liar_for_an_hour() {
        for (gains_an_hour, is_over) in [(GAINS_FOR_PATIENCE, false), (10, true)] {
            let (tally, mut progress, start) = with_done(1..6);
            assert!(!tally.is_over(start + PATIENCE / 2, &progress));
            for hour in 1..=24 {
                progress.note(start + hour * PATIENCE, u64::from(hour) * gains_an_hour);
                assert_eq!(tally.is_over(start + hour * PATIENCE, &progress), is_over);
            }
        }
    }
}
