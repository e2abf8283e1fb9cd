//! Every reading is on the scale of its epoch's roster, whoever learns of a calibration when (O11).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Plan};
use basin_protocol::Action;
use basin_protocol::roster::{Calibration, Table};
use basin_protocol::wire::LateReports;
use basin_reading::Epoch;

use super::*;

const STAGE_MM: i32 = 3000;
const CREST_MM: i32 = 7000;
const ZERO_MM: i32 = 100_000;
const STATIONS: Range<NodeId> = 0..7;

/// A still river, and the step that raises its levels by 100 m.
fn still_river() -> (World, Step) {
    let mut world = World::signing(Plan::of(STATIONS.len(), 4));
    STATIONS.for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
    world.run_epochs(4);
    let table = Table::try_from(vec![(0, ZERO_MM), (1, ZERO_MM + 1)]).ok();
    let tables = STATIONS.map(|id| (world.node(id).member.key, table.clone())).collect();
    let datum = "NAVD88".to_owned().try_into().ok();
    (world, Change::from(Calibration { datum, tables, ..Calibration::default() }).into())
}

/// Lets the calibration take hold, and returns how many epochs have no reading.
#[track_caller]
fn check_scales(world: &mut World, first: Epoch) -> usize {
    see_through(world, MINUTE_MS);
    let (end, date) = (world.run_epochs(4).end, world.roster().from_epoch);
    let true_mm = |epoch| STAGE_MM + if epoch < date { 0 } else { ZERO_MM };
    for epoch in first..end {
        let levels_mm = Vec::from_iter(world.readings(epoch).into_keys());
        assert!(
            levels_mm.iter().all(|it| *it == true_mm(epoch)),
            "{levels_mm:?} at {epoch}, of {date}"
        );
    }
    assert_eq!(world.level_mm(end - 1), Some(STAGE_MM + ZERO_MM));
    (first..end).filter(|it| world.level_mm(*it).is_none()).count()
}

fn is_of_an_epoch(message: &Message) -> bool {
    match message {
        Message::ToWitness(ToWitness::Records(_)) => false,
        Message::ToWitness(_) | Message::ToStation(_) | Message::History(_) => true,
        _ => false,
    }
}

/// Demands that a witness soon saves station 0's crest and each of its minutes on the new scale.
#[track_caller]
fn assert_the_record_comes(world: &mut World, crest: Epoch, outage: Range<Epoch>) {
    let (saved, station) = (Rc::new(RefCell::new(BTreeMap::new())), world.node(0).member.key);
    let sink = saved.clone();
    world.crash_before(STATIONS.end, move |action| {
        if let Action::LateReports(reports) = action {
            let own = reports.iter().filter(|it| it.1.station == station);
            sink.borrow_mut().extend(own.map(|(epoch, it)| (*epoch, it.level_mm)));
        }
        false
    });
    world.run_epochs(20);
    let (saved, date) = (saved.borrow(), world.roster().from_epoch);
    assert!(date < crest && saved.range(date..).all(|it| *it.1 > ZERO_MM), "{saved:?}");
    assert_eq!(saved.get(&crest), Some(&(CREST_MM + ZERO_MM)), "{saved:?}");
    let minute = |epoch| LateReports::minute_of(world.charter.schedule, epoch);
    assert!(outage.into_iter().all(|epoch| saved.keys().any(|it| minute(*it) == minute(epoch))));
}

fn crest_in(world: &mut World, epochs: u64) -> Epoch {
    let crest = world.epoch() + epochs;
    world.set_gauge(0, move |epoch| Some(if epoch == crest { CREST_MM } else { STAGE_MM }));
    crest
}

#[test]
fn a9_a_station_that_hears_the_time_before_a_missed_calibration_loses_none_of_its_record() {
    for delay_ms in [4000, 20_000] {
        let (mut world, step) = still_river();
        let witnesses = world.founding_witnesses();
        world.partition(&[0], &witnesses);
        send(&mut world, vec![step]);
        see_through(&mut world, MINUTE_MS);
        let crest = crest_in(&mut world, 10);
        let outage = world.run_epochs(36);
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Rosters(_) | Message::Welcome(_) | Message::Log(_)) if letter.to == 0 => {
                Fate::DelayMs(delay_ms)
            }
            _ => Fate::Pass,
        });
        world.mend(&[0], &witnesses);
        assert_the_record_comes(&mut world, crest, outage);
    }
}

