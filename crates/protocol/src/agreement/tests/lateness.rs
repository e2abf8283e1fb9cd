//! For how long a station that is often late is awaited.

use super::*;
use crate::fixture::PERIOD_MS;

const LAST_CALL_MS: u64 = PERIOD_MS * 3 / 8;

impl Rig {
    /// Closes the epoch, and begins it anew with what the witness remembers.
    fn settle(&mut self, epoch: Epoch, is_signed: bool) {
        let Self { choosing, mut attendance, awaited, .. } =
            std::mem::replace(self, Self::awaiting(0..0));
        let authors = choosing.gathering.reports().authors();
        let instance = Instance { epoch, ..instance() };
        attendance.settle(&instance, (authors, Seats::all(4)), &choosing.overtime, is_signed);
        (self.attendance, self.awaited) = (attendance, awaited);
    }

    /// An epoch in which five stations are timely and these are so late. Returns when the witness closed.
    fn with_late(&mut self, late: Range<Seat>, late_ms: u64) -> u64 {
        self.hear(reports((0..8).filter(|it| !late.contains(it))));
        let closing = self.run_to(late_ms).hear(reports(late)).run_to(PERIOD_MS).closing();
        self.settle(EPOCH, true);
        closing.unwrap().0
    }

    /// An epoch in which the others' views have stations 0 to 4, which are `step_mm` apart. The rest come
    /// so late. Returns when the witness bid.
    fn in_a_flood(&mut self, step_mm: i32, late_ms: u64, is_signed: bool) -> u64 {
        let list = |seats: Range<Seat>| {
            Vec::from_iter(seats.map(|it| report_of(it, step_mm * i32::from(it))))
        };
        self.hear(list(0..5));
        (1..4).for_each(|seat| self.receive(seat, view(seat, list(0..5))).unwrap());
        let bid = self.run_to(late_ms).hear(list(5..8)).run_to(PERIOD_MS).own_bid(1);
        self.settle(EPOCH, is_signed);
        bid.unwrap().0
    }
}

#[test]
fn a2_stations_that_are_always_late_are_awaited_until_the_last_call_in_every_epoch() {
    let mut rig = Rig::awaiting(0..8);
    for late_ms in [2000, LAST_CALL_MS - 1, 2 * DELTA_MS] {
        let closings_ms = [(); 30].map(|()| rig.with_late(5..8, late_ms));
        assert_eq!(closings_ms, [late_ms.min(LAST_CALL_MS); 30]);
    }
    assert_eq!(rig.with_late(7..8, 2000), 0, "the last report is not needed");
}

#[test]
fn a3_only_a_level_in_doubt_is_held_back_for_stations_that_the_others_views_lack() {
    let mut rig = Rig::awaiting(0..8);
    (0..9).for_each(|_| _ = rig.with_late(5..8, 2000));
    assert!(rig.in_a_flood(10, 3000, true) < 2 * DELTA_MS);
    assert_eq!(rig.in_a_flood(120, 3000, true), 3000);
}

#[test]
fn a3_the_overtime_is_free_while_epochs_are_on_time() {
    let mut rig = Rig::awaiting(0..8);
    assert_eq!([(); 20].map(|()| rig.in_a_flood(120, 3000, true)), [3000; 20]);
}

#[test]
fn a3_three_late_epochs_cost_a_station_the_overtime_for_an_hour() {
    let mut rig = Rig::awaiting(0..8);
    let bids_ms = [(); 5].map(|()| rig.in_a_flood(120, 3000, false));
    assert_eq!(bids_ms, [3000, 3000, 3000, LAST_CALL_MS, LAST_CALL_MS]);
    let bids_ms = [719, 720].map(|later| {
        rig.hear(reports(0..8)).settle(EPOCH + later, true);
        rig.in_a_flood(120, 3000, true)
    });
    assert_eq!(bids_ms, [LAST_CALL_MS, 3000]);
}

#[test]
fn a3_one_late_epoch_costs_the_overtime_if_the_wait_was_in_vain() {
    let mut rig = Rig::awaiting(0..8);
    rig.in_a_flood(120, PERIOD_MS - 1, true);
    assert_eq!(rig.in_a_flood(120, 3000, true), 3000);
    rig.in_a_flood(120, PERIOD_MS - 1, false);
    assert_eq!(rig.in_a_flood(120, 3000, true), LAST_CALL_MS);
}

#[test]
fn a3_a_late_epoch_does_not_count_against_a_station_that_made_the_last_call() {
    let mut rig = Rig::awaiting(0..8);
    (0..5).for_each(|_| _ = rig.in_a_flood(120, LAST_CALL_MS - 1, false));
    assert_eq!(rig.in_a_flood(120, 3000, true), 3000);
}

#[test]
fn a3_no_overtime_is_given_to_stations_too_few_to_move_the_level() {
    let bids_ms = [6, 8].map(|awaited| {
        let mut rig = Rig::awaiting(0..awaited);
        let list = Vec::from_iter((0..).zip([0, 10, 20, 170, 180]).map(|it| report_of(it.0, it.1)));
        rig.hear(list.clone());
        (1..4).for_each(|seat| rig.receive(seat, view(seat, list.clone())).unwrap());
        rig.run_to(PERIOD_MS).own_bid(1).unwrap().0
    });
    assert!(bids_ms[0] < 2 * DELTA_MS && bids_ms[1] > LAST_CALL_MS, "{bids_ms:?}");
}

#[test]
fn a3_a_report_that_comes_in_the_overtime_counts_though_the_wait_for_others_runs_out() {
    let mut rig = Rig::awaiting(0..8);
    let list = Vec::from_iter((0..).zip([0, 10, 20, 170, 180]).map(|it| report_of(it.0, it.1)));
    rig.hear(list.clone());
    (1..4).for_each(|seat| rig.receive(seat, view(seat, list.clone())).unwrap());
    rig.run_to(LAST_CALL_MS + HOP_MS).hear(vec![report_of(5, 190)]);
    assert!(rig.own_bid(1).is_none(), "the level is no longer in doubt");
    let listed = rig.run_to(PERIOD_MS).sent.iter().find_map(|(_, _, step)| match step {
        Step::Bid(it) => Some(it.reports.known.len() + it.reports.others.len()),
        _ => None,
    });
    assert_eq!(listed, Some(6));
}
