//! Flood alerts across a calibration, with flood stages that nobody has converted.

use std::ops::RangeInclusive;

use basin_archive::wire::{ReportsJson, VoucherWithRosterJson};
use basin_protocol::roster::{Calibration, Table};
use basin_reading::{Epoch, Report, SignedReport};
use basin_relay::{Crossings, converted_mm};

use crate::rig::*;

const ZERO_MM: i32 = 300_000;

/// The witnesses know of no calibration yet.
fn with_stages() -> Rig {
    let mut rig = Rig::of(Group::unhurried(), 3, 1);
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/residents.toml");
    rig.config.residents = Some(example.into());
    rig.start(0..1);
    rig
}

fn calibrate(rig: &mut Rig, from_epoch: Epoch) {
    calibrate_some(rig, from_epoch, 1..=30, ZERO_MM);
}

/// The first gauge shows most. The sixteenth gives the lower median, and has this zero.
fn calibrate_some(rig: &mut Rig, from_epoch: Epoch, gauges: RangeInclusive<u8>, zero_mm: i32) {
    let tables = gauges.map(|number| {
        let zero_mm = zero_mm + 40 * (i32::from(number) - 16);
        (identity(number).key(), Table::try_from(vec![(0, zero_mm), (1, zero_mm + 1)]).ok())
    });
    let (datum, tables) = ("NAVD88".to_owned().try_into().ok(), tables.collect());
    rig.amend(from_epoch, Calibration { datum, tables, ..Calibration::default() }.into());
}

/// The stage of 3 m in this epoch, if these levels were signed around the calibration of epoch 10.
fn stage_in(rig: &Rig, epoch: Epoch, crossing: Option<[i32; 2]>) -> Option<i32> {
    converted_mm(&rig.rosters, &Crossings::from_iter(crossing.map(|it| (10, it))), 3000, [0, epoch])
}

async fn feed(relay: &RunningRelay) -> String {
    let answer = client().get(&relay.http, "/alerts.atom").await;
    answer.map(|it| String::from_utf8_lossy(&it.body).into()).unwrap_or_default()
}

#[tokio::test]
async fn a_relay_converts_its_flood_stages_to_a_new_datum() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    let calm = rig.group.reading_of(first, 1000);
    rig.witnesses[0].record(&[calm]);
    relay.until_holding(calm).await;
    calibrate(&mut rig, first + 1);
    rig.witnesses[0].learn(&rig.rosters);
    let levels = (first + 1..).zip([1000, 2999, 5999]);
    let readings = levels.map(|(epoch, mm)| rig.group.reading_of(epoch, ZERO_MM + mm));
    rig.witnesses[0].record(&Vec::from_iter(readings));
    eventually("a warning", async || feed(&relay).await.contains("<entry>")).await;
    let feed = feed(&relay).await;
    assert!(!feed.contains("Major") && !feed.contains("watch"), "{feed}");

    let series = async |query: &str| {
        let path = format!("/v1/edr/collections/levels/locations/r07{query}");
        String::from_utf8_lossy(&client().get(&relay.http, &path).await.unwrap().body).into_owned()
    };
    assert!(series("?datetime=../..").await.contains("datum changed"));
    assert!(series("").await.contains("above NAVD88"));
}

#[tokio::test]
async fn a_converted_stage_follows_the_median_gauge_and_is_never_too_high() {
    for (gauges, too_low_mm) in [(1..=30, 0), (7..=30, 0), (1..=24, 6 * 40)] {
        let mut rig = with_stages();
        calibrate_some(&mut rig, 10, gauges, ZERO_MM);
        let stage_mm = Some(ZERO_MM + 3000 - too_low_mm);
        assert_eq!(stage_in(&rig, 10, None), stage_mm);
        calibrate_some(&mut rig, 20, 10..=20, 0);
        assert_eq!(stage_in(&rig, 20, None), stage_mm, "a few were remounted");
    }
}

