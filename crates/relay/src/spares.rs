//! A witness that is new, or has lost its disk, copies the other witnesses' spare reports.
//!
//! While the relays are away those are the only copies, and replacing the witnesses one by one would
//! otherwise lose them all. The copying is slow on purpose, since the witness has epochs to settle.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use basin_api::client::Client;
use basin_api::wire::{MAX_REPORT_EPOCHS_PER_ANSWER, ReportsJson};
use basin_archive::{Archive, ReportFiles};
use basin_protocol::roster::Rosters;
use basin_reading::{Epoch, SignedVoucher};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use crate::reports::Untaken;
use crate::reports::{Stations, genuine_news, is_own};

/// Before each question. Checking an answer takes about 70 ms, so a day of one reach takes two minutes.
const PAUSE: Duration = Duration::from_millis(250);

/// Takes from one witness the reports of those epochs before `end` of which this one has too few.
pub async fn copy(
    client: &Client,
    (archive, rosters): (&Archive, &Rosters),
    witness: &str,
    end: Epoch,
) -> Result<(), Untaken> {
    let path = format!("/v1/reaches/{}/reports", archive.reach());
    let listed: Vec<Epoch> = client.get_json(witness, &format!("{path}/held")).await?;
    let first = archive.earliest_epoch().unwrap_or(end);
    for file in
        BTreeSet::from_iter(listed.into_iter().map(|it| ReportFiles::span_of(it).into_inner()))
    {
        let epochs = file.0.max(first)..file.1.saturating_add(1).min(end);
        let own = (archive.clone(), rosters.clone());
        for window in spawn_blocking(move || windows_with_gaps(&own.0, &own.1, epochs)).await? {
            sleep(PAUSE).await;
            let query = format!("{path}?from={}&to={}&raw=yes", window.start, window.end - 1);
            let answer: Vec<ReportsJson> = client.get_json(witness, &query).await?;
            let own = (archive.clone(), rosters.clone());
            spawn_blocking(move || record(&own.0, &own.1, window, answer)).await??;
        }
    }
    Ok(())
}

fn windows_with_gaps(
    archive: &Archive,
    rosters: &Rosters,
    epochs: Range<Epoch>,
) -> Vec<Range<Epoch>> {
    let is_gap = |epoch| archive.reports(epoch).len() < rosters.at(epoch).quorum().honest_alone();
    let firsts = epochs.clone().step_by(MAX_REPORT_EPOCHS_PER_ANSWER as usize);
    let windows = firsts.map(|first| first..epochs.end.min(first + MAX_REPORT_EPOCHS_PER_ANSWER));
    windows.filter(|it| it.clone().any(is_gap)).collect()
}

fn record(
    archive: &Archive,
    rosters: &Rosters,
    window: Range<Epoch>,
    answer: Vec<ReportsJson>,
) -> Result<(), Untaken> {
    let stations = Stations::default();
    for json in answer
        .into_iter()
        .filter(|it| window.contains(&it.outcome.epoch))
        .take(window.clone().count())
    {
        let epoch = json.outcome.epoch;
        if let Some(signed) = json.voucher.map(SignedVoucher::from).filter(|it| is_own(archive, it))
        {
            archive.keep_voucher(signed.into())?;
        }
        let news = genuine_news((archive, &stations, rosters.at(epoch)), epoch, &json.reports);
        if !news.is_empty() {
            archive.record_reports(epoch, &news)?;
        }
    }
    Ok(())
}
