//! What the others say of the time (T1 to T3).
//!
//! A signature that a fast clock makes stays good until its time comes, whatever the river or the
//! signer has done meanwhile. So nobody believes its own clock alone. A witness goes by the
//! stations' clocks and the other witnesses', and a station by the times that witnesses vouch for.
//!
//! **Why no such time is ahead.** It is the least of so many claims that one is honest, and a witness
//! vouches only for what the stations have borne out. A witness carries a claim forward by its
//! monotonic clock, so that it outlasts a power cut of the stations. That clock may drift, but each
//! fresh claim takes the place of an older one.
//!
//! **Why it is not held back.** A claim that has waited in a queue is behind, and may be a station's
//! last. So it takes two claims, made apart, to withdraw a time. One that comes just after a later one
//! has been overtaken, and is ignored. But a queue can last, and then looks just like a clock that has been
//! set back. So a witness asks a station whose claims fall behind, and keeps that station's *best* time
//! until the answer refutes it. An answer is made after its question, so no delay makes it too early.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey, Roster};
use serde::{Deserialize, Serialize};

use super::remembered::Remembered;
use super::{OwnClock, carried};
use crate::machine::{Action, Now, Saved};
use crate::statement::{Signed, Statement};

/// A witness's word that this Unix time has come. It names no roster, and anybody can pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched(pub u64);

impl Statement for Vouched {
    const KIND: &'static str = "time";
}

/// The time that a peer gave, and this node's monotonic time when that came.
type Claim = Now;

/// A claim may be behind the best by one part in so many of a period, before the witness asks. A busy
/// witness reads all positions late, and must not add to its load by asking.
const SLACK_PARTS: u64 = 2;
/// T3: a station's clock is *slow* if it is more than so many periods behind a witness's.
const MAX_LAG_PERIODS: u64 = 2;

#[derive(Default)]
struct Claims {
    clock: Option<Claim>,
    /// The last that came well before `clock`.
    earlier_clock: Option<Claim>,
    /// T2: the latest time that its clock has shown and no answer has refuted, less the slack.
    best: Option<Claim>,
    /// When it was last asked about that, by the monotonic clock.
    asked_ms: Option<u64>,
    /// T2: its last position said that its clock has jumped.
    has_jumped: bool,
    /// Only a witness's counts.
    vouched: Option<Claim>,
    /// T3: it is no later than this, by a witness's clock. `None` if that has borne the station's out.
    at_most: Option<Claim>,
    /// T3: it is no earlier than this, by the same clock.
    at_least: Option<Claim>,
    /// A9: the witness's last answer showed that the station's clock is not slow, whatever the delays.
    rules_out_slowness: bool,
    /// A9: its newest outcome, by that answer.
    settled: Epoch,
    /// A1: the station started no later than this, by the same clock.
    started_ms: Option<u64>,
    /// T3: when anything last came from it, by the monotonic clock.
    heard_ms: Option<u64>,
    /// The epoch in which this node last vouched to it.
    told: Epoch,
    /// The last epoch for which it was given a proof.
    proved: Epoch,
}

impl Claims {
    /// T3: a witness that is in touch would have given a warning.
    fn is_in_touch(&self, now: Now, silence_ms: u64) -> bool {
        self.heard_ms.is_some_and(|ms| now.monotonic_ms <= ms + silence_ms)
    }

    /// What the peer's clock shows by now.
    fn shown_ms(&self, now: Now) -> Option<u64> {
        [self.clock, self.earlier_clock].into_iter().flatten().map(|it| carried(it, now)).max()
    }

    /// T2: the same, though its last claims may have waited in a queue.
    fn reached_ms(&self, now: Now) -> Option<u64> {
        Some(self.shown_ms(now)?.max(self.best.map_or(0, |it| carried(it, now))))
    }
}

pub struct Clocks {
    pub own: OwnClock,
    remembered: Remembered,
    me: NodeKey,
    period_ms: u64,
    peers: BTreeMap<NodeKey, Claims>,
    /// The peers that wait for this node's word.
    askers: BTreeSet<NodeKey>,
    /// The peers whose last position asked for a proof, and for which epoch.
    wanted: BTreeMap<NodeKey, Epoch>,
    /// The latest of each witness, from whomever it came.
    words: BTreeMap<NodeKey, Signed<Vouched>>,
}

