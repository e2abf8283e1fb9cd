//! However a station's clock came to be ahead, it must leave no report that moves a later reading (T1).

use std::cell::Cell;
use std::rc::Rc;

use basin_adversary::sim::{Lie, NodeId, Plan, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::seats::Seat;
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{Action, Event, Ledger, Machine, Node, Now, Status};
use basin_reading::Epoch;

const HASTY: NodeId = 29;
const LOW_WATER_MM: i32 = 1000;
const FLOOD_MM: i32 = 6000;
const RISE_MM: i32 = 100;
/// The contract: a node is out for two more epochs after it comes back.
const GRACE_EPOCHS: u64 = 2;

/// A node whose monotonic clock has gained so much. Drift and slewing move both clocks alike.
pub struct Gaining(pub Node, pub Rc<Cell<u64>>);

impl Machine for Gaining {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        self.0.handle(Now { monotonic_ms: now.monotonic_ms + self.1.get(), ..now }, event, ledger)
    }

    fn wake_at_ms(&self) -> u64 {
        self.0.wake_at_ms()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

/// It takes two witnesses to get a report early (T3). T1 must hold whatever they say of the clock.
fn bear_out(world: &mut World, station: NodeId) {
    world.bear_out(&world.founding_witnesses()[..2], station);
}

/// The clock goes wrong at low water, and is put right. The river then rises, and a lying witness brings
/// out the last report that the station signed too early, beside 14 lies.
fn assert_harmless(go_wrong: impl FnOnce(&mut World, &Cell<u64>)) {
    let mut world = World::new(Plan::of(30, 4));
    let (gained_ms, river_mm) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(LOW_WATER_MM)));
    let gain = Rc::clone(&gained_ms);
    world.corrupt(HASTY, Rc::new(move |it| Box::new(Gaining(Node::new(it), Rc::clone(&gain)))));
    world.node_mut(HASTY).honest = true;
    for id in world.ids(Role::Station) {
        let river_mm = Rc::clone(&river_mm);
        world.set_gauge(id, move |_| Some(river_mm.get() + id as i32));
    }
    assert!(world.run_until_signing());
    world.run_epochs(6);
    let liar = world.founding_witnesses()[1];
    world.enlist(&Vec::from_iter((0..14).chain([liar])), Lie::Twins);
    let kept = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Report { epoch, report, .. })
            if (letter.from, letter.to) == (HASTY, liar) =>
        {
            Some((epoch, report))
        }
        _ => None,
    });
    bear_out(&mut world, HASTY);
    go_wrong(&mut world, &gained_ms);
    world.set_clock(HASTY, 0);
    let Some((epoch, report)) = kept.take().pop() else { return };
    let lead = epoch.saturating_sub(world.epoch());
    if lead <= GRACE_EPOCHS {
        return;
    }
    while world.epoch() < epoch - 1 {
        river_mm.set(river_mm.get() + RISE_MM);
        world.run_to_ms(world.charter.schedule.deadline_ms(world.epoch()) + 10);
    }
    world.run_to_ms(world.charter.schedule.tick_ms(epoch) - 10);
    river_mm.set(river_mm.get() + RISE_MM);
    (0..14).for_each(|id| world.set_gauge(id, |_| Some(LOW_WATER_MM)));
    assert!(world.node(HASTY).takes_part());
    // A witness closes on the first 29 reports, and the liars' are prompt.
    world.stall(&[HASTY - 1], world.now_ms()..world.now_ms() + 30);
    let step = Step::Reports(vec![(HASTY as Seat, report)]);
    let view = Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step });
    world.honest(Role::Witness).into_iter().for_each(|to| world.inject(liar, to, view.encode()));
    world.run_epochs(1);
    let (signed_mm, honest) = (world.level_mm(epoch).unwrap(), river_mm.get()..river_mm.get() + 30);
    assert!(
        honest.contains(&signed_mm),
        "{lead} epochs later {signed_mm} is signed, and the honest read {honest:?}"
    );
}

#[test]
fn t1_a_clock_that_is_ahead_at_the_start_is_harmless() {
    assert_harmless(|world, _| {
        world.crash(HASTY);
        world.set_clock(HASTY, 12 * world.plan.period_ms as i64);
        world.start(HASTY);
        bear_out(world, HASTY);
        world.run_epochs(4);
    });
}

#[test]
fn t1_a_clock_that_is_a_quarter_of_a_minute_ahead_for_a_second_is_harmless() {
    assert_harmless(|world, _| {
        world.run_for_ms(200);
        world.set_clock(HASTY, 3 * world.plan.period_ms as i64 - 500);
        bear_out(world, HASTY);
        world.run_for_ms(1000);
    });
}

