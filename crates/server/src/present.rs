//! The routes that only the witnesses can answer.

use std::time::Duration;

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use basin_api::wire::{ChallengeJson, PresentJson, RosterJson, text};
use basin_archive::Archive;
use basin_reading::{Nonce, Signers};
use futures_util::future::join_all;
use serde::Deserialize;

use super::answer::{Answer, Cache, Params, Reach, Refusal, keyed};
use super::deferring::ONLY_IF_CURRENT;
use super::outcomes::require_current;
use super::{Api, Request};

/// Runs every reach's rounds, and hands their nonces to the owner.
pub async fn run(api: &Api, archives: &[Archive]) {
    let of_reach = async |archive: &Archive| {
        let mut question = archive.question();
        let hand_over = async {
            while question.changed().await.is_ok() {
                if let Some(nonce) = *question.borrow_and_update() {
                    api.ask_owner(archive.reach(), Request::Present(nonce));
                }
            }
        };
        let pools = Signers::BOTH.map(|by| {
            archive.pool_challenges(by, move |nonce| {
                api.ask_owner(archive.reach(), Request::Challenge(by, nonce));
            })
        });
        tokio::join!(archive.run_rounds(api.round_interval), hand_over, join_all(pools))
    };
    join_all(archives.iter().map(of_reach)).await;
}

pub async fn roster(Reach(archive): Reach, headers: HeaderMap) -> Answer {
    let first_epoch = keyed(&archive)?.first_epoch;
    require_current(&archive)?;
    let Some(confirmed) = archive.confirm_patiently().await else {
        // After a 403 a cache tries the other relay, and holds nothing against this one.
        let is_a_caches = headers.contains_key(ONLY_IF_CURRENT);
        let status =
            if is_a_caches { StatusCode::FORBIDDEN } else { StatusCode::SERVICE_UNAVAILABLE };
        return Err(Refusal::new(status, "no quorum of witnesses confirms the roster: ask again"));
    };
    // O16: the last page may be signed within the last epoch, and confirms the closing roster whatever the clock says.
    if confirmed.roster.annex.closed_from.is_some() {
        let schedule = archive.schedule();
        let left_ms =
            schedule.tick_ms(confirmed.roster.from_epoch).saturating_sub(confirmed.time_ms);
        tokio::time::sleep(Duration::from_millis(left_ms.min(schedule.period_ms))).await;
    }
    Ok(Cache::Seconds(1).on(Json(RosterJson::new(&confirmed.roster, first_epoch))))
}

#[derive(Deserialize)]
pub struct Question {
    #[serde(with = "text")]
    nonce: Nonce,
}

pub async fn answers(Reach(archive): Reach, Params(question): Params<Question>) -> Answer {
    let answers = archive.answers_to(question.nonce).await;
    if answers.is_empty() {
        return Err(Refusal::unavailable("no witness has answered this server"));
    }
    Ok(Cache::Never.on(Json(Vec::from_iter(answers.into_iter().map(PresentJson::from)))))
}

#[derive(Deserialize)]
pub struct Challenge {
    #[serde(with = "text")]
    nonce: Nonce,
    #[serde(default)]
    by: Signers,
}

/// An answer that does not come is `null` and no error, or a cache would hold it against this server.
pub async fn challenge(Reach(archive): Reach, Params(challenge): Params<Challenge>) -> Answer {
    let answer = archive.answer_challenge(challenge.by, challenge.nonce).await;
    Ok(Cache::Never.on(Json(answer.map(ChallengeJson::from))))
}
