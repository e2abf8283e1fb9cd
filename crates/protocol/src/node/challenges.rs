//! Carrying a server's challenge to the witnesses, and a witness's turn at having the pool signed (P5).
//!
//! It never delays a reading. The turns begin after the epoch's reading, or some way into the period in a reach that
//! has none. Their messages go on the bulk lane, and a witness keeps a record of the signers apart from that for
//! readings.

use std::collections::BTreeMap;

use basin_reading::{
    Attestation, Batch, Challenge, ChallengeAnswer, Epoch, GroupKey, NodeKey, Nonce, Signature,
    Signers,
};

use super::{Node, Turn};
use crate::challenge::{self, Message, Ration};
use crate::machine::Action;
use crate::offence::{Offence, require};
use crate::signing::{Coordinated, Coordinator, Memory, Reply, Subject};
use crate::view::View;
use crate::wire::{self, ToStation};
use crate::witness::sharings;

/// A server that has been silent for so many epochs has no client that still waits.
const KEPT_EPOCHS: Epoch = 3;

/// The nonces of one turn, and the server that each is from.
struct Pool {
    challenge: Challenge,
    askers: Vec<(NodeKey, Nonce)>,
    batch: Batch,
}

impl Pool {
    fn answer(&self, turn: &mut Turn, attestation: &Attestation) {
        let Challenge { epoch, roster, .. } = self.challenge;
        for (&(asker, nonce), path) in self.askers.iter().zip(self.batch.paths()) {
            let answer = ChallengeAnswer { epoch, roster, path, attestation: attestation.clone() };
            turn.send(
                vec![asker],
                &wire::Message::Challenge(Message::Answer(nonce, answer.into())),
            );
        }
    }
}

/// The servers that wait for one kind of answer.
#[derive(Default)]
struct Waiting {
    /// Each one's last nonce, and the epoch in which that came.
    nonces: BTreeMap<NodeKey, (Nonce, Epoch)>,
    /// The last epoch in which this witness has had its turn.
    served: Option<Epoch>,
    /// Since when some server has waited, while the epoch had room for an answer.
    since_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct Challenges {
    waiting: [Waiting; 2],
    ration: Ration,
    memory: Memory,
    signing: Option<(Pool, Coordinator)>,
    /// Whether enough stations have offered to sign that pool. Dams ask all through an outage, and must find
    /// the ration whole when it ends.
    is_attempted: bool,
    gathering: Option<(Pool, BTreeMap<NodeKey, Signature>)>,
    look_at_ms: Option<u64>,
}

impl Challenges {
    pub(super) fn wake_at_ms(&self) -> Option<u64> {
        let signing = self.signing.as_ref().and_then(|(_, it)| it.wake_at_ms());
        signing.into_iter().chain(self.look_at_ms).min()
    }

    /// The pool, if this witness is to have it signed now.
    fn take_turn(&mut self, view: View, by: Signers) -> Option<Pool> {
        let (epoch, waiting) = (view.epoch(), &mut self.waiting[by as usize]);
        let roster = view.known.rosters.at(epoch);
        let is_own = |turn| roster.leader(turn) == view.known.me;
        let (now_ms, period_ms) = (view.now.unix_ms, roster.schedule.period_ms);
        // Plain signatures cost a late reading little, and a bracket needs them before the deadline.
        // The key takes longer, and a witness that steps in too soon wastes its ration.
        let (reserved_ms, turn_ms) = match by {
            Signers::Stations => (period_ms / 4, period_ms / 8),
            Signers::Key => (period_ms / 2, period_ms / 5),
        };
        let has_room = view.ledger.signed_mm(epoch).is_some()
            || roster.schedule.tick_ms(epoch) + reserved_ms <= now_ms;
        waiting.nonces.retain(|_, (_, came_in)| epoch < *came_in + KEPT_EPOCHS);
        let is_awaited = has_room && !waiting.nonces.is_empty();
        waiting.since_ms = is_awaited.then(|| waiting.since_ms.unwrap_or(now_ms).min(now_ms));
        let rank = challenge::rank(roster.witness_quorum(), epoch, is_own)?;
        if now_ms < waiting.since_ms? + rank * turn_ms
            || waiting.served.replace(epoch) == Some(epoch)
        {
            return None;
        }
        if by == Signers::Key {
            if self.signing.take_if(|_| !self.is_attempted).is_some() {
                self.ration.refund();
            }
            // Liars can hold the last epoch's signing up into this one, and it has been paid for.
            if self.signing.is_some() || !self.ration.spend(epoch, is_own) {
                return None;
            }
        }
        let askers = std::mem::take(&mut waiting.nonces).into_iter();
        let askers = Vec::from_iter(askers.map(|(asker, (nonce, _))| (asker, nonce)));
        let batch = Batch::of(askers.iter().map(|it| it.1), Nonce(view.known.me.0));
        let challenge = challenge::own(&view.known.rosters, epoch, (batch.root(), epoch))?;
        Some(Pool { challenge, askers, batch })
    }

    fn carry_out(&mut self, turn: &mut Turn, coordinated: Vec<Coordinated>) {
        for coordinated in coordinated {
            match coordinated {
                Coordinated::Call(to, call) => {
                    self.is_attempted |= call.attempt.is_some();
                    let call = ToStation::Signing { permit: None, call };
                    turn.send(to, &wire::Message::ToStation(call));
                }
                Coordinated::Signed(signature) => {
                    if let Some((pool, _)) = self.signing.take() {
                        pool.answer(turn, &Attestation::Key(signature));
                    }
                }
                // A station that has yet to learn a new roster signs another text, and is not to blame.
                Coordinated::Culprits(_) => {}
            }
        }
    }

