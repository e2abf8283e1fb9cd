//! Fetching reports from a reach's relays, and keeping only what the reach's key bears out.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_api::client::Client;
use basin_api::wire::{
    MAX_REPORT_EPOCHS_PER_ANSWER, OutcomeJson, ReachJson, ReportsJson, StatusJson, Verdict,
};
use basin_cluster::Role;
use basin_reading::{Epoch, GroupKey, Quorum, ReachId, Schedule, SignedVoucher, Voucher, bound_mm};
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, stream};

use super::seating::Seating;
use crate::shared::source::{REQUEST_TIMEOUT, Reach};
use crate::shared::system::{note, now_ms};

const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// So many are fetched and checked side by side.
const BATCHES_AT_ONCE: usize = 16;

pub struct Relays {
    client: Client,
    /// Of those that answer.
    pub addresses: Vec<String>,
    checker: Checker,
}

pub struct Batch {
    /// In order, each with its voucher and at least one report. The bound is worked out here.
    pub epochs: Vec<ReportsJson>,
    /// The epoch after the last that was asked for.
    pub end: Epoch,
    /// How many reports it has left out.
    pub unproved: usize,
    /// Why each relay that was asked gave no answer.
    pub failures: Vec<String>,
}

impl Relays {
    /// Also gives the epochs that the reach has had so far.
    pub async fn find(reach: &Reach, key: GroupKey) -> Result<(Self, Range<Epoch>)> {
        let client = Client::new(REQUEST_TIMEOUT);
        let ask = async |address: &String| {
            let listed = client.get_json::<Vec<ReachJson>>(address, "/v1/reaches").await;
            let Some(listed) = listed.into_iter().flatten().find(|it| it.reach == reach.id) else {
                note(format_args!(
                    "warning: {address} does not answer for {}, and may have more reports",
                    reach.id
                ));
                return None;
            };
            Some((address.clone(), listed.first_epoch))
        };
        let relays = reach.servers.iter().filter(|it| it.role.is_none_or(|it| it == Role::Relay));
        let answers = join_all(relays.map(|it| ask(&it.address))).await;
        let (addresses, firsts): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
        // A reading proves that its epoch has come, though this machine's clock may be slow.
        let path = format!("/v1/reaches/{}/status", reach.id);
        let signed_before = async |address: &String| {
            let signed = client
                .get_json::<StatusJson>(address, &path)
                .await
                .ok()?
                .latest?
                .signed_reading()?;
            signed.verify(&key).is_ok().then(|| signed.reading.epoch + 1)
        };
        let ends = join_all(addresses.iter().map(signed_before)).await.into_iter().flatten();
        let end = ends.fold(reach.schedule.epoch_at(now_ms()), Epoch::max);
        let first = firsts.into_iter().min().with_context(|| {
            format!(
                "no relay of {} answers, and only relays keep reports: give one's URL",
                reach.id
            )
        })?;
        let checker = Checker { reach: reach.id, schedule: reach.schedule, key };
        let relays = Self { client: Client::new(BATCH_TIMEOUT), addresses, checker };
        Ok((relays, first..end))
    }

    pub fn batches(
        &self,
        epochs: Range<Epoch>,
        every: u64,
        seating: &Seating,
    ) -> impl Stream<Item = Result<Batch>> {
        let (length, end) = (every * MAX_REPORT_EPOCHS_PER_ANSWER, epochs.end);
        let batch = move |start| self.steps(start..end.min(start + length), every, seating);
        stream::iter(epochs.step_by(length as usize)).map(batch).buffered(BATCHES_AT_ONCE)
    }

    /// The first epoch of each step, or else another. Of an outage, stations keep the reports of only some epochs.
    async fn steps(&self, epochs: Range<Epoch>, every: u64, seating: &Seating) -> Result<Batch> {
        let mut batch = self.batch(epochs.clone(), every, seating).await?;
        let step_of = |json: &ReportsJson| (json.outcome.epoch - epochs.start) / every;
        let mut steps = BTreeMap::from_iter(batch.epochs.drain(..).map(|it| (step_of(&it), it)));
        let mut rest = if every > 1 { epochs.clone() } else { 0..0 };
        while let Some(from) = rest.find(|it| !steps.contains_key(&((it - epochs.start) / every))) {
            rest.start = epochs.end.min(from + MAX_REPORT_EPOCHS_PER_ANSWER);
            let mut all = self.batch(from..rest.start, 1, seating).await?;
            // The highest comes first, since it is the crest that people look for.
            all.epochs.sort_by_key(|it| Reverse(it.reports.iter().map(|it| it.level_mm).min()));
            all.epochs.into_iter().for_each(|it| _ = steps.entry(step_of(&it)).or_insert(it));
            batch.unproved += all.unproved;
            batch.failures.extend(all.failures);
        }
        Ok(Batch { epochs: steps.into_values().collect(), ..batch })
    }