impl Clocks {
    pub fn new(me: NodeKey, period_ms: u64, saved: &Saved, now: Now) -> Self {
        let own = OwnClock::new(period_ms, saved, now);
        let (peers, askers, wanted, words) = Default::default();
        let remembered = Remembered::load(saved, now, period_ms);
        Self { own, remembered, me, period_ms, peers, askers, wanted, words }
    }

    pub fn set_peers(&mut self, peers: impl Iterator<Item = NodeKey>) {
        self.peers = peers.map(|key| (key, self.peers.remove(&key).unwrap_or_default())).collect();
        self.askers.retain(|key| self.peers.contains_key(key));
        self.wanted.retain(|key, _| self.peers.contains_key(key));
    }

    /// T2: whether the peer says that its clock has jumped. What that showed meanwhile never counts later.
    pub fn on_jump(&mut self, from: &NodeKey, has_jumped: bool) {
        if let Some(peer) = self.peers.get_mut(from)
            && std::mem::replace(&mut peer.has_jumped, has_jumped)
            && !has_jumped
        {
            (peer.clock, peer.earlier_clock) = (None, None);
            // Nor does the saved time stand in for it.
            peer.best = Some(Claim { unix_ms: 0, monotonic_ms: u64::MAX });
        }
    }

    /// The peer's clock has shown this time.
    pub fn on_clock(&mut self, now: Now, from: &NodeKey, unix_ms: u64) {
        if let Some(peer) = self.peers.get_mut(from) {
            let is_apart =
                |last: &Claim| last.monotonic_ms + self.period_ms / 2 <= now.monotonic_ms;
            let is_overtaken = |last: Claim| !is_apart(&last) && unix_ms < last.unix_ms;
            if peer.clock.is_some_and(is_overtaken) {
                return;
            }
            peer.earlier_clock = peer.clock.filter(is_apart).or(peer.earlier_clock);
            peer.clock = Some(Claim { unix_ms, ..now });
            // The first claim after a start may have waited too.
            let slack_ms = self.period_ms / SLACK_PARTS;
            let saved_ms = || self.remembered.time_ms(now);
            let best_ms = peer.best.map_or_else(saved_ms, |it| carried(it, now));
            peer.best =
                Some(Claim { unix_ms: best_ms.max(unix_ms.saturating_sub(slack_ms)), ..now });
        }
    }

    /// T2: whether to ask this station now what its clock shows, because its last claims are behind its best.
    pub fn must_check(&mut self, now: Now, station: &NodeKey) -> bool {
        let Some(peer) = self.peers.get_mut(station) else { return false };
        let is_due = peer.shown_ms(now) < peer.reached_ms(now)
            && peer.asked_ms.is_none_or(|ms| ms + self.period_ms / 2 <= now.monotonic_ms);
        if is_due {
            peer.asked_ms = Some(now.monotonic_ms);
        }
        is_due
    }

    /// T2: the station's clock showed this at some moment after the witness asked, at this monotonic time.
    pub fn on_checked(&mut self, now: Now, station: &NodeKey, asked_ms: u64, unix_ms: u64) {
        if let Some(best) = self.peers.get_mut(station).and_then(|it| it.best.as_mut()) {
            let at_most_ms = carried(Claim { unix_ms, monotonic_ms: asked_ms }, now);
            let at_most_ms = at_most_ms.saturating_sub(self.period_ms / SLACK_PARTS);
            *best = Claim { unix_ms: carried(*best, now).min(at_most_ms), ..now };
        }
    }

    /// The peer vouches that this time has come.
    pub fn on_vouched(&mut self, now: Now, from: &NodeKey, unix_ms: u64) {
        if let Some(peer) = self.peers.get_mut(from) {
            peer.vouched = Some(Claim { unix_ms, ..now });
        }
    }

    /// T3: for how long a station may hear nothing of a witness that is in touch. Its peers are the
    /// witnesses, and in a healthy reach each speaks only in its own turn (A8).
    fn longest_silence_ms(&self) -> u64 {
        (self.peers.len() as u64 + 1).max(3) * self.period_ms
    }

