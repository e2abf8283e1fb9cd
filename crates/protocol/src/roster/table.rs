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

    /// What a roster holds of it.
    pub fn digest(&self) -> Digest {
        Digest::of("calibration table", self)
    }
}

impl TryFrom<Vec<(i32, i32)>> for Table {
    type Error = BadRoster;

    fn try_from(points: Vec<(i32, i32)>) -> Result<Self, BadRoster> {
        let rises = points.is_sorted_by(|low, high| low.0 < high.0 && low.1 <= high.1);
        let is_sound = rises && (2..=Self::MAX_POINTS).contains(&points.len());
        is_sound.then_some(Self(points)).ok_or(BadRoster::Table)
    }
}