    /// Asks one relay after another, until it has the reading and every station's report of every epoch.
    /// Any other verdict is only one relay's word, and so is the choice of the voucher.
    async fn batch(&self, epochs: Range<Epoch>, every: u64, seating: &Seating) -> Result<Batch> {
        let (checker, Range { start, end }) = (self.checker, epochs.clone());
        let query = format!("from={start}&to={}&every={every}&raw=yes", end - 1);
        let path = format!("/v1/reaches/{}/reports?{query}", checker.reach);
        let mut lacking = BTreeSet::from_iter(epochs.step_by(every as usize));
        let (mut found, mut unproved, mut failures) = (BTreeMap::new(), 0, Vec::new());
        for address in &self.addresses {
            if lacking.is_empty() {
                break;
            }
            let answer = self.client.get_json::<Vec<ReportsJson>>(address, &path).await;
            let answer = answer.map_err(|error| failures.push(format!("{address}: {error}")));
            let check = move || checker.keep_genuine(answer.unwrap_or_default());
            let (genuine, left_out) = tokio::task::spawn_blocking(check).await?;
            for json in genuine {
                let epoch = json.outcome.epoch;
                if lacking.contains(&epoch) {
                    let pooled = checker.pool(found.remove(&epoch), json);
                    if matches!(pooled.outcome.verdict, Verdict::Signed { .. })
                        && voucher_of(&pooled).is_some_and(|it| seating.is_whole(&pooled, &it))
                    {
                        lacking.remove(&epoch);
                    }
                    found.insert(epoch, pooled);
                }
            }
            unproved = left_out.max(unproved);
        }
        let is_answered = failures.len() < self.addresses.len();
        ensure!(is_answered, "the list stops before epoch {start}: {}", failures.join("; "));
        Ok(Batch { epochs: found.into_values().collect(), end, unproved, failures })
    }
}

pub fn voucher_of(json: &ReportsJson) -> Option<Voucher> {
    json.voucher.clone().map(|it| SignedVoucher::from(it).voucher)
}

#[derive(Clone, Copy)]
struct Checker {
    reach: ReachId,
    schedule: Schedule,
    key: GroupKey,
}

impl Checker {
    /// Also counts the reports that it drops.
    fn keep_genuine(&self, mut answer: Vec<ReportsJson>) -> (Vec<ReportsJson>, usize) {
        let count = |all: &[ReportsJson]| all.iter().map(|it| it.reports.len()).sum::<usize>();
        let (claimed, mut voucher) = (count(&answer), None);
        answer.retain_mut(|json| {
            if let Some(signed) = json.voucher.take().map(SignedVoucher::from) {
                let is_ours =
                    signed.voucher.reach == self.reach && signed.verify(&self.key).is_ok();
                voucher = is_ours.then_some(signed);
            }
            json.voucher = voucher.as_ref().map(Into::into);
            voucher.as_ref().is_some_and(|signed| self.check(json, &signed.voucher))
        });
        let dropped = claimed - count(&answer);
        (answer, dropped)
    }

    /// Joins two relays' genuine reports of one epoch, under the newer of their vouchers.
    fn pool(&self, earlier: Option<ReportsJson>, json: ReportsJson) -> ReportsJson {
        let Some(earlier) = earlier.filter(|it| *it != json) else { return json };
        let mut both = [json, earlier];
        both.sort_by_key(|it| voucher_of(it).map(|it| (it.from_epoch, it.generation)));
        let [older, mut pooled] = both;
        pooled.reports.extend(older.reports);
        match (older.outcome.verdict, pooled.outcome.verdict) {
            (Verdict::Signed { .. }, _) | (Verdict::Missed, Verdict::Unknown) => {
                pooled.outcome = older.outcome
            }
            (Verdict::Missed | Verdict::Unknown, _) => {}
        }
        if let Some(voucher) = voucher_of(&pooled) {
            self.check(&mut pooled, &voucher);
            let seat = |name: &str| voucher.stations.iter().position(|it| it.0 == name);
            pooled.reports.sort_by_key(|it| seat(&it.station));
        }
        pooled
    }

    /// Drops the false reports of one epoch, and returns whether anything is left to show.
    fn check(&self, json: &mut ReportsJson, voucher: &Voucher) -> bool {
        let OutcomeJson { reach, epoch, time_ms, .. } = json.outcome;
        let (reading, mut authors) = (json.outcome.signed_reading(), BTreeSet::new());
        json.reports
            .retain(|it| it.check(voucher, epoch).is_ok_and(|it| authors.insert(it.station)));
        let (levels, quorum) =
            (json.reports.iter().map(|it| it.level_mm), Quorum::of(voucher.stations.len()));
        json.outcome.bound_mm = reading
            .filter(|_| json.has_one_scale())
            .and_then(|it| bound_mm(it.reading.level_mm, levels, quorum));
        (reach, time_ms) == (self.reach, self.schedule.tick_ms(epoch))
            && voucher.from_epoch <= epoch
            && reading.is_none_or(|it| it.verify(&self.key).is_ok())
            && !json.reports.is_empty()
    }
}
