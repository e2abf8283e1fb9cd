//! Follows stations and witnesses, serves dams and residents, and holds no secret.
//!
//! A relay believes no single source. It takes
//!
//! - a **key** that is pinned, or that enough founders attest to for one to be honest (`pins`);
//! - a **roster**, **reading** or **scorecard** from anybody, if that key signed it (`reach`);
//! - a **missed** epoch only on signed attestations that liars alone cannot supply (`missed`).
//!
//! It listens to every station and witness at once (`follow`), so the first honest one to learn a
//! reading delivers it, and it asks again for whatever is left (`mend`). Order is not taken from
//! any source: the archive serves by epoch. What only liars may have, it hands on (`spread`).

pub mod client;
mod config;
mod daemon;
mod follow;
mod mend;
mod missed;
mod pins;
mod reach;
mod scorecards;
mod spread;

use std::io;
use std::path::{Path, PathBuf};

pub use basin_archive::wire;
pub use config::{Config, ReachConfig};
pub use daemon::{Relay, run};

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
    #[error("cannot listen on {address}: {error}")]
    Listen { address: String, error: io::Error },
    #[error(transparent)]
    Store(#[from] basin_archive::StoreError),
    #[error(transparent)]
    Residents(#[from] basin_residents::ResidentsError),
    #[error("cannot run: {0}")]
    Runtime(#[from] io::Error),
}

impl RelayError {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File { path: path.to_owned(), error }
    }
}
