//! Outcomes and pages on disk.
//!
//! A station, witness or relay opens one [`Archive`] for each reach, writes into it, and hands
//! clones to a server. The archive checks no signature: its owner records only what it has
//! verified.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod archive;
pub mod blocks;
mod challenge;
mod closed;
mod crowding;
pub mod dates;
mod disk;
pub mod durable;
mod gains;
mod kept_rosters;
mod latest_bound;
mod leaps;
mod present;
mod reports;
mod retention;
mod rosters;
#[allow(clippy::disallowed_methods, reason = "it is the reader that stands in for them")]
pub mod saved;
mod scrub;
mod standing;
mod status;
mod store;
mod undecided;
#[allow(clippy::disallowed_methods, reason = "it reads a device")]
pub mod vmclock;

use std::time::{SystemTime, UNIX_EPOCH};

pub use archive::{Archive, Keyed};
pub use basin_api::lock;
pub use disk::{DiskSpace, HUNG_AFTER};
pub use gains::Gains;
pub use kept_rosters::{KeptRosters, may_lack_rosters_on_disk, rosters_on_disk};
pub use present::since_boot;
pub use reports::{Finding, RECENT_REPORT_EPOCHS, ReportCursor, ReportFiles, SPARE_REPORT_EPOCHS};
pub use status::Status;
pub use store::{
    Conflict, MissedRun, Pages, Runs, Store, StoreError, read_all_that_can_be, snapshot,
    upgrade_format,
};

/// Unix time, by which epochs open and close.
pub fn now_ms() -> u64 {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(since_1970.as_millis()).unwrap_or(u64::MAX)
}
