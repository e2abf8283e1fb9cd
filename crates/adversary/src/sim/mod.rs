//! The deterministic simulator: the daemons' own state machines and the real cryptography, on
//! virtual time, networks and disks.
//!
//! A [`World`] is one reach. A script alternates between letting time pass and doing harm, and
//! then reads the [`History`]. Everything random comes from the [`Plan`]'s seed, so a run replays
//! exactly.

mod agenda;
mod ambush;
mod authority;
mod campaign;
mod conduct;
mod content;
mod courier;
mod disk;
mod driver;
mod faults;
mod figures;
mod forging;
mod gauge;
mod history;
mod judge;
mod lie;
mod links;
mod loot;
mod measure;
mod network;
mod node;
mod observer;
mod plan;
mod processor;
mod radios;
mod recovering;
mod resizing;
mod scenario;
mod stats;
mod storm;
mod trace;
mod wiretap;
mod world;

pub use basin_protocol::Role;
pub use campaign::{Tally, run_seeds};
pub use content::Content;
pub use disk::Disk;
pub use faults::Loss;
pub use figures::{Cost, Figures};
pub use gauge::{Gauge, River};
pub use history::{EpochRecord, History, Holding, Served};
pub use judge::{Breach, Cell, Promise};
pub use lie::Lie;
pub use loot::Loot;
pub use measure::Survey;
pub use network::{Envelope, Fate, Link, Traffic};
pub use node::{Node, NodeId, Program};
pub use plan::Plan;
pub use processor::Prices;
pub use recovering::SignedRecovery;
pub use scenario::{Choices, Links, Scenario, Weather};
pub use stats::Latencies;
pub use storm::Storm;
pub use world::World;

/// The one source of chance in a run.
type Dice = rand_chacha::ChaCha8Rng;

const US_PER_MS: u64 = 1000;