/// Those epochs are missed (O11), so the stations' records are all that is left of them.
#[test]
fn a9_a_calibration_that_is_settled_after_its_date_voids_no_record() {
    let (mut world, step) = still_river();
    lose_the_precommits_of_enactments(&mut world);
    send(&mut world, vec![step]);
    world.run_epochs(4);
    let crest = crest_in(&mut world, 5);
    let outage = world.run_epochs(24);
    world.heal_network();
    assert_the_record_comes(&mut world, crest, outage);
}

#[test]
fn a9_a_crest_counts_though_a_calibration_has_lowered_the_levels_in_its_minute() {
    let (mut world, step) = still_river();
    let table = Table::try_from(vec![(0, -ZERO_MM), (1, 1 - ZERO_MM)]).ok();
    let mut calibration = step.change.calibration().unwrap().into_owned();
    calibration.tables.values_mut().for_each(|it| it.clone_from(&table));
    let schedule = world.charter.schedule;
    let minute = move |epoch| LateReports::minute_of(schedule, epoch);
    let date = (world.epoch() + 6..).find(|it| minute(it - 2) == minute(it + 2)).unwrap();
    let order = Order::Amend(world.sign_roster(calibration.into(), date));
    world.order(STATIONS.end, basin_protocol::statement::encode(&order));
    world.run_epochs(2);
    let epochs = date + 1 - world.epoch();
    let (crest, witnesses) = (crest_in(&mut world, epochs), world.founding_witnesses());
    world.partition(&[0], &witnesses);
    world.run_epochs(epochs + 12);
    let sent = world.tap(|_, message| match message {
        Message::LateReports(late) => Some(late.reports),
        _ => None,
    });
    world.mend(&[0], &witnesses);
    world.run_epochs(6);
    let sent = BTreeMap::from_iter(sent.take().concat());
    assert_eq!(sent.get(&crest).map(|it| it.level_mm), Some(CREST_MM - ZERO_MM), "{sent:?}");
}

#[test]
fn o11_stations_that_have_missed_a_calibration_do_not_count() {
    for away in [3, 4] {
        let (mut world, step) = still_river();
        let first = world.epoch();
        world.lose(move |letter, message| letter.to < away && !is_of_an_epoch(&message));
        send(&mut world, vec![step]);
        world.run_epochs(4);
        world.heal_network();
        check_scales(&mut world, first);
    }
}

#[test]
fn o11_a_calibration_that_is_settled_after_its_date_has_no_reading_on_the_old_scale() {
    for restarts in [false, true] {
        let (mut world, step) = still_river();
        let first = world.epoch();
        lose_the_precommits_of_enactments(&mut world);
        send(&mut world, vec![step]);
        world.run_epochs(1);
        if restarts {
            world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
        }
        world.run_epochs(6);
        world.heal_network();
        assert!(check_scales(&mut world, first) > 0, "the record was not late");
    }
}

#[test]
fn o11_a_calibration_costs_no_epoch_among_liars_on_timely_links() {
    for strategy in
        [Strategy::Silent, Strategy::Equivocate, Strategy::BadLeader, Strategy::Selective]
    {
        for delay_ms in (0..5000).step_by(1200) {
            let (mut world, step) = still_river();
            world.form_gang(&[0, 1, 2, STATIONS.end], strategy);
            let first = world.run_epochs(1).end;
            world.run_for_ms(delay_ms);
            send(&mut world, vec![step]);
            assert_eq!(check_scales(&mut world, first), 0, "{strategy:?} after {delay_ms} ms");
        }
    }
}

/// One witness is dead, so the reading needs the one that is late.
#[test]
fn o11_a_witness_that_learns_of_a_calibration_after_the_tick_has_kept_the_reports() {
    let (mut world, step) = still_river();
    let (first, late) = (world.epoch(), STATIONS.end);
    world.crash(late + 1);
    let order = Order::Amend(world.sign_roster(step.change, first + 4));
    let learns_ms = world.charter.schedule.tick_ms(first + 4) + 100;
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::ToWitness(ToWitness::Choosing { epoch, .. })) if epoch < first + 4 => {
            Fate::Pass
        }
        Ok(Message::Rosters(_) | Message::ToWitness(ToWitness::Choosing { .. }))
            if letter.to == late =>
        {
            Fate::DelayMs(learns_ms.saturating_sub(letter.sent_ms.min(learns_ms - 100)))
        }
        _ => Fate::Pass,
    });
    world.order(late + 2, basin_protocol::statement::encode(&order));
    world.run_epochs(6);
    assert_eq!(world.level_mm(first + 4), Some(STAGE_MM + ZERO_MM));
}

