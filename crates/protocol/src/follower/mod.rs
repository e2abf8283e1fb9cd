//! What stations and witnesses do alike: follow the roster and the outcomes, and help others to.
//!
//! Nothing that a peer says is taken on trust. Readings and generations carry the group's
//! signature, and `missed` needs the quorums in [`case`].

mod allowance;
mod case;
mod greeting;
mod inquiry;
mod scorecards;

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{
    Epoch, GenuineReading, GroupKey, Member, NodeKey, Outcome, Reading, Signature, SignedReading,
    SignedScorecard,
};

use self::allowance::Allowance;
use self::greeting::Greeting;
pub use self::inquiry::Finding;
use self::inquiry::Inquiry;
use crate::context::Cx;
use crate::generation::{Lineage, SignedGeneration};
use crate::machine::{Label, Severity};
use crate::motion::{Resolution, Slot, Topic};
use crate::offence::Offence;
use crate::reputation::calendar::lull_ms;
use crate::seats::{keys_of, seat_of};
use crate::statement::{decode, encode};
use crate::wire::{Answer, Ask, Claims, Mask, Message, Welcome, Window};
use crate::{Action, Lane, Setup};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    Station,
    Witness,
}

/// The values that a machine saved under labels with this prefix. Damaged ones count as lost.
pub fn load<T: serde::de::DeserializeOwned>(setup: &Setup, prefix: &str) -> Vec<T> {
    let saved = setup.saved.iter().filter(|(label, _)| label.0.starts_with(prefix));
    saved.filter_map(|(_, bytes)| decode(bytes)).collect()
}

pub struct Follower {
    rank: Rank,
    pub lineage: Lineage,
    contacts: Vec<Member>,
    /// From the disk, until the first event gives a chance to announce them.
    restored: Vec<SignedGeneration>,
    restored_scorecard: Option<SignedScorecard>,
    /// It started with the reach's key and nothing else: it is new, or has lost its disk.
    blank: bool,
    scorecard: Option<SignedScorecard>,
    /// The key that each founder says the reach has, until one is pinned.
    vouchers: BTreeMap<NodeKey, GroupKey>,
    greeting: Greeting,
    first_hello_ms: Option<u64>,
    hello_at_ms: u64,
    inquiry: Inquiry,
    allowance: Allowance,
    /// Slots settled since the last call of [`Follower::take_settled`].
    settled: Vec<Slot>,
    /// Peers that have been sent or asked for a generation in this epoch.
    prompted: BTreeSet<NodeKey>,
    peers: Vec<Member>,
    /// Stations that have just been swapped out, each with the last epoch in which it is a peer.
    leaving: Vec<(Member, Epoch)>,
    /// The epoch and the time of the last event.
    last_seen: Option<(Epoch, u64)>,
}

impl Follower {
    const GENERATION_LABEL: &str = "generation-";
    /// How often a node without a key asks for one. Any report or decide tells it sooner.
    const KEYLESS_EPOCHS: u64 = 4;

    /// As long as can be afforded, if nothing is to stay unknown for six epochs.
    const BLANK_PATIENCE_EPOCHS: u64 = 2;
    /// Time for an outgoing station to hear every confirmation, and to ask again for any that it lacks.
    const LEAVING_EPOCHS: u64 = 2;

    pub fn new(rank: Rank, setup: &Setup) -> Self {
        let restored: Vec<_> = load(setup, Self::GENERATION_LABEL);
        Self {
            rank,
            lineage: Lineage::new(&setup.charter, setup.pinned_key),
            contacts: setup.contacts.clone(),
            blank: restored.is_empty() && setup.pinned_key.is_some(),
            restored,
            restored_scorecard: load(setup, Self::SCORECARD_LABEL).pop(),
            scorecard: None,
            vouchers: BTreeMap::new(),
            greeting: Greeting::default(),
            first_hello_ms: None,
            hello_at_ms: 0,
            inquiry: Inquiry::default(),
            allowance: Allowance::default(),
            settled: Vec::new(),
            prompted: BTreeSet::new(),
            peers: Vec::new(),
            leaving: Vec::new(),
            last_seen: None,
        }
    }

    /// Whether peers have brought this node up to date since it started.
    pub fn is_welcomed(&self) -> bool {
        self.greeting.floor().is_some()
    }

