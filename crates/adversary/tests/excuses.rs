//! Each thing that the judge excuses does come about, and a fault right beside it is still found.
#![cfg(test)]

use std::cell::RefCell;
use std::rc::Rc;

use basin_adversary::sim::{Disk, Fate, NodeId, Plan, Program, Promise, Role, World};
use basin_protocol::motion::Topic;
use basin_protocol::statement::Statement;
use basin_protocol::wire::{Answer, Claims, Message, Window};
use basin_protocol::{Action, Event, Ledger, Machine, Setup, Station, Status, Witness};
use basin_reading::{Epoch, NodeKey, Outcome};

const STATIONS: usize = 6;
const LIARS: [NodeId; 2] = [4, 5];
const WITNESSES: [NodeId; 4] = [6, 7, 8, 9];
const SWAP_MS: u64 = 60_000;

/// Says which actions a node leaves undone. Unlike a fault of the network, that excuses nothing.
type Bug = Box<dyn Fn(NodeKey, u64, &Action) -> bool>;

struct Buggy {
    machine: Box<dyn Machine>,
    me: NodeKey,
    bugs: Rc<RefCell<Vec<Bug>>>,
}

impl Machine for Buggy {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let mut actions = self.machine.handle(now_ms, event, ledger);
        actions.retain(|action| !self.bugs.borrow().iter().any(|it| it(self.me, now_ms, action)));
        actions
    }

    fn wake_at_ms(&self) -> u64 {
        self.machine.wake_at_ms()
    }

    fn status(&self) -> Status {
        self.machine.status()
    }
}

/// A reach whose liars run the honest code, but for what the test takes from them.
struct Trial {
    world: World,
    bugs: Rc<RefCell<Vec<Bug>>>,
}

impl Trial {
    fn new(liars: &[NodeId]) -> Self {
        let bugs = Rc::new(RefCell::new(Vec::new()));
        let buggy = |build: fn(Setup) -> Box<dyn Machine>| -> Program {
            let bugs = bugs.clone();
            Rc::new(move |setup| {
                let me = setup.identity.key();
                Box::new(Buggy { machine: build(setup), me, bugs: bugs.clone() })
            })
        };
        let mut world = World::running(
            Plan::of(STATIONS, WITNESSES.len()),
            buggy(|setup| Box::new(Station::new(setup))),
            buggy(|setup| Box::new(Witness::new(setup))),
        );
        liars.iter().for_each(|&id| world.node_mut(id).honest = false);
        Self { world, bugs }
    }

    fn signing(liars: &[NodeId]) -> Self {
        let mut trial = Self::new(liars);
        assert!(trial.world.run_until_signing());
        trial.world.run_epochs(3);
        trial
    }

    /// For so long, these nodes leave undone what `picks` picks.
    fn omit(&mut self, ids: &[NodeId], for_ms: u64, picks: impl Fn(&Action) -> bool + 'static) {
        let keys: Vec<_> = ids.iter().map(|&id| self.world.node(id).member.key).collect();
        let until_ms = self.world.now_ms().saturating_add(for_ms);
        let bug =
            move |me, now_ms, it: &Action| keys.contains(&me) && now_ms < until_ms && picks(it);
        self.bugs.borrow_mut().push(Box::new(bug));
    }

    fn withhold(&mut self, ids: &[NodeId], for_ms: u64, picks: impl Fn(Message) -> bool + 'static) {
        self.omit(ids, for_ms, move |action| match action {
            Action::Send { bytes, .. } => Message::decode(bytes).is_ok_and(&picks),
            _ => false,
        });
    }

    fn swap(&mut self, outgoing: NodeId) -> NodeId {
        let incoming = self.world.add_node(self.world.node(outgoing).role);
        assert!(self.world.swap(outgoing, incoming, SWAP_MS).is_some());
        incoming
    }

    fn broken(&mut self) -> Vec<Promise> {
        let breaches = self.world.heal_and_judge();
        breaches.iter().for_each(|breach| println!("{breach}"));
        let mut promises: Vec<_> = breaches.into_iter().map(|breach| breach.promise).collect();
        promises.dedup();
        promises
    }
}

fn signs(topic: Topic) -> impl Fn(Message) -> bool {
    move |message| matches!(message, Message::Signing(hearing, _) if hearing.slot.topic == topic)
}

fn records(epoch: Epoch) -> impl Fn(&Action) -> bool {
    move |action| matches!(action, Action::Record(all) if all.iter().any(|it| it.0 == epoch))
}

