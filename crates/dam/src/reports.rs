//! The dam's own check of how far a level can be from the honest range.
//!
//! It believes no source's `bound_mm`. The pinned key vouches for the stations' keys, and those sign the
//! reports. Reports from all sources are pooled, and leaving some out can only widen the bound. They come
//! ahead of their reading, and no reading waits for them.
//!
//! A source can show an old voucher, and the keys of stations that have left may be stolen. But it must also
//! pass on the witnesses' answers, which name the roster in force. Each roster replaces one station at most.

use std::collections::{BTreeMap, VecDeque};

use basin_archive::wire::ReportEventJson;
use basin_reading::{Epoch, NodeKey, Quorum, Reading, Scale, Voucher, WitnessQuorum, bound_mm};

use crate::status::Bound;

/// A reading is good for two epochs, and the dam's time may be loose by as much.
const NEAR_EPOCHS: u64 = 3;
/// Room for what a few sources send as their streams open.
const MAX_WAITING: usize = 512;

#[derive(Default)]
pub struct Reports {
    /// The newest, and before it the one that it replaced, which a reading that is held may still need.
    vouchers: Vec<(Voucher, Scale)>,
    levels_mm: BTreeMap<Epoch, BTreeMap<NodeKey, i32>>,
    /// Those that came before the time was known, or that no voucher so far bears out.
    waiting: VecDeque<ReportEventJson>,
    /// The generation that each witness last had in force.
    generations: BTreeMap<NodeKey, u64>,
}

impl Reports {
    /// Takes a genuine voucher that replaces the last.
    pub fn vouch(&mut self, voucher: &Voucher, scale: Scale) {
        self.vouchers = self.vouchers.pop().into_iter().chain([(voucher.clone(), scale)]).collect();
    }

    /// Takes the witnesses' [positions](basin_reading::ChainPosition::number).
    pub fn hear(&mut self, positions: &BTreeMap<NodeKey, u64>) {
        let Some((voucher, _)) = self.vouchers.last() else { return };
        let told = voucher.witnesses.iter().filter_map(|(_, key)| {
            let new = positions.get(key).map(|it| it & u64::from(u32::MAX));
            Some((*key, new.or(self.generations.get(key).copied())?))
        });
        self.generations = told.collect();
    }

    /// How many of the voucher's stations may have left, by an honest witness's word. The last leaver is
    /// not counted, since the roster before the present one is still trusted (R3).
    fn leavers(&self, voucher: &Voucher) -> usize {
        let mut told = Vec::from_iter(self.generations.values().copied());
        told.sort_unstable();
        let witnesses = self.vouchers.last().map_or(0, |(it, _)| it.witnesses.len());
        let liars = WitnessQuorum::of(witnesses).max_faulty();
        let in_force = told.into_iter().nth_back(liars).unwrap_or(0);
        let leavers = in_force.saturating_sub(voucher.generation).saturating_sub(1);
        voucher.stations.len().min(leavers as usize)
    }

    fn voucher_at(&self, epoch: Epoch) -> Option<&(Voucher, Scale)> {
        self.vouchers.iter().rfind(|(it, _)| it.from_epoch <= epoch)
    }

    /// Returns whether it could judge the report. If not, the roster may have changed.
    pub fn offer(&mut self, offered: ReportEventJson, now_ms: Option<u64>) -> bool {
        let is_judged = now_ms.and_then(|now_ms| self.judge(&offered, now_ms)).is_some();
        if !is_judged {
            self.waiting.truncate(MAX_WAITING - 1);
            self.waiting.push_front(offered);
        }
        is_judged
    }

