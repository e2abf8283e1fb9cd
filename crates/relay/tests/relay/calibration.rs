//! Flood alerts across a calibration, by the flood stages that are stated for each datum.

use std::ops::RangeInclusive;

use basin_api::wire::{DatumName, ReportsJson, VoucherWithRosterJson};
use basin_protocol::roster::{Calibration, Table};
use basin_reading::{Epoch, Outcome, Report, SignedReport};
use basin_residents::StagesByDatum;

use crate::rig::*;

const EXAMPLE: &str = include_str!("../../../../examples/residents.toml");
const ZERO_MM: i32 = 300_000;

fn set_residents(rig: &mut Rig, text: &str) {
    let path = rig.config.pid_file.with_file_name("residents.toml");
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(rig.config.residents.insert(path), text).unwrap();
}

fn state_stages_for_the_new_datum(rig: &mut Rig) {
    let line = "datums.'navd 88' = { stages_mm = [303000, 304000, 306000] }";
    set_residents(rig, &format!("{EXAMPLE}{line}"));
}

/// The witnesses know of no calibration yet.
fn with_stages() -> Rig {
    let mut rig = Rig::of(Group::unhurried(), 3, 1);
    set_residents(&mut rig, EXAMPLE);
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

async fn text(relay: &RunningRelay, path: &str) -> String {
    let answer = client().get(&relay.http, path).await;
    answer.map(|it| String::from_utf8_lossy(&it.body).into()).unwrap_or_default()
}

async fn feed(relay: &RunningRelay) -> String {
    text(relay, "/alerts.atom").await
}

async fn first_stage_on_the_new_datum_mm(relay: &RunningRelay) -> Option<i32> {
    let listed: StagesByDatum =
        client().get_json(&relay.http, "/v1/reaches/r07/stages").await.unwrap();
    Some(listed.on("NAVD88".to_owned().try_into().ok().as_ref())?.stages[0].level_mm)
}

#[tokio::test]
async fn a_relay_goes_by_the_flood_stages_of_a_new_datum() {
    let mut rig = with_stages();
    state_stages_for_the_new_datum(&mut rig);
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
async fn a_relay_without_stages_for_the_datum_is_unhealthy_and_says_that_it_cannot_warn() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    calibrate(&mut rig, first + 1);
    rig.witnesses[0].learn(&rig.rosters);
    let levels = (first..).zip([1000, ZERO_MM + 1000]);
    rig.witnesses[0].record(&Vec::from_iter(levels.map(|(at, mm)| rig.group.reading_of(at, mm))));
    let says_why = async || text(&relay, "/healthz").await.contains("no flood stages for it");
    eventually("a refusal that says why", says_why).await;
    assert_eq!(client().get(&relay.http, "/healthz").await.unwrap().status, 503);
    for path in ["/", "/reaches/r07"] {
        assert!(text(&relay, path).await.contains("No new flood warning can be given"), "{path}");
    }
    assert!(!feed(&relay).await.contains("<entry>"));
    assert_eq!(first_stage_on_the_new_datum_mm(&relay).await, None);
}

/// The ten gauges that show least were dead, so the readings around the change lowered the stage by 200 mm.
#[tokio::test]
async fn stages_that_format_9_converted_outlast_the_upgrade_and_then_move_no_more() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    calibrate(&mut rig, first + 1);
    rig.witnesses[0].learn(&rig.rosters);
    let levels = (first..).zip([1000, ZERO_MM + 800]);
    let readings = Vec::from_iter(levels.map(|(at, mm)| rig.group.reading_of(at, mm)));
    rig.witnesses[0].record(&readings);
    eventually("the datum", async || text(&relay, "/healthz").await.contains("NAVD88")).await;
    drop(relay);

    let written = basin_residents::Config::parse(EXAMPLE).unwrap().reaches.remove(0);
    let crossings = serde_json::json!({(first + 1).to_string(): [1000, ZERO_MM + 800]});
    let old = serde_json::json!({"7": {"usable": written, "crossings": crossings}});
    let saved = rig.config.pin_dir.join("stages.json");
    std::fs::write(&saved, old.to_string()).unwrap();
    for (epoch, zero_mm) in [(first + 2, ZERO_MM + 500), (first + 3, ZERO_MM + 900)] {
        let relay = rig.relay();
        calibrate_some(&mut rig, epoch, 1..=30, zero_mm);
        rig.witnesses[0].learn(&rig.rosters);
        let reading = rig.group.reading_of(epoch, ZERO_MM + 2800);
        rig.witnesses[0].record(&[reading]);
        relay.until_holding(reading).await;
        eventually("a warning", async || feed(&relay).await.contains("watch")).await;
        assert_eq!(first_stage_on_the_new_datum_mm(&relay).await, Some(ZERO_MM + 2800));
        let status = async || text(&relay, "/v1/reaches/r07/status").await;
        eventually("advice", async || status().await.contains("[302800, 303800, 305800]")).await;
        let is_saved = async || std::fs::read_to_string(&saved).unwrap().contains("302800");
        eventually("the stages are saved", is_saved).await;
    }
}

