//! A server that cannot know says so.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use basin_api::wire::{ErrorJson, OutcomeJson, RosterJson};
use basin_archive::{Status, now_ms};
use basin_protocol::roster::Change;
use basin_reading::{Outcome, Page, Schedule};
use basin_server::Limits;
use tokio::time::timeout;

use crate::api::get;
use crate::panel::Word;
use crate::rig::{Group, Node, Rig, RunningRelay, client, eventually};

pub async fn status_at(relay: &RunningRelay, leaf: &str) -> u16 {
    client().get(&relay.http, &format!("/v1/reaches/r07/{leaf}")).await.unwrap().status
}

/// Its epoch began so long ago.
pub fn group_at(period_ms: u64, since_tick_ms: u64) -> Group {
    Group::on(Schedule { period_ms, phase_ms: (now_ms() - since_tick_ms) % period_ms })
}

#[tokio::test]
async fn without_the_first_epoch_a_server_that_the_witnesses_answer_denies_no_open_epoch() {
    let group = Group::unhurried();
    let (mut node, now) = (Node::new(1, group.schedule), group.now());
    node.serve();
    node.archive.publish_status(Status { is_outside: true, ..Status::default() });
    node.meet_witnesses();
    let up_to = |last| format!("epochs?from={now}&to={last}");
    for path in [format!("epochs/{now}"), up_to(now), up_to(now + 2)] {
        assert_eq!(get(&node, &path).await.status, 503, "{path}");
    }
    assert_eq!(get(&node, &format!("epochs/{}", now + 2)).await.status, 404);
}

#[tokio::test]
async fn without_the_first_epoch_a_server_gives_what_it_holds_and_denies_or_promises_nothing() {
    let group = Group::unhurried();
    let (mut node, now) = (Node::new(1, group.schedule), group.now());
    node.serve();
    node.record(&[group.reading(now - 3)]);
    let span = |from, to| format!("?from={from}&to={to}");
    for path in [
        format!("epochs/{}", now - 2),
        format!("epochs/{now}"),
        format!("epochs{}", span(now - 3, now - 2)),
        format!("epochs{}", span(now, now)),
        format!("pages{}", span(0, now)),
    ] {
        let answer = get(&node, &path).await;
        assert_eq!(answer.status, 503, "{path}");
        assert_eq!(answer.headers["cache-control"], "no-store");
        assert!(answer.json::<ErrorJson>().is_ok(), "{path}");
    }
    let held = group.json(group.reading(now - 3));
    assert_eq!(get(&node, &format!("epochs/{}", now - 3)).await.json().ok(), Some(held));
    let range = get(&node, &format!("epochs{}", span(now - 3, now - 3))).await;
    assert_eq!(range.json().ok(), Some([held]));
    assert_eq!(get(&node, &format!("epochs/{}", now + 1)).await.status, 503);

    node.archive.expect_key(now - 3);
    assert_eq!(get(&node, &format!("epochs/{}", now - 4)).await.status, 404);
    let unknown = get(&node, &format!("epochs/{}", now - 2)).await;
    assert_eq!(
        (unknown.status, unknown.json().ok()),
        (503, Some(node.archive.json(now - 2, None)))
    );
    let open = timeout(Duration::from_secs(1), get(&node, &format!("epochs/{now}"))).await;
    assert!(open.is_err(), "it waits for the open epoch");

    // The same server on a short period, so that the wait ends.
    let group = group_at(2000, 0);
    let (mut node, now) = (Node::new(1, group.schedule), group.now());
    node.serve();
    node.record(&[group.reading(now - 3)]);
    node.archive.expect_key(now - 3);
    let open = get(&node, &format!("epochs/{now}")).await;
    assert_eq!((open.status, open.json().ok()), (503, Some(node.archive.json(now, None))));
}

