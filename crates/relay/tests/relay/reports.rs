//! A relay gets, checks, keeps and serves the reports behind each reading.

use std::ops::RangeInclusive;
use std::time::Duration;

use basin_api::ReportedEvents;
use basin_api::wire::{NoticesJson, OutcomeJson, ReportEventJson, ReportJson, ReportsJson};
use basin_protocol::roster::Change;
use basin_reading::{Epoch, Member, Outcome, Report, Schedule, SignedReport};
use basin_relay::ReportRetention;

use crate::kept_reports::{place, spare};
use crate::rig::{Group, Node, PATIENCE, Rig, RunningRelay, babbler, client, eventually, identity};

pub fn reports(
    rig: &Rig,
    epoch: Epoch,
    stations: RangeInclusive<u8>,
    level_mm: i32,
) -> Vec<SignedReport> {
    let text = Report {
        charter: rig.rosters.charter().scope.0,
        epoch,
        level_mm,
        scale: Default::default(),
    }
    .message();
    let signed = stations.map(identity).map(|it| (it.key(), it.sign(text.as_bytes())));
    signed.map(|(station, signature)| SignedReport { station, level_mm, signature }).collect()
}

/// Fourteen gauges at 1,450 mm, thirteen at 1,000, and three dead.
pub fn doubtful(rig: &Rig, epoch: Epoch) -> Vec<SignedReport> {
    [reports(rig, epoch, 1..=14, 1450), reports(rig, epoch, 15..=27, 1000)].concat()
}

pub async fn served(relay: &RunningRelay, epoch: Epoch) -> Option<ReportsJson> {
    client().get_json(&relay.http, &format!("/v1/reaches/r07/epochs/{epoch}/reports")).await.ok()
}

pub async fn until_holding(relay: &RunningRelay, epoch: Epoch, count: usize) {
    eventually("the reports arrive", async || relay.archive.reports(epoch).len() == count).await;
}

#[tokio::test]
async fn a_reading_has_its_bound_though_the_witness_that_brings_it_trims_and_forges() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..2);
    let (relay, epoch) = (rig.relay(), rig.first_epoch);
    relay.until_keyed().await;
    let mut streams = Vec::new();
    for path in ["/v1/reaches/r07/stream", "/v1/stream"] {
        streams.push(client().stream(&relay.http, path, None).await.unwrap());
    }
    let [liar, honest] = [0, 1].map(|it| &rig.witnesses[it]);
    let replayed = reports(&rig, epoch - 1, 15..=30, 1450);
    liar.archive.publish_reports(epoch, &[replayed, reports(&rig, epoch, 1..=14, 1450)].concat());
    until_holding(&relay, epoch, 14).await;
    honest.archive.publish_reports(epoch, &doubtful(&rig, epoch));
    until_holding(&relay, epoch, 27).await;
    let unsigned = served(&relay, epoch).await.unwrap();
    assert_eq!((unsigned.outcome.signed_reading(), unsigned.outcome.bound_mm), (None, None));
    assert_eq!(unsigned.reports.len(), 27);

    liar.record(&[rig.group.reading_of(epoch, 1450)]);
    for mut stream in streams {
        let event: OutcomeJson = stream.next(PATIENCE).await.unwrap().json().unwrap();
        assert_eq!((event.epoch, event.bound_mm), (epoch, Some(450)));
    }
    let json = served(&relay, epoch).await.unwrap();
    assert_eq!((json.outcome.bound_mm, json.reports.len()), (Some(450), 27));
    assert_eq!((json.reports[14].station.as_str(), json.reports[14].level_mm), ("n15", 1000));
    assert_eq!(liar.archive.latest().unwrap().bound_mm, None);

    honest.archive.publish_reports(epoch, &reports(&rig, epoch, 28..=28, 1440));
    until_holding(&relay, epoch, 28).await;
    assert_eq!(relay.archive.latest().unwrap().bound_mm, Some(10));
}

