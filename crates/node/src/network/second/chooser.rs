//! Which of its two links a station sends by, and when it probes each. It owns no socket or clock.
//!
//! A link *works* while more than half of the witnesses have lately answered a probe on it, so one
//! witness can neither fail a link nor vouch for one. Silence alone moves nothing, because the
//! witnesses may be what has failed: the other link must work while the one in use does not.
//!
//! A link is *slow* if its answers take longer than the patience, which leaves too little of an epoch. A slow
//! link counts as working only while the other is no better.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use basin_reading::NodeKey;
use basin_transport::Contact;

/// A radio may stall for so long, and then deliver everything.
const LONGEST_PATIENCE: Duration = Duration::from_secs(2);
/// The first link must work for so many times the patience before the station returns to it.
const HOLD_PATIENCES: u32 = 15;
/// Each failure within `RELAPSE` of a return doubles that wait, up to so many times.
const MOST_DOUBLINGS: u32 = 5;
const RELAPSE: Duration = Duration::from_secs(1800);
/// An idle second link is tested so often, so that it is not first found broken in a flood.
const TEST_INTERVAL: Duration = Duration::from_secs(3600);
const RETEST_INTERVAL: Duration = Duration::from_secs(60);
/// An idle modem takes some seconds to wake.
const TEST_LENGTH: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    First,
    Second,
}

impl Link {
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];

    fn other(self) -> Self {
        if self == Self::First { Self::Second } else { Self::First }
    }
}

#[derive(Default)]
struct Record {
    /// Until when each witness's last answer counts, and its last timely one.
    answers: BTreeMap<NodeKey, Instant>,
    timely_answers: BTreeMap<NodeKey, Instant>,
    /// Most witnesses have lately answered in time.
    is_quick: bool,
    /// Or at all.
    is_alive: bool,
    works_since: Option<Instant>,
    probed_at: Option<Instant>,
}

pub struct Chooser {
    period: Duration,
    /// How long an answer counts, and how long a link may be silent.
    patience: Duration,
    in_use: Link,
    records: [Record; 2],
    /// When any packet last came by the link in use.
    heard_at: Instant,
    doubted_since: Option<Instant>,
    returned_at: Option<Instant>,
    doublings: u32,
    test_at: Instant,
    has_failed_test: bool,
}

impl Chooser {
    pub fn new(period: Duration, now: Instant) -> Self {
        Self {
            period,
            patience: LONGEST_PATIENCE.min(period * 2 / 5),
            in_use: Link::First,
            records: Default::default(),
            heard_at: now,
            doubted_since: None,
            returned_at: None,
            doublings: 0,
            test_at: now,
            has_failed_test: false,
        }
    }

    pub fn in_use(&self) -> Link {
        self.in_use
    }

    /// Whether the second link did not work when last tested, though the first did.
    pub fn has_failed_test(&self) -> bool {
        self.has_failed_test
    }

    /// Notes a packet. If it answers a probe, that comes with its witness and with when the probe was sent.
    pub fn hear(&mut self, link: Link, probe: Option<(NodeKey, Instant)>, now: Instant) {
        if let Some((witness, sent_at)) = probe {
            let record = &mut self.records[link as usize];
            if now <= sent_at + self.patience {
                record.timely_answers.insert(witness, now + self.patience);
                record.answers.insert(witness, now + self.patience);
            } else {
                // A slow link is probed only once in a period.
                record.answers.insert(witness, now + self.period + self.patience);
            }
        }
        if link == self.in_use {
            self.heard_at = now;
        }
    }

