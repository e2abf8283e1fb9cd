//! Ending the messages that other relays have written of their own.
//!
//! No relay can derive those names. So while it has an unexpired message, each asks its peers for theirs, and
//! ends every one that its own newer message makes untrue, in case the peer is gone by then. A peer is not trusted:
//! all that its word can cause is that this relay repeats its own newest message.
//!
//! A relay that lacks an epoch repeats its warning, since a peer may have ended that in a lull. It need not
//! while every peer says that the same warning stands there.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::given::{ALERTS_KEPT, Given, Moment};
use super::message::{Alert, Heading, Settings};
use crate::course::{height, is_still_at};

/// A reference does not give a warning's stage. No river is below this one, so only an all clear ends that warning.
const UNKNOWN_STAGE_MM: i32 = i32::MIN;

/// A relay's message, as it tells its peers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Told {
    heading: Heading,
    settings: String,
    /// `None` is the all clear.
    stage_mm: Option<i32>,
    /// A later message of that relay has ended it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_ended: bool,
}

impl From<&Alert> for Told {
    fn from(alert: &Alert) -> Self {
        let stage_mm = alert.stage.as_ref().map(|it| it.level_mm);
        Self {
            heading: alert.heading().clone(),
            settings: alert.settings.clone(),
            stage_mm,
            is_ended: false,
        }
    }
}

/// What a peer has said.
#[derive(Clone, Default)]
pub struct Heard {
    /// The last messages that it has named, oldest first. A consumer may have seen any, and not its successor.
    messages: VecDeque<Told>,
    /// It named the newest when it was last asked.
    is_current: bool,
}

impl Heard {
    pub fn note(&mut self, answer: Vec<Told>) {
        self.is_current = !answer.is_empty();
        self.messages.retain(|it| answer.iter().all(|new| new.heading != it.heading));
        self.messages.extend(answer);
        self.messages.drain(..self.messages.len().saturating_sub(ALERTS_KEPT));
    }
}

impl Given {
    /// Its newest message, and those that had not expired by then. Oldest first.
    ///
    /// Before them come the other relays' warnings that its all clear has ended, since their authors may have lost them.
    pub fn told(&self) -> Vec<Told> {
        let Some(newest) = self.alerts.back() else { return Vec::new() };
        let told = |it| Told { is_ended: self.has_ended(it), ..Told::from(it) };
        let own = self.alerts.iter().filter(|it| it.is_unexpired(newest.heading().sent_ms));
        let is_foreign = |it: &&Heading| {
            !newest.is_warning() && self.alerts.iter().all(|own| own.heading() != *it)
        };
        let foreign = newest.references.iter().filter(is_foreign).map(|it| Told {
            heading: it.clone(),
            settings: newest.settings.clone(),
            stage_mm: Some(UNKNOWN_STAGE_MM),
            is_ended: true,
        });
        let mut all = Vec::from_iter(foreign.chain(own.map(told)));
        all.split_off(all.len().saturating_sub(ALERTS_KEPT))
    }

    pub fn is_upheld_by(&self, peers: &[Heard]) -> bool {
        let own = self.alerts.back().map(Told::from);
        !peers.is_empty()
            && peers.iter().all(|it| it.is_current && it.messages.back() == own.as_ref())
    }

    pub fn end_peers_messages(&mut self, settings: &Settings, peers: &[Heard], at: Moment) {
        let has_heard = peers.iter().any(|it| !it.messages.is_empty());
        let Some(last) = self.alerts.back().filter(|_| has_heard) else { return };
        let (stage, digest, place) = (last.stage.as_ref(), settings.digest(), &settings.place);
        if last.is_warning() && last.settings != digest {
            return;
        }
        let fallen_below = |told: &Told| {
            let theirs = place.stages.iter().find(|it| Some(it.level_mm) == told.stage_mm);
            theirs.filter(|it| {
                Some(*it) != stage && !is_still_at(it, place.hysteresis_mm, last.reading)
            })
        };
        let is_untrue = |it: &&Told| {
            let is_outdated =
                it.stage_mm.is_some() != last.is_warning() || fallen_below(it).is_some();
            // Stages by earlier settings cannot be held against the river. The peer has done so, and has ended the message.
            let is_replaced = it.is_ended && it.stage_mm != height(stage);
            (if it.settings == digest { is_outdated } else { is_replaced })
                && (&it.heading.sender, it.heading.status)
                    == (&settings.issuer.sender, settings.issuer.status)
                && it.heading.epoch().is_some_and(|epoch| epoch < last.reading.epoch)
                && it.heading.expires_ms > Some(at.now_ms)
        };
        let untrue = peers.iter().flat_map(|it| &it.messages).filter(is_untrue);
        let before = untrue
            .clone()
            .filter(|it| it.settings == digest)
            .filter_map(fallen_below)
            .max_by_key(|it| it.level_mm);
        let mut owed = Vec::from_iter(untrue.map(|it| it.heading.clone()));
        // It names them all, since it may push the message that has ended another out of the feed.
        let ended = self.alerts.iter().flat_map(|it| &it.references);
        if owed.iter().any(|it| !ended.clone().any(|ended| reference(ended) == reference(it))) {
            if last.is_warning() {
                owed.extend(last.references.iter().chain([last.heading()]).cloned());
            }
            owed.sort_by(|one, other| reference(one).cmp(&reference(other)));
            owed.dedup_by(|one, other| reference(one) == reference(other));
            let stages = [stage.and(before).or(stage), stage];
            self.give(settings.write(at.dates(), last.reading, stages, owed), at);
        }
    }
}

/// What a reference shows of a message. Its time is in whole seconds, so two relays that write
/// within one second can give the same message.
fn reference(heading: &Heading) -> (u64, &str) {
    (heading.sent_ms / 1000, &heading.name)
}
