//! B1: getting a link, keeping it, and saying why there is none.

use std::time::Duration;

use std::sync::Arc;

use basin_protocol::Lane;
use basin_reading::ReachId;
use basin_transport::Versions;

use crate::net::{LAN, Links, Net, PERIOD, SLOW, address, identity, ms};

/// A witness and a station behind NAT, and two witnesses.
const PAIRS: [(usize, usize); 2] = [(1, 1), (2, 0)];

#[test]
fn nodes_that_start_together_lose_nothing_and_stay_connected() {
    for (witnesses, stations) in [(4, 30), (7, 0)] {
        let mut net = Net::new(witnesses, stations, SLOW);
        let all = 0..witnesses + stations;
        all.clone().for_each(|from| net.send(from, all.clone(), b"early", Lane::Urgent));
        net.run(ms(2000));
        let connections =
            |net: &Net| Vec::from_iter(all.clone().map(|it| net.counters(it).connections));
        let before = connections(&net);
        net.run(ms(100_000));
        assert_eq!(connections(&net), before);
        for index in all.clone() {
            let peers = if net.nodes[index].is_witness { all.len() - 1 } else { witnesses };
            assert_eq!(net.texts(index).len(), peers);
        }
    }
}

#[test]
fn a_witness_is_found_at_whichever_of_its_names_addresses_works() {
    for order in [[0, 1], [1, 0]] {
        let mut net = Net::new(1, 2, SLOW);
        let host = order.map(|it| address(it).to_string()).join(",");
        Arc::make_mut(&mut net.peers[0].member).peer = host;
        net.restart(2);
        assert!(net.can_talk_within([0, 2], ms(600)), "{order:?}");
    }
}

/// The links do not vary, so the same witness always answers first.
#[test]
fn a_witness_is_found_though_another_answers_at_one_of_its_names_addresses() {
    for (witness, order) in [(0, [0, 1]), (0, [1, 0]), (1, [0, 1]), (1, [1, 0])] {
        let mut net = Net::new(2, 1, Links { one_way_us: (30_000, 30_001), ..SLOW });
        let host = order.map(|it| address(it).to_string()).join(",");
        Arc::make_mut(&mut net.peers[witness].member).peer = host;
        net.restart(2);
        net.run(ms(5000));
        assert!(net.can_talk_within([witness, 2], ms(100)), "{witness} at {order:?}");
    }
}

#[test]
fn nobody_dials_a_station_and_a_station_answers_nobody() {
    let mut net = Net::new(1, 1, LAN);
    net.nodes[1].is_cut_off = true;
    net.send(0, [1], b"report", Lane::Urgent);
    net.run(ms(10_000));
    assert_eq!(net.counters(0).sent_packets, 0);

    let mut net = Net::new(2, 0, LAN);
    net.nodes[1].settings.listens = false;
    net.peers[0].is_witness = false;
    net.restart(1);
    net.run(ms(10_000));
    assert!(net.counters(1).received_packets > 0);
    assert_eq!(net.counters(1).sent_packets, 0);
}

#[test]
fn after_a_restart_an_idle_link_is_back_within_two_epochs() {
    restart_an_idle_link(false, ms(6200));
}

#[test]
fn after_a_restart_a_station_that_awaits_a_signature_is_back_in_about_a_second() {
    restart_an_idle_link(true, ms(1200));
}

fn restart_an_idle_link(is_waiting: bool, stations_limit: Duration) {
    for ((witnesses, stations), restarted) in PAIRS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut net = Net::connected(witnesses, stations, SLOW);
        for idle_ms in (0..6000).step_by(610).chain((2000..3000).step_by(110)) {
            net.nodes[1].transport.stay_in_reach(is_waiting, net.now);
            assert!(net.can_talk_within([0, 1], ms(100)));
            net.run(ms(idle_ms));
            net.restart(restarted);
            let took = net.time_to_connect([0, 1]);
            // A station finds out by its next knock. Whoever has restarted dials at once.
            let limit = if stations == 1 && restarted == 0 { stations_limit } else { ms(400) };
            assert!(
                took < limit,
                "{took:?} for node {restarted} of {witnesses}, after {idle_ms} ms"
            );
            assert!(net.can_talk_within([0, 1], ms(100)));
        }
    }
}

