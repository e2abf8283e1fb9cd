//! A station has the other stations' reports only if it asks the witnesses, which costs it metered bytes.
//! So it asks only while a subscriber, such as a dam, waits for reports. More subscribers cause no more questions.

use std::time::Duration;

use basin_archive::Archive;
use futures_util::future::join_all;
use tokio::time::sleep;

use super::{Api, Request};

/// Several turns for each witness in an epoch, since any may be down, lie, or get a report late.
const ASKS_PER_PERIOD: u64 = 16;
/// The witnesses take only so many messages from a station (B2).
const LEAST_GAP_MS: u64 = 100;

pub async fn run(api: &Api, archives: &[Archive]) {
    let of_reach = async |archive: &Archive| {
        let schedule = archive.schedule();
        let gap_ms = LEAST_GAP_MS.max(schedule.period_ms / ASKS_PER_PERIOD);
        loop {
            archive.until_reports_are_awaited().await;
            // The first question finds a healthy epoch's reports checked, and the last comes just before the deadline.
            let now_ms = archive.present_ms() + gap_ms / 4;
            let since_tick_ms = now_ms.saturating_sub(schedule.tick_ms(schedule.epoch_at(now_ms)));
            sleep(Duration::from_millis(gap_ms - since_tick_ms % gap_ms)).await;
            api.ask_owner(archive.reach(), Request::Reports);
        }
    };
    join_all(archives.iter().filter(|_| api.is_station).map(of_reach)).await;
}
