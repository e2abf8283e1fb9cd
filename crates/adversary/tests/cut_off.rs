//! A station that is cut off keeps its record, sends it afterwards, and never signs an epoch twice (A9).
#![cfg(test)]

#[path = "cut_off/fast_clocks.rs"]
mod fast_clocks;
#[path = "cut_off/late_returns.rs"]
mod late_returns;
#[path = "cut_off/leavers.rs"]
mod leavers;
#[path = "cut_off/lost_records.rs"]
mod lost_records;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::sim::{Loss, NodeId, Plan, Role, World};
use basin_protocol::Action;
use basin_protocol::agreement::Report;
use basin_protocol::wire::{LateReports, Message, ToWitness};
use basin_reading::Epoch;

const STATION: NodeId = 0;
const MINUTE_EPOCHS: u64 = 12;
const DAY_MS: u64 = 86_400_000;

/// The levels that the station has signed, whether or not they arrived, and those that it sent late.
#[derive(Default)]
struct Signed {
    all: BTreeMap<Epoch, i32>,
    late: BTreeMap<Epoch, i32>,
    late_bytes: BTreeMap<Epoch, usize>,
}

/// It fails as soon as the station signs a second level for an epoch.
fn watch(world: &mut World) -> Rc<RefCell<Signed>> {
    let (signed, schedule) = (Rc::new(RefCell::new(Signed::default())), world.charter.schedule);
    let sink = signed.clone();
    world.lose(move |letter, message| {
        let mut signed = sink.borrow_mut();
        let bytes = message.encode().len();
        let reports = match message {
            _ if letter.from != STATION => Vec::new(),
            Message::ToWitness(ToWitness::Report { epoch, report, .. }) => vec![(epoch, report)],
            Message::LateReports(late) => {
                assert!(late.is_well_formed(schedule));
                signed.late.extend(late.reports.iter().map(|(epoch, it)| (*epoch, it.level_mm)));
                *signed.late_bytes.entry(schedule.epoch_at(letter.sent_ms)).or_default() += bytes;
                late.reports
            }
            _ => Vec::new(),
        };
        for (epoch, report) in reports {
            let first_mm = *signed.all.entry(epoch).or_insert(report.level_mm);
            assert_eq!(first_mm, report.level_mm, "it signs epoch {epoch} twice");
        }
        false
    });
    signed
}

fn cut_off(world: &mut World) {
    world.partition(&[STATION], &world.founding_witnesses());
}

fn reconnect(world: &mut World) {
    world.mend(&[STATION], &world.founding_witnesses());
}

/// Its gauge never gives one level twice, so a second sample of an epoch shows.
fn restless_world() -> World {
    let (mut world, count) = (World::signing(Plan::of(6, 4)), Cell::new(1000));
    world.set_gauge(STATION, move |_| Some(count.replace(count.get() + 1)));
    world
}

#[test]
fn a_report_of_each_minute_and_each_crest_outlast_an_outage_with_power_cuts() {
    let mut world = World::signing(Plan::of(6, 4));
    let (signed, first) = (watch(&mut world), world.run_epochs(2).end);
    let crests = [(first + 40, 7000), (first + 333, 5000), (first + 800, 6000)];
    let level_mm = move |epoch| crests.iter().find(|it| it.0 == epoch).map_or(1000, |it| it.1);
    world.set_gauge(STATION, move |epoch| Some(level_mm(epoch)));
    cut_off(&mut world);
    for _ in 0..3 {
        world.run_epochs(300);
        world.restart(STATION);
    }
    let end = world.run_epochs(30).end;
    reconnect(&mut world);
    let drained = world.run_epochs(30).end;
    world.run_epochs(20);

    let signed = signed.borrow();
    assert!(crests.iter().all(|(epoch, mm)| signed.late.get(epoch) == Some(mm)));
    assert!(signed.late.iter().all(|(epoch, mm)| level_mm(*epoch) == *mm));
    let minute = |epoch| LateReports::minute_of(world.charter.schedule, epoch);
    for wanted in minute(first + MINUTE_EPOCHS)..minute(end) {
        assert!(signed.late.keys().any(|it| minute(*it) == wanted), "minute {wanted} is lacking");
    }
    assert!(signed.late_bytes.values().all(|bytes| *bytes <= 4 * 1000), "{:?}", signed.late_bytes);
    assert!(signed.late_bytes.keys().all(|epoch| *epoch < drained), "it goes on sending");
}

