use std::ops::Range;

use basin_api::wire::ReportJson;
use basin_reading::{ReachId, Report, Signature};
use ed25519_dalek::{Signer, SigningKey};

use super::*;
use crate::guard::tests::{SCHEDULE, during};

const EPOCH: Epoch = 100;

/// Its four witnesses have the keys 100 to 103.
pub fn voucher(generation: u64, from_epoch: Epoch, stations: Range<u8>) -> Voucher {
    let key = |it| NodeKey(SigningKey::from_bytes(&[it; 32]).verifying_key().to_bytes());
    Voucher {
        reach: ReachId(7),
        generation,
        from_epoch,
        schedule: SCHEDULE,
        charter: [1; 32],
        roster: [2; 32],
        stations: stations.map(|it| (format!("s{it}"), key(it))).collect(),
        witnesses: (100..104).map(|it| (format!("w{it}"), NodeKey([it; 32]))).collect(),
    }
}

pub fn report_on(scale: Scale, station: u8, epoch: Epoch, level_mm: i32) -> ReportEventJson {
    let text = Report { charter: [1; 32], epoch, level_mm, scale }.message();
    let signature = SigningKey::from_bytes(&[station; 32]).sign(text.as_bytes()).to_bytes();
    let (station, signature) = (format!("s{station}"), Signature::from_bytes(&signature));
    ReportEventJson { epoch, report: ReportJson { station, level_mm, scale, signature } }
}

pub fn report(station: u8, epoch: Epoch, level_mm: i32) -> ReportEventJson {
    report_on(Scale::default(), station, epoch, level_mm)
}

fn tell(reports: &mut Reports, witnesses: Range<u8>, asked_ms: u64, position: u64) {
    let by_witness = witnesses.map(|it| (NodeKey([it; 32]), position)).collect();
    reports.hear(&Generations { asked_ms, by_witness });
}

/// The witnesses have just confirmed its roster of 30.
fn vouched() -> Reports {
    let mut reports = Reports::default();
    reports.vouch(&voucher(0, 0, 0..30), &VouchedAnnex::default());
    tell(&mut reports, 100..104, 0, 0);
    reports
}

fn give(reports: &mut Reports, stations: Range<u8>, epoch: Epoch, level_mm: i32) {
    stations.for_each(|it| {
        _ = reports.offer(report(it, epoch, level_mm), "relay", Some(during(EPOCH)))
    });
}

/// Of a level of 1,450 mm, and the reports behind it.
fn bound(reports: &Reports, epoch: Epoch) -> Option<(u32, usize)> {
    reports.bracket(epoch, 0).map(|it| (it.bound_mm(1450), it.reports()))
}

#[test]
fn no_repeat_forgery_replay_or_stranger_narrows_the_bound() {
    let mut reports = vouched();
    give(&mut reports, 0..14, EPOCH, 1450);
    assert_eq!(bound(&reports, EPOCH), None);
    give(&mut reports, 14..27, EPOCH, 1000);
    let mut forged = report(27, EPOCH, 1000);
    forged.report.level_mm = 1450;
    let replayed = ReportEventJson { epoch: EPOCH, ..report(28, EPOCH - 1, 1450) };
    let off_scale = report_on(Scale { from_epoch: 9 }, 29, EPOCH, 1450);
    for lie in [report(0, EPOCH, 1451), forged, replayed, off_scale, report(30, EPOCH, 1450)] {
        reports.offer(lie, "relay", Some(during(EPOCH)));
        assert_eq!(bound(&reports, EPOCH), Some((450, 27)));
    }
    give(&mut reports, 27..28, EPOCH, 1440);
    assert_eq!(bound(&reports, EPOCH), Some((10, 28)));
}

#[test]
fn a_new_voucher_counts_the_newcomer_and_drops_the_leaver_from_its_date() {
    let mut reports = vouched();
    give(&mut reports, 0..15, EPOCH - 1, 1450);
    give(&mut reports, 0..15, EPOCH, 1450);
    assert!(!reports.offer(report(30, EPOCH, 1400), "relay", Some(during(EPOCH))));
    reports.vouch(&voucher(1, EPOCH, 1..31), &VouchedAnnex::default());
    tell(&mut reports, 100..104, 1, 1);
    reports.judge_again(Some(during(EPOCH)));
    assert_eq!(bound(&reports, EPOCH - 1), Some((0, 15)));
    assert_eq!(bound(&reports, EPOCH), Some((50, 15)));
}

#[test]
fn reports_wait_for_the_time_and_those_of_far_epochs_take_no_room() {
    let mut reports = vouched();
    (0..1000).for_each(|epoch| _ = reports.offer(report(0, epoch, 1450), "relay", None));
    (0..16).for_each(|it| _ = reports.offer(report(it, EPOCH, 1450), "relay", None));
    assert_eq!(reports.waiting["relay"].len(), MAX_WAITING);
    (0..1000).for_each(|epoch| _ = reports.offer(report(0, epoch + 2 * EPOCH, 0), "liar", None));
    reports.judge_again(Some(during(EPOCH)));
    assert_eq!(bound(&reports, EPOCH), Some((0, 16)));
    assert_eq!((reports.levels_mm.len(), reports.waiting.len()), (1, 0));
}

