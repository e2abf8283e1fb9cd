//! Questions about the present, beside slow links and several wrong clocks.

use std::time::Duration;

use axum::Router;
use basin_archive::{Keyed, now_ms};
use basin_reading::Schedule;
use tokio::time::{sleep, timeout};

use crate::api::get;
use crate::present::{HONEST, answer_late, generation_at, later_by, on_the_charter};
use crate::rig::{Group, Node, Rig, eventually};

#[tokio::test]
async fn p3_fast_clocks_move_no_time_that_a_witness_shares_until_an_outcome_bears_them_out() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, now, fast) = (&rig.witnesses[0], rig.group.now(), later_by(9));
    panel.say([fast; 3]);
    let late = timeout(Duration::from_secs(2), answer_late(node, Duration::from_millis(20)));
    assert_eq!(tokio::join!(late, generation_at(&node.member.http)).1, Some(0));
    assert_eq!(node.archive.open_epoch(), now);

    panel.say([fast, fast, HONEST]);
    generation_at(&node.member.http).await;
    assert_eq!(node.archive.open_epoch(), now);

    node.record(&[rig.group.reading(now + 2)]);
    generation_at(&node.member.http).await;
    assert_eq!(node.archive.open_epoch(), now + 9);
}

/// One witness is dead and another is ahead, so the poller's rounds last as long as they may.
#[tokio::test]
async fn p1_a_client_that_polls_the_coming_epoch_costs_no_other_its_roster() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let (node, coming) = (&rig.witnesses[0], format!("epochs/{}", rig.group.now() + 1));
    panel.say([HONEST, HONEST, later_by(9)]);
    let just_after = async {
        node.archive.question().wait_for(Option::is_some).await.unwrap();
        generation_at(&node.member.http).await
    };
    assert_eq!(tokio::join!(just_after, get(node, &coming)).0, Some(0));
}

#[tokio::test]
async fn p1_a_roster_is_given_after_a_stall_that_outlasts_a_whole_round() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    let node = &rig.witnesses[0];
    panel.say([HONEST; 0]);
    let stall = async {
        let mut question = node.archive.question();
        let first = *question.wait_for(Option::is_some).await.unwrap();
        question.wait_for(|it| *it != first).await.unwrap();
        panel.say([HONEST; 4]);
    };
    assert_eq!(tokio::join!(stall, generation_at(&node.member.http)).1, Some(0));
}

/// Whether a relay that reaches no quorum comes to go by the clocks of so many servers.
async fn follows_slower_servers(count: usize) -> bool {
    let mut rig = Rig::new(Group::unhurried(), 0);
    for witness in &mut rig.witnesses[..count] {
        let dated = async || [("date", "Sun, 15 Jun 2025 15:06:40 GMT")];
        witness.serve_instead(Router::new().fallback(dated));
    }
    let relay = rig.relay();
    let follows = async || relay.archive.present_ms() < now_ms() - 3_600_000;
    match count {
        2.. => eventually("its time comes back", follows).await,
        _ => sleep(Duration::from_secs(3)).await,
    }
    follows().await
}

#[tokio::test]
async fn p3_without_a_quorum_two_servers_set_a_fast_clock_back_but_one_cannot() {
    assert_eq!(tokio::join!(follows_slower_servers(2), follows_slower_servers(1)), (true, false));
}

/// A liar would say the same to a relay whose clock is right, and its warnings would then expire.
#[tokio::test]
#[should_panic(expected = "it keeps its fast clock")]
async fn known_issue_one_honest_server_sets_a_fast_clock_back() {
    assert!(follows_slower_servers(1).await, "it keeps its fast clock");
}

#[tokio::test]
#[should_panic(expected = "its time has run ahead")]
async fn known_issue_three_fast_clocks_beside_a_dead_witness_move_no_servers_time() {
    let (rig, panel) = on_the_charter(Group::unhurried()).await;
    panel.say([later_by(9); 3]);
    let node = &rig.witnesses[0];
    eventually("they answer", async || generation_at(&node.member.http).await.is_some()).await;
    assert_eq!(node.archive.open_epoch(), rig.group.now(), "its time has run ahead");
}

#[tokio::test]
async fn a_node_waits_for_the_epoch_of_its_start_only_until_that_is_due() {
    let group = Group::on(Schedule { period_ms: 2000, phase_ms: now_ms() % 2000 });
    let (node, proof) = (Node::new(1, group.schedule), "proof".into());
    node.archive.publish_key(Keyed { key: group.key(), first_epoch: group.now(), proof });
    node.archive.await_the_running_epoch();
    node.catch_up();
    eventually("it has caught up", async || node.archive.is_current()).await;
    assert!(node.archive.is_healthy());
}
