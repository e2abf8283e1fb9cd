//! An export proves its datums, and an audit refuses any others.

use basin_api::wire::Encoded;
use basin_protocol::roster::{Calibration, Change, Table};
use basin_reading::Epoch;
use basin_relay::audit::datums::{Part, Proved};
use basin_relay::audit::{AuditError, Extent, Flaw, audit};
use basin_relay::export::{Export, ExportError};
use serde_json::{Value, json};

use crate::panel::Word;
use crate::rig::*;

const EPOCHS: u64 = 150;
/// From the first epoch.
const CHANGES: [(u64, &str); 2] = [(40, "NGVD29"), (100, "NAVD88")];

/// The server has the voucher of this generation, and so many of five witnesses answer it.
async fn exported(vouched: u64, answering: usize) -> (Rig, Vec<Value>) {
    exported_before(0, 0..Epoch::MAX, vouched, answering).await
}

/// So many further orders follow the changes. The export is of these epochs, counted from the first.
async fn exported_before(
    orders: u64,
    asked: std::ops::Range<Epoch>,
    vouched: u64,
    answering: usize,
) -> (Rig, Vec<Value>) {
    let mut rig = Rig::of(Group::unhurried(), EPOCHS, 5);
    let first = rig.first_epoch;
    for (after, name) in CHANGES {
        let table = |it| (identity(it).key(), Table::try_from(vec![(0, 5), (1, 6)]).ok());
        let (datum, tables) = (name.to_owned().try_into().ok(), (1..=30).map(table).collect());
        rig.amend(first + after, Calibration { datum, tables, ..Calibration::default() }.into());
    }
    for order in 0..orders {
        rig.amend(first + EPOCHS + order, Change::Settings(rig.rosters.charter().settings));
    }
    rig.start(0..1);
    let server = &rig.witnesses[0];
    server.hold(&rig.group.history(first..first + EPOCHS, &[first + 50]));
    server.archive.publish_voucher(rig.group.vouch_for(rig.rosters.get(vouched).unwrap()));
    let word = Word { generation: 2, ..Word::default() };
    rig.hear_the_others(0).say::<5>(std::array::from_fn(|it| (it < answering).then_some(word)));
    let lines = exported_from(&rig, asked, vouched).await;
    (rig, lines)
}

async fn exported_from(rig: &Rig, asked: std::ops::Range<Epoch>, vouched: u64) -> Vec<Value> {
    let export = Export {
        reach: REACH,
        schedule: rig.group.schedule,
        key: rig.group.key(),
        servers: vec![rig.witnesses[0].member.http.clone()],
        roster: None,
        closed_from: None,
        rosters: None,
    };
    let (first, mut text) = (rig.first_epoch, Vec::new());
    let asked = first + asked.start..first.saturating_add(asked.end);
    match export.write_pages_of(asked, &mut text, |_, _| {}).await {
        Err(ExportError::UnprovedDatums) if vouched < 2 => {}
        written => assert!(written.is_ok() && vouched >= 2, "{written:?}"),
    }
    let lines = serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap);
    lines.collect()
}

fn verdict(rig: &Rig, extent: Extent, lines: &[Value]) -> Result<Proved, AuditError> {
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    audit(&rig.group.key(), extent, text.as_bytes()).map(|it| it.datums_proved)
}

fn renamed(lines: &[Value], epochs: std::ops::Range<Epoch>, datum: Option<&str>) -> Vec<Value> {
    let mut lines = lines.to_vec();
    let is_among = |it: &&mut Value| it["epoch"].as_u64().is_some_and(|it| epochs.contains(&it));
    let readings = lines.iter_mut().filter(is_among).filter(|it| it["status"] == "signed");
    readings.for_each(|it| it["datum"] = json!(datum));
    lines
}

fn with_parts(lines: &[Value], doctor: impl Fn(&mut Part)) -> Vec<Value> {
    let mut lines = lines.to_vec();
    for field in lines.iter_mut().filter_map(|it| it.get_mut(Part::FIELD)) {
        let Encoded(json) = serde_json::from_value(field.take()).unwrap();
        let mut part = serde_json::from_slice(&json).unwrap();
        doctor(&mut part);
        *field = json!(part.encode());
    }
    lines
}

#[tokio::test]
async fn no_reading_of_an_export_can_be_put_on_another_datum() {
    let (rig, lines) = exported(2, 5).await;
    assert_eq!(verdict(&rig, Extent::Whole, &lines).unwrap(), Proved::All);
    for (from, to, datum) in [
        (0, EPOCHS, None),
        (0, EPOCHS, Some("NAVD88")),
        (39, 40, Some("NGVD29")),
        (40, 41, None),
        (99, 100, Some("NAVD88")),
        (100, EPOCHS, Some("NGVD29")),
        (EPOCHS - 1, EPOCHS, Some("NAP")),
    ] {
        let lines = renamed(&lines, rig.first_epoch + from..rig.first_epoch + to, datum);
        for extent in [Extent::Whole, Extent::Part] {
            let error = verdict(&rig, extent, &lines).unwrap_err();
            assert!(matches!(error, AuditError::FalseDatum(_)), "{from}: {error}");
        }
    }
}

