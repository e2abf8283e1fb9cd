//! The observer's own record of who spoils signing (S2).
//!
//! The right column owes no epoch on time in which a liar with a clean record spoils an honest
//! coordinator's attempt. A coordinator that forgets a spoiler gets no such excuse, and nor does one
//! whose liars all answered well.

use std::collections::BTreeMap;

use basin_protocol::seats::Seat;
use basin_protocol::signing::{Attempt, Call, Memory, Reply, Topic};
use basin_protocol::statement::load;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, NodeKey, Reading};
use basin_threshold::Examiner;

use super::{Envelope, NodeId, World};

/// A spoiled attempt takes so many shares to live down.
const AMENDS: u64 = 4;

#[derive(Default)]
pub(super) struct Records {
    /// By coordinator and liar.
    conduct: BTreeMap<(NodeId, NodeId), Conduct>,
    /// By epoch, coordinator and attempt.
    trusts: BTreeMap<(Epoch, NodeId, u32), Trust>,
}

#[derive(Clone, Copy, Default)]
struct Conduct {
    shares: u64,
    clean_from_shares: u64,
}

/// An attempt, and the liars with a clean record that it awaits a sound share from.
struct Trust {
    began_ms: u64,
    examiner: Option<Examiner>,
    /// Each with its seat, and the shares that it had given before.
    owing: BTreeMap<NodeId, (Seat, u64)>,
}

impl Records {
    /// The coordinator has lost its disk.
    pub fn forget(&mut self, coordinator: NodeId) {
        self.conduct.retain(|(it, _), _| *it != coordinator);
        self.trusts.retain(|(_, it, _), _| *it != coordinator);
    }
}

impl World {
    pub(super) fn note_attempt(
        &mut self,
        coordinator: NodeId,
        signers: &[NodeKey],
        call: &Call,
        level_mm: Option<i32>,
    ) {
        let (Topic::Reading(epoch), Some(attempt)) = (call.topic, &call.attempt) else { return };
        let name = (epoch, coordinator, attempt.number);
        for (&(of, by, number), trust) in &self.records.trusts {
            if of == epoch && (of, by, number) != name {
                let debts = trust.owing.keys().map(|&liar| (by, number, liar));
                self.history.epoch_mut(epoch).ambushes.extend(debts);
            }
        }
        let owing = self.trusted_liars(coordinator, signers);
        if owing.is_empty() || self.records.trusts.contains_key(&name) {
            return;
        }
        let examiner = level_mm.and_then(|it| self.examiner(epoch, it, call.sharing, attempt));
        self.records.trusts.insert(name, Trust { began_ms: self.now_ms(), examiner, owing });
    }

    /// Those whose record is clean with the observer, and with the coordinator too.
    fn trusted_liars(
        &self,
        coordinator: NodeId,
        keys: &[NodeKey],
    ) -> BTreeMap<NodeId, (Seat, u64)> {
        let memory: Memory =
            load(&self.nodes[coordinator].disk.values, "coordinator").next().unwrap_or_default();
        let trusted = keys.iter().filter_map(|key| {
            let liar = self.id_of(key).filter(|&id| !self.nodes[id].honest)?;
            let seat = self.rosters.last_listing(key)?.0.station_seat(key)?;
            let conduct = self.records.conduct.get(&(coordinator, liar));
            let Conduct { shares, clean_from_shares } = conduct.copied().unwrap_or_default();
            let is_clean = clean_from_shares <= shares && !memory.strikes.contains_key(key);
            is_clean.then_some((liar, (seat, shares)))
        });
        trusted.collect()
    }

    fn examiner(&self, epoch: Epoch, level_mm: i32, slot: u64, it: &Attempt) -> Option<Examiner> {
        let holder = self.nodes.iter().find(|node| node.honest && node.disk.has_share(slot))?;
        let reading = Reading::new(self.charter.reach, self.charter.schedule, epoch, level_mm);
        let vault = holder.disk.vault();
        Examiner::new(&vault.share(slot)?.sharing, reading.message().as_bytes(), &it.signers).ok()
    }

    /// A share that is sound pays its debt, and if it comes within Δ it has spoiled nothing.
    pub(super) fn note_liars_share(&mut self, envelope: &Envelope) {
        let (sender, coordinator) = (&self.nodes[envelope.from], envelope.to);
        if sender.honest || !self.nodes[coordinator].honest {
            return;
        }
        let (Some(liar), Ok(Message::ToWitness(ToWitness::Signing(reply)))) =
            (self.id_of(&sender.member.key), Message::decode(&envelope.bytes))
        else {
            return;
        };
        let Reply { topic, share: Some((number, share)), .. } = reply else { return };
        self.records.conduct.entry((coordinator, liar)).or_default().shares += 1;
        let Topic::Reading(epoch) = topic else { return };
        let (now_ms, delta_ms) = (self.now_ms(), self.delta_ms());
        let Some(trust) = self.records.trusts.get_mut(&(epoch, coordinator, number)) else {
            return;
        };
        let Some((examiner, (seat, _))) = trust.examiner.as_ref().zip(trust.owing.get(&liar))
        else {
            return;
        };
        if examiner.accepts(*seat, &share) {
            trust.owing.remove(&liar);
            if now_ms <= trust.began_ms + delta_ms {
                self.history.epoch_mut(epoch).ambushes.remove(&(coordinator, number, liar));
            }
        }
    }

    /// Marks the liars that still owe a share for an epoch before this one, if the coordinator was
    /// up and had waited Δ for it when the reading was signed.
    pub(super) fn mark_spoilers(&mut self, before: Epoch) {
        let over = Vec::from_iter(self.records.trusts.extract_if(..(before, 0, 0), |_, _| true));
        for ((epoch, coordinator, _), trust) in over {
            let mut since = self.history.epochs.range(epoch..);
            let was_down = since.any(|(_, record)| record.down.contains(&coordinator));
            let signed_ms = self.signed_at_honest_stations(epoch).next().map(|it| it.at_ms);
            let has_waited = signed_ms.is_some_and(|it| trust.began_ms + self.delta_ms() <= it);
            if was_down || !has_waited || trust.examiner.is_none() {
                continue;
            }
            for (liar, (_, shares)) in trust.owing {
                let conduct = self.records.conduct.entry((coordinator, liar)).or_default();
                conduct.clean_from_shares = shares + AMENDS;
            }
        }
    }
}