#[test]
fn a_glitch_of_the_clock_in_an_outage_loses_no_crest_before_or_after_it() {
    for offset_ms in [15_000, 100_000, 3_600_000, 365 * 86_400_000, -100_000, -3_600_000] {
        let mut world = World::signing(Plan::of(6, 5));
        let signed = watch(&mut world);
        cut_off(&mut world);
        let flow = |world: &mut World, level_mm: i32, epochs: u64| {
            world.set_gauge(STATION, move |_| Some(level_mm));
            world.run_epochs(epochs);
        };
        flow(&mut world, 1000, 3 * MINUTE_EPOCHS);
        flow(&mut world, 5000, 1);
        flow(&mut world, 1000, 16);
        world.set_clock(STATION, offset_ms);
        flow(&mut world, 1000, 8);
        world.set_clock(STATION, 0);
        flow(&mut world, 1000, 5);
        flow(&mut world, 7000, 1);
        flow(&mut world, 1000, MINUTE_EPOCHS);
        reconnect(&mut world);
        world.run_epochs(30);
        let has = |crest_mm| signed.borrow().late.values().any(|it| *it == crest_mm);
        assert_eq!([5000, 7000].map(has), [true; 2], "with a glitch of {offset_ms} ms");
    }
}

/// The witnesses are away for 30 epochs, with a crest of 7,000 mm near the end. The stations then lose power,
/// and the witnesses come back. Returns how many milliseconds ago the outage began.
fn crest_before_a_blackout(world: &mut World) -> i64 {
    let (witnesses, began_ms) = (world.founding_witnesses(), world.now_ms());
    let crest = world.epoch() + 26;
    world.set_gauge(STATION, move |epoch| Some(if epoch == crest { 7000 } else { 1000 }));
    witnesses.iter().for_each(|id| world.pause(*id));
    world.run_epochs(30);
    (0..6).for_each(|id| world.crash(id));
    witnesses.iter().for_each(|id| world.resume(*id));
    world.run_epochs(10);
    (world.now_ms() - began_ms) as i64
}

#[test]
fn a_station_that_is_back_on_a_slow_clock_keeps_its_record_and_dates_no_new_level_by_that_clock() {
    for (others_are_back, slow_epochs) in [(false, 10), (false, 30), (true, 10), (true, 30)] {
        let mut world = World::signing(Plan::of(6, 5));
        let (signed, ago_ms) = (watch(&mut world), crest_before_a_blackout(&mut world));
        (1..6).filter(|_| others_are_back).for_each(|id| world.start(id));
        let risen = world.run_epochs(3).end;
        world.set_gauge(STATION, |_| Some(9000));
        world.set_clock(STATION, 20_000 - ago_ms);
        world.start(STATION);
        world.run_epochs(slow_epochs);
        world.set_clock(STATION, 0);
        (1..6).filter(|_| !others_are_back).for_each(|id| world.start(id));
        world.run_epochs(20);
        let (signed, case) = (signed.borrow(), (others_are_back, slow_epochs));
        assert!(signed.late.values().any(|it| *it == 7000), "the crest is lost in {case:?}");
        assert!(signed.all.range(..risen).all(|it| *it.1 != 9000), "it is backdated in {case:?}");
    }
}

