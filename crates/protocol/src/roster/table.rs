//! A station's calibration table (O11).

use serde::{Deserialize, Serialize};

use super::BadRoster;
use crate::statement::Digest;

/// Pairs of what a gauge shows and the level that this stands for, both in millimetres.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(i32, i32)>")]
pub struct Table(Vec<(i32, i32)>);

impl Table {
    pub const MAX_POINTS: usize = 64;

    pub fn points(&self) -> &[(i32, i32)] {
        &self.0
    }

    /// Linear between two points. The first and last segments go on beyond the table's ends, so a
    /// record flood still rises.
    pub fn level_mm(&self, stage_mm: i32) -> i32 {
        let [low, high] = self.segment(|point| point.0 <= stage_mm);
        on_line(low, high, stage_mm)
    }

    /// The stage that gave this level. `None` where the table is flat, so that many stages did.
    pub fn stage_mm(&self, level_mm: i32) -> Option<i32> {
        let below = self.segment(|point| point.1 < level_mm);
        let [low, high] = self.segment(|point| point.1 <= level_mm);
        let is_one = below[0].1 < below[1].1 && low.1 < high.1 && low.0 <= below[1].0;
        is_one.then(|| on_line((low.1, low.0), (high.1, high.0), level_mm))
    }

    fn segment(&self, is_passed: impl Fn(&(i32, i32)) -> bool) -> [(i32, i32); 2] {
        let high = self.0.partition_point(is_passed).clamp(1, self.0.len() - 1);
        [self.0[high - 1], self.0[high]]
    }

    /// What a roster holds of it.
    pub fn digest(&self) -> Digest {
        Digest::of("calibration table", self)
    }
}

/// To the nearest millimetre that can be signed.
fn on_line(low: (i32, i32), high: (i32, i32), x: i32) -> i32 {
    let [x0, y0, x1, y1, x] = [low.0, low.1, high.0, high.1, x].map(i128::from);
    let y = y0 + (2 * (x - x0) * (y1 - y0) + x1 - x0).div_euclid(2 * (x1 - x0));
    y.clamp(i32::MIN.into(), i32::MAX.into()) as i32
}

impl TryFrom<Vec<(i32, i32)>> for Table {
    type Error = BadRoster;

    fn try_from(points: Vec<(i32, i32)>) -> Result<Self, BadRoster> {
        let rises = points.is_sorted_by(|low, high| low.0 < high.0 && low.1 <= high.1);
        let is_sound = rises && (2..=Self::MAX_POINTS).contains(&points.len());
        is_sound.then_some(Self(points)).ok_or(BadRoster::Table)
    }
}
