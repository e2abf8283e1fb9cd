//! How one station scores the gauges of its reach.
//!
//! A gauge is not compared with the reading of the same epoch: in a flood the first gauge to see
//! the wave is a metre from it, and liars may push the reading to the other end of the honest
//! range. Instead, the *range* of its reports over the whole span is compared with the range of the
//! signed readings, and only a gap between the two counts against it.
//!
//! **Why a sound gauge leaves no gap.** Let every sound gauge see the same wave, at most `c` after
//! the first, and let the span be at least `c` long. A gauge that lags by `l` has, at the span's
//! end, seen everything that any sound gauge showed `l` earlier. The reading of that moment lies
//! between two of those, wherever the liars put it, and so inside this gauge's range.

use std::collections::BTreeMap;

use basin_reading::{Member, NodeKey, Quorum, Score, Scorecard};

use crate::statistic::Bounds;

/// The signed epochs of one span that this station took part in.
#[derive(Default)]
pub struct Logbook {
    epochs: u64,
    gauges: BTreeMap<NodeKey, Entry>,
}

#[derive(Default)]
struct Entry {
    /// Epochs in which its station was in the roster, and those in which it reported.
    seated: u64,
    heard: u64,
    /// The range of its reports, and that of the readings of the same epochs.
    ranges: Option<(Bounds, Bounds)>,
    total_distance_mm: u64,
}

impl Logbook {
    /// The most epochs that a wave may take to cross the reach: five minutes at the default period.
    pub const CROSSING_EPOCHS: u64 = 60;
    /// Any so many epochs of a span stretch over a whole crossing. Fewer prove nothing.
    const ENOUGH_EPOCHS: u64 = Self::CROSSING_EPOCHS + 2;
    /// A real stuck sensor still twitches by a step or two of its resolution.
    const FLAT_MM: u32 = 10;

    /// Notes an epoch's signed level, and what each station of its roster reported.
    pub fn note(&mut self, signed_mm: i32, reports: impl Iterator<Item = (NodeKey, Option<i32>)>) {
        self.epochs += 1;
        for (key, level_mm) in reports {
            let entry = self.gauges.entry(key).or_default();
            entry.seated += 1;
            level_mm.into_iter().for_each(|level_mm| entry.note(level_mm, signed_mm));
        }
    }

    /// A score for each of `stations`, or `None` if this station saw too little of the span.
    pub fn scores(&self, stations: &[Member], last: Option<&Scorecard>) -> Option<Vec<Score>> {
        let score = |station: &Member| {
            let last = last.map_or(Score::default(), |last| last.score_of(&station.key));
            self.gauges.get(&station.key).map_or(last, |entry| entry.score(last))
        };
        (self.epochs >= Self::ENOUGH_EPOCHS).then(|| stations.iter().map(score).collect())
    }
}

impl Entry {
    fn note(&mut self, level_mm: i32, signed_mm: i32) {
        let widen = |range: Option<Bounds>, mm: i32| Bounds {
            low_mm: range.map_or(mm, |range| range.low_mm.min(mm)),
            high_mm: range.map_or(mm, |range| range.high_mm.max(mm)),
        };
        let (reports, readings) = self.ranges.unzip();
        self.ranges = Some((widen(reports, level_mm), widen(readings, signed_mm)));
        self.heard += 1;
        self.total_distance_mm += u64::from(level_mm.abs_diff(signed_mm));
    }

    /// `off_mm` rises only with a gap, and falls only as far as the gauge has come back to the
    /// readings. Otherwise a flood, in which all ranges overlap, would clear every bad gauge.
    fn score(&self, last: Score) -> Score {
        let mut score = last;
        if self.seated >= Logbook::ENOUGH_EPOCHS {
            score.unheard_percent = (100 * (self.seated - self.heard) / self.seated) as u8;
        }
        let enough = self.ranges.filter(|_| self.heard >= Logbook::ENOUGH_EPOCHS);
        let Some((reports, readings)) = enough else { return score };
        let shared = reports.and(readings);
        let gap_mm = u64::try_from(i64::from(shared.low_mm) - i64::from(shared.high_mm));
        let lingering_mm = u64::from(last.off_mm).min(self.total_distance_mm / self.heard);
        score.off_mm = u16::try_from(gap_mm.unwrap_or(0).max(lingering_mm)).unwrap_or(u16::MAX);
        score.flat = reports.low_mm.abs_diff(reports.high_mm) <= Logbook::FLAT_MM;
        score
    }
}

