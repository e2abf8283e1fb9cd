//! The station and witness daemons: QUIC, clock, sensors and secrets on disk.

pub mod config;
mod daemon;
mod files;
pub mod keys;

pub use config::{
    CharterFile, MemberEntry, SensorConfig, ServedReach, StationConfig, WitnessConfig,
};
pub use daemon::{Hooks, run_station, run_station_with, run_witness, run_witness_with};
