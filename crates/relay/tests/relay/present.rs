//! What a server says of the present when its clock is wrong, or its news is old.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use basin_archive::wire::{Encoded, EventJson, OutcomeJson, ProofJson, RosterJson};
use basin_archive::{Keyed, Limits, Status, now_ms};
use basin_protocol::roster::Change;
use basin_reading::Epoch;
use basin_relay::client::ClientError;
use futures_util::stream::{self, StreamExt};
use tokio::time::{sleep, timeout};

use crate::api::get;
use crate::catching_up::{group_at, status_at};
use crate::rig::{Group, Node, PATIENCE, Rig, RunningRelay, client, eventually};

/// Its first witness has caught up, and knows only the charter.
fn on_the_charter(group: Group) -> Rig {
    let mut rig = Rig::new(group, 0);
    rig.start(0..1);
    rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..rig.group.now() + 1));
    rig
}

/// The first witness learns of a roster of this date.
fn amend(rig: &mut Rig, from_epoch: Epoch) -> &Node {
    rig.amend(from_epoch, Change::Settings(rig.rosters.charter().settings));
    rig.witnesses[0].learn(&rig.rosters);
    &rig.witnesses[0]
}

/// It must give one, whatever else comes or does not.
async fn generation_at(node: &Node) -> u64 {
    let answer = timeout(Duration::from_secs(30), get(node, "roster")).await.expect("an answer");
    answer.json::<RosterJson>().expect("a roster").generation
}

#[tokio::test]
async fn a_server_whose_clock_is_behind_dates_the_roster_by_its_newest_outcome() {
    let mut rig = on_the_charter(Group::unhurried());
    let from_epoch = rig.group.now() + 500;
    amend(&mut rig, from_epoch);
    let node = &rig.witnesses[0];
    for (newest, generation) in [(from_epoch - 1, 0), (from_epoch, 1)] {
        node.record(&[rig.group.reading(newest)]);
        assert_eq!(generation_at(node).await, generation);
    }
}

/// Its first witness has caught up, and then gets no news while its clock goes on by 3 s.
async fn without_news() -> Rig {
    let rig = on_the_charter(group_at(300, 0));
    let node = &rig.witnesses[0];
    eventually("it has caught up", async || {
        node.record(&rig.group.readings(rig.first_epoch..=rig.group.now()));
        node.archive.is_current()
    })
    .await;
    sleep(Duration::from_secs(3)).await;
    rig
}

#[tokio::test]
async fn a_server_that_has_caught_up_gives_the_roster_in_force_while_the_witnesses_are_down() {
    let mut rig = without_news().await;
    assert_eq!(generation_at(&rig.witnesses[0]).await, 0);
    let from_epoch = rig.group.now() - 5;
    assert_eq!(generation_at(amend(&mut rig, from_epoch)).await, 1);
}

/// It holds a roster that its clock alone puts in force. The outcome before may just have been late.
fn just_past_a_rosters_date() -> Rig {
    let mut rig = Rig::new(Group::unhurried(), 1);
    rig.start(0..1);
    rig.witnesses[0].record(&[rig.group.reading(rig.first_epoch)]);
    let from_epoch = rig.group.now();
    amend(&mut rig, from_epoch);
    rig
}

#[tokio::test]
async fn a_server_waits_only_a_moment_for_an_outcome_to_bear_a_rosters_date_out() {
    let (rig, asked) = (just_past_a_rosters_date(), tokio::time::Instant::now());
    assert_eq!(generation_at(&rig.witnesses[0]).await, 1);
    assert!(asked.elapsed() >= Duration::from_millis(1500), "it did not wait");
}

// Known issue 40: a right clock and a late outcome look just the same, and there the new one is owed.
#[tokio::test]
#[should_panic(expected = "the next roster is given early")]
async fn a_clock_that_is_a_little_ahead_brings_no_roster_early() {
    let rig = just_past_a_rosters_date();
    assert_eq!(generation_at(&rig.witnesses[0]).await, 0, "the next roster is given early");
}