/// Three lying witnesses stamp an epoch for all but station 0, and `close` it for that one. The
/// liars will not sign it. Then two of those witnesses are replaced.
fn strand_a_permit(close: bool, plant: impl Fn(&mut Trial, Epoch)) -> (Trial, Epoch) {
    let mut trial = Trial::signing(&[&LIARS, &WITNESSES[..3]].concat());
    let (epoch, period_ms) = (trial.world.epoch(), trial.world.plan.period_ms);
    plant(&mut trial, epoch);
    trial.withhold(&LIARS, u64::MAX, signs(Topic::Reading));
    let world = &mut trial.world;
    world.intercept_until(world.now_ms() + 2 * period_ms, |letter| match letter.to {
        0 => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_for_ms(period_ms + 1);
    let (window, bit) = (Window::of(epoch), Window::bit(epoch));
    for &id in WITNESSES[..3].iter().filter(|_| close) {
        let closed = Statement::closed(window, bit, world.roster().unwrap());
        let closing = Some(world.node(id).identity.sign(&closed.bytes(world.charter.reach)));
        let claims = Claims { refused: bit, clear: bit, closing, ..Claims::default() };
        let answer = Answer { window, claims, readings: Vec::new() };
        world.inject(id, 0, Message::Answer(answer).encode());
    }
    world.run_epochs(3);
    WITNESSES[..2].iter().for_each(|&id| _ = trial.swap(id));
    (trial, epoch)
}

#[test]
fn a_permit_that_lying_witnesses_have_stranded_must_be_kept() {
    let (mut trial, epoch) = strand_a_permit(true, |_, _| ());
    assert_eq!(trial.broken(), []);
    let outcomes = [0, 1, 2, 3].map(|id| trial.world.node(id).outcome(epoch));
    assert_eq!(outcomes, [Some(Outcome::Missed), None, None, None]);

    let saves_it =
        |it: &Action| matches!(it, Action::Put(label, _) if label.0.starts_with("permit"));
    let (mut trial, _) = strand_a_permit(true, |trial, _| trial.omit(&[1], u64::MAX, saves_it));
    assert_eq!(trial.broken(), [Promise::Recovery]);
}

#[test]
fn any_other_epoch_of_lying_witnesses_must_be_settled_once_they_are_replaced() {
    assert_eq!(strand_a_permit(false, |_, _| ()).0.broken(), []);
    let (mut trial, _) =
        strand_a_permit(false, |it, epoch| it.omit(&[1], u64::MAX, records(epoch)));
    assert_eq!(trial.broken(), [Promise::Recovery]);
}

/// Two of the witnesses lie, and one of them is swapped. Their stamps for the successor come so
/// long after the tick from which it is dated. Returns that tick's epoch.
fn delay_a_successor(trial: &mut Trial, late_ms: u64) -> Epoch {
    let world = &mut trial.world;
    let incoming = world.add_node(Role::Witness);
    let epoch = world.run_epochs(3).end + 1;
    let until_ms = world.charter.schedule.tick_ms(epoch) + late_ms;
    world.intercept_until(until_ms, move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Stamp { motion, .. })
            if motion.successor().is_some() && WITNESSES[..2].contains(&letter.from) =>
        {
            Fate::DelayMs(until_ms - letter.sent_ms)
        }
        _ => Fate::Pass,
    });
    assert!(world.swap(WITNESSES[0], incoming, SWAP_MS).is_some());
    assert_eq!(world.roster().unwrap().from_epoch, epoch);
    epoch
}

#[test]
fn an_epoch_is_owed_on_time_as_soon_as_lying_witnesses_have_stamped_its_roster() {
    let mut missed = 0;
    for late_ms in (0..15_000).step_by(1000).chain([4900, 4990, 9900, 9990]) {
        let mut trial = Trial::signing(&WITNESSES[..2]);
        let first = delay_a_successor(&mut trial, late_ms);
        assert_eq!(trial.broken(), [], "stamped {late_ms} ms late");
        let owed = |epoch| trial.world.cell(epoch).unwrap().prompt_stations.is_some();
        let stamped_in = first + late_ms / trial.world.plan.period_ms;
        assert!(!owed(stamped_in) && owed(stamped_in + 1), "stamped {late_ms} ms late");
        if late_ms % trial.world.plan.period_ms <= 4000 {
            let latencies = trial.world.latencies(stamped_in..stamped_in + 1);
            assert_eq!(latencies.missed, 0, "stamped {late_ms} ms late, with a second to spare");
        }
        missed += trial.world.latencies(first..first + 3).missed;
    }
    assert!(missed > 0, "they must hold the reach up");
}

