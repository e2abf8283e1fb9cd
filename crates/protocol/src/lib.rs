//! The station and the witness as pure state machines.
#![warn(clippy::float_arithmetic)]

pub mod identity;
pub mod machine;
pub mod offence;
pub mod report;
pub mod roster;
pub mod seats;
pub mod statement;

pub use identity::Identity;
pub use machine::{Action, Event, Lane, Ledger, Machine, Now, Role, Setup, Status};
