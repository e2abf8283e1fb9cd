//! What a server says of the present when its clock is wrong, or its news is old (P1 to P3).

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::Query;
use axum::{Json, Router};
use basin_api::client::ClientError;
use basin_api::wire::{EventJson, PresentJson, RosterJson, Verdict};
use basin_archive::dates::timestamp;
use basin_archive::{Status, now_ms};
use basin_protocol::roster::Change;
use basin_reading::{Epoch, Nonce, SignedPresent};
use basin_server::{Limits, Server};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::api::get;
use crate::catching_up::{group_at, status_at};
use crate::panel::{Panel, Word};
use crate::rig::{Group, Node, PATIENCE, REACH, Rig, RunningRelay, client, eventually, next};

pub const HONEST: Word = Word { ahead_ms: 0, unvoted_from: 0, generation: 0 };
const SWAPPED: Word = Word { generation: 1, ..HONEST };
/// The period of [`Group::unhurried`].
const HOUR_MS: i64 = 3_600_000;

/// The server's own clock is so many hours behind this witness's.
pub fn later_by(hours: i64) -> Word {
    Word { ahead_ms: hours * HOUR_MS, ..HONEST }
}

/// Its first witness has caught up, knows only the charter, and has had that confirmed.
pub async fn on_the_charter(group: Group) -> (Rig, Panel) {
    let (mut rig, panel) = (Rig::new(group, 0), Panel::default());
    rig.start(0..1);
    panel.say([HONEST; 4]);
    rig.witnesses.iter().for_each(|it| panel.attend(&it.archive));
    eventually("it has caught up", async || {
        rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..rig.group.now()));
        generation_at(&rig.witnesses[0].member.http).await == Some(0)
    })
    .await;
    (rig, panel)
}

/// The authority signs a roster of this date. Nobody is told.
fn amend(rig: &mut Rig, from_epoch: Epoch) {
    rig.amend(from_epoch, Change::Settings(rig.rosters.charter().settings));
}

/// `None` for a 503.
pub async fn generation_at(server: &str) -> Option<u64> {
    let answer = client().get(server, "/v1/reaches/r07/roster").await.unwrap();
    (answer.status != 503).then(|| answer.json::<RosterJson>().unwrap().generation)
}

pub async fn answers_at(server: &str, nonce: Nonce) -> Vec<SignedPresent> {
    let path = format!("/v1/reaches/r07/present?nonce={nonce}");
    let answers: Vec<PresentJson> = client().get_json(server, &path).await.unwrap();
    let answers = Vec::from_iter(answers.into_iter().map(SignedPresent::from));
    assert!(answers.iter().all(|it| it.verify(REACH, nonce).is_ok()), "{answers:?}");
    answers
}

async fn current_relay(rig: &Rig) -> RunningRelay {
    let relay = rig.relay();
    eventually("the relay has caught up", async || generation_at(&relay.http).await.is_some())
        .await;
    relay
}

#[tokio::test]
async fn p2_the_roster_takes_a_quorum_of_answers_each_time() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let server = &rig.witnesses[0].member.http;
    panel.say([HONEST; 3]);
    assert_eq!(generation_at(server).await, Some(0));
    panel.say([HONEST; 2]);
    assert_eq!(generation_at(server).await, None);
    assert_eq!(get(&rig.witnesses[0], "rosters?after=0").await.status, 200);
}

#[tokio::test]
async fn p2_the_witnesses_middle_clock_dates_the_roster_whatever_the_servers_own_shows() {
    for (date, hours, generation) in [
        (0, [-1, -1, -1], 0),
        (0, [-1, -1, 999], 0),
        (0, [0, 0, -999], 1),
        (500, [499, 499, 999], 0),
        (500, [500, 500, 0], 1),
    ] {
        let (mut rig, panel) = on_the_charter(Group::unhurried()).await;
        rig.first_epoch -= 1;
        rig.start(0..1);
        let from_epoch = rig.group.now() + date;
        amend(&mut rig, from_epoch);
        rig.witnesses[0].learn(&rig.rosters);
        panel.say(hours.map(|it| Word { generation: 1, ..later_by(it) }));
        let given = generation_at(&rig.witnesses[0].member.http).await;
        assert_eq!(given, Some(generation), "{date}, {hours:?}");
    }
}