#[tokio::test]
async fn an_old_disk_gives_no_latest_and_no_roster_until_it_has_caught_up() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    rig.start_unheard(0..1);
    let (node, now) = (&rig.witnesses[0], rig.group.now());
    node.meet_witnesses();
    let statuses = async || {
        let mut statuses = Vec::new();
        for path in ["latest", "roster", "/healthz"] {
            statuses.push(get(node, path).await.status);
        }
        statuses
    };
    node.record(&[rig.group.reading(now - 3)]);
    assert_eq!(statuses().await, [503, 503, 503]);
    node.catch_up();
    node.record(&[(now - 1, Outcome::Missed)]);
    assert_eq!(statuses().await, [503, 503, 503], "the epoch between may have a reading");
    node.record(&[rig.group.reading(now - 2)]);
    assert_eq!(statuses().await, [200, 200, 503], "older history is still lacking");
    node.record(&rig.group.readings(now - 9..now - 3));
    assert_eq!(statuses().await, [200, 200, 200]);
    let newest_signed = rig.group.json(rig.group.reading(now - 2));
    assert_eq!(get(node, "latest").await.json().ok(), Some(newest_signed));
}

#[tokio::test]
async fn a_node_that_copies_no_history_is_healthy_without_it() {
    let group = Group::unhurried();
    let node = Node::keyed(1, &group, group.now() - 1000);
    let status = Status { caught_up: true, copies_no_history: true, ..Status::default() };
    node.archive.publish_status(status);
    assert_eq!(get(&node, "/healthz").await.status, 503);
    node.record(&[group.reading(group.now() - 1)]);
    assert_eq!(get(&node, "/healthz").await.status, 200);
}

#[tokio::test]
async fn a_history_that_was_whole_before_the_server_caught_up_does_not_make_it_healthy() {
    let group = group_at(300, 0);
    let first_lacking = group.now() + 1;
    let node = Node::keyed(1, &group, first_lacking);
    node.archive.publish_status(Status::default());
    eventually("an epoch is due", async || group.now() > first_lacking + 5).await;
    node.record(&group.readings(first_lacking + 1..group.now() + 300));
    node.catch_up();
    assert_eq!(get(&node, "latest").await.status, 200);
    assert_eq!(get(&node, "/healthz").await.status, 503);
}

#[tokio::test]
async fn a_relay_whose_clock_is_far_behind_gets_every_reading() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let true_now = rig.first_epoch + 500;
    rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..true_now));
    rig.start(0..1);
    let (relay, mut news) = (rig.relay(), true_now..);
    eventually("the relay has the news", async || {
        rig.witnesses[0].record(&[rig.group.reading(news.next().unwrap())]);
        relay.archive.latest().is_some_and(|it| it.epoch >= true_now)
    })
    .await;
    let history = rig.first_epoch..=true_now;
    eventually("and the history", async || relay.archive.newest_gap(history.clone()).is_none())
        .await;
}

#[tokio::test]
async fn questions_that_wait_for_the_open_epoch_keep_no_other_client_out() {
    let group = Group::unhurried();
    let mut node = Node::keyed(1, &group, group.now());
    node.serve_with(Limits { connections: 8, ..Limits::node(1) }, |server| server);
    node.catch_up();
    node.meet_witnesses();
    let question = format!("GET /v1/reaches/r07/epochs/{} HTTP/1.1\r\n\r\n", group.now());
    let mut crowd = Vec::new();
    for _ in 0..32 {
        let mut socket = TcpStream::connect(&node.member.http).unwrap();
        socket.write_all(question.as_bytes()).unwrap();
        crowd.push(socket);
    }
    assert_eq!(get(&node, &format!("epochs/{}", group.now() + 1)).await.status, 404);
}