#[tokio::test]
async fn reports_are_fetched_at_a_start_outlast_a_restart_and_reach_a_peer() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    rig.start(0..1);
    rig.hear_the_others(0);
    let (old, newest) = (rig.first_epoch, rig.group.now() - 1);
    for epoch in old..=newest {
        rig.witnesses[0].archive.publish_reports(epoch, &doubtful(&rig, epoch));
        rig.witnesses[0].record(&[rig.group.reading_of(epoch, 1450)]);
    }
    rig.witnesses[0].archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    let relay = rig.relay();
    eventually("it has caught up", async || {
        let latest = client().get_json::<OutcomeJson>(&relay.http, "/v1/reaches/r07/latest").await;
        latest.inspect(|it| assert_eq!((it.epoch, it.bound_mm), (newest, Some(450)))).is_ok()
    })
    .await;
    let is_whole = |it: ReportsJson| it.reports.len() == 27 && it.voucher.is_some();
    eventually("it has the old ones", async || served(&relay, old).await.is_some_and(is_whole))
        .await;
    let before = served(&relay, old).await;
    drop(relay);
    rig.witnesses.clear();

    let restarted = rig.relay();
    assert_eq!(served(&restarted, old).await, before);
    rig.config.peers = vec![restarted.http.clone()];
    rig.config.data_dir.set_file_name("data2");
    rig.config.pin_dir.set_file_name("pins2");
    let behind = rig.relay();
    eventually("the peer has them", async || served(&behind, old).await == before).await;
    restarted.archive.publish_reports(newest + 1, &doubtful(&rig, newest + 1));
    restarted.archive.record(&[rig.group.reading_of(newest + 1, 1100)]).unwrap();
    behind.until_holding(rig.group.reading_of(newest + 1, 1100)).await;
    assert_eq!(behind.archive.latest().unwrap().bound_mm, Some(350));
}

#[tokio::test]
async fn a_peer_is_asked_again_once_it_has_a_disk_with_more_reports() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 100, phase_ms: 0 }), 90);
    rig.start(0..1);
    let (lost, last) = (rig.first_epoch, rig.group.now() - 2);
    let [peer_disk, newer_disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [peer, newer] = [1, 2].map(|it| Node::keyed(it, &rig.group, rig.first_epoch));
    for (node, disk, epoch) in [(&peer, &peer_disk, last), (&newer, &newer_disk, lost)] {
        node.learn(&rig.rosters);
        node.archive.keep_reports_in(disk.path(), 30).unwrap();
        node.archive.record_reports(epoch, &doubtful(&rig, epoch)).unwrap();
    }
    rig.config.peers = vec![peer.member.http.clone()];
    let relay = rig.relay();
    // It asks for the oldest first.
    until_holding(&relay, last, 27).await;
    assert!(relay.archive.reports(lost).is_empty());
    let named = async || {
        let notices = client().get_json::<NoticesJson>(&relay.http, "/v1/notices").await;
        notices.unwrap().reports_edition
    };
    let before = named().await;

    let files = peer.archive.report_files().unwrap();
    std::fs::remove_dir_all(&peer_disk).unwrap();
    std::fs::rename(&newer_disk, &peer_disk).unwrap();
    files.list_again().unwrap();
    until_holding(&relay, lost, 27).await;
    eventually("its own peers are told to ask again", async || named().await != before).await;
}

#[tokio::test]
async fn a_newcomers_report_is_served_only_with_a_voucher_that_proves_it() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    let (epoch, leaver) = (rig.group.now() - 1, rig.rosters.charter().stations[0].clone());
    let incoming = Member { name: "new".into(), key: identity(77).key(), ..Member::clone(&leaver) };
    rig.amend(epoch, Change::SwapStation { outgoing: leaver.key, incoming });
    rig.start(0..1);
    let witness = &rig.witnesses[0];
    let all = [2..=30, 77..=77].map(|stations| reports(&rig, epoch, stations, 1000)).concat();
    witness.archive.publish_reports(epoch, &all);
    witness.record(&[rig.group.reading_of(epoch, 1000)]);
    let relay = rig.relay();
    until_holding(&relay, epoch, 30).await;
    relay.until_holding(rig.group.reading_of(epoch, 1000)).await;
    for (roster, count) in [(rig.rosters.charter(), 29), (rig.rosters.newest(), 30)] {
        let signed = rig.group.vouch_for(roster);
        witness.archive.publish_voucher(signed.clone());
        eventually("the voucher arrives", async || {
            relay.archive.voucher().as_ref() == Some(&signed)
        })
        .await;
        let json = served(&relay, epoch).await.unwrap();
        assert!(json.reports.iter().all(|it| it.check(&signed.voucher, epoch).is_ok()));
        let path = format!("/v1/reaches/r07/reports?from={epoch}&to={epoch}");
        let listed: Vec<ReportsJson> = client().get_json(&relay.http, &path).await.unwrap();
        assert_eq!(listed, std::slice::from_ref(&json));
        assert_eq!((json.reports.len(), json.voucher), (count, Some((&*signed).into())));
    }
}

