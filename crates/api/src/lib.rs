//! The HTTP API as both of its ends know it: the JSON of each route, and a client.
//!
//! A dam needs only this crate to follow a reach, and none of the protocol.

pub mod client;
pub mod names;
mod reported_events;
mod sample;
pub mod wire;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use reported_events::ReportedEvents;
pub use sample::Sample;

/// A panic ends the process, so nobody acts for long on what a poisoned lock guards.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
