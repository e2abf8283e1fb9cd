//! What a daemon shares with the thread that upgrades it and limits its history.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use basin_archive::Archive;
use basin_protocol::roster::Rosters;

/// Clones share everything.
#[derive(Clone, Default)]
pub struct Upkeep(Arc<Shared>);

#[derive(Default)]
struct Shared {
    reaches: Mutex<Vec<OpenReach>>,
    /// Zero for none. Every reach reads it at each turn, and must wait for no lock.
    next_version: AtomicU8,
}

/// A reach that the daemon serves.
#[derive(Clone)]
pub struct OpenReach {
    pub archive: Archive,
    rosters: Arc<Mutex<Rosters>>,
}

impl Upkeep {
    pub fn add_reach(&self, archive: Archive, rosters: Rosters) {
        lock(&self.0.reaches).push(OpenReach { archive, rosters: Arc::new(rosters.into()) });
    }

    pub fn reaches(&self) -> Vec<OpenReach> {
        lock(&self.0.reaches).clone()
    }

    /// Says which later version of the wire format has a working program on this machine (O11).
    pub fn set_next_version(&self, version: Option<u8>) {
        self.0.next_version.store(version.unwrap_or(0), Relaxed);
    }

    pub fn next_version(&self) -> Option<u8> {
        Some(self.0.next_version.load(Relaxed)).filter(|it| *it > 0)
    }
}

impl OpenReach {
    /// All that the daemon knows by now.
    pub fn rosters(&self) -> Rosters {
        let mut rosters = lock(&self.rosters);
        crate::add_published_rosters(&mut rosters, &self.archive);
        rosters.clone()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
