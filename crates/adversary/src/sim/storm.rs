//! Random faults, drawn from a seed.
//!
//! Faults fall where the protocol is busy: early in an epoch, between two actions, or on one kind
//! of message. One limit holds in every storm: the nodes that ever lose a disk, together with the
//! liars, stay a minority, because nothing can be promised of data that no honest node has kept.

use std::collections::BTreeMap;

use basin_protocol::Action;
use bytes::Bytes;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{Dice, Disk, Fate, Link, Loss, NodeId, Role, World, wiretap};

/// Does random harm to `victims`, and undoes each piece of it after a while.
pub struct Storm {
    dice: Dice,
    victims: Vec<NodeId>,
    /// The victims that may lose their disks, and a copy of each one's from some earlier time.
    old_disks: BTreeMap<NodeId, Disk>,
    /// The witnesses that may be put back with their marks, and each one's disk and rosters as they once were.
    snapshots: BTreeMap<NodeId, Snapshot>,
    /// The faults that this storm draws from: a few kinds dig deeper than all kinds at once.
    kinds: Vec<Fault>,
    most_faults_an_epoch: u32,
    agenda: BTreeMap<(u64, u32), Task>,
    /// Nodes that will crash at some action, and are then to be started again.
    fused: Vec<NodeId>,
}

type Fault = fn(&mut Storm, &mut World);

type Snapshot = (Disk, Vec<Bytes>);

fn snapshot(world: &World, id: NodeId) -> Snapshot {
    (world.node(id).disk.clone(), world.node(id).amendments.clone())
}

enum Task {
    Strike,
    Start(NodeId),
    Resume(NodeId),
    Wake(Vec<NodeId>),
    Mend(Vec<NodeId>, Vec<NodeId>),
    SetClock(NodeId, i64),
    RestoreLinks(NodeId),
}

const FAULTS: [Fault; 14] = [
    Storm::crash_now,
    Storm::crash_between_actions,
    Storm::crash_around_a_write,
    Storm::blackout,
    Storm::lose_disk,
    Storm::pause,
    Storm::partition,
    Storm::step_clock,
    Storm::kill_sensor,
    Storm::degrade_links,
    Storm::censor,
    Storm::scramble,
    Storm::stall_radios,
    Storm::ask_for_history,
];

impl Storm {
    /// `forgetful` are those of the victims that may come back with an old or an empty disk.
    pub fn new(seed: u64, victims: Vec<NodeId>, forgetful: &[NodeId]) -> Self {
        let mut dice = Dice::seed_from_u64(seed);
        let kinds = dice.gen_range(1..=FAULTS.len());
        Self {
            kinds: FAULTS.choose_multiple(&mut dice, kinds).copied().collect(),
            most_faults_an_epoch: dice.gen_range(1..=3),
            old_disks: forgetful.iter().map(|&id| (id, Disk::default())).collect(),
            snapshots: BTreeMap::new(),
            agenda: BTreeMap::new(),
            fused: Vec::new(),
            victims,
            dice,
        }
    }

    /// Now and then it also puts these witnesses back, with all their files.
    #[must_use]
    pub fn putting_back(mut self, world: &World, witnesses: &[NodeId]) -> Self {
        self.snapshots.extend(witnesses.iter().map(|&id| (id, snapshot(world, id))));
        self.kinds.extend(witnesses.first().map(|_| Storm::put_back as Fault));
        self
    }

    /// Often the witnesses among its victims also park the reach.
    #[must_use]
    pub fn parking(mut self) -> Self {
        self.kinds.extend(vec![Storm::park as Fault; self.kinds.len().div_ceil(4)]);
        self
    }

    pub fn add_victim(&mut self, id: NodeId) {
        self.victims.push(id);
    }

    /// Rages for so many epochs. Harm not yet undone then stays until the world is healed.
    pub fn rage(&mut self, world: &mut World, epochs: u64) {
        for _ in 0..epochs {
            let deadline_ms = world.charter.schedule.deadline_ms(world.epoch());
            for _ in 0..self.dice.gen_range(0..=self.most_faults_an_epoch) {
                let after_ms = self.any_scale_up_to(world.plan.period_ms);
                self.later(world, after_ms, Task::Strike);
            }
            while world.now_ms() < deadline_ms {
                self.advance(world, deadline_ms);
            }
        }
    }

    fn advance(&mut self, world: &mut World, limit_ms: u64) {
        let next_ms = self.agenda.keys().next().map_or(limit_ms, |key| key.0.min(limit_ms));
        let blown = |world: &World| self.fused.iter().position(|&id| !world.node(id).is_up());
        if world.run_until(next_ms.saturating_sub(world.now_ms()), |world| blown(world).is_some()) {
            let id = blown(world).map(|place| self.fused.swap_remove(place));
            id.into_iter().for_each(|id| self.undo_later(world, Task::Start(id)));
        } else if let Some(due) = self.agenda.first_entry().filter(|due| due.key().0 <= next_ms) {
            let task = due.remove();
            self.carry_out(world, task);
        }
    }