#[tokio::test]
async fn only_new_tables_for_every_gauge_raise_a_converted_stage_until_they_are_undone() {
    for (lists, risen_mm) in [
        (vec![(1..=30, 500)], 500),
        (vec![(1..=15, 500)], 0),
        (vec![(1..=20, 500)], 0),
        (vec![(1..=30, 500), (1..=10, 0), (11..=20, 0), (21..=30, 0)], 0),
    ] {
        let mut rig = with_stages();
        calibrate(&mut rig, 10);
        for ((gauges, by_mm), epoch) in lists.iter().cloned().zip(20..) {
            calibrate_some(&mut rig, epoch, gauges, ZERO_MM + by_mm);
        }
        let stage_mm = stage_in(&rig, 30, None);
        assert_eq!(stage_mm, Some(ZERO_MM + 3000 + risen_mm), "{lists:?}");
    }
}

#[tokio::test]
async fn converted_stages_follow_a_zero_that_is_corrected_in_several_lists() {
    for (per_list, by_mm) in [(15_u8, -500), (15, 500), (3, -500), (1, 500)] {
        let mut rig = with_stages();
        calibrate(&mut rig, 10);
        for (first, epoch) in (1..=30).step_by(per_list.into()).zip(20..) {
            calibrate_some(&mut rig, epoch, first..=first + per_list - 1, ZERO_MM + by_mm);
        }
        assert_eq!(stage_in(&rig, 99, None), Some(ZERO_MM + 3000 + by_mm), "{per_list} a list");
    }
}

#[tokio::test]
async fn the_readings_around_a_calibration_lower_a_stage_but_lift_none_above_the_median() {
    for (gauges, off_mm, moved_mm) in [
        (1..=30, -200, -200),
        (1..=30, 200, 0),
        (1..=30, -9000, -600),
        (1..=24, 0, -240),
        (1..=24, -300, -300),
    ] {
        let mut rig = with_stages();
        calibrate_some(&mut rig, 10, gauges, ZERO_MM);
        let stage_mm = stage_in(&rig, 10, Some([1000, ZERO_MM + 1000 + off_mm]));
        assert_eq!(stage_mm, Some(ZERO_MM + 3000 + moved_mm));
    }
}

#[tokio::test]
async fn the_readings_tell_gauges_that_are_remounted_in_turn_from_a_corrected_zero() {
    for (by_mm, jumps_mm, moved_mm) in [
        (500, [9, 0, -9], 0),
        (-500, [0, -9, 0], 0),
        (500, [0, 490, 0], 500),
        (-500, [0, -490, 9], -500),
    ] {
        let (mut rig, mut crossings) = (with_stages(), Crossings::new());
        calibrate(&mut rig, 10);
        for ((first, jump_mm), epoch) in [1, 11, 21].into_iter().zip(jumps_mm).zip(20..) {
            calibrate_some(&mut rig, epoch, first..=first + 9, ZERO_MM + by_mm);
            crossings.insert(epoch, [ZERO_MM, ZERO_MM + jump_mm]);
        }
        let stage_mm = converted_mm(&rig.rosters, &crossings, 3000, [0, 99]);
        assert_eq!(stage_mm, Some(ZERO_MM + 3000 + moved_mm), "{jumps_mm:?}");
    }
}

/// To the tables, the twenty may as well have been remounted.
#[tokio::test]
#[should_panic(expected = "the stage is too low")]
async fn known_issue_converted_stages_follow_a_zero_that_is_raised_at_most_gauges() {
    let mut rig = with_stages();
    calibrate(&mut rig, 10);
    calibrate_some(&mut rig, 20, 1..=20, ZERO_MM + 500);
    let stage_mm = stage_in(&rig, 20, None).unwrap() - ZERO_MM;
    assert!((3000..=3500).contains(&stage_mm));
    assert_eq!(stage_mm, 3500, "the stage is too low");
}

