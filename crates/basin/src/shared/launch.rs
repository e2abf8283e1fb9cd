//! Starting this program again, as a basin's processes.

use std::env;
use std::path::PathBuf;

use anyhow::{Context, Result};
use basin_cluster::Launch;
use basin_cluster::liars::Liars;

pub fn program() -> Result<PathBuf> {
    env::current_exe().context("cannot find the basin program")
}

/// Every process of the basin, run by this very program.
pub fn launch(liars: Liars) -> Result<Launch> {
    Ok(Launch { program: program()?, host: None, names: None, liars })
}
