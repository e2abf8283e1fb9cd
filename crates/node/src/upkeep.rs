//! What a daemon shares with the thread that upgrades it and limits its history.

use std::sync::{Arc, Mutex};

use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use bytes::Bytes;
use tokio::sync::watch;

use crate::lock;
use crate::mail::Post;

/// What a site's own program has measured.
#[derive(Clone, Copy)]
pub(crate) struct SiteFigures {
    pub battery_mv: Option<u16>,
    pub signal_dbm: Option<i16>,
}

/// They are the machine's, so all of a process's reaches tell the same.
pub(crate) static SITE_FIGURES: Mutex<SiteFigures> =
    Mutex::new(SiteFigures { battery_mv: None, signal_dbm: None });

/// Clones share everything.
#[derive(Clone, Default)]
pub struct Upkeep(Arc<Shared>);

#[derive(Default)]
struct Shared {
    reaches: Mutex<Vec<OpenReach>>,
    next_version: watch::Sender<Option<u8>>,
}

/// A reach that the daemon serves.
#[derive(Clone)]
pub struct OpenReach {
    pub archive: Archive,
    rosters: Arc<Mutex<Rosters>>,
    /// A relay has no machine.
    machine: Option<Post<Bytes>>,
}

impl Upkeep {
    pub fn add_reach(&self, archive: Archive, rosters: Rosters) {
        self.add_with(archive, rosters, None);
    }

    pub(crate) fn add_with(
        &self,
        archive: Archive,
        rosters: Rosters,
        machine: Option<Post<Bytes>>,
    ) {
        let rosters = Arc::new(rosters.into());
        lock(&self.0.reaches).push(OpenReach { archive, rosters, machine });
    }

    pub fn reaches(&self) -> Vec<OpenReach> {
        lock(&self.0.reaches).clone()
    }

    /// Says which later version of the wire format has a working program on this machine (O11).
    pub fn set_next_version(&self, version: Option<u8>) {
        self.0.next_version.send_replace(version);
    }

    pub fn set_site_figures(&self, battery_mv: Option<u16>, signal_dbm: Option<i16>) {
        *lock(&SITE_FIGURES) = SiteFigures { battery_mv, signal_dbm };
    }

    pub fn next_version(&self) -> Option<u8> {
        *self.0.next_version.borrow()
    }

    /// Returns once there is such a program.
    pub async fn next_program(&self) {
        self.0.next_version.subscribe().wait_for(Option::is_some).await.ok();
    }
}

impl OpenReach {
    /// Gives the machine a message as if it were its own, unless too many are waiting.
    pub fn hand_in(&self, message: Bytes) {
        self.machine.iter().for_each(|it| it.send(message.clone()));
    }

    /// All that the daemon knows by now.
    pub fn rosters(&self) -> Rosters {
        let mut rosters = lock(&self.rosters);
        crate::add_published_rosters(&mut rosters, &self.archive);
        rosters.clone()
    }
}