/// The ten gauges that show least are dead, and the reach is not signing when it is calibrated.
#[tokio::test]
#[should_panic(expected = "the stage is too high")]
async fn known_issue_dead_gauges_move_no_stage_though_no_reading_is_near_the_calibration() {
    let mut rig = with_stages();
    calibrate(&mut rig, 10);
    let stage_mm = stage_in(&rig, 10, None).unwrap() - ZERO_MM;
    assert!((2800..=3000).contains(&stage_mm));
    assert_eq!(stage_mm, 2800, "the stage is too high");
}

/// All agree at 1 m, where the reach is calibrated. The ten that show least at 3 m are dead.
#[tokio::test]
#[should_panic(expected = "the stage is too high")]
async fn known_issue_dead_gauges_that_differ_only_in_a_flood_move_no_stage() {
    let mut rig = with_stages();
    let tables = (1..=30).map(|number| {
        let points = vec![(1000, 1000), (3000, 3000 + 40 * (i32::from(number) - 16))];
        (identity(number).key(), Table::try_from(points).ok())
    });
    let (datum, tables) = ("NAVD88".to_owned().try_into().ok(), tables.collect());
    rig.amend(10, Calibration { datum, tables, ..Calibration::default() }.into());
    let stage_mm = stage_in(&rig, 10, Some([1000; 2])).unwrap();
    assert!((2800..=3000).contains(&stage_mm));
    assert_eq!(stage_mm, 2800, "the stage is too high");
}

/// The ten gauges that show least are dead, so the eleventh gives the median.
#[tokio::test]
async fn dead_gauges_put_no_converted_stage_too_high() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    calibrate(&mut rig, first + 1);
    rig.witnesses[0].learn(&rig.rosters);
    let levels = (first..).zip([1000, ZERO_MM + 800, ZERO_MM + 2800]);
    let readings = levels.map(|(epoch, mm)| rig.group.reading_of(epoch, mm));
    rig.witnesses[0].record(&Vec::from_iter(readings));
    eventually("a warning", async || feed(&relay).await.contains("watch")).await;
}

#[tokio::test]
async fn a_relay_that_starts_with_a_mistyped_datum_keeps_its_earlier_stages_or_steps_back() {
    for has_run_before in [true, false] {
        let mut rig = with_stages();
        if has_run_before {
            let (_relay, saved) = (rig.relay(), rig.config.pin_dir.join("stages.json"));
            eventually("the stages are saved", async || saved.exists()).await;
        }
        let mistyped = rig.config.pid_file.with_file_name("residents.toml");
        let text = std::fs::read_to_string(rig.config.residents.replace(mistyped.clone()).unwrap());
        let text = text.unwrap().replace("\nhysteresis_mm", "\ndatum = 'NAVD89'\nhysteresis_mm");
        std::fs::write(mistyped, text).unwrap();
        let relay = rig.relay();
        rig.witnesses[0].record(&[rig.group.reading_of(rig.first_epoch, 6000)]);
        eventually("a warning, or a refusal that says why", async || {
            let health = client().get(&relay.http, "/healthz").await.unwrap();
            let says_why = String::from_utf8_lossy(&health.body).contains("no flood alert");
            match has_run_before {
                true => feed(&relay).await.contains("Major") && !says_why,
                false => health.status == 503 && says_why,
            }
        })
        .await;
    }
}

#[tokio::test]
async fn converted_stages_follow_the_correction_of_a_mistyped_zero() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    for (epoch, zero_mm, stage_mm, name) in
        [(first + 1, 10 * ZERO_MM, 3000, "watch"), (first + 2, ZERO_MM, 6000, "Major")]
    {
        calibrate_some(&mut rig, epoch, 1..=30, zero_mm);
        rig.witnesses[0].learn(&rig.rosters);
        rig.witnesses[0].record(&[rig.group.reading_of(epoch, zero_mm + stage_mm)]);
        eventually(name, async || feed(&relay).await.contains(name)).await;
    }
}

