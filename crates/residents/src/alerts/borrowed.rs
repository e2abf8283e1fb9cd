//! The peers' alerts, for the reaches that this relay cannot vouch for.
//!
//! The cache takes the whole feed from one relay. If each lacks a different reach, that feed must list the
//! others' alerts too. Only the cache gets such a feed, and it fetches each message from whichever of its own
//! relays has it. A peer may be none of those. So only a message's name and date are taken from it, and a lie
//! can only add a link that leads nowhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use basin_reading::ReachId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::given::ALERTS_KEPT;
use super::message::{Document, Heading, RENEW_MS, entry_id};
use crate::{Basin, Place};

/// A reach's part of a relay's feed, oldest first and without the messages' text.
#[derive(Serialize, Deserialize)]
pub struct Entries {
    pub documents: Vec<Document>,
}

/// By reach, and by the peer's address.
pub type Borrowed = watch::Sender<BTreeMap<(ReachId, String), Vec<Document>>>;

/// The relay's way to fill in its feed.
pub struct Borrower(pub(crate) Arc<Basin>);

impl Borrower {
    /// The reaches to ask the peers about. It gives back what it has borrowed for any other.
    pub fn lacking(&self) -> Vec<ReachId> {
        let lacking = Vec::from_iter(self.0.lacking().map(|it| it.reach));
        self.edit(|all| all.extract_if(.., |(reach, _), _| !lacking.contains(reach)).count() > 0);
        lacking
    }

    /// Takes a peer's answer for `/alerts/{reach}/entries`. Without one, its links may lead nowhere.
    pub fn take(&self, reach: ReachId, peer: &str, answer: &[u8]) {
        let theirs = serde_json::from_slice::<Entries>(answer).ok();
        let place = self.0.unopened.iter().find(|it| it.reach == reach);
        let place = place.unwrap_or_else(|| self.0.place(&reach));
        let links = |Entries { documents }| {
            // Old formats add as many `Cancel`s at most.
            let documents = documents.into_iter().take(2 * ALERTS_KEPT);
            Vec::from_iter(documents.filter_map(|it| self.link(place, it.heading)))
        };
        let (key, entries) = ((reach, peer.into()), theirs.map(links));
        self.edit(|all| {
            let is_news = all.remove(&key) != entries;
            all.extend(entries.map(|it| (key, it)));
            is_news
        });
    }

    fn link(&self, place: &Place, theirs: Heading) -> Option<Document> {
        let issuer = &self.0.feed.as_ref()?.issuer;
        theirs.epoch().filter(|_| theirs.sent_ms <= self.0.present_ms() + RENEW_MS)?;
        Some(Document {
            entry_id: entry_id(issuer, place.reach, &theirs.name),
            heading: Heading { sender: issuer.sender.clone(), status: issuer.status, ..theirs },
            title: format!("{}: flood message", place.name),
            summary: "Another server has this message. Open it to see whether a warning stands."
                .into(),
            xml: String::new(),
            language: None,
        })
    }

    fn edit(&self, changes: impl FnOnce(&mut BTreeMap<(ReachId, String), Vec<Document>>) -> bool) {
        if self.0.borrowed.send_if_modified(changes) {
            self.0.alerts_revision.fetch_add(1, Release);
        }
    }
}