    fn carry_out(&mut self, world: &mut World, task: Task) {
        match task {
            Task::Strike if self.victims.is_empty() => {}
            Task::Strike => self.kinds[self.dice.gen_range(0..self.kinds.len())](self, world),
            Task::Start(id) => world.start(id),
            Task::Resume(id) => world.resume(id),
            Task::Wake(witnesses) => world.set_parked(&witnesses, false),
            Task::Mend(left, right) => world.mend(&left, &right),
            Task::SetClock(id, offset_ms) => world.set_clock(id, offset_ms),
            Task::RestoreLinks(id) => set_links_of(world, id, world.plan.link),
        }
    }

    fn later(&mut self, world: &World, after_ms: u64, task: Task) {
        self.agenda.insert((world.now_ms() + after_ms, self.dice.r#gen()), task);
    }

    fn undo_later(&mut self, world: &World, task: Task) {
        let after_ms = self.a_while_ms(world);
        self.later(world, after_ms, task);
    }

    /// Half of all faults end within the epoch, and the others last for a few.
    fn a_while_ms(&mut self, world: &World) -> u64 {
        match self.dice.r#gen() {
            true => self.any_scale_up_to(world.plan.period_ms),
            false => self.dice.gen_range(0..3 * world.plan.period_ms),
        }
    }

    /// About as likely to be near 1 as near 10 or 1,000.
    fn any_scale_up_to(&mut self, most: u64) -> u64 {
        let scale = most >> self.dice.gen_range(0..most.ilog2());
        self.dice.gen_range(0..scale)
    }

    fn victim(&mut self) -> NodeId {
        self.victims[self.dice.gen_range(0..self.victims.len())]
    }

    fn some_of(&mut self, ids: &[NodeId]) -> Vec<NodeId> {
        let count = self.dice.gen_range(1..=ids.len());
        ids.choose_multiple(&mut self.dice, count).copied().collect()
    }

    /// Some victims, and either all other nodes or some of them.
    fn two_sides(&mut self, world: &World) -> (Vec<NodeId>, Vec<NodeId>) {
        let left = self.some_of(&self.victims.clone());
        let everybody: Vec<_> = (0..world.nodes().len()).collect();
        let mut right = if self.dice.r#gen() { self.some_of(&everybody) } else { everybody };
        right.retain(|id| !left.contains(id));
        (left, right)
    }
}

/// The faults.
impl Storm {
    fn crash_now(&mut self, world: &mut World) {
        let id = self.victim();
        world.crash(id);
        self.undo_later(world, Task::Start(id));
    }

    fn crash_between_actions(&mut self, world: &mut World) {
        let id = self.victim();
        world.crash_after_actions(id, self.any_scale_up_to(64) as usize);
        self.fused.push(id);
    }

    /// Several nodes die at their next write, or at the action after it.
    fn crash_around_a_write(&mut self, world: &mut World) {
        let (at_record, just_after): (bool, bool) = self.dice.r#gen();
        for id in self.some_of(&self.victims.clone()) {
            let mut wrote = false;
            world.crash_before(id, move |action| {
                let writes = match action {
                    Action::Put(..) | Action::Erase(_) | Action::Pin(_) => !at_record,
                    Action::Record(_) | Action::RecordMissed(_) | Action::RecordPage(_) => {
                        at_record
                    }
                    _ => false,
                };
                if just_after { std::mem::replace(&mut wrote, writes) } else { writes }
            });
            self.fused.push(id);
        }
    }

    fn blackout(&mut self, world: &mut World) {
        let after_ms = self.a_while_ms(world);
        for id in self.victims.clone() {
            world.crash(id);
            let straggle_ms = self.any_scale_up_to(world.plan.period_ms);
            self.later(world, after_ms + straggle_ms, Task::Start(id));
        }
    }

    fn lose_disk(&mut self, world: &mut World) {
        let forgetful: Vec<_> = self.old_disks.keys().copied().collect();
        let Some(&id) = forgetful.choose(&mut self.dice) else { return };
        let old = self.old_disks.insert(id, world.node(id).disk.clone()).unwrap_or_default();
        match self.dice.gen_range(0..4) {
            0 => world.restart_on(id, Disk::default()),
            1 | 2 => world.restart_on(id, old),
            _ => {}
        }
    }

    /// Half the time it only takes newer copies.
    fn put_back(&mut self, world: &mut World) {
        let is_restored: bool = self.dice.r#gen();
        for id in self.some_of(&Vec::from_iter(self.snapshots.keys().copied())) {
            let old = self.snapshots.insert(id, snapshot(world, id));
            if let Some((disk, rosters)) = old.filter(|_| is_restored) {
                world.crash(id);
                world.node_mut(id).amendments = rosters;
                world.restart_after(id, Loss::Snapshot, disk);
            }
        }
    }

