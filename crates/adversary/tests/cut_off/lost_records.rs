//! The known issues (docs/known-issues.md) in which a station's record is lost or misdated.

use super::*;

/// The witnesses show it a report that its mark does not know of, so any entry may have been reported since.
#[test]
#[should_panic(expected = "the crest is lost")]
fn known_issue_a_snapshot_of_a_whole_station_keeps_the_rest_of_its_record() {
    check_the_rest_of_the_record_after(Loss::Snapshot);
}

/// Returns the epoch of the crest, and those under which the witnesses have it. The simulator's restart is a boot.
fn crest_after_a_reboot(slow_ms: i64) -> (Epoch, Vec<Epoch>) {
    let mut world = World::signing(Plan::of(6, 5));
    let (signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    cut_off(&mut world);
    world.run_epochs(3 * MINUTE_EPOCHS);
    world.set_clock(STATION, -slow_ms);
    world.restart(STATION);
    let crest = flood(&mut world);
    world.restart(STATION);
    world.set_clock(STATION, 0);
    reconnect(&mut world);
    let last = world.run_epochs(30).end - 1;
    assert!(signed.borrow().all.contains_key(&last), "it does not report again");
    (crest, stored.take().into_values().collect())
}

#[test]
#[should_panic(expected = "the crest keeps the slow clock's date")]
fn known_issue_a_station_that_reboots_on_a_slow_clock_dates_its_crest_rightly() {
    let (crest, dates) = crest_after_a_reboot(120_000);
    assert!(dates.len() >= 3 && dates.iter().all(|it| (crest - 24..=crest).contains(it)));
    assert!(dates.iter().all(|it| *it == crest), "the crest keeps the slow clock's date");
}

#[test]
#[should_panic(expected = "the crest is lost")]
fn known_issue_a_station_that_reboots_on_a_clock_before_its_last_report_keeps_its_crest() {
    let (crest, dates) = crest_after_a_reboot(3_600_000);
    assert!(dates.iter().all(|it| *it == crest), "the crest has a false date");
    assert!(dates.len() >= 3, "the crest is lost");
}

/// The mark says that it has taken levels up to the fast clock's date, so no earlier epoch counts as sampled once.
#[test]
#[should_panic(expected = "the crest is lost")]
fn known_issue_a_station_that_is_put_back_keeps_its_record_after_a_fast_clock() {
    let mut world = World::signing(Plan::of(6, 5));
    let (signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    world.set_clock(STATION, DAY_MS as i64);
    world.run_epochs(8);
    world.set_clock(STATION, 0);
    let last = world.run_epochs(20).end - 1;
    assert!(signed.borrow().all.contains_key(&last), "it does not report again");
    signed.borrow_mut().late.clear();
    cut_off(&mut world);
    flood(&mut world);
    let old = world.node(STATION).disk.clone();
    reconnect(&mut world);
    assert!(world.run_until(60_000, |_| !signed.borrow().late.is_empty()));
    assert!(stored.borrow().is_empty());
    world.restart_after(STATION, Loss::PutBack, old);
    world.run_epochs(30);
    assert!(stored.borrow().len() >= 3, "the crest is lost");
}