/// It gains a minute without a step, at a rate that chrony allows itself. A crystal that is left alone
/// does the same in a week or two.
#[test]
fn t1_a_clock_that_drifts_ahead_is_harmless() {
    assert_harmless(|world, gained_ms| {
        while gained_ms.get() < 60_000 {
            gained_ms.set(gained_ms.get() + 40);
            world.set_clock(HASTY, gained_ms.get() as i64);
            world.run_for_ms(500);
        }
    });
}

fn set_river(world: &mut World, level_mm: i32) {
    for id in world.ids(Role::Station) {
        world.set_gauge(id, move |_| Some(level_mm + id as i32));
    }
}

/// One honest station's clock is five minutes ahead for two seconds, at low water. A witness keeps
/// what it reports then. Five minutes later the river is in flood, all 16 honest stations are timely,
/// and that witness shows the others the 14 liars' reports and the old one, ahead of the true ones.
#[test]
fn t1_a_clock_that_was_ahead_for_a_moment_leaves_no_report_that_moves_a_later_reading() {
    const MISLED: NodeId = 14;
    const AHEAD_EPOCHS: u64 = 60;
    let mut world = World::signing(Plan::of(30, 4));
    set_river(&mut world, LOW_WATER_MM);
    let (epoch, keeper) = (world.run_epochs(1).end + AHEAD_EPOCHS, world.founding_witnesses()[0]);
    let kept = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Report { epoch: of, report, .. })
            if (letter.from, letter.to, of) == (MISLED, keeper, epoch) =>
        {
            Some(report)
        }
        _ => None,
    });
    world.set_clock(MISLED, (AHEAD_EPOCHS * world.plan.period_ms) as i64);
    bear_out(&mut world, MISLED);
    world.run_for_ms(2000);
    world.set_clock(MISLED, 0);
    let kept = kept.take().pop();

    world.run_epochs(3);
    set_river(&mut world, FLOOD_MM);
    let tick_ms = world.roster().schedule.tick_ms(epoch);
    world.run_to_ms(tick_ms - 1000);
    assert!(world.node(MISLED).takes_part());
    for liar in (0..14).chain([keeper]) {
        world.node_mut(liar).honest = false;
        world.crash(liar);
    }
    world.run_to_ms(tick_ms - 10);
    world.stall(&[29], tick_ms - 10..tick_ms + 20);
    let lies = (0..MISLED).map(|id| world.forge_report(id, epoch, LOW_WATER_MM));
    let step = Step::Reports(lies.chain(kept.map(|it| (MISLED as Seat, it))).collect());
    let shown = Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step });
    world.honest(Role::Witness).into_iter().for_each(|to| world.inject(keeper, to, shown.encode()));
    world.run_epochs(1);
    let (level_mm, honest) = (world.level_mm(epoch).unwrap(), FLOOD_MM + 14..=FLOOD_MM + 29);
    assert!(honest.contains(&level_mm), "{level_mm} mm is signed, and the honest read {honest:?}");
}

/// So long after a tick, the clock steps ahead by a period and a half for a moment.
/// Returns the epochs of the reports that follow, each with the true epoch in which it was sent.
fn reports_around_a_short_step(after_ms: u64, then: fn(&mut World)) -> Vec<(Epoch, Epoch)> {
    let mut world = World::signing(Plan::of(5, 4));
    let (witness, schedule) = (world.founding_witnesses()[0], world.charter.schedule);
    world.run_epochs(1);
    world.run_for_ms(after_ms);
    let reports = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Report { epoch, .. })
            if (letter.from, letter.to) == (0, witness) =>
        {
            Some((epoch, schedule.epoch_at(letter.sent_ms)))
        }
        _ => None,
    });
    world.set_clock(0, 3 * world.plan.period_ms as i64 / 2);
    then(&mut world);
    world.run_for_ms(500);
    world.set_clock(0, 0);
    world.run_epochs(GRACE_EPOCHS + 2);
    reports.take()
}

/// Two reports of one epoch would convict it for good.
#[test]
fn a1_a_clock_that_steps_into_the_next_epoch_and_back_reports_no_epoch_twice() {
    for after_ms in [1000, 4000] {
        let reports = reports_around_a_short_step(after_ms, |world| {
            // Only the liar gets the reports, and it gives none back.
            let liar = world.founding_witnesses()[0];
            bear_out(world, 0);
            world.lose(move |it, message| match message {
                Message::ToWitness(_) => it.from == 0 && it.to != liar,
                Message::Welcome(_) => it.from == liar,
                _ => false,
            });
        });
        let epochs = Vec::from_iter(reports.iter().map(|it| it.0));
        assert!(epochs.len() > 1 && epochs.is_sorted_by(|a, b| a < b), "it reports {epochs:?}");
    }
}

#[test]
fn t1_a_clock_that_is_a_little_ahead_signs_no_report_before_its_epoch() {
    for (epoch, sent_in) in reports_around_a_short_step(4000, |_| ()) {
        assert!(epoch <= sent_in, "in epoch {sent_in} it reports {epoch}, which has not begun");
    }
}
