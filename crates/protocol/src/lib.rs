//! The station and the witness as pure state machines.
//!
//! Nothing here owns a socket, a clock, a disk or a source of randomness; see [`machine`]. Read
//! [`agreement`] for how a level is chosen, [`motion`] for why it is unique, [`signing`] for how it
//! is signed, [`keeper`] for where the key comes from, and [`election`] for how it is handed on.
#![warn(clippy::float_arithmetic)]

pub mod agreement;
mod application;
pub mod broadcast;
pub mod ceremony;
pub mod charter;
pub mod context;
pub mod election;
mod epoch_set;
mod follower;
pub mod generation;
pub mod identity;
pub mod keeper;
pub mod machine;
pub mod motion;
pub mod offence;
pub mod reputation;
pub mod seats;
pub mod signing;
pub mod statement;
mod station;
pub mod statistic;
pub mod tally;
pub mod wire;
mod witness;

pub use charter::Charter;
pub use identity::Identity;
pub use machine::{Action, Event, Lane, Ledger, Machine, Setup, Status};
pub use station::Station;
pub use witness::Witness;
