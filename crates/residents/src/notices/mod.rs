//! Tells the agency's own system of each alert, each stage of the duty officer, and each silence of a reach.
//!
//! A notice is posted until the receiver takes it, also after a restart. So it may arrive twice, and it
//! arrives from every relay: its `id` is the same each time. Each reach has its own queue, which keeps its
//! notices in order. Neither the receiver nor the disk can hold up the feed or one another.

pub mod editions;
pub mod former;
pub mod notice;
pub mod outbox;
pub mod queue;
mod stages;
pub mod teller;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use axum::http::header::{AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use axum::http::{HeaderValue, Request, Uri};
use basin_api::client::{Client, is_server};
use basin_reading::warning::Warning;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::notice::{Notice, Subject};
pub use self::outbox::Outbox;
use self::queue::{Reply, Rounds};
pub use self::teller::Teller;
use crate::Reach;

const LOOK_EVERY: Duration = Duration::from_secs(1);
pub const POST_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(15);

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
    #[expect(clippy::disallowed_methods, reason = "every error is passed on")]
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

/// Posts the notices of one reach, and tells of its silences.
pub struct Notifier {
    pub reach: Reach,
    pub subject: Subject,
    pub notify: Notify,
    pub client: Client,
    pub outbox: watch::Sender<Outbox>,
}

impl Notifier {
    pub async fn run(self) {
        tokio::join!(self.watch_for_silence(), self.keep_posting());
    }

    /// It reads no disk, so it goes on while one stalls.
    async fn watch_for_silence(&self) {
        let archive = &self.reach.archive;
        let silence_ms = u64::from(self.notify.silent_after_s) * 1000;
        let silence_ms = silence_ms.max(crate::stale_after_ms(archive));
        loop {
            let signed = archive.store().newest_signed();
            let newest_ms = signed.map(|(epoch, _)| archive.schedule().tick_ms(epoch));
            let judged_ms = self.reach.given.borrow().course.latest.map(|it| it.time_ms);
            let (newest_ms, now_ms) = (newest_ms.max(judged_ms), archive.present_ms());
            self.outbox.send_if_modified(|it| {
                !archive.has_closed()
                    && it.note_silence(&self.subject, newest_ms, now_ms, silence_ms)
            });
            sleep(LOOK_EVERY).await;
        }
    }

    async fn keep_posting(&self) {
        let (reach, mut changes) = (self.reach.place.reach, self.outbox.subscribe());
        let warn = |it| self.reach.archive.set_process_warnings("posting", it);
        let mut rounds = Rounds::default();
        loop {
            let next = rounds.next(changes.borrow_and_update().waiting()).cloned();
            let Some(notice) = next else {
                let news = |it: &Outbox| rounds.has_news(it.waiting());
                if changes.borrow().waiting().is_empty() {
                    warn(Vec::new());
                    changes.wait_for(|it| !it.waiting().is_empty()).await.ok();
                    rounds = Rounds::default();
                } else {
                    let pause = FIRST_RETRY.saturating_mul(2_u32.saturating_pow(rounds.idle()));
                    timeout(pause.min(LAST_RETRY), changes.wait_for(news)).await.ok();
                    rounds.begin();
                }
                continue;
            };
            let (id, answer) = (&notice.id, self.post(&notice).await);
            let reply = Reply::of(answer.as_ref().ok().copied());
            rounds.note(id, reply);
            if reply == Reply::Taken {
                tracing::info!(%reach, id, "a notice was delivered");
                self.outbox.send_modify(|it| it.remove(id));
                continue;
            }
            let why = answer.map_or_else(|why| why, |status| format!("HTTP {status}"));
            if rounds.idle() == 0 {
                tracing::warn!(%reach, id, why, "a notice waits, and is posted again");
            }
            let why = format!("{why}. They wait, and are posted again");
            warn(vec![Warning::NoticesFail(why.into())]);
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
