//! Keeps a dam to one datum, since a controller's set points mean nothing on another.
//!
//! The voucher's roster names the datum, but a calibration's first reading comes before its voucher. So a reading
//! whose scale no reports [bear out](Scale::is_borne_out_by) waits until witnesses, asked after it came, say
//! that no newer roster is in force. A source's word for a newer scale can only make the dam ask more of them.

use std::collections::BTreeMap;

use basin_reading::{
    ChainPosition, Datum, Epoch, NodeKey, Scale, VouchedAnnex, Voucher, WitnessQuorum,
};

use crate::status::Arrival;

/// The roster that each witness had in force after the dam's question had left.
pub struct Generations {
    pub asked_ms: u64,
    pub by_witness: BTreeMap<NodeKey, u64>,
}

/// Its times are how long the machine had been up.
#[derive(Default)]
pub struct KeptDatum {
    /// `Some(None)` for a reach that had no datum when the dam took its first level.
    kept: Option<Option<Datum>>,
    /// An epoch that was on the dam's datum, if it took levels without knowing that datum's name.
    unnamed_in: Option<Epoch>,
    vouched: Option<VouchedAnnex>,
    /// The first epoch that is known to be on that datum. `None` while the voucher names another.
    from_epoch: Option<Epoch>,
    /// When an honest witness, and when a quorum, last knew no roster beyond the voucher's.
    confirmed_ms: Option<u64>,
    settled_ms: Option<u64>,
    /// When a source last said that there is a newer scale than the voucher's.
    disputed_ms: Option<u64>,
}

impl KeptDatum {
    pub fn new(configured: Option<Datum>) -> Self {
        Self { kept: configured.map(Some), ..Self::default() }
    }

    pub fn scale(&self) -> Option<Scale> {
        self.vouched.as_ref().map(|it| it.scale)
    }

    /// The dam has taken a level under the last voucher, which has this date.
    pub fn keep(&mut self, from_epoch: Epoch) {
        self.recall(self.vouched.clone(), from_epoch);
    }

    /// It has taken levels under a voucher of this date. Whatever it keeps to already stays.
    pub fn recall(&mut self, annex: Option<VouchedAnnex>, from_epoch: Epoch) {
        self.kept = self.kept.take().or(annex.map(|it| it.datum));
        self.unnamed_in.get_or_insert(from_epoch);
    }

    /// Takes the scale of a voucher that replaces the last. Returns whether it is on the datum that is kept.
    pub fn vouch(&mut self, vouched: Option<&VouchedAnnex>) -> bool {
        let datum = vouched.and_then(|it| it.datum.as_ref());
        let unnamed = vouched.zip(self.unnamed_in);
        // After a calibration, only a reach that still has no datum is sure to have kept it.
        if unnamed.is_some_and(|(it, epoch)| datum.is_none() || it.scale.from_epoch <= epoch) {
            self.kept.get_or_insert(datum.cloned());
        }
        let is_same = |kept: &Option<Datum>| Datum::are_same(kept.as_ref(), datum);
        let is_kept = self.kept.as_ref().map_or(unnamed.is_none(), is_same);
        let since = self.from_epoch.filter(|_| self.kept.is_some());
        self.vouched = vouched.cloned();
        self.from_epoch =
            is_kept.then(|| since.unwrap_or(self.scale().unwrap_or_default().from_epoch));
        self.disputed_ms = None;
        is_kept
    }

    /// Whether a roster on this datum would leave it to choose its own. Only a voucher may, since only that is saved.
    pub fn would_choose(&self, datum: Option<&Datum>) -> bool {
        let vouched = self.vouched.as_ref().and_then(|it| it.datum.as_ref());
        self.kept.is_none() && !Datum::are_same(vouched, datum)
    }

    /// Learns the name of the datum that it has had. Returns what [`Self::vouch`] now would, if that is news.
    pub fn name(&mut self, datum: Option<Datum>) -> Option<bool> {
        self.kept.is_none().then(|| {
            self.kept = Some(datum);
            self.vouch(self.vouched.clone().as_ref())
        })
    }

    pub fn hear(&mut self, voucher: &Voucher, Generations { asked_ms, by_witness }: &Generations) {
        let quorum = WitnessQuorum::of(voucher.witnesses.len());
        let told = voucher.witnesses.iter().filter_map(|(_, key)| by_witness.get(key));
        let recovery = self.vouched.as_ref().map_or(0, |it| it.recovery);
        let own = ChainPosition { recovery, generation: voucher.generation }.number();
        let ahead = told.clone().filter(|it| **it > own).count();
        let level = told.count() - ahead;
        if level >= quorum.one_honest() && ahead < quorum.one_honest() {
            self.confirmed_ms = self.confirmed_ms.max(Some(*asked_ms));
        }
        if level >= quorum.settling() {
            self.settled_ms = self.settled_ms.max(Some(*asked_ms));
        }
    }

    pub fn dispute(&mut self, up_ms: u64) {
        self.disputed_ms = Some(up_ms);
    }

    /// Whether the newest voucher puts this epoch on the datum that is kept.
    pub fn covers(&self, epoch: Epoch) -> bool {
        self.from_epoch.is_some_and(|first| first <= epoch)
    }

    /// Whether the reading is on the datum that is kept. `None` until that can be told.
    pub fn holds(&self, arrival: &Arrival, bound_mm: Option<u32>) -> Option<bool> {
        if !self.covers(arrival.signed.reading.epoch) {
            return Some(false);
        }
        let is_disputed = self.disputed_ms > self.settled_ms;
        let asked_ms = if is_disputed { self.settled_ms } else { self.confirmed_ms };
        (Scale::is_borne_out_by(bound_mm) || Some(arrival.came_ms) <= asked_ms).then_some(true)
    }
}