#[test]
fn a_station_in_touch_on_a_slow_clock_keeps_a_crest_under_its_true_date() {
    for slow_ms in [20_000, 100_000, 3_600_000] {
        for others_are_up in [false, true] {
            let (mut world, case) = (World::signing(Plan::of(6, 5)), (slow_ms, others_are_up));
            let (signed, crest) = (watch(&mut world), world.run_epochs(3).end + 12);
            (0..6).filter(|id| *id == STATION || !others_are_up).for_each(|id| world.crash(id));
            world.set_clock(STATION, -slow_ms);
            world.start(STATION);
            for (level_mm, epochs) in [(1000, 12), (7000, 1), (1000, 5)] {
                world.set_gauge(STATION, move |_| Some(level_mm));
                world.run_epochs(epochs);
            }
            world.set_clock(STATION, 0);
            (1..6).filter(|_| !others_are_up).for_each(|id| world.start(id));
            world.run_epochs(20);
            let signed = signed.borrow();
            let date = signed.late.iter().find(|it| *it.1 == 7000).map(|it| *it.0);
            let is_right = match others_are_up {
                // An epoch with a reading needs no record.
                true => signed.late.is_empty(),
                false => date.is_some_and(|it| it.abs_diff(crest) <= 1),
            };
            assert!(is_right, "{date:?} for {crest} in {case:?}");
        }
    }
}

#[test]
fn witnesses_whose_clocks_are_far_ahead_lose_no_crest() {
    for restarts in [false, true] {
        let mut world = World::signing(Plan::of(6, 5));
        let (witnesses, crest) = (world.founding_witnesses(), world.run_epochs(3).end + 15);
        world.set_gauge(STATION, move |epoch| Some(if epoch == crest { 7000 } else { 1000 }));
        let is_stored = Rc::new(Cell::new(false));
        let set_clocks = |world: &mut World, offset_ms| {
            for &id in &witnesses {
                world.set_clock(id, offset_ms);
                if restarts {
                    world.restart(id);
                }
                let is_stored = is_stored.clone();
                world.crash_before(id, move |action| {
                    if let Action::LateReports(reports) = action {
                        is_stored.update(|it| it || reports.iter().any(|it| it.1.level_mm == 7000));
                    }
                    false
                });
            }
            world.run_epochs(30);
        };
        set_clocks(&mut world, 61 * 86_400_000);
        set_clocks(&mut world, 0);
        assert!(is_stored.get(), "the crest is lost");
    }
}

#[test]
fn it_forgets_nothing_until_a_quorum_of_witnesses_have_saved_it() {
    let mut world = restless_world();
    let (signed, witnesses) = (watch(&mut world), world.founding_witnesses());
    cut_off(&mut world);
    world.run_epochs(10 * MINUTE_EPOCHS);
    reconnect(&mut world);
    let is_deaf = Rc::new(Cell::new(true));
    let deaf = is_deaf.clone();
    world.lose(move |letter, message| {
        deaf.get()
            && witnesses[..2].contains(&letter.to)
            && matches!(message, Message::LateReports(_))
    });
    world.run_epochs(20);
    world.restart(STATION);
    world.run_epochs(20);
    assert!((1..=LateReports::MAX_REPORTS).contains(&signed.borrow().late.len()));
    is_deaf.set(false);
    world.run_epochs(20);
    assert!(signed.borrow().late.len() >= 19);
}

#[test]
fn the_record_reaches_the_last_three_witnesses_though_they_settle_no_epoch() {
    let mut world = World::signing(Plan::of(6, 5));
    let (signed, witnesses) = (watch(&mut world), world.founding_witnesses());
    witnesses[..2].iter().for_each(|id| world.crash(*id));
    let crest = world.run_epochs(2).end + 25 * MINUTE_EPOCHS;
    world.set_gauge(STATION, move |epoch| Some(if epoch == crest { 7000 } else { 1000 }));
    cut_off(&mut world);
    world.run_epochs(26 * MINUTE_EPOCHS);
    reconnect(&mut world);
    world.run_epochs(20);
    assert_eq!(signed.borrow().late.get(&crest), Some(&7000));
}