/// Stations 0 to 14 have left, and a thief has their keys. A source shows the voucher that lists them.
#[test]
fn an_old_voucher_and_fifteen_stolen_keys_prove_no_bound() {
    let mut reports = Reports::default();
    reports.vouch(&voucher(0, 0, 0..30), &VouchedAnnex::default());
    give(&mut reports, 0..15, EPOCH, 1450);
    assert_eq!(bound(&reports, EPOCH), None, "no witness has spoken");
    tell(&mut reports, 100..101, 0, 0);
    tell(&mut reports, 101..104, 0, 15);
    assert_eq!(bound(&reports, EPOCH), None, "one witness lies");
}

#[test]
fn the_very_last_leaver_counts_as_a_liar_but_not_on_one_witnesses_word() {
    let mut reports = vouched();
    give(&mut reports, 0..15, EPOCH, 1450);
    tell(&mut reports, 100..101, 1, u64::MAX);
    assert_eq!(bound(&reports, EPOCH), Some((0, 15)));
    tell(&mut reports, 101..103, 1, 1);
    assert_eq!(bound(&reports, EPOCH), None);
    give(&mut reports, 15..16, EPOCH, 1000);
    assert_eq!(bound(&reports, EPOCH), Some((450, 16)));
    tell(&mut reports, 101..104, 2, 7 << 32);
    assert_eq!(bound(&reports, EPOCH), None, "a recovery may have evicted any number");
}

#[test]
fn a_source_that_withholds_the_witnesses_answers_cannot_hide_leavers_for_long() {
    let mut reports = vouched();
    tell(&mut reports, 100..101, 600_000, 0);
    let leavers = [149_999, 150_000, 600_000].map(|ms| reports.unseen_leavers(ms));
    assert_eq!(leavers, [Some(0), None, None]);
    tell(&mut reports, 101..102, 600_000, 0);
    tell(&mut reports, 100..104, 5, 0);
    assert_eq!(reports.unseen_leavers(600_000), Some(0));
}

/// The reach has grown from 6 to 30, and four of the first six now lie. A source shows the old voucher.
#[test]
fn a_voucher_from_before_a_resize_lapses_though_the_witnesses_answer() {
    let mut reports = Reports::default();
    reports.vouch(&voucher(0, 0, 0..6), &VouchedAnnex::default());
    tell(&mut reports, 100..104, 0, 0);
    give(&mut reports, 0..4, EPOCH, 9000);
    tell(&mut reports, 100..104, 149_000, 1);
    assert!(reports.bracket(EPOCH, 149_999).is_some(), "the old size's limit holds so long");
    assert_eq!(reports.bracket(EPOCH, 150_000), None);

    // Nor does a later voucher bring the old one back for the epoch before its date.
    reports.vouch(&voucher(2, EPOCH + 1, 0..30), &VouchedAnnex::default());
    tell(&mut reports, 100..104, 150_000, 2);
    assert_eq!(reports.bracket(EPOCH, 150_000), None);
}

#[test]
fn each_epoch_has_the_bracket_of_its_own_size() {
    let mut reports = Reports::default();
    reports.vouch(&voucher(0, 0, 0..6), &VouchedAnnex::default());
    reports.vouch(&voucher(1, EPOCH, 0..30), &VouchedAnnex::default());
    tell(&mut reports, 100..104, 0, 1);
    give(&mut reports, 0..3, EPOCH - 1, 1450);
    give(&mut reports, 0..14, EPOCH, 1450);
    assert_eq!((bound(&reports, EPOCH - 1), bound(&reports, EPOCH)), (Some((0, 3)), None));
}

/// Stations that have yet to learn of a calibration report on the old scale after its date.
#[test]
fn reports_that_a_calibration_has_voided_count_for_no_bracket_once_the_dam_knows_of_it() {
    let scale = Scale { from_epoch: EPOCH };
    // The dam may also learn of the calibration only by the roster after it.
    for (next, earlier) in
        [(voucher(1, EPOCH, 0..30), Some((0, 16))), (voucher(2, EPOCH + 1, 0..30), None)]
    {
        let mut reports = vouched();
        give(&mut reports, 0..16, EPOCH - 1, 1450);
        give(&mut reports, 0..16, EPOCH, 1450);
        reports.vouch(&next, &VouchedAnnex { scale, ..VouchedAnnex::default() });
        assert_eq!((bound(&reports, EPOCH - 1), bound(&reports, EPOCH)), (earlier, None));
        give(&mut reports, 0..16, EPOCH, 1450);
        assert_eq!(bound(&reports, EPOCH), None);
    }
}
