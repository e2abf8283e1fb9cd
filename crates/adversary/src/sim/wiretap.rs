//! What the observer reads in the messages themselves: every signature share that is given.
//!
//! A share fits one message, one request and one nonce. The liars can work out their own shares at
//! any time, and can stand in for any signer that a request lists. So they count as able to sign a
//! reading once they and the honest holders that have sent them a share for it make the threshold,
//! under whatever requests. A nonce has signed twice exactly when two different shares belong to it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use basin_protocol::consensus;
use basin_protocol::seats::Seat;
use basin_protocol::signing::{Attempt, Call, Reply, Topic};
use basin_protocol::wire::{Conflict, Message, ShownPermit, ToStation, ToWitness};
use basin_protocol::{Event, Lane};
use basin_reading::{Epoch, NodeKey, Reading};
use basin_threshold::{Commitment, NonceName, SignatureShare, check_share};
use bytes::Bytes;

use super::conduct::Conduct;
use super::{NodeId, Promise, Role, World};

/// Many more than a station keeps of one coordinator's, and than it holds nonces for one.
const MAX_CALLS_KEPT: usize = 256;

/// The topic, sharing and number of an attempt. A liar may give one name to many.
type AttemptName = (Topic, u64, u32);

#[derive(Default)]
pub(super) struct Wiretap {
    pub conduct: Conduct,
    /// By honest station and coordinator, the newest first. A share may leave long after its call came.
    calls: BTreeMap<(NodeId, NodeKey), VecDeque<(AttemptName, Bytes)>>,
    /// Every level that an honest station has echoed, or been shown a permit for.
    levels: BTreeMap<Epoch, BTreeSet<i32>>,
    /// By station and coordinator, the newest first. A call only names one.
    offers: BTreeMap<(NodeKey, NodeKey), VecDeque<Commitment>>,
    spent: BTreeMap<NonceName, SignatureShare>,
    /// The honest signers whose shares have been sent to a liar, by epoch, level and sharing.
    leaked: BTreeMap<(Epoch, i32, u64), BTreeSet<Seat>>,
}

impl Wiretap {
    /// Notes the commitments in a message from a station to a coordinator.
    pub fn note_offers(&mut self, link: (NodeKey, NodeKey), message: &ToWitness) {
        let commitments = match message {
            ToWitness::Report { offers, .. } => offers.iter().map(|it| it.commitment).collect(),
            ToWitness::Signing(reply) => vec![reply.commitment],
            _ => return,
        };
        let offers = self.offers.entry(link).or_default();
        commitments.into_iter().for_each(|it| offers.push_front(it));
        offers.truncate(MAX_CALLS_KEPT);
    }

    pub fn offer(&self, link: (NodeKey, NodeKey), name: NonceName) -> Option<Commitment> {
        self.offers.get(&link)?.iter().copied().find(|it| it.name() == name)
    }
}

/// What a share of a reading was made for.
struct Fit {
    nonce: NonceName,
    level_mm: i32,
    /// The roster that holds the sharing.
    generation: u64,
}

fn level_of(permit: &ShownPermit) -> Option<i32> {
    match permit {
        ShownPermit::Precommits(it) => Some(it.level_mm),
        ShownPermit::Whole(it) => it.value.level_mm(),
    }
}

impl World {
    /// The node is about to handle this event.
    pub(super) fn overhear_arrival(&mut self, id: NodeId, event: &Event) {
        let (Event::Message { from, bytes }, node) = (event, &self.nodes[id]) else { return };
        if !node.honest || node.role != Role::Station {
            return;
        }
        match Message::decode(bytes) {
            Ok(Message::ToStation(ToStation::Signing { permit, call })) => {
                if let Topic::Reading(epoch) = call.topic {
                    let levels = self.wiretap.levels.entry(epoch).or_default();
                    levels.extend(permit.as_ref().and_then(level_of));
                }
                if let Some(attempt) = call.attempt {
                    let calls = self.wiretap.calls.entry((id, *from)).or_default();
                    calls.push_front(((call.topic, call.sharing, attempt.number), bytes.clone()));
                    calls.truncate(MAX_CALLS_KEPT);
                }
            }
            Ok(Message::ToStation(ToStation::Proposal(shown, Some(permit)))) => {
                self.wiretap
                    .levels
                    .entry(shown.proposal.epoch)
                    .or_default()
                    .insert(permit.level_mm);
            }
            Ok(Message::ToStation(ToStation::Conflict(Conflict::Rival(rival)))) => {
                self.note_warning(id, *from, rival);
            }
            _ => {}
        }
    }