/// Each step of saving, signing, sending and forgetting is cut short once.
#[test]
fn a_power_cut_at_any_step_of_sending_loses_no_crest() {
    let mut world = World::signing(Plan::of(3, 4));
    let (signed, first) = (watch(&mut world), world.run_epochs(2).end);
    let schedule = world.charter.schedule;
    let level_mm = move |epoch: Epoch| 1000 + (epoch * 37 % 101) as i32;
    world.set_gauge(STATION, move |epoch| Some(level_mm(epoch)));
    cut_off(&mut world);
    let end = world.run_epochs(40 * MINUTE_EPOCHS).end;
    reconnect(&mut world);
    for step in 0..8 {
        let mut left = step % 4;
        world.crash_before(STATION, move |action| {
            let is_of_the_record =
                matches!(action, Action::Put(label, _) if label.0.starts_with("reported-hour-"));
            left -= i32::from(is_of_the_record || left < step % 4);
            left < 0
        });
        world.run_epochs(4);
        world.restart(STATION);
    }
    world.run_epochs(30);
    let (signed, minute) = (signed.borrow(), |it: &Epoch| LateReports::minute_of(schedule, *it));
    let outage = Vec::from_iter(first + 2..end - 1);
    for epochs in outage.chunk_by(|a, b| minute(a) == minute(b)) {
        let sent = signed.late.iter().filter(|it| minute(it.0) == minute(&epochs[0]));
        assert!(sent.map(|it| *it.1).max() >= epochs.iter().copied().map(level_mm).max());
    }
}

#[test]
fn stations_that_all_send_their_records_on_slow_radios_delay_no_reading() {
    let mut world = World::signing(Plan::of(7, 5).uplink(64));
    let (stations, witnesses) = (Vec::from_iter(0..7), world.founding_witnesses());
    let signed = watch(&mut world);
    let calm = world.run_epochs(20);
    world.partition(&stations, &witnesses);
    world.run_epochs(130 * MINUTE_EPOCHS);
    world.mend(&stations, &witnesses);
    world.run_epochs(6);
    let sending = world.run_epochs(4);
    let slowest_ms = |epochs: Range<Epoch>| epochs.map(|it| world.latency_ms(it).unwrap()).max();
    assert!(sending.clone().all(|it| signed.borrow().late_bytes.contains_key(&it)));
    assert!(slowest_ms(sending) <= slowest_ms(calm).map(|ms| ms + world.delta_ms()));
}

#[test]
fn a_healthy_station_sends_no_record() {
    let mut world = restless_world();
    let signed = watch(&mut world);
    world.run_epochs(3 * MINUTE_EPOCHS);
    assert!(signed.borrow().late.is_empty() && !signed.borrow().all.is_empty());
}

const WRONG_MS: i64 = 300_000;

/// It starts again in the past, is cut off, and so measures epochs that it has reported.
#[test]
fn a_slow_clock_on_an_old_disk_makes_no_second_report() {
    for loss in [None, Some(Loss::PutBack), Some(Loss::Snapshot)] {
        let mut world = restless_world();
        let (signed, old) = (watch(&mut world), world.node(STATION).disk.clone());
        world.run_epochs(80);
        cut_off(&mut world);
        world.crash(STATION);
        world.set_clock(STATION, -WRONG_MS);
        match loss {
            Some(loss) => world.restart_after(STATION, loss, old),
            None => world.restart(STATION),
        }
        world.run_epochs(90);
        world.set_clock(STATION, 0);
        reconnect(&mut world);
        world.run_epochs(30);
        assert!(!signed.borrow().late.is_empty(), "{loss:?}");
    }
}