#[tokio::test]
async fn a_server_whose_outcomes_came_very_late_still_dates_the_roster_by_its_clock() {
    let mut rig = Rig::new(Group::unhurried(), 500);
    // It catches up while it takes the reach to begin now.
    let (key, first_epoch) = (rig.group.key(), rig.group.now());
    rig.witnesses[0].archive.publish_key(Keyed { key, first_epoch, proof: "proof".into() });
    rig.witnesses[0].catch_up();
    assert!(rig.witnesses[0].archive.is_current());
    rig.start(0..1);
    let from_epoch = rig.first_epoch + 1;
    amend(&mut rig, from_epoch);
    let node = &rig.witnesses[0];
    node.record(&[rig.group.reading(from_epoch - 1)]);
    assert_eq!(generation_at(node).await, 1);
}

#[tokio::test]
async fn a_relay_that_has_caught_up_gives_its_roster_however_few_witnesses_bring_the_news() {
    let mut rig = Rig::new(group_at(300, 0), 0);
    rig.start(0..2);
    let relay = rig.relay();
    let feed = |witnesses: usize| {
        let news = rig.group.readings(rig.first_epoch..=rig.group.now());
        rig.witnesses[..witnesses].iter().for_each(|witness| witness.record(&news));
    };
    eventually("it has caught up", async || {
        feed(2);
        status_at(&relay, "roster").await == 200
    })
    .await;
    for witnesses in [1, 0] {
        let overdue = rig.group.now() + 8;
        eventually("the news is overdue", async || {
            feed(witnesses);
            assert_eq!(status_at(&relay, "roster").await, 200);
            rig.group.now() > overdue
        })
        .await;
    }
}

/// Its first witness has just woken from a pause of 4 s, and has not heard of the roster in force.
async fn paused_across_a_swap(period_ms: u64) -> Rig {
    let mut rig = on_the_charter(group_at(period_ms, 0));
    let node = &rig.witnesses[0];
    eventually("it has caught up", async || {
        node.record(&rig.group.readings(rig.first_epoch..=rig.group.now()));
        get(node, "roster").await.status == 200
    })
    .await;
    let from_epoch = node.archive.open_epoch() + 1;
    rig.amend(from_epoch, Change::Settings(rig.rosters.charter().settings));
    // The server has no other thread than this one.
    std::thread::sleep(Duration::from_secs(4));
    rig
}

/// What it says to a question that comes so long before the news.
async fn generation_before_the_news(rig: &Rig, lead: Duration) -> u64 {
    let node = &rig.witnesses[0];
    let news = async {
        sleep(lead).await;
        node.learn(&rig.rosters);
        std::future::pending().await
    };
    tokio::select! {
        biased;
        never = news => never,
        generation = generation_at(node) => generation,
    }
}

#[tokio::test]
async fn a_server_that_was_paused_across_a_swap_gives_no_old_roster_when_it_wakes() {
    let rig = paused_across_a_swap(1000).await;
    assert_eq!(generation_before_the_news(&rig, Duration::from_secs(1)).await, 1);
}

/// Two periods are 7 s here. The limit leaves room for a busy machine.
#[tokio::test]
async fn a_server_that_was_paused_holds_no_question_for_two_periods() {
    let rig = paused_across_a_swap(3500).await;
    timeout(Duration::from_secs(6), generation_at(&rig.witnesses[0])).await.expect("an answer");
}

// Known issue 15: to wait longer would time out clients and caches after every stall.
#[tokio::test]
#[should_panic(expected = "an old roster is given as the one in force")]
async fn a_server_that_was_paused_gives_no_old_roster_however_late_it_hears_of_the_swap() {
    let rig = paused_across_a_swap(1000).await;
    let generation = generation_before_the_news(&rig, Duration::from_secs(20)).await;
    assert_eq!(generation, 1, "an old roster is given as the one in force");
}