#[tokio::test]
async fn a_restart_repeats_no_warning_though_its_readings_bound_has_changed() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 60_000, phase_ms: 0 }), 1);
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/residents.toml");
    rig.config.residents = Some(example.into());
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.first_epoch);
    rig.witnesses[0].archive.publish_reports(epoch, &reports(&rig, epoch, 1..=27, 6490));
    until_holding(&relay, epoch, 27).await;
    rig.witnesses[0].record(&[rig.group.reading_of(epoch, 6500)]);
    let saved = || std::fs::read_to_string(rig.config.pin_dir.join("alerts-r07.json"));
    eventually("the warning is saved", async || saved().is_ok_and(|it| it.contains("Major"))).await;
    drop(relay);
    rig.witnesses.clear();
    std::fs::remove_dir_all(rig.config.data_dir.join("r07/reports")).unwrap();

    let relay = rig.relay();
    relay.archive.record(&[rig.group.reading_of(epoch + 1, 6500)]).unwrap();
    // The alerts take a step each second, and nothing shows a step that changes nothing.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let feed = client().get(&relay.http, "/alerts.atom").await.unwrap();
    assert_eq!(str::from_utf8(&feed.body).unwrap().matches("<entry>").count(), 1);
}

#[tokio::test]
async fn a_stream_that_floods_with_reports_is_ended() {
    let report = r#"{"epoch":1,"station":"n1","level_mm":0,"signature":"#;
    let event = format!("event: report\ndata: {report}\"{}==\"}}\n\n", "A".repeat(86));
    let mut source = Node::new(1, Group::unhurried().schedule);
    source.serve_instead(babbler(event.leak(), 100));
    let events = client().stream_with_reports(&source.member.http, "/", None).await.unwrap();
    let ended = ReportedEvents::new(events).next(PATIENCE, PATIENCE, |_| async {}).await;
    assert!(ended.unwrap_err().to_string().contains("too many reports"));
}

#[tokio::test]
async fn a_relay_whose_clock_is_ahead_keeps_the_reports_of_its_newest_readings() {
    let mut rig = Rig::new(Group::unhurried(), 100);
    let epoch = rig.first_epoch + 1;
    let report = reports(&rig, epoch, 1..=1, 1000)[0];
    let station = rig.rosters.charter().stations.iter().find(|it| it.key == report.station);
    let report = ReportJson::new(station.unwrap(), &report, Default::default());
    let json = serde_json::to_string(&ReportEventJson { epoch, report }).unwrap();
    rig.witnesses[0].serve_instead(babbler(format!("event: report\ndata: {json}\n\n").leak(), 1));
    let relay = rig.relay();
    relay.archive.record(&[rig.group.reading(rig.first_epoch)]).unwrap();
    until_holding(&relay, epoch, 1).await;
}

/// An archive that keeps reports in the rig's directory.
pub fn keeper(rig: &Rig) -> Node {
    let node = Node::new(1, rig.group.schedule);
    node.learn(&rig.rosters);
    node.archive.expect_key(rig.first_epoch);
    node.archive.keep_reports_in(&rig.config.data_dir, 30).unwrap();
    node
}

#[test]
fn damage_costs_only_the_report_that_it_hits() {
    let rig = Rig::new(Group::unhurried(), 0);
    keeper(&rig).archive.record_reports(0, &doubtful(&rig, 0)).unwrap();
    let path = rig.config.data_dir.join("v2-0000000000.reports");
    let mut bytes = std::fs::read(&path).unwrap();
    assert_eq!(bytes.len(), 30 * 72);
    assert_eq!(bytes[..4], 1450_i32.to_le_bytes());
    bytes[0] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(keeper(&rig).archive.reports(0), doubtful(&rig, 0)[1..]);
}

#[test]
fn reports_go_after_a_week_and_those_of_a_flood_after_their_own_time() {
    const DAY: u64 = 1440;
    for (flood_stage_mm, kept) in [(None, [20, 6].as_slice()), (Some(1400), &[20, 12, 6])] {
        let mut rig = Rig::new(Group::on(Schedule { period_ms: 60_000, phase_ms: 0 }), 50 * DAY);
        rig.config.flood_report_days = Some(30);
        let (node, now) = (keeper(&rig), rig.group.now());
        let level_mm = |days_ago| match days_ago {
            40 | 20 => 2500,
            12 => 1500,
            _ => 1000,
        };
        let reading = |epoch| rig.group.reading_of(epoch, level_mm((now - epoch) / DAY));
        node.record(&Vec::from_iter((rig.first_epoch..now).map(reading)));
        let ages = [40, 25, 20, 12, 8, 6];
        for epoch in ages.map(|days| now - days * DAY) {
            node.archive.record_reports(epoch, &doubtful(&rig, epoch)).unwrap();
        }
        let place = flood_stage_mm.map(|it| place(it, None));
        let retention = ReportRetention::new(node.archive.clone(), &rig.config, place);
        for _ in 0..2 {
            retention.prune().unwrap();
            let reopened = keeper(&rig).archive;
            let left =
                ages.into_iter().filter(|days| !reopened.reports(now - days * DAY).is_empty());
            assert_eq!(Vec::from_iter(left), kept);
        }
    }
}