    pub(super) fn overhear(&mut self, from: NodeId, to: &[NodeKey], bytes: &[u8], lane: Lane) {
        if !self.nodes[from].honest {
            return;
        }
        let (sender, message) = (self.nodes[from].member.key, Message::decode(bytes));
        if let Ok(Message::ToWitness(message)) = &message {
            to.iter().for_each(|to| self.wiretap.note_offers((sender, *to), message));
        }
        match message {
            Ok(Message::ToWitness(ToWitness::Echo(echo))) => {
                let levels = self.wiretap.levels.entry(echo.proposal.epoch).or_default();
                levels.insert(echo.proposal.level_mm);
                let process = self.nodes[from].process.as_ref();
                let saved_us = process.map_or(0, |it| it.saved_for_us(self.now_us, bytes, lane));
                // An echo that is not repaired if it is lost begins no wait.
                let leaves_us = (lane != Lane::Once).then(|| saved_us.max(self.now_us));
                self.note_echo((from, to), &echo, leaves_us);
            }
            Ok(Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(ballot, _)))) => {
                self.audit_prevote(from, ballot);
            }
            Ok(Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(lock, _)))) => {
                self.audit_precommit(from, &lock);
            }
            Ok(Message::ToWitness(ToWitness::Signing(reply))) => self.audit_share(from, to, reply),
            Ok(Message::ToStation(ToStation::Proposal(shown, Some(permit)))) => {
                let epoch = shown.proposal.epoch;
                self.history.epoch_mut(epoch).has_permit = true;
                self.wiretap.levels.entry(epoch).or_default().insert(permit.level_mm);
            }
            Ok(Message::ToStation(ToStation::Signing { call, permit })) => {
                let Topic::Reading(epoch) = call.topic else { return };
                self.history.epoch_mut(epoch).has_permit |= permit.is_some();
                let echoed = || self.wiretap.levels.get(&epoch)?.first().copied();
                let level_mm = permit.as_ref().and_then(level_of).or_else(echoed);
                self.note_attempt(from, to, &call, level_mm);
            }
            _ => {}
        }
    }

    /// The attempts that these coordinators have sent the station under one name, newest first.
    fn attempts(
        &self,
        station: NodeId,
        coordinators: &[NodeKey],
        name: AttemptName,
    ) -> Vec<Attempt> {
        let calls = coordinators.iter().filter_map(|it| self.wiretap.calls.get(&(station, *it)));
        let attempt = |(_, bytes): &(_, Bytes)| match Message::decode(bytes) {
            Ok(Message::ToStation(ToStation::Signing { call: Call { attempt, .. }, .. })) => {
                attempt
            }
            _ => None,
        };
        calls.flatten().filter(|(it, _)| *it == name).filter_map(attempt).collect()
    }

    fn audit_share(&mut self, signer: NodeId, to: &[NodeKey], reply: Reply) {
        let Reply { topic, sharing, share: Some((number, share)), .. } = reply else { return };
        let mut attempts = self.attempts(signer, to, (topic, sharing, number));
        let seat = self.seat_in(signer, sharing);
        attempts.retain(|attempt| seat.is_some_and(|it| attempt.signers().contains(it)));
        let (Some(seat), Some(newest)) = (seat, attempts.first()) else {
            return self.note_breach(Promise::SingleUseNonces, format!("{signer} signs unasked"));
        };
        let mut nonce = newest.nonce;
        if let Topic::Reading(epoch) = topic
            && let Some(fit) = self.fit((signer, to), (epoch, sharing), &attempts, (seat, share))
        {
            nonce = fit.nonce;
            self.audit_vote(signer, epoch, fit.level_mm);
            if to.iter().any(|coordinator| !self.is_honest(coordinator)) {
                self.leak((epoch, sharing), seat, fit);
            }
        }
        if self.wiretap.spent.insert(nonce, share).is_some_and(|first| first != share) {
            let detail = format!("node {signer} gave two shares under one nonce");
            self.note_breach(Promise::SingleUseNonces, detail);
        }
    }

    /// By the roster of the sharing in this slot, since a resize moves seats. Of an erased or a forked
    /// sharing, only the signer's own vault knows the roster.
    fn seat_in(&self, signer: NodeId, slot: u64) -> Option<Seat> {
        let node = &self.nodes[signer];
        let settled = self.sharings().iter().find(|it| it.id.slot == slot).map(|it| it.generation);
        let seat_under = |generation| self.rosters.get(generation)?.station_seat(&node.member.key);
        settled
            .and_then(seat_under)
            .or_else(|| seat_under(node.disk.vault().share(slot)?.name.generation))
            .or_else(|| {
                self.rosters.last_listing(&node.member.key)?.0.station_seat(&node.member.key)
            })
    }

    /// Notes a breach if the share fits nothing.
    fn fit(
        &mut self,
        (signer, coordinators): (NodeId, &[NodeKey]),
        (epoch, slot): (Epoch, u64),
        attempts: &[Attempt],
        (seat, share): (Seat, SignatureShare),
    ) -> Option<Fit> {
        let levels = self.wiretap.levels.get(&epoch).cloned().unwrap_or_default();
        let is_plain = attempts.len() == 1 && levels.len() == 1;
        // Opening the vault would cost more than all else in a healthy epoch.
        let settled = self.sharings().iter().find(|it| it.id.slot == slot);
        if let Some(sharing) = settled.filter(|_| is_plain && self.history.fork.is_none()) {
            let (nonce, generation) = (attempts[0].nonce, sharing.generation);
            return Some(Fit { nonce, level_mm: *levels.first()?, generation });
        }
        let (key, vault) = (self.nodes[signer].member.key, self.nodes[signer].disk.vault());
        vault.share(slot)?;
        // K5: after a fork it may hold two shares in one slot, and a call names only the slot.
        for held in vault.shares().filter(|held| held.name.id.slot == slot) {
            for &level_mm in &levels {
                let (reach, schedule) = (self.charter.reach, self.charter.schedule);
                let text = Reading::new(reach, schedule, epoch, level_mm).message();
                let fits = |Attempt { request, nonce, .. }: &&Attempt| {
                    let mut offers =
                        coordinators.iter().filter_map(|to| self.wiretap.offer((key, *to), *nonce));
                    offers.any(|it| {
                        check_share(&held.sharing, text.as_bytes(), request, (seat, it), share)
                    })
                };
                if let Some(&Attempt { nonce, .. }) = attempts.iter().find(fits) {
                    return Some(Fit { nonce, level_mm, generation: held.name.generation });
                }
            }
        }
        let detail = format!("node {signer} signs a level that no honest station was shown");
        self.note_breach(Promise::NeverGuessed, detail);
        None
    }

    fn leak(&mut self, (epoch, slot): (Epoch, u64), seat: Seat, fit: Fit) {
        let (Some(roster), level_mm) = (self.rosters.get(fit.generation), fit.level_mm) else {
            return;
        };
        let lies = |key| self.id_of(key).is_some_and(|id| !self.nodes[id].honest);
        let seats = (0..).zip(&roster.stations);
        let liars =
            BTreeSet::from_iter(seats.filter_map(|(seat, it)| lies(&it.key).then_some(seat)));
        let leaked = self.wiretap.leaked.entry((epoch, level_mm, slot)).or_default();
        leaked.insert(seat);
        if leaked.union(&liars).count() >= roster.quorum().honest_alone() {
            let now_ms = self.now_ms();
            self.history.epoch_mut(epoch).assemblable.entry(level_mm).or_insert(now_ms);
            self.say(format_args!("the liars can now sign {level_mm} for epoch {epoch}"));
        }
    }

    fn is_honest(&self, key: &NodeKey) -> bool {
        self.id_of(key).is_some_and(|id| self.nodes[id].honest)
    }
}

