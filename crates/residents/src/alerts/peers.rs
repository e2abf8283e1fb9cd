//! Ending the warnings that other relays have written of their own.
//!
//! No relay can derive those names. So in a flood each asks its peers which warning stands there, and
//! names those in an all clear, in case the peer is gone by then. A peer is not trusted: all that its
//! word can cause is one more all clear, after this relay has itself seen the flood end.
//!
//! A relay that lacks an epoch repeats its warning, since a peer may have ended that in a lull. It need not
//! while every peer says that the same warning stands there.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::given::{ALERTS_KEPT, Given, Moment};
use super::message::{Heading, Settings};

/// A relay's standing warning, as it tells its peers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    heading: Heading,
    settings: String,
}

/// What a peer has said.
#[derive(Clone, Default)]
pub struct Heard {
    /// The last warnings that it has named, oldest first. A consumer may have seen any, and not its successor.
    warnings: VecDeque<Standing>,
    /// It named the newest when it was last asked.
    still_stands: bool,
}

impl Heard {
    pub fn note(&mut self, answer: Option<Standing>) {
        self.still_stands = answer.is_some();
        self.warnings.retain(|it| Some(it) != answer.as_ref());
        self.warnings.extend(answer);
        if self.warnings.len() > ALERTS_KEPT {
            self.warnings.pop_front();
        }
    }
}

impl Given {
    pub fn standing_warning(&self) -> Option<Standing> {
        let warning = self.alerts.back().filter(|it| it.is_warning())?;
        Some(Standing { heading: warning.heading().clone(), settings: warning.settings.clone() })
    }

    pub fn is_upheld_by(&self, peers: &[Heard]) -> bool {
        let own = self.standing_warning();
        !peers.is_empty()
            && peers.iter().all(|it| it.still_stands && it.warnings.back() == own.as_ref())
    }

    pub fn end_peers_warnings(&mut self, settings: &Settings, peers: &[Heard], at: Moment) {
        let Some(all_clear) = self.alerts.back().filter(|it| !it.is_warning()) else { return };
        let is_owed = |it: &&Standing| {
            it.settings == settings.digest()
                && (&it.heading.sender, it.heading.status)
                    == (&settings.issuer.sender, settings.issuer.status)
                && it.heading.epoch().is_some_and(|epoch| epoch < all_clear.reading.epoch)
                && it.heading.expires_ms > Some(at.now_ms)
        };
        let theirs = peers.iter().flat_map(|it| &it.warnings);
        let mut owed = Vec::from_iter(theirs.filter(is_owed).map(|it| it.heading.clone()));
        // It names them all, since it may push the message that has ended another out of the feed.
        if owed.iter().any(|it| !self.alerts.iter().any(|by| by.references.contains(it))) {
            owed.sort_by_cached_key(|it| (it.sent_ms, it.name.clone()));
            owed.dedup();
            self.give(settings.write(at.now_ms, all_clear.reading, [None; 2], owed), at);
        }
    }
}
