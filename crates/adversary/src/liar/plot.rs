//! What all of a liar's tricks know, and the means by which they act.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use basin_protocol::generation::{Generation, SignedGeneration};
use basin_protocol::machine::Label;
use basin_protocol::motion::{Claim, Motion};
use basin_protocol::seats::{Seat, Seats, keys_of, seat_of};
use basin_protocol::signing::leaders;
use basin_protocol::statement::{decode, digest};
use basin_protocol::wire::{Message, Step};
use basin_protocol::{Action, Charter, Event, Identity, Lane, Setup};
use basin_reading::{Epoch, NodeKey, Roster};
use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::Gang;
use super::dossier::{Dossier, epoch_of};
use super::pool::Pool;

const GENERATION_LABEL: &str = "generation-";

/// A message on its way out.
#[derive(Clone)]
pub struct Letter {
    pub to: Vec<NodeKey>,
    pub message: Message,
    pub lane: Lane,
}

impl Letter {
    pub fn urgent(to: Vec<NodeKey>, message: Message) -> Self {
        Self { to, message, lane: Lane::Urgent }
    }
}

pub struct Plot {
    pub charter: Charter,
    pub identity: Arc<Identity>,
    pub gang: Gang,
    pub pool: Pool,
    /// This liar's own. For choices that the gang makes together there is [`Plot::dice`].
    pub rng: ChaCha20Rng,
    pub now_ms: u64,
    founders: Arc<Roster>,
    /// The oldest and the newest few, by number.
    generations: BTreeMap<u64, (Arc<Roster>, SignedGeneration)>,
    /// Of the open epoch, and of the next.
    dossiers: [Dossier; 2],
    /// The gang's seats in the roster of the open epoch.
    liars: Seats,
    actions: Vec<Action>,
    /// By time, and then in the order of posting.
    delayed: BTreeMap<(u64, u64), Letter>,
    letters_delayed: u64,
    alarms_ms: BTreeSet<u64>,
    confidences: VecDeque<Event>,
    counters: BTreeMap<&'static str, u64>,
}

/// The liar's own upkeep.
impl Plot {
    const GENERATIONS_KEPT: usize = 4;

    pub fn new(setup: &Setup, gang: Gang) -> Self {
        let founders = basin_protocol::generation::Lineage::new(&setup.charter, None);
        let mut plot = Self {
            charter: setup.charter.clone(),
            identity: setup.identity.clone(),
            gang,
            pool: Pool::default(),
            rng: ChaCha20Rng::from_seed(digest("liar", &*setup.seed)),
            now_ms: setup.now_ms,
            founders: Arc::new(founders.founders().clone()),
            generations: BTreeMap::new(),
            dossiers: Default::default(),
            liars: Seats::default(),
            actions: Vec::new(),
            delayed: BTreeMap::new(),
            letters_delayed: 0,
            alarms_ms: BTreeSet::new(),
            confidences: VecDeque::new(),
            counters: BTreeMap::new(),
        };
        setup.saved.iter().for_each(|(label, bytes)| plot.read_saved(label, bytes));
        plot.liars = plot.gang.seats(&plot.roster().stations);
        plot
    }

    pub fn set_time(&mut self, now_ms: u64) {
        let before = self.epoch();
        self.now_ms = now_ms;
        if self.epoch() != before {
            let [_, next] = std::mem::take(&mut self.dossiers);
            self.dossiers[0] = if self.epoch() == before + 1 { next } else { Dossier::default() };
            self.liars = self.gang.seats(&self.roster().stations);
        }
        self.alarms_ms.retain(|at_ms| *at_ms > now_ms);
    }

    /// Passes on an action of the honest machine, and learns from what it saves.
    pub fn carry_out(&mut self, action: Action) {
        if let Action::Put(label, bytes) = &action {
            self.read_saved(label, bytes);
        }
        self.actions.push(action);
    }

