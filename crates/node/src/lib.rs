//! The station and witness daemons: QUIC, clock, sensors and secrets on disk.
#![allow(dead_code)]

mod clock;
pub mod config;
mod files;
pub mod keys;
mod mail;
mod process;
mod sensor;
mod store;

pub use config::{CharterFile, MemberEntry, SensorConfig, StationConfig, WitnessConfig};
pub use process::start_logging;
pub use sensor::{ModbusGauge, Trace};
pub use store::Store;

pub fn run_station(_: &std::path::Path) -> anyhow::Result<()> {
    anyhow::bail!("the daemon is not ported to the second design yet")
}

pub fn run_witness(path: &std::path::Path) -> anyhow::Result<()> {
    run_station(path)
}
