//! A witness copies the other witnesses' spare reports, and their logs of late ones.
//!
//! While the relays are away those are the only copies, and replacing the witnesses one by one would
//! otherwise lose them all. The copying is slow on purpose, since the witness has epochs to settle.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_api::client::{Client, ClientError};
use basin_api::wire::{
    LateCursor, LateReportsJson, MAX_REPORT_EPOCHS_PER_ANSWER, ReportEventJson, ReportsJson,
};
use basin_archive::{Archive, ReportFiles, lock};
use basin_protocol::roster::Rosters;
use basin_protocol::seats::{Seat, Seats};
use basin_reading::Epoch;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub use crate::door::Untaken;
use crate::door::{Door, seat_of};

/// Before each question. Checking an answer takes about 70 ms, so a day of one reach takes two minutes.
const PAUSE: Duration = Duration::from_millis(250);

/// One reach's copying, which several witnesses may be asked for at once. Clones share everything.
#[derive(Clone)]
pub struct Copying {
    archive: Archive,
    door: Arc<Door>,
    /// The witness has taken the later epochs' reports itself.
    end: Epoch,
    logged: Arc<Mutex<Logged>>,
    gains: Arc<AtomicU64>,
}

/// Whose reports its own log of late ones has, as far as that has been read.
#[derive(Default)]
struct Logged {
    seats: BTreeMap<Epoch, Seats>,
    cursor: LateCursor,
}

impl Copying {
    pub fn new(archive: Archive) -> Self {
        let door = Door::new(archive.clone()).into();
        Self {
            door,
            end: archive.open_epoch(),
            archive,
            logged: Arc::default(),
            gains: Arc::default(),
        }
    }

    /// How many genuine reports it has taken that it lacked.
    pub fn gains(&self) -> u64 {
        self.gains.load(Ordering::Relaxed)
    }

    /// Returns once what it has taken from this witness is on its disk.
    pub async fn take_from(
        &self,
        client: &Client,
        rosters: &Rosters,
        witness: &str,
    ) -> Result<(), Untaken> {
        match self.take_the_log(client, rosters, witness).await {
            Err(away @ Untaken::Client(ClientError::Transport(_) | ClientError::TimedOut)) => {
                Err(away)
            }
            // A fault in one must not keep it from the other.
            logged => self.take_the_files(client, rosters, witness).await.and(logged),
        }
    }

    /// Returns whether it holds enough reports of this epoch to prove its scale, after asking for them if need be.
    pub async fn take_a_bracket(&self, client: &Client, rosters: &Rosters, epoch: Epoch) -> bool {
        let is_held = async || {
            let archive = self.archive.clone();
            spawn_blocking(move || archive.bracket(epoch).is_some()).await.unwrap_or_default()
        };
        let ask = |it| self.take_window(client, rosters, it, epoch..=epoch);
        let witnesses = rosters.newest().witnesses.iter();
        let mut answers = FuturesUnordered::from_iter(witnesses.map(|it| ask(&it.http)));
        while !is_held().await {
            if answers.next().await.is_none() {
                return false;
            }
        }
        true
    }

    /// The files lack the late reports of older epochs, and a relay has passed those of the others.
    async fn take_the_log(
        &self,
        client: &Client,
        rosters: &Rosters,
        witness: &str,
    ) -> Result<(), Untaken> {
        self.archive.earliest_epoch().ok_or(Untaken::UnknownFounding)?;
        let (reach, mut cursor) = (self.archive.reach(), LateCursor::default());
        loop {
            let LateCursor { file, skip } = cursor;
            let path = format!("/v1/reaches/{reach}/reports/late?file={file}&skip={skip}");
            let LateReportsJson { next, reports, .. } = client.get_json(witness, &path).await?;
            if reports.is_empty() || std::mem::replace(&mut cursor, next) == next {
                return Ok(());
            }
            let (own, known) = (self.clone(), rosters.clone());
            spawn_blocking(move || own.adopt(&known, &reports)).await??;
            sleep(PAUSE).await;
        }
    }

    fn adopt(&self, rosters: &Rosters, claims: &[ReportEventJson]) -> Result<(), Untaken> {
        let seat_of = |it: &ReportEventJson| Ok(seat_of(rosters.at(it.epoch), &it.report)? as Seat);
        let Logged { seats, cursor } = &mut *lock(&self.logged);
        while let Some(own) = self.archive.late_reports(*cursor)?.filter(|it| it.next != *cursor) {
            for it in &own.reports {
                if let Ok(seat) = seat_of(it) {
                    seats.entry(it.epoch).or_default().insert(seat);
                }
            }
            *cursor = own.next;
        }
        let (mut news, mut judged) = (BTreeMap::new(), Ok(()));
        for it @ ReportEventJson { epoch, report } in claims {
            match seat_of(it) {
                Ok(seat) if seats.get(epoch).is_some_and(|it| it.contains(seat)) => {}
                Ok(seat) => {
                    let genuine = self.door.check((rosters.at(*epoch), *epoch), report);
                    news.extend(genuine.map(|it| ((*epoch, seat), (*epoch, it))));
                }
                Err(unknown) => judged = Err(unknown),
            }
        }
        let news = Vec::from_iter(news.into_values());
        self.archive.adopt_late_reports(&news)?;
        self.gains.fetch_add(news.len() as u64, Ordering::Relaxed);
        judged
    }

    /// Takes the reports of those epochs of which this witness has too few.
    async fn take_the_files(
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
                self.take_window(client, rosters, witness, window).await?;
            }
        }
        Ok(())
    }

    async fn take_window(
        &self,
        client: &Client,
        rosters: &Rosters,
        witness: &str,
        window: RangeInclusive<Epoch>,
    ) -> Result<(), Untaken> {
        let (reach, from, to) = (self.archive.reach(), window.start(), window.end());
        let path = format!("/v1/reaches/{reach}/reports?from={from}&to={to}&raw=yes");
        let answer: Vec<ReportsJson> = client.get_json(witness, &path).await?;
        let (own, known) = (self.clone(), rosters.clone());
        spawn_blocking(move || own.take_answer(&known, window, &answer)).await?
    }

    fn take_answer(
        &self,
        rosters: &Rosters,
        window: RangeInclusive<Epoch>,
        answer: &[ReportsJson],
    ) -> Result<(), Untaken> {
        let held = || window.clone().map(|it| self.archive.reports(it).len() as u64).sum::<u64>();
        let before = held();
        let taken = self.door.take_answer(rosters, window.clone(), answer);
        self.gains.fetch_add(held().saturating_sub(before), Ordering::Relaxed);
        taken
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
