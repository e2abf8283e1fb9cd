//! Reports outlast the replacement of a witness or a relay, and a power cut at all of them.

use basin_api::wire::LateCursor;
use basin_archive::{Archive, Finding};
use basin_protocol::roster::{Calibration, Table};
use basin_reading::{Epoch, Report, Schedule, SignedReport};
use basin_relay::Relay;
use basin_relay::spares::Copying;

use crate::kept_reports::{is_signed_for, peer_with, spare};
use crate::reports::{reports, until_holding};
use crate::rig::{Group, Rig, client, eventually, identity};

fn with_two_weeks() -> Rig {
    Rig::of(Group::on(Schedule { period_ms: 60_000, phase_ms: 0 }), 14 * 1440, 5)
}

fn late_log(witness: &Archive) -> Vec<(Epoch, String)> {
    let (mut all, mut cursor) = (Vec::new(), LateCursor::default());
    while let Some(answer) = witness.late_reports(cursor).unwrap().filter(|it| it.next != cursor) {
        all.extend(answer.reports.into_iter().map(|it| (it.epoch, it.report.station)));
        cursor = answer.next;
    }
    all
}

#[tokio::test]
async fn late_reports_that_only_a_leaving_witness_has_reach_a_relay_through_its_successor() {
    let mut rig = with_two_weeks();
    let crest = rig.first_epoch + 1;
    rig.witnesses.iter().for_each(|it| it.archive.keep_spare_reports(30));
    rig.start(0..2);
    let [leaver, successor] = [0, 1].map(|it| rig.witnesses[it].archive.clone());
    let forged = reports(&rig, crest + 1, 4..=4, 9000);
    let late = [reports(&rig, crest, 1..=3, 7000), forged].concat();
    rig.witnesses[..2].iter().for_each(|it| it.record(&[rig.group.reading(rig.group.now())]));
    leaver.take_late_reports(late.into_iter().map(|it| (crest, it)).collect());
    leaver.save_spare_reports().unwrap();

    for _start in 0..2 {
        let (copying, address) = (Copying::new(successor.clone()), &rig.witnesses[0].member.http);
        copying.take_from(&client(), &rig.rosters, address).await.unwrap();
        assert_eq!(late_log(&successor), ["n1", "n2", "n3"].map(|it| (crest, it.to_owned())));
    }
    rig.witnesses[0].fall_silent();
    until_holding(&rig.relay(), crest, 3).await;
}

#[tokio::test]
async fn a_crowded_relay_that_loses_power_has_the_reports_of_each_reading_that_it_served() {
    let mut rig = Rig::of(Group::unhurried(), 0, 5);
    rig.start(0..1);
    let (relay, epoch, witness) = (rig.relay(), rig.first_epoch, &rig.witnesses[0]);
    relay.until_keyed().await;
    relay.archive.share_the_disk_among(1000);
    // The reach has had its turn.
    relay.archive.publish_reports(epoch, &[]);
    relay.archive.save_reports_in_turn().unwrap();
    witness.archive.publish_reports(epoch, &reports(&rig, epoch, 1..=30, 1000));
    until_holding(&relay, epoch, 30).await;
    witness.record(&[rig.group.reading_of(epoch, 1000)]);
    relay.until_holding(rig.group.reading_of(epoch, 1000)).await;
    assert_eq!(relay.archive.saved_reports(epoch).unwrap(), []);

    drop(relay);
    let restarted = Relay::open(&rig.config).unwrap().archives().remove(0);
    assert_eq!(restarted.saved_reports(epoch).unwrap(), reports(&rig, epoch, 1..=30, 1000));
}

#[tokio::test]
async fn a_reading_that_fills_a_gap_comes_with_its_reports() {
    let mut rig = Rig::of(Group::unhurried(), 6, 5);
    let (gap, last) = (rig.first_epoch, rig.first_epoch + 5);
    let witness = &rig.witnesses[0].archive.clone();
    witness.record(&rig.group.readings(gap + 1..=last)).unwrap();
    witness.publish_reports(gap + 1, &reports(&rig, gap + 1, 1..=30, 1000));
    rig.start(0..1);
    let relay = rig.relay();
    // Its search for reports has passed the gap, and rests.
    until_holding(&relay, gap + 1, 30).await;
    witness.publish_reports(gap, &reports(&rig, gap, 1..=30, 1000));
    witness.record(&[rig.group.reading_of(gap, 1000)]).unwrap();
    relay.until_holding(rig.group.reading_of(gap, 1000)).await;
    let is_saved = async || relay.archive.saved_reports(gap).unwrap().len() == 30;
    eventually("its reports are saved", is_saved).await;
}

