//! A station that was swapped out in an outage still gives its record.

use basin_protocol::roster::Change;

use super::*;

#[test]
fn a_station_that_was_swapped_out_in_an_outage_gives_its_record_before_it_leaves() {
    for is_retired in [false, true] {
        let mut world = World::signing(Plan::of(6, 5));
        let (_signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
        cut_off(&mut world);
        flood(&mut world);
        let heir = world.add_node(Role::Station);
        assert!(world.swap(STATION, heir, 120_000).is_some());
        assert!(!is_retired || world.retire_without(&[STATION], 120_000));
        world.run_epochs(2 * MINUTE_EPOCHS);
        reconnect(&mut world);
        world.run_epochs(40);
        assert!(stored.borrow().len() >= 3, "the crest is lost, if retired: {is_retired}");
        assert!(!world.node(STATION).is_up(), "it keeps its identity");
    }
}

/// It has erased its share, and no witness has taken its record.
fn a_leaver_with_a_crest() -> (World, Rc<Cell<bool>>) {
    let mut world = World::new(Plan { period_ms: 600_000, ..Plan::of(6, 5) });
    world.run_epochs(6);
    cut_off(&mut world);
    world.set_gauge(STATION, |_| Some(7000));
    world.run_epochs(4);
    let heir = world.add_node(Role::Station);
    assert!(world.swap(STATION, heir, DAY_MS).is_some());
    assert!(world.retire_without(&[STATION], DAY_MS));
    let is_deaf = Rc::new(Cell::new(true));
    let deaf = is_deaf.clone();
    world.lose(move |_, message| deaf.get() && matches!(message, Message::LateReports(_)));
    reconnect(&mut world);
    world.run_epochs(20);
    assert!(world.node(STATION).is_up() && !world.holds_share(STATION));
    (1..world.nodes().len()).for_each(|id| world.crash(id));
    (world, is_deaf)
}

#[test]
fn a_leaver_whose_record_nobody_takes_erases_its_share_at_once() {
    let mut world = World::signing(Plan::of(6, 5));
    cut_off(&mut world);
    world.run_epochs(2 * MINUTE_EPOCHS);
    let heir = world.add_node(Role::Station);
    assert!(world.swap(STATION, heir, 120_000).is_some());
    assert!(world.retire_without(&[STATION], 120_000));
    world.lose(|_, message| matches!(message, Message::LateReports(_)));
    reconnect(&mut world);
    world.run_epochs(20);
    assert!(world.node(STATION).is_up() && !world.holds_share(STATION));
}

#[test]
fn a_leaver_whose_record_nobody_takes_erases_its_identity_after_60_days() {
    let (mut world, _) = a_leaver_with_a_crest();
    world.run_for_ms(59 * DAY_MS);
    assert!(world.node(STATION).is_up(), "it gives up its record early");
    assert!(world.run_until(DAY_MS, |it| !it.node(STATION).is_up()));
}

#[test]
fn a_leaver_gives_its_record_to_witnesses_that_were_away_for_days() {
    let (mut world, is_deaf) = a_leaver_with_a_crest();
    world.run_for_ms(3 * DAY_MS);
    is_deaf.set(false);
    (1..world.nodes().len()).for_each(|id| world.start(id));
    let stored = watch_the_crest(&mut world);
    world.run_epochs(20);
    assert!(stored.borrow().len() >= 3, "the crest is lost");
    assert!(!world.node(STATION).is_up(), "it keeps its identity");
}

#[test]
fn a_leaver_whose_clock_stays_slow_dates_its_record_by_the_witnesses() {
    let mut world = World::signing(Plan::of(6, 5));
    let (_signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    cut_off(&mut world);
    world.crash(STATION);
    world.run_for_ms(100_000);
    world.set_clock(STATION, -100_000);
    world.start(STATION);
    let crest = flood(&mut world);
    let heir = world.add_node(Role::Station);
    assert!(world.swap(STATION, heir, 120_000).is_some());
    assert!(world.retire_without(&[STATION], 120_000));
    world.run_epochs(3 * MINUTE_EPOCHS);
    reconnect(&mut world);
    world.run_epochs(40);
    let dates = Vec::from_iter(stored.borrow().values().copied());
    assert!(dates.len() >= 3 && dates.iter().all(|it| it.abs_diff(crest) <= 1), "{dates:?}");
}

/// The station starts in the outage, and nobody ever sets its clock. Returns whether its crest arrives.
fn gives_its_crest(
    is_closed: bool,
    slow_ms: u64,
    later_epochs: u64,
    witnesses_gone: usize,
) -> bool {
    let mut world = World::signing(Plan::of(6, 5));
    let (_signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    cut_off(&mut world);
    world.crash(STATION);
    world.run_for_ms(100_000);
    world.set_clock(STATION, -(slow_ms.min(world.now_ms() - 60_000) as i64));
    world.start(STATION);
    let crest = short_flood(&mut world);
    if is_closed {
        world.order_changes(vec![Change::Close]);
        world.await_enactment();
    } else {
        let heir = world.add_node(Role::Station);
        assert!(world.swap(STATION, heir, 120_000).is_some());
        assert!(world.retire_without(&[STATION], 120_000));
    }
    world.run_epochs(later_epochs);
    world.founding_witnesses()[..witnesses_gone].iter().for_each(|id| world.crash(*id));
    reconnect(&mut world);
    world.run_epochs(40);
    let dates = Vec::from_iter(stored.borrow().values().copied());
    assert!(dates.iter().all(|it| it.abs_diff(crest) <= 1), "{dates:?} for {crest}");
    dates.len() >= 3
}

fn check_slow_clocks(is_closed: bool) {
    // The clock shows a time after the seat, before the crest, or in 1970.
    let clocks = [(0, 110), (100_000, 150), (3_600_000, 110), (u64::MAX, 110)];
    let cases =
        clocks.into_iter().flat_map(|(slow_ms, later)| [0, 2].map(|it| (slow_ms, later, it)));
    let lost = Vec::from_iter(cases.filter(|it| !gives_its_crest(is_closed, it.0, it.1, it.2)));
    assert!(lost.is_empty(), "the crest is lost in {lost:?}");
}

#[test]
fn a_leaver_gives_its_record_to_three_witnesses_however_slow_its_clock_stays() {
    check_slow_clocks(false);
}

#[test]
fn a_closed_reachs_station_gives_its_record_to_three_witnesses_however_slow_its_clock_stays() {
    check_slow_clocks(true);
}
