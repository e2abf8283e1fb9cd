//! Which stations each epoch had, on no relay's word.
//!
//! A voucher has no end date. A relay could show one from before the reach grew, by whose size a few liars
//! prove any bound. But a roster's text names the one before by its hash, so the newest voucher dates every
//! earlier roster. Its own roster has lasted as long as a page or the witnesses bear out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use basin_api::client::Client;
use basin_api::wire::{PresentJson, ReportsJson, RosterTextJson, VoucherJson};
use basin_reading::{
    ChainPosition, Epoch, GroupKey, NodeKey, Nonce, Quorum, ReachId, SignedPresent, SignedVoucher,
    VouchedAnnex, Voucher, WitnessQuorum, bound_mm,
};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

use crate::shared::source::{REQUEST_TIMEOUT, newest_page};

#[derive(Default)]
pub struct Seating {
    /// Each roster's stations, by its date.
    stations: BTreeMap<Epoch, BTreeSet<NodeKey>>,
    /// From here on, the reach may have had a roster that no relay shows.
    end: Epoch,
    pub closed_from: Option<Epoch>,
}

impl Seating {
    /// It covers as many of these past epochs as the relays can prove.
    pub async fn of(relays: &[String], reach: ReachId, key: &GroupKey, span: Range<Epoch>) -> Self {
        let asking = Asking { client: Client::new(REQUEST_TIMEOUT), relays, reach };
        let vouchers = asking.all::<VoucherJson>("voucher").await.map(SignedVoucher::from);
        let genuine = vouchers.filter(|it| it.voucher.reach == reach && it.verify(key).is_ok());
        let newest = genuine.map(|it| it.voucher).max_by_key(|it| (it.from_epoch, it.generation));
        let Some(newest) = newest else { return Self::default() };
        let Some(text) = asking.roster(newest.from_epoch, newest.roster).await else {
            return Self::default();
        };
        let VouchedAnnex { recovery, closed_from, .. } = newest.annex_in(&text).unwrap_or_default();
        let relays = Vec::from_iter(relays.iter().map(String::as_str));
        let page = newest_page(&asking.client, reach, key, &relays).await.filter(|page| {
            let paged = page.scorecard.stations.iter().map(|it| it.key);
            paged.eq(newest.stations.iter().map(|(_, key)| *key))
        });
        let mut end = page.map_or(0, |it| it.last_epoch + 1).max(newest.from_epoch);
        if end < span.end.min(closed_from.unwrap_or(Epoch::MAX))
            && asking.is_in_force(&newest, recovery).await
        {
            end = span.end;
        }
        let (mut stations, mut next) = (BTreeMap::new(), Some(text));
        while let Some((from_epoch, previous, seated)) = next.take().as_deref().and_then(parse) {
            stations.entry(from_epoch).or_insert(seated);
            if span.start < from_epoch {
                next = asking.roster(from_epoch - 1, previous).await;
            }
        }
        Self { stations, end, closed_from }
    }

    fn at(&self, epoch: Epoch) -> Option<&BTreeSet<NodeKey>> {
        self.stations.range(..=epoch).next_back().filter(|_| epoch < self.end).map(|(_, it)| it)
    }

    /// Whether each of the epoch's own stations has a report. The reports have been checked by this voucher.
    pub fn is_whole(&self, json: &ReportsJson, voucher: &Voucher) -> bool {
        let heard = json.reports.iter().filter_map(|it| voucher.station_key(&it.station));
        self.at(json.outcome.epoch).is_some_and(|it| it.is_subset(&heard.collect()))
    }

    /// Whether the epoch's own stations prove its bound. The reports have been checked by this voucher.
    pub fn bears_out(&self, json: &ReportsJson, voucher: &Voucher) -> bool {
        let seated = self.at(json.outcome.epoch);
        let proved_mm = seated.zip(json.outcome.signed_reading()).and_then(|(seated, it)| {
            let is_seated = |name| voucher.station_key(name).is_some_and(|it| seated.contains(&it));
            let counted = json.reports.iter().filter(|it| is_seated(&it.station));
            bound_mm(it.reading.level_mm, counted.map(|it| it.level_mm), Quorum::of(seated.len()))
        });
        proved_mm == json.outcome.bound_mm
    }
}

/// A roster's date, the hash of the one before, and its stations.
fn parse(text: &str) -> Option<(Epoch, [u8; 32], BTreeSet<NodeKey>)> {
    let fields = |name| text.lines().filter_map(move |it| it.strip_prefix(name));
    let bytes = |text: &str| hex::FromHex::from_hex(text).ok();
    let stations = fields("station ").map(|it| bytes(it.split(' ').nth(1)?).map(NodeKey));
    let from_epoch = fields("from_epoch ").next()?.parse().ok()?;
    Some((from_epoch, bytes(fields("previous ").next()?)?, stations.collect::<Option<_>>()?))
}

struct Asking<'a> {
    client: Client,
    relays: &'a [String],
    reach: ReachId,
}

impl Asking<'_> {
    async fn all<T: DeserializeOwned>(&self, leaf: &str) -> impl Iterator<Item = T> + use<T> {
        let path = format!("/v1/reaches/{}/{leaf}", self.reach);
        let answers = self.relays.iter().map(|it| self.client.get_json::<T>(it, &path));
        join_all(answers).await.into_iter().flatten()
    }

    /// The text of this epoch's roster, if it has this hash.
    async fn roster(&self, epoch: Epoch, hash: [u8; 32]) -> Option<String> {
        let answers = self.all::<RosterTextJson>(&format!("proofs/roster?epoch={epoch}")).await;
        answers.map(|it| it.roster_text).find(|it| Sha256::digest(it)[..] == hash)
    }

    /// Whether an honest witness knows no later roster now.
    async fn is_in_force(&self, voucher: &Voucher, recovery: u64) -> bool {
        let nonce = Nonce(rand::random());
        let own = ChainPosition { recovery, generation: voucher.generation }.number();
        let answers = self.all::<Vec<PresentJson>>(&format!("present?nonce={nonce}")).await;
        let answers = Vec::from_iter(answers.flatten().map(SignedPresent::from));
        let confirming = voucher.witnesses.iter().filter(|(_, key)| {
            let mut its = answers.iter().filter(|it| it.witness == *key);
            its.any(|it| it.present.generation <= own && it.verify(self.reach, nonce).is_ok())
        });
        confirming.count() >= WitnessQuorum::of(voucher.witnesses.len()).one_honest()
    }
}
