//! Fetching and checking an export's next stretches while it writes this one.
//!
//! Only the preferred server is asked, and only a stretch that it proves whole is used. Anything less
//! may be stale by its turn, so all that was read ahead is dropped, and the export asks as it would have.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use basin_api::client::Client;
use basin_reading::Epoch;
use futures_util::FutureExt;
use futures_util::future::RemoteHandle;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::stretch::{Lines, Stretch};
use super::{Export, PATIENCE, REQUEST_TIMEOUT};
use crate::Verifier;
use crate::in_order::jobs_at_once;

/// A stretch that takes longer shows that the link or the server is full. To ask for more at once
/// would then only bring each request nearer to its timeout.
const QUICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReadAhead {
    /// In order, each with the time that it took. Dropping one ends its task.
    coming: VecDeque<RemoteHandle<Option<(Stretch, Lines, Duration)>>>,
    /// How many may be under way beside the next.
    further: usize,
}

impl ReadAhead {
    /// Starts as many as it may of these, which are all the stretches that are left to write.
    pub fn extend(
        &mut self,
        export: &Export,
        client: &Client,
        verifier: &Verifier,
        left: impl Iterator<Item = RangeInclusive<Epoch>>,
    ) {
        for epochs in left.take(1 + self.further).skip(self.coming.len()) {
            let (mut export, started) = (export.clone(), Instant::now());
            let (client, verifier) = (client.clone(), verifier.clone());
            export.servers.truncate(1);
            let fetch = async move {
                let stretch =
                    export.gather(&client, &verifier, epochs).await.filter(Stretch::is_proved)?;
                let (lines, stretch) =
                    spawn_blocking(move || (stretch.lines(&export), stretch)).await.ok()?;
                Some((stretch, lines, started.elapsed()))
            };
            let (task, handle) = fetch.remote_handle();
            tokio::spawn(task);
            self.coming.push_back(handle);
        }
    }

    /// The next stretch, if it was read ahead and is proved. Beside other servers, the preferred one
    /// gets no more patience than usual.
    pub async fn next(&mut self, export: &Export) -> Option<(Stretch, Lines)> {
        let patience = if export.servers.len() > 1 { PATIENCE } else { REQUEST_TIMEOUT };
        let Ok(Some((stretch, lines, took))) = timeout(patience, self.coming.pop_front()?).await
        else {
            *self = Self::default();
            return None;
        };
        self.further = if took < QUICK { self.further + 1 } else { self.further.saturating_sub(1) };
        self.further = self.further.min(jobs_at_once());
        Some((stretch, lines))
    }
}