#[tokio::test]
async fn p2_an_outcome_puts_its_roster_in_force_whatever_the_clocks_show() {
    let (mut rig, _panel) = on_the_charter(Group::unhurried()).await;
    let from_epoch = rig.group.now() + 500;
    amend(&mut rig, from_epoch);
    let node = &rig.witnesses[0];
    node.learn(&rig.rosters);
    for (newest, generation) in [(from_epoch - 1, 0), (from_epoch, 1)] {
        node.record(&[rig.group.reading(newest)]);
        assert_eq!(generation_at(&node.member.http).await, Some(generation));
    }
}

/// One witness lies, and one has slept through the swap too.
#[tokio::test]
async fn p2_a_server_that_was_paused_gives_no_old_roster_however_late_it_hears_of_the_swap() {
    let (mut rig, panel) = on_the_charter(group_at(300, 0)).await;
    let from_epoch = rig.group.now() + 2;
    amend(&mut rig, from_epoch);
    panel.say([HONEST, HONEST, SWAPPED, SWAPPED]);
    // The server has no other thread than this one.
    std::thread::sleep(Duration::from_secs(2));
    let node = &rig.witnesses[0];
    assert_eq!(generation_at(&node.member.http).await, None);
    let news = async {
        sleep(Duration::from_millis(200)).await;
        node.learn(&rig.rosters);
    };
    assert_eq!(tokio::join!(generation_at(&node.member.http), news).0, Some(1));
}

/// A machine that is stuck on its disk asks nobody, just as one that is cut off.
#[tokio::test]
async fn p2_a_server_that_is_cut_off_or_stuck_gives_no_roster_and_calls_no_epoch_open() {
    for good_until in [None, Some(std::time::Instant::now())] {
        let (rig, panel) = on_the_charter(Group::unhurried()).await;
        let (node, now) = (&rig.witnesses[0], rig.group.now());
        node.record(&[rig.group.reading(now)]);
        node.archive.publish_status(Status { caught_up: true, good_until, ..Status::default() });
        panel.say([HONEST; 0]);
        let paths = [format!("epochs/{}", now + 1), format!("epochs?from=0&to={}", now + 1)];
        let (roster, one, range) =
            tokio::join!(get(node, "roster"), get(node, &paths[0]), get(node, &paths[1]));
        let unknown = node.archive.json(now + 1, None);
        assert_eq!((roster.status, one.status, one.json().ok()), (503, 503, Some(unknown)));
        assert_eq!(range.json().ok(), Some([rig.group.json(rig.group.reading(now)), unknown]));
        assert_eq!(range.headers["cache-control"], "no-store");
        assert_eq!(get(node, "latest").await.status, 200);
    }
}

#[tokio::test]
async fn p2_a_leaver_that_no_witness_answers_still_gives_a_range_that_ends_in_the_future() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, now) = (&rig.witnesses[0], rig.group.now());
    node.record(&[rig.group.reading(now)]);
    node.archive.publish_status(Status { is_outside: true, ..Status::default() });
    panel.say([HONEST; 0]);
    let range = get(node, &format!("epochs?from={now}&to={}", now + 1)).await;
    let owed = [rig.group.json(rig.group.reading(now)), node.archive.json(now + 1, None)];
    assert_eq!(range.json().ok(), Some(owed));
    assert_eq!(get(node, "latest").await.status, 503);
}

#[tokio::test]
async fn p2_a_roster_that_adds_a_witness_takes_a_quorum_of_its_own() {
    let (mut rig, panel) = on_the_charter(Group::unhurried()).await;
    let (newcomer, now) = (Node::new(105, rig.group.schedule), rig.group.now());
    rig.amend(now, Change::AddWitness(newcomer.member.clone()));
    let node = &rig.witnesses[0];
    node.learn(&rig.rosters);
    panel.say([SWAPPED; 3]);
    assert_eq!(generation_at(&node.member.http).await, None);
    panel.say([None, Some(SWAPPED), Some(SWAPPED), Some(SWAPPED), Some(SWAPPED)]);
    assert_eq!(generation_at(&node.member.http).await, Some(1));
}

