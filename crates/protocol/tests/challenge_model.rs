//! A model of the ration for challenges (P5): what strangers can cost a reach, and how long a dam waits.
//!
//! A witness has its turn in every n-th epoch, and signs then if anybody waits and its ration allows. Every
//! waiting nonce is in the pool, so a dam waits until the next signature of a working witness.

use basin_protocol::challenge::{EPOCHS_PER_ANSWER, Ration, SAVED_ANSWERS};

const EPOCHS: u64 = 20_000;

/// The epochs with a signature. The `blocker` is dead, or leaves the dam's nonce out.
fn signed(witnesses: u64, blocker: Option<u64>, is_asked: impl Fn(u64) -> bool) -> Vec<u64> {
    let mut rations = vec![Ration::default(); witnesses as usize];
    let signs = |epoch: &u64| {
        let seat = epoch % witnesses;
        Some(seat) != blocker
            && is_asked(*epoch)
            && rations[seat as usize].spend(*epoch, |stretch| stretch % witnesses == seat)
    };
    (0..EPOCHS).filter(signs).collect()
}

#[test]
fn strangers_add_under_eight_percent_whenever_they_ask() {
    for (witnesses, every) in (1..=7).flat_map(|n| (1..40).map(move |every| (n, every))) {
        for count in [
            signed(witnesses, None, |epoch| epoch % every == 0).len(),
            signed(witnesses, None, |epoch| epoch / (10 * every) % 2 == 0).len(),
        ] {
            assert!(count as u64 * 100 <= EPOCHS * 8, "{count} among {witnesses}");
        }
    }
}

#[test]
fn a_flood_and_one_witness_cannot_keep_a_dam_from_its_answer() {
    for witnesses in 4..=7 {
        for blocker in (0..witnesses).map(Some).chain([None]) {
            let epochs = signed(witnesses, blocker, |_| true);
            let longest = epochs.windows(2).map(|it| it[1] - it[0]).max().unwrap();
            let stretches = 1 + u64::from(blocker.is_some());
            assert!(longest < stretches * EPOCHS_PER_ANSWER + witnesses, "{longest}");
        }
    }
}

#[test]
fn dams_that_start_one_after_another_in_a_quiet_reach_do_not_wait() {
    let starts = 1000..1000 + 5 * SAVED_ANSWERS;
    assert_eq!(signed(5, None, |epoch| starts.contains(&epoch)), Vec::from_iter(starts.clone()));
}
