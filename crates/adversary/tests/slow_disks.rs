//! What waits for a disk (D1), and the reservation that saves a station a sync (A1).
#![cfg(test)]

use std::collections::BTreeSet;

use basin_adversary::sim::{NodeId, Plan, World};
use basin_protocol::durability::Needs;
use basin_protocol::machine::Label;
use basin_protocol::signing::Topic;
use basin_protocol::time::{AHEAD_LABEL, RESERVATION_LABEL};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_protocol::{consensus, saved};
use basin_reading::Epoch;

const STATION: NodeId = 5;

#[test]
fn d1_only_votes_and_reports_wait_for_a_disk() {
    let mut world = World::signing(Plan::of(7, 4));
    let sent = world.tap(|letter, message| {
        let (kind, needed) = match message {
            Message::ToWitness(ToWitness::Report { .. }) => ("report", Some("reported-")),
            Message::ToWitness(ToWitness::Choosing { .. }) => ("bid", None),
            Message::ToWitness(ToWitness::Echo(_)) if letter.lane == basin_protocol::Lane::Once => {
                ("echo that begins no wait", Some("permit-"))
            }
            Message::ToWitness(ToWitness::Echo(_)) => ("echo", None),
            Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(..))) => {
                ("precommit", Some("lock-epochs-"))
            }
            Message::ToStation(ToStation::Signing { call, .. })
                if matches!(call.topic, Topic::Reading(_)) =>
            {
                ("call", Some("lock-epochs-"))
            }
            Message::ToWitness(ToWitness::Signing(_)) => ("share", Some("permit-")),
            _ => return None,
        };
        let needs = Needs::of(&letter.bytes, letter.lane);
        let names = saved::KINDS.iter().map(|(name, _)| *name);
        let names =
            Vec::from_iter(names.filter(|name| needed.is_some_and(|it| name.starts_with(it))));
        assert_eq!(needs == Needs::Nothing, names.is_empty(), "a {kind} needs {needs:?}");
        assert!(names.iter().all(|name| needs.includes(&Label((*name).into()))), "{kind}");
        Some(kind)
    });
    world.run_epochs(3);
    // No permit is unanimous now, so the stations must wait.
    world.crash(7);
    world.run_epochs(1);
    assert_eq!(BTreeSet::from_iter(sent.take()).len(), 7);
}

/// The epoch and the level of each different report that the station makes meanwhile.
fn reports_during(world: &mut World, scene: impl FnOnce(&mut World)) -> Vec<(Epoch, i32)> {
    let reports = world.tap(|letter, message| match message {
        Message::ToWitness(ToWitness::Report { epoch, report, .. }) if letter.from == STATION => {
            Some((epoch, report.level_mm))
        }
        _ => None,
    });
    scene(world);
    Vec::from_iter(BTreeSet::from_iter(reports.take()))
}

#[test]
fn a1_a_healthy_station_saves_no_epoch_by_itself() {
    let mut world = World::signing(Plan::of(7, 4));
    let [before, after] = [2, 4].map(|epochs| {
        world.run_epochs(epochs);
        let values = &world.node(STATION).disk.values;
        [AHEAD_LABEL, RESERVATION_LABEL].map(|it| values.get(&Label(it.into())).cloned())
    });
    assert!(before[0] == after[0] && before[1] != after[1]);
}

#[test]
fn a1_a_quick_restart_costs_no_report_though_the_next_epoch_was_reserved() {
    let mut world = World::signing(Plan::of(7, 4));
    let open = world.run_epochs(2).end;
    world.run_for_ms(2000);
    world.restart(STATION);
    let reports = reports_during(&mut world, |world| world.run_for_ms(5000));
    assert_eq!(Vec::from_iter(reports.iter().map(|it| it.0)), [open + 1]);
}
