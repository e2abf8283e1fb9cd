//! Scoring gauges against each other: arithmetic, and no messages.
//!
//! A station notes each epoch's reports in a [`Logbook`], whose [`Review`] scores every gauge. The
//! [`median`] of the stations' scores goes on a page, and [`weight`] turns it into a gauge's say in
//! the next levels.
#![warn(clippy::float_arithmetic)]

mod bounds;
mod curve;
mod jury;
mod lag;
mod logbook;
mod review;

pub use bounds::Bounds;
pub use logbook::{Logbook, median};
pub use review::Review;

/// How much a gauge's report counts towards the weighted median.
pub fn weight(score: basin_reading::Score) -> u16 {
    const SOUND: u16 = 1000;
    /// Not nothing, so that where every gauge is flagged the median is the plain one.
    const FLAGGED: u16 = 1;
    // Silence says nothing against a report, and an honest gauge that is back must count at once.
    let heard = basin_reading::Score { unheard_percent: 0, ..score };
    if heard.fault().is_some() { FLAGGED } else { SOUND }
}