#[tokio::test]
async fn p2_one_lying_witness_changes_no_answer() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, coming) = (&rig.witnesses[0], format!("epochs/{}", rig.group.now() + 1));
    for lie in [
        Word { ahead_ms: i64::MAX, ..HONEST },
        Word { ahead_ms: i64::MIN, ..HONEST },
        Word { unvoted_from: Epoch::MAX, ..HONEST },
        Word { generation: u64::MAX, ..HONEST },
    ] {
        panel.say([lie, HONEST, HONEST, HONEST]);
        assert_eq!(generation_at(&node.member.http).await, Some(0));
        assert_eq!(get(node, &coming).await.status, 404);
        assert_eq!(node.archive.open_epoch(), rig.group.now());
        assert!(node.archive.is_healthy());
    }
}

/// Three witnesses answer the next round at once. The fourth is honest, and answers after this wait.
pub async fn answer_late(node: &Node, wait: Duration) {
    let nonce = node.archive.question().wait_for(Option::is_some).await.unwrap().unwrap();
    sleep(wait).await;
    let late = Panel::default();
    late.say([None, None, None, Some(HONEST)]);
    late.answers(nonce).into_iter().for_each(|it| node.archive.record_answer(nonce, it));
}

#[tokio::test]
async fn p2_a_liar_gains_no_more_than_by_silence_while_an_honest_witness_is_slow() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, coming) = (&rig.witnesses[0], format!("epochs/{}", rig.group.now() + 1));
    for lie in [Word { ahead_ms: i64::MAX, ..HONEST }, Word { unvoted_from: Epoch::MAX, ..HONEST }]
    {
        panel.say([lie, HONEST, HONEST]);
        let late = answer_late(node, Duration::from_millis(600));
        assert_eq!(tokio::join!(late, get(node, &coming)).1.status, 404);
    }
}

#[tokio::test]
async fn p3_two_fast_clocks_of_four_move_no_servers_time_though_they_answer_first() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let node = &rig.witnesses[0];
    panel.say([later_by(9), later_by(9), HONEST]);
    let late = timeout(Duration::from_secs(2), answer_late(node, Duration::from_millis(20)));
    assert_eq!(tokio::join!(late, generation_at(&node.member.http)).1, Some(0));
    assert_eq!(node.archive.open_epoch(), rig.group.now());
}

#[tokio::test]
async fn p3_latest_is_kept_only_until_the_next_is_due_though_the_servers_clock_is_slow() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let node = &rig.witnesses[0];
    node.record(&[rig.group.reading(rig.group.now())]);
    panel.say([later_by(1); 4]);
    answers_at(&node.member.http, Nonce([0; 32])).await;
    let answer = get(node, "latest").await;
    assert!(answer.headers["cache-control"].to_str().unwrap().contains("max-age=0,"));
}

#[tokio::test]
async fn p3_a_server_whose_clock_is_ahead_says_nothing_of_an_open_epoch() {
    let group = Group::unhurried();
    let true_now = group.now() - 500;
    let node = Node::keyed(1, &group, true_now - 1);
    node.meet_witnesses().say([later_by(-500); 3]);
    node.record(&[group.reading(true_now - 1)]);
    node.catch_up();
    eventually("it has caught up", async || node.archive.is_current()).await;
    for epoch in [true_now + 1, true_now + 499] {
        assert_eq!(get(&node, &format!("epochs/{epoch}")).await.status, 404);
    }
}