// Known issue 15: a server that is cut off sees the same as one whose witnesses are all down.
#[tokio::test]
#[should_panic(expected = "an old roster is given as the one in force")]
async fn a_server_that_is_cut_off_across_a_swap_gives_no_old_roster() {
    assert_no_old_roster_after(|_| ()).await;
}

// Known issue 15: the contract allows no 503 from a server that has once caught up.
#[tokio::test]
#[should_panic(expected = "an old roster is given as the one in force")]
async fn a_server_whose_disk_stalls_across_a_swap_gives_no_old_roster() {
    let good_until = Some(std::time::Instant::now());
    let stuck = Status { caught_up: true, good_until, ..Status::default() };
    assert_no_old_roster_after(|node| node.archive.publish_status(stuck)).await;
}

/// The server hears nothing of a swap that follows this fault.
async fn assert_no_old_roster_after(fault: impl FnOnce(&Node)) {
    let mut rig = on_the_charter(group_at(300, 0));
    let node = &rig.witnesses[0];
    eventually("it has caught up", async || {
        node.record(&rig.group.readings(rig.first_epoch..=rig.group.now()));
        get(node, "roster").await.status == 200
    })
    .await;
    fault(node);
    let from_epoch = node.archive.open_epoch() + 2;
    rig.amend(from_epoch, Change::Settings(rig.rosters.charter().settings));
    eventually("the swap is long over", async || rig.group.now() > from_epoch + 5).await;
    let given = get(&rig.witnesses[0], "roster").await.json::<RosterJson>();
    assert!(
        !given.is_ok_and(|it| it.generation == 0),
        "an old roster is given as the one in force"
    );
}

// Known issue 40: a server that is cut off sees the same, and its 404 would deny a saved reading.
#[tokio::test]
#[should_panic(expected = "an open epoch is not a 404")]
async fn a_server_whose_clock_is_ahead_says_nothing_of_an_open_epoch() {
    let group = Group::unhurried();
    let true_now = group.now() - 500;
    let node = Node::keyed(1, &group, true_now - 1);
    node.record(&[group.reading(true_now - 1)]);
    node.catch_up();
    let status = get(&node, &format!("epochs/{}", true_now + 1)).await.status;
    assert_eq!(status, 404, "an open epoch is not a 404");
}

#[tokio::test]
async fn a_server_whose_clock_is_far_behind_denies_no_reading() {
    let group = Group::unhurried();
    let true_now = group.now() + 8;
    let node = Node::keyed(1, &group, true_now - 1);
    node.record(&[group.reading(true_now - 1)]);
    node.catch_up();
    let release = async {
        sleep(Duration::from_secs(1)).await;
        node.record(&[group.reading(true_now)]);
    };
    let (path, span) = (format!("epochs/{true_now}"), format!("epochs?from=0&to={true_now}"));
    let (one, range, ()) = tokio::join!(get(&node, &path), get(&node, &span), release);
    let truth = [true_now - 1, true_now].map(|it| group.json(group.reading(it)));
    assert_eq!(one.json().ok(), Some(truth[1]), "it denies a reading that others hold");
    assert_eq!(range.json().ok(), Some(truth));
    assert_eq!(get(&node, &format!("epochs/{}", true_now + 2)).await.status, 404);
}

#[tokio::test]
async fn nor_does_it_once_it_is_cut_off() {
    let group = group_at(300, 0);
    let newest = group.now() + 10_000;
    let node = Node::keyed(1, &group, newest);
    node.record(&[group.reading(newest)]);
    node.catch_up();
    sleep(Duration::from_millis(5 * 300)).await;
    let answer = get(&node, &format!("epochs/{}", newest + 5)).await;
    assert_eq!(answer.json().ok(), Some(node.archive.json(newest + 5, None)));
}

