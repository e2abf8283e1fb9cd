//! The notices that wait, and the record of what has been told. They are saved as one, so that neither is ahead.

use serde::{Deserialize, Serialize};

use super::notice::{Kind, Notice, Subject};
use super::teller::{Ledger, Teller};
use crate::words;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    /// Oldest first. None leaves until the receiver has taken it.
    waiting: Vec<Notice>,
    #[serde(flatten)]
    pub ledger: Ledger,
    /// While the reach is silent, when that began.
    silent_since_ms: Option<u64>,
    /// The time of the newest reading or bracket, on whatever datum.
    #[serde(skip)]
    pub heard_ms: Option<u64>,
    /// When this process first looked. A relay that starts needs time to catch up.
    #[serde(skip)]
    watched_from_ms: Option<u64>,
}

/// Each `note_` returns whether there is something to save.
impl Outbox {
    pub fn waiting(&self) -> &[Notice] {
        &self.waiting
    }

    pub fn remove(&mut self, id: &str) {
        self.waiting.retain(|it| it.id != id);
    }

    fn push(&mut self, notice: Notice) {
        if self.waiting.iter().any(|it| it.id == notice.id) {
            return;
        }
        for earlier in self.waiting.iter_mut().filter(|it| !self.ledger.still_stands(it)) {
            earlier.superseded |= !notice.superseded && notice.kind.supersedes(earlier.kind);
        }
        self.waiting.push(notice);
    }

    /// Data format 10 did not save which notices are superseded.
    pub fn mark_the_superseded(&mut self) {
        std::mem::take(&mut self.waiting).into_iter().for_each(|it| self.push(it));
    }

    /// Puts what an earlier run saved before what this one has made without it. Some notices are then made again.
    pub fn follow(&mut self, saved: Self) {
        let since = std::mem::replace(&mut self.waiting, saved.waiting);
        since.into_iter().for_each(|it| self.push(it));
        self.ledger = saved.ledger;
        self.silent_since_ms = self.silent_since_ms.or(saved.silent_since_ms);
    }

    pub fn note_news(&mut self, teller: &mut Teller) -> bool {
        self.heard_ms = self.heard_ms.max(teller.heard_ms);
        let news = teller.take_news();
        let has_changed = !news.is_empty() || self.ledger != *teller.ledger();
        if has_changed {
            self.ledger.clone_from(teller.ledger());
        }
        news.into_iter().for_each(|it| self.push(it));
        has_changed
    }

    /// `newest_ms` is the time of the newest reading or bracket that the caller knows of.
    pub fn note_silence(
        &mut self,
        subject: &Subject,
        newest_ms: Option<u64>,
        now_ms: u64,
        silence_ms: u64,
    ) -> bool {
        let watched_from_ms =
            *self.watched_from_ms.insert(now_ms.min(self.watched_from_ms.unwrap_or(now_ms)));
        let is_long = |since_ms: u64| now_ms.saturating_sub(since_ms) > silence_ms;
        let newest_ms = newest_ms.max(self.heard_ms);
        // A relay that holds no reading counts from its start, so that each such silence has an id of its own.
        let last_ms = newest_ms.unwrap_or(watched_from_ms);
        let when = words::date_and_clock(&last_ms);
        let notice = match self.silent_since_ms {
            None if is_long(last_ms.max(watched_from_ms)) => {
                self.silent_since_ms = Some(last_ms);
                let since = newest_ms.map(|_| format!(" since {when}")).unwrap_or_default();
                let news = format!("no level{since}. No warning can be raised or ended.");
                // This date is the same at every relay, and comes before any relay's end of the silence.
                let began_ms = last_ms + silence_ms;
                subject.notice(Kind::Silent, &format!("silent-{last_ms}"), began_ms, None, &news)
            }
            Some(since_ms) if Some(since_ms) < newest_ms && !is_long(last_ms) => {
                self.silent_since_ms = None;
                let news = format!("there is a level again, of {when}.");
                subject.notice(Kind::Resumed, &format!("resumed-{since_ms}"), now_ms, None, &news)
            }
            _ => return false,
        };
        self.push(notice);
        true
    }
}