#[test]
fn lying_witnesses_that_have_stamped_do_not_excuse_stations_that_are_slow_to_sign() {
    let mut trial = Trial::signing(&WITNESSES[..2]);
    let stalled_ms = 6 * trial.world.plan.period_ms;
    trial.withhold(&[0, 1, 2], stalled_ms, signs(Topic::Succession(1)));
    delay_a_successor(&mut trial, 4000);
    assert_eq!(trial.broken(), [Promise::OnTime]);
}

fn is_ceremony(message: Message) -> bool {
    matches!(message, Message::Keeper(_))
}

/// The key is made while station 0 is down, which leaves the honest a bare quorum of shares. The
/// one liar then signs and deals nothing.
fn found_a_bare_quorum() -> Trial {
    let mut trial = Trial::new(&LIARS[..1]);
    trial.world.crash(0);
    assert!(trial.world.run_until_signing());
    trial
        .withhold(&LIARS[..1], u64::MAX, |it| signs(Topic::Reading)(it.clone()) || is_ceremony(it));
    trial
}

#[test]
fn a_reach_whose_only_quorum_is_lost_with_a_disk_must_still_settle_what_it_can() {
    for is_planted in [false, true] {
        let mut trial = found_a_bare_quorum();
        let signed = trial.world.epoch();
        trial.world.run_epochs(1);
        trial.world.restart_on(1, Disk::default());
        trial.omit(&[1][..usize::from(is_planted)], u64::MAX, records(signed));
        assert_eq!(trial.broken(), [Promise::Recovery][..usize::from(is_planted)]);
        assert!(!trial.world.node(1).takes_part(), "no share can be dealt");
    }
}

#[test]
fn a_lost_disk_does_not_excuse_a_repair_that_was_overdue() {
    for follows_a_fault in [false, true] {
        let mut trial = found_a_bare_quorum();
        trial.withhold(&[0], u64::MAX, is_ceremony);
        trial.world.start(0);
        trial.world.run_epochs(16);
        if follows_a_fault {
            trial.world.run_epochs(1);
            trial.world.restart(WITNESSES[0]);
            trial.world.run_epochs(1);
        }
        trial.world.restart_on(1, Disk::default());
        assert!(trial.broken().contains(&Promise::Recovery), "after a fault: {follows_a_fault}");
    }
}

#[test]
fn a_witness_that_loses_its_disk_does_not_excuse_a_key_that_missed_a_station_for_no_reason() {
    let mut trial = Trial::new(&LIARS);
    trial.withhold(&[0], u64::MAX, is_ceremony);
    assert!(trial.world.run_until_signing());
    trial.withhold(&LIARS, u64::MAX, is_ceremony);
    trial.world.run_epochs(1);
    trial.world.restart_on(WITNESSES[0], Disk::default());
    assert!(trial.broken().contains(&Promise::Recovery));
}

/// So many honest witnesses stamp an epoch, and so many others then restart. The lying one stamps
/// nothing, and unless it `answers`, says nothing at all.
fn split_the_witnesses(stamps: usize, restarts: usize, answers: bool) -> (Trial, Epoch) {
    let [liar, honest @ ..] = WITNESSES;
    let mut trial = Trial::signing(&[liar]);
    let (epoch, world) = (trial.world.epoch(), &mut trial.world);
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { .. }) if !honest[..stamps].contains(&letter.to) => Fate::Drop,
        _ => Fate::Pass,
    });
    if !answers {
        let me = world.node(liar).member.key;
        let bugs = Rc::new(RefCell::new(vec![Box::new(|_, _, it: &Action| {
            matches!(it, Action::Send { .. })
        }) as Bug]));
        let mute = move |setup| -> Box<dyn Machine> {
            Box::new(Buggy { machine: Box::new(Witness::new(setup)), me, bugs: bugs.clone() })
        };
        world.corrupt(liar, Rc::new(mute));
    }
    world.run_for_ms(world.plan.period_ms / 2);
    honest[stamps..][..restarts].iter().for_each(|&id| world.restart(id));
    (trial, epoch)
}