#[tokio::test]
async fn a_server_that_falls_behind_keeps_its_latest_unless_it_has_left_the_roster() {
    let group = group_at(300, 0);
    let node = Node::keyed(1, &group, group.now());
    let first_lacking = group.now() + 20;
    node.record(&group.readings(group.now()..first_lacking));
    node.catch_up();
    eventually("it falls behind", async || group.now() > first_lacking + 5).await;
    assert_eq!(get(&node, "latest").await.status, 200);
    node.archive.publish_status(Status { caught_up: true, is_outside: true, ..Status::default() });
    assert_eq!(get(&node, "latest").await.status, 503);
}

#[tokio::test]
async fn one_witness_cannot_make_a_relay_give_an_old_roster_as_the_one_in_force() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..rig.group.now()));
    rig.start(0..1);
    rig.amend(rig.first_epoch, Change::Settings(rig.rosters.charter().settings));
    let (panel, hidden) = (rig.witnesses[0].meet_witnesses(), Word::default());
    let told = Word { generation: 1, ..hidden };
    panel.say([hidden, told, told, told]);
    let relay = rig.relay();
    relay.until_holding(rig.group.reading(rig.group.now() - 1)).await;
    assert!(!relay.archive.confirm_latest().await);
    // As if it had caught up before the others were cut off.
    relay.archive.publish_status(Status { caught_up: true, ..Status::default() });
    eventually("the relay catches up", async || status_at(&relay, "latest").await == 200).await;
    assert_eq!(status_at(&relay, "roster").await, 503);
    rig.start(1..2);
    panel.attend(&rig.witnesses[1].archive);
    eventually("it is sure", async || status_at(&relay, "roster").await == 200).await;
    let roster = client().get_json::<RosterJson>(&relay.http, "/v1/reaches/r07/roster").await;
    assert_eq!(roster.unwrap().generation, 1);
}

#[tokio::test]
async fn a_reading_that_is_kept_back_for_seconds_is_never_denied() {
    let mut rig = Rig::new(group_at(5000, 0), 0);
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.first_epoch);
    relay.until_keyed().await;
    rig.witnesses[0].catch_up();
    let ask = async |http: &str| {
        let (client, path) = (client(), format!("/v1/reaches/r07/epochs/{epoch}"));
        let span = format!("/v1/reaches/r07/epochs?from={epoch}&to={epoch}");
        let (one, range) = tokio::join!(client.get(http, &path), client.get(http, &span));
        (one.unwrap().status == 404, range.unwrap().json::<Vec<OutcomeJson>>().unwrap().is_empty())
    };
    let release = async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        rig.witnesses[0].record(&[rig.group.reading(epoch)]);
    };
    let (witness, relay, ()) =
        tokio::join!(ask(&rig.witnesses[0].member.http), ask(&relay.http), release);
    assert_eq!([witness, relay], [(false, false); 2]);
}

#[tokio::test]
async fn a_reading_that_is_kept_back_for_much_of_a_long_period_is_neither_denied_nor_left_out() {
    let group = Group::unhurried();
    let (node, epoch) = (Node::keyed(1, &group, group.now() - 1), group.now());
    node.record(&[group.reading(epoch - 1)]);
    node.catch_up();
    let release = async {
        tokio::time::sleep(Duration::from_secs(7)).await;
        node.record(&[group.reading(epoch)]);
    };
    let (path, span) = (format!("epochs/{epoch}"), format!("epochs?from=0&to={epoch}"));
    let (one, range, ()) = tokio::join!(get(&node, &path), get(&node, &span), release);
    let truth = [epoch - 1, epoch].map(|it| group.json(group.reading(it)));
    assert_eq!(one.json().ok(), Some(truth[1]));
    assert_eq!(range.json().ok(), Some(truth));
}

#[tokio::test]
async fn a_reading_is_not_denied_by_a_server_whose_clock_is_a_little_behind() {
    let group = group_at(5000, 4800);
    let (node, epoch) =
        (Node::keyed(1, &group, group.now()), group.schedule.epoch_at(now_ms() + 300));
    node.catch_up();
    let release = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        node.record(&[group.reading(epoch)]);
    };
    let path = format!("epochs/{epoch}");
    assert_eq!(tokio::join!(get(&node, &path), release).0.status, 200);
}