#[tokio::test]
async fn a_reading_that_comes_before_its_calibration_is_not_judged_by_the_old_stages() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    let calm = Vec::from_iter((first..first + 3).map(|it| rig.group.reading_of(it, 1000)));
    rig.witnesses[0].record(&calm);
    let is_judged =
        async || relay.archive.latest_of_known_scale().is_some_and(|it| it.epoch == first + 2);
    eventually("the witness confirms the scale", is_judged).await;
    rig.witnesses.clear();
    eventually("the witness is gone", async || relay.metric("basin_relay_witnesses_heard") == 0)
        .await;
    // A new datum may move the level by nothing at all, or by far.
    for (epoch, level_mm) in (first + 3..).zip([1000, ZERO_MM + 1000]) {
        relay.archive.record(&[rig.group.reading_of(epoch, level_mm)]).unwrap();
        assert_eq!(relay.archive.latest_of_known_scale().unwrap().epoch, first + 2);
    }
    // The alerts take a step at each change, and nothing shows a step that raises none.
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    assert!(!feed(&relay).await.contains("<entry>"));
}

#[tokio::test]
async fn reports_that_were_taken_before_a_calibration_was_known_count_no_more() {
    let mut rig = with_stages();
    let (relay, epoch, station) = (rig.relay(), rig.group.now(), identity(1));
    let (charter, scale) = (rig.rosters.charter().scope.0, Default::default());
    let signature =
        station.sign(Report { charter, epoch, level_mm: 1000, scale }.message().as_bytes());
    let report = SignedReport { station: station.key(), level_mm: 1000, signature };
    relay.archive.publish_reports(epoch, &[report]);
    relay.archive.save_reports().unwrap();
    calibrate(&mut rig, epoch);
    rig.witnesses[0].learn(&rig.rosters);
    eventually("the report is dropped", async || relay.archive.reports(epoch).is_empty()).await;
}

#[tokio::test]
async fn reports_can_be_checked_though_the_voucher_of_their_scale_is_lost() {
    let mut rig = with_stages();
    let (epoch, station, old) =
        (rig.group.now(), identity(1), rig.group.vouch_for(rig.rosters.charter()));
    calibrate(&mut rig, epoch);
    let (charter, scale, witness) =
        (old.voucher.charter, rig.rosters.newest().annex.scale, &rig.witnesses[0]);
    let signature =
        station.sign(Report { charter, epoch, level_mm: 7, scale }.message().as_bytes());
    witness.learn(&rig.rosters);
    witness
        .archive
        .publish_reports(epoch, &[SignedReport { station: station.key(), level_mm: 7, signature }]);
    let path = format!("/v1/reaches/r07/reports?from={epoch}&to={epoch}");
    let served: Vec<ReportsJson> = client().get_json(&witness.member.http, &path).await.unwrap();
    assert!(served[0].reports[0].check(&old.voucher, epoch).is_ok());
}

#[tokio::test]
async fn a_voucher_keeps_its_text_and_proves_the_datum_by_its_roster() {
    let mut rig = with_stages();
    let epoch = rig.group.now();
    calibrate(&mut rig, epoch);
    let (roster, witness) = (rig.rosters.newest(), &rig.witnesses[0]);
    let signed = rig.group.vouch_for(roster);
    witness.learn(&rig.rosters);
    witness.archive.publish_voucher(signed.clone());
    let served: VoucherWithRosterJson =
        client().get_json(&witness.member.http, "/v1/reaches/r07/voucher").await.unwrap();
    let (text, voucher) = (served.roster_text.unwrap(), &signed.voucher);
    assert!(voucher.message().lines().last().unwrap().starts_with("witness "));
    let annex = voucher.annex_in(&text).unwrap();
    assert_eq!((annex.scale, &annex.datum), (roster.annex.scale, &roster.annex.datum));
    assert_eq!(voucher.annex_in(&text.replace("NAVD88", "NGVD29")), None);
}
