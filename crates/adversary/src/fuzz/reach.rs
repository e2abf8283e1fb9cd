//! A whole simulated reach, whose liars follow rules that the fuzzer writes.
//!
//! No more members lie than the promises bear, and they hold only their own identities. So the
//! simulator's judge has the last word here: every promise is demanded, and recovery too. A rule
//! says which kinds of message set it off, and what is then withheld, changed or made up, for whom
//! and how much later. The rules are laid over honest conduct or over one of the strategies.
//!
//! With `BASIN_TRACE` set, an input prints every message, write and fault.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::rc::Rc;

use arbitrary::{Arbitrary, Unstructured};
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{Action, Event, Lane, Ledger, Machine, Node, Now, Setup, Status};
use basin_reading::{Epoch, NodeKey, Quorum};

use super::forger::Forger;
use super::{lines, noise};
use crate::liar::{Gang, Liar, Strategy};
use crate::sim::{Disk, Link, NodeId, Plan, Role, Storm, World};

/// It takes five stations to bear two liars, and larger reaches are slow. One input in 32 has the
/// full size all the same, and 14 liars.
const SIZES: [usize; 8] = [3, 4, 5, 6, 5, 6, 7, 8];
const MAX_RULES: usize = 12;
/// An answer may set a rule off again, which would never end.
const MAX_LIES_AN_EPOCH: u64 = 96;
/// The contract's limit on a swap.
const SWAP_MS: u64 = 60_000;
/// And on the first reading.
const FIRST_READING_MS: u64 = 90_000;
const NAMED_AFTER_MS: u64 = 20_000;
const STORM_EPOCHS: u64 = 6;

#[derive(Arbitrary, Debug)]
struct Setting {
    stations: u8,

    witness_lies: bool,
    is_far_flung: bool,
    /// Chooses the liars.
    first_liar: u8,
    strategy: u8,
    later_epochs: u8,
    mishap: Mishap,
}

/// What happens besides the lies.
#[derive(Arbitrary, Clone, Copy, Debug, PartialEq)]
enum Mishap {
    None,
    SwapOfALiar,
    SwapOfAnHonestStation,
    SwapOfAWitness,
    SwapInAStorm(u16),
    LostDisk,
    Blackout,
    /// Two honest stations are cut off from the others, so that epochs may be missed.
    Partition,
}

#[derive(Arbitrary, Clone, Copy, Debug, PartialEq)]
enum Deed {
    Withhold,
    /// Sends a changed message in place of the honest one.
    Replace,
    /// Sends a changed message besides.
    Repeat,
    /// Passes off what it hears as its own, changed.
    Parrot,
    Invent,
}

#[derive(Arbitrary, Debug)]
struct Rule {
    deed: Deed,
    /// Stands for some set of the kinds of message.
    kinds: u8,
    /// A bit for each epoch in eight in which the rule rests.
    rests: u8,
    /// A bit for each member that is spared.
    spared: u8,
    delay: u8,
}

pub fn reach(input: &[u8]) {
    let mut lines = lines(input).map(Unstructured::new);
    let Some(Ok(setting)) = lines.next().map(|mut line| line.arbitrary::<Setting>()) else {
        return;
    };
    let rule = |mut line: Unstructured| Some((line.arbitrary().ok()?, line.take_rest().to_vec()));
    let (mut world, liars) = setting.world(lines.filter_map(rule).take(MAX_RULES).collect());
    // Gains a trace of the run. Off, since it would drown the fuzzer's output. Set it to replay one
    // input. No gain was measured, and there is no journal entry.
    if std::env::var_os("BASIN_TRACE").is_some() {
        eprintln!("{setting:?}, liars {liars:?}");
        world.trace_to(std::io::stderr());
    }
    // K4: a rule may hold the founding up, until the authority names the liars.
    if !world.run_until(NAMED_AFTER_MS, |world| world.key().is_some()) {
        world.found_without(&liars);
    }
    let signs =
        world.run_until(FIRST_READING_MS - NAMED_AFTER_MS, |it| it.level_mm(it.epoch()).is_some());
    assert!(signs, "no first reading: {setting:?}");
    setting.mishap.strike(&mut world, liars[0]);
    let breaches = world.heal_and_judge();
    assert_eq!(breaches, [], "{setting:?}");
}