    fn pause(&mut self, world: &mut World) {
        let id = self.victim();
        world.pause(id);
        self.undo_later(world, Task::Resume(id));
    }

    /// They wake together, for whichever epoch they like, and mostly as far ahead of it as a driver would.
    fn park(&mut self, world: &mut World) {
        let mut witnesses = if self.dice.r#gen() {
            self.victims.clone()
        } else {
            self.some_of(&self.victims.clone())
        };
        witnesses.retain(|&id| world.node(id).role == Role::Witness);
        world.set_parked(&witnesses, true);
        let (first, period_ms) = (world.epoch() + self.dice.gen_range(2..10), world.plan.period_ms);
        let lead_ms =
            if self.dice.r#gen() { 3 * period_ms / 5 } else { self.dice.gen_range(0..period_ms) };
        let after_ms = world.charter.schedule.tick_ms(first) - lead_ms - world.now_ms();
        self.later(world, after_ms, Task::Wake(witnesses));
    }

    fn partition(&mut self, world: &mut World) {
        let (left, right) = self.two_sides(world);
        match self.dice.gen_range(0..4) {
            0 => world.cut(&left, &right),
            1 => world.cut(&right, &left),
            _ => world.partition(&left, &right),
        }
        self.undo_later(world, Task::Mend(left, right));
    }

    fn step_clock(&mut self, world: &mut World) {
        let id = self.victim();
        let step_ms = self.any_scale_up_to(4 * world.plan.period_ms) as i64;
        world.set_clock(id, if self.dice.r#gen() { step_ms } else { -step_ms });
        self.undo_later(world, Task::SetClock(id, 0));
    }

    fn kill_sensor(&mut self, world: &mut World) {
        world.kill_sensor(self.victim(), world.epoch() + self.dice.gen_range(2..5));
    }

    fn degrade_links(&mut self, world: &mut World) {
        let id = self.victim();
        let link = Link {
            loss_ppm: self.dice.gen_range(0..300_000),
            drop_ppm: self.dice.gen_range(0..200_000),
            duplicate_ppm: self.dice.gen_range(0..300_000),
            ..Link::between_ms(0, self.any_scale_up_to(16 * world.plan.delta_ms))
        };
        set_links_of(world, id, link);
        self.undo_later(world, Task::RestoreLinks(id));
    }

    /// Drops or delays some kinds of message between two sides.
    fn censor(&mut self, world: &mut World) {
        let (left, right) = self.two_sides(world);
        let kinds: u64 = self.dice.r#gen::<u64>() & self.dice.r#gen::<u64>();
        let fate =
            if self.dice.r#gen() { Fate::Drop } else { Fate::DelayMs(self.a_while_ms(world)) };
        let until_ms = world.now_ms() + self.dice.gen_range(1..4) * world.plan.period_ms;
        let crosses = move |from, to| left.contains(&from) && right.contains(&to);
        world.intercept_until(until_ms, move |message| {
            let between = crosses(message.from, message.to) || crosses(message.to, message.from);
            let picked = between && kinds.rotate_right(wiretap::kind(&message.bytes)) & 1 == 1;
            if picked { fate } else { Fate::Pass }
        });
    }

    /// Delays each message to or from a victim by a few Δ, or not at all.
    fn scramble(&mut self, world: &mut World) {
        let victims = self.victims.clone();
        let mut dice = Dice::seed_from_u64(self.dice.r#gen());
        let most_ms = self.dice.gen_range(1..8) * world.plan.delta_ms;
        let one_in = self.dice.gen_range(1..8);
        world.intercept_until(world.now_ms() + 2 * world.plan.period_ms, move |message| {
            let touched = victims.contains(&message.from) || victims.contains(&message.to);
            match touched && dice.gen_ratio(1, one_in) {
                true => Fate::DelayMs(dice.gen_range(0..most_ms)),
                false => Fate::Pass,
            }
        });
    }

    /// Holds all that some victims send or are sent, until a moment in the next epoch's first two seconds.
    fn stall_radios(&mut self, world: &mut World) {
        let mut stalled = self.some_of(&self.victims.clone());
        stalled.retain(|&id| world.node(id).role == Role::Station);
        let tick_ms = world.charter.schedule.deadline_ms(world.epoch());
        let until_ms = tick_ms + self.dice.gen_range(0..=2000);
        let from_ms = until_ms - self.dice.gen_range(100..=2000);
        world.stall(&stalled, from_ms..until_ms);
    }

    /// A client asks for an epoch: a past one, or one that is still open or yet to come.
    fn ask_for_history(&mut self, world: &mut World) {
        world.ask(self.victim(), world.epoch() + 2 - self.any_scale_up_to(32));
    }
}

fn set_links_of(world: &mut World, id: NodeId, link: Link) {
    for other in 0..world.nodes().len() {
        world.set_link(id, other, link);
        world.set_link(other, id, link);
    }
}
