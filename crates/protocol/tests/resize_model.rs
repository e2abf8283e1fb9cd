//! A model of a reach that changes its size under one key (O15). It shares no code with the product.
//!
//! One roster drops and adds stations. The key is then dealt from the old sharing to a new one, and the
//! old one is erased, except on the disks of liars and of stations that are away. The attacker may take
//! over any station at any time, with all that its disk then holds, as far as the promised limits allow.
//! The model visits every state, and looks for a stolen key or a level that no honest gauge bears out.
#![cfg(test)]

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Before,
    /// The new stations have been dealt shares, and report from the roster's date.
    Dealt,
    Erased,
    /// Every dam has either heard of the new roster, or has stopped counting by the old one.
    Known,
}

#[derive(Clone, Copy)]
struct Rules {
    /// The new roster's limit on liars binds from the first dealing, and not only from the erasure.
    new_limit_at_once: bool,
    /// The old roster's limit binds until the dams know, and not only until the erasure.
    old_limit_until_known: bool,
    /// Disks that miss the erasure count with the old roster's liars, which must stay below its threshold.
    counts_unwiped_disks: bool,
    /// A station that has erased its old share signs no new level under the old roster.
    refuses_the_old_size: bool,
    /// A dam that has not heard the old roster confirmed lately gives no bracket by it.
    voucher_lapses: bool,
}

const CHOSEN: Rules = Rules {
    new_limit_at_once: true,
    old_limit_until_known: true,
    counts_unwiped_disks: true,
    refuses_the_old_size: true,
    voucher_lapses: true,
};

const LEAVERS: usize = 0;
const STAYERS: usize = 1;
const NEWCOMERS: usize = 2;

/// Stations of one kind are alike, so it counts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    phase: Phase,
    lying: [usize; 3],
    /// The attacker's shares of the old sharing.
    old_shares: usize,
    /// The honest stations that still hold an old share after the erasure.
    unwiped: [usize; 2],
}

fn borne(stations: usize) -> usize {
    (stations - 1) / 2
}

fn threshold(stations: usize) -> usize {
    stations - borne(stations)
}

struct Reach {
    kinds: [usize; 3],
    rules: Rules,
}

impl Reach {
    /// Of the old roster, and of the new.
    fn in_each(of: [usize; 3]) -> (usize, usize) {
        (of[LEAVERS] + of[STAYERS], of[STAYERS] + of[NEWCOMERS])
    }

    fn is_promised(&self, state: State) -> bool {
        let ((old, new), (old_liars, new_liars)) =
            (Self::in_each(self.kinds), Self::in_each(state.lying));
        let old_ends = if self.rules.old_limit_until_known { Phase::Known } else { Phase::Erased };
        let new_begins = if self.rules.new_limit_at_once { Phase::Dealt } else { Phase::Erased };
        let at_risk = state.old_shares + state.unwiped[LEAVERS] + state.unwiped[STAYERS];
        (state.phase >= old_ends || old_liars <= borne(old))
            && (state.phase < new_begins || new_liars <= borne(new))
            && (!self.rules.counts_unwiped_disks || at_risk < threshold(old))
    }

    fn successors(&self, state: State) -> Vec<State> {
        let mut all = Vec::new();
        let honest = |kind: usize| self.kinds[kind] - state.lying[kind];
        for kind in (0..3).filter(|it| honest(*it) > 0) {
            let mut next = state;
            next.lying[kind] += 1;
            next.old_shares += usize::from(kind != NEWCOMERS && state.phase < Phase::Erased);
            if kind != NEWCOMERS && state.unwiped[kind] > 0 {
                next.unwiped[kind] -= 1;
                next.old_shares += 1;
            }
            all.push(next);
        }
        match state.phase {
            Phase::Before => all.push(State { phase: Phase::Dealt, ..state }),
            Phase::Dealt => all.extend((0..=honest(LEAVERS)).flat_map(|leavers| {
                let erased =
                    move |it| State { phase: Phase::Erased, unwiped: [leavers, it], ..state };
                (0..=honest(STAYERS)).map(erased)
            })),
            Phase::Erased => all.push(State { phase: Phase::Known, ..state }),
            Phase::Known => {}
        }
        all.retain(|it| self.is_promised(*it));
        all
    }

    fn breach(&self, state: State) -> Option<&'static str> {
        let ((old, new), (old_liars, new_liars)) =
            (Self::in_each(self.kinds), Self::in_each(state.lying));
        let fool_the_old_size = old_liars > borne(old);
        if state.old_shares >= threshold(old) {
            Some("the old shares give the key")
        } else if state.phase >= Phase::Dealt && new_liars >= threshold(new) {
            Some("the new shares give the key")
        } else if fool_the_old_size && !self.rules.refuses_the_old_size {
            Some("lying witnesses have a level signed on the old roster's reports")
        } else if fool_the_old_size && (state.phase < Phase::Known || !self.rules.voucher_lapses) {
            Some("a dam takes a bracket of lies")
        } else {
            None
        }
    }

    fn breaches(&self) -> BTreeSet<&'static str> {
        let first = State { phase: Phase::Before, lying: [0; 3], old_shares: 0, unwiped: [0; 2] };
        let (mut seen, mut open) = (BTreeSet::from([first]), vec![first]);
        while let Some(state) = open.pop() {
            open.extend(self.successors(state).into_iter().filter(|it| seen.insert(*it)));
        }
        seen.into_iter().filter_map(|it| self.breach(it)).collect()
    }
}

fn breaches(rules: Rules) -> Vec<&'static str> {
    let small = (0..6).flat_map(|a| (0..6).flat_map(move |b| (0..6).map(move |c| [a, b, c])));
    let all = small.chain([[0, 6, 24], [10, 20, 0]]);
    let sound = all.filter(|it| it[STAYERS] + it[LEAVERS].min(it[NEWCOMERS]) >= 3);
    let found = sound.flat_map(|kinds| Reach { kinds, rules }.breaches());
    Vec::from_iter(BTreeSet::from_iter(found))
}

#[test]
fn within_the_limits_of_both_sizes_nobody_gains_the_key_or_a_false_level() {
    assert_eq!(breaches(CHOSEN), [""; 0]);
}

#[test]
fn each_rule_is_needed() {
    let level = "lying witnesses have a level signed on the old roster's reports";
    for (rules, breach) in [
        (Rules { new_limit_at_once: false, ..CHOSEN }, "the new shares give the key"),
        (Rules { counts_unwiped_disks: false, ..CHOSEN }, "the old shares give the key"),
        (Rules { refuses_the_old_size: false, ..CHOSEN }, level),
        (Rules { old_limit_until_known: false, ..CHOSEN }, "a dam takes a bracket of lies"),
        (Rules { voucher_lapses: false, ..CHOSEN }, "a dam takes a bracket of lies"),
    ] {
        assert_eq!(breaches(rules), [breach]);
    }
}
