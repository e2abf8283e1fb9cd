//! Follows a basin's witnesses, serves dams and residents, and holds no secret that a reading rests on.
//!
//! A relay believes nobody but the charter. Everything else proves itself (`reach`):
//!
//! - a **roster** by the authority's signature on it, given the one before;
//! - the **key** and a recent **missed** epoch by the precommits of a quorum of witnesses;
//! - a **reading** and a **page**, which marks the older missed epochs, by that key.
//!
//! So one honest answer is enough, and nothing is put to a vote. The relay listens to every witness
//! at once (`follow`) and asks each for whatever is left (`mend`), and none can hold up another.
//! Order is not taken from any source: the archive serves by epoch.
//!
//! An auditor is a client of the same kind: [`export`] fetches a history, and [`audit`] checks it.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod audit;
pub mod bridge;
#[allow(clippy::disallowed_methods, reason = "it reads the kernel's files")]
mod budget;
mod challenge;
#[allow(clippy::disallowed_methods, reason = "it reads the operator's file")]
mod config;
mod copies;
mod daemon;
mod disk;
mod door;
mod editions;
pub mod export;
mod follow;
pub mod in_order;
mod keepers;
mod key_proof;
mod late_reports;
pub mod leaver;
mod mend;
mod notices;
mod parked;
mod peers;
mod pins;
mod present;
mod reach;
pub mod receipts;
mod report_gaps;
mod report_retention;
mod reports;
mod seek;
mod silent;
pub mod spares;
mod stages;
mod sweep;
mod unproved;
mod verifier;
mod voucher;

use std::io;
use std::path::{Path, PathBuf};

pub use config::Config;
pub use daemon::{Relay, run};
pub use report_retention::ReportRetention;
pub use seek::seek_for_station;
pub use verifier::Verifier;

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
    #[error("{0}")]
    Charter(String),
    #[error("{0}")]
    Limit(String),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: String, error: io::Error },
    #[error(transparent)]
    Store(#[from] basin_archive::StoreError),
    #[error(transparent)]
    Residents(#[from] basin_residents::ResidentsError),
    #[error("cannot run: {0}")]
    Runtime(#[from] io::Error),
}

impl From<basin_archive::saved::Fault> for RelayError {
    fn from(fault: basin_archive::saved::Fault) -> Self {
        Self::File { path: fault.path, error: fault.cause }
    }
}

impl RelayError {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File { path: path.to_owned(), error }
    }
}
