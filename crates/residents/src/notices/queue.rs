//! Which waiting notice to post next.
//!
//! A round goes through the notices in order. It ends at once if the receiver takes none at all, and passes over
//! a notice that is refused for what it holds. So one bad notice blocks no other, and an outage reorders none.

use std::collections::BTreeSet;

use super::notice::Notice;

/// The receiver has the notice already.
const CONFLICT: u16 = 409;
/// Every so many rounds try all refused notices, though the receiver has taken none. That is ten minutes.
const FULL_ROUND_EVERY: u32 = 40;
/// After so many rounds, which is half a minute, the oldest notice may be what keeps the receiver from answering.
const PATIENT_ROUNDS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    Taken,
    /// Perhaps for what this notice holds. A firewall may say 403 of a text, and a program may fail on one.
    Refused,
    /// No other notice would fare better.
    Unavailable,
}

impl Reply {
    /// `None` is no answer.
    pub fn of(status: Option<u16>) -> Self {
        match status {
            Some(200..300 | CONFLICT) => Self::Taken,
            None | Some(300..=399 | 401 | 404 | 405 | 407 | 408 | 429 | 502..=504) => {
                Self::Unavailable
            }
            Some(_) => Self::Refused,
        }
    }
}

#[derive(Default)]
pub struct Rounds {
    /// By their ids.
    refused: BTreeSet<String>,
    tried: BTreeSet<String>,
    is_over: bool,
    has_refused: bool,
    has_delivered: bool,
    /// The rounds since the last one that delivered a notice.
    idle: u32,
}

impl Rounds {
    /// `None` ends the round. While the receiver refuses the oldest notice and takes no other, the refused ones that are
    /// superseded are left out, so that the load on a receiver that refuses everything does not grow.
    pub fn next<'a>(&self, waiting: &'a [Notice]) -> Option<&'a Notice> {
        let is_full = self.has_delivered || self.idle.is_multiple_of(FULL_ROUND_EVERY);
        let is_due = |it: &Notice| {
            is_full || self.tried.is_empty() || !it.superseded || !self.refused.contains(&it.id)
        };
        let mut untried = waiting.iter().filter(|it| !self.tried.contains(&it.id));
        if self.is_over {
            return untried.find(|it| self.idle >= PATIENT_ROUNDS && !it.superseded);
        }
        // Once the order is broken, news does not wait for notices that have been refused before.
        let news = untried.clone().find(|it| self.has_refused && !self.refused.contains(&it.id));
        news.or_else(|| untried.find(|it| is_due(it)))
    }

    pub fn note(&mut self, id: &str, reply: Reply) {
        self.tried.insert(id.into());
        match reply {
            Reply::Taken => {
                self.refused.remove(id);
                (self.has_delivered, self.is_over) = (true, false);
            }
            Reply::Refused => {
                self.refused.insert(id.into());
                self.has_refused = true;
            }
            Reply::Unavailable => self.is_over = true,
        }
    }

    /// Whether a notice waits that no round has come to, though the receiver answers.
    pub fn has_news(&self, waiting: &[Notice]) -> bool {
        !self.is_over && waiting.iter().any(|it| !self.refused.contains(&it.id))
    }

    /// For how many rounds before this one nothing has been delivered.
    pub fn idle(&self) -> u32 {
        if self.has_delivered { 0 } else { self.idle }
    }

    pub fn begin(&mut self) {
        let idle = if self.has_delivered { 0 } else { self.idle.wrapping_add(1) };
        *self = Self { refused: std::mem::take(&mut self.refused), idle, ..Self::default() };
    }
}
