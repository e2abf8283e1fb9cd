//! Reading a stream that carries the stations' reports, as a relay or a dam does.

use std::time::Duration;

use basin_reading::MAX_STATIONS;
use tokio::time::Instant;

use crate::client::{ClientError, Event, Events};
use crate::wire::ReportEventJson;

/// A stream that has stalled delivers all that it held back at once.
const BURST_PERIODS: u32 = 8;

/// Reports are read without a pause, since a reading may be just behind them. So a stream ends if it
/// carries more than the stations can have made, which bounds the signatures that a source can have checked.
pub struct ReportedEvents {
    events: Events,
    /// When the largest reach would have made all the reports so far.
    due: Instant,
}

impl ReportedEvents {
    pub fn new(events: Events) -> Self {
        Self { events, due: Instant::now() }
    }

    /// The next event of another kind. The reports before it go to `take`, and do not extend the patience.
    pub async fn next<F: Future<Output = ()>>(
        &mut self,
        period: Duration,
        patience: Duration,
        take: impl Fn(ReportEventJson) -> F,
    ) -> Result<Event, ClientError> {
        let asked = Instant::now();
        loop {
            let event = self.events.next(patience.saturating_sub(asked.elapsed())).await?;
            if event.kind != "report" {
                return Ok(event);
            }
            self.due = self.due.max(Instant::now()) + period / MAX_STATIONS as u32;
            if self.due > Instant::now() + period * BURST_PERIODS {
                return Err(ClientError::Malformed("it has too many reports".into()));
            }
            take(event.json()?).await;
        }
    }
}
