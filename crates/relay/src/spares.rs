//! A witness that is new, or has lost its disk, copies the other witnesses' spare reports.
//!
//! While the relays are away those are the only copies, and replacing the witnesses one by one would
//! otherwise lose them all. The copying is slow on purpose, since the witness has epochs to settle.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use basin_api::client::Client;
use basin_api::wire::{MAX_REPORT_EPOCHS_PER_ANSWER, ReportsJson};
use basin_archive::{Archive, ReportFiles};
use basin_protocol::roster::Rosters;
use basin_reading::Epoch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::door::Door;
pub use crate::door::Untaken;

/// Before each question. Checking an answer takes about 70 ms, so a day of one reach takes two minutes.
const PAUSE: Duration = Duration::from_millis(250);

/// One reach's copying, which several witnesses may be asked for at once. Clones share everything.
#[derive(Clone)]
pub struct Copying {
    archive: Archive,
    door: Arc<Door>,
    /// The witness has taken the later epochs' reports itself.
    end: Epoch,
}

impl Copying {
    pub fn new(archive: Archive) -> Self {
        Self { door: Door::new(archive.clone()).into(), end: archive.open_epoch(), archive }
    }

    /// Takes from one witness the reports of those epochs of which this one has too few.
    pub async fn take_from(
        &self,
        client: &Client,
        rosters: &Rosters,
        witness: &str,
    ) -> Result<(), Untaken> {
        let path = format!("/v1/reaches/{}/reports", self.archive.reach());
        let listed: Vec<Epoch> = client.get_json(witness, &format!("{path}/held")).await?;
        let first = self.archive.earliest_epoch().ok_or(Untaken::UnknownFounding)?;
        let files = listed.into_iter().map(|it| ReportFiles::span_of(it).into_inner());
        for (start, last) in BTreeSet::from_iter(files) {
            let epochs = start.max(first)..last.saturating_add(1).min(self.end);
            let (own, known) = (self.clone(), rosters.clone());
            for window in spawn_blocking(move || own.windows_with_gaps(&known, epochs)).await? {
                sleep(PAUSE).await;
                let query = format!("{path}?from={}&to={}&raw=yes", window.start(), window.end());
                let answer: Vec<ReportsJson> = client.get_json(witness, &query).await?;
                let (own, known) = (self.clone(), rosters.clone());
                spawn_blocking(move || own.door.take_answer(&known, window, &answer)).await??;
            }
        }
        Ok(())
    }

    fn windows_with_gaps(
        &self,
        rosters: &Rosters,
        epochs: Range<Epoch>,
    ) -> Vec<RangeInclusive<Epoch>> {
        let is_gap = |epoch| {
            let (roster, held) = (rosters.at(epoch), self.archive.reports(epoch).len());
            held < roster.quorum().honest_alone()
                || self.door.was_filled(epoch) && held < roster.stations.len()
        };
        let firsts = epochs.clone().step_by(MAX_REPORT_EPOCHS_PER_ANSWER as usize);
        let windows = firsts.map(|it| it..=epochs.end.min(it + MAX_REPORT_EPOCHS_PER_ANSWER) - 1);
        windows.filter(|it| it.clone().any(is_gap)).collect()
    }
}
