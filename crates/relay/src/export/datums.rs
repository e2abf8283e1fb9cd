//! Fetching the [proof of an export's datums](crate::audit::datums), and putting it on the last lines.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::time::Duration;

use basin_api::client::Client;
use basin_api::wire::{PresentJson, RosterTextJson, VoucherWithRosterJson};
use basin_reading::{Epoch, SignedPresent, SignedReading, SignedVoucher};
use futures_util::stream::{FuturesUnordered, Stream, StreamExt};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::stretch::Lines;
use super::{Export, PAGE_POLL, PATIENCE};
use crate::audit::datums::{Link, Part, Proof, Runs, nonce_after};

/// A roster's first reading can come before its voucher.
const VOUCHER_PATIENCE: Duration = Duration::from_secs(6);

/// The output, less its last lines, which wait for the proof.
pub struct Tail<W> {
    out: W,
    /// The last two stretches, since the very last may have one line only.
    held: VecDeque<Vec<u8>>,
    readings: Option<RangeInclusive<SignedReading>>,
    runs: Runs,
}

impl<W: Write> Tail<W> {
    pub fn of(out: W) -> Self {
        Self { out, held: VecDeque::new(), readings: None, runs: Runs::default() }
    }

    pub fn push(&mut self, lines: &mut Lines) -> io::Result<()> {
        lines.runs.0.drain(..).for_each(|it| self.runs.push(it));
        if let Some(new) = &lines.readings {
            self.readings = Some(*self.readings.as_ref().unwrap_or(new).start()..=*new.end());
        }
        self.held.push_back(std::mem::take(&mut lines.text));
        let surplus = self.held.len().saturating_sub(2);
        self.held.drain(..surplus).try_for_each(|it| self.out.write_all(&it))
    }

    /// Returns whether it has a proof of every datum that it names.
    pub async fn finish(mut self, export: &Export, client: &Client) -> io::Result<bool> {
        let names_a_datum = self.runs.name_a_datum();
        // Without the rosters, only a voucher can show that a server has left a datum out.
        let readings = self.readings.filter(|_| names_a_datum || export.rosters.is_none());
        let last = readings.as_ref().map(|it| *it.end());
        let proof = match readings {
            Some(readings) => export.prove(client, readings, names_a_datum).await,
            None => None,
        };
        let text = Vec::from(self.held).concat();
        let lines = Vec::from_iter(text.split_inclusive(|it| *it == b'\n'));
        let mut parts = Vec::new();
        if let Some(Part { rosters, voucher, present }) = proof {
            let shares = rosters.chunks(rosters.len().div_ceil(lines.len()));
            parts.extend(shares.map(|it| Part { rosters: it.to_vec(), ..Part::default() }));
            let rosters = parts.pop().unwrap_or_default().rosters;
            parts.push(Part { rosters, voucher, present });
        }
        let (plain, with_a_part) = lines.split_at(lines.len() - parts.len());
        self.out.write_all(&plain.concat())?;
        for (line, part) in with_a_part.iter().zip(&parts) {
            self.out.write_all(line.strip_suffix(b"}\n").expect("each line is an object"))?;
            writeln!(self.out, ",\"{}\":{}}}", Part::FIELD, serde_json::json!(part.encode()))?;
        }
        self.out.flush()?;
        // A server whose voucher is old gives a proof that does not reach its newest datum.
        let mut proof = Proof::default();
        let mut parts = parts.into_iter();
        Ok(parts.all(|it| proof.take(it, &export.key, Some(export.reach)).is_ok())
            && matches!(proof.judge(&self.runs, last.as_ref()), Ok((_, None))))
    }
}