#[tokio::test]
async fn old_reports_of_a_calibration_that_a_relay_learns_late_are_copied_before_its_receipt() {
    let mut rig = with_two_weeks();
    let epoch = rig.first_epoch + 2;
    rig.start(0..2);
    let tables = [(identity(1).key(), Table::try_from(vec![(0, 40), (1, 41)]).ok())].into();
    rig.amend(epoch, Calibration { tables, ..Calibration::default() }.into());
    let (witness, roster) = (&rig.witnesses[0], rig.rosters.newest());
    witness.archive.publish_roster(roster.shared(), Some("garbled".into()));
    let (charter, scale, level_mm) = (roster.charter_scope.0, roster.annex.scale, 7000);
    let text = Report { charter, epoch, level_mm, scale }.message();
    let signed = (1..=30).map(identity).map(|it| SignedReport {
        station: it.key(),
        level_mm,
        signature: it.sign(text.as_bytes()),
    });
    spare(&rig, epoch, &Vec::from_iter(signed));
    spare(&rig, epoch - 1, &reports(&rig, epoch - 1, 1..=30, 1000));
    witness.record(&[rig.group.reading(rig.group.now())]);
    let relay = rig.relay();
    until_holding(&relay, epoch - 1, 30).await;
    assert!(relay.archive.reports(epoch).is_empty() && !is_signed_for(&rig, &relay, epoch).await);

    rig.witnesses[1].learn(&rig.rosters);
    eventually("it signs", async || is_signed_for(&rig, &relay, epoch).await).await;
    assert_eq!(relay.archive.reports(epoch).len(), 30);
}

#[tokio::test]
async fn a_relay_gets_old_reports_back_from_one_that_only_the_witnesses_name() {
    let mut rig = with_two_weeks();
    let [crest, other] = [1, 721].map(|it| rig.first_epoch + it);
    let [new, stranger] = [crest, other].map(|epoch| {
        let peer = peer_with(&mut rig, &[epoch]);
        peer.archive.report_files().unwrap().note(Finding::Flood, epoch).unwrap();
        rig.config.data_dir.push("nested");
        peer
    });
    rig.config.peers.clear();
    rig.start(0..5);
    for (seat, witness) in rig.witnesses.iter().enumerate() {
        let named = if seat < 3 { &new } else { &stranger };
        witness.archive.keep_spare_reports(30);
        witness.archive.set_keepers([named.member.http.clone()].into());
        witness.record(&[rig.group.reading(rig.group.now())]);
    }
    let relay = rig.relay();
    until_holding(&relay, crest, 30).await;
    assert_eq!(relay.archive.reports(other), [], "two liars choose whom it asks");
}

/// A thousand new reports in an hour renew a removal's wait for a witness that has not given everything (R4).
#[tokio::test]
#[should_panic(expected = "liars renew the wait")]
async fn known_issue_two_lying_stations_and_a_witness_cannot_renew_the_wait_for_copying() {
    let mut rig = with_two_weeks();
    rig.witnesses.iter().for_each(|it| it.archive.keep_spare_reports(30));
    rig.start(0..2);
    rig.witnesses[..2].iter().for_each(|it| it.record(&[rig.group.reading(rig.group.now())]));
    let (liar, copying) = (&rig.witnesses[0], Copying::new(rig.witnesses[1].archive.clone()));
    let mut renewals = 0;
    for first in [1, 501].map(|it| rig.first_epoch + it) {
        let invent =
            |epoch| reports(&rig, epoch, 1..=2, 1000).into_iter().map(move |it| (epoch, it));
        let (invented, before) =
            (Vec::from_iter((first..first + 500).flat_map(invent)), copying.gains());
        liar.archive.adopt_late_reports(&invented).unwrap();
        copying.take_from(&client(), &rig.rosters, &liar.member.http).await.unwrap();
        renewals += (copying.gains() - before) / 1000;
    }
    assert!(renewals < 2, "liars renew the wait");
}