#[test]
fn a_partition_of_any_length_heals_at_once() {
    heal_partitions(true, ms(1100));
}

#[test]
fn a_partition_heals_within_two_epochs_at_a_station_that_awaits_nothing() {
    heal_partitions(false, ms(6200));
}

fn heal_partitions(is_waiting: bool, stations_limit: Duration) {
    for (witnesses, stations) in PAIRS {
        for outage_ms in [300, 1100, 2300, 2500, 4000, 4700, 4900, 20_000, 29_900, 30_100, 600_000]
        {
            for talkers in [&[][..], &[0], &[1], &[0, 1]] {
                let mut net = Net::connected(witnesses, stations, SLOW);
                net.nodes[1].transport.stay_in_reach(is_waiting, net.now);
                net.nodes[1].is_cut_off = true;
                talkers.iter().for_each(|&from| net.send(from, [1 - from], b"lost", Lane::Urgent));
                net.run(ms(outage_ms));
                net.nodes[1].is_cut_off = false;
                net.run(if stations == 1 { stations_limit } else { ms(1100) });
                let is_back = net.can_talk_within([0, 1], ms(100));
                assert!(is_back, "{outage_ms} ms, {talkers:?} talking, {witnesses} witnesses");
            }
        }
    }
}

#[test]
fn a_partition_during_the_handshake_heals_at_once() {
    for (witnesses, stations) in PAIRS {
        for cut_at_ms in (10..400).step_by(30) {
            for outage_ms in [500, 3000, 7000, 9500, 12_000] {
                let mut net = Net::new(witnesses, stations, SLOW);
                net.run(ms(cut_at_ms));
                net.nodes[1].is_cut_off = true;
                net.run(ms(outage_ms));
                net.nodes[1].is_cut_off = false;
                net.run(ms(1400));
                assert!(net.can_talk_within([0, 1], ms(100)), "{outage_ms} ms from {cut_at_ms}");
            }
        }
    }
}

#[test]
fn a_stall_of_two_seconds_loses_no_message_and_no_connection() {
    let mut net = Net::connected(1, 1, SLOW);
    net.nodes[1].is_cut_off = true;
    assert!(!net.can_talk_within([0, 1], ms(2000)));
    net.nodes[1].is_cut_off = false;
    net.run(ms(700));
    assert_eq!([0, 1].map(|index| net.texts(index).len()), [2, 2]);
    assert_eq!(net.counters(0).connections, 1);
}

#[test]
fn a_station_that_changes_links_repeats_its_message_at_once_on_the_same_connection() {
    for cut_ms in [2500, 2700, 2900] {
        let mut net = Net::connected(1, 1, SLOW);
        let is_answered = |net: &Net| net.nodes[1].transport.contacts().all(|it| it.is_answering);
        net.nodes[1].is_cut_off = true;
        net.send(1, [0], b"report", Lane::Urgent);
        net.run(ms(cut_ms));
        assert!(!is_answered(&net));
        (net.nodes[1].is_cut_off, net.nodes[1].ip) = (false, [198, 51, 100, 1].into());
        net.change_path(1);
        net.run(ms(70));
        assert_eq!(net.texts(0), [b"report"]);
        net.run(ms(300));
        assert!(is_answered(&net));
        assert_eq!(net.counters(0).connections, 1);
    }
}

#[test]
fn a_nat_keeps_the_mapping_of_a_station_with_nothing_to_say() {
    let mut net = Net::connected(1, 1, SLOW);
    net.run(ms(300_000));
    net.send(0, [1], b"plan", Lane::Urgent);
    net.run(ms(70));
    assert_eq!(net.texts(1), [b"plan"]);
    assert_eq!(net.counters(0).connections, 1);
}

#[test]
fn a_station_whose_address_changes_keeps_its_connection_and_its_messages() {
    // Less than the stall of two seconds that an epoch survives.
    change_addresses(true, ms(900));
}

#[test]
fn a_station_that_awaits_nothing_is_found_at_a_new_address_by_its_next_knock() {
    change_addresses(false, ms(4500));
}

