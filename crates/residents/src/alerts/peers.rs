//! Ending the warnings that other relays have written of their own.
//!
//! No relay can derive those names. So in a flood each asks its peers which warning stands there, and
//! names those once the river has fallen below a stage, in case the peer is gone by then. A peer is not trusted:
//! all that its word can cause is that this relay repeats its own news of that fall.
//!
//! A relay that lacks an epoch repeats its warning, since a peer may have ended that in a lull. It need not
//! while every peer says that the same warning stands there.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::given::{ALERTS_KEPT, Given, Moment, severity};
use super::message::{Heading, Settings};
use crate::course::height;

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
        let mut newest = self.alerts.iter().rev();
        let (Some(fall), earlier) = (newest.next(), newest.next()) else { return };
        let (before, stage) = (earlier.and_then(|it| it.stage.as_ref()), fall.stage.as_ref());
        // A stage of other settings may be on another datum, so only its severity can be compared.
        let stages = [before.filter(|it| settings.place.stages.contains(it)), stage];
        let is_lower = (height(stage) < height(stages[0]) || severity(stage) < severity(before))
            && fall.settings == settings.digest();
        if fall.is_warning() && !is_lower {
            return;
        }
        let is_owed = |it: &&Standing| {
            it.settings == settings.digest()
                && (&it.heading.sender, it.heading.status)
                    == (&settings.issuer.sender, settings.issuer.status)
                && it.heading.epoch().is_some_and(|epoch| epoch < fall.reading.epoch)
                && it.heading.expires_ms > Some(at.now_ms)
        };
        let theirs = peers.iter().flat_map(|it| &it.warnings);
        let mut owed = Vec::from_iter(theirs.filter(is_owed).map(|it| it.heading.clone()));
        // It names them all, since it may push the message that has ended another out of the feed.
        let ended = self.alerts.iter().flat_map(|it| &it.references);
        if owed.iter().any(|it| !ended.clone().any(|ended| reference(ended) == reference(it))) {
            if fall.is_warning() {
                owed.extend(fall.references.iter().chain([fall.heading()]).cloned());
            }
            owed.sort_by(|one, other| reference(one).cmp(&reference(other)));
            owed.dedup_by(|one, other| reference(one) == reference(other));
            let stages = if fall.is_warning() { stages } else { [None; 2] };
            self.give(settings.write(at.dates(), fall.reading, stages, owed), at);
        }
    }
}

/// What a reference shows of a message. Its time is in whole seconds, so two relays that write
/// within one second can give the same message.
fn reference(heading: &Heading) -> (u64, &str) {
    (heading.sent_ms / 1000, &heading.name)
}