/// A number that all messages of one kind share.
pub(super) fn kind(bytes: &[u8]) -> u32 {
    let mut hasher = DefaultHasher::new();
    let Ok(message) = Message::decode(bytes) else { return 0 };
    discriminant(&message).hash(&mut hasher);
    match &message {
        Message::ToStation(it) => discriminant(it).hash(&mut hasher),
        Message::ToWitness(ToWitness::Choosing { step, .. }) => {
            discriminant(step).hash(&mut hasher)
        }
        Message::ToWitness(ToWitness::Epochs(it)) => (1, discriminant(it)).hash(&mut hasher),
        Message::ToWitness(ToWitness::Records(it)) => (2, discriminant(&**it)).hash(&mut hasher),
        Message::ToWitness(it) => (3, discriminant(it)).hash(&mut hasher),
        Message::History(it) => discriminant(it).hash(&mut hasher),
        Message::Log(it) => discriminant(it).hash(&mut hasher),
        _ => {}
    }
    hasher.finish() as u32
}

/// The start of a message, in words.
pub(super) fn describe(bytes: &[u8], most_chars: usize) -> String {
    let text = match Message::decode(bytes) {
        Ok(Message::ToWitness(ToWitness::Choosing { epoch, step, .. })) => {
            format!("{epoch} {step:?}")
        }
        Ok(Message::ToStation(ToStation::Signing { call, .. })) => format!("{call:?}"),
        Ok(Message::ToStation(message)) => format!("{message:?}"),
        Ok(Message::ToWitness(message)) => format!("{message:?}"),
        Ok(other) => format!("{other:?}"),
        Err(_) => "garbage".into(),
    };
    format!("({} bytes) {text:.most_chars$}", bytes.len())
}
