//! What a failed write costs a relay or a leaver: that reach alone, until its files work again.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use basin_archive::Archive;

use crate::RelayError;
use crate::reach::lock;

/// After a failure nothing is written for so long. The files are then opened again, as at a start.
const REST: Duration = Duration::from_secs(2);
/// A disk that is still faulty fails again within so long, since the sources offer the same again.
const DOUBT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Disk {
    /// Set from a failure until the files have been opened again. Its lock is held for that.
    closed_at: Mutex<Option<Instant>>,
    failed_at: Mutex<Option<Instant>>,
}

impl Disk {
    /// Does the work, after `reopen` if a write has failed before. `None` while the disk rests.
    pub fn write<T>(
        &self,
        archive: &Archive,
        reopen: impl FnOnce() -> Result<(), RelayError>,
        work: impl FnOnce() -> Result<T, RelayError>,
    ) -> Option<Result<T, RelayError>> {
        let mut closed_at = lock(&self.closed_at);
        if closed_at.is_some_and(|it| it.elapsed() < REST) {
            return None;
        }
        let opened = closed_at.map_or(Ok(()), |_| reopen());
        *closed_at = opened.is_err().then(Instant::now);
        drop(closed_at);
        Some(opened.and_then(|()| work()).inspect_err(|error| {
            if !self.is_in_doubt() {
                tracing::error!("{} cannot be saved here: {error}", archive.reach());
            }
            *lock(&self.failed_at) = Some(Instant::now());
            self.review(archive);
            *lock(&self.closed_at) = Some(Instant::now());
        }))
    }

    /// Has the server step back from the reach while its writes fail. Returns the warning of that.
    pub fn review(&self, archive: &Archive) -> Option<String> {
        let fault = self
            .is_in_doubt()
            .then(|| format!("it cannot write the files of {}, and keeps trying", archive.reach()));
        archive.set_fault("disk", fault.clone());
        fault
    }

    fn is_in_doubt(&self) -> bool {
        lock(&self.failed_at).is_some_and(|it| it.elapsed() < DOUBT)
    }
}