fn change_addresses(is_waiting: bool, silent_limit: Duration) {
    for (is_new_ip, is_talking) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut net = Net::connected(1, 1, SLOW);
        net.nodes[1].transport.stay_in_reach(is_waiting, net.now);
        for round in 0..20 {
            assert!(net.can_talk_within([0, 1], ms(2000 + 47 * u64::from(round))));
            net.nodes[1].mappings.clear();
            if is_new_ip {
                net.nodes[1].ip = [198, 51, 100, round].into();
            }
            net.send(0, [1], &[round; 2000], Lane::Urgent);
            if is_talking {
                net.send(1, [0], b"report", Lane::Urgent);
                net.run(ms(70));
                assert_eq!(net.texts(0), [b"report"]);
            }
            net.run(if is_talking { ms(200) } else { silent_limit });
            assert!(net.texts(1) == [[round; 2000]], "{is_new_ip}, {is_talking}, {round}");
        }
        assert_eq!(net.counters(0).connections, 1);
    }
}

#[test]
fn a_witness_whose_packets_come_from_another_address_is_still_reached() {
    let mut net = Net::new(1, 1, SLOW);
    net.nodes[0].ip = [198, 51, 100, 1].into();
    assert!(net.can_talk_within([0, 1], ms(1000)));
}

#[test]
fn on_a_lan_a_dead_witness_costs_1500_bytes_and_then_400_an_epoch() {
    let mut all = Vec::new();
    for (witnesses, stations) in PAIRS {
        let mut net = Net::connected(witnesses, stations, LAN);
        net.nodes[0].is_cut_off = true;
        let mut sent_bytes = Vec::new();
        for epoch in 0..10 {
            let before = net.counters(1).sent_bytes;
            net.send(1, [0], &[epoch; 100], Lane::Urgent);
            net.run(ms(4900));
            sent_bytes.push(net.counters(1).sent_bytes - before);
        }
        all.push(sent_bytes);
    }
    assert!(
        all.iter().all(|it| it[0] < 1500 && it[1..].iter().all(|bytes| *bytes < 400)),
        "{all:?}"
    );
}

#[test]
fn a_dead_witness_costs_a_few_hundred_bytes_an_epoch_and_its_old_messages_are_dropped() {
    let mut net = Net::connected(1, 1, SLOW);
    net.nodes[0].is_cut_off = true;
    let mut sent_bytes = Vec::new();
    for epoch in 0..10 {
        let before = net.counters(1).sent_bytes;
        net.send(1, [0], &[epoch; 100], Lane::Urgent);
        net.run(if epoch < 9 { PERIOD } else { ms(1000) });
        sent_bytes.push(net.counters(1).sent_bytes - before);
    }
    assert!(sent_bytes[0] < 2500, "{sent_bytes:?}");
    assert!(sent_bytes[1..].iter().all(|bytes| *bytes < 550), "{sent_bytes:?}");
    net.nodes[0].is_cut_off = false;
    net.restart(0);
    net.run(ms(1000));
    assert_eq!(net.texts(0), [[9; 100]]);
}

#[test]
fn one_long_dead_witness_gets_a_knock_in_three_seconds_and_is_found_within_an_epoch() {
    let mut net = Net::connected(4, 1, SLOW);
    net.nodes[0].is_cut_off = true;
    net.send(4, [0], b"report", Lane::Urgent);
    net.send(1, [0], b"vote", Lane::Urgent);
    net.run(ms(30_000));
    let [of_a_witness, before] = [1, 4].map(|node| net.counters(node).sent_packets);
    net.run(ms(58_000));
    assert!(net.counters(1).sent_packets - of_a_witness <= 20 + 20);
    // Each of the living gets ten.
    assert!(net.counters(4).sent_packets - before <= 30 + 20);
    net.nodes[0].is_cut_off = false;
    net.restart(0);
    assert!(net.time_to_connect([0, 4]) < PERIOD);
}

#[test]
fn a_peer_that_is_still_heard_keeps_its_connection_and_is_asked_less_and_less() {
    let mut net = Net::connected(1, 1, LAN);
    assert!(net.can_talk_within([0, 1], ms(100)));
    // These are sealed beforehand, since a witness that hears nothing would give up by itself.
    let calls = Vec::from_iter((0..25).map(|_| {
        net.send(0, [1], b"call", Lane::Once);
        net.nodes[0].transport.flush(net.now);
        net.nodes[0].transport.packets().remove(0).1
    }));
    net.nodes[0].is_cut_off = true;
    net.send(1, [0], b"report", Lane::Resent);
    let mut sent = Vec::new();
    for call in calls {
        net.nodes[1].transport.receive(address(0), &call, net.now);
        net.run(ms(1000));
        sent.push(net.counters(1).sent_packets);
    }
    assert!(sent[24] - sent[19] <= 4, "{sent:?}");
    assert_eq!(net.nodes[1].transport.peer_keys().count(), 1);
}

