//! The peers' alerts, for the reaches that this relay cannot vouch for.
//!
//! The cache takes the whole feed from one relay. If each lacks a different reach, that feed must list the
//! others' alerts too. Only the cache gets such a feed: it trusts every relay already, and fetches each
//! message from whichever has it. So a lying peer gains nothing, and no message is copied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use basin_reading::ReachId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::given::ALERTS_KEPT;
use super::message::Document;
use crate::Basin;

/// A reach's part of a relay's feed, oldest first and without the messages' text.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Entries {
    /// What that relay's links begin with.
    pub site: String,
    pub documents: Vec<Document>,
}

/// By reach, and by the peer's address.
pub type Borrowed = watch::Sender<BTreeMap<(ReachId, String), Entries>>;

/// The relay's way to fill in its feed.
pub struct Borrower(pub(crate) Arc<Basin>);

impl Borrower {
    /// The reaches to ask the peers about. It gives back what it has borrowed for any other.
    pub fn lacking(&self) -> Vec<ReachId> {
        let Basin { reaches, unopened, feed, .. } = &*self.0;
        let behind = reaches.values().filter(|it| it.archive.is_behind()).map(|it| &it.place);
        let warned =
            unopened.iter().chain(behind).filter(|it| feed.is_some() && !it.stages.is_empty());
        let lacking = Vec::from_iter(warned.map(|it| it.reach));
        self.edit(|all| all.extract_if(.., |(reach, _), _| !lacking.contains(reach)).count() > 0);
        lacking
    }

    /// Takes a peer's answer for `/alerts/{reach}/entries`. Without one, its links may lead nowhere.
    pub fn take(&self, reach: ReachId, peer: &str, answer: &[u8]) {
        let entries = serde_json::from_slice::<Entries>(answer).ok();
        // Old formats add as many `Cancel`s at most.
        let (key, entries) =
            ((reach, peer.into()), entries.filter(|it| it.documents.len() <= 2 * ALERTS_KEPT));
        self.edit(|all| {
            let is_news = all.remove(&key) != entries;
            all.extend(entries.map(|it| (key, it)));
            is_news
        });
    }

    fn edit(&self, changes: impl FnOnce(&mut BTreeMap<(ReachId, String), Entries>) -> bool) {
        if self.0.borrowed.send_if_modified(changes) {
            self.0.alerts_revision.fetch_add(1, Release);
        }
    }
}
