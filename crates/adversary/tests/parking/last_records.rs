//! A cut-off station's crest arrives under its true date, whatever has become of its seat, of its reach and of
//! its clock, and though the reach is served only in turns (A9, L2, O16).

use std::cell::RefCell;

use basin_protocol::Action;
use basin_protocol::roster::Change;

use super::*;

const STATION: NodeId = 0;
const POWER_CUT_MS: i64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Clock {
    Right,
    /// Until a while after the link is back.
    Slow,
    /// It jumps after the crest, and stays wrong.
    Ahead,
    SlowAndThenAhead,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Served {
    Always,
    /// The station is cut off while the reach is parked.
    NotAtTheCut,
    /// From then on too, two epochs in six.
    InTurns,
}

fn check(is_swapped: bool, is_closed: bool, clock: Clock, served: Served) {
    let mut world = World::signing(Plan::of(6, 5));
    let (witnesses, dates) = (world.founding_witnesses(), Rc::new(RefCell::new(Vec::new())));
    for (id, sink) in witnesses.iter().map(|id| (*id, dates.clone())) {
        world.crash_before(id, move |action| {
            if let Action::LateReports(reports) = action {
                let crests = reports.iter().filter(|(_, report)| report.level_mm == 7000);
                sink.borrow_mut().extend(crests.map(|(epoch, _)| *epoch));
            }
            false
        });
    }
    let is_slow = matches!(clock, Clock::Slow | Clock::SlowAndThenAhead);
    world.run_epochs(3);
    if served != Served::Always {
        park(&mut world, &witnesses);
    }
    world.partition(&[STATION], &witnesses);
    if served != Served::Always {
        wake(&mut world, &witnesses);
    }
    // A restart would end the notices, so the right clock goes without one.
    if is_slow || (clock == Clock::Ahead && served == Served::Always) {
        world.crash(STATION);
        world.run_for_ms(POWER_CUT_MS as u64);
        world.set_clock(STATION, if is_slow { -POWER_CUT_MS } else { 0 });
        world.start(STATION);
    }
    world.run_epochs(14);
    set_gauges(&mut world, 0..1, 7000);
    let crest = world.run_epochs(1).start;
    set_gauges(&mut world, 0..1, 1000);
    world.run_epochs(14);
    if is_swapped {
        let heir = world.add_node(Role::Station);
        assert!(world.swap(STATION, heir, 120_000).is_some());
        assert!(world.retire_without(&[STATION], 120_000));
    }
    if is_closed {
        world.order_changes(vec![Change::Close]);
        world.await_enactment();
    }
    if served == Served::InTurns {
        world.run_epochs(if is_closed { 12 } else { 0 });
        park(&mut world, &witnesses);
    }
    let pass = |world: &mut World, turns| {
        for _ in 0..turns {
            if served == Served::InTurns {
                world.run_epochs(3);
                wake(world, &witnesses);
                world.run_epochs(1);
                park(world, &witnesses);
            } else {
                world.run_epochs(6);
            }
        }
    };
    pass(&mut world, 16);
    if matches!(clock, Clock::Ahead | Clock::SlowAndThenAhead) {
        world.set_clock(STATION, 3_600_000);
    }
    world.mend(&[STATION], &witnesses);
    pass(&mut world, 4);
    if clock == Clock::Slow {
        world.set_clock(STATION, 0);
    }
    pass(&mut world, 12);
    let (dates, case) = (dates.borrow(), (clock, served));
    assert!(dates.len() >= 3, "the crest is lost in {case:?}");
    assert!(dates.iter().all(|it| it.abs_diff(crest) <= 1), "{dates:?} for {crest} in {case:?}");
    assert!(!world.node(STATION).is_up(), "it keeps its identity in {case:?}");
}

fn check_all(is_swapped: bool, is_closed: bool) {
    for served in [Served::Always, Served::NotAtTheCut, Served::InTurns] {
        for clock in [Clock::Right, Clock::Slow, Clock::Ahead, Clock::SlowAndThenAhead] {
            check(is_swapped, is_closed, clock, served);
        }
    }
}

#[test]
fn a9_a_crest_arrives_after_a_swap() {
    check_all(true, false);
}

#[test]
fn a9_a_crest_arrives_after_a_closing() {
    check_all(false, true);
}

#[test]
fn a9_a_crest_arrives_after_a_swap_and_a_closing() {
    check_all(true, true);
}
