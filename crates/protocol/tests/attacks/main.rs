//! Scripted attacks on whole nodes. Each broke a promise once, and fails again if its fix is taken out
//! (`crates/adversary/safeguards.toml`).
//!
//! [`world`] runs the honest nodes, [`epoch_moves`] and [`log_moves`] are what liars can do in it, and
//! the other modules are the attacks. Where one runs twice, the run without the trick is its control.
#![cfg(test)]

mod agreement;
mod consensus;
mod epoch_moves;
mod keys;
mod log_moves;
mod restarts;
mod world;
