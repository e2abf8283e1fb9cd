//! What all of a liar's tricks know, and the means by which they act.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basin_protocol::agreement::{Instance, ReportList, Step};
use basin_protocol::log::{self, Place, Post, SharingRef};
use basin_protocol::roster::KnownRoster;
use basin_protocol::seats::{Seat, Seats, keys_of};
use basin_protocol::statement::Digest;
use basin_protocol::view::Knowledge;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_protocol::{Action, Identity, Lane, Node, Setup};
use basin_reading::{Epoch, NodeKey};
use basin_threshold::Sharing;
use bytes::Bytes;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::Gang;
use super::dossier::{Dossier, levels_of};
use super::pool::Pool;

/// A message on its way out.
#[derive(Clone)]
pub struct Letter {
    pub to: Vec<NodeKey>,
    pub message: Message,
}

impl Letter {
    /// A post for the log, which nobody has asked for.
    pub fn unasked(to: Vec<NodeKey>, post: Post) -> Self {
        Self { to, message: Message::Log(log::Message::Post(Box::new(post))) }
    }
}

pub struct Plot {
    pub honest_self: Node,
    pub identity: Arc<Identity>,
    pub gang: Gang,
    pub pool: Pool,
    /// This liar's own. For choices that the gang makes together there is [`Plot::dice`].
    pub rng: ChaCha20Rng,
    pub now_ms: u64,
    /// The open epoch.
    pub instance: Instance,
    /// Of the open epoch, and of the next.
    dossiers: [Dossier; 2],
    /// The gang's seats among the stations, and among the witnesses.
    seats: (Seats, Seats),
    actions: Vec<Action>,
    /// By time, and then in the order of posting.
    delayed: BTreeMap<(u64, u64), Letter>,
    letters_delayed: u64,
    alarms_ms: BTreeSet<u64>,
    counters: BTreeMap<&'static str, u64>,
}

/// The liar's own upkeep.
impl Plot {
    pub fn new(mut setup: Setup, gang: Gang) -> Self {
        let mut pool = Pool::default();
        setup.saved.iter().for_each(|(label, bytes)| pool.read_saved(label, bytes));
        let rng = ChaCha20Rng::from_seed(setup.entropy.r#gen());
        let (identity, now_ms) = (Arc::clone(&setup.identity), setup.now.unix_ms);
        let honest_self = Node::new(setup);
        let roster = Arc::clone(honest_self.known().rosters.charter());
        Self {
            honest_self,
            identity,
            gang,
            pool,
            rng,
            now_ms,
            instance: Instance { epoch: 0, roster },
            dossiers: Default::default(),
            seats: Default::default(),
            actions: Vec::new(),
            delayed: BTreeMap::new(),
            letters_delayed: 0,
            alarms_ms: BTreeSet::new(),
            counters: BTreeMap::new(),
        }
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = self.now_ms.max(now_ms);
        self.alarms_ms.retain(|at_ms| *at_ms > self.now_ms);
        let epoch = self.instance.roster.schedule.epoch_at(self.now_ms);
        let roster = Arc::clone(self.known().rosters.at(epoch));
        if (epoch, roster.generation) == (self.epoch(), self.instance.roster.generation) {
            return;
        }
        let [_, next] = std::mem::take(&mut self.dossiers);
        self.dossiers[0] = if epoch == self.epoch() + 1 { next } else { Dossier::default() };
        self.seats = (self.gang.seats(&roster.stations), self.gang.seats(&roster.witnesses));
        self.instance = Instance { epoch, roster };
    }

    /// Passes on an action of the honest node, and learns from what it saves.
    pub fn carry_out(&mut self, action: Action) {
        if let Action::Put(label, bytes) = &action {
            self.pool.read_saved(label, bytes);
        }
        self.actions.push(action);
    }

    pub fn overhear(&mut self, from: NodeKey, message: &Message) {
        if self.gang.has(&from) {
            return;
        }
        for (dossier, epoch) in self.dossiers.iter_mut().zip(self.instance.epoch..) {
            let roster = Arc::clone(self.honest_self.known().rosters.at(epoch));
            dossier.note(&Instance { epoch, roster }, &self.gang, self.now_ms, from, message);
        }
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
        letter_ms.into_iter().chain(self.alarms_ms.first().copied()).min().unwrap_or(u64::MAX)
    }

    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        self.counters.iter().map(|(attack, count)| (format!("basin_liar_{attack}_total"), *count))
    }
}

