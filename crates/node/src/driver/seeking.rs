//! When a station asks its relays for the rosters that it may have slept through (B1).
//!
//! It asks once at each start, before it hears any witness, since those that it knows may have left and had
//! their keys stolen. After that it asks only while it lacks links.

use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use bytes::Bytes;
use tracing::warn;

use crate::mail::Post;
use crate::network::Network;

/// Links get so long to come up after a start, and are then counted no more often.
const PAUSE: Duration = Duration::from_millis(500);

/// Looks for rosters once, and then until the station has its links again. That is a relay's work, which
/// this crate cannot depend on.
pub type Seek = fn(Seeker) -> Result<()>;

/// What a station gives to [`Seek`].
#[derive(Clone)]
pub struct Seeker {
    pub archive: Archive,
    pub relays: Vec<String>,
    /// Those that it was started with. The archive has any later ones.
    pub rosters: Arc<Rosters>,
    pub(crate) links: Weak<Network>,
    pub(crate) found: Post<Bytes>,
}

impl Seeker {
    /// Whether the station runs, and every witness that it has a link to may be a liar.
    pub fn lacks_links(&self) -> bool {
        let needed = self.archive.roster_at(u64::MAX).map(|it| it.witness_quorum().one_honest());
        self.links.upgrade().is_some_and(|it| Some(it.peers_connected()) < needed)
    }

    /// Gives the machine an encoded order, unless too many are waiting.
    pub fn hand_in(&self, order: Bytes) {
        self.found.send(order);
    }
}

/// A station that has its links needs no thread for this, and no timer.
pub struct Seeking {
    seek: Seek,
    seeker: Seeker,
    thread: Option<JoinHandle<()>>,
    not_before: Instant,
    /// Set while the station waits for the relays' first answers.
    waits_until: Option<Instant>,
}

impl Seeking {
    pub fn new(seek: Seek, seeker: Seeker) -> Self {
        Self { seek, seeker, thread: None, not_before: Instant::now() + PAUSE, waits_until: None }
    }

    /// A station starts that has a key. Relays that hang cost it a quarter of a period.
    pub fn wait_for_the_relays(&mut self) {
        let patience = Duration::from_millis(self.seeker.archive.schedule().period_ms / 4);
        self.waits_until = Some(Instant::now() + patience);
    }

    /// Due before each turn. Returns whether the station must not hear the witnesses yet.
    pub fn holds_the_start(&mut self) -> bool {
        let has_asked = self.thread.as_ref().is_some_and(JoinHandle::is_finished);
        self.waits_until.take_if(|until| has_asked || *until <= Instant::now());
        // Until the machine's own rosters are published, it would pay for all of those again.
        let has_rosters = || self.seeker.archive.roster_at(0).is_some();
        if self.waits_until.is_some() && self.thread.is_none() && has_rosters() {
            self.spawn(Seeker { links: Weak::new(), ..self.seeker.clone() });
        }
        self.waits_until.is_some()
    }

    /// Due after each turn. A station without links has many, since it keeps dialling.
    pub fn review(&mut self) {
        let now = Instant::now();
        if self.not_before <= now && self.thread.as_ref().is_none_or(JoinHandle::is_finished) {
            self.not_before = now + PAUSE;
            if self.seeker.lacks_links() {
                self.spawn(self.seeker.clone());
            }
        }
    }

    fn spawn(&mut self, seeker: Seeker) {
        self.not_before = Instant::now() + PAUSE;
        let seek = self.seek;
        let fail = |error| warn!("cannot ask the relays for rosters: {error:#}");
        let builder = thread::Builder::new().name("seeker".into());
        let thread = builder.spawn(move || seek(seeker).unwrap_or_else(fail));
        self.thread = thread.map_err(|error| fail(error.into())).ok();
    }
}
