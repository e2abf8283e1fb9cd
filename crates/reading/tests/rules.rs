//! The arithmetic of names, epochs and quorums.
#![cfg(test)]

use basin_reading::{Quorum, ReachId, Schedule, WitnessQuorum};

#[test]
fn a_reach_has_exactly_one_spelling() {
    for number in 0..=u16::MAX {
        assert_eq!(ReachId(number).to_string().parse(), Ok(ReachId(number)));
    }
    for bad in ["", "r", "r7", "r007", "R07", "r+7", "r-1", "r07 ", "07", "r65536", "r٧"] {
        assert!(bad.parse::<ReachId>().is_err(), "{bad:?}");
    }
}

#[test]
fn an_epoch_runs_from_its_tick_to_the_next() {
    let schedule = Schedule { period_ms: 5000, phase_ms: 937 };
    assert_eq!(schedule.tick_ms(359_812_345), 1_799_061_725_937);
    assert_eq!(schedule.deadline_ms(359_812_345), 1_799_061_730_937);
    assert_eq!(schedule.epoch_at(1_799_061_725_936), 359_812_344);
    assert_eq!(schedule.epoch_at(1_799_061_725_937), 359_812_345);
    assert_eq!(schedule.epoch_at(1_799_061_730_936), 359_812_345);
}

#[test]
fn hostile_numbers_do_not_overflow() {
    assert_eq!(Schedule { period_ms: 5000, phase_ms: 937 }.deadline_ms(u64::MAX), u64::MAX);
    assert_eq!(Schedule { period_ms: 0, phase_ms: u64::MAX }.epoch_at(5), 0);
}

#[test]
fn thirty_stations_and_four_witnesses_have_the_documented_thresholds() {
    let quorum = Quorum::of(30);
    assert_eq!(quorum.max_faulty(), 14);
    assert_eq!(quorum.one_honest(), 15);
    assert_eq!(quorum.honest_alone(), 16);
    assert_eq!(quorum.honest_majority(), 29);
    assert_eq!(quorum.outvoted_on_any_network(), 7);
}

#[test]
fn the_thresholds_among_one_to_seven_witnesses() {
    let each =
        |of: fn(WitnessQuorum) -> usize| [1, 2, 3, 4, 5, 6, 7].map(WitnessQuorum::of).map(of);
    assert_eq!(each(WitnessQuorum::settling), [1, 2, 2, 3, 4, 5, 5]);
    assert_eq!(each(|it| it.former().settling()), [1, 2, 2, 3, 4, 4, 5]);
    assert_eq!(each(WitnessQuorum::max_lying), [0, 0, 0, 1, 2, 2, 2]);
    assert_eq!(each(WitnessQuorum::one_honest), [1, 1, 2, 2, 3, 3, 3]);
    assert_eq!(each(WitnessQuorum::one_working), [1, 1, 2, 2, 2, 2, 3]);
    assert_eq!(each(WitnessQuorum::reassuring), [1, 1, 2, 3, 3, 4, 5]);
    assert_eq!(each(WitnessQuorum::parts), [1, 1, 2, 3, 3, 3, 5]);
}

#[test]
fn at_every_size_the_liars_alone_reach_no_threshold() {
    for stations in 1..=64 {
        let quorum = Quorum::of(stations);
        assert!(quorum.honest_alone() > quorum.max_faulty());
        assert!(2 * quorum.honest_alone() > stations);
        assert!(quorum.honest_majority() <= stations);
    }
}

#[test]
fn r4_quorums_before_and_after_adding_a_witness_share_one_more_than_may_lie() {
    for before in 1..16 {
        let [old, new] = [before, before + 1].map(WitnessQuorum::of);
        let shared = old.settling() + new.settling() - (before + 1);
        assert!(shared > old.max_lying(), "from {before} witnesses");
    }
}

#[test]
fn at_every_size_two_quorums_of_witnesses_share_one_more_than_may_lie() {
    for witnesses in 1..=16 {
        let quorum = WitnessQuorum::of(witnesses);
        assert!(2 * quorum.settling() - witnesses > quorum.max_lying());
        assert!(quorum.max_lying() >= quorum.max_faulty());
        assert!(quorum.settling_despite_liars() <= witnesses, "the faulty ones can stop the reach");
        assert!((quorum.max_lying() + 1..=quorum.settling()).contains(&quorum.one_honest()));
        assert!(quorum.one_working() + quorum.max_lying() <= quorum.settling());
        assert!(quorum.parts() > quorum.max_lying());
    }
}
