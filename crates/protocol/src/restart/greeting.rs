//! Hearing from the others after a start (C5, H2).
//!
//! A node cannot tell whether its disk is old. So it greets every peer, and takes part only once
//! enough of them have answered this very greeting with all that they know. A witness that has forgotten
//! something greets the other witnesses again later, and their earlier answers stand meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey, Roster};

use super::lock_rounds::{LockRounds, Run};
use super::{Forgotten, Situation};
use crate::consensus::Span;
use crate::offence::{Offence, require};
use crate::retry::Backoff;

/// The greetings between this node and one peer.
#[derive(Default)]
struct Exchange {
    /// It has given a part of its answer. Each has its rosters, its newest record and its lock on the next.
    has_answered: bool,
    /// It has given a whole answer.
    is_heard: bool,
    /// How often it has been greeted again. Those greetings are late, and each has its own nonce.
    repeats: u32,
    /// The last of those has no whole answer yet.
    is_asked_again: bool,
    /// How long after the first greeting it was sent.
    repeated_after_ms: u64,
    /// It has answered the last greeting for the epochs before this one.
    from_epoch: Epoch,
    /// It counts as heard, but has more to tell of epochs that are far ahead of this node's clock.
    put_off_from: Option<Epoch>,
    retry: Backoff,
    /// What it had forgotten as it gave any part of its last answer.
    forgotten: Forgotten,
    /// The same, of its last whole answer to a late greeting.
    late_answer: Option<Forgotten>,
    /// When this node started, by the peer's clock.
    started_ms: Option<u64>,
    /// The first epoch that began after the peer had started.
    has_run_since: Option<Epoch>,
    /// The nonce of its own last greeting.
    greeted_with: Option<u64>,
}

impl Exchange {
    fn is_awaited(&self) -> bool {
        !self.is_heard || self.is_asked_again
    }

    fn nonce(&self, first: u64) -> u64 {
        first.wrapping_add(self.repeats.into())
    }
}

/// How much of its answer a peer has given.
#[derive(Clone, Copy)]
pub enum Told {
    /// The rosters and the log.
    ThePresent,
    /// Also what it holds of the epochs since the last page, which after an outage are days of them.
    ThePast,
}

pub struct Greeting {
    me: NodeKey,
    /// Drawn at each start, so that no earlier answer passes for a new one.
    nonce: u64,
    /// How long the node had run when it first greeted with that nonce.
    since_up_ms: u64,
    peers: BTreeMap<NodeKey, Exchange>,
    /// Whether any answer has ever been put off. That is rare, and is asked before every event.
    has_put_off: bool,
}

impl Greeting {
    pub fn new(me: NodeKey, nonce: u64) -> Self {
        Self { me, nonce, since_up_ms: 0, peers: BTreeMap::new(), has_put_off: false }
    }

    /// The node has forgotten something, and greets everybody as after a start.
    pub fn begin_again(&mut self, up_ms: u64) {
        (self.nonce, self.since_up_ms) = (self.nonce.wrapping_add(1 << u32::BITS), up_ms);
        for peer in self.peers.values_mut() {
            *peer = Exchange { greeted_with: peer.greeted_with, ..Exchange::default() };
        }
    }

    pub fn set_peers(&mut self, peers: &BTreeSet<NodeKey>) {
        let kept = |peer: &NodeKey| (*peer, self.peers.remove(peer).unwrap_or_default());
        self.peers = peers.iter().map(kept).collect();
    }

    /// Whether it has heard from enough of this roster's witnesses to make a quorum, with itself.
    pub fn has_heard_witnesses(&self, roster: &Roster) -> bool {
        self.count(&roster.witnesses, Told::ThePast) >= roster.witness_quorum().settling()
    }

    /// How many of these members have told so much, with itself.
    pub fn count(&self, members: &[Arc<Member>], told: Told) -> usize {
        let has_told = |peer: &Exchange| match told {
            Told::ThePresent => peer.has_answered,
            Told::ThePast => peer.is_heard,
        };
        let counts = |key| key == self.me || self.peers.get(&key).is_some_and(has_told);
        members.iter().filter(|it| counts(it.key)).count()
    }

    /// How many of these have told the past, and have forgotten nothing of this epoch.
    pub(super) fn count_remembering(&self, members: &[Arc<Member>], epoch: Epoch) -> usize {
        let peers = members.iter().filter_map(|it| self.peers.get(&it.key));
        peers.filter(|peer| peer.is_heard && !peer.forgotten.has_any_of(Span::one(epoch))).count()
    }

    pub fn note_run(&mut self, from: &NodeKey, since: Option<Epoch>) {
        self.peers.entry(*from).and_modify(|peer| peer.has_run_since = since);
    }

    /// Whether the peer has run without a restart since before this epoch.
    pub(super) fn has_run_through(&self, peer: &NodeKey, epoch: Epoch) -> bool {
        self.peers.get(peer).and_then(|it| it.has_run_since).is_some_and(|since| since <= epoch)
    }

    /// What the peer had forgotten when it answered a late greeting. `None` until it has.
    pub(super) fn late_answer(&self, peer: &NodeKey) -> Option<&Forgotten> {
        self.peers.get(peer).filter(|peer| peer.is_heard)?.late_answer.as_ref()
    }

    /// Those of these epochs that the late answer of each of these peers speaks for.
    pub(super) fn remembered_by_all(
        &self,
        peers: impl Iterator<Item = NodeKey>,
        epochs: Span,
    ) -> LockRounds {
        let mut remembered = LockRounds::default();
        remembered.add(Run::any(epochs));
        for peer in peers {
            match self.late_answer(&peer).filter(|it| !it.everything) {
                Some(it) => it.epochs.runs().iter().for_each(|run| remembered.clear(run.span)),
                None => remembered.clear(epochs),
            }
        }
        remembered
    }

