//! Tells the agency's own system of each alert, each stage of the duty officer, and each silence of a reach.
//!
//! A notice is posted until the receiver takes it, also after a restart. So it may arrive twice, and it
//! arrives from every relay: its `id` is the same each time. Each reach has its own queue, which keeps its
//! notices in order. Neither the receiver nor the disk can hold up the feed or one another.

pub mod outbox;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use axum::http::{HeaderValue, Request, Uri};
use basin_api::client::{Client, is_server};
use basin_reading::warning::Warning;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

pub use self::outbox::Outbox;
use self::outbox::{Notice, Subject};
use crate::{AlertMemory, AlertStatus, Place, Reach};

const LOOK_EVERY: Duration = Duration::from_secs(1);
pub const POST_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(15);
/// These say that the receiver will never take this notice. To repeat it would hold back the next.
const FINAL_REFUSALS: [u16; 3] = [400, 413, 422];
/// The receiver has it already.
const CONFLICT: u16 = 409;

/// The table `[notify]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Notify {
    pub url: String,
    /// Holds a bearer token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_file: Option<PathBuf>,
    #[serde(default = "Notify::usual_silence_s")]
    pub silent_after_s: u32,
    #[serde(skip)]
    authorization: Option<HeaderValue>,
}

impl Notify {
    fn usual_silence_s() -> u32 {
        120
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let url = self.url.parse().ok().filter(|it: &Uri| it.scheme().is_some());
        let authority = url.as_ref().and_then(Uri::authority);
        let is_web = ["http://", "https://"].iter().any(|it| self.url.starts_with(it));
        match authority {
            Some(it) if it.as_str().contains('@') => {
                Err("notify.url takes no user or password: give a `token_file`".into())
            }
            Some(_) if is_web && is_server(&self.url) => Ok(()),
            _ => Err("notify.url must be like \"https://warnings.example.org/basin\"".into()),
        }
    }

    /// `dir` is that of the settings.
    pub(crate) fn read_token(&mut self, dir: &Path) -> Result<(), String> {
        let Some(file) = &mut self.token_file else { return Ok(()) };
        *file = dir.join(&*file);
        let wrong = |why: &dyn std::fmt::Display| format!("token_file {}: {why}", file.display());
        let text = fs::read_to_string(&*file).map_err(|error| wrong(&error))?;
        let token = text.trim_start_matches('\u{feff}').trim();
        let is_word = !token.is_empty() && token.bytes().all(|it| it.is_ascii_graphic());
        let value = HeaderValue::try_from(format!("Bearer {token}")).ok().filter(|_| is_word);
        let mut value = value.ok_or_else(|| wrong(&"it must hold one token, without spaces"))?;
        value.set_sensitive(true);
        self.authorization = Some(value);
        Ok(())
    }
}

/// Makes and posts the notices of one reach.
pub struct Notifier {
    pub reach: Reach,
    /// With only the duty officer's stages.
    pub duty: Place,
    pub status: AlertStatus,
    pub notify: Notify,
    pub client: Client,
    pub memory: AlertMemory,
    pub outbox: watch::Sender<Outbox>,
}

impl Notifier {
    pub async fn run(self) {
        tokio::join!(
            self.keep_watching(&self.outbox),
            self.keep_posting(&self.outbox),
            self.memory.keep_saving_notices(&self.reach, &self.outbox)
        );
    }

    async fn keep_watching(&self, outbox: &watch::Sender<Outbox>) {
        let (archive, mut given) = (&self.reach.archive, self.reach.given.subscribe());
        let subject = Subject { place: &self.duty, status: self.status };
        let silence_ms = u64::from(self.notify.silent_after_s) * 1000;
        let silence_ms = silence_ms.max(crate::stale_after_ms(archive));
        outbox.send_if_modified(|it| it.note_stages(&self.duty));
        loop {
            // The feed's watcher has waited for this epoch's reports, and knows its scale.
            let judged = given.borrow_and_update().course.latest;
            let unread = judged.and_then(|it| outbox.borrow().unread(&self.duty, archive, it));
            let mut readings = Vec::new();
            if let Some(epochs) = unread {
                let (archive, duty) = (archive.clone(), self.duty.clone());
                let read = spawn_blocking(move || outbox::read(&duty, &archive, epochs));
                readings = read.await.unwrap_or_default();
            }
            let newest_ms = judged.map(|it| it.time_ms).max(archive.latest().map(|it| it.time_ms));
            let now_ms = archive.present_ms();
            outbox.send_if_modified(|it| {
                (!archive.has_closed() && it.note_silence(subject, newest_ms, now_ms, silence_ms))
                    | it.note_alerts(subject, &given.borrow(), now_ms)
                    | it.note_readings(subject, &readings)
            });
            timeout(LOOK_EVERY, given.changed()).await.ok();
        }
    }

    async fn keep_posting(&self, outbox: &watch::Sender<Outbox>) {
        let (reach, mut changes) = (self.reach.place.reach, outbox.subscribe());
        let warn = |why: Option<String>| {
            let warning = why.map(|why| Warning::NoticesFail(why.into()));
            self.reach.archive.set_process_warnings("posting", Vec::from_iter(warning));
        };
        let mut pause = FIRST_RETRY;
        loop {
            let next = changes.borrow_and_update().next();
            let Some(notice) = next else {
                changes.changed().await.ok();
                continue;
            };
            let (id, answer) = (&notice.id, self.post(&notice).await);
            let why = match answer {
                Ok(200..300 | CONFLICT) => None,
                Ok(status) => Some(format!("HTTP {status}")),
                Err(ref why) => Some(why.clone()),
            };
            match &why {
                None => tracing::info!(%reach, id, "a notice was delivered"),
                Some(why) if answer.is_ok_and(|it| FINAL_REFUSALS.contains(&it)) => {
                    tracing::error!(%reach, id, why, text = notice.text, "a notice was refused for good");
                }
                Some(why) => {
                    if pause == FIRST_RETRY {
                        tracing::warn!(%reach, id, why, "a notice waits, and is posted again");
                    }
                    warn(Some(format!("{why}. They wait, and are posted again")));
                    sleep(pause).await;
                    pause = LAST_RETRY.min(2 * pause);
                    continue;
                }
            }
            warn(why.map(|why| format!("{why}. One is lost: see the log")));
            outbox.send_modify(|it| it.remove(id));
            pause = FIRST_RETRY;
        }
    }

    /// Gives the answer's status. The receiver's words are left out, since a relay's warnings are public.
    async fn post(&self, notice: &Notice) -> Result<u16, String> {
        let Notify { url, authorization, .. } = &self.notify;
        let mut request = Request::post(url).header(CONTENT_TYPE, "application/json");
        // Common firewalls refuse a request without it.
        request = request.header(USER_AGENT, concat!("basin/", env!("CARGO_PKG_VERSION")));
        if let Some(value) = authorization {
            request = request.header(AUTHORIZATION, value);
        }
        let body = serde_json::to_vec(notice).map_err(|error| error.to_string())?;
        self.client.status_of(url, request, body.into()).await.map_err(|error| error.to_string())
    }
}