    /// The owner calls this when it has learned the time or a voucher.
    pub fn judge_again(&mut self, now_ms: Option<u64>) {
        for offered in std::mem::take(&mut self.waiting).into_iter().rev() {
            self.offer(offered, now_ms);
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

    /// `None` if it holds no report of the reading's epoch, or none any more.
    pub fn bound(&self, reading: &Reading) -> Option<Bound> {
        let ((voucher, _), held) =
            (self.voucher_at(reading.epoch)?, self.levels_mm.get(&reading.epoch)?);
        let levels = voucher.stations.iter().filter_map(|(_, key)| held.get(key).copied());
        // Each leaver is one more liar, as in a reach with two more stations.
        let quorum = Quorum::of(voucher.stations.len() + 2 * self.leavers(voucher));
        let mm = bound_mm(reading.level_mm, levels.clone(), quorum);
        Some(Bound { mm, reports: levels.count() })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use basin_archive::wire::ReportJson;
    use basin_reading::{ReachId, Report, Schedule, Signature};
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 0 };
    const EPOCH: Epoch = 100;
    const NOW_MS: Option<u64> = Some(500_100);

    fn voucher(from_epoch: Epoch, stations: Range<u8>) -> Voucher {
        let key = |it| NodeKey(SigningKey::from_bytes(&[it; 32]).verifying_key().to_bytes());
        Voucher {
            reach: ReachId(7),
            generation: from_epoch,
            from_epoch,
            schedule: SCHEDULE,
            charter: [1; 32],
            roster: [2; 32],
            stations: stations.map(|it| (format!("s{it}"), key(it))).collect(),
            witnesses: (100..104).map(|it| (format!("w{it}"), NodeKey([it; 32]))).collect(),
        }
    }

    fn report(station: u8, epoch: Epoch, level_mm: i32) -> ReportEventJson {
        let text =
            Report { charter: [1; 32], epoch, level_mm, scale: Default::default() }.message();
        let signature = SigningKey::from_bytes(&[station; 32]).sign(text.as_bytes()).to_bytes();
        let (station, signature) = (format!("s{station}"), Signature::from_bytes(&signature));
        ReportEventJson {
            epoch,
            report: ReportJson { station, level_mm, scale: Default::default(), signature },
        }
    }

    fn give(reports: &mut Reports, stations: Range<u8>, epoch: Epoch, level_mm: i32) {
        stations.for_each(|it| _ = reports.offer(report(it, epoch, level_mm), NOW_MS));
    }

    fn bound(reports: &Reports, epoch: Epoch) -> Option<(Option<u32>, usize)> {
        let bound = reports.bound(&Reading::new(ReachId(7), SCHEDULE, epoch, 1450));
        bound.map(|it| (it.mm, it.reports))
    }

    #[test]
    fn no_repeat_forgery_replay_or_stranger_narrows_the_bound() {
        let mut reports = Reports::default();
        reports.vouch(&voucher(0, 0..30), Scale::default());
        give(&mut reports, 0..14, EPOCH, 1450);
        assert_eq!(bound(&reports, EPOCH), Some((None, 14)));
        give(&mut reports, 14..27, EPOCH, 1000);
        let mut forged = report(27, EPOCH, 1000);
        forged.report.level_mm = 1450;
        let replayed = ReportEventJson { epoch: EPOCH, ..report(28, EPOCH - 1, 1450) };
        for lie in [report(0, EPOCH, 1451), forged, replayed, report(30, EPOCH, 1450)] {
            reports.offer(lie, NOW_MS);
            assert_eq!(bound(&reports, EPOCH), Some((Some(450), 27)));
        }
        give(&mut reports, 27..28, EPOCH, 1440);
        assert_eq!(bound(&reports, EPOCH), Some((Some(10), 28)));
    }

    #[test]
    fn a_new_voucher_counts_the_newcomer_and_drops_the_leaver_from_its_date() {
        let mut reports = Reports::default();
        reports.vouch(&voucher(0, 0..30), Scale::default());
        give(&mut reports, 0..15, EPOCH - 1, 1450);
        give(&mut reports, 0..15, EPOCH, 1450);
        assert!(!reports.offer(report(30, EPOCH, 1400), NOW_MS));
        reports.vouch(&voucher(EPOCH, 1..31), Scale::default());
        reports.judge_again(NOW_MS);
        assert_eq!(bound(&reports, EPOCH - 1), Some((Some(0), 15)));
        assert_eq!(bound(&reports, EPOCH), Some((Some(50), 15)));
    }

    #[test]
    fn reports_wait_for_the_time_and_those_of_far_epochs_take_no_room() {
        let mut reports = Reports::default();
        (0..1000).for_each(|epoch| _ = reports.offer(report(0, epoch, 1450), None));
        (0..16).for_each(|it| _ = reports.offer(report(it, EPOCH, 1450), None));
        assert_eq!(reports.waiting.len(), MAX_WAITING);
        reports.vouch(&voucher(0, 0..30), Scale::default());
        reports.judge_again(NOW_MS);
        assert_eq!(bound(&reports, EPOCH), Some((Some(0), 16)));
        assert_eq!((reports.levels_mm.len(), reports.waiting.len()), (1, 0));
    }

    /// The source passes the witnesses' answers on one at a time.
    #[test]
    fn fifteen_stolen_keys_prove_no_bound_once_two_witnesses_name_a_much_later_roster() {
        let mut reports = Reports::default();
        reports.vouch(&voucher(0, 0..30), Scale::default());
        give(&mut reports, 0..15, EPOCH, 1450);
        let told = [(100, u64::MAX), (99, 2), (101, 1), (102, (7 << 32) + 1), (101, 2)];
        let bounds_mm = told.map(|(witness, position)| {
            reports.hear(&[(NodeKey([witness; 32]), position)].into());
            bound(&reports, EPOCH).unwrap().0
        });
        assert_eq!(bounds_mm, [Some(0), Some(0), Some(0), Some(0), None]);
        give(&mut reports, 15..16, EPOCH, 1000);
        assert_eq!(bound(&reports, EPOCH), Some((Some(450), 16)));
    }

    /// Stations 0 to 14 have left since the dam last heard a witness, and a thief has their keys.
    #[test]
    #[should_panic(expected = "a false bound")]
    fn known_issue_an_old_voucher_and_fifteen_stolen_keys_prove_no_bound() {
        let mut reports = Reports::default();
        reports.vouch(&voucher(0, 0..30), Scale::default());
        give(&mut reports, 0..15, EPOCH, 1450);
        let by_the_old_voucher = bound(&reports, EPOCH).and_then(|it| it.0);
        reports.vouch(&voucher(50, 15..45), Scale::default());
        assert_eq!(bound(&reports, EPOCH), Some((None, 0)));
        assert_eq!(by_the_old_voucher, None, "a false bound");
    }
}
