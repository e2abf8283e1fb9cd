//! Outcomes and pages on disk, and the HTTP API that serves them.
//!
//! A station, witness or relay opens one [`Archive`] for each reach, writes into it, and hands
//! clones to a [`Server`]. The archive checks no signature: its owner records only what it has
//! verified.

mod archive;
pub mod blocks;
mod challenge;
pub mod dates;
mod disk;
pub mod durable;
mod http;
pub mod metrics;
mod present;
mod reports;
mod retention;
mod rosters;
mod scrub;
mod standing;
mod store;
mod undecided;
pub mod wire;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

pub use archive::{Archive, Keyed, Status};
pub use disk::DiskSpace;
pub use http::{
    Cache, Limits, Origin, Refusal, Request, Ruling, STACK_BYTES, Segments, Server, ServerThread,
    Sharing, in_parts, is_from_the_cache, listen, runtime,
};

pub use present::since_boot;
pub use reports::{Finding, RECENT_REPORT_EPOCHS, ReportFiles, SPARE_REPORT_EPOCHS};
pub use store::snapshot;
pub use store::{
    Conflict, MissedRun, Pages, Store, StoreError, read_all_that_can_be, upgrade_format,
};

/// Unix time, by which epochs open and close.
pub fn now_ms() -> u64 {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    u64::try_from(since_1970.as_millis()).unwrap_or(u64::MAX)
}

/// A panic ends the process, so nobody acts for long on what a poisoned lock guards.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
