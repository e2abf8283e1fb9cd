//! Putting the server's challenges to the witnesses, over HTTP (P5).
//!
//! It asks every witness, so that none can leave its clients out. An earlier nonce stays with them beside a
//! later one, since the reach may be signing it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use basin_api::client::Client;
use basin_api::wire::ChallengeJson;
use basin_reading::{Challenge, ChallengeAnswer, Nonce, Signers};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use crate::reach::Reach;

pub async fn run(reach: &Reach, by: Signers) {
    let (schedule, mut nonces) = (reach.archive.schedule(), reach.archive.challenge(by));
    let client = Client::new(Duration::from_millis(Challenge::patience_ms(schedule.period_ms)));
    let (mut asking, mut next_at) = (FuturesUnordered::new(), Instant::now());
    loop {
        // Each request holds a connection, so a crowd must not make them many.
        let next = async {
            sleep_until(next_at).await;
            nonces.changed().await.map(|()| *nonces.borrow_and_update())
        };
        tokio::select! {
            Some(_) = asking.next() => {}
            next = next => match next {
                Ok(Some(nonce)) => {
                    asking.push(ask_all(reach, &client, by, nonce));
                    next_at = Instant::now() + Duration::from_millis(schedule.period_ms / 2);
                }
                Ok(None) => asking.clear(),
                Err(_) => return,
            },
        }
    }
}

/// Hangs up on the other witnesses once one has answered, or they would have the nonce signed again.
async fn ask_all(reach: &Reach, client: &Client, by: Signers, nonce: Nonce) {
    let path = reach.path(format!("challenge?nonce={nonce}&by={}", by.name()));
    let ask = async |source: String| client.get_json::<Option<ChallengeJson>>(&source, &path).await;
    let mut answers = FuturesUnordered::from_iter(reach.sources().into_iter().map(&ask));
    while let Some(answer) = answers.next().await {
        let Some(answer) = answer.ok().flatten().map(ChallengeAnswer::from) else { continue };
        let roster = reach.roster_at(answer.epoch);
        let keyed = reach.archive.keyed().filter(|_| roster.scope.0 == answer.roster);
        let Some(keyed) = keyed else { continue };
        let stations = roster.stations.iter().map(|it| it.key);
        // A padded path would pass here, and be too long for the relay's own clients.
        if answer.signers() == by
            && answer.path.len() <= 2 * ChallengeAnswer::MAX_STEPS
            && answer.verify((roster.reach, &keyed.key), stations, nonce).is_ok()
        {
            return reach.archive.record_challenge_answer(nonce, &answer);
        }
        reach.forgeries.fetch_add(1, Relaxed);
    }
}
