//! A set of numbers, kept as runs: a year without gaps is one entry.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Maps the first number of each run to its last. Runs never touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Runs(BTreeMap<u64, u64>);

impl Runs {
    fn run_at(&self, number: u64) -> Option<(u64, u64)> {
        let (&first, &last) = self.0.range(..=number).next_back()?;
        (last >= number).then_some((first, last))
    }

    pub fn contains(&self, number: u64) -> bool {
        self.run_at(number).is_some()
    }

    pub fn contains_all(&self, numbers: RangeInclusive<u64>) -> bool {
        self.greatest_absent(numbers).is_none()
    }

    pub fn greatest(&self, numbers: RangeInclusive<u64>) -> Option<u64> {
        let (_, &last) = self.0.range(..=*numbers.end()).next_back()?;
        Some(last.min(*numbers.end())).filter(|greatest| numbers.contains(greatest))
    }

    pub fn greatest_absent(&self, numbers: RangeInclusive<u64>) -> Option<u64> {
        let absent = match self.run_at(*numbers.end()) {
            Some((first, _)) => first.checked_sub(1)?,
            None => *numbers.end(),
        };
        numbers.contains(&absent).then_some(absent)
    }

    pub fn insert(&mut self, numbers: RangeInclusive<u64>) {
        let (mut first, mut last) = numbers.into_inner();
        while let Some((&start, &end)) = self.0.range(..=last.saturating_add(1)).next_back()
            && end.saturating_add(1) >= first
        {
            self.0.remove(&start);
            (first, last) = (first.min(start), last.max(end));
        }
        self.0.insert(first, last);
    }

    pub fn remove(&mut self, number: u64) {
        let Some((first, last)) = self.run_at(number) else { return };
        self.0.remove(&first);
        if first < number {
            self.0.insert(first, number - 1);
        }
        if number < last {
            self.0.insert(number + 1, last);
        }
    }

    pub fn remove_all(&mut self, numbers: RangeInclusive<u64>) {
        let (first, last) = (*numbers.start(), *numbers.end());
        self.remove(first);
        self.remove(last);
        self.0.retain(|start, _| !numbers.contains(start));
    }

    pub fn iter(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().map(|(&first, &last)| first..=last)
    }
}

impl FromIterator<u64> for Runs {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        let mut runs = Self::default();
        numbers.into_iter().for_each(|number| runs.insert(number..=number));
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_small_set_and_change_agrees_with_a_bit_mask() {
        let set_of = |mask: u32| (0..8).filter(|bit| mask >> bit & 1 == 1).collect::<Runs>();
        for mask in 0..256 {
            for (first, last) in (0..8).flat_map(|last| (0..=last).map(move |first| (first, last)))
            {
                let mut runs = set_of(mask);
                let absent = (first..=last).rev().find(|bit| mask >> bit & 1 == 0);
                assert_eq!(runs.greatest_absent(first..=last), absent);
                let present = (first..=last).rev().find(|bit| mask >> bit & 1 == 1);
                assert_eq!(runs.greatest(first..=last), present);
                let filled = mask | ((2 << last) - (1 << first));
                runs.insert(first..=last);
                assert_eq!(runs, set_of(filled));
                runs.remove(first);
                assert_eq!(runs, set_of(filled & !(1 << first)));
                let mut runs = set_of(mask);
                runs.remove_all(first..=last);
                assert_eq!(runs, set_of(mask & !((2 << last) - (1 << first))));
            }
        }
    }
}
