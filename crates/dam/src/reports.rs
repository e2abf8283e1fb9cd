//! The dam's own check of the stations' reports, from which it works out each epoch's bracket.
//!
//! It believes no source's figures. The pinned key vouches for the stations' keys, and those sign the
//! reports. Reports from all sources are pooled, and leaving some out can only widen a bracket.
//!
//! A source can show an old voucher, and the keys of stations that have left may be stolen. The witnesses name
//! the roster in force each minute, and the dam counts one more liar for each roster that it has missed. That is
//! enough for a swap. But a missed roster may be a resize, after which any number of the voucher's stations may
//! lie. So a voucher gives no bracket once [`Voucher::LAPSE_MS`] have passed since the witnesses last confirmed it.

use std::collections::{BTreeMap, VecDeque};

use basin_api::wire::ReportEventJson;
use basin_reading::{
    Bracket, ChainPosition, Epoch, NodeKey, Quorum, Reported, Scale, VouchedAnnex, Voucher,
    WitnessQuorum,
};

use crate::datum::Generations;

/// A reading is good for two epochs, and the dam's time may be loose by as much.
const NEAR_EPOCHS: u64 = 3;
/// Room for what one source sends as its stream opens.
const MAX_WAITING: usize = 512;

#[derive(Default)]
pub struct Reports {
    /// The newest, and before it the one that it replaced, which a reading that is held may still need.
    vouchers: Vec<(Voucher, Scale)>,
    /// The number of the last recovery that the newest voucher knows.
    recovery: u64,
    levels_mm: BTreeMap<Epoch, BTreeMap<NodeKey, i32>>,
    /// Those that came before the time was known, or that no voucher so far bears out.
    /// Each source has its own queue, so that a liar pushes out only its own.
    waiting: BTreeMap<String, VecDeque<ReportEventJson>>,
    /// When each witness was last asked, and the [position](basin_reading::ChainPosition::number) that it told.
    positions: BTreeMap<NodeKey, (u64, u64)>,
    /// When each witness was last asked and knew no roster beyond the dam's.
    confirmed_ms: BTreeMap<NodeKey, u64>,
}

impl Reports {
    /// Takes a genuine voucher that replaces the last.
    pub fn vouch(&mut self, voucher: &Voucher, annex: &VouchedAnnex) {
        // Stations that learn of a calibration late have reported on the old scale after its date.
        let before = Vec::from_iter(self.levels_mm.keys().map(|it| (*it, self.scale_at(*it))));
        let new = (voucher.clone(), annex.scale);
        self.vouchers = self.vouchers.pop().into_iter().chain([new]).collect();
        for (epoch, scale) in before {
            if self.scale_at(epoch) != scale {
                self.levels_mm.remove(&epoch);
            }
        }
        self.recovery = annex.recovery;
        let is_seated = |key: &NodeKey| voucher.witnesses.iter().any(|(_, it)| it == key);
        self.positions.retain(|key, _| is_seated(key));
        self.confirmed_ms.retain(|key, _| is_seated(key));
        self.note_confirmations();
    }

    pub fn hear(&mut self, Generations { asked_ms, by_witness }: &Generations) {
        for (_, key) in self.vouchers.last().into_iter().flat_map(|(it, _)| &it.witnesses) {
            if let Some(told) = by_witness.get(key).map(|position| (*asked_ms, *position)) {
                self.positions.entry(*key).and_modify(|it| *it = told.max(*it)).or_insert(told);
            }
        }
        self.note_confirmations();
    }

    fn note_confirmations(&mut self) {
        let Some(&(Voucher { generation, .. }, _)) = self.vouchers.last() else { return };
        let own = ChainPosition { recovery: self.recovery, generation }.number();
        let level = self.positions.iter().filter(|(_, (_, position))| *position <= own);
        self.confirmed_ms.extend(level.map(|(key, (asked_ms, _))| (*key, *asked_ms)));
    }