#[test]
fn o11_a_calibration_that_lapses_holds_up_no_later_epoch() {
    let (mut world, step) = still_river();
    let list = world.sign_list(vec![step], BTreeSet::new(), 10_000);
    world.hand_in(&Order::List(list.clone()));
    assert!(
        world.run_until(MINUTE_MS, |it| it.log().unwrap().orders.number == list.statement.number)
    );
    let witnesses = world.ids(Role::Witness);
    witnesses.iter().for_each(|id| world.pause(*id));
    world.run_epochs(3);
    witnesses.iter().for_each(|id| world.resume(*id));
    world.run_epochs(2);
    assert!(world.run_epochs(3).all(|it| world.level_mm(it) == Some(STAGE_MM)));
}

#[test]
fn l3_a_calibration_neither_hides_a_flood_nor_makes_one() {
    for stage_mm in [CREST_MM, STAGE_MM] {
        let (mut world, step) = still_river();
        let is_in_flood_after = |world: &mut World, epochs| {
            for _ in 0..epochs {
                world.run_epochs(0);
                world.run_for_ms(world.plan.period_ms / 2);
                world.give_vitals(STATIONS.end);
            }
            [0, STATIONS.end].map(|id| world.outlook(id).is_in_flood)
        };
        assert_eq!(is_in_flood_after(&mut world, 2), [false; 2]);
        STATIONS.for_each(|id| world.set_gauge(id, move |_| Some(stage_mm)));
        is_in_flood_after(&mut world, 3);
        send(&mut world, vec![step]);
        see_through(&mut world, MINUTE_MS);
        assert_eq!(is_in_flood_after(&mut world, 30), [stage_mm == CREST_MM; 2]);
    }
}

/// No signature covers a datum, so a server gives a reading that of the newest roster that it knows.
#[test]
fn o11_a_witness_that_lacks_a_calibration_takes_no_reading_on_its_datum() {
    let (world, step) = still_river();
    assert_takes_no_reading_without(world, step);
}

#[test]
fn o11_a_witness_that_lacks_new_tables_takes_no_reading_on_their_scale() {
    let (world, step) = still_river();
    let refit = Calibration { datum: None, ..step.change.calibration().unwrap().into_owned() };
    assert_takes_no_reading_without(world, Change::from(refit).into());
}

#[track_caller]
fn assert_takes_no_reading_without(mut world: World, step: Step) {
    let id = STATIONS.end + 3;
    world.lose(move |sent, message| {
        sent.to == id && !(STATIONS.contains(&sent.from) && matches!(message, Message::History(_)))
    });
    send(&mut world, vec![step]);
    see_through(&mut world, MINUTE_MS);
    let last = world.run_epochs(12).end - 1;
    assert_eq!(world.level_mm(last), Some(STAGE_MM + ZERO_MM));
    let disk = &world.node(id).disk;
    let has_the_roster = disk.values.keys().any(|it| it.0.starts_with("roster-"));
    assert!(
        has_the_roster || disk.outcomes.range(world.roster().from_epoch..).next().is_none(),
        "it serves the reading on the old datum"
    );
}

/// Whether a node that misses the calibration, and is back so long after a tick, records a reading on the new
/// datum before it has the roster.
fn takes_a_reading_first(id: NodeId, is_cut: bool, offset_ms: u64) -> bool {
    let (mut world, step) = still_river();
    if is_cut {
        world.isolate(&[id])
    } else {
        world.crash(id)
    }
    send(&mut world, vec![step]);
    see_through(&mut world, MINUTE_MS);
    let date = world.roster().from_epoch;
    world.run_to_ms(world.charter.schedule.tick_ms(world.epoch() + 1) + offset_ms);
    if is_cut {
        world.heal_network()
    } else {
        world.restart(id)
    }
    let first = Rc::new(RefCell::new(None));
    let sink = first.clone();
    world.crash_before(id, move |action| {
        let is_a_reading = match action {
            Action::Put(label, _) if label.0.starts_with("roster-") => false,
            Action::Record(it) if it.iter().any(|it| it.0 >= date) => true,
            _ => return false,
        };
        sink.borrow_mut().get_or_insert(is_a_reading);
        false
    });
    world.run_epochs(6);
    assert!(world.node(id).disk.outcomes.contains_key(&date));
    first.take().unwrap()
}

#[test]
fn o11_a_node_that_was_away_for_a_calibration_gets_the_roster_before_any_reading_on_it() {
    let mut wrong = Vec::new();
    for (id, is_cut) in [(0, false), (0, true), (STATIONS.end + 3, false)] {
        let offsets_ms = (0..600).step_by(50).filter(|it| takes_a_reading_first(id, is_cut, *it));
        wrong.extend(offsets_ms.map(|it| (id, is_cut, it)));
    }
    assert_eq!(wrong, []);
}
