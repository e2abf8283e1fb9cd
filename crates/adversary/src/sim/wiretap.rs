//! What the observer reads in the messages themselves: every signature share that is given.
//!
//! A share fits one message and one list of signers' commitments, and nothing else. So the liars
//! can make a signature exactly when, for some list, every honest signer on it has sent them a
//! share for the same reading; their own shares they can work out at any time. And a nonce has
//! signed twice exactly when two different shares belong to one commitment.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use basin_protocol::Event;
use basin_protocol::consensus;
use basin_protocol::seats::Seat;
use basin_protocol::signing::{Call, Reply, Topic};
use basin_protocol::wire::{Conflict, Message, ShownPermit, ToStation, ToWitness};
use basin_reading::{Epoch, NodeKey, Reading};
use basin_threshold::{Commitment, SignatureShare, check_share};
use bytes::Bytes;

use super::conduct::Conduct;
use super::{NodeId, Promise, Role, World};

/// Many more than a station keeps of one coordinator's.
const MAX_CALLS_KEPT: usize = 256;

type Signers = BTreeMap<Seat, Commitment>;

/// The topic, sharing and number of an attempt. A liar may give one name to many.
type AttemptName = (Topic, u64, u32);

#[derive(Default)]
pub(super) struct Wiretap {
    pub conduct: Conduct,
    /// By honest station and coordinator, the newest first. A share may leave long after its call came.
    calls: BTreeMap<(NodeId, NodeKey), VecDeque<(AttemptName, Bytes)>>,
    /// Every level that an honest station has echoed, or been shown a permit for.
    levels: BTreeMap<Epoch, BTreeSet<i32>>,
    spent: BTreeMap<Commitment, SignatureShare>,
    /// The honest signers whose shares have been sent to a liar.
    leaked: BTreeMap<(Epoch, i32, Signers), BTreeSet<Seat>>,
}

/// What a share of a reading was made for.
struct Fit {
    signers: Signers,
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
            Ok(Message::ToStation(ToStation::Conflict(Conflict::Rival(rival)))) => {
                self.note_warning(id, *from, rival);
            }
            _ => {}
        }
    }

    pub(super) fn overhear(&mut self, from: NodeId, to: &[NodeKey], bytes: &[u8]) {
        if !self.nodes[from].honest {
            return;
        }
        match Message::decode(bytes) {
            Ok(Message::ToWitness(ToWitness::Echo(echo))) => {
                let levels = self.wiretap.levels.entry(echo.proposal.epoch).or_default();
                levels.insert(echo.proposal.level_mm);
                self.note_echo(from, &echo);
            }
            Ok(Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(ballot, _)))) => {
                self.audit_prevote(from, ballot);
            }
            Ok(Message::ToWitness(ToWitness::Signing(reply))) => self.audit_share(from, to, reply),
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

    /// The lists of signers that these coordinators have sent the station under one name, newest first.
    fn lists(&self, station: NodeId, coordinators: &[NodeKey], name: AttemptName) -> Vec<Signers> {
        let calls = coordinators.iter().filter_map(|it| self.wiretap.calls.get(&(station, *it)));
        let list = |(_, bytes): &(_, Bytes)| match Message::decode(bytes) {
            Ok(Message::ToStation(ToStation::Signing { call: Call { attempt, .. }, .. })) => {
                Some(attempt?.signers)
            }
            _ => None,
        };
        calls.flatten().filter(|(it, _)| *it == name).filter_map(list).collect()
    }

    fn audit_share(&mut self, signer: NodeId, to: &[NodeKey], reply: Reply) {
        let Reply { topic, sharing, share: Some((number, share)), .. } = reply else { return };
        let mut lists = self.lists(signer, to, (topic, sharing, number));
        // A swap leaves the other stations in their seats.
        let key = self.nodes[signer].member.key;
        let seat =
            self.rosters.last_listing(&key).and_then(|(roster, _)| roster.station_seat(&key));
        lists.retain(|list| seat.is_some_and(|it| list.contains_key(&it)));
        let (Some(seat), Some(newest)) = (seat, lists.first()) else {
            return self.note_breach(Promise::SingleUseNonces, format!("{signer} signs unasked"));
        };
        let mut commitment = newest[&seat];
        if let Topic::Reading(epoch) = topic
            && let Some(fit) = self.fit(signer, (epoch, sharing), &lists, (seat, share))
        {
            commitment = fit.signers[&seat];
            self.audit_vote(signer, epoch, fit.level_mm);
            if to.iter().any(|coordinator| !self.is_honest(coordinator)) {
                self.leak(epoch, seat, fit);
            }
        }
        if self.wiretap.spent.insert(commitment, share).is_some_and(|first| first != share) {
            let detail = format!("node {signer} gave two shares under one nonce");
            self.note_breach(Promise::SingleUseNonces, detail);
        }
    }

    /// Notes a breach if the share fits nothing.
    fn fit(
        &mut self,
        signer: NodeId,
        (epoch, slot): (Epoch, u64),
        lists: &[Signers],
        (seat, share): (Seat, SignatureShare),
    ) -> Option<Fit> {
        let levels = self.wiretap.levels.get(&epoch).cloned().unwrap_or_default();
        let is_plain = lists.len() == 1 && levels.len() == 1;
        // Opening the vault would cost more than all else in a healthy epoch.
        let settled = self.sharings().iter().find(|it| it.id.slot == slot);
        if let Some(sharing) = settled.filter(|_| is_plain && self.history.fork.is_none()) {
            let (signers, generation) = (lists[0].clone(), sharing.generation);
            return Some(Fit { signers, level_mm: *levels.first()?, generation });
        }
        let vault = self.nodes[signer].disk.vault();
        vault.share(slot)?;
        // K5: after a fork it may hold two shares in one slot, and a call names only the slot.
        for held in vault.shares().filter(|held| held.name.id.slot == slot) {
            for &level_mm in &levels {
                let (reach, schedule) = (self.charter.reach, self.charter.schedule);
                let text = Reading::new(reach, schedule, epoch, level_mm).message();
                let fits =
                    |it: &&Signers| check_share(&held.sharing, text.as_bytes(), it, seat, &share);
                if let Some(signers) = lists.iter().find(fits).cloned() {
                    return Some(Fit { signers, level_mm, generation: held.name.generation });
                }
            }
        }
        let detail = format!("node {signer} signs a level that no honest station was shown");
        self.note_breach(Promise::NeverGuessed, detail);
        None
    }

    fn leak(&mut self, epoch: Epoch, seat: Seat, Fit { signers, level_mm, generation }: Fit) {
        let Some(roster) = self.rosters.get(generation) else { return };
        let is_honest =
            |seat: &Seat| roster.station_key(*seat).is_none_or(|it| self.is_honest(&it));
        let needed: BTreeSet<Seat> = signers.keys().copied().filter(is_honest).collect();
        let leaked = self.wiretap.leaked.entry((epoch, level_mm, signers)).or_default();
        leaked.insert(seat);
        if *leaked == needed {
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
