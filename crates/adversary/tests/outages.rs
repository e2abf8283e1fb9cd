//! Only a fault that the script injected puts a station out, and only the station that it struck.
//!
//! The victim runs the product with a planted weakness, which stands for whatever liars might do to
//! a flawed protocol. So these tests ask nothing of the real one but that it signs.
#![cfg(test)]

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::sim::{Fate, Lie, Link, NodeId, Plan, Promise, World};
use basin_protocol::{Action, Event, Lane, Ledger, Machine, Station, Status, Witness};
use basin_reading::{Epoch, NodeKey};

/// Every honest station is needed once the liars fall silent.
const STATIONS: usize = 6;
const VICTIM: NodeId = 0;
const LIARS: [NodeId; 2] = [4, 5];
const A_WITNESS: NodeId = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Weakness {
    /// It sends nothing, and says that it has not caught up.
    Stripped,
    /// It sends nothing, and says that all is well.
    Mute,
    /// It never reads its gauge.
    Idle,
    /// At every tick it first sends a liar so much that its uplink is full for the epoch.
    Choked(NodeKey),
}

type Switch = Rc<Cell<Option<(NodeKey, Weakness)>>>;

struct Flawed {
    station: Station,
    me: NodeKey,
    switch: Switch,
}

impl Flawed {
    fn weakness(&self) -> Option<Weakness> {
        self.switch.get().and_then(|(victim, weakness)| (victim == self.me).then_some(weakness))
    }
}

impl Machine for Flawed {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let is_tick = matches!(event, Event::Sample { .. });
        let mut actions = self.station.handle(now_ms, event, ledger);
        match self.weakness() {
            Some(Weakness::Stripped | Weakness::Mute) => {
                actions.retain(|it| !matches!(it, Action::Send { .. }));
            }
            Some(Weakness::Idle) => actions.retain(|it| !matches!(it, Action::Sample(_))),
            Some(Weakness::Choked(liar)) if is_tick => {
                let (to, bytes) = (vec![liar], vec![0; 50_000].into());
                actions.splice(..0, vec![Action::Send { to, bytes, lane: Lane::Urgent }; 64]);
            }
            _ => {}
        }
        actions
    }

    fn wake_at_ms(&self) -> u64 {
        self.station.wake_at_ms()
    }

    fn status(&self) -> Status {
        let mut status = self.station.status();
        status.caught_up &= self.weakness() != Some(Weakness::Stripped);
        status
    }
}

struct Scene {
    world: World,
    switch: Switch,
}

impl Scene {
    /// The liars run the honest code, and have only just helped to make the key.
    fn new() -> Self {
        let (switch, link) = (Switch::default(), Link { uplink_kbit_s: 5000, ..Link::LOCAL });
        let shared = switch.clone();
        let mut world = World::running(
            Plan::of(STATIONS, 4).link(link),
            Rc::new(move |setup| {
                let (me, switch) = (setup.identity.key(), shared.clone());
                Box::new(Flawed { station: Station::new(setup), me, switch })
            }),
            Rc::new(|setup| Box::new(Witness::new(setup))),
        );
        world.enlist(&LIARS, Lie::Twins);
        assert!(world.run_until_signing());
        world.run_epochs(0);
        Self { world, switch }
    }

    fn weaken(&self, weakness: Weakness) {
        self.switch.set(Some((self.world.node(VICTIM).member.key, weakness)));
    }

    /// The liars withhold everything, and no epoch is on time.
    fn strike(&mut self, weakness: Weakness, count: u64) -> Range<Epoch> {
        self.weaken(weakness);
        self.world.intercept(|it| if LIARS.contains(&it.from) { Fate::Drop } else { Fate::Pass });
        let epochs = self.world.run_epochs(count);
        assert_eq!(self.world.latencies(epochs.clone()).missed, count, "{weakness:?}");
        epochs
    }

    fn reported_late(&self) -> Vec<Epoch> {
        let breaches = self.world.breaches().into_iter();
        breaches.filter(|it| it.promise == Promise::OnTime).map(|it| it.epoch).collect()
    }
}

#[test]
fn every_epoch_that_liars_make_late_is_reported() {
    let liar = Scene::new().world.node(LIARS[0]).member.key;
    for weakness in [Weakness::Stripped, Weakness::Mute, Weakness::Idle, Weakness::Choked(liar)] {
        let mut scene = Scene::new();
        let epochs = scene.strike(weakness, 20);
        assert_eq!(scene.reported_late(), Vec::from_iter(epochs), "{weakness:?}");
    }
}

#[test]
fn a_fault_elsewhere_does_not_put_a_stripped_station_out() {
    let faults: [fn(&mut World); 3] = [
        |world| world.restart(A_WITNESS),
        |world| world.restart(LIARS[0]),
        |world| world.partition(&[VICTIM], &LIARS),
    ];
    for fault in faults {
        let mut scene = Scene::new();
        fault(&mut scene.world);
        let epochs = scene.strike(Weakness::Stripped, 6);
        assert_eq!(scene.reported_late(), Vec::from_iter(epochs));
    }
}

#[test]
fn a_fault_of_its_own_keeps_a_station_out_until_its_repair_is_overdue() {
    let mut scene = Scene::new();
    scene.world.restart(VICTIM);
    let epochs = scene.strike(Weakness::Stripped, 20);
    // The restart's own epoch, two of grace, and a minute.
    assert_eq!(scene.reported_late(), Vec::from_iter(epochs.skip(1 + 2 + 12)));
}

#[test]
fn a_fault_from_before_its_last_share_does_not_put_a_stripped_station_out() {
    let mut scene = Scene::new();
    scene.world.restart(VICTIM);
    scene.world.run_epochs(2);
    let incoming = scene.world.add_node(scene.world.node(1).role);
    assert!(scene.world.swap(1, incoming, 20_000).is_some());
    scene.world.run_epochs(3);
    let epochs = scene.strike(Weakness::Stripped, 3);
    assert_eq!(scene.reported_late(), Vec::from_iter(epochs));
}

#[test]
fn a_dead_sensor_puts_a_station_out_for_as_long_as_it_is_dead() {
    let mut scene = Scene::new();
    scene.world.kill_sensor(VICTIM, scene.world.epoch() + 2);
    let epochs = scene.strike(Weakness::Idle, 5);
    assert_eq!(scene.reported_late(), Vec::from_iter(epochs.skip(2)));
}

#[test]
fn a_reach_that_signs_only_with_the_liars_help_is_found_out_when_they_leave() {
    assert_eq!(Scene::new().world.end_without_liars(), []);

    let mut scene = Scene::new();
    scene.weaken(Weakness::Mute);
    assert_eq!(scene.world.heal_and_judge(), []);
    let breaches = scene.world.end_without_liars();
    assert!(breaches.iter().any(|it| it.promise == Promise::Recovery), "{breaches:?}");
}
