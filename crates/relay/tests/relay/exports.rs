//! Exporting a history from servers that may lie.

use std::sync::Arc;

use basin_api::wire::OutcomeJson;
use basin_reading::{Epoch, Outcome, Roster};
use basin_relay::audit::{Extent, audit};
use basin_relay::export::{Export, ExportError};
use serde_json::{Value, json};

use crate::history::{lines_of, page_line, undecided_history, verdict_on};
use crate::rig::{Group, History, Node, REACH, Rig, babbler, client};

async fn export(group: &Group, servers: &[Node]) -> (Result<(), ExportError>, Vec<Value>) {
    export_under(None, group, servers).await
}

async fn export_under(
    roster: Option<Arc<Roster>>,
    group: &Group,
    servers: &[Node],
) -> (Result<(), ExportError>, Vec<Value>) {
    let servers = servers.iter().map(|server| server.member.http.clone()).collect();
    let export = Export {
        reach: REACH,
        schedule: group.schedule,
        key: group.key(),
        servers,
        roster,
        closed_from: None,
        rosters: None,
    };
    let mut text = Vec::new();
    let result = export.write_to(&mut text).await;
    (result, serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect())
}

#[tokio::test]
async fn an_export_pieces_the_true_history_together_past_all_kinds_of_liar() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 2000, group.now());
    let history = group.history(first..now, &[first + 5, first + 1500, now - 2]);
    // The first two would cut the history short, and lengthen it.
    let claims = [first + 72, first - 72, first, first, first, first, first, first];
    let mut servers: Vec<_> = (1..).zip(claims).map(|(n, it)| Node::keyed(n, &group, it)).collect();
    servers[0].archive.record_page(&history.pages[1]).unwrap();
    servers[1].hold(&group.impostor().history(first - 72..now, &[first]));
    servers[2].record(&Vec::from_iter((first..now).map(|epoch| (epoch, Outcome::Missed))));
    servers[3].serve_instead(babbler("[", 10_000));
    servers[4].fall_silent();
    servers[5].record(&history.outcomes[..1200]);
    servers[6].record(&history.outcomes[1200..]);
    history.pages.iter().for_each(|signed| servers[7].archive.record_page(signed).unwrap());

    let (result, lines) = export(&group, &servers).await;
    result.unwrap();
    assert_eq!(lines, lines_of(&group, &history));
    assert_eq!(verdict_on(&lines).unwrap().covered, first..=first + 27 * 72 - 1);
}

#[tokio::test]
async fn an_export_between_dates_has_the_whole_pages_that_cover_them() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 2000, group.now());
    let (history, server) =
        (group.history(first..now, &[first + 99]), Node::keyed(1, &group, first));
    server.hold(&history);
    let export = || {
        let servers = vec![server.member.http.clone()];
        Export {
            reach: REACH,
            schedule: group.schedule,
            key: group.key(),
            servers,
            roster: None,
            closed_from: None,
            rosters: None,
        }
    };
    let (mut text, mut done) = (Vec::new(), Vec::new());
    let progress = |next, _: &_| done.push(next - first);
    export().write_pages_of(first + 100..first + 1100, &mut text, progress).await.unwrap();
    let report = audit(&group.key(), Extent::Part, &text[..]).unwrap();
    assert_eq!((report.covered, report.uncovered), (first + 72..=first + 16 * 72 - 1, None));
    assert_eq!(done, [14 * 72, 16 * 72]);
    let before = export().write_pages_of(0..first, &mut text, |_, _| {}).await;
    assert!(matches!(before, Err(ExportError::NoSuchDates)));
}

#[tokio::test]
async fn an_export_with_a_hole_writes_the_rest_and_fails() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 150, group.now());
    for lacks_page in [false, true] {
        let (mut history, server) = (group.history(first..now, &[]), Node::keyed(1, &group, first));
        let mut expected = lines_of(&group, &history);
        if lacks_page {
            history.pages.remove(0);
            expected.remove(72);
        } else {
            history.outcomes[9].1 = Outcome::Missed;
            expected[9] = json!(OutcomeJson::new(REACH, group.schedule, first + 9, None));
        }
        server.hold(&history);
        let (result, lines) = export(&group, &[server]).await;
        assert!(matches!(result, Err(ExportError::Incomplete(epoch)) if epoch == first));
        assert_eq!(lines, expected);
    }
    let stranger = Node::keyed(1, &group.impostor(), first);
    assert!(matches!(export(&group, &[stranger]).await.0, Err(ExportError::NoServer(_))));
}

#[tokio::test]
async fn an_export_waits_for_a_page_that_is_due() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 144, group.now());
    let (history, servers) = (group.history(first..now, &[]), [Node::keyed(1, &group, first)]);
    servers[0].record(&history.outcomes);
    servers[0].archive.record_page(&history.pages[0]).unwrap();
    let sign_late = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        servers[0].archive.record_page(&history.pages[1]).unwrap();
    };
    let ((result, lines), ()) = tokio::join!(export(&group, &servers), sign_late);
    result.unwrap();
    assert_eq!(verdict_on(&lines).unwrap().uncovered, None);
}