/// The median of several stations' scores, field by field. `None` if they are too few.
///
/// It counts from the worst, so that however few are there, an honest station has given a score at
/// least as bad. Where every honest station's is there, one has also given a score at least as good.
pub fn median(opinions: &[&[Score]], quorum: Quorum) -> Option<Vec<Score>> {
    fn vouched<T: Ord>(values: impl Iterator<Item = T>, quorum: Quorum) -> Option<T> {
        let mut values: Vec<T> = values.collect();
        values.sort_unstable();
        values.into_iter().nth_back(quorum.max_faulty())
    }
    let of_seat = |seat: usize| {
        let scores = || opinions.iter().filter_map(move |scores| scores.get(seat));
        Some(Score {
            off_mm: vouched(scores().map(|score| score.off_mm), quorum)?,
            unheard_percent: vouched(scores().map(|score| score.unheard_percent), quorum)?,
            flat: vouched(scores().map(|score| score.flat), quorum)?,
            equivocated: vouched(scores().map(|score| score.equivocated), quorum)?,
        })
    };
    let quorate = opinions.len() >= quorum.honest_alone();
    quorate.then(|| (0..quorum.stations()).map(of_seat).collect())?
}

#[cfg(test)]
mod tests {
    use basin_reading::Fault;

    use super::*;

    const SPAN: i32 = Scorecard::EPOCHS as i32;
    const CROSSING: i32 = Logbook::CROSSING_EPOCHS as i32;

    fn score(
        last: Score,
        gauge: impl Fn(i32) -> Option<i32>,
        signed: impl Fn(i32) -> i32,
    ) -> Score {
        let mut logbook = Logbook::default();
        for epoch in 0..SPAN {
            logbook.note(signed(epoch), [(NodeKey([1; 32]), gauge(epoch))].into_iter());
        }
        logbook.gauges[&NodeKey([1; 32])].score(last)
    }

    #[test]
    fn no_wave_and_no_choice_of_reading_opens_a_gap() {
        let wall = |epoch: i32| if epoch < 0 { 1000 } else { 5000 };
        let spike = |epoch: i32| (5000 - 80 * epoch.abs()).max(1000);
        for wave in [&wall as &dyn Fn(i32) -> i32, &spike] {
            for (start, lag) in (-150..150).flat_map(|at| [0, 25, CROSSING].map(|lag| (at, lag))) {
                let honest = |epoch: i32| (0..=CROSSING).map(move |lag| wave(start + epoch - lag));
                let gauge = |epoch| Some(wave(start + epoch - lag));
                let lowest = score(Score::default(), gauge, |at| honest(at).min().unwrap());
                let highest = score(Score::default(), gauge, |at| honest(at).max().unwrap());
                assert_eq!((lowest.off_mm, highest.off_mm), (0, 0), "start {start}, lag {lag}");
            }
        }
    }

    #[test]
    fn each_fault_has_its_name() {
        let fault =
            |gauge: fn(i32) -> Option<i32>| score(Score::default(), gauge, |_| 3000).fault();
        assert_eq!(fault(|_| Some(3100)), None);
        assert_eq!(fault(|epoch| Some(2899 - epoch % 7)), Some(Fault::Stuck));
        assert_eq!(fault(|epoch| Some(3101 + epoch)), Some(Fault::Drifting));
        assert_eq!(fault(|epoch| Some(i32::MIN + epoch)), Some(Fault::Drifting));
        assert_eq!(fault(|epoch| (epoch % 3 == 0).then_some(3000)), Some(Fault::Silent));
    }

    #[test]
    fn a_flood_does_not_clear_a_bad_gauge_but_a_repair_does() {
        let (last, flood) = (Score { off_mm: 300, ..Score::default() }, |epoch| 20 * epoch);
        assert_eq!(score(last, |epoch| Some(flood(epoch) + 400), flood).off_mm, 300);
        assert_eq!(score(last, |epoch| Some(flood(epoch) + 5), flood).off_mm, 5);
    }

    #[test]
    fn liars_can_neither_accuse_nor_acquit() {
        let quorum = Quorum::of(30);
        let good = [Score::default(); 30];
        let bad = [Score { off_mm: 999, unheard_percent: 100, flat: true, equivocated: true }; 30];
        let agreed = |honest: &[Score], count: usize, lie: &[Score]| {
            median(&[vec![honest; count], vec![lie; quorum.max_faulty()]].concat(), quorum)
        };
        assert_eq!(agreed(&good, 16, &bad).unwrap(), good);
        assert_eq!(agreed(&good, 2, &bad).unwrap(), good);
        assert_eq!(agreed(&bad, 16, &good).unwrap(), bad);
        assert_eq!(agreed(&good, 1, &bad), None);
    }
}
