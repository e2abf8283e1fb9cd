//! The epochs for which a station has taken one level only, as its mark names them (A9).
//!
//! An old disk may hold unsigned entries of epochs that the lost disk has reported since. If the station never
//! took another level for such an epoch, the lost disk can only have signed that same entry. To sign it again
//! then gives the same report, which convicts nobody.

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::consensus::Span;

/// The copy of a mark is small. An outage needs one span, and each return of the link one more.
const MOST_SPANS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sampled {
    /// It has taken no level for this epoch or a later one.
    before: Epoch,
    /// In order. An epoch that is left out may have had two levels.
    once: Vec<Span>,
}

impl Sampled {
    pub fn is_once(&self, epoch: Epoch) -> bool {
        self.once.iter().any(|it| (it.first..=it.last).contains(&epoch))
    }

    /// The record has taken a level for this epoch.
    pub fn add(&mut self, epoch: Epoch) {
        if epoch < self.before {
            return self.strike(epoch, epoch);
        }
        match self.once.last_mut().filter(|it| it.last + 1 == self.before) {
            Some(span) => span.last = epoch,
            None => self.once.push(Span { first: epoch, last: epoch }),
        }
        self.before = epoch + 1;
        self.shorten();
    }

    /// No disk's unsigned entry of these epochs may be signed after a loss.
    pub fn strike(&mut self, first: Epoch, last: Epoch) {
        let outside = |it: Span| {
            let below = Span { first: it.first, last: it.last.min(first.saturating_sub(1)) };
            let above = Span { first: it.first.max(last + 1), last: it.last };
            [below, above].into_iter().filter(|it| it.first <= it.last)
        };
        self.once = self.once.iter().copied().flat_map(outside).collect();
        self.before = self.before.max(last + 1);
        self.shorten();
    }

    /// The newer half is spared, since a span begins with one epoch, and old ones may long have been sent.
    fn shorten(&mut self) {
        if self.once.len() > MOST_SPANS {
            let length = |at: &usize| self.once[*at].last - self.once[*at].first;
            (0..=MOST_SPANS / 2).min_by_key(length).map(|shortest| self.once.remove(shortest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a9_no_epoch_that_has_had_two_levels_counts_as_sampled_once() {
        let (mut sampled, mut counts, mut seed) = (Sampled::default(), [0; 4000], 7_u64);
        for step in 0..3000 {
            seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let epoch = 50 + step - if seed >> 60 == 0 { (seed >> 32) % 40 } else { 0 };
            let is_live = seed >> 56 == 255;
            counts[epoch as usize] += 1 + u32::from(is_live);
            if is_live {
                sampled.strike(epoch, epoch)
            } else {
                sampled.add(epoch)
            }
            assert!(!(0..4000).any(|it| counts[it as usize] > 1 && sampled.is_once(it)));
            assert!(sampled.once.len() <= MOST_SPANS);
        }
        assert_eq!(sampled.once.len(), MOST_SPANS);
    }

    #[test]
    fn a9_an_outage_counts_after_any_number_of_longer_ones_and_through_a_flapping_link() {
        let mut sampled = Sampled::default();
        let mut outage = |first: Epoch, epochs: u64| {
            (first..first + epochs).for_each(|it| sampled.add(it));
            sampled.strike(first + epochs, first + epochs);
            sampled.clone()
        };
        (1..20).for_each(|it| drop(outage(it * 1000, 100)));
        assert!(outage(20_000, 50).is_once(20_000));
        outage(21_000, 500);
        assert!((0..20).all(|it| outage(22_000 + it * 10, 2).is_once(21_000)));
    }
}
