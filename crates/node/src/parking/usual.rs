//! How bad a link or a disk is apart from the load, so that only what exceeds that is blamed on the load (L3).
//!
//! Reaches are late for many reasons. Parking can cure only loss or delay that was not there while every reach was on
//! time, and that goes once few are served. So those two states teach what is usual.

use std::collections::VecDeque;

use super::REVIEWS_IN_A_PERIOD as PERIOD;
use super::disk::RESPITE;

/// The usual figure is the least of so many means. A full link has emptied before they have all been replaced.
const MEANS: usize = 3;
const REVIEWS_OF_A_MEAN: u32 = 2 * PERIOD;
/// A new usual figure takes so many reviews.
pub const LEARNING: u32 = MEANS as u32 * REVIEWS_OF_A_MEAN;

/// Each mean is of two periods, and of `LEAST` samples, at least.
#[derive(Default)]
pub struct Usual<const LEAST: u32> {
    means: VecDeque<f64>,
    /// Of the mean that is under way.
    sum: f64,
    samples: u32,
    reviews: u32,
    /// In a row.
    untelling_reviews: u32,
}

impl<const LEAST: u32> Usual<LEAST> {
    /// Zero until it has all its means.
    pub fn get(&self) -> f64 {
        let least = self.means.iter().copied().reduce(f64::min);
        least.filter(|_| self.means.len() == MEANS).unwrap_or(0.0)
    }

    /// Takes the sum and the number of a review's samples, if the load cannot be their cause.
    pub fn review(&mut self, telling: Option<(f64, u32)>) {
        let Some((sum, samples)) = telling else {
            self.untelling_reviews += 1;
            // The means may have changed meanwhile, so that parking would help now.
            if self.untelling_reviews > RESPITE {
                *self = Self::default();
            }
            return;
        };
        (self.sum, self.samples) = (self.sum + sum, self.samples.saturating_add(samples));
        (self.reviews, self.untelling_reviews) = (self.reviews.saturating_add(1), 0);
        if self.reviews >= REVIEWS_OF_A_MEAN && self.samples >= LEAST {
            self.means.push_front(self.sum / f64::from(self.samples));
            self.means.truncate(MEANS);
            (self.sum, self.samples, self.reviews) = (0.0, 0, 0);
        }
    }
}

/// Whether so few reaches are late that whatever the witness measures does no harm.
pub fn is_timely(on_time: usize, late: usize) -> bool {
    on_time > 4 * late
}
