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
//!
//! A gauge that is not off is **sound** if it is seen to follow 14 others, one of them closely,
//! and fewer than 15 that are not off are far from it. Otherwise the
//! reports prove nothing, and it is **not judged**.

use basin_reading::{Quorum, Score};

use super::curve::{Allowance, Curve};

/// Any two sound gauges are near. Each may wander 30 mm either way, which is four times that in
/// their difference.
const NEAR: Allowance =
    Allowance { error_mm: 120, fade_mm: 100, quickens: true, adds_up_the_wild: false };
/// A sound gauge is close to at least one other.
const CLOSE: Allowance = Allowance { error_mm: Score::MAX_OFF_MM as u32, fade_mm: 0, ..NEAR };
const STEADY: Allowance = Allowance { quickens: false, ..CLOSE };

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    Sound,
    NotJudged,
    Off { by_mm: u64 },
}

/// What came of laying a gauge over another.
struct Comparison {
    other: usize,
    /// How far the two are from being near.
    apart_mm: u64,
    is_seen_to_follow: bool,
}

type Row = Vec<Comparison>;

/// Judges each gauge by the rules at the top of this file.
pub fn findings(gauges: &[&Curve], quorum: Quorum) -> Vec<Finding> {
    let rows = Vec::from_iter((0..gauges.len()).map(|gauge| row(gauges, gauge, quorum)));
    let offs_mm = offs_mm(gauges, &rows, quorum);
    let is_sound = |gauge: usize| {
        let rivals = rows[gauge].iter().filter(|it| it.apart_mm > 0 && offs_mm[it.other] == 0);
        let mut followed = rows[gauge].iter().filter(|it| it.is_seen_to_follow);
        let is_close = |it: &Comparison| {
            let (own, other) = (gauges[gauge], gauges[it.other]);
            own.apart_mm(other, CLOSE) == 0 && own.is_seen_to_follow(other, CLOSE)
        };
        rivals.count() < quorum.one_honest()
            && followed.clone().count() >= quorum.max_faulty()
            && followed.any(is_close)
    };
    let finding = |gauge: usize| match offs_mm[gauge] {
        0 if is_sound(gauge) => Finding::Sound,
        0 => Finding::NotJudged,
        by_mm => Finding::Off { by_mm },
    };
    (0..gauges.len()).map(finding).collect()
}

/// How far off each gauge is, or zero.
fn offs_mm(gauges: &[&Curve], rows: &[Row], quorum: Quorum) -> Vec<u64> {
    // With so many near it, a gauge has a camp of 15, or fewer than 15 far from it.
    let camp = quorum.max_faulty();
    let quota = gauges.len().saturating_sub(quorum.one_honest()).min(camp);
    let far_mm =
        |gauge: usize, nearest| within_mm(rows[gauge].iter().map(|it| it.apart_mm), nearest);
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

/// Begins with the nearest seats, and ends once it follows 15 gauges, since no more can change a finding.
fn row(gauges: &[&Curve], gauge: usize, quorum: Quorum) -> Row {
    let mut others = Vec::from_iter((0..gauges.len()).filter(|other| *other != gauge));
    others.sort_by_key(|other| other.abs_diff(gauge));
    let mut followed = 0;
    let compare = |other: usize| {
        (followed < quorum.one_honest()).then(|| {
            let apart_mm = gauges[gauge].apart_mm(gauges[other], NEAR);
            let is_seen_to_follow =
                apart_mm == 0 && gauges[gauge].is_seen_to_follow(gauges[other], NEAR);
            followed += usize::from(is_seen_to_follow);
            Comparison { other, apart_mm, is_seen_to_follow }
        })
    };
    others.into_iter().map_while(compare).collect()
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