pub fn draw(seed: u64) -> Vec<u8> {
    noise(seed, [2, 3, 4, 6, 9, 1 + MAX_RULES][seed as usize % 6])
}

type Rules = Rc<[(Rule, Vec<u8>)]>;

impl Setting {
    fn world(&self, rules: Rules) -> (World, Vec<NodeId>) {
        // A station that loses its disk must be within the number that may be faulty.
        let forgetful = usize::from(self.mishap == Mishap::LostDisk);
        let stations = match self.stations {
            ..248 => SIZES[usize::from(self.stations) % SIZES.len()].max(3 + 2 * forgetful),
            _ => 30,
        };
        let link = if self.is_far_flung { Link::between_ms(1, 65) } else { Link::LOCAL };
        let plan = Plan::of(stations, 4).link(link);
        let mut world = World::new(Plan { later_epochs: self.later_epochs.into(), ..plan });
        let mut liars = world.ids(Role::Station);
        liars.rotate_left(usize::from(self.first_liar % 3));
        liars.truncate(Quorum::of(stations).max_faulty() - forgetful);
        if self.witness_lies {
            liars.push(world.founding_witnesses()[usize::from(self.first_liar % 2)]);
        }
        let identities = || liars.iter().map(|&id| world.node(id).identity.clone());
        let (gang, forger) = (Gang::new(identities()), Forger::new(&world.charter, identities()));
        let strategy = Strategy::ALL.get(usize::from(self.strategy) % 32).copied();
        for &id in &liars {
            let (gang, forger, rules) = (gang.clone(), forger.clone(), rules.clone());
            let program = move |setup: Setup| -> Box<dyn Machine> {
                let me = setup.identity.key();
                let inner: Box<dyn Machine> = match strategy {
                    Some(strategy) => Box::new(Liar::new(setup, strategy, gang.clone())),
                    None => Box::new(Node::new(setup)),
                };
                let (forger, rules) = (forger.clone(), rules.clone());
                let (lies, posted) = Default::default();
                Box::new(Scrambler { inner, me, forger, rules, lies, posted })
            };
            world.shift_gauge(id, if self.first_liar < 128 { 400 } else { -400 });
            world.corrupt(id, Rc::new(program));
        }
        (world, liars)
    }
}

impl Mishap {
    fn strike(self, world: &mut World, liar: NodeId) {
        let honest = world.honest(Role::Station);
        match self {
            Self::None => {}
            Self::SwapOfALiar => swap(world, liar),
            Self::SwapOfAnHonestStation => swap(world, honest[0]),
            Self::SwapOfAWitness => {
                world.honest(Role::Witness).into_iter().take(1).for_each(|id| swap(world, id));
            }
            Self::SwapInAStorm(seed) => {
                let incoming = world.add_node(Role::Station);
                world.order_swap(usize::from(seed) % world.plan.stations, incoming);
                let victims = [world.honest(Role::Station), world.honest(Role::Witness)].concat();
                Storm::new(seed.into(), victims, &[]).rage(world, STORM_EPOCHS);
            }
            Self::LostDisk => world.restart_on(honest[0], Disk::default()),
            Self::Blackout => {
                world.run_epochs(0);
                world.run_for_ms(world.plan.later_epochs * world.plan.later_epochs / 16);
                (0..world.nodes().len()).for_each(|id| world.restart(id));
            }
            Self::Partition => {
                let (few, others) = honest.split_at(honest.len().min(3) - 1);
                world.partition(few, others);
                world.run_epochs(2);
            }
        }
    }
}

fn swap(world: &mut World, outgoing: NodeId) {
    let incoming = world.add_node(world.node(outgoing).role);
    assert!(world.swap(outgoing, incoming, SWAP_MS).is_some(), "the swap took too long");
}

impl Rule {
    fn applies(&self, epoch: Epoch, message: &Message) -> bool {
        let mut hasher = DefaultHasher::new();
        (self.kinds, discriminant(message)).hash(&mut hasher);
        match message {
            Message::ToStation(it) => discriminant(it).hash(&mut hasher),
            Message::ToWitness(ToWitness::Choosing { step, .. }) => {
                discriminant(step).hash(&mut hasher)
            }
            Message::ToWitness(ToWitness::Epochs(it)) => discriminant(it).hash(&mut hasher),
            Message::ToWitness(it) => discriminant(it).hash(&mut hasher),
            Message::History(it) => discriminant(it).hash(&mut hasher),
            Message::Log(it) => discriminant(it).hash(&mut hasher),
            _ => {}
        }
        let one_in = [2, 5, 5, 10][usize::from(self.kinds % 4)];
        let rests = self.rests & self.rests.rotate_left(3);
        hasher.finish().is_multiple_of(one_in) && rests >> (epoch % 8) & 1 == 0
    }

