//! A model of the ration for challenges (P5): what strangers can cost a reach, and how long a dam waits.
//!
//! Several witnesses have a turn in each epoch, and each signs then if anybody waits and its ration allows. Every
//! waiting nonce is in the pool, so a dam waits until the next signature of a working witness.

use basin_protocol::challenge::{EPOCHS_PER_ANSWER, Ration, SAVED_ANSWERS, rank};
use basin_reading::WitnessQuorum;

const EPOCHS: u64 = 20_000;

/// A stranger asks again after each answer.
const FLOOD: usize = usize::MAX;

/// The epoch of each signature. The `blockers` are dead, or leave the dam's nonce out.
fn signed(witnesses: u64, blockers: &[u64], answers_wanted: impl Fn(u64) -> usize) -> Vec<u64> {
    let (mut rations, mut epochs) = (vec![Ration::default(); witnesses as usize], Vec::new());
    let leads = |seat| move |turn| turn % witnesses == seat;
    for epoch in 0..EPOCHS {
        let rank_of = |seat| rank(WitnessQuorum::of(witnesses as usize), epoch, leads(seat));
        let mut seats = Vec::from_iter((0..witnesses).filter(|it| !blockers.contains(it)));
        seats.retain(|it| rank_of(*it).is_some());
        seats.sort_by_key(|it| rank_of(*it));
        let signers = seats.into_iter().filter(|it| rations[*it as usize].spend(epoch, leads(*it)));
        epochs.extend(signers.take(answers_wanted(epoch)).map(|_| epoch));
    }
    epochs
}

#[test]
fn strangers_add_under_eight_percent_whenever_they_ask() {
    for (witnesses, every) in (1..=7).flat_map(|n| (1..40).map(move |every| (n, every))) {
        for count in [
            signed(witnesses, &[], |epoch| FLOOD * usize::from(epoch % every == 0)).len(),
            signed(witnesses, &[], |epoch| FLOOD * usize::from(epoch / (10 * every) % 2 == 0))
                .len(),
        ] {
            assert!(count as u64 * 100 <= EPOCHS * 8, "{count} among {witnesses}");
        }
    }
}

#[test]
fn a_flood_and_one_witness_cannot_keep_a_dam_from_its_answer() {
    for witnesses in 4..=7 {
        for blocker in (0..witnesses).map(Some).chain([None]) {
            let epochs = signed(witnesses, blocker.as_slice(), |_| FLOOD);
            let longest = epochs.windows(2).map(|it| it[1] - it[0]).max().unwrap();
            let stretches = 1 + u64::from(blocker.is_some());
            assert!(longest < stretches * EPOCHS_PER_ANSWER + witnesses, "{longest}");
        }
    }
}

#[test]
fn dams_that_start_one_after_another_in_a_quiet_reach_do_not_wait() {
    let starts = 1000..1000 + 5 * SAVED_ANSWERS;
    let answered = signed(5, &[], |epoch| starts.contains(&epoch).into());
    assert_eq!(answered, Vec::from_iter(starts));
}

#[test]
fn no_two_witnesses_of_five_make_a_dam_wait_for_a_later_epoch() {
    let starts = Vec::from_iter((0..EPOCHS).step_by(67));
    for blockers in (0..25).map(|it| [it / 5, it % 5]) {
        assert_eq!(signed(5, &blockers, |epoch| (epoch % 67 == 0).into()), starts);
    }
}