/// The epochs before the reading are lacking, so no other relay need name the warning as this one does.
#[tokio::test]
async fn a_relay_remembers_its_warnings_without_its_data_directory() {
    let mut rig = Rig::new(Group::unhurried(), 5);
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/residents.toml");
    rig.config.residents = Some(example.into());
    let epoch = rig.group.now() - 1;
    rig.witnesses[0].record(&[rig.group.reading_of(epoch, 6500)]);
    rig.start(0..1);
    let (relay, saved) = (rig.relay(), rig.config.pin_dir.join("alerts-r07.json"));
    let has_warning = |it: String| it.contains(r#""stage":{"name":"Major"#);
    let is_saved = async || fs::read_to_string(&saved).is_ok_and(has_warning);
    eventually("it saves its warning", is_saved).await;
    drop(relay);
    rig.witnesses.clear();

    let warns = async |rig: &Rig| {
        let relay = rig.relay();
        client().get(&relay.http, &format!("/alerts/r07/{epoch}")).await.unwrap().status == 200
    };
    rig.config.data_dir.set_file_name("emptied");
    assert!(warns(&rig).await);

    rig.config.data_dir.set_file_name("older");
    fs::create_dir(&rig.config.data_dir).unwrap();
    fs::rename(&saved, rig.config.data_dir.join("alerts-r07.json")).unwrap();
    assert!(warns(&rig).await, "an earlier version kept them there");
}

#[tokio::test]
async fn r4_a_leaver_is_not_spent_while_it_lacks_a_page_or_holds_a_reading_that_one_passed_over() {
    let group = Group::unhurried();
    let first = group.now() - 200;
    let (node, history) = (Node::keyed(1, &group, first), group.history(first..first + 150, &[]));
    let is_decided = || node.archive.is_all_decided_by_pages(first + 100);
    let mut page = history.pages[0].page.clone();
    page.undecided = [first + 3].into();
    node.archive.record_page(&group.sign_page(page)).unwrap();
    assert_eq!(is_decided(), None);
    node.archive.record_page(&history.pages[1]).unwrap();
    assert_eq!(is_decided(), Some(true));
    node.record(&[group.reading(first + 3)]);
    assert_eq!(is_decided(), Some(false));
}

#[tokio::test]
async fn r4_a_leaver_needs_no_page_of_epochs_that_it_holds_nothing_of() {
    let group = Group::unhurried();
    let first = group.now() - 200;
    let (node, history) = (Node::keyed(1, &group, first), group.history(first..first + 150, &[]));
    node.archive.record_page(&history.pages[1]).unwrap();
    assert_eq!(node.archive.is_all_decided_by_pages(first + 100), Some(true));
    node.record(&[group.reading(first + 3)]);
    assert_eq!(node.archive.is_all_decided_by_pages(first + 100), None);
}

#[tokio::test]
async fn no_flipped_bit_in_a_relays_proof_makes_it_deny_a_reading() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.start(0..1);
    rig.relay().until_keyed().await;
    let path = rig.config.pin_dir.join("r07.proof.json");
    let good = fs::read(&path).unwrap();
    let truth = rig.witnesses[0].archive.keyed().unwrap();
    for at in 0..good.len() {
        let mut damaged = good.clone();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        let keyed = basin_relay::Relay::open(&rig.config).unwrap().archives()[0].keyed();
        assert!(keyed.is_none_or(|it| (it.key, it.first_epoch) == (truth.key, truth.first_epoch)));
    }
    rig.witnesses[0].record(&[rig.group.reading(rig.first_epoch)]);
    rig.relay().until_holding(rig.group.reading(rig.first_epoch)).await;
}