    /// How many of the newest voucher's stations may have left, by an honest witness's word.
    /// `None` if too few witnesses have confirmed it lately, or a recovery may have removed any number.
    pub fn unseen_leavers(&self, up_ms: u64) -> Option<u64> {
        let (voucher, _) = self.vouchers.last()?;
        let is_recent = |key| {
            self.confirmed_ms
                .get(key)
                .is_some_and(|ms| up_ms < ms.saturating_add(Voucher::LAPSE_MS))
        };
        let known = self
            .positions
            .iter()
            .filter(|(key, (_, it))| it >> u32::BITS <= self.recovery && is_recent(key));
        let mut told = Vec::from_iter(known.map(|(_, (_, position))| {
            (position & u64::from(u32::MAX)).saturating_sub(voucher.generation)
        }));
        told.sort_unstable();
        told.get(WitnessQuorum::of(voucher.witnesses.len()).one_honest().checked_sub(1)?).copied()
    }

    /// `None` too if a calibration between the two vouchers has put the epoch on another scale.
    fn voucher_at(&self, epoch: Epoch) -> Option<&(Voucher, Scale)> {
        let (_, newest) = self.vouchers.last()?;
        let held = self.vouchers.iter().rfind(|(it, _)| it.from_epoch <= epoch);
        held.filter(|(_, scale)| scale == newest || epoch < newest.from_epoch)
    }

    fn scale_at(&self, epoch: Epoch) -> Option<Scale> {
        self.voucher_at(epoch).map(|(_, scale)| *scale)
    }

    /// Returns whether it could judge the report. If not, the roster may have changed.
    pub fn offer(&mut self, offered: ReportEventJson, source: &str, now_ms: Option<u64>) -> bool {
        let is_judged = now_ms.and_then(|now_ms| self.judge(&offered, now_ms)).is_some();
        if !is_judged {
            let queue = self.waiting.entry(source.into()).or_default();
            queue.truncate(MAX_WAITING - 1);
            queue.push_front(offered);
        }
        is_judged
    }

    /// The owner calls this when it has learned the time or a voucher.
    pub fn judge_again(&mut self, now_ms: Option<u64>) {
        for (source, queue) in std::mem::take(&mut self.waiting) {
            for offered in queue.into_iter().rev() {
                self.offer(offered, &source, now_ms);
            }
        }
    }

    fn judge(
        &mut self,
        ReportEventJson { epoch, report }: &ReportEventJson,
        now_ms: u64,
    ) -> Option<()> {
        let now = self.vouchers.last()?.0.schedule.epoch_at(now_ms);
        let is_near = |epoch: &Epoch| epoch.abs_diff(now) <= NEAR_EPOCHS;
        if !is_near(epoch) {
            return Some(());
        }
        let (voucher, _) = self.voucher_at(*epoch).filter(|(_, scale)| *scale == report.scale)?;
        let station = voucher.station_key(&report.station)?;
        if !self.levels_mm.get(epoch).is_some_and(|it| it.contains_key(&station)) {
            report.check(voucher, *epoch).ok()?;
            self.levels_mm.retain(|epoch, _| is_near(epoch));
            self.levels_mm.entry(*epoch).or_default().insert(station, report.level_mm);
        }
        Some(())
    }

    /// `None` with too few reports of the epoch, or none any more.
    pub fn bracket(&self, epoch: Epoch, up_ms: u64) -> Option<Bracket> {
        let ((voucher, _), held) = (self.voucher_at(epoch)?, self.levels_mm.get(&epoch)?);
        let leavers = match self.vouchers.last()? {
            (newest, _) if newest.from_epoch <= epoch => self.unseen_leavers(up_ms)?,
            // A roster between the two vouchers may have been in force, and may be a resize of long ago.
            (newest, _) => {
                (newest.generation.checked_sub(voucher.generation)? <= 1).then_some(0)?
            }
        };
        let levels = voucher.stations.iter().filter_map(|(_, key)| Some((key, *held.get(key)?)));
        Reported::of(levels, Quorum::of(voucher.stations.len()), leavers.try_into().ok()?)?
            .bracket()
    }

    /// The oldest first.
    pub fn brackets(&self, up_ms: u64) -> impl Iterator<Item = (Epoch, Bracket)> {
        self.levels_mm.keys().filter_map(move |&epoch| Some((epoch, self.bracket(epoch, up_ms)?)))
    }
}

#[cfg(test)]
pub(crate) mod tests;