    pub(super) fn on_reply(&mut self, turn: &mut Turn, from: NodeKey, reply: Reply) {
        let signing = self.signing.as_mut().filter(|(_, it)| it.subject().topic() == reply.topic);
        if let Some((_, coordinator)) = signing {
            let coordinated = coordinator.receive(turn.now.unix_ms, from, reply, &mut self.memory);
            self.carry_out(turn, coordinated);
        }
    }
}

impl Node {
    pub(super) fn pass_the_challenge_on(&self, turn: &mut Turn, by: Signers, nonce: Option<Nonce>) {
        let others = self.known.peers.iter().filter(|(_, it)| it.is_witness).map(|(key, _)| *key);
        let witnesses = others.chain(self.witness.as_ref().map(|_| self.known.me));
        turn.send(witnesses.collect(), &wire::Message::Challenge(Message::Ask(by, nonce)));
    }

    pub(super) fn on_challenge_message(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        message: Message,
    ) -> Result<(), Offence> {
        match message {
            Message::Ask(by, nonce) => {
                require(self.witness.is_some(), Offence::Malformed)?;
                let epoch = turn.view(&self.known).epoch();
                let nonces = &mut self.challenges.waiting[by as usize].nonces;
                nonces.remove(&from);
                nonces.extend(nonce.map(|it| (from, (it, epoch))));
                self.answer_challenges(turn);
            }
            // Anybody can get a true answer, and each copy of one would cost up to 15 signatures' checks.
            Message::Answer(nonce, answer) => {
                if from == self.known.me
                    || self.known.peers.get(&from).is_some_and(|it| it.is_witness)
                {
                    return self.on_answer(turn, nonce, *answer);
                }
            }
            Message::AskWord(nonce, epoch) => {
                let station = self.station.as_ref().ok_or(Offence::Malformed)?;
                let open = turn.view(&self.known).epoch();
                if let Some(own) = challenge::own(&self.known.rosters, open, (nonce, epoch)) {
                    let text = own.message(self.known.rosters.charter().reach);
                    let word = Message::Word(station.identity().sign(text.as_bytes()));
                    self.serve(turn, from, &wire::Message::Challenge(word));
                }
            }
            Message::Word(signature) => self.on_word(turn, from, signature),
        }
        Ok(())
    }

    /// A false answer would use up the clients' requests, so the server is given only true ones.
    fn on_answer(
        &self,
        turn: &mut Turn,
        nonce: Nonce,
        answer: ChallengeAnswer,
    ) -> Result<(), Offence> {
        require(answer.path.len() <= ChallengeAnswer::MAX_STEPS, Offence::Malformed)?;
        let roster = self.known.rosters.at(answer.epoch);
        if let Some(key) = self.known.log.key().filter(|_| roster.scope.0 == answer.roster) {
            let stations = roster.stations.iter().map(|it| it.key);
            answer.verify((roster.reach, &key), stations, nonce).map_err(|_| Offence::Forged)?;
            turn.actions.push(Action::ChallengeAnswered(nonce, answer));
        }
        Ok(())
    }

    /// A word that does not fit may be for an earlier pool, or of a station on another roster.
    fn on_word(&mut self, turn: &mut Turn, from: NodeKey, signature: Signature) {
        let Some((pool, words)) = &mut self.challenges.gathering else { return };
        let roster = self.known.rosters.at(pool.challenge.epoch);
        let text = pool.challenge.message(roster.reach);
        let key = GroupKey::from_bytes(&from.0);
        if roster.station_seat(&from).is_some()
            && key.is_ok_and(|it| it.verify(text.as_bytes(), &signature).is_ok())
        {
            words.insert(from, signature);
        }
        if words.len() >= roster.quorum().one_honest() {
            pool.answer(turn, &Attestation::Stations(std::mem::take(words).into_iter().collect()));
            self.challenges.gathering = None;
        }
    }

    /// A witness's timers. It does nothing while no client waits.
    pub(super) fn answer_challenges(&mut self, turn: &mut Turn) {
        let (view, now_ms) = (turn.view(&self.known), turn.now.unix_ms);
        let (roster, challenges) = (self.known.rosters.at(view.epoch()), &mut self.challenges);
        let is_over = |pool: &Pool| pool.challenge.epoch + 1 < view.epoch();
        if challenges.signing.take_if(|(pool, _)| is_over(pool)).is_some()
            && !challenges.is_attempted
        {
            challenges.ration.refund();
        }
        challenges.gathering.take_if(|(pool, _)| is_over(pool));
        if let Some(pool) = challenges.take_turn(view, Signers::Stations) {
            let question = Message::AskWord(pool.challenge.nonce, pool.challenge.epoch);
            let stations = roster.stations.iter().filter(|it| !it.is_vacant()).map(|it| it.key);
            turn.send(stations.collect(), &wire::Message::Challenge(question));
            challenges.gathering = Some((pool, BTreeMap::new()));
        }
        if let Some(pool) = challenges.take_turn(view, Signers::Key) {
            challenges.memory.strikes.retain(|station, _| view.known.peers.contains_key(station));
            let subject = Subject::challenge(roster.reach, &pool.challenge);
            let coordinator = Coordinator::new(subject, sharings(view), now_ms, &challenges.memory);
            (challenges.signing, challenges.is_attempted) = (Some((pool, coordinator)), false);
        }
        if let Some((_, coordinator)) = &mut challenges.signing {
            let coordinated = coordinator.wake(now_ms, &mut challenges.memory);
            challenges.carry_out(turn, coordinated);
        }
        let is_awaited = challenges.waiting.iter().any(|it| !it.nonces.is_empty());
        challenges.look_at_ms = is_awaited.then(|| now_ms + roster.delta_ms());
    }
}