#[tokio::test]
async fn exports_that_are_joined_are_each_judged_by_their_own_proof() {
    let (rig, _) = exported(2, 5).await;
    let pieces = [exported_from(&rig, 0..1, 2).await, exported_from(&rig, 72..EPOCHS, 2).await];
    let (first, lines) = (rig.first_epoch, pieces.concat());
    assert_eq!(verdict(&rig, Extent::Whole, &lines).unwrap(), Proved::All);
    for epoch in [first + 41, first + 71, first + 72, first + 101] {
        let lines = renamed(&lines, epoch..epoch + 1, Some("NAP"));
        let error = verdict(&rig, Extent::Whole, &lines).unwrap_err();
        assert!(matches!(error, AuditError::FalseDatum(it) if it == epoch), "{error}");
    }
    let unconfirmed = [pieces[0].clone(), with_parts(&pieces[1], |it| it.present.clear())].concat();
    assert_eq!(verdict(&rig, Extent::Whole, &unconfirmed).unwrap(), Proved::Through(first + 100));
}

#[tokio::test]
async fn a_proof_of_datums_can_be_neither_changed_nor_shortened() {
    let (rig, lines) = exported(2, 5).await;
    let judged =
        |doctor: &dyn Fn(&mut Part)| verdict(&rig, Extent::Whole, &with_parts(&lines, doctor));
    let is_forged = |it| matches!(it, Err(AuditError::Line(_, Flaw::ForgedDatumProof)));
    for (_, name) in CHANGES {
        let rename = |it: &mut String| *it = it.replace(name, "NAP");
        assert!(is_forged(judged(&|it| it.rosters.iter_mut().for_each(rename))));
        assert!(is_forged(judged(&|it| it.rosters.retain(|it| !it.contains(name)))));
    }
    let forged = rig.group.impostor().vouch_for(rig.rosters.newest());
    assert!(is_forged(judged(&|it| it.voucher.iter_mut().for_each(|it| *it = (&*forged).into()))));
    let is_unproved = |it| matches!(it, Err(AuditError::UnprovedDatum(_)));
    assert!(is_unproved(judged(&|it| it.rosters.retain(|it| it.contains("datum")))));
    assert!(is_unproved(judged(&|it| it.voucher = None)));
    let repeat = |it: &mut Part| {
        it.present = it.present.first().cloned().into_iter().cycle().take(5).collect()
    };
    assert_eq!(judged(&repeat).unwrap(), Proved::Through(rig.first_epoch + 100));
    assert_eq!(verdict(&rig, Extent::Part, &lines[..73]).unwrap(), Proved::Nothing);
}

#[tokio::test]
async fn an_export_without_the_witnesses_word_says_how_far_its_datums_are_proved() {
    let ((rig, lines), (behind, hidden)) = tokio::join!(exported(2, 2), exported(1, 5));
    let through = |rig: &Rig, after| Proved::Through(rig.first_epoch + after);
    assert_eq!(verdict(&rig, Extent::Whole, &lines).unwrap(), through(&rig, 100));
    let hidden = renamed(&hidden, behind.first_epoch + 100..Epoch::MAX, Some("NGVD29"));
    assert_eq!(verdict(&behind, Extent::Whole, &hidden).unwrap(), through(&behind, 40));
}

#[tokio::test]
async fn an_export_with_an_old_voucher_fails_and_its_later_datum_is_unproved_and_not_false() {
    let (rig, lines) = exported(1, 5).await;
    let (vouched, changed) = (rig.first_epoch + 40, rig.first_epoch + 100);
    let error = verdict(&rig, Extent::Whole, &lines).unwrap_err();
    assert!(matches!(error, AuditError::UnprovedDatum(it) if it == changed), "{error}");
    assert_eq!(verdict(&rig, Extent::Part, &lines).unwrap(), Proved::Through(vouched));
    let lines = renamed(&lines, vouched..changed, Some("NAVD88"));
    let error = verdict(&rig, Extent::Part, &lines).unwrap_err();
    assert!(matches!(error, AuditError::FalseDatum(it) if it == vouched), "{error}");
}

#[tokio::test]
async fn a_short_export_passes_the_audit_though_many_rosters_follow_it() {
    const ORDERS: u64 = 300;
    let (rig, lines) = exported_before(ORDERS, EPOCHS - 1..EPOCHS, 2 + ORDERS, 5).await;
    assert_eq!(verdict(&rig, Extent::Part, &lines).unwrap(), Proved::All);
}