/// `latest` is answered on the threads that read every request.
#[test]
fn the_latest_reading_of_a_stopped_reach_needs_no_disk() {
    let rig = Rig::new(Group::unhurried(), 100);
    let (node, epoch, dir) = (&rig.witnesses[0], rig.first_epoch, tempfile::tempdir().unwrap());
    node.learn(&rig.rosters);
    node.archive.keep_reports_in(dir.path(), 30).unwrap();
    node.record(&[rig.group.reading_of(epoch, 1450)]);
    assert_eq!(node.archive.latest().unwrap().bound_mm, None);
    node.archive.record_reports(epoch, &doubtful(&rig, epoch)).unwrap();
    assert_eq!(node.archive.latest().unwrap().bound_mm, Some(450));
    for file in Vec::from_iter(dir.path().read_dir().unwrap().map(|it| it.unwrap().path())) {
        std::fs::remove_file(&file).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(file).status().unwrap().success());
    }
    let ((answer, answered), archive) = (std::sync::mpsc::channel(), node.archive.clone());
    std::thread::spawn(move || answer.send(archive.latest().is_some()));
    answered.recv_timeout(Duration::from_secs(5)).expect("it waits for the disk");
}

/// As from a witness that is joining or has left, which hears of readings and gets no reports.
/// That witness then gives the next reading, which is returned, and of which nobody has reports.
async fn after_a_reading_has_waited_for_its_reports() -> (Rig, RunningRelay, (Epoch, Outcome)) {
    let mut rig = Rig::new(Group::unhurried(), 1);
    rig.start(0..2);
    let (relay, epoch) = (rig.relay(), rig.group.now());
    let [outsider, seated] = [0, 1].map(|it| &rig.witnesses[it]);
    seated.archive.publish_reports(epoch - 1, &doubtful(&rig, epoch - 1));
    let last = rig.group.reading_of(epoch - 1, 1450);
    [outsider, seated].iter().for_each(|it| it.record(&[last]));
    relay.until_holding(last).await;
    until_holding(&relay, epoch - 1, 27).await;
    eventually("both are heard", async || relay.metric("basin_relay_witnesses_heard") == 2).await;
    eventually("it has caught up", async || relay.archive.status().caught_up).await;
    let mut stream = client().stream(&relay.http, "/v1/reaches/r07/stream", None).await.unwrap();

    let reports = doubtful(&rig, epoch);
    outsider.record(&[rig.group.reading_of(epoch, 1450)]);
    tokio::time::sleep(Duration::from_millis(50)).await;
    seated.archive.publish_reports(epoch, &reports);
    let event: OutcomeJson = stream.next(PATIENCE).await.unwrap().json().unwrap();
    assert_eq!((event.epoch, event.bound_mm), (epoch, Some(450)));

    let alone = rig.group.reading_of(epoch + 1, 1450);
    outsider.record(&[alone]);
    (rig, relay, alone)
}

#[tokio::test]
async fn a_reading_that_overtakes_its_reports_from_another_witness_waits_for_them() {
    let (rig, relay, alone) = after_a_reading_has_waited_for_its_reports().await;
    // Without any reports, it takes a quorum's word for the scale.
    rig.hear_the_others(0);
    relay.until_holding(alone).await;
}

/// The relay cannot tell it from a reading on a datum whose roster a lying witness hides.
#[tokio::test]
#[should_panic(expected = "never happened: it serves the reading")]
async fn known_issue_a_reading_without_reports_is_served_without_a_quorums_word() {
    let (_rig, relay, (epoch, outcome)) = after_a_reading_has_waited_for_its_reports().await;
    let is_served = async || relay.archive.outcome(epoch) == Some(outcome);
    eventually("it serves the reading", is_served).await;
}

