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

    /// The next event of another kind. The reports before it go to `take`, those that came together at once.
    /// They do not extend the patience.
    pub async fn next<F: Future<Output = ()>>(
        &mut self,
        period: Duration,
        patience: Duration,
        take: impl Fn(Vec<ReportEventJson>) -> F,
    ) -> Result<Event, ClientError> {
        let asked = Instant::now();
        loop {
            let mut next = Some(self.events.next(patience.saturating_sub(asked.elapsed())).await?);
            let (now, mut reports) = (Instant::now(), Vec::new());
            while let Some(event) = next.take_if(|it| it.kind == "report") {
                self.due = self.due.max(now) + period / MAX_STATIONS as u32;
                if self.due > now + period * BURST_PERIODS {
                    return Err(ClientError::Malformed("it has too many reports".into()));
                }
                reports.push(event.json()?);
                next = self.events.next_received()?;
            }
            if !reports.is_empty() {
                take(reports).await;
            }
            if let Some(event) = next {
                return Ok(event);
            }
        }
    }
}