/// What tricks know.
impl Plot {
    pub fn known(&self) -> &Knowledge {
        self.honest_self.known()
    }

    pub fn dossier(&self) -> &Dossier {
        &self.dossiers[0]
    }

    pub fn epoch(&self) -> Epoch {
        self.instance.epoch
    }

    /// Whether the reach has begun, and the gang's quiet epochs are over.
    pub fn has_begun(&self) -> bool {
        let founding = self.known().log.state().founding;
        founding.is_some_and(|it| it.first_epoch + self.gang.habits.quiet_epochs <= self.epoch())
    }

    pub fn roster(&self) -> Arc<KnownRoster> {
        Arc::clone(&self.instance.roster)
    }

    pub fn newest_sharing(&self) -> Option<(SharingRef, Sharing)> {
        self.known().log.results().next_back().map(|(name, it)| (*name, it.sharing.clone()))
    }

    pub fn me(&self) -> NodeKey {
        self.identity.key()
    }

    pub fn seat(&self) -> Option<Seat> {
        self.instance.roster.station_seat(&self.me())
    }

    pub fn witness_seat(&self) -> Option<Seat> {
        self.instance.roster.witness_seat(&self.me())
    }

    pub fn is_witness(&self) -> bool {
        self.witness_seat().is_some()
    }

    pub fn witness_key(&self, seat: Seat) -> NodeKey {
        self.instance.roster.witnesses[usize::from(seat)].key
    }

    /// The lying stations.
    pub fn liars(&self) -> Seats {
        self.seats.0
    }

    pub fn lying_witnesses(&self) -> Seats {
        self.seats.1
    }

    /// This liar's place among the lying stations.
    pub fn rank(&self) -> Option<usize> {
        let me = self.seat()?;
        self.liars().iter().position(|seat| seat == me)
    }

    /// The honest stations.
    pub fn honest(&self) -> Seats {
        Seats::all(self.instance.roster.stations.len()).without(self.liars())
    }

    pub fn honest_witnesses(&self) -> Vec<NodeKey> {
        self.outside_gang(self.instance.roster.witness_keys())
    }

    /// Every honest member that this liar can address (B2).
    pub fn victims(&self) -> Vec<NodeKey> {
        match self.is_witness() {
            true => self.outside_gang(keys_of(self.instance.roster.members())),
            false => self.honest_witnesses(),
        }
    }

    /// The liars of the roster in force, itself included.
    pub fn fellows(&self) -> Vec<NodeKey> {
        keys_of(self.instance.roster.members().filter(|member| self.gang.has(&member.key)))
    }

    pub fn outside_gang(&self, mut keys: Vec<NodeKey>) -> Vec<NodeKey> {
        keys.retain(|key| !self.gang.has(key));
        keys
    }

    pub fn keys(&self, stations: Seats) -> Vec<NodeKey> {
        stations.keys(&self.instance.roster.stations)
    }

    /// Whether the lying witnesses can propose and settle by themselves.
    pub fn gang_is_a_quorum(&self) -> bool {
        self.lying_witnesses().len() >= self.instance.roster.witness_quorum().settling()
    }

    /// Whether it is the open epoch's first coordinator (A8).
    pub fn i_lead(&self) -> bool {
        self.instance.roster.leader(self.epoch()) == self.me()
    }

    /// Whether it is the one that acts for the gang: the first lying witness.
    pub fn is_ringleader(&self) -> bool {
        self.is_witness() && self.witness_seat() == self.lying_witnesses().iter().next()
    }