    /// Mostly none, and up to a little more than an epoch.
    fn delay_ms(&self, delta_ms: u64) -> u64 {
        let steps = u64::from(self.delay.saturating_sub(96));
        steps * steps * delta_ms / 640
    }
}

/// A liar, with the rules laid over what it would otherwise do.
struct Scrambler {
    inner: Box<dyn Machine>,
    me: NodeKey,
    forger: Forger,
    rules: Rules,
    /// How many it has told in which epoch.
    lies: (Epoch, u64),
    /// By when they leave.
    posted: BTreeMap<u64, Vec<Action>>,
}

impl Scrambler {
    /// Follows the rules that a message sets off. Returns those who must not get it as it is.
    fn follow(&mut self, now_ms: u64, message: &Message, heard: bool) -> Vec<NodeKey> {
        let epoch = self.forger.scene(now_ms, 0).epoch;
        let mut deprived = Vec::new();
        for (rule, recipe) in self.rules.clone().iter().filter(|it| it.0.applies(epoch, message)) {
            if heard != (rule.deed == Deed::Parrot) {
                continue;
            }
            let members = self.forger.scene(now_ms, 0).roster.members().zip((0..8).cycle());
            let victims = members.filter(|(it, bit)| {
                !self.forger.holds(&it.key) && (rule.spared & rule.spared >> 3) >> bit & 1 == 0
            });
            let victims: Vec<_> = victims.map(|(member, _)| member.key).collect();
            if matches!(rule.deed, Deed::Withhold | Deed::Replace) {
                deprived.extend(&victims);
            }
            if rule.deed != Deed::Withhold {
                let model = Some(message).filter(|_| rule.deed != Deed::Invent);
                let delay_ms = rule.delay_ms(self.forger.scene(now_ms, 0).roster.delta_ms());
                self.lie(now_ms, delay_ms, victims, (model, recipe));
            }
        }
        deprived
    }

    fn lie(
        &mut self,
        now_ms: u64,
        delay_ms: u64,
        to: Vec<NodeKey>,
        (model, recipe): (Option<&Message>, &[u8]),
    ) {
        let epoch = self.forger.scene(now_ms, 0).epoch;
        let told = if self.lies.0 == epoch { self.lies.1 } else { 0 };
        self.lies = (epoch, told + 1);
        let model = model.map(Message::encode).unwrap_or_default();
        let made = || self.forger.scene(now_ms, 0).make::<Message>(&model, recipe);
        let Some(mut message) = (told < MAX_LIES_AN_EPOCH).then(made).flatten() else { return };
        self.forger.sign(&self.me, &mut message);
        let send = Action::Send { to, bytes: message.encode(), lane: Lane::Urgent };
        self.posted.entry(now_ms + delay_ms).or_default().push(send);
    }
}

impl Machine for Scrambler {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let now_ms = now.unix_ms;
        if let Event::Message { from, bytes } = &event
            && let (false, Ok(message)) = (self.forger.holds(from), Message::decode(bytes))
        {
            self.follow(now_ms, &message, true);
        }
        let mut actions = self.inner.handle(now, event, ledger);
        for action in &mut actions {
            self.forger.watch(action);
            if let Action::Send { to, bytes, .. } = action
                && let Ok(message) = Message::decode(bytes)
            {
                let deprived = self.follow(now_ms, &message, false);
                to.retain(|key| !deprived.contains(key));
            }
        }
        let later = self.posted.split_off(&(now_ms + 1));
        actions.extend(std::mem::replace(&mut self.posted, later).into_values().flatten());
        actions
    }

    fn backlog_at_ms(&self) -> Option<u64> {
        self.inner.backlog_at_ms()
    }

    fn wake_at_ms(&self) -> u64 {
        self.posted.keys().copied().take(1).fold(self.inner.wake_at_ms(), u64::min)
    }

    fn status(&self) -> Status {
        self.inner.status()
    }
}
