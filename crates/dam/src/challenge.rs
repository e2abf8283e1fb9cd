//! Challenging the reach, so that the dam need not take the witnesses' word for who and when they are.
//!
//! A source can show an old voucher, and the keys of its witnesses may be stolen. So the dam shows nothing until
//! the stations have signed a fresh nonce with their epoch and that voucher's roster. It asks at its start, after a
//! pause, and before it lowers its time. At no other time does a level wait for an answer.
//!
//! Only the group key's answer lets a reading count. Where too few stations are left to sign, their own
//! signatures let a bracket count, which rests on as many of their keys anyway.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_api::client::Client;
use basin_api::wire::ChallengeJson;
use basin_reading::{Challenge, ChallengeAnswer, Nonce, Signers};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand_core::{OsRng, RngCore};
use tokio::time::{Instant, sleep_until};

use crate::clock::Clocks;
use crate::registers::Panel;
use crate::source::{News, Source};

const RETRY: Duration = Duration::from_millis(500);
const LOG_EVERY: Duration = Duration::from_secs(60);

/// An answer that has not been checked.
#[derive(Clone)]
pub struct Answered {
    /// How long this machine had been up when it drew the nonce.
    pub asked_ms: u64,
    pub nonce: Nonce,
    pub answer: ChallengeAnswer,
}

/// What the answers so far allow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Whose answer the dam goes by.
    pub by: Option<Signers>,
    /// The wall clock has jumped ahead by so much since then, so the machine may have been paused for as long.
    jumped_ms: u64,
    /// Answers to earlier nonces do not count.
    since_ms: u64,
    /// A quorum of witnesses puts the time below the floor.
    pub is_floor_disputed: bool,
}

impl Standing {
    pub fn wants(&self, by: Signers) -> bool {
        self.by < Some(by) || self.is_floor_disputed || (by == Signers::Key && self.jumped_ms > 0)
    }

    /// A clock that is corrected by a little costs no level. Lying witnesses can hide a period by that, once.
    pub fn on_jump(&mut self, up_ms: u64, jump_ms: u64, period_ms: u64) {
        (self.jumped_ms, self.since_ms) = (self.jumped_ms.saturating_add(jump_ms), up_ms);
        self.by.take_if(|_| self.jumped_ms > period_ms);
    }

    /// The machine may have been paused for any length of time.
    pub fn void(&mut self, up_ms: u64) {
        (self.by, self.since_ms) = (None, up_ms);
    }

    /// A source that held an answer back could make the time seem earlier by as much, so a late one is of no use.
    pub fn awaits(&self, answered: &Answered, up_ms: u64, period_ms: u64) -> bool {
        self.wants(answered.answer.signers())
            && self.since_ms <= answered.asked_ms
            && up_ms.saturating_sub(answered.asked_ms) <= Challenge::patience_ms(period_ms)
    }

    pub fn on_answer(&mut self, by: Signers, asked_ms: u64) {
        (self.by, self.jumped_ms) = (Some(by), 0);
        if by == Signers::Key {
            self.since_ms = asked_ms;
        }
    }
}

impl Source {
    /// Challenges the reach through this source whenever the dam wants this kind of answer.
    pub async fn keep_challenging(self, by: Signers) {
        let (mut panel, mut client, mut logged) = (self.panel.clone(), None, None);
        let position = self.position;
        let mut until = async |is_wanted: bool| {
            let has_come = |it: &Panel| it.reaches[position].wants(by) == is_wanted;
            panel.wait_for(has_come).await.is_ok()
        };
        while until(true).await {
            let patience_ms = Challenge::patience_ms(self.period().as_millis() as u64);
            let client =
                client.get_or_insert_with(|| Client::new(Duration::from_millis(patience_ms)));
            tokio::select! {
                _ = self.challenge_each_period(client, by, &mut logged) => {}
                _ = until(false) => {}
            }
        }
    }

    /// The challenges overlap, so that one is in every pool and still fresh when that has been signed.
    async fn challenge_each_period(
        &self,
        client: &Client,
        by: Signers,
        logged: &mut Option<Instant>,
    ) -> Infallible {
        let (mut waiting, mut next_at) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                () = sleep_until(next_at) => {
                    waiting.push(self.challenge(client, by));
                    next_at = Instant::now() + self.period();
                }
                Some(ended) = waiting.next() => {
                    if waiting.is_empty() {
                        next_at = next_at.min(Instant::now() + RETRY);
                    }
                    if let Err(error) = ended && logged.is_none_or(|at| at.elapsed() >= LOG_EVERY) {
                        let (reach, source, by) = (self.pin.reach, &self.address, by.name());
                        tracing::warn!(%reach, source, by, %error, "no answer to the challenge");
                        *logged = Some(Instant::now());
                    }
                }
            }
        }
    }

    /// The answer is offered at once, since it may expire while a voucher comes over a slow link. It may name a
    /// newer roster, so it is offered again behind a voucher that was fetched after it.
    async fn challenge(&self, client: &Client, by: Signers) -> Result<()> {
        let (asked_ms, nonce) = draw_a_nonce();
        let path = self.path(&format!("challenge?nonce={nonce}&by={}", by.name()));
        let answer: Option<ChallengeJson> = client.get_json(&self.address, &path).await?;
        let answer = answer.context("the stations have not signed it in time")?.into();
        let answered = Box::new(Answered { asked_ms, nonce, answer });
        self.report(News::Challenge(answered.clone())).await?;
        let voucher = self.fetch_voucher().await.ok();
        self.report(News::Witnesses { voucher, answers: None }).await?;
        self.report(News::Challenge(answered)).await
    }
}

/// With how long this machine has been up.
pub fn draw_a_nonce() -> (u64, Nonce) {
    let (asked_ms, mut nonce) = (Clocks::read().up_ms, Nonce([0; 32]));
    OsRng.fill_bytes(&mut nonce.0);
    (asked_ms, nonce)
}
