//! The witnesses that have parked a reach, which the relay leaves in peace (L2).
//!
//! A relay asks for a missing epoch five times a second. For every parked reach, that would cost a witness more
//! than serving it does. Each witness's stream says whether it has parked, so a liar silences only itself.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

/// A witness that never gives a reach its turn may still hold history that the relay lacks.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct ParkedSources(watch::Sender<BTreeSet<String>>);

impl ParkedSources {
    pub fn set(&self, source: &str, is_parked: bool) {
        self.0.send_if_modified(|all| {
            if is_parked { all.insert(source.into()) } else { all.remove(source) }
        });
    }

    /// Returns when this source may be asked.
    pub async fn wait_for(&self, source: &str) {
        timeout(LONGEST_WAIT, self.0.subscribe().wait_for(|all| !all.contains(source))).await.ok();
    }
}
