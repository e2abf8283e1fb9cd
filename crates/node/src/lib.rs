//! The station and witness daemons: QUIC, clock, sensors and secrets on disk.
//!
//! `daemon` turns a [`config`] file into a `driver`, which feeds the protocol's machines with
//! time, `sensor` levels and `transport` messages, and carries out their actions on the `store`,
//! the archive and the `network`.

mod clock;
pub mod config;
mod daemon;
mod driver;
mod files;
pub mod keys;
mod mail;
mod network;
mod process;
mod sensor;
mod store;
pub mod transport;

pub use config::{
    CharterFile, MemberEntry, SensorConfig, ServedReach, StationConfig, WitnessConfig,
};
pub use daemon::{Hooks, run_station, run_station_with, run_witness, run_witness_with};
pub use process::start_logging;
pub use sensor::{ModbusGauge, Trace};
pub use store::Store;