/// Of the three that settled it, one lies. The fourth has heard nothing.
#[tokio::test]
async fn p2_a_server_whose_clock_is_behind_denies_no_reading() {
    for hours in [1, 8] {
        let group = Group::unhurried();
        let true_now = group.now() + hours;
        let node = Node::keyed(1, &group, true_now - 1);
        let unvoted = Word { unvoted_from: true_now, ..later_by(hours as i64) };
        let voted = Word { unvoted_from: true_now + 1, ..unvoted };
        node.meet_witnesses().say([unvoted, unvoted, voted]);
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
        assert_eq!(get(&node, &format!("epochs/{}", true_now + 1)).await.status, 404);
    }
}

/// Every clock is behind, and of the three that settled the epoch one lies.
#[tokio::test]
async fn p2_no_wrong_clock_denies_an_epoch_that_a_quorum_has_voted_on() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, settled) = (&rig.witnesses[0], rig.group.now() + 5);
    let voted = Word { unvoted_from: settled + 1, ..HONEST };
    panel.say([HONEST, HONEST, voted, voted]);
    let answer = get(node, &format!("epochs/{settled}")).await;
    assert_eq!(answer.json().ok(), Some(node.archive.json(settled, None)));
    assert_eq!(get(node, &format!("epochs/{}", settled + 1)).await.status, 404);
}

#[tokio::test]
async fn p2_an_epoch_that_is_past_its_deadline_without_a_vote_is_not_open() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, overdue) = (&rig.witnesses[0], rig.group.now() + 1);
    panel.say([later_by(2); 4]);
    let answer = get(node, &format!("epochs/{overdue}")).await;
    assert_eq!(answer.json().ok(), Some(node.archive.json(overdue, None)));
}

#[tokio::test]
async fn p1_an_answer_to_a_round_that_began_before_the_question_does_not_count() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let node = &rig.witnesses[0];
    panel.say([HONEST; 0]);
    let second = async {
        let nonce = node.archive.question().wait_for(Option::is_some).await.unwrap().unwrap();
        let delayed = Panel::default();
        delayed.say([HONEST; 4]);
        let answers = delayed.answers(nonce);
        let deliver = async {
            sleep(Duration::from_millis(300)).await;
            answers.into_iter().for_each(|it| node.archive.record_answer(nonce, it));
        };
        tokio::join!(generation_at(&node.member.http), deliver).0
    };
    assert_eq!(tokio::join!(generation_at(&node.member.http), second), (Some(0), None));
}

#[tokio::test]
async fn a_server_that_has_heard_nobody_calls_no_epoch_open_by_its_own_clock() {
    let group = Group::unhurried();
    let (node, next) = (Node::keyed(1, &group, group.now()), group.now() + 1);
    node.record(&[group.reading(next - 1)]);
    for (has_witnesses, statuses) in [(false, [503, 503]), (true, [404, 200])] {
        has_witnesses.then(|| node.meet_witnesses());
        let one = get(&node, &format!("epochs/{next}")).await;
        let range = get(&node, &format!("epochs?from=0&to={next}")).await;
        assert_eq!([one.status, range.status], statuses);
    }
}

#[tokio::test]
async fn p3_a_stream_keeps_the_witnesses_time_after_the_server_is_cut_off() {
    for hours in [-1, 1] {
        let group = group_at(300, 0);
        let true_now = || group.now().strict_add_signed(hours * HOUR_MS / 300);
        let node = Node::keyed(1, &group, true_now() - 20_000);
        let panel = node.meet_witnesses();
        panel.say([later_by(hours); 3]);
        answers_at(&node.member.http, Nonce([0; 32])).await;
        panel.say([HONEST; 0]);
        let opened = true_now();
        let events = client().stream(&node.member.http, "/v1/reaches/r07/stream", None).await;
        let mut events = events.unwrap();
        for count in 0..8 {
            let (epoch, verdict) = next(&mut events).await;
            assert!(
                verdict == Verdict::Unknown && (opened + count - 4..true_now()).contains(&epoch)
            );
        }
    }
}

