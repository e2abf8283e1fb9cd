//! Asking each witness once, for all its reaches, where there is something that no stream carries.
//!
//! Late reports and restored readings are rare. To ask for them reach by reach would cost a relay and its
//! witnesses more than the readings do. A witness that lies here hides only what it could withhold anyway.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use basin_api::client::{Client, ClientError};
use basin_api::wire::{NoticeJson, NoticesJson};
use basin_reading::ReachId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::reach::lock;

/// An answer serves the reaches that ask up to so long after it.
const FRESH: Duration = Duration::from_millis(250);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// The newest answer of each witness, by its address.
#[derive(Default)]
pub struct Notices(Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Newest>>>>);

#[derive(Default)]
struct Newest {
    good_until: Option<Instant>,
    answer: Option<NoticesJson>,
    /// The witness has not answered the last question.
    is_stale: bool,
}

/// What a witness says of one reach.
#[derive(Clone, Copy)]
pub struct Notice {
    /// It changes whenever the witness's log of late reports may have changed.
    pub late_log: (u64, u64),
    /// It changes whenever the server may have gained old reports of any reach.
    pub reports_edition: (u64, u32),
    pub has_restored: bool,
    /// It has just said that it knows no key of the reach.
    pub is_keyless: bool,
}

impl Notices {
    /// `None` if the witness does not say, like one of an earlier release. It must then be asked about the reach.
    pub async fn of(&self, client: &Client, witness: &str, reach: ReachId) -> Option<Notice> {
        let (asked, newest) =
            (Instant::now(), lock(&self.0).entry(witness.into()).or_default().clone());
        let mut newest = newest.lock().await;
        if newest.good_until < Some(asked) {
            match timeout(ANSWER_TIMEOUT, client.get_json(witness, "/v1/notices")).await {
                // It would not answer a question for each reach either.
                Err(_) | Ok(Err(ClientError::Transport(_) | ClientError::TimedOut)) => {
                    newest.is_stale = true
                }
                Ok(answer) => (newest.answer, newest.is_stale) = (answer.ok(), false),
            }
            newest.good_until = Some(Instant::now() + FRESH);
        }
        let NoticesJson { since_ms, reports_edition, reaches } = newest.answer.as_ref()?;
        let NoticeJson { late_reports, has_restored, is_keyless } =
            reaches.get(&reach.to_string()).copied().unwrap_or_default();
        let is_keyless = is_keyless && !newest.is_stale;
        let reports_edition = (*since_ms, *reports_edition);
        Some(Notice {
            late_log: (*since_ms, late_reports),
            reports_edition,
            has_restored,
            is_keyless,
        })
    }
}

/// Sleeps for so long at most, until a moment that all reaches share. They then share one wake-up, and one answer.
pub async fn next_beat(every: Duration) {
    static START: OnceLock<Instant> = OnceLock::new();
    let (start, now) = (*START.get_or_init(Instant::now), Instant::now());
    let past_ns = (now - start).as_nanos() % every.as_nanos().max(1);
    sleep_until(now + every - Duration::from_nanos(past_ns as u64)).await;
}

pub async fn change_or_beat(changes: &mut watch::Receiver<()>, every: Duration) {
    tokio::select! {
        () = next_beat(every) => {}
        _ = changes.changed() => {}
    }
}
