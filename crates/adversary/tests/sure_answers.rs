//! An exhaustive model of how many sure answers a witness needs after a start (C7).
//!
//! A quorum has settled one record in a slot, so its honest members hold a lock. The log forks if a quorum
//! later prevotes another, which takes witnesses that are sure and hold no lock, or that lie. Honest
//! witnesses restart and are put back any number of times, as long as one of them keeps the lock. Liars
//! answer that they are sure and hold nothing. A witness takes all its answers at one moment.
#![cfg(test)]

use std::collections::BTreeSet;

use basin_reading::WitnessQuorum;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    has_the_lock: bool,
    is_sure: bool,
}

/// What the honest witness `me` can become in one step. An answer with the lock gives it the lock.
fn steps(honest: &[Witness], me: usize, liars: usize, needed: usize) -> Vec<Witness> {
    let own = honest[me];
    let others = || honest.iter().enumerate().filter(|it| it.0 != me).map(|it| it.1);
    let is_kept = others().any(|it| it.has_the_lock);
    let blind = others().filter(|it| it.is_sure && !it.has_the_lock).count();
    let restarted = Witness { is_sure: false, ..own };
    let put_back = is_kept.then_some(Witness { has_the_lock: false, is_sure: false });
    let told_by_all = Witness { has_the_lock: own.has_the_lock || is_kept, is_sure: true };
    let told_by_enough = (blind + liars >= needed).then_some(Witness { is_sure: true, ..own });
    [restarted, told_by_all].into_iter().chain(put_back).chain(told_by_enough).collect()
}

fn forks(witnesses: usize, liars: usize, needed: usize) -> bool {
    let quorum = WitnessQuorum::of(witnesses).settling();
    let at_first = |seat| Witness { has_the_lock: seat >= witnesses - quorum, is_sure: true };
    let mut open = vec![Vec::from_iter((0..witnesses - liars).map(at_first))];
    let mut seen = BTreeSet::new();
    while let Some(honest) = open.pop() {
        if honest.iter().filter(|it| it.is_sure && !it.has_the_lock).count() + liars >= quorum {
            return true;
        }
        for me in 0..honest.len() {
            for changed in steps(&honest, me, liars, needed) {
                let mut next = honest.clone();
                next[me] = changed;
                next.sort();
                open.extend(seen.insert(next.clone()).then_some(next));
            }
        }
    }
    false
}

/// Among five, a fourth answer would bear a second liar beside the old disks. But then one witness that
/// is down would stop the log after any restart.
#[test]
fn c7_the_answers_that_a_witness_needs_are_enough_and_one_fewer_is_not() {
    for (witnesses, liars) in [(3, 0), (4, 1), (5, 1), (6, 2), (7, 2)] {
        let needed = WitnessQuorum::of(witnesses).reassuring();
        assert!(!forks(witnesses, liars, needed), "{needed} of {witnesses} are too few");
        assert!(forks(witnesses, liars, needed - 1), "fewer of {witnesses} would do");
    }
    assert!(forks(5, 2, 3) && !forks(5, 2, 4));
}

#[test]
fn c7_at_every_size_the_answers_bear_the_faulty_witnesses_and_any_number_of_old_disks() {
    for witnesses in 1..=16 {
        let quorum = WitnessQuorum::of(witnesses);
        assert!(!forks(witnesses, quorum.max_faulty(), quorum.reassuring()), "{witnesses}");
    }
}
