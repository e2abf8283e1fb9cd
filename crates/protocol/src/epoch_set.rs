//! A set of epochs that is small as long as they are mostly consecutive.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basin_reading::Epoch;

/// Remembers in which epochs a node has spoken, however its clock jumps.
#[derive(Clone, Debug, Default)]
pub struct EpochSet {
    /// First epoch to last epoch, of runs that do not touch.
    runs: BTreeMap<Epoch, Epoch>,
}

impl EpochSet {
    /// Beyond this the oldest run is forgotten.
    const MAX_RUNS: usize = 256;

    pub fn contains(&self, epoch: Epoch) -> bool {
        self.runs.range(..=epoch).next_back().is_some_and(|(_, last)| epoch <= *last)
    }

    /// Whether the epoch is new to the set.
    pub fn insert(&mut self, epoch: Epoch) -> bool {
        if self.contains(epoch) {
            return false;
        }
        let before = self.runs.range(..epoch).next_back().filter(|(_, last)| **last + 1 == epoch);
        let first = before.map_or(epoch, |(first, _)| *first);
        let after = epoch.checked_add(1).and_then(|next| self.runs.remove(&next));
        if self.runs.len() >= Self::MAX_RUNS && first == epoch {
            self.runs.pop_first();
        }
        self.runs.insert(first, after.unwrap_or(epoch));
        true
    }

    pub fn runs(&self) -> impl Iterator<Item = RangeInclusive<Epoch>> {
        self.runs.iter().map(|(first, last)| *first..=*last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_join_and_repeats_are_told() {
        let mut set = EpochSet::default();
        assert_eq!([5, 7, 9, 6, 7].map(|epoch| set.insert(epoch)), [true, true, true, true, false]);
        assert_eq!(set.runs().collect::<Vec<_>>(), [5..=7, 9..=9]);
        assert_eq!([4, 5, 7, 8].map(|epoch| set.contains(epoch)), [false, true, true, false]);
    }
}