/// As in a rebuild, where the last voucher names too few of the stations to prove a bound.
#[tokio::test]
async fn a_question_for_newcomers_reports_waits_for_their_voucher() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    let (epoch, leaver) = (rig.group.now() - 1, rig.rosters.charter().stations[0].clone());
    let incoming = Member { name: "new".into(), key: identity(77).key(), ..Member::clone(&leaver) };
    rig.amend(epoch, Change::SwapStation { outgoing: leaver.key, incoming });
    rig.start(0..1);
    let witness = &rig.witnesses[0];
    let all = [2..=15, 77..=77].map(|stations| reports(&rig, epoch, stations, 1000)).concat();
    witness.archive.publish_reports(epoch, &all);
    witness.record(&[rig.group.reading_of(epoch, 1000)]);
    witness.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    let relay = rig.relay();
    until_holding(&relay, epoch, 15).await;
    relay.until_holding(rig.group.reading_of(epoch, 1000)).await;
    eventually("the old voucher arrives", async || relay.archive.voucher().is_some()).await;

    let signed = rig.group.vouch_for(rig.rosters.newest());
    let vouch = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        relay.archive.publish_voucher(signed);
    };
    let (json, ()) = tokio::join!(served(&relay, epoch), vouch);
    assert_eq!(json.map(|it| (it.reports.len(), it.outcome.bound_mm)), Some((15, Some(0))));
}

/// Its heir has left again by the next voucher, and the last one names too few of the reports' authors.
#[tokio::test]
async fn the_reports_of_a_roster_are_proved_by_a_voucher_that_is_signed_after_a_later_one() {
    let mut rig = Rig::of(Group::on(Schedule { period_ms: 250, phase_ms: 0 }), 60, 5);
    // The relay asks for an epoch of this age only once.
    let epoch = rig.first_epoch + 2;
    for (from_epoch, number) in [(epoch, 77), (epoch + 1, 78)] {
        let leaver = rig.rosters.newest().stations[0].clone();
        let (name, key) = (format!("n{number}"), identity(number).key());
        let incoming = Member { name, key, ..Member::clone(&leaver) };
        rig.amend(from_epoch, Change::SwapStation { outgoing: leaver.key, incoming });
    }
    rig.start(0..5);
    let witness = &rig.witnesses[0];
    let all = [2..=15, 77..=77].map(|stations| reports(&rig, epoch, stations, 1000)).concat();
    spare(&rig, epoch, &all);
    witness.record(&[rig.group.reading_of(epoch, 1000)]);
    let relay = rig.relay();
    until_holding(&relay, epoch, 15).await;
    relay.until_holding(rig.group.reading_of(epoch, 1000)).await;
    relay.archive.keep_voucher(rig.group.vouch_for(rig.rosters.charter())).unwrap();
    relay.archive.publish_voucher(rig.group.vouch_for(rig.rosters.newest()));
    let raw = format!("/v1/reaches/r07/reports?from={epoch}&to={epoch}&raw=yes");
    let held: Vec<ReportsJson> = client().get_json(&relay.http, &raw).await.unwrap();
    assert_eq!(held[0].reports.len(), 15);
    assert!(served(&relay, epoch).await.is_none(), "nothing proves the heir's report");

    witness.archive.publish_earlier_voucher(rig.group.vouch_for(rig.rosters.at(epoch)));
    witness.archive.save_spare_reports().unwrap();
    eventually("they are proved", async || served(&relay, epoch).await.is_some()).await;
    let json = served(&relay, epoch).await.unwrap();
    assert_eq!((json.reports.len(), json.outcome.bound_mm), (15, Some(0)));
}

#[tokio::test]
async fn a_bracket_that_a_lying_witness_has_left_wide_is_narrowed_by_an_honest_one() {
    let mut rig = Rig::of(Group::unhurried(), 3, 5);
    let epoch = rig.first_epoch;
    let told = [reports(&rig, epoch, 1..=14, 9000), reports(&rig, epoch, 15..=16, 1000)].concat();
    rig.start(0..1);
    rig.witnesses[0].archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    rig.witnesses[0].archive.publish_reports(epoch, &told);
    rig.witnesses[0]
        .record(&[rig.group.reading_of(epoch, 1000), rig.group.reading_of(epoch + 2, 1000)]);
    let relay = rig.relay();
    until_holding(&relay, epoch, 16).await;
    relay.until_holding(rig.group.reading_of(epoch + 2, 1000)).await;
    eventually("the voucher", async || relay.archive.voucher_at(epoch).is_some()).await;
    relay.archive.save_reports().unwrap();
    // Now nothing shows that these reports are one witness's word, as nothing does of those from a stream.
    drop(relay);

    rig.witnesses[1].archive.publish_reports(epoch, &reports(&rig, epoch, 15..=30, 1000));
    rig.start(1..2);
    let relay = rig.relay();
    until_holding(&relay, epoch, 30).await;
    assert_eq!(relay.archive.bracket(epoch).unwrap().high_mm(), 1000);
}