    /// T3: something has come from the peer. If it was out of touch, it bears out no time until it answers.
    pub fn is_back(&mut self, now: Now, from: &NodeKey) -> bool {
        let silence_ms = self.longest_silence_ms();
        let Some(peer) = self.peers.get_mut(from) else { return false };
        let is_back = !peer.is_in_touch(now, silence_ms);
        peer.heard_ms = Some(now.monotonic_ms);
        if is_back {
            peer.at_most = Some(Claim { unix_ms: 0, ..now });
            peer.rules_out_slowness = false;
        }
        is_back
    }

    /// T3: by the peer's clock it is now no later than this.
    pub fn on_bound(&mut self, now: Now, from: &NodeKey, unix_ms: u64) {
        if let Some(peer) = self.peers.get_mut(from) {
            peer.at_most = (unix_ms < now.unix_ms).then_some(Claim { unix_ms, ..now });
        }
    }

    /// T3: the peer's clock showed `theirs_ms` when it got the question that this node asked at `asked_ms`.
    pub fn on_answer(
        &mut self,
        now: Now,
        from: &NodeKey,
        (asked_ms, theirs_ms): (u64, u64),
        settled: Epoch,
    ) {
        if let Some(peer) = self.peers.get_mut(from) {
            (peer.at_least, peer.settled) = (Some(Claim { unix_ms: theirs_ms, ..now }), settled);
            peer.rules_out_slowness = theirs_ms <= asked_ms + MAX_LAG_PERIODS * self.period_ms;
        }
    }

    /// T3: the peer's clock showed this some time ago. No question dates that, so it rules nothing out (A1, A9).
    pub fn on_notice(&mut self, now: Now, from: &NodeKey, unix_ms: u64) {
        if let Some(peer) = self.peers.get_mut(from) {
            peer.at_least = Some(Claim { unix_ms, ..now });
        }
    }

    /// T3: whether this witness last found the station's clock neither ahead nor slow.
    pub fn is_borne_out_by(&self, now: Now, witness: &NodeKey) -> bool {
        let peer = self.peers.get(witness);
        peer.is_some_and(|it| it.at_most.is_none() && !self.finds_it_slow(now, it))
    }

    fn finds_it_slow(&self, now: Now, witness: &Claims) -> bool {
        let limit_ms = now.unix_ms.saturating_add(MAX_LAG_PERIODS * self.period_ms);
        witness.at_least.is_some_and(|it| carried(it, now) > limit_ms)
    }

    /// A9: the witnesses' time, if an honest one finds this station's clock slow and has settled this epoch or
    /// a later one. Without such an outcome, it may be the witnesses' clocks that are wrong.
    pub fn time_if_long_past(&self, now: Now, roster: &Roster, epoch: Epoch) -> Option<u64> {
        let (witnesses, enough) =
            (|| self.of(&roster.witnesses).flatten(), roster.witness_quorum().one_honest());
        let finders = witnesses().filter(|it| self.finds_it_slow(now, it) && epoch <= it.settled);
        let times_ms = witnesses().filter_map(|it| Some(carried(it.at_least?, now)));
        (finders.count() >= enough).then(|| reached_by(enough, times_ms))
    }

    /// A9: whether an honest witness has ruled out that its clock is slow. An outcome cannot, for it may be old.
    pub fn is_surely_not_slow(&self, roster: &Roster) -> bool {
        let finders = self.of(&roster.witnesses).flatten().filter(|it| it.rules_out_slowness);
        finders.count() >= roster.witness_quorum().one_honest()
    }

    /// The time that both its own clock and an honest witness's have reached, unless its own may be slow (A9).
    pub fn agreed_ms(&self, now: Now, roster: &Roster) -> Option<u64> {
        let times_ms =
            self.of(&roster.witnesses).filter_map(|it| Some(carried(it?.at_least?, now)));
        let theirs_ms = reached_by(roster.witness_quorum().one_honest(), times_ms);
        self.is_surely_not_slow(roster).then_some(theirs_ms.min(now.unix_ms))
    }

    /// A1: by the peer's clock, this node started no later than this.
    pub fn on_start(&mut self, from: &NodeKey, unix_ms: u64) {
        if let Some(peer) = self.peers.get_mut(from) {
            peer.started_ms.get_or_insert(unix_ms);
        }
    }

    /// A1: by an honest witness's answer, it may have started as late as this. Liars could harm it only
    /// with a time that is too early, and a quorum's answers include this many honest ones.
    pub fn started_ms(&self, roster: &Roster) -> u64 {
        let times_ms = self.of(&roster.witnesses).filter_map(|it| it?.started_ms);
        reached_by(roster.witness_quorum().one_working(), times_ms)
    }