#[tokio::test]
async fn a_relay_names_no_latest_that_is_older_than_its_witnesss_whatever_its_clock_says() {
    assert_a_slow_relay_names_no_old_latest(Node::catch_up, 20).await;
}

#[tokio::test]
async fn nor_one_that_is_older_than_that_of_a_witness_that_is_starting_too() {
    assert_a_slow_relay_names_no_old_latest(|_| {}, 100).await;
}

async fn assert_a_slow_relay_names_no_old_latest(prepare_witness: fn(&Node), polls: u32) {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let true_now = rig.first_epoch + 300;
    rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..true_now));
    rig.start_unheard(0..1);
    rig.hear_the_others(0);
    prepare_witness(&rig.witnesses[0]);
    let (relay, mut news) = (rig.relay(), true_now..);
    relay.until_keyed().await;
    let latest = async || {
        let json = client().get_json::<OutcomeJson>(&relay.http, "/v1/reaches/r07/latest").await;
        json.ok().inspect(|it| assert!(it.epoch >= true_now - 1, "an old reading is the latest"))
    };
    for _ in 0..polls {
        latest().await;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    rig.witnesses[0].catch_up();
    eventually("the relay has the news", async || {
        rig.witnesses[0].record(&[rig.group.reading(news.next().unwrap())]);
        latest().await.is_some()
    })
    .await;
}

#[tokio::test]
async fn a_relay_that_is_cut_off_together_with_one_witness_is_not_healthy() {
    let mut rig = Rig::new(group_at(300, 0), 0);
    rig.start(0..1);
    let panel = rig.hear_the_others(0);
    let relay = rig.relay();
    eventually("the relay catches up", async || {
        rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..=rig.group.now()));
        relay.is_healthy().await
    })
    .await;
    panel.say([Word::default()]);
    eventually("the relay owns up", async || !relay.is_healthy().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_has_no_key_at_all_sends_a_cache_on_to_another() {
    let rig = Rig::new(Group::unhurried(), 0);
    let (relay, mut answer) = (rig.relay(), String::new());
    let mut socket = TcpStream::connect(&relay.http).unwrap();
    let headers = "Basin-Only-If-Current: yes\r\nConnection: close";
    write!(socket, "GET /v1/reaches HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 403"), "{answer}");
}

#[tokio::test]
async fn a_leaver_copies_nothing_from_before_its_limit() {
    let mut rig = Rig::new(Group::unhurried(), 900);
    rig.start(0..1);
    let (now, leaver) = (rig.group.now(), crate::rig::Node::new(1, rig.group.schedule));
    rig.witnesses[0].hold(&rig.group.history(rig.first_epoch..now, &[]));
    leaver.record(&[rig.group.reading(now - 1)]);
    leaver.archive.limit_history(Duration::from_millis(300 * rig.group.schedule.period_ms));
    let (archive, rosters) = (leaver.archive.clone(), rig.rosters.clone());
    basin_relay::leaver::keep_whole(archive, rosters, None, Vec::new(), &rig.config.pin_dir, drop)
        .unwrap();
    let has_the_rest = async || leaver.archive.newest_gap(now - 300..=now - 1).is_none();
    eventually("it holds what it is to keep", has_the_rest).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(leaver.archive.newest(0..=now - 500), None);
}

/// Its copying has used up the ration, so the owner's first two tries bring nothing.
#[tokio::test]
async fn a_node_that_is_copying_waits_longer_for_an_epoch_that_a_client_wants() {
    let group = Group::unhurried();
    let mut node = Node::keyed(1, &group, group.now() - 1000);
    node.serve_with(Limits::node(1), |server| server.on_request(|_, _| {}));
    node.record(&[group.reading(group.now() - 1)]);
    node.archive.publish_status(Status { caught_up: true, ..Status::default() });
    let began = std::time::Instant::now();
    assert_eq!(get(&node, &format!("epochs/{}", group.now() - 500)).await.status, 503);
    assert!(began.elapsed() >= Duration::from_millis(1500));
}

