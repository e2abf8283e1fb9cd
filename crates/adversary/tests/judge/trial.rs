//! A small reach whose nodes run the product with a planted bug.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::sim::{Link, NodeId, Plan, Promise, World};
use basin_protocol::wire::{Message, ToStation};
use basin_protocol::{Action, Event, Lane, Ledger, Machine, Node, Now, Status};
use basin_reading::{Epoch, NodeKey};

/// Every honest station is needed once the liars fall silent.
pub const STATIONS: usize = 6;
pub const VICTIM: NodeId = 0;
pub const LIARS: [NodeId; 2] = [4, 5];
pub const WITNESSES: [NodeId; 4] = [6, 7, 8, 9];
pub const SWAP_MS: u64 = 60_000;

/// Rewrites what a node does at a time. Unlike a fault of the network, that excuses nothing.
pub type Bug = Box<dyn Fn(NodeKey, u64, &mut Vec<Action>)>;

#[derive(Default)]
pub struct Bugs {
    pub planted: Vec<Bug>,
    /// It says that it has not caught up.
    pub behind: Option<NodeKey>,
    /// No station reads a witness's answer to its echo.
    pub ignore_warnings: bool,
}

struct Buggy {
    node: Node,
    bugs: Rc<RefCell<Bugs>>,
}

impl Machine for Buggy {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        if let Event::Message { bytes, .. } = &event
            && self.bugs.borrow().ignore_warnings
            && let Ok(Message::ToStation(ToStation::Conflict(_))) = Message::decode(bytes)
        {
            return Vec::new();
        }
        let (me, mut actions) = (self.node.known().me, self.node.handle(now, event, ledger));
        self.bugs.borrow().planted.iter().for_each(|bug| bug(me, now.unix_ms, &mut actions));
        actions
    }

    fn wake_at_ms(&self) -> u64 {
        self.node.wake_at_ms()
    }

    fn status(&self) -> Status {
        let mut status = self.node.status();
        status.caught_up &= self.bugs.borrow().behind != Some(self.node.known().me);
        status
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakness {
    /// It sends nothing, and says that it has not caught up.
    Stripped,
    /// It sends nothing, and says that all is well.
    Mute,
    /// It never reads its gauge.
    Idle,
    /// At every tick it first sends a witness so much that its uplink is full for the epoch.
    Choked,
}

/// A reach whose liars run the honest code, but for what the test takes from them.
pub struct Trial {
    pub world: World,
    pub bugs: Rc<RefCell<Bugs>>,
}

impl Trial {
    pub fn new(plan: Plan, liars: &[NodeId]) -> Self {
        let bugs = Rc::<RefCell<Bugs>>::default();
        let shared = Rc::clone(&bugs);
        let narrow = Link { uplink_kbit_s: 5000, ..Link::LOCAL };
        let mut world = World::running(
            if plan.radios.is_some() { plan } else { plan.link(narrow) },
            Rc::new(move |setup| Box::new(Buggy { node: Node::new(setup), bugs: shared.clone() })),
        );
        liars.iter().for_each(|&id| world.node_mut(id).honest = false);
        Self { world, bugs }
    }

    pub fn signing(liars: &[NodeId]) -> Self {
        let mut trial = Self::new(Plan::of(STATIONS, WITNESSES.len()), liars);
        assert!(trial.world.run_until_signing());
        trial.world.run_epochs(0);
        trial
    }

    pub fn plant(&mut self, ids: &[NodeId], for_ms: u64, bug: impl Fn(&mut Vec<Action>) + 'static) {
        let keys: Vec<_> = ids.iter().map(|&id| self.world.node(id).member.key).collect();
        let until_ms = self.world.now_ms().saturating_add(for_ms);
        self.bugs.borrow_mut().planted.push(Box::new(move |me, now_ms, actions| {
            if keys.contains(&me) && now_ms < until_ms {
                bug(actions);
            }
        }));
    }

    /// For so long, these nodes leave undone what `picks` picks.
    pub fn omit(&mut self, ids: &[NodeId], for_ms: u64, picks: impl Fn(&Action) -> bool + 'static) {
        self.plant(ids, for_ms, move |actions| actions.retain(|action| !picks(action)));
    }

    pub fn weaken(&mut self, weakness: Weakness) {
        let [victim, witness] = [VICTIM, WITNESSES[3]].map(|id| self.world.node(id).member.key);
        self.bugs.borrow_mut().behind = (weakness == Weakness::Stripped).then_some(victim);
        self.plant(&[VICTIM], u64::MAX, move |actions| match weakness {
            Weakness::Stripped | Weakness::Mute => actions.retain(|it| !is_sent(it)),
            Weakness::Idle => actions.retain(|it| !matches!(it, Action::Sample { .. })),
            Weakness::Choked if actions.iter().any(|it| matches!(it, Action::Sample { .. })) => {
                let (to, bytes) = (vec![witness], vec![0; 50_000].into());
                actions.splice(..0, vec![Action::Send { to, bytes, lane: Lane::Urgent }; 64]);
            }
            Weakness::Choked => {}
        });
    }

    /// The liars withhold everything, and no epoch is on time.
    pub fn strike(&mut self, weakness: Weakness, count: u64) -> Range<Epoch> {
        self.weaken(weakness);
        self.omit(&LIARS, u64::MAX, is_sent);
        let epochs = self.world.run_epochs(count);
        assert_eq!(self.world.latencies(epochs.clone()).missed, count, "{weakness:?}");
        epochs
    }

    pub fn reported_late(&self) -> Vec<Epoch> {
        let breaches = self.world.breaches().into_iter();
        breaches.filter(|it| it.promise == Promise::OnTime).map(|it| it.epoch).collect()
    }

    pub fn broken(&mut self) -> Vec<Promise> {
        let breaches = self.world.heal_and_judge();
        breaches.iter().for_each(|breach| println!("{breach}"));
        let mut promises: Vec<_> = breaches.into_iter().map(|breach| breach.promise).collect();
        promises.sort();
        promises.dedup();
        promises
    }

    pub fn everybody(&self) -> Vec<NodeId> {
        (0..self.world.nodes().len()).collect()
    }
}

pub fn is_sent(action: &Action) -> bool {
    matches!(action, Action::Send { .. })
}

pub fn sends(picks: impl Fn(Message) -> bool) -> impl Fn(&Action) -> bool {
    move |it| matches!(it, Action::Send { bytes, .. } if Message::decode(bytes).is_ok_and(&picks))
}

pub fn records(epoch: Epoch) -> impl Fn(&Action) -> bool {
    move |action| matches!(action, Action::Record(all) if all.iter().any(|it| it.0 == epoch))
}

pub fn is_for_the_log(message: Message) -> bool {
    matches!(message, Message::Log(_))
}