    fn read_saved(&mut self, label: &Label, bytes: &[u8]) {
        self.pool.read_saved(label, bytes);
        let signed = label.0.starts_with(GENERATION_LABEL).then(|| decode(bytes)).flatten();
        let Some::<SignedGeneration>(signed) = signed else { return };
        let roster = Arc::new(signed.generation.roster.clone());
        self.generations.insert(roster.generation, (roster, signed));
        if self.generations.len() > Self::GENERATIONS_KEPT {
            let second_oldest = self.generations.keys().nth(1).copied();
            self.generations.retain(|number, _| Some(*number) != second_oldest);
        }
        self.liars = self.gang.seats(&self.roster().stations);
    }

    pub fn overhear(&mut self, from: NodeKey, message: &Message) {
        let Some(ahead) = epoch_of(message).and_then(|it| it.checked_sub(self.epoch())) else {
            return;
        };
        let honest = self.seat_of(&from).filter(|seat| !self.liars.contains(*seat));
        let since_tick_ms =
            if ahead == 0 { self.now_ms.saturating_sub(self.after_deltas_ms(0)) } else { 0 };
        let roster = self.roster();
        let Some(dossier) = self.dossiers.get_mut(ahead as usize) else { return };
        dossier.note(honest, since_tick_ms, message);
        if let Message::Epoch { step: Step::Report { term, .. }, .. } = *message
            && dossier.term.is_none_or(|(known, _)| known < term)
        {
            dossier.term = Some((term, leaders(&roster, term)[0]));
        }
    }

    pub fn ask_for_shares(&mut self) {
        let Some(generation) = self.generation().cloned() else { return };
        let fellows = self.liars();
        self.actions.extend(self.pool.ask(&generation, fellows));
    }

    pub fn take_whisper(&mut self, from: NodeKey, bytes: &[u8]) {
        let Some(generation) = self.generation().filter(|_| self.gang.has(&from)).cloned() else {
            return;
        };
        self.actions.extend(self.pool.take_whisper(&generation, from, bytes));
    }

    pub fn take_confidence(&mut self) -> Option<Event> {
        self.confidences.pop_front()
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        while let Some(due) = self.delayed.first_entry().filter(|it| it.key().0 <= self.now_ms) {
            let letter = due.remove();
            self.post(letter);
        }
        std::mem::take(&mut self.actions)
    }

    pub fn wake_at_ms(&self) -> u64 {
        let letter_ms = self.delayed.keys().next().map(|(at_ms, _)| *at_ms);
        let confidence_ms = self.confidences.front().map(|_| self.now_ms);
        let times_ms = [letter_ms, confidence_ms, self.alarms_ms.first().copied()];
        times_ms.into_iter().flatten().min().unwrap_or(u64::MAX)
    }

    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        self.counters.iter().map(|(attack, count)| (format!("basin_liar_{attack}_total"), *count))
    }
}

/// What tricks know.
impl Plot {
    pub fn epoch(&self) -> Epoch {
        self.charter.schedule.epoch_at(self.now_ms)
    }

    /// So many Δ after the open epoch's tick.
    pub fn after_deltas_ms(&self, deltas: u64) -> u64 {
        self.charter.schedule.tick_ms(self.epoch()) + deltas * self.charter.delta_ms
    }

    fn in_force(&self) -> Option<&(Arc<Roster>, SignedGeneration)> {
        self.generations.values().rfind(|(roster, _)| roster.from_epoch <= self.epoch())
    }

    /// The generation in force. There is none before the reach's first epoch.
    pub fn generation(&self) -> Option<&Generation> {
        self.in_force().map(|(_, signed)| &signed.generation)
    }

    pub fn oldest_generation(&self) -> Option<&SignedGeneration> {
        self.generations.values().next().map(|(_, signed)| signed)
    }

    /// The roster in force; at first the founders.
    pub fn roster(&self) -> Arc<Roster> {
        self.in_force().map_or(&self.founders, |(roster, _)| roster).clone()
    }

    /// The newest signed roster, which may not be in force yet.
    pub fn newest_roster(&self) -> Arc<Roster> {
        self.generations.values().next_back().map_or(&self.founders, |(roster, _)| roster).clone()
    }

    pub fn seat_of(&self, key: &NodeKey) -> Option<Seat> {
        seat_of(&self.roster().stations, key)
    }

