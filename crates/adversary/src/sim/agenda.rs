//! The steps to come: by time, then with wakes last (duty 3), and then in the order of scheduling.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::driver::Step;

#[derive(Default)]
pub(super) struct Agenda {
    /// The time, the turn within it, and the step's slot. Steps are large, so they stay where they are.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<Step>>,
    free: Vec<usize>,
    added: u64,
}

impl Agenda {
    pub fn add(&mut self, at_us: u64, step: Step) {
        self.added += 1;
        let turn = u64::from(matches!(step, Step::Wake(_))) << 63 | self.added;
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(step);
        self.order.push(Reverse((at_us, turn, slot)));
    }

    pub fn next_before(&mut self, until_us: u64) -> Option<(u64, Step)> {
        self.order.peek().filter(|Reverse((at_us, ..))| *at_us < until_us)?;
        let Reverse((at_us, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((at_us, self.slots[slot].take()?))
    }
}
