//! Starting and stopping a node.

use std::path::Path;

use anyhow::{Result, bail};
use axum::Router;
use basin_protocol::{Machine, Setup};

use crate::{StationConfig, WitnessConfig};

/// What a test rig may put in the place of a node's own parts.
pub struct Hooks {
    /// Builds the machine. A witness calls it once for each reach.
    pub machine: Box<dyn FnMut(Setup) -> Box<dyn Machine>>,
    /// Wraps or replaces the HTTP API.
    pub router: Box<dyn FnOnce(Router) -> Router>,
}

impl Hooks {
    /// Runs these machines behind the ordinary HTTP API.
    pub fn new(machine: impl FnMut(Setup) -> Box<dyn Machine> + 'static) -> Self {
        Self { machine: Box::new(machine), router: Box::new(|router| router) }
    }

    pub fn with_router(self, router: impl FnOnce(Router) -> Router + 'static) -> Self {
        Self { router: Box::new(router), ..self }
    }
}

/// Runs a station until SIGTERM or SIGINT.
pub fn run_station(config_path: &Path) -> Result<()> {
    StationConfig::load(config_path)?;
    bail!("the station's protocol is not written yet")
}

/// Runs a witness until SIGTERM or SIGINT.
pub fn run_witness(config_path: &Path) -> Result<()> {
    WitnessConfig::load(config_path)?;
    bail!("the witness's protocol is not written yet")
}

pub fn run_station_with(config_path: &Path, _hooks: Hooks) -> Result<()> {
    run_station(config_path)
}

pub fn run_witness_with(config_path: &Path, _hooks: Hooks) -> Result<()> {
    run_witness(config_path)
}