#[test]
fn a_station_says_which_witness_it_cannot_reach_and_why() {
    type Fault = fn(&mut Net);
    let faults: [(Fault, &str); 5] = [
        (|net| net.nodes[0].is_cut_off = true, "does not answer"),
        (|net| net.nodes[0].identity = identity(99), "another key"),
        (|net| net.nodes[0].settings.reach = ReachId(2), "does not serve this reach"),
        (
            |net| net.nodes[0].settings.versions = Versions { oldest: 98, newest: 99 },
            "versions 98 to 99",
        ),
        (|net| Arc::make_mut(&mut net.peers[0].member).peer = "w:1".into(), "does not resolve"),
    ];
    for (fault, clue) in faults {
        let mut net = Net::new(2, 1, SLOW);
        let (settings, peer) = (net.nodes[0].settings, net.peers[0].clone());
        fault(&mut net);
        [0, 2].into_iter().for_each(|index| net.restart(index));
        net.send(2, [0], b"private", Lane::Urgent);
        net.run(ms(3000));
        for _ in 0..30 {
            let warnings = net.warnings(2);
            assert!(
                warnings.starts_with("cannot reach n0 at ") && warnings.contains(clue),
                "{warnings}"
            );
            assert!(!warnings.contains("n1"), "{warnings}");
            net.run(ms(1000));
        }
        assert!(net.texts(0).is_empty());

        (net.nodes[0].settings, net.nodes[0].identity, net.peers[0]) =
            (settings, identity(0), peer);
        net.nodes[0].is_cut_off = false;
        net.restart(0);
        net.set_peers(2, [0, 1]);
        net.run(ms(6000));
        assert_eq!(net.warnings(2), "");
        assert!(net.can_talk_within([0, 2], ms(100)));
    }
}

#[test]
fn a_witness_that_is_not_expected_is_worth_no_warning() {
    let mut net = Net::new(1, 1, SLOW);
    (net.nodes[0].is_cut_off, net.peers[0].is_expected) = (true, false);
    net.restart(1);
    net.run(ms(10_000));
    assert_eq!(net.warnings(1), "");
}

#[test]
fn ranges_of_versions_need_only_overlap_and_a_mismatch_is_seen_on_both_sides() {
    for (oldest, newest, do_overlap) in [(1, 4, true), (6, 9, true), (1, 3, false), (7, 9, false)] {
        let mut net = Net::new(1, 1, LAN);
        net.nodes[0].settings.versions = Versions { oldest: 4, newest: 6 };
        net.nodes[1].settings.versions = Versions { oldest, newest };
        (0..2).for_each(|index| net.restart(index));
        assert_eq!(net.can_talk_within([0, 1], ms(1000)), do_overlap);
        for warnings in [net.warnings(0), net.warnings(1)] {
            let names_both =
                warnings.contains("4 to 6") && warnings.contains(&format!("{oldest} to {newest}"));
            assert_eq!(names_both, !do_overlap, "{warnings}");
        }
    }
}

#[test]
fn a_station_without_a_route_does_not_blame_the_witness() {
    let mut net = Net::new(1, 1, SLOW);
    net.nodes[1].is_cut_off = true;
    for (no_route, said) in [(Some("no route"), "no route"), (None, "it does not answer")] {
        net.nodes[1].transport.note_route(&address(0).to_string(), no_route);
        net.run(ms(5000));
        assert!(net.warnings(1).contains(said), "{}", net.warnings(1));
    }
}

#[test]
fn a_path_that_loses_long_packets_is_named() {
    let mut net = Net::new(1, 1, SLOW);
    net.nodes[1].longest_packet_bytes = 1200;
    net.run(ms(12_000));
    assert!(net.warnings(1).contains("MTU"), "{}", net.warnings(1));
    net.nodes[1].longest_packet_bytes = basin_transport::MAX_PACKET_BYTES;
    net.run(ms(8000));
    assert_eq!(net.warnings(1), "");
}

