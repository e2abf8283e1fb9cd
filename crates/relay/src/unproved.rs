//! A relay records no reading until something proves its scale (O11).
//!
//! A reading's text names no datum, so a lying witness could hand one to a relay that has missed a calibration.
//! Any of these proves that the rosters here cover an epoch, and so all earlier ones:
//!
//! - so many reports of it on its roster's scale that one is honest. An honest witness sends those first;
//! - a quorum's word, asked for after the reading came, that the relay lacks no roster (P2);
//! - a later roster, a closing, or a later reading that has been recorded.
//!
//! What waits is only in memory, and is a gap to everybody else. So no route needs a check, and nor does a start.
//!
//! A server without any file of reports takes readings as they come, but for a leap. It may be copying a reach
//! that stopped long ago, of which nobody has reports or witnesses to ask.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_api::wire::MAX_EPOCHS_PER_ANSWER;
use basin_archive::{Archive, lock};
use basin_reading::{Epoch, Outcome};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::reach::Reach;

const RETRY: Duration = Duration::from_millis(250);
/// Reports that no stream brings come a few epochs after their readings.
const NEWEST_TRIED: usize = 8;

#[derive(Default)]
pub struct Unproved {
    /// The newest of them. Older ones are fetched again, like any gap.
    readings: Mutex<BTreeMap<Epoch, Outcome>>,
    has_gained: Notify,
}

impl Unproved {
    /// Takes genuine readings, and returns those that may be recorded now, with any that have waited.
    /// A quorum has confirmed the rosters since the reading of `confirmed` came. It may read the disk.
    pub fn sift(
        &self,
        archive: &Archive,
        news: Vec<(Epoch, Outcome)>,
        confirmed: Option<Epoch>,
    ) -> Vec<(Epoch, Outcome)> {
        let has_had_reports = archive.report_files().is_some_and(|it| !it.spans().is_empty());
        if !has_had_reports && self.count() == 0 {
            return news;
        }
        let mut epochs = BTreeSet::from_iter(news.iter().map(|it| it.0));
        epochs.extend(lock(&self.readings).keys().rev().take(NEWEST_TRIED));
        let proved = proved_through(archive, &epochs).max(confirmed);
        let mut waiting = lock(&self.readings);
        // A second level for an epoch must reach the archive, which raises the alarm.
        let (mut sure, unsure): (Vec<_>, Vec<_>) =
            news.into_iter().partition(|it| Some(it.0) <= proved);
        sure.extend(waiting.extract_if(.., |epoch, _| Some(*epoch) <= proved));
        sure.sort_by_key(|it| it.0);
        sure.dedup();
        waiting.extend(unsure);
        while waiting.len() > MAX_EPOCHS_PER_ANSWER as usize {
            waiting.pop_first();
        }
        if !waiting.is_empty() {
            self.has_gained.notify_one();
        }
        sure
    }

    pub fn has(&self, epoch: Epoch) -> bool {
        lock(&self.readings).contains_key(&epoch)
    }

    pub fn count(&self) -> usize {
        lock(&self.readings).len()
    }

    fn newest(&self) -> Option<Epoch> {
        lock(&self.readings).keys().next_back().copied()
    }
}

fn proved_through(archive: &Archive, epochs: &BTreeSet<Epoch>) -> Option<Epoch> {
    let roster = archive.roster_at(Epoch::MAX)?;
    let recorded = archive.store().newest_signed().map(|it| it.0);
    let known = roster.annex.closed_from.or(roster.from_epoch.checked_sub(1)).max(recorded);
    let newest = epochs.iter().copied().rev().take(NEWEST_TRIED);
    newest.filter(|it| known < Some(*it)).find(|it| archive.bracket(*it).is_some()).or(known)
}

/// Records the readings that wait, as soon as their reports or the witnesses' answers come.
pub async fn release(reach: Arc<Reach>) {
    let (archive, unproved) = (&reach.archive, &reach.unproved);
    loop {
        let Some(epoch) = unproved.newest() else {
            unproved.has_gained.notified().await;
            continue;
        };
        let confirmed = tokio::select! {
            biased;
            () = crate::reports::until_a_bracket(archive, epoch) => None,
            confirmed = archive.confirm() => confirmed.map(|_| epoch),
        };
        if reach.record_the_proved(confirmed).await.is_err() || unproved.newest() == Some(epoch) {
            sleep(RETRY).await;
        }
    }
}
