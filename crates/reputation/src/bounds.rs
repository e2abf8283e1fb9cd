//! A range of water levels.

/// The levels from `low_mm` to `high_mm` inclusive. There may be none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub low_mm: i32,
    pub high_mm: i32,
}

impl Bounds {
    pub const ALL: Self = Self { low_mm: i32::MIN, high_mm: i32::MAX };

    pub fn of(level_mm: i32) -> Self {
        Self { low_mm: level_mm, high_mm: level_mm }
    }

    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { low_mm: self.low_mm.max(other.low_mm), high_mm: self.high_mm.min(other.high_mm) }
    }

    /// Both, and all that lies between.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self { low_mm: self.low_mm.min(other.low_mm), high_mm: self.high_mm.max(other.high_mm) }
    }

    pub fn width_mm(self) -> u32 {
        self.high_mm.abs_diff(self.low_mm)
    }

    pub fn contains(self, level_mm: i32) -> bool {
        (self.low_mm..=self.high_mm).contains(&level_mm)
    }
}
