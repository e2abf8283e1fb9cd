//! One phase of a ceremony, in which every member says one thing to all.
//!
//! At the quick pace a member takes the first value that each other sends it. At the certain pace
//! the values go through [`Broadcast`]. Dealings are large, and passing each on to everybody would
//! cost 30 times what sending it did. So origins speak one round early, members then tell each
//! other what they have accepted, and a chain goes, at the end of its round, only to those who lack
//! it. A member who claims a value falsely deprives nobody but itself.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};

use super::agenda::{Agenda, Pace, Phase};
use crate::Identity;
use crate::broadcast::{Broadcast, Chain, Relay};
use crate::seats::Seat;
use crate::statement::{Digest, digest};

/// An encoded value. It is decoded only once it is delivered.
pub type Value = Vec<u8>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Speech {
    Direct(Value),
    Chain(Chain<Value>),
    /// The values that the sender has accepted.
    Holdings(Vec<Digest>),
}

pub struct Exchange {
    me: Seat,
    members: Vec<NodeKey>,
    max_value_bytes: usize,
    means: Means,
    outbox: Vec<(Vec<NodeKey>, Speech)>,
}

enum Means {
    Direct(BTreeMap<Seat, Value>),
    Relayed(Box<Relayed>),
}

struct Relayed {
    broadcast: Broadcast<Value>,
    announced: bool,
    holdings: BTreeMap<NodeKey, BTreeSet<Digest>>,
    relays: Vec<Relay<Value>>,
    /// Members caught sending a chain that no honest one would. They cost no more work.
    forgers: BTreeSet<Seat>,
}

impl Exchange {
    pub fn new(agenda: &Agenda, phase: Phase, me: Seat) -> Self {
        let means = match agenda.pace {
            Pace::Quick => Means::Direct(BTreeMap::new()),
            Pace::Certain => Means::Relayed(Box::new(Relayed {
                broadcast: Broadcast::new(agenda.session(phase), me),
                announced: false,
                holdings: BTreeMap::new(),
                relays: Vec::new(),
                forgers: BTreeSet::new(),
            })),
        };
        let max_value_bytes = phase.max_value_bytes(agenda.stations.len());
        Self { me, members: agenda.members(), max_value_bytes, means, outbox: Vec::new() }
    }

    pub fn say(&mut self, identity: &Identity, value: Value) {
        let speech = match &mut self.means {
            Means::Direct(values) => {
                values.insert(self.me, value.clone());
                Speech::Direct(value)
            }
            Means::Relayed(relayed) => {
                Speech::Chain(relayed.broadcast.propose(identity, value).chain)
            }
        };
        self.outbox.push((self.others(), speech));
    }

    /// `from` must be a member.
    pub fn hear(&mut self, identity: &Identity, now_ms: u64, from: Seat, speech: Speech) {
        let fits = |value: &Value| value.len() <= self.max_value_bytes;
        match (&mut self.means, speech) {
            (Means::Direct(values), Speech::Direct(value)) if fits(&value) => {
                values.entry(from).or_insert(value);
            }
            (Means::Relayed(relayed), Speech::Chain(chain))
                if fits(&chain.value) && !relayed.forgers.contains(&from) =>
            {
                match relayed.broadcast.receive(identity, now_ms, chain) {
                    Ok(relay) => relayed.relays.extend(relay),
                    Err(_) => drop(relayed.forgers.insert(from)),
                }
            }
            (Means::Relayed(relayed), Speech::Holdings(held))
                if held.len() <= 2 * self.members.len() =>
            {
                relayed
                    .holdings
                    .insert(self.members[usize::from(from)], held.into_iter().collect());
            }
            _ => {}
        }
    }

    /// All that is due to be sent.
    pub fn poll(&mut self, now_ms: u64) -> Vec<(Vec<NodeKey>, Speech)> {
        let others = self.others();
        if let Means::Relayed(relayed) = &mut self.means {
            self.outbox.extend(relayed.announce(now_ms).map(|speech| (others, speech)));
            self.outbox.extend(relayed.pass_on(now_ms));
        }
        std::mem::take(&mut self.outbox)
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        let Means::Relayed(relayed) = &self.means else { return None };
        let announce_ms = (!relayed.announced).then(|| relayed.broadcast.session().start_ms);
        relayed.relays.iter().map(|relay| relay.by_ms).chain(announce_ms).min()
    }

    /// The value of each origin that has exactly one so far.
    pub fn values(&self) -> BTreeMap<Seat, &Value> {
        match &self.means {
            Means::Direct(values) => values.iter().map(|(seat, value)| (*seat, value)).collect(),
            Means::Relayed(relayed) => relayed.broadcast.delivered().collect(),
        }
    }

    fn others(&self) -> Vec<NodeKey> {
        let me = self.members[usize::from(self.me)];
        self.members.iter().copied().filter(|member| *member != me).collect()
    }
}

impl Relayed {
    fn announce(&mut self, now_ms: u64) -> Option<Speech> {
        let session = self.broadcast.session();
        if self.announced || now_ms < session.start_ms {
            return None;
        }
        self.announced = true;
        let held = (0..).take(session.members.len()).flat_map(|origin| {
            self.broadcast.values(origin).iter().map(move |value| holding(origin, value))
        });
        Some(held.collect()).filter(|held: &Vec<_>| !held.is_empty()).map(Speech::Holdings)
    }

    fn pass_on(&mut self, now_ms: u64) -> Vec<(Vec<NodeKey>, Speech)> {
        let due = self.relays.extract_if(.., |relay| relay.by_ms <= now_ms);
        due.filter_map(|Relay { chain, mut to, .. }| {
            let held = holding(chain.signatures[0].0, &chain.value);
            to.retain(|peer| self.holdings.get(peer).is_none_or(|has| !has.contains(&held)));
            (!to.is_empty()).then_some((to, Speech::Chain(chain)))
        })
        .collect()
    }
}

fn holding(origin: Seat, value: &Value) -> Digest {
    digest("ceremony holding", &(origin, value))
}