#[tokio::test]
async fn a_witness_that_is_stuck_is_not_shown_as_voting() {
    let group = Group::unhurried();
    let node = Node::keyed(1, &group, group.now());
    for (good_for_s, votes) in [(3600, 1), (0, 0)] {
        let good_until = Some(std::time::Instant::now() + Duration::from_secs(good_for_s));
        let samples = vec![[basin_api::Sample::new("basin_witness_votes", true)].into()];
        node.archive.publish_status(Status { good_until, samples, ..Status::default() });
        let metrics = String::from_utf8(get(&node, "/metrics").await.body.to_vec()).unwrap();
        assert!(metrics.contains(&format!("basin_witness_votes{{reach=\"r07\"}} {votes}")));
    }
}

#[tokio::test]
async fn a_leaver_copies_old_history_no_faster_than_it_is_told() {
    let mut rig = Rig::new(Group::unhurried(), 4500);
    rig.start(0..1);
    let (now, leaver) = (rig.group.now(), Node::new(1, rig.group.schedule));
    rig.witnesses[0].hold(&rig.group.history(rig.first_epoch..now, &[]));
    leaver.archive.pace_copying(200_000.try_into().unwrap());
    let (archive, rosters, began) =
        (leaver.archive.clone(), rig.rosters.clone(), std::time::Instant::now());
    basin_relay::leaver::keep_whole(archive, rosters, None, Vec::new(), &rig.config.pin_dir, drop)
        .unwrap();
    eventually("all of it", async || {
        leaver.archive.newest_gap(rig.first_epoch..=now - 1).is_none()
    })
    .await;
    assert!(began.elapsed() > Duration::from_millis(2000));
}

#[tokio::test]
async fn a_metered_station_asks_for_patience_and_calls_no_paged_epoch_unknown() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 2 * Page::EPOCHS, group.now());
    let (mut node, history) = (Node::keyed(11, &group, first), group.history(first..now, &[]));
    node.record(&history.outcomes[Page::EPOCHS as usize..]);
    node.archive.record_page(&history.pages[1]).unwrap();
    node.archive.publish_status(Status {
        caught_up: true,
        copies_no_history: true,
        ..Status::default()
    });
    node.serve();
    let ask = async |leaf: String| {
        let answer =
            client().get(&node.member.http, &format!("/v1/reaches/r07/{leaf}")).await.unwrap();
        (answer.status, answer.headers.contains_key("retry-after"))
    };
    let old = || [format!("epochs/{first}"), format!("epochs?from={first}&to={}", now - 1)];
    for leaf in old() {
        assert_eq!(ask(leaf).await, (503, true));
    }
    node.hold(&history);
    for leaf in old() {
        assert_eq!(ask(leaf).await, (200, false));
    }
}

#[tokio::test]
async fn after_a_recovery_a_server_gives_up_only_recent_epochs_and_only_after_six_readings() {
    let rig = Rig::new(Group::unhurried(), 200);
    let (group, now) = (&rig.group, rig.group.now());
    for (has_recovered, outage, gives_up) in
        [(true, 20, true), (true, 150, false), (false, 20, false)]
    {
        let node = Node::keyed(1, group, now - 200);
        node.learn(&rig.rosters);
        let mut next = basin_reading::Roster::clone(rig.rosters.newest());
        (next.generation, next.from_epoch) = (1, now - 8);
        next.annex.recovered =
            has_recovered.then_some(basin_reading::Recovered { number: 1, common: 0 });
        node.archive.publish_roster(next.into(), Some("amendment".into()));
        node.record(&group.readings((now - 200..now - outage).chain([now - 1])));
        node.catch_up();
        for epoch in now..now + 6 {
            assert!(node.archive.is_current() && !node.archive.is_healthy());
            node.record(&[group.reading(epoch)]);
        }
        assert_eq!(node.archive.is_healthy(), gives_up);
    }
}
