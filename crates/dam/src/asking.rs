//! Asking a reach's witnesses the time through one source, for ever.

use std::time::Duration;

use anyhow::{Result, ensure};
use basin_api::wire::{PresentJson, RosterTextJson};
use basin_reading::{SignedPresent, VouchedAnnex};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::challenge::draw_a_nonce;
use crate::datum::Generations;
use crate::source::{News, Source};
use crate::time::Answers;
use crate::voucher::Vouched;

const ASK_EVERY: Duration = Duration::from_secs(60);
/// The least time between two questions, whatever a source does to prompt them.
const PAUSE: Duration = Duration::from_millis(500);
/// The voucher waits no longer for the text of an earlier roster.
const ROSTER_TIMEOUT: Duration = Duration::from_millis(1500);
/// No reach has more witnesses. It bounds the signatures that a source can make a dam check.
const MAX_ANSWERS: usize = 16;

impl Source {
    /// Asks at once, each minute, after each failure, and whenever the dam signals a doubt.
    pub async fn keep_asking(self, mut doubts: watch::Receiver<()>) {
        let mut logged = None::<Instant>;
        loop {
            doubts.mark_unchanged();
            let asked = self.ask().await;
            sleep(PAUSE).await;
            match asked {
                Ok(()) => _ = timeout(ASK_EVERY - PAUSE, doubts.changed()).await,
                Err(_) if logged.is_some_and(|at| at.elapsed() < ASK_EVERY) => {}
                Err(error) => {
                    let (reach, source) = (self.pin.reach, &self.address);
                    tracing::warn!(%reach, source, %error, "cannot ask the time");
                    logged = Some(Instant::now());
                }
            }
        }
    }

    /// Reports whatever it gets: a source that lacks the voucher may still reach the witnesses.
    async fn ask(&self) -> Result<()> {
        let (voucher, answers) = tokio::join!(self.fetch_voucher(), self.fetch_answers());
        let mut asked = Ok(());
        let answers = answers.map_err(|error| asked = Err(error)).ok();
        let voucher = voucher.map_err(|error| asked = Err(error)).ok();
        self.report(News::Witnesses { voucher, answers }).await.and(asked)
    }

    pub async fn fetch_voucher(&self) -> Result<Box<Vouched>> {
        let json = self.client.get_json(&self.address, &self.path("voucher")).await;
        // Afterwards, so that it finds a connection open: its time is too short for a far one's handshakes.
        let saved_annex = self.fetch_saved_annex().await;
        let mut vouched = self.pin.check(json?)?;
        vouched.saved_annex = saved_annex.cloned();
        Ok(vouched.into())
    }

    async fn fetch_saved_annex(&self) -> Option<&VouchedAnnex> {
        let saved = self.saved_bare.as_ref()?;
        if saved.annex.get().is_none() {
            let path = self.path(&format!("proofs/roster?epoch={}", saved.voucher.from_epoch));
            let answer = timeout(ROSTER_TIMEOUT, self.client.get_json(&self.address, &path));
            let RosterTextJson { roster_text } = answer.await.ok()?.ok()?;
            saved.annex.set(saved.voucher.annex_in(&roster_text)?).ok();
        }
        saved.annex.get()
    }

    async fn fetch_answers(&self) -> Result<(Answers, Generations)> {
        let (asked_ms, nonce) = draw_a_nonce();
        let path = self.path(&format!("present?nonce={nonce}"));
        let answers: Vec<PresentJson> = self.client.get_json(&self.address, &path).await?;
        let genuine = (answers.into_iter().take(MAX_ANSWERS).map(SignedPresent::from))
            .filter(|answer| answer.verify(self.pin.reach, nonce).is_ok());
        let (clocks_ms, by_witness) = genuine
            .map(|it| ((it.witness, it.present.clock_ms), (it.witness, it.present.generation)))
            .unzip();
        let answers = Answers { asked_ms, clocks_ms };
        ensure!(!answers.clocks_ms.is_empty(), "no answer is signed for the dam's nonce");
        Ok((answers, Generations { asked_ms, by_witness }))
    }
}