/// Whether the epoch is unknown a minute later.
fn hangs((mut trial, epoch): (Trial, Epoch)) -> bool {
    trial.world.heal();
    trial.world.run_epochs(12);
    let hangs = trial.world.node(0).outcome(epoch).is_none();
    assert_eq!(trial.broken(), []);
    assert_eq!(trial.world.node(0).outcome(epoch), Some(Outcome::Missed));
    hangs
}

#[test]
fn an_epoch_hangs_only_while_a_silent_witness_decides_it() {
    assert!(hangs(split_the_witnesses(2, 0, false)));
    assert!(hangs(split_the_witnesses(1, 1, false)));
    assert!(!hangs(split_the_witnesses(2, 0, true)));
    assert!(!hangs(split_the_witnesses(1, 0, false)));
    assert!(!hangs(split_the_witnesses(0, 3, false)));
}

#[test]
fn a_silent_witness_excuses_no_other_delay_and_none_once_it_answers() {
    let too_long_ms = 40_000;
    for (stamps, restarts, answers, for_ms) in [
        (2, 0, true, too_long_ms),
        (1, 0, false, too_long_ms),
        (0, 3, false, too_long_ms),
        (2, 0, false, u64::MAX),
    ] {
        let (mut trial, epoch) = split_the_witnesses(stamps, restarts, answers);
        trial.omit(&Vec::from_iter(0..trial.world.nodes().len()), for_ms, records(epoch));
        assert_eq!(trial.broken(), [Promise::Recovery], "{stamps} stamps, {restarts} restarts");
    }
}

#[test]
fn a_witness_that_restarts_when_an_epoch_is_overdue_does_not_excuse_it() {
    let (mut trial, epoch) = split_the_witnesses(1, 0, false);
    trial.omit(&Vec::from_iter(0..trial.world.nodes().len()), 90_000, records(epoch));
    trial.world.heal_network();
    trial.world.run_epochs(9);
    trial.world.restart(WITNESSES[3]);
    assert_eq!(trial.broken(), [Promise::Recovery]);
}

/// The lying witness has stamped with two honest ones, and shows it to all who ask after healing.
#[test]
fn a_lying_witness_that_shows_its_stamp_is_not_silent() {
    for is_planted in [false, true] {
        let mut trial = Trial::signing(&WITNESSES[..1]);
        let epoch = trial.world.epoch();
        let shows_a_permit = move |message| match message {
            Message::Signing(hearing, _) => hearing.slot.epoch == epoch,
            Message::Permit(permit) => permit.resolution.motion.epoch == epoch,
            _ => false,
        };
        let stations = Vec::from_iter(0..STATIONS * usize::from(is_planted));
        trial.withhold(&stations, 45_000, shows_a_permit);
        trial.world.intercept(|letter| match Message::decode(&letter.bytes) {
            Ok(Message::Decide { .. }) if letter.to == WITNESSES[3] => Fate::Drop,
            Ok(Message::Stamp { .. }) if letter.from == WITNESSES[0] => Fate::Drop,
            _ => Fate::Pass,
        });
        trial.world.run_for_ms(trial.world.plan.period_ms / 2);
        assert_eq!(trial.broken(), [Promise::Recovery][..usize::from(is_planted)]);
    }
}

/// Station 0 is slow during a ceremony, which the liars complete without it. They sign nothing, so
/// the successor is signed only after the tick. All the honest still hold their old shares.
#[test]
fn a_late_successor_whose_share_a_station_lacks_is_no_excuse() {
    for later_epochs in 0..STATIONS as u64 {
        let mut trial = Trial::signing(&LIARS);
        trial.withhold(&LIARS, u64::MAX, |message| matches!(message, Message::Signing(..)));
        let world = &mut trial.world;
        let epoch = world.run_epochs(later_epochs).end + 1;
        let tick_ms = world.charter.schedule.tick_ms(epoch);
        world.intercept_until(tick_ms - 100, |letter| match letter.from {
            0 => Fate::DelayMs(1000),
            _ => Fate::Pass,
        });
        world.restart_on(LIARS[0], Disk::default());
        world.run_to_ms(tick_ms);
        assert_eq!(world.generation(), 1);
        world.run_for_ms(world.plan.period_ms / 4);
        assert_eq!(world.roster().map(|it| (it.generation, it.from_epoch)), Some((2, epoch)));
        assert!(!world.node(0).takes_part());
        assert!(world.cell(epoch).unwrap().prompt_stations.is_some());
        assert_eq!(trial.broken(), []);
    }
}