#[tokio::test]
async fn a_server_that_has_heard_nobody_calls_no_epoch_open_by_its_own_clock() {
    let group = Group::unhurried();
    let (node, next) = (Node::keyed(1, &group, group.now()), group.now() + 1);
    node.record(&[group.reading(next - 1)]);
    for (is_caught_up, statuses) in [(false, [503, 503]), (true, [404, 200])] {
        is_caught_up.then(|| node.catch_up());
        let one = get(&node, &format!("epochs/{next}")).await;
        let range = get(&node, &format!("epochs?from=0&to={next}")).await;
        assert_eq!([one.status, range.status], statuses);
    }
}

/// A source whose clock is so far ahead of the relay's.
fn say_it_is_later(rig: &mut Rig, witness: usize, ahead_ms: u64) {
    let outcome = rig.group.json(rig.group.reading(rig.first_epoch));
    let proof = Encoded(rig.witnesses[witness].archive.keyed().unwrap().proof);
    let key = serde_json::to_string(&ProofJson { proof }).unwrap();
    rig.witnesses[witness].serve_instead(Router::new().fallback(async move || {
        let event =
            EventJson { outcome, proof: None, clock_ms: Some(now_ms().saturating_add(ahead_ms)) };
        let event = serde_json::to_string(&event).unwrap();
        let text = format!("event: key\ndata: {key}\n\nid: {}\ndata: {event}\n\n", outcome.epoch);
        Body::from_stream(stream::iter([Ok::<_, Infallible>(text)]).chain(stream::pending()))
    }));
}

/// It has the present epoch's reading, and has heard all four witnesses.
async fn relay_that_is_told(rig: &mut Rig, ahead_ms: &[u64]) -> RunningRelay {
    rig.witnesses.iter().for_each(|it| it.record(&[rig.group.reading(rig.first_epoch)]));
    rig.start(0..4);
    ahead_ms.iter().enumerate().for_each(|(witness, ms)| say_it_is_later(rig, witness, *ms));
    let relay = rig.relay();
    let is_ready =
        || relay.archive.is_current() && relay.metric("basin_relay_witnesses_heard") == 4;
    eventually("it has heard all", async || is_ready()).await;
    relay
}

#[tokio::test]
async fn t4_a_relay_that_three_witnesses_tell_it_is_later_denies_no_reading() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let (next, period_ms) = (rig.first_epoch + 1, rig.group.schedule.period_ms);
    let relay = relay_that_is_told(&mut rig, &[period_ms; 3]).await;
    rig.amend(next, Change::Settings(rig.rosters.charter().settings));
    rig.witnesses[3].learn(&rig.rosters);
    relay.until_generation(1).await;
    let roster = client().get_json::<RosterJson>(&relay.http, "/v1/reaches/r07/roster").await;
    assert_eq!(roster.unwrap().generation, 1, "it gives an old roster");
    let release = async {
        sleep(Duration::from_secs(1)).await;
        rig.witnesses[3].record(&[rig.group.reading(next)]);
    };
    let path = format!("epochs/{next}");
    assert_eq!(tokio::join!(status_at(&relay, &path), release).0, 200);
}

#[tokio::test]
async fn t4_two_witnesses_that_say_it_is_later_change_no_answer_and_three_cause_no_503() {
    for (liars, epochs_ahead) in [(2, 1), (3, 2)] {
        let mut rig = Rig::new(Group::unhurried(), 0);
        let relay = relay_that_is_told(&mut rig, &vec![u64::MAX; liars]).await;
        assert_eq!(
            status_at(&relay, &format!("epochs/{}", rig.first_epoch + epochs_ahead)).await,
            404
        );
        assert_eq!(
            [status_at(&relay, "latest").await, status_at(&relay, "roster").await],
            [200; 2]
        );
        assert!(relay.is_healthy().await);
    }
}

