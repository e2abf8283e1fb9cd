//! Putting the server's questions about the present to the witnesses, over HTTP (P1).
//!
//! A witness passes a question on to the others, and returns all their answers. So one request is
//! enough while that witness is honest and quick, and the rest are asked only if it is not.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_api::wire::PresentJson;
use basin_archive::dates::http_date_ms;
use basin_archive::since_boot;
use basin_reading::{Nonce, SignedPresent, Signers};
use futures_util::future::join_all;
use hyper::header::DATE;
use tokio::time::{sleep, timeout};

use crate::reach::{Reach, lock};

const RETRY: Duration = Duration::from_millis(500);
const DATE_WAIT: Duration = Duration::from_secs(1);
const DATES_EVERY: Duration = Duration::from_secs(5);
/// A `Date` is rounded down to the second, and a server reuses it for a second.
const DATE_LAG_MS: u64 = 2000;

/// Carries the server's questions and its challenges.
pub async fn run(reach: Arc<Reach>) {
    let challenges = Signers::BOTH.map(|by| crate::challenge::run(&reach, by));
    tokio::join!(carry_questions(reach.clone()), join_all(challenges));
}

async fn carry_questions(reach: Arc<Reach>) {
    let (mut question, favourite) = (reach.archive.question(), Mutex::new(None));
    while let Ok(Some(nonce)) = question.wait_for(Option::is_some).await.map(|it| *it) {
        let ask_all = async {
            let sources = reach.sources().into_iter();
            join_all(sources.map(|source| keep_asking(&reach, source, nonce, &favourite))).await;
            std::future::pending().await
        };
        tokio::select! {
            () = ask_all => {}
            _ = question.wait_for(|it| *it != Some(nonce)) => {}
        }
    }
}

/// The favourite is the source that last brought a new answer. The others give it a lead of Δ.
async fn keep_asking(
    reach: &Reach,
    source: String,
    nonce: Nonce,
    favourite: &Mutex<Option<String>>,
) {
    if lock(favourite).as_ref().is_some_and(|it| *it != source) {
        sleep(Duration::from_millis(reach.newest_roster().delta_ms())).await;
    }
    let (archive, path) = (&reach.archive, reach.path(format!("present?nonce={nonce}")));
    loop {
        reach.parked.wait_for(&source).await;
        let answers = reach.services.client.get_json::<Vec<PresentJson>>(&source, &path).await;
        let answers = answers.into_iter().flatten().map(SignedPresent::from);
        for answer in answers.filter(|it| archive.awaits_answer(nonce, &it.witness)) {
            // A padded path would pass here, and be too long for the relay's own clients.
            let leaves_room = answer.path.len() <= SignedPresent::MAX_PATH / 2;
            if !leaves_room || answer.verify(archive.reach(), nonce).is_err() {
                reach.forgeries.fetch_add(1, Relaxed);
                return;
            }
            *lock(favourite) = Some(source.clone());
            archive.record_answer(nonce, answer);
        }
        sleep(RETRY).await;
    }
}

/// Alerts must be dated though no quorum tells the time. Of three witnesses or peers one is honest, so it is
/// no later than the latest `Date` of their answers. Returns once a quorum has told it.
pub async fn limit_the_time(reach: Arc<Reach>, peers: Vec<String>) {
    let (archive, path) = (&reach.archive, reach.path("key.pem"));
    let most_ms = async |server: String| {
        let answer =
            timeout(DATE_WAIT, reach.services.client.get(&server, &path)).await.ok()?.ok()?;
        Some(http_date_ms(answer.headers.get(DATE)?.to_str().ok()?)? + DATE_LAG_MS)
    };
    sleep(RETRY).await;
    while !archive.knows_the_time() {
        let (asked_at, mut servers) = (since_boot(), reach.sources());
        servers.extend(peers.iter().cloned());
        let told =
            Vec::from_iter(join_all(servers.into_iter().map(&most_ms)).await.into_iter().flatten());
        if told.len() >= reach.newest_roster().witness_quorum().one_honest().max(2) {
            told.into_iter().max().inspect(|it| archive.limit_the_time(*it, asked_at));
        }
        sleep(DATES_EVERY).await;
    }
}