    pub fn me(&self) -> Option<Seat> {
        self.seat_of(&self.identity.key())
    }

    pub fn liars(&self) -> Seats {
        self.liars
    }

    /// This liar's place among the lying stations.
    pub fn rank(&self) -> Option<usize> {
        let me = self.me()?;
        self.liars.iter().position(|seat| seat == me)
    }

    pub fn honest(&self) -> Seats {
        Seats::all(self.roster().stations.len()).without(self.liars())
    }

    pub fn keys(&self, seats: Seats) -> Vec<NodeKey> {
        seats.keys(&self.roster().stations)
    }

    /// The honest stations and the honest witnesses.
    pub fn victims(&self) -> Vec<NodeKey> {
        keys_of(self.roster().members().filter(|member| !self.gang.has(&member.key)))
    }

    pub fn dossier(&self) -> &Dossier {
        &self.dossiers[0]
    }

    pub fn gang_leads(&self) -> bool {
        self.dossier().term.is_some_and(|(_, leader)| self.liars.contains(leader))
    }

    pub fn i_lead(&self) -> bool {
        self.gang_leads() && self.dossier().term.map(|(_, leader)| leader) == self.me()
    }

    /// How long to allow for a message to reach an honest station.
    pub fn hop_ms(&self) -> u64 {
        let delta_ms = self.charter.delta_ms;
        (self.dossier().lag_ms + delta_ms / 10).min(delta_ms * 3 / 4)
    }

    /// When to send something that must arrive just before the timer so many Δ after the tick.
    pub fn last_moment_ms(&self, deltas: u64) -> u64 {
        self.after_deltas_ms(deltas) - self.hop_ms()
    }

    pub fn motion(&self, level_mm: i32) -> Motion {
        let generation = self.roster().generation;
        Motion { generation, epoch: self.epoch(), claim: Claim::Level(level_mm) }
    }

    /// Dice that fall the same way for the whole gang, for this purpose in this epoch.
    pub fn dice(&self, purpose: &str) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(digest(purpose, &(self.gang.secret, self.epoch())))
    }
}

/// What tricks do.
impl Plot {
    pub fn post(&mut self, Letter { to, message, lane }: Letter) {
        self.post_bytes(to, message.encode(), lane);
    }

    pub fn post_bytes(&mut self, mut to: Vec<NodeKey>, bytes: Bytes, lane: Lane) {
        to.retain(|key| *key != self.identity.key());
        if !to.is_empty() {
            self.actions.push(Action::Send { to, bytes, lane });
        }
    }

    pub fn post_at(&mut self, at_ms: u64, letter: Letter) {
        self.letters_delayed += 1;
        self.delayed.insert((at_ms, self.letters_delayed), letter);
    }

    /// What is left of a letter when only the gang may have it. Counts `attack` if that is less.
    pub fn keep_in_gang(&mut self, attack: &'static str, mut letter: Letter) -> Letter {
        let receivers = letter.to.len();
        letter.to.retain(|key| self.gang.has(key));
        if letter.to.len() < receivers {
            self.count(attack);
        }
        letter
    }

    /// Tells the honest machine something, as if it had come over the network.
    pub fn confide(&mut self, from: NodeKey, message: &Message) {
        self.confidences.push_back(Event::Message { from, bytes: message.encode() });
    }

    /// Posts a letter whose receivers include this liar's own honest machine.
    pub fn post_and_confide(&mut self, letter: Letter) {
        self.confide(self.identity.key(), &letter.message);
        self.post(letter);
    }

    /// Whether the time has come. If not, the tricks will act again when it does.
    pub fn has_come(&mut self, at_ms: u64) -> bool {
        if self.now_ms < at_ms {
            self.wake_at(at_ms);
        }
        self.now_ms >= at_ms
    }

    pub fn wake_at(&mut self, at_ms: u64) {
        self.alarms_ms.insert(at_ms);
    }

    pub fn count(&mut self, attack: &'static str) {
        *self.counters.entry(attack).or_default() += 1;
    }
}
