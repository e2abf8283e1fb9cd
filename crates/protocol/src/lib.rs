//! The station and the witness as pure state machines.
#![warn(clippy::float_arithmetic)]

pub mod broadcast;
pub mod ceremony;
pub mod charter;
pub mod identity;
pub mod machine;
pub mod seats;
pub mod statement;

pub use charter::Charter;
pub use identity::Identity;
pub use machine::{Action, Event, Lane, Ledger, Machine, Setup, Status};