    /// Whether a lying witness has all the timely reports.
    pub fn has_all_reports(&mut self) -> bool {
        self.dossier().reports.len() == self.honest().len()
            || self.has_come(self.tick_ms() + self.delta_ms())
    }

    /// Some of the honest stations whose reports it holds.
    pub fn pick_honest(&self, purpose: &str, count: usize) -> Seats {
        let heard = self.dossier().reports.keys().copied();
        heard.choose_multiple(&mut self.dice(purpose), count).into_iter().collect()
    }

    /// As few honest stations as make a quorum with the gang.
    pub fn dupes(&self) -> Seats {
        let needed = self.instance.roster.quorum().honest_alone();
        self.pick_honest("dupes", needed.saturating_sub(self.liars().len()))
    }

    pub fn delta_ms(&self) -> u64 {
        self.instance.roster.delta_ms()
    }

    pub fn tick_ms(&self) -> u64 {
        self.instance.roster.schedule.tick_ms(self.epoch())
    }

    /// How long to allow for a message to arrive. A liar that sees no reports has to guess.
    pub fn hop_ms(&self) -> u64 {
        let lag_ms = self.dossier().lag_ms.unwrap_or(self.delta_ms() / 3);
        (lag_ms + self.delta_ms() / 10).min(self.delta_ms() * 3 / 4)
    }

    /// When to send something that must arrive just before this timer.
    pub fn just_before(&self, timer_ms: u64) -> u64 {
        timer_ms - self.hop_ms()
    }

    /// Dice that fall the same way for the whole gang, for this purpose in this epoch.
    pub fn dice(&self, purpose: &str) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(Digest::of(purpose, &(self.gang.secret, self.epoch())).0)
    }
}

/// What tricks do.
impl Plot {
    pub fn post(&mut self, Letter { to, message }: Letter) {
        let is_empty = matches!(&message, Message::Log(log::Message::Offer(it)) if it.is_empty());
        if !to.is_empty() && !is_empty {
            self.post_bytes(to, message.encode(), message.lane());
        }
    }

    pub fn post_bytes(&mut self, to: Vec<NodeKey>, bytes: Bytes, lane: Lane) {
        if !to.is_empty() {
            self.actions.push(Action::Send { to, bytes, lane });
        }
    }

    pub fn post_at(&mut self, at_ms: u64, letter: Letter) {
        self.letters_delayed += 1;
        self.delayed.insert((at_ms, self.letters_delayed), letter);
    }

    /// A step of the open epoch, for witnesses.
    pub fn tell(&self, to: Vec<NodeKey>, step: Step) -> Letter {
        let (epoch, generation) = (self.epoch(), self.instance.roster.generation);
        Letter { to, message: Message::ToWitness(ToWitness::Choosing { epoch, generation, step }) }
    }

    pub fn show(&self, to: Seats, message: ToStation) -> Letter {
        Letter { to: self.keys(to), message: Message::ToStation(message) }
    }

    /// The gang has itself proposed this level, and may go on to have it signed.
    pub fn note_grounds(&mut self, level_mm: i32, reports: &ReportList) {
        self.dossiers[0].grounds.insert(level_mm, levels_of(&reports.clone().into()));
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

    /// Takes the posts in these places out of a letter that offers or gives them, and returns them.
    pub fn hold_back(&self, letter: &mut Letter, is_held: impl Fn(Place) -> bool) -> Vec<Post> {
        match &mut letter.message {
            Message::Log(log::Message::Offer(names)) => {
                let held = names.extract_if(.., |(place, _)| is_held(*place));
                held.filter_map(|name| Some(self.known().log.get(&name)?.post.clone())).collect()
            }
            Message::Log(log::Message::Post(post)) if is_held(post.place()) => {
                let post = (**post).clone();
                letter.message = Message::Log(log::Message::Offer(Vec::new()));
                vec![post]
            }
            _ => Vec::new(),
        }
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