    /// Chooses the link, and returns those on which to probe every witness now.
    pub fn review(&mut self, witnesses: &[Contact], now: Instant) -> Vec<Link> {
        let is_most = |count| count > witnesses.len() / 2;
        let is_in_time = |it: &&Contact| it.is_answering && it.round_trip <= Some(self.patience);
        let answering = witnesses.iter().filter(is_in_time).count();
        // A station without a level sends nothing that is acknowledged, but still hears every epoch.
        let is_doubted = !is_most(answering) || self.quiet_at() <= now;
        self.doubted_since = is_doubted.then(|| self.doubted_since.unwrap_or(now));
        for record in &mut self.records {
            record.answers.retain(|_, until| now < *until);
            record.timely_answers.retain(|_, until| now < *until);
            record.is_quick = is_most(record.timely_answers.len());
            record.is_alive = is_most(record.answers.len());
        }
        for link in Link::BOTH {
            let is_other_quick = self.is_quick(link.other()) || link != self.in_use && !is_doubted;
            let record = &mut self.records[link as usize];
            let works = record.is_quick || record.is_alive && !is_other_quick;
            record.works_since = works.then(|| record.works_since.unwrap_or(now));
        }
        if self.should_move(now) {
            self.change_link(now);
        }
        self.judge_test(now);
        let is_due = |link: &Link| self.probe_at(*link, now).is_some_and(|at| at <= now);
        let due = Vec::from_iter(Link::BOTH.into_iter().filter(is_due));
        due.iter().for_each(|link| self.records[*link as usize].probed_at = Some(now));
        due
    }

    /// When the next review is due, if no packet comes first.
    pub fn review_at(&self, now: Instant) -> Instant {
        let latest =
            if self.doubted_since.is_some() { now + self.quick() } else { self.quiet_at() };
        Link::BOTH.into_iter().filter_map(|it| self.probe_at(it, now)).fold(latest, Instant::min)
    }

    fn quiet_at(&self) -> Instant {
        self.heard_at + self.period * 6 / 5
    }

    fn quick(&self) -> Duration {
        self.patience / 8
    }

    fn has_worked(&self, link: Link, time: Duration, now: Instant) -> bool {
        self.records[link as usize].works_since.is_some_and(|since| since + time <= now)
    }

    fn works(&self, link: Link) -> bool {
        self.records[link as usize].works_since.is_some()
    }

    fn is_quick(&self, link: Link) -> bool {
        self.records[link as usize].is_quick
    }

    /// Whether the link in use has been in doubt for so long, and is dead or slow.
    fn has_failed(&self, time: Duration, now: Instant) -> bool {
        !self.is_quick(self.in_use) && self.doubted_since.is_some_and(|since| since + time <= now)
    }

    fn should_move(&self, now: Instant) -> bool {
        let hold = self.patience * (HOLD_PATIENCES << self.doublings);
        // Witnesses that come back answer on both links, and the quicker must not win by that alone.
        let is_other_better = self.has_failed(self.patience, now)
            && !self.works(self.in_use)
            && self.has_worked(self.in_use.other(), self.patience / 2, now);
        is_other_better || (self.in_use == Link::Second && self.has_worked(Link::First, hold, now))
    }

    fn change_link(&mut self, now: Instant) {
        (self.in_use, self.doubted_since, self.heard_at) = (self.in_use.other(), None, now);
        if self.in_use == Link::First {
            self.returned_at = Some(now);
        } else if self.returned_at.is_some_and(|at| now < at + RELAPSE) {
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        } else {
            self.doublings = 0;
        }
    }

    fn judge_test(&mut self, now: Instant) {
        if self.records[Link::Second as usize].is_alive || self.in_use == Link::Second {
            (self.has_failed_test, self.test_at) = (false, now + TEST_INTERVAL);
        } else if self.has_failed(self.patience / 2, now) {
            self.test_at = self.test_at.max(now);
        } else if self.test_at + TEST_LENGTH.max(self.period) <= now {
            (self.has_failed_test, self.test_at) = (true, now + RETEST_INTERVAL);
        }
    }

    fn probe_at(&self, link: Link, now: Instant) -> Option<Instant> {
        let interval = self.probe_interval(link, now)?;
        Some(self.records[link as usize].probed_at.map_or(now, |at| at + interval))
    }

    fn probe_interval(&self, link: Link, now: Instant) -> Option<Duration> {
        let is_compared = match link == self.in_use {
            true => self.doubted_since.is_some(),
            false => self.has_failed(self.patience / 2, now),
        };
        let while_silent = if is_compared {
            let is_long_outage =
                self.has_failed(2 * self.period, now) && !self.is_quick(link.other());
            if is_long_outage { self.period } else { self.quick() }
        } else if link == self.in_use {
            return None;
        } else if link == Link::First {
            self.period
        } else {
            (self.test_at <= now).then_some(self.patience)?
        };
        // Two probes in a row may be lost before a witness's answer stops counting.
        Some(if self.is_quick(link) { self.patience * 3 / 10 } else { while_silent })
    }
}

#[cfg(test)]
mod tests;
