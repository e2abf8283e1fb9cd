//! A station or witness makes the details of its status only when a client needs them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_archive::{Archive, Status};
use tokio::time::timeout;

use super::{Api, Request};

/// Details serve further clients for so long, so a crowd costs the owner no more than one client.
const FRESH: Duration = Duration::from_millis(250);
/// After so long the owner is stuck, and the client gets the last that there are.
const PATIENCE: Duration = Duration::from_secs(1);

impl Api {
    /// Returns once the status of each of these has fresh details.
    pub(super) async fn refresh<'a>(&self, archives: impl IntoIterator<Item = &'a Archive>) {
        let asked_at = Instant::now();
        // Only a running machine promises its next status. A relay's is always whole.
        let is_fresh = move |it: &Arc<Status>| {
            it.good_until.is_none() || it.detailed_at.is_some_and(|at| asked_at <= at + FRESH)
        };
        let mut awaited = Vec::new();
        for archive in archives.into_iter().filter(|it| !is_fresh(&it.status())) {
            self.ask_owner(archive.reach(), Request::Status);
            awaited.push(archive.statuses());
        }
        let all = async {
            for mut statuses in awaited {
                statuses.wait_for(is_fresh).await.ok();
            }
        };
        timeout(PATIENCE, all).await.ok();
    }
}