/// The epochs that it has measured while it was cut off come again.
#[test]
fn a_fast_clock_makes_no_second_report() {
    let mut world = restless_world();
    let signed = watch(&mut world);
    cut_off(&mut world);
    world.run_epochs(24);
    world.set_clock(STATION, WRONG_MS);
    world.run_epochs(30);
    world.set_clock(STATION, 0);
    reconnect(&mut world);
    world.run_epochs(120);
    assert!(!signed.borrow().late.is_empty());
}

#[test]
fn a_liar_gets_no_more_stored_than_an_honest_station_could_send() {
    let mut world = World::signing(Plan::of(6, 4));
    let (witness, first) =
        (world.founding_witnesses()[0], world.run_epochs(6 * MINUTE_EPOCHS).start);
    let stored = Rc::new(RefCell::new(Vec::new()));
    let sink = stored.clone();
    world.crash_before(witness, move |action| {
        if let Action::LateReports(reports) = action {
            sink.borrow_mut().extend(reports.iter().map(|(epoch, _)| *epoch));
        }
        false
    });
    let send = |world: &mut World, author: NodeId, epochs: &[Epoch]| {
        let sign = |epoch: &Epoch| {
            (*epoch, Report::new(world.roster(), *epoch, 9999, &world.node(author).identity))
        };
        let late = LateReports { generation: 0, reports: epochs.iter().map(sign).collect() };
        world.inject(STATION, witness, Message::LateReports(late).encode());
        world.run_for_ms(500);
    };
    let in_turn = |world: &mut World, author, epochs: &[Epoch]| {
        world.run_epochs(1);
        send(world, author, epochs);
    };
    let future = world.epoch() + 100;
    in_turn(&mut world, STATION, &[first - 1000]);
    in_turn(&mut world, STATION, &[future]);
    in_turn(&mut world, STATION, &[first + 1]);
    send(&mut world, STATION, &[first + 2]);
    // A disk that was away brings an earlier epoch, but none is taken twice.
    in_turn(&mut world, STATION, &[first, first + 1]);
    in_turn(&mut world, STATION, &[first, first + 1]);
    in_turn(&mut world, STATION, &Vec::from_iter(first + 10..first + 16));
    in_turn(&mut world, STATION + 1, &[first + 30]);
    assert_eq!(*stored.borrow(), [first + 1, first]);
    assert_eq!(world.node(witness).blamed.values().sum::<u64>(), 2);
}

#[test]
fn liars_that_send_all_they_may_crowd_out_no_record_and_no_reading() {
    let mut world = World::signing(Plan::of(7, 5).uplink(256));
    let (signed, witnesses) = (watch(&mut world), world.founding_witnesses());
    cut_off(&mut world);
    let first = world.run_epochs(60 * MINUTE_EPOCHS).start;
    let stored = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let sink = stored.clone();
    world.crash_before(witnesses[0], move |action| {
        if let Action::LateReports(reports) = action {
            *sink.borrow_mut().entry(reports[0].1.station).or_default() += reports.len();
        }
        false
    });
    reconnect(&mut world);
    let (mut next, per_message) = (first, LateReports::MAX_REPORTS);
    for _ in 0..10 {
        for _ in 0..3 {
            let epochs =
                Vec::from_iter((next..).step_by(MINUTE_EPOCHS as usize / 2).take(per_message));
            next = (next + 2 * MINUTE_EPOCHS).min(world.epoch() - 7 * MINUTE_EPOCHS);
            for (liar, witness) in
                (4..7).flat_map(|liar| witnesses.iter().map(move |it| (liar, *it)))
            {
                let sign = |epoch: &Epoch| {
                    (*epoch, Report::new(world.roster(), *epoch, 9999, &world.node(liar).identity))
                };
                let late =
                    LateReports { generation: 0, reports: epochs.iter().map(sign).collect() };
                world.inject(liar, witness, Message::LateReports(late).encode());
                world.inject(liar, STATION, Message::LateReportsSaved(world.epoch()).encode());
            }
        }
        let epoch = world.run_epochs(1).start;
        assert!(
            world.latency_ms(epoch).is_some_and(|ms| ms < world.charter.schedule.period_ms / 2)
        );
    }
    let count = |id: NodeId| stored.borrow()[&world.node(id).identity.key()];
    assert!((4..7).all(|liar| count(liar) <= 11 * per_message));
    assert!(count(STATION) >= 60 && count(STATION) == signed.borrow().late.len());
}