#[tokio::test]
async fn a_relay_that_starts_with_a_mistyped_datum_keeps_its_earlier_stages_or_steps_back() {
    for has_run_before in [true, false] {
        let mut rig = with_stages();
        if has_run_before {
            let (_relay, saved) = (rig.relay(), rig.config.pin_dir.join("stages.json"));
            eventually("the stages are saved", async || saved.exists()).await;
        }
        let mistyped = EXAMPLE.replace("\nhysteresis_mm", "\ndatum = 'NAVD89'\nhysteresis_mm");
        set_residents(&mut rig, &mistyped);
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
async fn new_tables_on_the_same_datum_move_no_stage() {
    let mut rig = with_stages();
    state_stages_for_the_new_datum(&mut rig);
    let (relay, first) = (rig.relay(), rig.first_epoch);
    for (epoch, zero_mm, stage_mm, name) in
        [(first + 1, ZERO_MM, 3000, "watch"), (first + 2, ZERO_MM + 500, 6000, "Major")]
    {
        calibrate_some(&mut rig, epoch, 1..=30, zero_mm);
        rig.witnesses[0].learn(&rig.rosters);
        rig.witnesses[0].record(&[rig.group.reading_of(epoch, ZERO_MM + stage_mm)]);
        eventually(name, async || feed(&relay).await.contains(name)).await;
    }
    assert_eq!(first_stage_on_the_new_datum_mm(&relay).await, Some(ZERO_MM + 3000));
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
        let known = relay.archive.latest_of_known_scale().map(|it| it.epoch);
        assert_eq!(known, (level_mm == 1000).then_some(first + 2));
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

#[tokio::test]
async fn a_reading_that_its_source_gives_on_an_unknown_datum_waits_for_its_roster() {
    let mut rig = with_stages();
    let (relay, first) = (rig.relay(), rig.first_epoch);
    relay.until_keyed().await;
    calibrate(&mut rig, first + 1);
    // Its answers name the new datum, while its streams have yet to bring the roster.
    let mut witness = rig.witnesses.remove(0);
    let outcomes = [rig.group.reading_of(first, 1000), rig.group.reading_of(first + 1, ZERO_MM)];
    let mut claims = outcomes.map(|it| rig.group.json(it));
    claims[1].datum = DatumName::of(rig.rosters.newest());
    let answer = axum::routing::get(async move || axum::Json(claims));
    witness.serve_instead(axum::Router::new().route("/v1/reaches/r07/epochs", answer));
    relay.until_holding(outcomes[0]).await;
    assert_eq!(relay.archive.outcome(first + 1), None);

    witness.learn(&rig.rosters);
    witness.record(&outcomes);
    witness.serve();
    relay.until_holding(outcomes[1]).await;
    assert_eq!(relay.archive.latest().unwrap().datum, claims[1].datum);
}

#[tokio::test]
async fn a_relay_has_not_caught_up_while_the_newest_reading_waits_for_its_roster() {
    let mut rig = with_stages();
    rig.relay().until_keyed().await;
    let epoch = rig.group.now() - 1;
    calibrate(&mut rig, epoch);
    let newest = rig.group.reading_of(epoch, ZERO_MM);
    let mut claim = rig.group.json(newest);
    claim.datum = DatumName::of(rig.rosters.newest());
    let (asked, mut questions) = tokio::sync::mpsc::unbounded_channel();
    // A connection that was kept would go on with these routes.
    const CLOSE: [(&str, &str); 1] = [("connection", "close")];
    let answer = axum::routing::get(async move || {
        asked.send(()).ok();
        (CLOSE, axum::Json(claim))
    });
    let routes = axum::Router::new().route("/v1/reaches/r07/latest", answer);
    let routes = routes.fallback(async || (axum::http::StatusCode::NOT_FOUND, CLOSE));
    rig.witnesses[0].serve_instead(routes);
    let relay = rig.relay();
    let has_caught_up = || relay.archive.status().caught_up;
    let mut times = 0;
    eventually("it asks again", async || {
        times += usize::from(questions.try_recv().is_ok());
        times > 1 || has_caught_up()
    })
    .await;
    assert!(!has_caught_up());

    rig.witnesses[0].learn(&rig.rosters);
    rig.witnesses[0].record(&[newest]);
    rig.witnesses[0].catch_up();
    rig.witnesses[0].serve();
    eventually("it catches up", async || has_caught_up()).await;
    assert_eq!(relay.archive.latest().unwrap().datum, claim.datum);
}

#[tokio::test]
async fn a_relay_that_has_lost_its_rosters_serves_no_reading_without_its_datum() {
    let mut rig = with_stages();
    let epoch = rig.first_epoch + 1;
    calibrate(&mut rig, epoch);
    let reading = rig.group.reading_of(epoch, ZERO_MM);
    rig.witnesses[0].learn(&rig.rosters);
    rig.witnesses[0].record(&[reading]);
    let (relay, path) = (rig.relay(), format!("/v1/reaches/r07/epochs/{epoch}"));
    relay.until_holding(reading).await;
    assert!(text(&relay, &path).await.contains("NAVD88"));
    drop(relay);

    rig.witnesses.clear();
    rig.config.pin_dir.set_file_name("emptied");
    let served = text(&rig.relay(), &path).await;
    assert!(
        served.contains("NAVD88") || !served.contains("level_mm"),
        "it serves the reading without its datum"
    );
}

/// A relay that has never held a report takes this witness for an honest one whose reports have expired.
#[tokio::test]
#[should_panic(expected = "it serves the reading on the old datum")]
async fn known_issue_a_lying_witness_gets_no_reading_served_before_the_roster_of_its_datum() {
    let mut rig = with_stages();
    let (relay, epoch) = (rig.relay(), rig.first_epoch + 1);
    calibrate(&mut rig, epoch);
    let reading = rig.group.reading_of(epoch, ZERO_MM);
    rig.witnesses[0].record(&[reading]);
    relay.until_holding(reading).await;
    let served = text(&relay, &format!("/v1/reaches/r07/epochs/{epoch}")).await;
    assert!(
        served.contains("NAVD88") || !served.contains("level_mm"),
        "it serves the reading on the old datum"
    );
}

/// The relay hears only one witness of five. That gives it a reading with its reports, and then one without,
/// which is 1 mm higher and is returned.
async fn after_a_bare_reading(is_calibrated: bool) -> (Rig, RunningRelay, (Epoch, Outcome)) {
    let mut rig = Rig::of(Group::unhurried(), 3, 5);
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.group.now() - 1);
    let [proved, bare] =
        [(epoch - 1, 1000), (epoch, 1001)].map(|it| rig.group.reading_of(it.0, it.1));
    let reports = crate::reports::reports(&rig, epoch - 1, 1..=16, 1000);
    rig.witnesses[0].archive.publish_reports(epoch - 1, &reports);
    rig.witnesses[0].record(&[proved]);
    relay.until_holding(proved).await;
    crate::reports::until_holding(&relay, epoch - 1, 16).await;
    relay.archive.sync_reports().unwrap();
    if is_calibrated {
        calibrate(&mut rig, epoch);
    }
    rig.witnesses[0].record(&[bare]);
    until_it_doubts(&relay, epoch).await;
    assert!(level_at(&relay, epoch - 1).await.contains("level_mm"));
    (rig, relay, bare)
}

async fn until_it_doubts(relay: &RunningRelay, epoch: Epoch) {
    let waits = async || relay.metric("basin_relay_unproved_readings") == 1;
    eventually("it has the reading", async || {
        waits().await || relay.archive.outcome(epoch).is_some()
    })
    .await;
    assert!(!level_at(relay, epoch).await.contains("level_mm"), "it serves the reading");
}

#[tokio::test]
async fn a_lying_witness_gets_no_reading_served_after_the_least_change_of_datum_or_a_restart() {
    let (mut rig, relay, (epoch, _)) = after_a_bare_reading(true).await;
    drop(relay);
    let relay = rig.relay();
    until_it_doubts(&relay, epoch).await;
    rig.start(1..2);
    rig.hear_the_others(1);
    eventually("the datum", async || level_at(&relay, epoch).await.contains("NAVD88")).await;
}

#[tokio::test]
async fn one_honest_witness_proves_a_reading_by_its_reports_or_by_the_others_word() {
    for has_reports in [true, false] {
        let (rig, relay, bare @ (epoch, _)) = after_a_bare_reading(false).await;
        if has_reports {
            // They prove its scale, though they give no narrow bound.
            let reports = crate::reports::reports(&rig, epoch, 1..=15, 1400);
            rig.witnesses[0].archive.publish_reports(epoch, &reports);
        } else {
            rig.hear_the_others(0);
        }
        relay.until_holding(bare).await;
    }
}

/// The relay hears only one witness of five, which gives it a calm reading and then one that is 300 m higher.
async fn after_a_leap(is_calibrated: bool) -> (Rig, RunningRelay, Epoch) {
    let mut rig = Rig::of(Group::unhurried(), 3, 5);
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.first_epoch + 1);
    relay.until_keyed().await;
    if is_calibrated {
        calibrate(&mut rig, epoch);
    }
    for (epoch, level_mm) in [(epoch - 1, 1000), (epoch, ZERO_MM + 1000)] {
        // The rig's witness is a true server, and would hold the leap back itself.
        relay.archive.record(&[rig.group.reading_of(epoch, level_mm)]).unwrap();
    }
    let served = level_at(&relay, epoch).await;
    assert!(!served.contains("level_mm"), "it serves {served}");
    assert_eq!(relay.archive.latest(), None);
    (rig, relay, epoch)
}

async fn level_at(relay: &RunningRelay, epoch: Epoch) -> String {
    text(relay, &format!("/v1/reaches/r07/epochs/{epoch}")).await
}

#[tokio::test]
async fn a_reading_that_leaps_waits_for_the_roster_that_a_lying_witness_hides() {
    let (mut rig, relay, epoch) = after_a_leap(true).await;
    rig.start(1..2);
    eventually("the datum", async || level_at(&relay, epoch).await.contains("NAVD88")).await;
}

#[tokio::test]
async fn a_leap_is_still_held_back_after_a_restart() {
    let (mut rig, relay, epoch) = after_a_leap(true).await;
    drop(relay);
    let relay = rig.relay();
    assert!(!level_at(&relay, epoch).await.contains("level_mm"), "it serves the leap");
    rig.start(1..2);
    eventually("the datum", async || level_at(&relay, epoch).await.contains("NAVD88")).await;
}

#[tokio::test]
async fn a_server_that_withholds_its_levels_still_names_the_fault_of_a_request() {
    let (_rig, relay, epoch) = after_a_leap(true).await;
    let (one, range) = (format!("/{epoch}"), format!("?from={epoch}&to={epoch}"));
    let malformed = ["/soon", "/-1", "?from=one&to=2", "?from=1"].map(|it| (it, 400));
    for (asked, status) in malformed.into_iter().chain([(&*one, 503), (&range, 503)]) {
        let path = format!("/v1/reaches/r07/epochs{asked}");
        assert_eq!(client().get(&relay.http, &path).await.unwrap().status, status, "{asked}");
    }
}

#[tokio::test]
async fn a_true_leap_is_served_on_a_quorums_word() {
    let (rig, relay, epoch) = after_a_leap(false).await;
    rig.hear_the_others(0);
    eventually("the level", async || level_at(&relay, epoch).await.contains("301000")).await;

    let mut stream = client().stream(&relay.http, "/v1/reaches/r07/stream", None).await.unwrap();
    let back = rig.group.reading_of(rig.group.now(), 1000);
    relay.archive.record(&[back]).unwrap();
    assert_eq!(next(&mut stream).await, (back.0, rig.group.json(back).verdict));
}

#[tokio::test]
async fn a_true_leap_is_served_once_its_reports_bear_it_out() {
    let (rig, relay, epoch) = after_a_leap(false).await;
    let reports = crate::reports::reports(&rig, epoch, 1..=16, ZERO_MM + 1000);
    relay.archive.publish_reports(epoch, &reports);
    assert!(level_at(&relay, epoch).await.contains("301000"));
}

#[tokio::test]
async fn an_export_takes_the_datum_from_the_rosters_and_not_from_a_server() {
    let mut rig = Rig::of(Group::unhurried(), 3, 5);
    let first = rig.first_epoch;
    let server = Node::keyed(1, &rig.group, first);
    server.hold(&rig.group.history(first..first + 3, &[]));
    calibrate(&mut rig, first + 1);
    let voucher = Node::keyed(2, &rig.group, first);
    voucher.learn(&rig.rosters);
    voucher.archive.publish_voucher(rig.group.vouch_for(rig.rosters.newest()));
    let export = basin_relay::export::Export {
        reach: REACH,
        schedule: rig.group.schedule,
        key: rig.group.key(),
        servers: vec![server.member.http.clone(), voucher.member.http.clone()],
        roster: None,
        closed_from: None,
        rosters: Some(rig.rosters.clone().into()),
    };
    let mut text = Vec::new();
    export.write_to(&mut text).await.unwrap();
    let lines = String::from_utf8(text).unwrap();
    assert!(lines.lines().map(|it| it.contains("NAVD88")).eq([false, true, true]), "{lines}");
}