impl Export {
    /// `None` if no server gives a proof, or the reach has no datum to prove.
    async fn prove(
        &self,
        client: &Client,
        readings: RangeInclusive<SignedReading>,
        names_a_datum: bool,
    ) -> Option<Part> {
        let (until, last) = (Instant::now() + VOUCHER_PATIENCE, readings.end());
        let (signed, text, present) = loop {
            let vouched = self.newest_voucher(client).await;
            if !names_a_datum && vouched.as_ref().is_none_or(|it| it.2.datum.is_none()) {
                return None;
            }
            let is_late = until <= Instant::now();
            if let Some((signed, text, link)) = vouched {
                let (present, is_enough) = self.word_for(client, &signed, &link, last).await;
                if is_enough || is_late {
                    break (signed, text, present);
                }
            } else if is_late {
                return None;
            }
            sleep(PAGE_POLL).await;
        };
        let rosters = self.rosters_back_to(client, readings.start().reading.epoch, text).await?;
        Some(Part { rosters, voucher: Some((&signed).into()), present })
    }

    async fn newest_voucher(&self, client: &Client) -> Option<(SignedVoucher, String, Link)> {
        let genuine = |json: VoucherWithRosterJson| {
            let (signed, text) = (SignedVoucher::from(json.voucher), json.roster_text?);
            let link = Link::of(&text).filter(|it| it.digest == signed.voucher.roster)?;
            let is_ours = signed.voucher.reach == self.reach && signed.verify(&self.key).is_ok();
            is_ours.then_some((signed, text, link))
        };
        let answers: Vec<_> = self.ask_all(client, "voucher").collect().await;
        answers.into_iter().filter_map(genuine).max_by_key(|(.., link)| link.position)
    }

    /// The witnesses' genuine answers, and whether they show that no later roster covers the reading.
    async fn word_for(
        &self,
        client: &Client,
        SignedVoucher { voucher, .. }: &SignedVoucher,
        link: &Link,
        last: &SignedReading,
    ) -> (Vec<PresentJson>, bool) {
        let (nonce, mut kept, mut heard) = (nonce_after(last), Vec::new(), Vec::new());
        let mut answers =
            self.ask_all::<Vec<PresentJson>>(client, &format!("present?nonce={nonce}"));
        while !link.is_the_last_for(last, voucher, &kept) {
            let Some(given) = answers.next().await else { return (kept, false) };
            for answer in given.into_iter().take(SignedPresent::MAX_PATH).map(SignedPresent::from) {
                let is_seated = voucher.witnesses.iter().any(|(_, key)| *key == answer.witness);
                if is_seated
                    && !heard.contains(&answer.witness)
                    && answer.verify(self.reach, nonce).is_ok()
                {
                    heard.push(answer.witness);
                    kept.push(answer.into());
                }
            }
        }
        (kept, true)
    }

    /// The texts from the roster of that epoch to this one.
    async fn rosters_back_to(
        &self,
        client: &Client,
        epoch: Epoch,
        last: String,
    ) -> Option<Vec<String>> {
        let mut texts = vec![last];
        while let Some(later) = Link::of(texts.last()?).filter(|it| epoch < it.from_epoch) {
            let is_its = |text: &String| Link::of(text).is_some_and(|it| later.follows(&it));
            let known = self.rosters.as_ref().map(|it| it.at(later.from_epoch - 1).message());
            let leaf = format!("proofs/roster?epoch={}", later.from_epoch - 1);
            let mut answers = self.ask_all::<RosterTextJson>(client, &leaf);
            let mut text = known.filter(is_its);
            while text.is_none() {
                text = Some(answers.next().await?.roster_text).filter(is_its);
            }
            texts.extend(text);
        }
        texts.reverse();
        Some(texts)
    }

    /// The answers as they come. Nobody is asked before the first is awaited.
    fn ask_all<'a, T: DeserializeOwned>(
        &'a self,
        client: &'a Client,
        leaf: &str,
    ) -> impl Stream<Item = T> + Unpin + use<'a, T> {
        let ask = |server: &'a String| {
            let path = format!("/v1/reaches/{}/{leaf}", self.reach);
            async move { timeout(PATIENCE, client.get_json::<T>(server, &path)).await.ok()?.ok() }
        };
        FuturesUnordered::from_iter(self.servers.iter().map(ask)).filter_map(std::future::ready)
    }
}