/// As when every clock was slow and is put right, so that the witnesses wait for their keepers.
#[tokio::test]
async fn p2_history_by_date_leaves_out_an_epoch_of_the_wall_clocks_past_only_on_a_quorums_word() {
    let group = Group::unhurried();
    let first = group.now() - 500;
    let mut node = Node::keyed(1, &group, first);
    node.serve_with(Limits::node(32), |it| it.for_relay());
    let panel = node.meet_witnesses();
    panel.say([later_by(-490); 3]);
    node.record(&group.readings(first..first + 12));
    node.catch_up();
    eventually("it has caught up", async || node.archive.is_current()).await;
    let end = timestamp(group.schedule.tick_ms(first + 99));
    let path = format!("history.csv?from=1970-01-01&to={end}");
    for (word, unknown) in [(Some(later_by(-490)), 0), (None, 88)] {
        panel.say([word; 3]);
        let answer = get(&node, &path).await;
        let count = |status| str::from_utf8(&answer.body).unwrap().matches(status).count();
        assert_eq!((count("signed"), count("unknown")), (12, unknown));
    }
}

/// As after a pause in which all its clocks stood still.
#[tokio::test]
async fn p3_a_server_asks_for_the_time_when_the_outcomes_do_not_fit_its_own() {
    let (rig, panel) = on_the_charter(group_at(300, 0)).await;
    let archive = &rig.witnesses[0].archive;
    panel.say([later_by(2); 3]);
    rig.witnesses[0].record(&[rig.group.reading(rig.group.now() + 12_000)]);
    let least_ms = now_ms() + 2 * HOUR_MS as u64;
    eventually("it has the time", async || archive.present_ms() >= least_ms).await;
}

#[tokio::test]
async fn p3_witnesses_that_have_fallen_silent_are_not_asked_again_and_again() {
    let (_rig, panel) = on_the_charter(group_at(100, 0)).await;
    panel.say([HONEST; 0]);
    let before = panel.questions();
    sleep(Duration::from_secs(2)).await;
    assert!(panel.questions() <= before + 1);
}

#[tokio::test]
async fn p1_a_crowd_shares_a_stations_rounds_and_each_client_gets_answers_to_its_own_nonce() {
    let mut node = Node::new(1, Group::unhurried().schedule);
    let (panel, began) = (node.meet_witnesses(), Instant::now());
    node.serve_with(Limits::node(1), Server::for_station);
    let ask = async |client: u8| {
        for turn in 0..40 {
            let nonce = Nonce([client; 32]).join(Nonce([turn; 32]));
            assert_eq!(answers_at(&node.member.http, nonce).await.len(), 4);
        }
    };
    join_all((0..40).map(ask)).await;
    // One at the start, 20 that it had saved, and four a second.
    assert!(panel.questions() as u128 <= 21 + began.elapsed().as_millis() / 250);
}

#[tokio::test]
async fn a_client_gets_whatever_answers_have_come_and_a_bad_nonce_is_refused() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, nonce) = (&rig.witnesses[0], Nonce([0xab; 32]));
    let upper = format!("present?nonce={}", "AB".repeat(32));
    assert_eq!(get(node, &upper).await.headers["cache-control"], "no-store");
    for query in ["", "?nonce=", "?nonce=ab", &format!("?nonce={nonce}00")] {
        let refusal = get(node, &format!("present{query}")).await.success().unwrap_err();
        assert!(
            matches!(&refusal, ClientError::Refused { status: 400, error, .. } if error.contains("nonce"))
        );
    }
    panel.say([HONEST; 2]);
    assert_eq!(answers_at(&node.member.http, nonce).await.len(), 2);
    panel.say([HONEST; 0]);
    assert_eq!(get(node, &upper).await.status, 503);
}

#[tokio::test]
async fn p1_a_relay_gets_a_quorums_answers_through_one_witness() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (relay, coming) = (current_relay(&rig).await, format!("epochs/{}", rig.group.now() + 1));
    assert_eq!(status_at(&relay, &coming).await, 404);
    assert_eq!(answers_at(&relay.http, Nonce([7; 32])).await.len(), 4);
    panel.say([HONEST; 2]);
    let (roster, epoch) = tokio::join!(status_at(&relay, "roster"), status_at(&relay, &coming));
    assert_eq!([roster, epoch], [503; 2]);
}

