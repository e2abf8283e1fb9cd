//! Follows stations and witnesses, serves dams and residents, and holds no secret.

pub mod client;
mod config;

use std::io;
use std::path::{Path, PathBuf};

pub use basin_archive::wire;
pub use config::{Config, ReachConfig};

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
}

impl RelayError {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File { path: path.to_owned(), error }
    }
}