#[tokio::test]
async fn h1_an_export_asks_again_for_a_page_that_its_server_has_fetched_meanwhile() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 150, group.now());
    let (history, mut server) = (group.history(first..now, &[]), Node::keyed(1, &group, first));
    server.record(&history.outcomes[72..]);
    server.archive.record_page(&history.pages[1]).unwrap();
    let (archive, outcomes, page) =
        (server.archive.clone(), history.outcomes[..72].to_vec(), history.pages[0].clone());
    let owner = move |_, _| {
        let (archive, outcomes, page) = (archive.clone(), outcomes.clone(), page.clone());
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_millis(100));
            archive.record_page(&page).ok();
            archive.record(&outcomes).ok();
        });
    };
    server.serve_with(basin_server::Limits::node(1), |it| it.on_request(owner));
    let (result, lines) = export(&group, &[server]).await;
    result.unwrap();
    assert_eq!(lines, lines_of(&group, &history));
}

#[tokio::test]
async fn an_export_from_a_server_that_has_not_caught_up_fails() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 300, group.now());
    let servers = [Node::keyed(1, &group, first)];
    servers[0].hold(&group.history(first..first + 80, &[]));
    let (result, lines) = export(&group, &servers).await;
    assert!(result.is_err_and(|it| it.to_string().contains(&(first + 80).to_string())));
    assert_eq!(lines.len(), 301, "it writes what it has, from {first} to {now}");
}

#[tokio::test]
async fn and_so_does_one_from_a_healthy_server_that_has_been_cut_off_since() {
    let group = Group::unhurried();
    let servers = [Node::keyed(1, &group, group.now())];
    servers[0].catch_up();
    assert!(servers[0].archive.is_healthy());
    // It was whole once, and has heard nothing of the last 120 epochs.
    let (first, proof) = (group.now() - 200, "proof".into());
    servers[0].archive.publish_key(basin_archive::Keyed {
        key: group.key(),
        first_epoch: first,
        proof,
    });
    servers[0].hold(&group.history(first..first + 80, &[]));
    assert!(servers[0].archive.is_healthy());
    let (result, _) = export(&group, &servers).await;
    assert!(matches!(result, Err(ExportError::Behind(epoch)) if epoch == first + 80), "{result:?}");
}

/// From one server that holds it all.
async fn assert_exported_whole(group: &Group, first: Epoch, history: &History) {
    let servers = [Node::keyed(1, group, first)];
    servers[0].hold(history);
    servers[0].catch_up();
    let (result, lines) = export(group, &servers).await;
    result.unwrap();
    assert!(lines == lines_of(group, history), "it has {} lines", lines.len());
}

#[tokio::test]
async fn an_export_goes_on_to_the_newest_reading_though_its_clock_is_behind() {
    let group = Group::unhurried();
    for first in [group.now() - 75, group.now() + 600] {
        let history = group.history(first..first + 160, &[first + 100]);
        assert_exported_whole(&group, first, &history).await;
    }
}

#[tokio::test]
async fn an_export_waits_for_the_pages_of_a_long_outage() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 1500, group.now());
    let history = group.history(first..now, &Vec::from_iter(first..now - 2));
    let servers = [Node::keyed(1, &group, first)];
    servers[0].record(&history.outcomes);
    servers[0].catch_up();
    let sign_late = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        history.pages.iter().for_each(|signed| servers[0].archive.record_page(signed).unwrap());
    };
    let ((result, lines), ()) = tokio::join!(export(&group, &servers), sign_late);
    result.unwrap();
    assert_eq!(lines, lines_of(&group, &history));
}

#[tokio::test]
async fn an_export_in_an_outage_says_unknown_and_succeeds_if_the_silent_could_not_have_signed() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..2);
    let (group, first) = (&rig.group, rig.group.now() - 200);
    for Node { archive, .. } in &rig.witnesses[..2] {
        assert!(archive.is_healthy());
        let proof = "proof".into();
        archive.publish_key(basin_archive::Keyed { key: group.key(), first_epoch: first, proof });
    }
    rig.witnesses[..2].iter().for_each(|it| it.hold(&group.history(first..first + 80, &[])));
    let roster = Some(rig.rosters.newest().shared());
    let (result, lines) = export_under(roster.clone(), group, &rig.witnesses[..2]).await;
    result.unwrap();
    assert_eq!(lines.iter().filter(|line| line["status"] == "unknown").count(), 120);
    let (result, _) = export_under(roster, group, &rig.witnesses[..1]).await;
    assert!(matches!(result, Err(ExportError::Behind(epoch)) if epoch == first + 80), "{result:?}");
}

