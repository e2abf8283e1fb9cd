//! What the observer reads in the messages themselves: every signature share that is given.
//!
//! A share fits one message and one list of signers' commitments, and nothing else. So the liars
//! can make a signature exactly when, for some list, every honest signer on it has sent them a
//! share for the same reading; their own shares they can work out at any time. And a nonce has
//! signed twice exactly when two different shares belong to one commitment.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use basin_protocol::Event;
use basin_protocol::keys::HeldShare;
use basin_protocol::seats::Seat;
use basin_protocol::signing::{Call, Reply, Topic};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Epoch, NodeKey, Reading};
use basin_threshold::{Commitment, SignatureShare, check_share};
use bytes::Bytes;

use super::{NodeId, Promise, World};

type Signers = BTreeMap<Seat, Commitment>;

#[derive(Default)]
pub(super) struct Wiretap {
    /// The message that is being handled.
    cause: Option<Bytes>,
    /// Every level that an honest station has decided, or been shown a permit for.
    levels: BTreeMap<Epoch, BTreeSet<i32>>,
    spent: BTreeMap<Commitment, SignatureShare>,
    /// The honest signers whose shares have been sent to a liar.
    leaked: BTreeMap<(Epoch, i32, Signers), BTreeSet<Seat>>,
}

impl Wiretap {
    pub fn note_cause(&mut self, event: &Event) {
        self.cause = match event {
            Event::Message { bytes, .. } => Some(bytes.clone()),
            _ => None,
        };
    }
}

impl World {
    pub(super) fn overhear(&mut self, from: NodeId, to: &[NodeKey], bytes: &[u8]) {
        if !self.nodes[from].honest {
            return;
        }
        match Message::decode(bytes) {
            Ok(Message::ToWitness(ToWitness::Decide { decide, .. })) => {
                let levels = self.wiretap.levels.entry(decide.statement.epoch).or_default();
                levels.insert(decide.statement.level_mm);
            }
            Ok(Message::ToWitness(ToWitness::Signing(Reply {
                share: Some((_, share)), ..
            }))) => {
                self.audit_share(from, to, share);
            }
            Ok(Message::ToStation(ToStation::Signing { call, permit })) => {
                let Topic::Reading(epoch) = call.topic else { return };
                self.history.epoch_mut(epoch).has_permit = true;
                let decided = || self.wiretap.levels.get(&epoch)?.first().copied();
                let level_mm = permit.and_then(|it| it.value.level_mm()).or_else(decided);
                self.note_attempt(from, to, &call, level_mm);
            }
            _ => {}
        }
    }

    fn audit_share(&mut self, signer: NodeId, to: &[NodeKey], share: SignatureShare) {
        let cause = self.wiretap.cause.as_deref().map(Message::decode);
        let Some(Ok(Message::ToStation(ToStation::Signing {
            permit,
            call: Call { topic, sharing, attempt: Some(attempt) },
        }))) = cause
        else {
            return self.note_breach(Promise::SingleUseNonces, format!("{signer} signs unasked"));
        };
        // A swap leaves the other stations in their seats.
        let key = self.nodes[signer].member.key;
        let seat =
            self.rosters.last_listing(&key).and_then(|(roster, _)| roster.station_seat(&key));
        let Some((seat, commitment)) = seat.and_then(|it| attempt.signers.get_key_value(&it))
        else {
            return self.note_breach(Promise::SingleUseNonces, format!("{signer} signs unlisted"));
        };
        if self.wiretap.spent.insert(*commitment, share).is_some_and(|first| first != share) {
            let detail = format!("node {signer} gave two shares under one nonce");
            self.note_breach(Promise::SingleUseNonces, detail);
        }
        let Topic::Reading(epoch) = topic else { return };
        let levels = self.wiretap.levels.entry(epoch).or_default();
        levels.extend(permit.and_then(|permit| permit.value.level_mm()));
        if to.iter().any(|coordinator| !self.is_honest(coordinator)) {
            self.leak(signer, (epoch, sharing), &attempt.signers, (*seat, share));
        }
    }

    fn leak(
        &mut self,
        signer: NodeId,
        (epoch, slot): (Epoch, u64),
        signers: &Signers,
        (seat, share): (Seat, SignatureShare),
    ) {
        let vault = self.nodes[signer].disk.vault();
        // K5: after a fork it may hold two shares in one slot, and a call names only the slot.
        let in_the_slot = vault.shares().filter(|held| held.name.id.slot == slot);
        let held = Vec::from_iter(in_the_slot);
        if held.is_empty() {
            return;
        }
        let levels = &self.wiretap.levels[&epoch];
        let is_the_only_pair = held.len() == 1 && levels.len() == 1;
        let fits = |&(held, level_mm): &(&HeldShare, i32)| {
            let reading = Reading::new(self.charter.reach, self.charter.schedule, epoch, level_mm);
            check_share(&held.sharing, reading.message().as_bytes(), signers, seat, &share)
        };
        let mut pairs = held.iter().flat_map(|&held| levels.iter().map(move |&mm| (held, mm)));
        let Some((held, level_mm)) = pairs.find(|it| is_the_only_pair || fits(it)) else {
            let detail = format!("node {signer} signs a level that no honest station decided");
            return self.note_breach(Promise::NeverGuessed, detail);
        };
        let Some(roster) = self.rosters.get(held.name.generation) else { return };
        let is_honest =
            |seat: &Seat| roster.station_key(*seat).is_none_or(|it| self.is_honest(&it));
        let needed: BTreeSet<Seat> = signers.keys().copied().filter(is_honest).collect();
        let leaked = self.wiretap.leaked.entry((epoch, level_mm, signers.clone())).or_default();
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
        Message::ToStation(ToStation::Agreement { step, .. }) => {
            discriminant(step).hash(&mut hasher)
        }
        Message::ToWitness(ToWitness::Agreement { step, .. }) => {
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
        Ok(Message::ToStation(ToStation::Agreement { epoch, step, .. })) => {
            format!("{epoch} {step:?}")
        }
        Ok(Message::ToWitness(ToWitness::Agreement { epoch, step, .. })) => {
            format!("{epoch} {step:?}")
        }
        Ok(Message::ToStation(ToStation::Signing { call, .. })) => format!("{call:?}"),
        Ok(Message::ToWitness(message)) => format!("{message:?}"),
        Ok(other) => format!("{other:?}"),
        Err(_) => "garbage".into(),
    };
    format!("({} bytes) {text:.most_chars$}", bytes.len())
}