    /// Whether an honest witness's answer has shown that this node's clock is not behind.
    pub(super) fn confirms_the_clock(&self, at: Situation) -> bool {
        let roster = at.rosters.newest();
        let liars = roster.witness_quorum().max_lying();
        let latest_ms = at.started_ms().saturating_add(roster.schedule.period_ms / 2);
        let starts = at.others(roster).filter_map(|it| self.peers.get(&it)?.started_ms);
        starts.filter(|ms| *ms <= latest_ms).count() >= at.others(roster).count().min(liars + 1)
    }

    /// Greets each witness that has answered once more, two periods after the first greeting, and then
    /// at doubling intervals. Returns when the next is due.
    pub(super) fn ask_the_witnesses_again(&mut self, at: Situation) -> Option<u64> {
        let after_ms = at.up_ms().saturating_sub(self.since_up_ms);
        let is_a_witness = |key: &NodeKey| {
            at.rosters.last_listing(key).is_some_and(|(it, _)| it.witness_seat(key).is_some())
        };
        let heard = self.peers.iter_mut().filter(|(key, it)| !it.is_awaited() && is_a_witness(key));
        let mut waits_ms = Vec::new();
        for (_, peer) in heard {
            let due_ms =
                peer.repeated_after_ms + (at.two_periods_ms() << peer.repeats.saturating_sub(1));
            if after_ms < due_ms {
                waits_ms.push(due_ms - after_ms);
                continue;
            }
            (peer.repeats, peer.repeated_after_ms) = (peer.repeats + 1, after_ms);
            (peer.is_asked_again, peer.from_epoch, peer.put_off_from) = (true, 0, None);
            (peer.retry, peer.forgotten) = Default::default();
        }
        waits_ms.into_iter().min().map(|ms| at.now.unix_ms.saturating_add(ms))
    }

    /// For each part of an answer. `started_ms` is when this node started, by the peer's clock.
    pub fn on_answer(
        &mut self,
        from: &NodeKey,
        forgotten: &Forgotten,
        started_ms: u64,
    ) -> Result<(), Offence> {
        require(forgotten.epochs.is_well_formed(), Offence::Malformed)?;
        if let Some(peer) = self.peers.get_mut(from) {
            peer.forgotten.include(forgotten);
            peer.started_ms = Some(started_ms);
        }
        Ok(())
    }

    /// Returns whether the peer has started since it last greeted this node.
    pub fn on_hello(&mut self, from: NodeKey, nonce: u64) -> bool {
        self.peers.get_mut(&from).is_some_and(|it| it.greeted_with.replace(nonce) != Some(nonce))
    }

    /// Greets this peer again without waiting, if it has not answered.
    pub fn hurry(&mut self, peer: &NodeKey) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.retry = Backoff::default();
        }
    }

    /// The nonce of a witness's questions about the log (C7), which no greeting has.
    pub fn nonce_for_the_log(&self) -> u64 {
        self.nonce.wrapping_sub(1)
    }

    pub fn awaits(&self, from: &NodeKey, nonce: u64) -> bool {
        self.peers
            .get(from)
            .is_some_and(|peer| peer.is_awaited() && peer.nonce(self.nonce) == nonce)
    }

    /// The peer has more to tell, of the epochs from this one on.
    pub fn on_part(&mut self, from: &NodeKey, from_epoch: Epoch) {
        if let Some(peer) = self.peers.get_mut(from).filter(|peer| peer.from_epoch < from_epoch) {
            (peer.has_answered, peer.from_epoch, peer.retry) =
                (true, from_epoch, Backoff::default());
        }
    }

    pub fn on_whole(&mut self, from: NodeKey) {
        let peer = self.peers.entry(from).or_default();
        (peer.has_answered, peer.is_heard, peer.is_asked_again) = (true, true, false);
        peer.late_answer = (peer.repeats > 0).then(|| peer.forgotten.clone());
    }

    /// The peer counts as heard until `take_up` reaches this epoch.
    pub fn put_off(&mut self, from: NodeKey, from_epoch: Epoch) {
        self.on_whole(from);
        self.peers.entry(from).or_default().put_off_from = Some(from_epoch);
        self.has_put_off = true;
    }

    /// Asks for the rest of the answers that were put off from this epoch or before. Returns whether
    /// there were any.
    pub fn take_up(&mut self, horizon: Epoch) -> bool {
        if !self.has_put_off {
            return false;
        }
        let mut has_any = false;
        for peer in self.peers.values_mut() {
            if let Some(from_epoch) = peer.put_off_from.take_if(|it| *it <= horizon) {
                (peer.is_heard, peer.from_epoch, peer.retry) =
                    (false, from_epoch, Backoff::default());
                has_any = true;
            }
        }
        has_any
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.peers.values().filter(|peer| peer.is_awaited()).map(|peer| peer.retry.due_ms()).min()
    }

    /// Whom to greet now, with which nonce, and from which epoch on each should answer.
    pub fn wake(&mut self, now_ms: u64, roster: &Roster) -> Vec<(NodeKey, u64, Epoch)> {
        let awaited = self.peers.iter_mut().filter(|(_, peer)| peer.is_awaited());
        let due = awaited.filter_map(|(key, peer)| {
            peer.retry.fire(now_ms, roster).then_some((
                *key,
                peer.nonce(self.nonce),
                peer.from_epoch,
            ))
        });
        due.collect()
    }
}