#[test]
fn two_machines_with_one_identity_both_say_so_until_one_is_gone() {
    let mut net = Net::connected(3, 2, SLOW);
    net.nodes[4].identity = identity(3);
    net.restart(4);
    net.run(ms(40_000));
    for copy in [3, 4] {
        assert_eq!(net.warnings(copy).matches("one identity").count(), 1, "{}", net.warnings(copy));
    }
    net.nodes[4].is_cut_off = true;
    net.run(ms(75_000));
    assert_eq!(net.warnings(3), "");
}

#[test]
fn neither_a_restarting_witness_nor_a_failing_radio_looks_like_a_second_machine() {
    let mut net = Net::connected(1, 1, SLOW);
    for turn in 0..20 {
        net.nodes[1].is_cut_off = turn >= 5;
        if turn < 5 {
            net.restart(0);
        }
        net.can_talk_within([0, 1], ms(turn * 1000));
        net.nodes[1].is_cut_off = false;
        net.run(ms(8000));
        assert_eq!(net.warnings(1), "", "turn {turn}");
    }
}

#[test]
fn l2_a_station_that_cannot_connect_to_a_parked_witness_sends_little_and_connects_after_the_wake() {
    let mut net = Net::new(1, 1, SLOW);
    let now = net.now;
    net.nodes[0].transport.park(true, now);
    net.nodes[1].longest_packet_bytes = 200;
    net.run(12 * PERIOD);
    let sent = net.counters(1).sent_packets;
    assert!(sent < 3 * 12, "{sent}");
    net.nodes[1].longest_packet_bytes = usize::MAX;
    let now = net.now;
    net.nodes[0].transport.park(false, now);
    assert!(net.time_to_connect([0, 1]) < 5 * PERIOD);
    assert!(net.can_talk_within([0, 1], PERIOD));
}

#[test]
fn l2_a_station_that_is_woken_sends_one_packet_and_no_knock() {
    let mut net = Net::new(1, 1, LAN);
    net.run(PERIOD);
    let now = net.now;
    net.nodes[1].transport.park(true, now);
    net.run(ms(12_000));
    let sent = net.counters(1).sent_packets;
    // Another witness's notice comes first, and makes the quorum.
    let now = net.now;
    net.nodes[1].transport.park(false, now);
    net.run(ms(20));
    net.send(0, [1], b"woken", Lane::Resent);
    net.run(ms(600));
    assert_eq!(net.counters(1).sent_packets, sent + 1);
}

#[test]
fn l2_a_parked_station_finds_witnesses_that_have_all_restarted_within_two_epochs() {
    for parked_s in 0..42 {
        let mut net = Net::connected(5, 1, SLOW);
        net.nodes[5].transport.park(true, net.now);
        net.run(ms(1000 * parked_s));
        (0..5).for_each(|it| net.restart(it));
        net.nodes[5].connected.clear();
        net.run(2 * PERIOD);
        assert_eq!(net.nodes[5].connected.len(), 5, "after {parked_s} s");
    }
}

#[test]
fn l2_a_parked_station_knocks_at_each_witness_once_in_twenty_seconds() {
    let mut net = Net::connected(5, 1, SLOW);
    net.nodes[5].transport.park(true, net.now);
    net.run(ms(21_000));
    let sent = net.counters(5).sent_packets;
    net.run(ms(200_000));
    assert_eq!(net.counters(5).sent_packets - sent, 5 * 10);
}

/// It knocks at its witnesses in turn, and only a knock that finds one restarted hurries the others.
#[test]
#[should_panic(expected = "the station has not noticed")]
fn known_issue_a_parked_station_finds_a_restarted_witness_within_two_epochs() {
    for (witnesses, restarted) in [(5, 0), (5, 1), (5, 2), (5, 3), (5, 4), (1, 0)] {
        let mut net = Net::connected(witnesses, 1, SLOW);
        let station = net.nodes.len() - 1;
        net.nodes[station].transport.park(true, net.now);
        net.restart(restarted);
        let time = net.time_to_connect([restarted, station]);
        assert!(time < 2 * PERIOD, "the station has not noticed");
    }
}
