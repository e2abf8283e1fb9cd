//! Millimetres over time.

/// Loggers measure every 15 minutes, and may miss one.
const MAX_GAP_MS: i64 = 30 * 60_000;
/// The longest that a wave takes to cross a reach.
const CROSSING_MS: i64 = 5 * 60_000;

/// In order of time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Series(Vec<(i64, i32)>);

impl FromIterator<(i64, i32)> for Series {
    fn from_iter<T: IntoIterator<Item = (i64, i32)>>(samples: T) -> Self {
        let mut samples = Vec::from_iter(samples);
        samples.sort_unstable();
        samples.dedup_by_key(|(time_ms, _)| *time_ms);
        Self(samples)
    }
}

impl Series {
    pub fn samples(&self) -> &[(i64, i32)] {
        &self.0
    }

    /// The lesser of its greatest rise and its greatest fall. What happens in a gap shows nothing of a lag.
    pub fn turn_mm(&self) -> u32 {
        let (mut rise_mm, mut fall_mm) = (0, 0);
        for stretch in self.0.chunk_by(|a, b| b.0 - a.0 <= MAX_GAP_MS) {
            let (mut lowest, mut highest) = (i32::MAX, i32::MIN);
            for &(_, mm) in stretch {
                (lowest, highest) = (lowest.min(mm), highest.max(mm));
                (rise_mm, fall_mm) =
                    (mm.abs_diff(lowest).max(rise_mm), mm.abs_diff(highest).max(fall_mm));
            }
        }
        rise_mm.min(fall_mm)
    }

    /// At those of the other's times that it has.
    pub fn at_the_times_of(&self, other: &Self) -> Self {
        let sample = |&(time_ms, _): &(i64, i32)| Some((time_ms, self.at(time_ms)?.round() as i32));
        Self(other.0.iter().filter_map(sample).collect())
    }

    pub fn map(&self, convert: impl Fn(i32) -> i32) -> Self {
        Self(self.0.iter().map(|&(time_ms, mm)| (time_ms, convert(mm))).collect())
    }

    /// Each sample becomes the median of itself and its neighbours, which changes no rise or fall.
    pub fn without_glitches(&self) -> Self {
        let mut samples = self.0.clone();
        for (sample, near) in samples.iter_mut().skip(1).zip(self.0.windows(3)) {
            let (before_mm, after_mm) = (near[0].1, near[2].1);
            sample.1 = sample.1.clamp(before_mm.min(after_mm), before_mm.max(after_mm));
        }
        Self(samples)
    }

    /// Linear between samples. `None` outside the record, and in a gap.
    pub fn at(&self, time_ms: i64) -> Option<f64> {
        let next = self.0.partition_point(|it| it.0 < time_ms);
        let (after_ms, after_mm) = *self.0.get(next)?;
        if after_ms == time_ms {
            return Some(after_mm.into());
        }
        let (before_ms, before_mm) = self.0[next.checked_sub(1)?];
        let share = (time_ms - before_ms) as f64 / (after_ms - before_ms) as f64;
        let mm = f64::from(before_mm) * (1.0 - share) + f64::from(after_mm) * share;
        (after_ms - before_ms <= MAX_GAP_MS).then_some(mm)
    }

    /// How far it is from `now_mm` a wave's crossing earlier or later, or at the record's ends.
    pub fn movement_mm(&self, time_ms: i64, now_mm: f64) -> f64 {
        let (Some(first), Some(last)) = (self.0.first(), self.0.last()) else { return 0.0 };
        let times = [-CROSSING_MS, CROSSING_MS].map(|it| (time_ms + it).clamp(first.0, last.0));
        times.iter().filter_map(|it| self.at(*it)).map(|mm| (mm - now_mm).abs()).fold(0.0, f64::max)
    }
}
