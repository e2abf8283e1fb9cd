//! A record that a fast clock has dated gets its true dates, and no epoch is signed twice.

use super::*;

/// Returns the crest's epoch. The clock is still ahead.
fn crest_on_a_fast_clock(world: &mut World, ahead_ms: i64, restarts: bool) -> Epoch {
    cut_off(world);
    world.run_epochs(if restarts { 0 } else { 8 });
    world.set_clock(STATION, ahead_ms);
    if restarts {
        world.restart(STATION);
    }
    world.run_epochs(MINUTE_EPOCHS);
    world.set_gauge(STATION, |_| Some(7000));
    let crest = world.run_epochs(1).start;
    world.set_gauge(STATION, |_| Some(1000));
    world.run_epochs(3 * MINUTE_EPOCHS);
    crest
}

#[test]
fn a_crest_gets_its_true_date_once_a_fast_clock_is_set_right() {
    for ahead_ms in [30_000, 120_000, 3_600_000] {
        for restarts in [false, true] {
            let mut world = World::signing(Plan::of(6, 5));
            let (_signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
            let crest = crest_on_a_fast_clock(&mut world, ahead_ms, restarts);
            reconnect(&mut world);
            world.run_epochs(4);
            world.set_clock(STATION, 0);
            world.run_epochs(12);
            let dates = Vec::from_iter(stored.borrow().values().copied());
            let is_right = dates.len() >= 3 && dates.iter().all(|it| *it == crest);
            assert!(is_right, "{dates:?} for {crest}, {ahead_ms} ms ahead, restarted: {restarts}");
        }
    }
}

#[test]
fn a_leaver_gives_a_crest_that_its_clock_has_dated_after_its_seat() {
    let mut world = World::signing(Plan::of(6, 5));
    let (_signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    let crest = crest_on_a_fast_clock(&mut world, 3_600_000, true);
    let heir = world.add_node(Role::Station);
    assert!(world.swap(STATION, heir, 120_000).is_some());
    assert!(world.retire_without(&[STATION], 120_000));
    reconnect(&mut world);
    world.run_epochs(30);
    let dates = Vec::from_iter(stored.borrow().values().copied());
    assert!(dates.len() >= 3 && dates.iter().all(|it| it.abs_diff(crest) <= 1), "{dates:?}");
    assert!(!world.node(STATION).is_up(), "it keeps its identity");
}

/// The gauge never gives one level twice. The clock may end a little slow, so that entries seem earlier.
#[test]
fn no_entry_moves_back_to_an_epoch_that_has_a_report() {
    for (away_epochs, end_ms) in [(0, 0), (0, -4000), (2, -4000), (8, 0)] {
        let (mut world, count) = (World::signing(Plan::of(6, 5)), Cell::new(1000));
        world.set_gauge(STATION, move |_| Some(count.replace(count.get() + 1)));
        let signed = watch(&mut world);
        world.run_epochs(3);
        cut_off(&mut world);
        world.run_epochs(away_epochs);
        world.set_clock(STATION, WRONG_MS);
        world.run_epochs(2 * MINUTE_EPOCHS);
        world.set_clock(STATION, end_ms);
        reconnect(&mut world);
        world.run_epochs(16);
        assert!(signed.borrow().late.len() >= 3, "{away_epochs}, {end_ms}");
    }
}

/// The clock shows the same minute twice. In some cases it even shows both crests in one epoch.
#[test]
fn a_clock_that_is_set_right_in_an_outage_costs_no_crest_of_either_minute() {
    for (second_mm, gap) in [(6000, 11), (8000, 11), (6000, 12), (8000, 12), (6000, 13)] {
        for (restarts, reboots) in [(false, false), (true, false), (false, true)] {
            let mut world = World::signing(Plan::of(6, 5));
            let (signed, schedule) = (watch(&mut world), world.charter.schedule);
            cut_off(&mut world);
            world.run_epochs(8);
            while schedule.tick_ms(world.epoch()) % 60_000 >= schedule.period_ms {
                world.run_epochs(1);
            }
            world.set_clock(STATION, 60_000);
            let mut flow = |level_mm: i32, epochs: u64, clock_ms: i64| {
                world.set_gauge(STATION, move |_| Some(level_mm));
                let start = world.run_epochs(epochs).start;
                world.set_clock(STATION, clock_ms);
                start
            };
            flow(1000, 5, 60_000);
            let first = flow(7000, 1, 60_000);
            flow(1000, 3, 0);
            flow(1000, gap - 4, 0);
            let second = flow(second_mm, 1, 0);
            flow(1000, MINUTE_EPOCHS, 0);
            if restarts {
                world.restart_without_a_boot(STATION);
            }
            if reboots {
                world.restart(STATION);
            }
            reconnect(&mut world);
            world.run_epochs(16);
            let late = &signed.borrow().late;
            // After a boot nothing tells the two minutes apart, and the record must still be sent.
            assert!(late.values().any(|it| *it == second_mm.max(7000)), "{late:?}");
            let crests = [first, second].map(|it| late.get(&it).copied());
            assert!(reboots || crests == [Some(7000), Some(second_mm)], "{gap}, {first}: {late:?}");
        }
    }
}

/// A disk from before those levels were sent is then put back in the same boot, and must convict nobody.
#[test]
fn a_restart_of_the_program_loses_no_level_that_only_the_boot_clock_can_date() {
    let (mut world, count) = (World::signing(Plan::of(6, 5)), Cell::new(1000));
    let (signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    cut_off(&mut world);
    world.set_clock(STATION, -3_600_000);
    let crest = short_flood(&mut world);
    world.set_gauge(STATION, move |_| Some(count.replace(count.get() + 1)));
    world.restart_without_a_boot(STATION);
    world.run_epochs(MINUTE_EPOCHS);
    let old = world.node(STATION).disk.clone();
    world.set_clock(STATION, 0);
    reconnect(&mut world);
    world.run_epochs(16);
    let dates = Vec::from_iter(stored.borrow().values().copied());
    assert!(dates.len() >= 3 && dates.iter().all(|it| *it == crest), "{dates:?} for {crest}");
    let labels = || world.node(STATION).disk.values.keys();
    assert!(!labels().any(|it| it.0.starts_with("reported-adrift-")));

    world.crash(STATION);
    world.node_mut(STATION).disk = old;
    world.restart_without_a_boot(STATION);
    let last = world.run_epochs(16).end - 1;
    assert!(signed.borrow().all.contains_key(&last));
}

/// A cut-off station records a crest, and boots a minute later. The second crest comes `gap` epochs after the first.
/// Returns the late reports, after it has checked that each has the level of its true epoch.
fn crests_around_a_reboot(crests_mm: [i32; 2], gap: u64, slow_ms: i64, reboots: bool) -> Vec<i32> {
    let mut world = World::signing(Plan::of(6, 5));
    world.set_gauge(STATION, |_| Some(1000));
    let (signed, schedule) = (watch(&mut world), world.charter.schedule);
    cut_off(&mut world);
    world.run_epochs(8);
    while schedule.tick_ms(world.epoch()) % 60_000 >= schedule.period_ms {
        world.run_epochs(1);
    }
    let first = world.epoch() + 8;
    let crests = BTreeMap::from([(first, crests_mm[0]), (first + gap, crests_mm[1])]);
    let level_mm = move |epoch| crests.get(&epoch).copied().unwrap_or(1000);
    for _ in 0..3 * MINUTE_EPOCHS {
        if world.epoch() == first + 4 {
            world.crash(STATION);
            world.set_clock(STATION, -slow_ms);
            if reboots { world.restart(STATION) } else { world.restart_without_a_boot(STATION) }
        }
        let now_mm = level_mm(world.epoch());
        world.set_gauge(STATION, move |_| Some(now_mm));
        world.run_epochs(1);
    }
    world.set_clock(STATION, 0);
    reconnect(&mut world);
    world.run_epochs(16);
    let late = &signed.borrow().late;
    assert!(late.iter().all(|(epoch, mm)| level_mm(*epoch) == *mm), "{first}, {gap}: {late:?}");
    late.values().copied().collect()
}

/// The slow clock shows both crests in one minute, and with a gap of 12 in one epoch.
#[test]
fn both_crests_outlast_a_reboot_on_a_clock_that_repeats_the_record() {
    for (slow_ms, reboots) in [(0, true), (60_000, false), (60_000, true)] {
        for crests_mm in [[7000, 8000], [8000, 7000]] {
            for gap in [11, 12, 13] {
                let late = crests_around_a_reboot(crests_mm, gap, slow_ms, reboots);
                let case = (slow_ms, reboots, crests_mm, gap);
                assert!(crests_mm.iter().all(|it| late.contains(it)), "{case:?}: {late:?}");
            }
        }
    }
}