/// The epoch under which each witness has stored the station's level of 7,000 mm.
fn watch_the_crest(world: &mut World) -> Rc<RefCell<BTreeMap<NodeId, Epoch>>> {
    let stored = Rc::new(RefCell::new(BTreeMap::new()));
    for id in world.founding_witnesses() {
        let sink = stored.clone();
        world.crash_before(id, move |action| {
            if let Action::LateReports(reports) = action {
                let crests = reports.iter().filter(|(_, report)| report.level_mm == 7000);
                sink.borrow_mut().extend(crests.map(|(epoch, _)| (id, *epoch)));
            }
            false
        });
    }
    stored
}

/// Returns the epoch of the crest, which comes after more levels than fit one message.
fn flood(world: &mut World) -> Epoch {
    world.run_epochs(19 * MINUTE_EPOCHS);
    short_flood(world)
}

fn short_flood(world: &mut World) -> Epoch {
    world.run_epochs(MINUTE_EPOCHS);
    world.set_gauge(STATION, |_| Some(7000));
    let crest = world.run_epochs(1).start;
    world.set_gauge(STATION, |_| Some(1000));
    world.run_epochs(MINUTE_EPOCHS);
    crest
}

#[test]
fn a_crest_without_a_reading_is_taken_months_later_and_one_beside_a_reading_is_not() {
    let mut world = World::new(Plan { period_ms: 600_000, ..Plan::of(3, 5) });
    world.run_epochs(6);
    let witnesses = world.founding_witnesses();
    world.partition(&[0, 1, 2], &witnesses);
    world.set_gauge(STATION, |_| Some(1000));
    let dark = world.run_epochs(6).end + 1;
    let signed = dark + 12;
    world
        .set_gauge(STATION, move |it| Some(if [dark, signed].contains(&it) { 7000 } else { 1000 }));
    world.run_epochs(6);
    world.mend(&[1, 2], &witnesses);
    world.run_epochs(12);
    assert!(world.level_mm(dark).is_none() && world.level_mm(signed).is_some());
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.run_for_ms(61 * DAY_MS);
    (0..world.nodes().len()).for_each(|id| world.start(id));
    world.run_epochs(6);
    assert!(world.level_mm(world.epoch() - 1).is_some());
    let stored = watch_the_crest(&mut world);
    reconnect(&mut world);
    world.run_epochs(20);
    assert_eq!(Vec::from_iter(stored.borrow().values().copied()), [dark; 5]);
}

