//! The known issues (docs/known-issues.md) of reports that come too late, from a thief, or to one witness alone.

use basin_protocol::roster::Change;

use super::*;

/// Whether a crest beside a reading is stored, if its station comes back so many days later.
fn is_taken_after(days: u64) -> bool {
    let mut world = World::new(Plan { period_ms: 600_000, ..Plan::of(3, 5) });
    world.run_epochs(6);
    cut_off(&mut world);
    let crest = world.epoch() + 6;
    world.set_gauge(STATION, move |it| Some(if it == crest { 7000 } else { 1000 }));
    world.run_epochs(12);
    assert!(world.level_mm(crest).is_some());
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.run_for_ms(days * DAY_MS);
    (0..world.nodes().len()).for_each(|id| world.start(id));
    world.run_epochs(6);
    let stored = watch_the_crest(&mut world);
    reconnect(&mut world);
    world.run_epochs(20);
    stored.borrow().len() >= 3
}

#[test]
#[should_panic(expected = "the crest is lost")]
fn known_issue_a_crest_beside_a_reading_is_taken_after_60_days() {
    assert!(is_taken_after(59));
    assert!(is_taken_after(61), "the crest is lost");
}

/// Whether a witness stores the report that a thief signs for so many epochs after the leaver's last with a seat.
fn is_a_thiefs_report_stored(later: u64) -> bool {
    let mut world = World::signing(Plan::of(6, 5));
    let stored = watch_the_crest(&mut world);
    world.crash(STATION);
    let heir = world.add_node(Role::Station);
    assert!(world.swap(STATION, heir, 120_000).is_some());
    let epoch = world.roster().from_epoch - 1 + later;
    assert!(world.retire_without(&[STATION], 120_000));
    world.run_epochs(MINUTE_EPOCHS);
    let reports = vec![(epoch, world.forge_report(STATION, epoch, 7000).1)];
    let late = Message::LateReports(LateReports { generation: 0, reports });
    world.inject(STATION, world.founding_witnesses()[0], late.encode());
    world.run_epochs(2);
    !stored.take().is_empty()
}

/// The true record of a leaver that was cut off would look the same.
#[test]
#[should_panic(expected = "the thief's report is stored")]
fn known_issue_a_thief_of_a_leavers_identity_adds_no_report() {
    assert!(!is_a_thiefs_report_stored(1));
    assert!(!is_a_thiefs_report_stored(0), "the thief's report is stored");
}

/// The radio loses the crest's report on its way to four witnesses. The fifth dies before it can pass it on.
#[test]
#[should_panic(expected = "the crest is lost")]
fn known_issue_a_report_that_only_a_dead_witness_has_outlasts_its_removal() {
    let mut world = World::signing(Plan::of(6, 5));
    let (crest, witnesses) = (world.run_epochs(3).end + 1, world.founding_witnesses());
    let (leaver, holders) = (witnesses[4], Rc::new(RefCell::new(Vec::new())));
    world.set_gauge(STATION, move |it| Some(if it == crest { 7000 } else { 1000 }));
    for id in witnesses {
        let sink = holders.clone();
        world.crash_before(id, move |action| {
            let has_it = match action {
                Action::Reports(_, reports) => reports.iter().any(|it| it.level_mm == 7000),
                Action::LateReports(reports) => reports.iter().any(|it| it.1.level_mm == 7000),
                _ => false,
            };
            sink.borrow_mut().extend(has_it.then_some(id));
            false
        });
    }
    world.lose(move |letter, message| {
        let Message::ToWitness(ToWitness::Report { epoch, .. }) = message else { return false };
        (letter.from, epoch) == (STATION, crest) && letter.to != leaver
    });
    assert!(world.run_until(15_000, |_| !holders.borrow().is_empty()));
    world.crash(leaver);
    world.order_changes(vec![Change::RemoveWitness(world.node(leaver).member.key)]);
    world.run_epochs(4 * MINUTE_EPOCHS);
    assert!(!world.is_in_force(leaver) && world.level_mm(crest).is_some());
    assert!(holders.borrow().iter().any(|id| *id != leaver), "the crest is lost");
}
