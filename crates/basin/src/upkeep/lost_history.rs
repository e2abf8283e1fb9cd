//! A witness fetches from its relays the readings and pages that no station or witness still has (H1).
//!
//! It hands them to its machine as a peer's answer, so the archive keeps one writer, and the stations get
//! them as they would any other. Peers come first: the relays are asked only once the search stands still.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use basin_api::client::{Client, ClientError};
use basin_api::wire::{OutcomeJson, PageJson};
use basin_archive::{Archive, Keyed};
use basin_node::config::WitnessConfig;
use basin_node::{OpenReach, Upkeep};
use basin_protocol::history::{self, Outcomes};
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Page, Reading, SignedPage, SignedReading};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use super::shortest_period;

/// The peers get so many periods to fill a gap.
const LOOK_PERIODS: u32 = 12;
/// A gap that the relays have too is asked for again after so many looks.
const LOOKS_BETWEEN_TRIES: u32 = 10;
/// A page that is still unsigned so long after an epoch is not on its way.
const UNPAGED_EPOCHS: u64 = 2 * Page::EPOCHS;
/// For the machine to save what it has been handed.
const SAVING_PATIENCE: Duration = Duration::from_secs(2);

/// The configuration is read for each look, so a change of `relays` needs no restart.
pub async fn run(client: &Client, upkeep: &Upkeep, config_path: &Path) -> Infallible {
    // For each reach: the newest epoch that it lacked at the last look, and how many looks in a row saw no progress.
    let mut stuck = BTreeMap::new();
    loop {
        sleep(LOOK_PERIODS * shortest_period(upkeep)).await;
        for reach in upkeep.reaches() {
            let due = reach.archive.first_not_due().saturating_sub(LOOK_PERIODS.into());
            let lacking = newest_lacking(&reach.archive, due);
            let (last, looks) = stuck.entry(reach.archive.reach()).or_insert((None, 0));
            // While no page can be signed, the newest lacking epoch moves with the clock. That is no progress.
            let is_lacking = |it: Epoch| newest_lacking(&reach.archive, it + 1) == Some(it);
            let stands_still = std::mem::replace(last, lacking).is_some_and(is_lacking);
            *looks = if stands_still { *looks + 1 } else { 0 };
            if let Some(newest) = lacking.filter(|_| *looks % LOOKS_BETWEEN_TRIES == 1)
                && let Ok(config) = WitnessConfig::load(config_path)
            {
                fetch_from(client, &config, &reach, newest).await;
            }
        }
    }
}

/// The newest epoch before `end` that lacks its outcome or its page.
fn newest_lacking(archive: &Archive, end: Epoch) -> Option<Epoch> {
    let first = archive.keyed()?.first_epoch;
    let before = |end: Epoch| (first < end).then(|| first..=end - 1);
    let paged_end = end.min(archive.first_not_due().saturating_sub(UNPAGED_EPOCHS));
    let unpaged = before(paged_end).and_then(|it| archive.newest_unpaged(it));
    before(end).and_then(|it| archive.newest_owed(it)).max(unpaged)
}

/// Goes back from this epoch a page at a time, for as long as any relay answers.
async fn fetch_from(client: &Client, config: &WitnessConfig, reach: &OpenReach, newest: Epoch) {
    let (archive, mut next) = (&reach.archive, Some(newest));
    while let Some((last, keyed)) = next.zip(archive.keyed()) {
        let first = last - last.saturating_sub(keyed.first_epoch) % Page::EPOCHS;
        let is_whole = || newest_lacking(archive, last + 1).is_none_or(|it| it < first);
        let ask = |relay| ask(client, relay, (archive, &keyed), first..=last);
        let (mut answers, mut has_answered) =
            (FuturesUnordered::from_iter(config.relays.iter().map(String::as_str).map(ask)), false);
        while !is_whole()
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(news) if news != Outcomes::default() => {
                    let bytes = hand_in(reach, news).await;
                    // The operator's limit on copying holds for this too.
                    let pause_ms =
                        config.backfill_bytes_per_s.and_then(|it| (bytes * 1000).checked_div(it));
                    sleep(Duration::from_millis(pause_ms.unwrap_or(0))).await;
                }
                Ok(_) => {}
                Err(why) => {
                    debug!(reach = %archive.reach(), %why, "a relay gave no history");
                    continue;
                }
            }
            has_answered = true;
        }
        next = newest_lacking(archive, first).filter(|_| has_answered || is_whole());
    }
}

/// What the relay has of these epochs that is genuine, and that the archive lacks.
async fn ask(
    client: &Client,
    relay: &str,
    (archive, Keyed { key, .. }): (&Archive, &Keyed),
    epochs: RangeInclusive<Epoch>,
) -> Result<Outcomes, ClientError> {
    let (id, (first, last)) = (archive.reach(), epochs.clone().into_inner());
    let [outcomes, pages] =
        ["epochs", "pages"].map(|it| format!("/v1/reaches/{id}/{it}?from={first}&to={last}"));
    let claims: Vec<OutcomeJson> = client.get_json(relay, &outcomes).await?;
    let pages: Vec<PageJson> = client.get_json(relay, &pages).await?;
    let genuine = |epoch: Epoch| {
        // O11: on another datum, it would overtake its roster.
        let claim =
            claims.iter().find(|it| it.epoch == epoch && it.datum == archive.datum_at(epoch))?;
        let SignedReading { reading, signature } = claim.signed_reading()?;
        let reading = Reading::new(id, archive.schedule(), epoch, reading.level_mm);
        let is_genuine = key.first_forged(&[SignedReading { reading, signature }]).is_none();
        is_genuine.then_some((epoch, reading.level_mm, signature))
    };
    let gaps = epochs.filter(|it| archive.newest_gap(*it..=*it).is_some());
    let is_news = |it: &SignedPage| {
        (it.page.reach, it.page.first_epoch) == (id, first)
            && archive.newest_unpaged(first..=first).is_some()
            && it.verify(key).is_ok()
    };
    let pages = pages.into_iter().take(1).map(SignedPage::from).filter(is_news).collect();
    Ok(Outcomes { signed: gaps.filter_map(genuine).collect(), pages, ..Outcomes::default() })
}

/// Returns its bytes once the archive has it, so that the mailbox never overflows.
async fn hand_in(reach: &OpenReach, news: Outcomes) -> u64 {
    let (archive, mut changes) = (&reach.archive, reach.archive.changes());
    let (reading, page) =
        (news.signed.last().map(|it| it.0), news.pages.first().map(|it| it.page.first_epoch));
    let (readings, pages) = (news.signed.len(), news.pages.len());
    info!(reach = %archive.reach(), readings, pages, "a relay has history that no peer has given");
    let message = Message::History(history::Message::Answer(news)).encode();
    let bytes = message.len() as u64;
    reach.hand_in(message);
    let saved = async {
        while reading.is_some_and(|it| archive.newest_gap(it..=it).is_some())
            || page.is_some_and(|it| archive.newest_unpaged(it..=it).is_some())
        {
            changes.changed().await.ok();
        }
    };
    timeout(SAVING_PATIENCE, saved).await.ok();
    bytes
}
