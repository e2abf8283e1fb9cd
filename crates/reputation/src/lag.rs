//! How long a wave may take from one gauge to another.
//!
//! Deep water runs faster, so a lag shrinks as the river rises, which is just what a drift looks
//! like. But a river has little freedom in it: its speed grows as a power of its depth, the root in
//! a deep channel and two thirds by Manning's law. So the lags at the lowest and the highest level
//! fix those between, and a lag that holds for a while and then slides is no river's.

use crate::Bounds;

pub const CROSSING_EPOCHS: usize = 60;
/// An epoch has so many ticks. On the steepest rivers a whole one hides a fifth of the allowance.
pub const TICKS: usize = 16;
/// A tenth over the crossing, which leaves room for a river that keeps to no power exactly.
pub const LONGEST_EPOCHS: u64 = CROSSING_EPOCHS as u64 * 11 / 10 + REPEATED_EPOCHS;
/// The median age of the reports of a gauge that measures once a minute.
const REPEATED_EPOCHS: u64 = 6;
/// At low water a river is taken to be at least so deep. The shallower, the more a rise speeds it up.
const LOW_WATER_DEPTH_MM: u32 = 1000;
/// Heights between the lowest level and the highest are counted in so many parts.
const PARTS: u64 = 1024;

/// How many times as fast a wave may run at the highest level as at the lowest.
#[derive(Clone, Copy)]
pub struct Quickening {
    percent: u64,
}

impl Quickening {
    pub const NONE: Self = Self { percent: 100 };

    /// By Manning's law, for a rise through `span`. Beyond the longest lag it makes no difference.
    pub fn of(span: Bounds, low_water_mm: i32) -> Self {
        let depth = |level_mm: i32| {
            let height_mm = level_mm.abs_diff(low_water_mm.min(span.low_mm));
            u128::from(LOW_WATER_DEPTH_MM) + u128::from(height_mm)
        };
        let [shallow, deep] = [span.low_mm, span.high_mm].map(|level_mm| depth(level_mm).pow(2));
        let enough = |percent: &u64| u128::from(percent.pow(3)) * shallow >= 100u128.pow(3) * deep;
        let most = 100 * LONGEST_EPOCHS;
        Self { percent: (100..most).find(enough).unwrap_or(most) }
    }
}

/// At least and at most so many epochs.
type Epochs = (u64, u64);

/// A set of lags, by what they are at a gauge's lowest level and at its highest.
#[derive(Clone, Copy, Debug)]
pub struct Lags {
    bottom: Epochs,
    top: Epochs,
}

impl Lags {
    pub fn up_to(longest: u64) -> Self {
        let at_the_top = longest.min(CROSSING_EPOCHS as u64 + REPEATED_EPOCHS);
        Self { bottom: (0, longest), top: (0, at_the_top) }
    }

    /// Without those that grow as the river rises, or shrink too much.
    pub fn possible(self, Quickening { percent }: Quickening) -> Option<Self> {
        let longest = (self.top.1 * percent).div_ceil(100);
        let shortest = self.bottom.0 * 100 / percent;
        let bottom = (self.bottom.0.max(self.top.0), self.bottom.1.min(longest));
        let top = (self.top.0.max(shortest), self.top.1.min(self.bottom.1));
        (bottom.0 <= bottom.1 && top.0 <= top.1).then_some(Self { bottom, top })
    }

    /// `None` once both ends are known to an epoch. No finer, because a gauge may see one jump of
    /// the level just before it measures, and the next just after.
    pub fn halves(self) -> Option<[Self; 2]> {
        let width = |(least, most): Epochs| most - least;
        let halves = |(least, most): Epochs| {
            let middle = least.midpoint(most);
            (most - least > 1).then_some([(middle, most), (least, middle)])
        };
        Some(if width(self.top) >= width(self.bottom) {
            halves(self.top)?.map(|top| Self { top, ..self })
        } else {
            halves(self.bottom)?.map(|bottom| Self { bottom, ..self })
        })
    }

    /// The shortest and the longest at `level_mm`, which lies in `span`. The shortest is that of a speed
    /// that grows as the root of the depth, and the longest of one that grows as the depth itself.
    pub fn ticks_at(self, level_mm: i32, span: Bounds) -> (usize, usize) {
        if self.bottom == self.top {
            return (self.top.0 as usize * TICKS, self.top.1 as usize * TICKS);
        }
        // The lag to the given power is the inverse of something that grows evenly with the level.
        let ticks = |bottom: u64, top: u64, power: u32| {
            let [bottom, top] = [bottom, top].map(|epochs| (epochs * TICKS as u64).pow(power));
            let height_mm = u64::from(level_mm.abs_diff(span.low_mm));
            let height = height_mm * PARTS / u64::from(span.width_mm()).max(1);
            (bottom * top * PARTS).div_ceil((top * (PARTS - height) + bottom * height).max(1))
        };
        let shortest = ticks(self.bottom.0, self.top.0, 2).isqrt();
        let longest = ticks(self.bottom.1, self.top.1, 1);
        (shortest as usize, longest as usize)
    }
}
