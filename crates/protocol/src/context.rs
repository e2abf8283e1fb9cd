//! What every part of a machine is handed while one event is handled.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use basin_reading::{Epoch, NodeKey, Outcome, Signature};
use rand_chacha::ChaCha20Rng;
use rand_core::{RngCore, SeedableRng};
use serde::Serialize;
use zeroize::Zeroizing;

use crate::machine::{Label, Severity};
use crate::offence::Offence;
use crate::statement::{Statement, encode};
use crate::wire::Message;
use crate::{Action, Charter, Event, Identity, Lane, Ledger, Setup};

/// What a machine has for its whole life.
pub struct Host {
    pub charter: Charter,
    identity: Arc<Identity>,
    rng: ChaCha20Rng,
    counters: BTreeMap<&'static str, u64>,
    /// The epoch in which each peer's offence was last logged.
    logged: BTreeMap<NodeKey, Epoch>,
}

/// The part of a machine that is particular to its role.
pub(crate) trait Role {
    fn receive(&mut self, cx: &mut Cx, from: NodeKey, message: Message) -> Result<(), Offence>;

    /// Any event but a message.
    fn react(&mut self, cx: &mut Cx, event: Event);

    /// Does whatever the time, or what has just come in, makes due.
    fn advance(&mut self, cx: &mut Cx);
}

impl Host {
    /// An offender is logged once in so many epochs, so that it cannot fill the log.
    const QUIET_EPOCHS: u64 = 60;

    pub fn new(setup: &Setup) -> Self {
        Self {
            charter: setup.charter.clone(),
            identity: Arc::clone(&setup.identity),
            rng: ChaCha20Rng::from_seed(*setup.seed),
            counters: BTreeMap::new(),
            logged: BTreeMap::new(),
        }
    }

    pub fn key(&self) -> NodeKey {
        self.identity.key()
    }

    /// The new state is secret if either the old one or `entropy` is.
    pub fn stir(&mut self, entropy: &[u8; 32]) {
        let mut seed = Zeroizing::new([0; 32]);
        self.rng.fill_bytes(&mut *seed);
        seed.iter_mut().zip(entropy).for_each(|(byte, fresh)| *byte ^= fresh);
        self.rng = ChaCha20Rng::from_seed(*seed);
    }

    pub fn metrics(&self) -> BTreeMap<String, u64> {
        self.counters.iter().map(|(name, count)| ((*name).to_owned(), *count)).collect()
    }

    /// The context for one event.
    pub fn cx<'a>(&'a mut self, now_ms: u64, ledger: &'a dyn Ledger) -> Cx<'a> {
        Cx {
            now_ms,
            charter: &self.charter,
            identity: &self.identity,
            rng: &mut self.rng,
            ledger,
            counters: &mut self.counters,
            logged: &mut self.logged,
            actions: Vec::new(),
            to_self: VecDeque::new(),
            recorded: BTreeMap::new(),
        }
    }
}

pub struct Cx<'a> {
    pub now_ms: u64,
    pub charter: &'a Charter,
    pub identity: &'a Identity,
    pub rng: &'a mut ChaCha20Rng,
    pub ledger: &'a dyn Ledger,
    counters: &'a mut BTreeMap<&'static str, u64>,
    logged: &'a mut BTreeMap<NodeKey, Epoch>,
    actions: Vec<Action>,
    to_self: VecDeque<Message>,
    /// Recorded during this event, and so not yet in the ledger.
    recorded: BTreeMap<Epoch, Outcome>,
}

impl Cx<'_> {
    /// Handles one event, and then whatever the machine has sent to itself.
    pub(crate) fn run(mut self, role: &mut impl Role, event: Event) -> Vec<Action> {
        match event {
            Event::Message { from, bytes } => {
                let decoded =
                    Message::decode(&bytes).inspect_err(|_| self.act(Action::Ration(from)));
                let received = decoded.and_then(|message| role.receive(&mut self, from, message));
                self.blame(from, received);
            }
            event => role.react(&mut self, event),
        }
        role.advance(&mut self);
        while let Some(message) = self.to_self.pop_front() {
            let me = self.me();
            let received = role.receive(&mut self, me, message);
            self.blame(me, received);
            role.advance(&mut self);
        }
        self.into_actions()
    }

    pub fn into_actions(self) -> Vec<Action> {
        self.actions
    }

    pub fn me(&self) -> NodeKey {
        self.identity.key()
    }

    /// The epoch that is open now.
    pub fn epoch(&self) -> Epoch {
        self.charter.schedule.epoch_at(self.now_ms)
    }

    /// `count` times Δ.
    pub fn deltas_ms(&self, count: u64) -> u64 {
        count * self.charter.delta_ms
    }

    pub fn sign(&self, statement: Statement) -> Signature {
        self.identity.sign(&statement.bytes(self.charter.reach))
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    /// Sends a message. The node itself may be among the receivers, and is spared the network.
    pub fn send(&mut self, lane: Lane, to: impl IntoIterator<Item = NodeKey>, message: Message) {
        let (me, to): (Vec<_>, Vec<_>) = to.into_iter().partition(|key| *key == self.me());
        if !to.is_empty() {
            self.act(Action::Send { to, bytes: message.encode(), lane });
        }
        if !me.is_empty() {
            self.to_self.push_back(message);
        }
    }

    /// Saves a value that is no secret, before anything that is sent later.
    pub fn put(&mut self, label: Label, value: &impl Serialize) {
        self.act(Action::Put(label, Zeroizing::new(encode(value))));
    }

    pub fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.recorded.get(&epoch).copied().or_else(|| self.ledger.outcome(epoch))
    }

    pub fn record(&mut self, epoch: Epoch, outcome: Outcome) {
        self.recorded.insert(epoch, outcome);
        match self.actions.last_mut() {
            Some(Action::Record(batch)) => batch.push((epoch, outcome)),
            _ => self.act(Action::Record(vec![(epoch, outcome)])),
        }
    }

    /// Adds one to a Prometheus counter.
    pub fn count(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    pub fn notice(&mut self, severity: Severity, text: String) {
        self.act(Action::Notice(severity, text));
    }

    /// Counts and logs a peer's offence, if there was one.
    pub fn blame(&mut self, peer: NodeKey, result: Result<(), Offence>) {
        let Err(offence) = result else { return };
        self.count("basin_offences_total");
        let epoch = self.epoch();
        self.logged.retain(|_, logged| epoch.abs_diff(*logged) < Host::QUIET_EPOCHS);
        if let Entry::Vacant(unlogged) = self.logged.entry(peer) {
            unlogged.insert(epoch);
            self.notice(Severity::Warning, format!("peer {peer} {offence}"));
        }
    }
}