    /// Whether this node is sure that it said nothing about this epoch in an earlier life.
    pub fn may_speak_in(&self, epoch: Epoch) -> bool {
        self.greeting.floor().is_some_and(|floor| epoch >= floor)
    }

    pub fn is_caught_up(&self) -> bool {
        let recent = self.last_seen.is_some_and(|(epoch, _)| !self.inquiry.is_catching_up(epoch));
        self.is_welcomed() && self.lineage.newest().is_some() && recent
    }

    /// Whether a station has left, or is yet to be seated. Peers tell it of no outcomes then.
    pub fn is_outsider(&self, station: &NodeKey) -> bool {
        let now = self.last_seen.map_or(0, |(epoch, _)| epoch);
        let rosters = [self.lineage.roster_at(now), self.lineage.newest_roster()];
        rosters.iter().all(|roster| seat_of(&roster.stations, station).is_none())
    }

    /// Whether a station is a peer only so that it can learn to erase its share.
    pub fn is_seeing_off(&self, station: &NodeKey) -> bool {
        self.leaving.iter().any(|(it, _)| it.key == *station) && self.is_outsider(station)
    }

    pub fn newest_generation(&self) -> u64 {
        self.lineage.newest_roster().generation
    }

    pub fn is_settled(&self, cx: &Cx, slot: Slot) -> bool {
        match slot.topic {
            Topic::Reading => cx.outcome(slot.epoch).is_some(),
            Topic::Succession(of) => of < self.newest_generation(),
            Topic::Scorecard => slot.has_expired(cx) || self.scorecard_for(slot).is_some(),
        }
    }

    /// The message that shows how a slot was signed, if it was.
    pub fn signature_of(&self, cx: &Cx, slot: Slot) -> Option<Message> {
        match (slot.topic, cx.outcome(slot.epoch)) {
            (Topic::Reading, Some(Outcome::Signed { level_mm, signature })) => {
                Some(Message::Signed { epoch: slot.epoch, level_mm, signature })
            }
            (Topic::Reading, _) => None,
            (Topic::Scorecard, _) => {
                let in_lull = lull_ms(cx.charter, slot.epoch).contains(&cx.now_ms);
                let signed = self.scorecard_for(slot).filter(|_| in_lull);
                signed.map(|signed| Message::Scorecard(Box::new(signed.clone())))
            }
            (Topic::Succession(of), _) => {
                let newest = self.lineage.newest().filter(|newest| newest.generation.number() > of);
                newest.map(|newest| Message::Generation(Box::new(newest.clone())))
            }
        }
    }