    /// A1: whether a quorum have answered. Of fewer, a liar could make that time too early.
    pub fn knows_its_start(&self, roster: &Roster) -> bool {
        let answers = self.of(&roster.witnesses).filter_map(|it| it?.started_ms);
        answers.count() >= roster.witness_quorum().settling()
    }

    /// T3: its own clock has gained so much at once. Until a peer answers, the clock that it had stands in.
    pub fn on_step(&mut self, now: Now, gain_ms: u64) {
        let unix_ms = now.unix_ms.saturating_sub(gain_ms);
        for peer in self.peers.values_mut() {
            let unix_ms = peer.at_most.map_or(unix_ms, |it| carried(it, now).min(unix_ms));
            peer.at_most = Some(Claim { unix_ms, ..now });
        }
    }

    /// T3: how long it is until so many of these witnesses bear this time out that one is honest. One that
    /// finds the station slow bears nothing out, or today's level would be signed for a past epoch.
    pub fn early_by_ms(&self, now: Now, roster: &Roster, unix_ms: u64) -> u64 {
        let borne_out_ms = |it: Option<&Claims>| {
            let witness = it.filter(|it| it.is_in_touch(now, self.longest_silence_ms()));
            let witness = witness.filter(|it| !self.finds_it_slow(now, it))?;
            Some(witness.at_most.map_or(unix_ms, |bound| carried(bound, now)))
        };
        let times_ms = self.of(&roster.witnesses).filter_map(borne_out_ms);
        unix_ms.saturating_sub(reached_by(roster.witness_quorum().one_honest(), times_ms))
    }

    /// T3: the time by which a witness judges a station's clock. Its own may be behind, so it takes the
    /// stations' if that is later. Liars and the station itself are too few for that.
    pub fn latest_ms(&self, now: Now, roster: &Roster) -> u64 {
        let clocks = self.of(&roster.stations).filter_map(|it| it?.shown_ms(now));
        reached_by(roster.quorum().honest_alone(), clocks).max(now.unix_ms)
    }

    /// What the peer's clock shows by now, if it is a peer and has said.
    pub fn shown_ms(&self, now: Now, peer: &NodeKey) -> Option<u64> {
        self.peers.get(peer)?.shown_ms(now)
    }

    /// Whether that is later than any word of this witness that it holds.
    pub fn is_news(&self, witness: &NodeKey, Vouched(unix_ms): Vouched) -> bool {
        self.words.get(witness).is_none_or(|held| held.statement.0 < unix_ms)
    }

    /// The word must be genuine.
    pub fn on_word(&mut self, witness: NodeKey, word: Signed<Vouched>) {
        if self.is_news(&witness, word.statement) {
            self.words.insert(witness, word);
        }
    }

    /// The epoch that the peer lacks a proof for, if it asks.
    pub fn on_question(&mut self, from: &NodeKey, wanted: Option<Epoch>) {
        if let Some(epoch) = wanted.filter(|_| self.peers.contains_key(from)) {
            self.askers.insert(*from);
            self.wanted.insert(*from, epoch);
        } else {
            self.askers.remove(from);
            self.wanted.remove(from);
        }
    }

    /// T1: those who wait for a proof, and for which epoch.
    pub fn owed(&self, from_epoch: Epoch) -> impl Iterator<Item = (NodeKey, Epoch)> {
        let wanted = self.wanted.iter().map(|(key, epoch)| (*key, *epoch));
        wanted.filter(move |(key, epoch)| self.peers[key].proved < *epoch && from_epoch <= *epoch)
    }

    pub fn on_proved(&mut self, to: &NodeKey) {
        if let Some((peer, wanted)) = self.peers.get_mut(to).zip(self.wanted.get(to)) {
            peer.proved = *wanted;
        }
    }

    /// Those who have asked, to be vouched to now. Each is once an epoch at most.
    pub fn take_askers(&mut self, epoch: Epoch) -> Vec<NodeKey> {
        let is_due = |key: &NodeKey| {
            self.peers
                .get_mut(key)
                .is_some_and(|it| std::mem::replace(&mut it.told, epoch) != epoch)
        };
        self.askers.extract_if(.., is_due).collect()
    }