#[tokio::test]
async fn t4_a_follower_is_told_what_the_servers_clock_shows() {
    let (group, began_ms) = (Group::unhurried(), now_ms());
    let node = Node::keyed(1, &group, group.now());
    node.record(&[group.reading(group.now())]);
    let (path, last) = ("/v1/reaches/r07/stream?rosters_after=0", Some(group.now() - 1));
    let mut events = client().stream(&node.member.http, path, last).await.unwrap();
    assert_eq!(events.next(PATIENCE).await.unwrap().kind, "key");
    let event: EventJson = events.next(PATIENCE).await.unwrap().json().unwrap();
    assert!(event.clock_ms.is_some_and(|it| (began_ms..=now_ms()).contains(&it)));
}

// Known issue 16: with no word of the witnesses, a right clock and prompt readings look just the same.
#[tokio::test]
#[should_panic(expected = "it denies a reading that others hold")]
async fn a_slow_clock_that_late_readings_have_hidden_denies_no_reading() {
    let group = Group::unhurried();
    let (node, next) = (Node::keyed(1, &group, group.now()), group.now() + 1);
    node.record(&[group.reading(next - 1)]);
    node.catch_up();
    let answer = timeout(Duration::from_secs(30), get(&node, &format!("epochs/{next}"))).await;
    assert!(!answer.is_ok_and(|it| it.status == 404), "it denies a reading that others hold");
}

#[tokio::test]
async fn a_relay_gives_the_others_a_second_before_it_takes_one_witnesss_latest() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let (first, newest) = (rig.first_epoch, rig.first_epoch + 300);
    rig.witnesses[0].record(&[rig.group.reading(first)]);
    rig.witnesses[1].record(&rig.group.readings(first..=newest));
    rig.start(0..1);
    let (began, relay) = (tokio::time::Instant::now(), rig.relay());
    let latest =
        async || client().get_json::<OutcomeJson>(&relay.http, "/v1/reaches/r07/latest").await.ok();
    eventually("one witness is enough", async || latest().await.is_some()).await;
    assert!(began.elapsed() >= Duration::from_secs(1), "the others had no time to answer");
    rig.start(1..2);
    eventually("it has the newest", async || latest().await.unwrap().epoch == newest).await;
}

/// No clock can show that the open epoch has a reading.
#[tokio::test]
async fn a_relay_that_is_one_reading_behind_takes_no_starting_witnesss_word_for_it() {
    let mut rig = Rig::new(Group::unhurried(), 1);
    let (old, newest) = (rig.group.reading(rig.first_epoch), rig.group.reading(rig.group.now()));
    rig.witnesses[..2].iter().for_each(|witness| witness.record(&[old]));
    rig.start_unheard(0..2);
    let relay = rig.relay();
    relay.until_holding(old).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(status_at(&relay, "latest").await, 503);
    rig.witnesses[0].record(&[newest]);
    rig.witnesses[0].catch_up();
    eventually("it catches up", async || relay.archive.is_current()).await;
    assert_eq!(relay.archive.latest(), Some(rig.group.json(newest)));
}

#[tokio::test]
async fn a_server_that_has_heard_nobody_takes_no_id_to_be_from_the_future() {
    let group = Group::unhurried();
    let (node, last) = (Node::keyed(1, &group, group.now()), group.now() + 20);
    let resumed = client().stream(&node.member.http, "/v1/reaches/r07/stream", Some(last)).await;
    assert!(matches!(resumed, Err(ClientError::Refused { status: 503, .. })));
}

#[tokio::test]
async fn a_server_that_is_behind_keeps_no_cache_waiting_for_the_open_epoch() {
    let group = Group::unhurried();
    let open = group.now();
    let mut node = Node::keyed(1, &group, open - 5);
    let of_a_cache = |mut request: axum::extract::Request| async {
        request.headers_mut().insert("basin-only-if-current", "or-final".parse().unwrap());
        request
    };
    let layer = axum::middleware::map_request(of_a_cache);
    node.serve_with(Limits::node(1), |it| it.wrap(|it| it.layer(layer)));
    let path = format!("epochs?from={}&to={}", open - 5, open + 5);
    let answer = timeout(Duration::from_secs(20), get(&node, &path)).await.expect("an answer");
    assert_eq!(answer.status, 403);
}