/// The second witness is lost after the first questions.
#[tokio::test]
async fn a_healthy_member_excuses_no_unknown_in_a_stretch_that_it_has_not_answered_for() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..1);
    let (group, first, proof) = (&rig.group, rig.group.now() - 200, "proof".into());
    let keyed = basin_archive::Keyed { key: group.key(), first_epoch: first, proof };
    rig.witnesses[0].archive.publish_key(keyed);
    let mut small_answers = axum::Router::new();
    for path in ["/v1/reaches", "/v1/reaches/r07/status"] {
        let answer: Value = client().get_json(&rig.witnesses[0].member.http, path).await.unwrap();
        assert_ne!(answer["caught_up"], false);
        small_answers = small_answers.route(path, axum::routing::get(axum::Json(answer)));
    }
    rig.witnesses[1].serve_instead(small_answers);
    rig.witnesses[0].hold(&group.history(first..first + 80, &[]));
    let roster = Some(rig.rosters.newest().shared());
    let (result, _) = export_under(roster, group, &rig.witnesses[..2]).await;
    assert!(matches!(result, Err(ExportError::Behind(epoch)) if epoch == first + 80), "{result:?}");
}

/// The first witness is cut off. The second shows one true thing, and gives nothing for any range.
#[tokio::test]
async fn no_members_word_excuses_the_lack_of_a_page_that_the_export_has_seen_to_be_due() {
    let export_beside = async |leaf: &str| {
        let mut rig = Rig::new(Group::unhurried(), 0);
        rig.start(0..1);
        let (group, first, proof) = (&rig.group, rig.group.now() - 200, "proof".into());
        let keyed = basin_archive::Keyed { key: group.key(), first_epoch: first, proof };
        rig.witnesses[0].archive.publish_key(keyed);
        let shown = match leaf {
            "latest" => json!(group.json(group.reading(first + 150))),
            _ => page_line(&group.history(first..first + 144, &[]).pages[1]),
        };
        let answer = |it: Value| axum::routing::get(axum::Json(it));
        let mut liar = axum::Router::new().route(&format!("/v1/reaches/r07/{leaf}"), answer(shown));
        for path in ["/v1/reaches", "/v1/reaches/r07/status"] {
            let said = client().get_json(&rig.witnesses[0].member.http, path).await.unwrap();
            liar = liar.route(path, answer(said));
        }
        rig.witnesses[1].serve_instead(liar.fallback(answer(json!([]))));
        rig.witnesses[0].hold(&group.history(first..first + 80, &[]));
        let roster = Some(rig.rosters.newest().shared());
        let (result, _) = export_under(roster, group, &rig.witnesses[..2]).await;
        let is_refused = matches!(result, Err(ExportError::Incomplete(it)) if it == first + 72);
        assert!(is_refused, "{leaf}: {result:?}");
    };
    tokio::join!(export_beside("latest"), export_beside("pages/latest"));
}

#[tokio::test]
async fn an_export_goes_on_through_missed_epochs_though_its_clock_is_behind() {
    let group = Group::unhurried();
    // In the second, the page ends with the last of them.
    for (first, epochs) in [(group.now() - 10, 160), (group.now() + 1100, 144)] {
        let history = group.history(first..first + epochs, &Vec::from_iter(first + 5..first + 160));
        assert_exported_whole(&group, first, &history).await;
    }
}

#[tokio::test]
async fn k8_an_export_is_whole_without_an_undecided_epoch_and_takes_no_servers_word_for_it() {
    let group = Group::unhurried();
    let first = group.now() - 73;
    for outcome in [None, Some(Outcome::Missed), Some(group.reading(first + 9).1)] {
        let (mut history, server) =
            (undecided_history(&group, first, 9), Node::keyed(1, &group, first));
        history.outcomes.splice(9..10, outcome.map(|it| (first + 9, it)));
        server.hold(&history);
        assert_eq!(server.archive.newest_owed(first..=first + 72), None);
        let (result, lines) = export(&group, &[server]).await;
        result.unwrap();
        let proved = outcome.filter(|it| it.level_mm().is_some());
        let line = OutcomeJson::new(REACH, group.schedule, first + 9, proved);
        assert_eq!(lines[9], json!(OutcomeJson { undecided: proved.is_none(), ..line }));
        assert_eq!(verdict_on(&lines).unwrap().undecided, [first + 9]);
    }
}

#[tokio::test]
async fn an_export_that_reads_ahead_leaves_each_server_where_it_begins_to_forge() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 12_000, group.now());
    let history = group.history(first..now, &[]);
    let servers = [1, 2].map(|it| Node::keyed(it, &group, first));
    for (server, forged) in servers.iter().zip([[4000, 11_000], [3000, 8000]]) {
        server.record(&group.impostor().readings(forged.into_iter().map(|it| first + it)));
        server.hold(&history);
    }
    let (result, lines) = export(&group, &servers).await;
    result.unwrap();
    assert!(lines == lines_of(&group, &history));
}
