//! Which gauges are off, given how far [apart](super::curve) each two are. Figures are for 30.
//!
//! Liars have no say in a pair of sound gauges, but they choose which pair counts: by standing far
//! from everybody they turn "far from 15" into "far from any one". So the rules that count heads
//! allow for the worst sound pair, and the only rule that allows less is one that liars cannot help.
//! A gauge is **off** if any of these holds:
//!
//! 1. **Outvoted.** 15 gauges are far from it, and no 14 are near. The first part holds however many
//!    are unheard. The second keeps 14 liars and one bad gauge from framing the other 15.
//! 2. **Left out.** Some gauge has 14 near it, but this one has not. It matters when many are
//!    silent, and a drifter would otherwise hide behind any one neighbour. In case sound gauges are
//!    among the unheard, 15 must also differ from it at every steady lag.
//! 3. **Alone.** It is not even close to any of 15 or more others.
//!
//! **Why no sound gauge is off.** Of 15 sound gauges each has the other 14 near, and one close.
//!
//! If by these rules every gauge is off, nothing tells which are right, and no score rises.

use basin_reading::{Quorum, Score};

use super::curve::{Allowance, Curve, beyond_mm};
use super::lag::CROSSING_EPOCHS;
use crate::Bounds;

/// Any two sound gauges are near. Each may wander 30 mm either way, which is four times that in
/// their difference.
const NEAR: Allowance = Allowance { error_mm: 120, fade_mm: 100, quickens: true };
/// A sound gauge is close to at least one other.
const CLOSE: Allowance =
    Allowance { error_mm: Score::MAX_OFF_MM as u32, fade_mm: 0, quickens: true };
const STEADY: Allowance = Allowance { quickens: false, ..CLOSE };

pub struct Evidence {
    pub curve: Curve,
    /// Its reports in the last span,
    pub reports_mm: Vec<i32>,
    /// their range, or `Bounds::ALL` if a hole among them is long enough to hide a crest,
    pub range: Bounds,
    /// and the ages of the newest and the oldest of them.
    pub ages: (usize, usize),
}

impl Evidence {
    /// How far its nearest report is outside `range`. Negative if one is inside.
    fn outside_mm(&self, range: Bounds) -> i64 {
        let outside_mm = |&it: &i32| beyond_mm(Bounds::of(it), range);
        self.reports_mm.iter().map(outside_mm).min().unwrap_or(0)
    }

    /// Curves prove nothing until they are longer than a crossing and a mean, nor if they are all
    /// glitches. A gross fault shows all the same, if each gauge has reported over a crossing after
    /// the other first did. For then sound gauges have seen one stretch of the wave, and each has a
    /// report in the other's range.
    fn apart_mm(&self, other: &Self, allowance: Allowance) -> u64 {
        let gap_mm = self.outside_mm(other.range).max(other.outside_mm(self.range));
        let outlasts = |a: &Self, b: &Self| a.ages.0 + CROSSING_EPOCHS < b.ages.1;
        if gap_mm > allowance.most_mm().into() && outlasts(self, other) && outlasts(other, self) {
            return gap_mm.unsigned_abs();
        }
        self.curve.apart_mm(&other.curve, allowance)
    }
}

/// How far off each gauge is by the rules at the top of this file, or zero.
pub fn offs_mm(gauges: &[&Evidence], quorum: Quorum) -> Vec<u64> {
    // With so many near it, a gauge has a camp of 15, or fewer than 15 far from it.
    let camp = quorum.max_faulty();
    let quota = gauges.len().saturating_sub(quorum.one_honest()).min(camp);
    let rows_mm = rows_mm(gauges, camp);
    let far_mm = |gauge: usize, nearest| within_mm(rows_mm[gauge].iter().copied(), nearest);
    let any_camp = (0..gauges.len()).any(|gauge| far_mm(gauge, camp) == 0);
    let off_mm = |gauge: usize| {
        let others = || gauges[gauge + 1..].iter().chain(&gauges[..gauge]);
        let row_mm = |allowance| others().map(move |it| gauges[gauge].apart_mm(it, allowance));
        match (far_mm(gauge, quota), far_mm(gauge, camp)) {
            (outvoted_mm @ 1.., _) => outvoted_mm,
            (0, left_out_mm @ 1..) if any_camp => left_out_mm.min(within_mm(row_mm(STEADY), quota)),
            _ => within_mm(row_mm(CLOSE), quota.min(1)),
        }
    };
    let mut offs_mm: Vec<_> = (0..gauges.len()).map(off_mm).collect();
    if !offs_mm.contains(&0) {
        offs_mm.fill(0);
    }
    offs_mm
}

/// For each gauge, how far the others are from being near it. Two that each have a `camp` already
/// are not compared, since nothing would come of it.
fn rows_mm(gauges: &[&Evidence], camp: usize) -> Vec<Vec<u64>> {
    let mut rows_mm = vec![Vec::new(); gauges.len()];
    let has_camp = |row_mm: &[u64]| row_mm.iter().filter(|mm| **mm == 0).count() >= camp;
    for (i, j) in (1..gauges.len()).flat_map(|step| (step..gauges.len()).zip(0..)) {
        if !has_camp(&rows_mm[i]) || !has_camp(&rows_mm[j]) {
            let apart_mm = gauges[i].apart_mm(gauges[j], NEAR);
            rows_mm[i].push(apart_mm);
            rows_mm[j].push(apart_mm);
        }
    }
    rows_mm
}

/// The distance within which the `nearest` few of a row lie. It reads no further than it must.
fn within_mm(mut row_mm: impl Iterator<Item = u64>, mut nearest: usize) -> u64 {
    let mut far_mm = Vec::new();
    while nearest > 0 {
        match row_mm.next() {
            Some(0) => nearest -= 1,
            Some(apart_mm) => far_mm.push(apart_mm),
            None => {
                far_mm.sort_unstable();
                return far_mm.get(nearest - 1).copied().unwrap_or(0);
            }
        }
    }
    0
}
