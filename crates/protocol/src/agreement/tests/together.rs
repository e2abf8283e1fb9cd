//! Several witnesses that choose together, on random networks.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::fixture::entropy;
use crate::machine::Entropy;

struct Network {
    honest: Vec<Rig>,
    /// By the time of arrival: the sender, the receiver and the step.
    under_way: BTreeMap<u64, Vec<(Seat, Seat, Step)>>,
    dice: Entropy,
}

impl Network {
    /// Station 7 tells each honest witness another level, between 130 and 140.
    fn new(seed: u8, honest: Seat) -> Self {
        let honest = (0..honest).map(|seat| {
            let mut rig = Rig::of(seat, 0..0);
            rig.hear([reports(1..7), vec![report_of(7, 131 + 2 * i32::from(seat))]].concat());
            rig
        });
        Self { honest: honest.collect(), under_way: BTreeMap::new(), dice: entropy(seed.into()) }
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.dice.next_u64() % bound
    }

    /// The honest witnesses' choices, once all have one or this time has come.
    fn run(&mut self, most_delay_ms: u64, until_ms: u64) -> BTreeSet<Option<i32>> {
        for now_ms in 0..=until_ms {
            for (from, to, step) in self.under_way.remove(&now_ms).unwrap_or_default() {
                if let Some(rig) = self.honest.get_mut(usize::from(to)) {
                    rig.elapsed_ms = now_ms;
                    rig.receive(from, step).unwrap();
                }
            }
            for from in 0..self.honest.len() {
                for (_, to, step) in std::mem::take(&mut self.honest[from].run_to(now_ms).sent) {
                    let delays_ms = [1, most_delay_ms, 1 + self.below(most_delay_ms)];
                    let at_ms = now_ms + delays_ms[self.below(3) as usize];
                    self.under_way.entry(at_ms).or_default().push((from as Seat, to, step));
                }
            }
            if self.honest.iter().all(|it| it.choice_mm().is_some()) {
                break;
            }
        }
        self.honest.iter().map(Rig::choice_mm).collect()
    }
}

fn assert_one_choice(choices: &BTreeSet<Option<i32>>, seed: u8) {
    assert!(choices.len() == 1 && !choices.contains(&None), "seed {seed}: {choices:?}");
}

#[test]
fn a4_witnesses_of_which_none_lies_choose_alike_however_slow_they_are() {
    for seed in 0..60 {
        assert_one_choice(&Network::new(seed, 4).run(5 * DELTA_MS, 300 * DELTA_MS), seed);
    }
}

/// The liar's views have each honest witness bid another level. It then bids any of those, to anybody, at any time.
#[test]
fn a4_timely_witnesses_choose_alike_in_two_turns_whatever_a_liar_bids() {
    for seed in 0..120 {
        let mut network = Network::new(seed, 3);
        for to in 0..3 {
            let lie = report_of(0, [0, 300][network.below(2) as usize]);
            network.under_way.entry(1).or_default().push((3, to, view(3, vec![lie])));
        }
        for _ in 0..network.below(5) {
            let bid = bid(1 + network.below(3) as u8 / 2, 130 + network.below(2) as i32, &[3]);
            let (to, at_ms) = (network.below(3) as Seat, network.below(4 * DELTA_MS));
            network.under_way.entry(at_ms).or_default().push((3, to, Step::Bid(Box::new(bid))));
        }
        assert_one_choice(&network.run(HOP_MS, 4 * DELTA_MS), seed);
    }
}