#[tokio::test]
async fn p1_a_relay_takes_no_replayed_answer_and_none_that_its_clients_could_not_check() {
    for padding in [None, Some(vec![Nonce([1; 32]); SignedPresent::MAX_PATH])] {
        let (mut rig, panel) = on_the_charter(Group::unhurried()).await;
        let relay = current_relay(&rig).await;
        let lie = async move |Query(query): Query<BTreeMap<String, String>>| {
            let asked = basin_api::wire::text::Text::from_text(&query["nonce"]).unwrap();
            let first = if padding.is_some() { asked } else { Nonce([0; 32]) };
            let path = padding.unwrap_or_default();
            let answers = panel.answers(path.iter().copied().fold(first, Nonce::join));
            let with_path = |it| PresentJson::from(SignedPresent { path: path.clone(), ..it });
            Json(Vec::from_iter(answers.into_iter().map(with_path)))
        };
        let route = Router::new().route("/v1/reaches/r07/present", axum::routing::get(lie));
        rig.witnesses[0].serve_instead(route);
        assert_eq!(generation_at(&relay.http).await, None);
        eventually("it is counted", async || relay.metric("basin_relay_forgeries_total") > 0).await;
        rig.start(1..2);
        assert_eq!(generation_at(&relay.http).await, Some(0));
    }
}

#[tokio::test]
async fn a_follower_is_told_what_the_servers_clock_shows() {
    let (group, began_ms) = (Group::unhurried(), now_ms());
    let node = Node::keyed(1, &group, group.now());
    node.record(&[group.reading(group.now())]);
    let (path, last) = ("/v1/reaches/r07/stream?rosters_after=0", Some(group.now() - 1));
    let mut events = client().stream(&node.member.http, path, last).await.unwrap();
    assert_eq!(events.next(PATIENCE).await.unwrap().kind, "key");
    let event: EventJson = events.next(PATIENCE).await.unwrap().json().unwrap();
    assert!(event.clock_ms.is_some_and(|it| (began_ms..=now_ms()).contains(&it)));
}

/// That witness keeps the newest reading back, and the relay's clock is too slow to miss it.
#[tokio::test]
async fn a_relay_takes_one_witnesss_latest_only_if_a_quorum_bears_it_out() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (first, witness) = (rig.first_epoch, &rig.witnesses[0]);
    witness.record(&[rig.group.reading(first)]);
    panel.say([HONEST]);
    let relay = rig.relay();
    relay.until_holding(rig.group.reading(first)).await;
    let voted = Word { unvoted_from: first + 2, ..HONEST };
    for _ in 0..2 {
        sleep(Duration::from_secs(3)).await;
        assert_eq!(status_at(&relay, "latest").await, 503);
        panel.say([HONEST, voted, voted, voted]);
    }
    witness.record(&[rig.group.reading(first + 1)]);
    eventually("one witness is enough", async || relay.archive.is_current()).await;
    assert_eq!(relay.archive.latest().unwrap().epoch, first + 1);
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
    rig.hear_the_others(0);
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

/// A recovery has put another roster of generation 1 in the place of this server's.
#[tokio::test]
async fn p2_a_server_on_a_dropped_branch_gives_no_roster() {
    let (mut rig, panel) = on_the_charter(Group::unhurried()).await;
    let now = rig.group.now();
    amend(&mut rig, now);
    rig.witnesses[0].learn(&rig.rosters);
    panel.say([SWAPPED; 4]);
    let server = &rig.witnesses[0].member.http;
    eventually("its own is confirmed", async || generation_at(server).await == Some(1)).await;
    let generation = basin_reading::ChainPosition { recovery: 2, generation: 1 }.number();
    panel.say([Word { generation, ..HONEST }; 4]);
    let given = generation_at(&rig.witnesses[0].member.http).await;
    assert_eq!(given, None, "a dropped roster is confirmed");
}