/// Without a battery, its clock goes on from where the power failed.
#[test]
fn levels_that_a_slow_clock_has_dated_in_an_outage_get_their_true_dates() {
    for (off_ms, others_are_up) in [(30_000, true), (3_600_000, true), (3_600_000, false)] {
        let mut world = World::signing(Plan::of(6, 5));
        let (_signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
        cut_off(&mut world);
        (0..6).filter(|id| *id == STATION || !others_are_up).for_each(|id| world.crash(id));
        world.run_for_ms(off_ms);
        world.set_clock(STATION, -(off_ms as i64));
        world.start(STATION);
        let crest = flood(&mut world);
        reconnect(&mut world);
        world.set_clock(STATION, 0);
        world.run_epochs(30);
        let dates = Vec::from_iter(stored.borrow().values().copied());
        assert!(dates.len() >= 3 && dates.iter().all(|it| *it == crest), "{dates:?} for {crest}");
    }
}

/// The disk is from the end of the outage, and is put back before the crest has been sent.
fn check_the_rest_of_the_record_after(loss: Loss) {
    let mut world = World::signing(Plan::of(6, 5));
    let (signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
    cut_off(&mut world);
    flood(&mut world);
    let old = world.node(STATION).disk.clone();
    reconnect(&mut world);
    assert!(world.run_until(60_000, |_| !signed.borrow().late.is_empty()));
    assert!(stored.borrow().is_empty());
    world.restart_after(STATION, loss, old);
    let last = world.run_epochs(30).end - 1;
    assert!(signed.borrow().all.contains_key(&last), "it does not report again");
    assert!(stored.borrow().len() >= 3, "the crest is lost");
}

#[test]
fn a_station_that_is_put_back_sends_the_rest_of_its_record() {
    check_the_rest_of_the_record_after(Loss::PutBack);
}

/// The old disk has entries of epochs that had yet to come, and that the lost disk has reported since.
#[test]
fn an_old_disk_from_the_time_of_a_fast_clock_makes_no_second_report() {
    let (mut world, count) = (World::signing(Plan::of(6, 5)), Cell::new(1000));
    world.set_gauge(STATION, move |_| Some(count.replace(count.get() + 1)));
    let signed = watch(&mut world);
    cut_off(&mut world);
    world.run_epochs(6);
    world.set_clock(STATION, WRONG_MS / 2);
    world.run_epochs(12);
    let old = world.node(STATION).disk.clone();
    world.set_clock(STATION, 0);
    reconnect(&mut world);
    world.run_epochs(40);
    world.restart_after(STATION, Loss::PutBack, old);
    let last = world.run_epochs(12).end - 1;
    assert!(signed.borrow().all.contains_key(&last));
}

/// Without a battery, a clock may also start from when it was last saved, or from 1970.
#[test]
fn a_clock_that_starts_before_the_last_report_loses_no_crest() {
    let restarted = [600_000, 1_230_000, 400 * DAY_MS as i64, i64::MAX].map(|it| (it, true));
    for (slow_ms, restarts) in restarted.into_iter().chain([(3_600_000, false)]) {
        let mut world = World::signing(Plan::of(6, 5));
        let (signed, stored) = (watch(&mut world), watch_the_crest(&mut world));
        cut_off(&mut world);
        world.set_clock(STATION, -slow_ms.min(world.now_ms() as i64 - 60_000));
        if restarts {
            world.restart(STATION);
        }
        let crest = flood(&mut world);
        world.set_clock(STATION, 0);
        reconnect(&mut world);
        world.run_epochs(30);
        let dates = Vec::from_iter(stored.borrow().values().copied());
        assert!(dates.len() >= 3 && dates.iter().all(|it| *it == crest), "{slow_ms}: {dates:?}");
        assert!(signed.borrow().late.len() >= 20, "{slow_ms}: minutes are lacking");
    }
}

/// The lost disk takes a higher level for epochs that come again, and reports those.
#[test]
fn an_old_disk_from_before_the_clock_went_back_makes_no_second_report() {
    for loss in [Loss::PutBack, Loss::Snapshot] {
        let (mut world, count) = (World::signing(Plan::of(6, 5)), Cell::new(1000));
        world.set_gauge(STATION, move |_| Some(count.replace(count.get() + 1)));
        let signed = watch(&mut world);
        cut_off(&mut world);
        world.run_epochs(5 * MINUTE_EPOCHS);
        let old = world.node(STATION).disk.clone();
        world.set_clock(STATION, -WRONG_MS / 2);
        world.restart(STATION);
        world.run_epochs(3 * MINUTE_EPOCHS);
        world.set_clock(STATION, 0);
        // Otherwise the boot clock would move those levels to their true dates.
        world.restart(STATION);
        reconnect(&mut world);
        world.run_epochs(20);
        world.restart_after(STATION, loss, old);
        let last = world.run_epochs(20).end - 1;
        assert!(signed.borrow().all.contains_key(&last));
    }
}