    pub fn has_askers(&self) -> bool {
        !self.askers.is_empty()
    }

    /// T1: so many of these witnesses' words that one is honest, for this time or a later one.
    /// They are not carried forward.
    pub fn words_for(
        &self,
        roster: &Roster,
        unix_ms: u64,
    ) -> Option<Vec<(NodeKey, Signed<Vouched>)>> {
        let needed = roster.witness_quorum().one_honest();
        let words =
            roster.witnesses.iter().filter_map(|it| Some((it.key, *self.words.get(&it.key)?)));
        let words = Vec::from_iter(words.filter(|(_, it)| unix_ms <= it.statement.0).take(needed));
        (words.len() == needed).then_some(words)
    }

    /// T2: the latest time that an honest station's clock has reached. For a station that it has not
    /// heard since it started, a witness takes the other witnesses' word, or the time that it has saved. If
    /// its own clock has jumped, it counts no station whose clock has too.
    pub fn borne_out_ms(&self, now: Now, roster: &Roster) -> u64 {
        reached_by(roster.quorum().one_honest(), self.station_clocks_ms(now, roster))
    }

    /// T2: saves that time, unless it is the one that is saved.
    pub fn remember(&mut self, now: Now, roster: &Roster) -> Option<Action> {
        let unix_ms = Some(self.borne_out_ms(now, roster)).filter(|it| *it > 0)?;
        self.remembered.update(Now { unix_ms: unix_ms.min(now.unix_ms), ..now }, self.period_ms)
    }

    /// T2: whether [`Self::borne_out_ms`] has reached this time. That is asked at every report.
    pub fn bears_out(&self, now: Now, roster: &Roster, unix_ms: u64) -> bool {
        let mut later = self.station_clocks_ms(now, roster).filter(|it| *it >= unix_ms);
        later.nth(roster.quorum().one_honest() - 1).is_some()
    }

    fn station_clocks_ms<'a>(&'a self, now: Now, roster: &'a Roster) -> impl Iterator<Item = u64> {
        let vouched = self.of(&roster.witnesses).filter_map(|it| Some(carried(it?.vouched?, now)));
        let hearsay_ms = reached_by(roster.witness_quorum().one_honest(), vouched)
            .max(self.remembered.time_ms(now));
        let shown = move |it: Option<&Claims>| it?.reached_ms(now);
        let has_jumped = self.own.has_jumped(now);
        let counts =
            move |it: &Option<&Claims>| !(has_jumped && it.is_some_and(|it| it.has_jumped));
        self.of(&roster.stations).filter(counts).map(move |it| shown(it).unwrap_or(hearsay_ms))
    }

    /// T2: the latest time that the clocks of a quorum of witnesses have reached, with its own.
    pub fn shared_ms(&self, now: Now, roster: &Roster) -> u64 {
        let shown = |witness: &Arc<Member>| match witness.key == self.me {
            true => Some(now.unix_ms),
            false => self.peers.get(&witness.key)?.shown_ms(now),
        };
        let clocks = roster.witnesses.iter().filter_map(shown);
        reached_by(roster.witness_quorum().settling(), clocks)
    }

    /// K8: whether each of the others has given its position within two periods.
    pub fn hears_every_witness(&self, now: Now, roster: &Roster) -> bool {
        roster.witnesses.iter().all(|it| self.hears(now, &it.key))
    }

    pub fn hears(&self, now: Now, key: &NodeKey) -> bool {
        let is_recent = |claim: Claim| now.monotonic_ms <= claim.monotonic_ms + 2 * self.period_ms;
        *key == self.me || self.peers.get(key).and_then(|it| it.clock).is_some_and(is_recent)
    }

    fn of<'a>(&'a self, members: &'a [Arc<Member>]) -> impl Iterator<Item = Option<&'a Claims>> {
        members.iter().map(|member| self.peers.get(&member.key))
    }
}

/// The latest time that so many of these have reached. Zero if there are fewer.
fn reached_by(count: usize, times_ms: impl Iterator<Item = u64>) -> u64 {
    let mut times_ms: Vec<_> = times_ms.collect();
    times_ms.sort_unstable();
    times_ms.len().checked_sub(count).and_then(|at| times_ms.get(at).copied()).unwrap_or(0)
}
