//! The witnesses that have parked a reach, which the relay leaves in peace (L2).
//!
//! A relay asks for a missing epoch five times a second. For every parked reach, that would cost a witness more
//! than serving it does. Each witness's stream says whether it has parked, so a liar silences only itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::reach::lock;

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

/// When each witness last said that it has parked any reach. Its other reaches may then be late, and questions
/// about those would take a third of its CPU and keep them late.
#[derive(Default)]
pub struct Overloaded(Mutex<BTreeMap<String, Instant>>);

impl Overloaded {
    pub fn note(&self, source: &str) {
        lock(&self.0).insert(source.into(), Instant::now());
    }

    /// Gives an overloaded source's stream time to bring what is lacking.
    pub async fn spare(&self, source: &str, period: Duration) {
        let rest = 2 * period;
        if lock(&self.0).get(source).is_some_and(|at| at.elapsed() < rest) {
            sleep(rest).await;
        }
    }
}
