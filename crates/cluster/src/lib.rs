//! A whole basin in one directory: provisioning, synthetic traces and process control.
//!
//! [`init`] turns a [`Blueprint`] into a [`Plan`] and each process's files. [`up`] turns the plan
//! into a [`Manifest`] and running processes. Nothing here ever sees a group key's secret.

mod blueprint;
mod hosts;
mod launch;
mod layout;
pub mod liars;
mod manifest;
pub mod newcomer;
mod plan;
mod ports;
mod process;
pub mod provision;
mod relocate;
mod residents;
mod river;

pub use blueprint::{Blueprint, Timing, read_hosts};
pub use hosts::{mark_as_lost, pack_newcomer};
pub use launch::{Launch, Started, down, up};
pub use layout::Layout;
pub use manifest::{Manifest, Process};
pub use plan::{Plan, Role, Site, Traces, parse_station_name, station_name};
pub use ports::free_ports;
pub use process::Running;
pub use provision::init;
pub use relocate::{Address, Moved, relocate};
pub use river::{River, Ticks};