    /// Whether any slot has been settled, or any generation learned, since the last call.
    pub fn take_settled(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.settled)
    }

    pub fn wake_at_ms(&self, charter: &crate::Charter) -> u64 {
        let Some((epoch, _)) = self.last_seen else { return 0 };
        charter.schedule.deadline_ms(epoch).min(self.hello_at_ms).min(self.inquiry.wake_at_ms())
    }

    /// Call first, at every event. Returns whether another epoch is open than at the last.
    pub fn keep_time(&mut self, cx: &mut Cx) -> bool {
        for signed in std::mem::take(&mut self.restored) {
            let key = signed.self_signed_key(cx.charter);
            if let Some(key) = key.filter(|key| self.lineage.key().is_none_or(|pin| pin == *key)) {
                self.adopt(cx, key, signed);
            }
        }
        if let Some(signed) = self.restored_scorecard.take() {
            // One that does not check out counts as lost.
            self.adopt_scorecard(cx, &signed).ok();
        }
        let last_seen = self.last_seen.replace((cx.epoch(), cx.now_ms));
        if last_seen.is_some_and(|(_, last_ms)| cx.now_ms + cx.charter.delta_ms < last_ms) {
            cx.notice(Severity::Warning, "the clock stepped back; asking peers the time".into());
            (self.greeting, self.allowance, self.inquiry) = Default::default();
            (self.first_hello_ms, self.hello_at_ms) = (None, 0);
        }
        let ticked = last_seen.is_none_or(|(epoch, _)| epoch != cx.epoch());
        if ticked {
            self.prompted.clear();
            self.inquiry.tick(cx, self.lineage.roster_at(cx.epoch()));
        }
        ticked
    }

    /// Tells the driver whom to talk to: the rosters of now, just now and soon, and `guests`.
    pub fn announce_peers(&mut self, cx: &mut Cx, guests: &[Member]) {
        let (lineage, epoch) = (&self.lineage, cx.epoch());
        self.leaving.retain(|(_, last)| epoch <= *last);
        let leaving = self.leaving.iter().map(|(station, _)| station);
        let rosters = [lineage.newest_roster(), lineage.roster_at(epoch)];
        let contacts = self.contacts.iter().filter(|_| !self.is_caught_up());
        let mut seen = BTreeSet::from([cx.me()]);
        let members = rosters.into_iter().flat_map(|roster| roster.members());
        let all = members.chain(guests).chain(lineage.incoming()).chain(leaving).chain(contacts);
        let peers: Vec<&Member> = all.filter(|member| seen.insert(member.key)).collect();
        if !peers.iter().copied().eq(&self.peers) {
            self.peers = peers.into_iter().cloned().collect();
            cx.act(Action::Peers(self.peers.clone()));
        }
    }

    /// Greets, asks, and returns what the answers so far allow.
    pub fn advance(&mut self, cx: &mut Cx) -> Vec<Finding> {
        if cx.now_ms >= self.hello_at_ms {
            self.greet(cx);
        }
        let roster = self.lineage.roster_at(cx.epoch());
        self.inquiry.advance(cx, roster, self.newest_generation());
        self.inquiry.findings(cx, self.rank, roster)
    }

    /// Peers that are slow to answer may be swamped, so each wait is as long as all before it.
    fn greet(&mut self, cx: &mut Cx) {
        let period_ms = cx.charter.schedule.period_ms;
        let waited_ms = cx.now_ms.saturating_sub(*self.first_hello_ms.get_or_insert(cx.now_ms));
        let (to, wait_ms) = match (self.is_welcomed(), self.lineage.newest().is_none()) {
            (false, _) => {
                let unheard = self.peers.iter().filter(|p| !self.greeting.has_heard(&p.key));
                (unheard.collect(), waited_ms.max(cx.deltas_ms(2)).min(period_ms / 2))
            }
            (true, true) => (self.peers.iter().collect(), Self::KEYLESS_EPOCHS * period_ms),
            (true, false) => (Vec::new(), 0),
        };
        self.hello_at_ms = if to.is_empty() { u64::MAX } else { cx.now_ms + wait_ms };
        cx.send(Lane::Urgent, keys_of(to), Message::Hello { generation: self.newest_generation() });
    }

    pub fn want(&mut self, cx: &Cx, epoch: Epoch) {
        if self.lineage.newest().is_some() {
            self.inquiry.want(cx, epoch);
        }
    }

    /// Sends `to` an answer, unless it has asked for too much lately.
    pub fn serve(&mut self, cx: &mut Cx, lane: Lane, to: NodeKey, message: Message) -> bool {
        const SHORT_BYTES: usize = 512;
        let bytes = encode(&message).len();
        let allowed = match bytes {
            _ if to == cx.me() => true,
            ..=SHORT_BYTES => {
                self.allowance.spend_short(cx.now_ms, to, matches!(message, Message::Signed { .. }))
            }
            _ => self.allowance.spend(cx.now_ms, to, bytes),
        };
        if allowed {
            cx.send(lane, [to], message);
        }
        allowed
    }

    /// A peer has shown which generation it knows. Whichever of the two is behind is helped.
    pub fn compare_generations(&mut self, cx: &mut Cx, peer: NodeKey, theirs: u64) {
        let mine = self.newest_generation();
        if theirs == mine || !self.prompted.insert(peer) {
            return;
        }
        let message = match self.lineage.newest() {
            Some(newest) if theirs < mine => Message::Generation(Box::new(newest.clone())),
            _ => Message::Hello { generation: mine },
        };
        if !self.serve(cx, Lane::Urgent, peer, message) {
            self.prompted.remove(&peer);
        }
    }

    pub fn welcome(&mut self, cx: &mut Cx, to: NodeKey, theirs: u64, pending: Option<Resolution>) {
        let newer = self.lineage.newest().filter(|new| new.generation.number() > theirs).cloned();
        let welcome = Welcome { epoch: cx.epoch(), newer, pending };
        self.serve(cx, Lane::Urgent, to, Message::Welcome(Box::new(welcome)));
    }

    /// Returns the lock that came with the welcome, unchecked.
    pub fn take_welcome(
        &mut self,
        cx: &mut Cx,
        from: NodeKey,
        welcome: Welcome,
    ) -> Result<Option<Resolution>, Offence> {
        if let Some(newer) = welcome.newer {
            self.take_generation(cx, from, newer, false)?;
        }
        self.greeting.welcome(cx, self.rank, self.lineage.newest_roster(), from, welcome.epoch);
        Ok(welcome.pending)
    }

    /// `expected` says that this node has itself seen the generation decided, and so may pin its key.
    pub fn take_generation(
        &mut self,
        cx: &mut Cx,
        from: NodeKey,
        signed: SignedGeneration,
        expected: bool,
    ) -> Result<(), Offence> {
        if !self.lineage.lacks(signed.generation.number()) {
            return Ok(());
        }
        let key = signed.self_signed_key(cx.charter).ok_or(Offence::Forged)?;
        match self.lineage.key() {
            Some(pinned) if pinned != key => return Err(Offence::Forged),
            None if !expected && !self.is_vouched_for(from, key) => return Ok(()),
            _ => {}
        }
        let number = signed.generation.number();
        cx.put(Self::label(number), &signed);
        cx.notice(
            Severity::Info,
            format!("generation {number} signs from epoch {}", signed.generation.roster.from_epoch),
        );
        self.see_off(cx, &signed);
        self.adopt(cx, key, signed);
        Ok(())
    }

    /// The station that `next` swaps out erases its share only if it learns of that generation, and
    /// hears it confirmed. A successor is often signed after its first tick, when it has no seat.
    fn see_off(&mut self, cx: &mut Cx, next: &SignedGeneration) {
        let (old, new) = (self.lineage.newest_roster(), &next.generation.roster);
        if self.rank != Rank::Station || old.generation + 1 != new.generation {
            return;
        }
        let last = cx.epoch().max(new.from_epoch).saturating_add(Self::LEAVING_EPOCHS);
        for station in &old.stations {
            if station.key != cx.me() && seat_of(&new.stations, &station.key).is_none() {
                cx.send(Lane::Bulk, [station.key], Message::Generation(Box::new(next.clone())));
                self.leaving.push((station.clone(), last));
            }
        }
    }

    fn is_vouched_for(&mut self, from: NodeKey, key: GroupKey) -> bool {
        let founders = self.lineage.founders();
        if seat_of(&founders.stations, &from).is_some() {
            self.vouchers.insert(from, key);
        }
        let vouchers = self.vouchers.values().filter(|vouched| **vouched == key).count();
        vouchers >= founders.quorum().one_honest()
    }

    fn adopt(&mut self, cx: &mut Cx, key: GroupKey, signed: SignedGeneration) {
        if self.lineage.key().is_none() {
            cx.act(Action::Pin(key));
        }
        cx.act(Action::Roster(key, Box::new(signed.signed_roster())));
        let predecessor = Topic::Succession(signed.generation.number() - 1);
        if let Some(dropped) = self.lineage.insert(key, signed) {
            cx.act(Action::Erase(Self::label(dropped)));
        }
        self.inquiry.tick(cx, self.lineage.roster_at(cx.epoch()));
        self.settled.push(Slot { epoch: cx.epoch(), topic: predecessor });
    }

    fn label(generation: u64) -> Label {
        Label(format!("{}{generation}", Self::GENERATION_LABEL))
    }

    /// Checks and records a signed reading.
    pub fn take_reading(
        &mut self,
        cx: &mut Cx,
        (epoch, level_mm, signature): (Epoch, i32, Signature),
    ) -> Result<(), Offence> {
        let Some(key) = self.lineage.key() else { return Ok(()) };
        if cx.outcome(epoch).and_then(Outcome::level_mm) != Some(level_mm) {
            let reading = Reading::new(cx.charter.reach, cx.charter.schedule, epoch, level_mm);
            let genuine = SignedReading { reading, signature }.into_genuine(&key);
            self.take_genuine(cx, genuine.map_err(|_| Offence::Forged)?);
        }
        Ok(())
    }

    pub fn take_genuine(&mut self, cx: &mut Cx, genuine: GenuineReading) {
        let SignedReading { reading: Reading { epoch, level_mm, .. }, signature } =
            genuine.signed();
        let held = cx.outcome(epoch);
        if let Some(held) = held.filter(|held| held.level_mm() != Some(level_mm)) {
            cx.count("basin_conflicts_total");
            let text =
                format!("epoch {epoch} was {held:?}, but {level_mm} mm is signed: {signature:?}");
            cx.notice(Severity::Alarm, text);
        }
        if !matches!(held, Some(Outcome::Signed { .. })) {
            cx.record(epoch, Outcome::Signed { level_mm, signature });
            self.settle(epoch);
        }
    }

    pub fn mark_missed(&mut self, cx: &mut Cx, epoch: Epoch) {
        if cx.outcome(epoch).is_none() {
            cx.record(epoch, Outcome::Missed);
            self.settle(epoch);
        }
    }

    fn settle(&mut self, epoch: Epoch) {
        self.inquiry.settle(epoch);
        self.settled.push(Slot::reading(epoch));
    }

    /// Whether this node may say that it holds nothing for an epoch. One that cannot remember it must
    /// say so in the end, but first gives those who do remember time to be heard.
    fn may_deny(&self, cx: &Cx, epoch: Epoch) -> bool {
        self.greeting.floor().is_some_and(|floor| {
            !self.blank
                || epoch >= floor
                || cx.epoch() >= floor.saturating_add(Self::BLANK_PATIENCE_EPOCHS)
        })
    }

    /// This node's claims about a window. `unsettled` gives those about epochs without an outcome:
    /// whether it holds nothing for the epoch, and whether it refuses it.
    pub fn claims(
        &self,
        cx: &Cx,
        window: Window,
        mut unsettled: impl FnMut(Epoch) -> (bool, bool),
    ) -> Claims {
        let mut claims = Claims { generation: self.newest_generation(), ..Claims::default() };
        let known = self.lineage.newest().is_some();
        for epoch in window.epochs(Mask::MAX).filter(|epoch| known && *epoch < cx.epoch()) {
            let (missed, (clear, refused)) = match cx.outcome(epoch) {
                Some(Outcome::Signed { .. }) => {
                    claims.signed |= Window::bit(epoch);
                    continue;
                }
                Some(Outcome::Missed) => (true, (true, true)),
                None if self.may_deny(cx, epoch) => (false, unsettled(epoch)),
                None => continue,
            };
            let bit = |claimed: bool| if claimed { Window::bit(epoch) } else { 0 };
            claims.missed |= bit(missed);
            claims.refused |= bit(refused);
            claims.clear |= bit(clear);
        }
        claims
    }

    pub fn answer(&mut self, cx: &mut Cx, to: NodeKey, ask: Ask, claims: Claims) {
        self.compare_generations(cx, to, ask.generation);
        let sent = if ask.with_readings { ask.wanted & claims.signed } else { 0 };
        let reading = |epoch| match cx.outcome(epoch)? {
            Outcome::Signed { level_mm, signature } => Some((epoch, level_mm, signature)),
            Outcome::Missed => None,
        };
        let readings = ask.window.epochs(sent).filter_map(reading).collect();
        let answer = |readings| Message::Answer(Answer { window: ask.window, claims, readings });
        let lane =
            if sent.count_ones() > Inquiry::FEW_READINGS { Lane::Bulk } else { Lane::Urgent };
        if !self.serve(cx, lane, to, answer(readings)) {
            self.serve(cx, Lane::Urgent, to, answer(Vec::new()));
        }
    }

    /// Tells everybody, unasked, what this node now claims.
    pub fn declare(&self, cx: &mut Cx, window: Window, claims: Claims) {
        let everybody = keys_of(self.lineage.roster_at(cx.epoch()).members());
        let answer = Answer { window, claims, readings: Vec::new() };
        cx.send(Lane::Urgent, everybody, Message::Answer(answer));
    }

    pub fn take_answer(
        &mut self,
        cx: &mut Cx,
        from: NodeKey,
        answer: Answer,
    ) -> Result<(), Offence> {
        if answer.readings.len() > Mask::BITS as usize {
            return Err(Offence::Malformed);
        }
        // A peer that is ahead may be one of other witnesses, who can do without its stamp.
        if answer.claims.generation <= self.newest_generation() {
            self.inquiry.take_claims(from, answer.window, answer.claims);
        }
        answer.readings.into_iter().try_for_each(|reading| self.take_reading(cx, reading))
    }
}
