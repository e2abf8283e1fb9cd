//! Who is heard: restarts, partitions, strangers and floods.

use std::time::Duration;

use basin_protocol::Lane;
use basin_protocol::machine::MAX_MESSAGE_BYTES;
use basin_reading::ReachId;

use super::net::{CELLULAR, LAN, Links, Net, SETTINGS, identity, ms};

const SLOW: Links = Links { loss_per_million: 0, ..CELLULAR };

fn texts(net: &mut Net, index: usize) -> Vec<Vec<u8>> {
    net.take_received(index).into_iter().map(|received| received.bytes.into()).collect()
}

/// Whether nodes 0 and 1 each get the other's message, on both lanes, in time.
fn can_talk_within(net: &mut Net, limit: Duration) -> bool {
    for (from, lane) in [(0, Lane::Urgent), (1, Lane::Urgent), (0, Lane::Bulk), (1, Lane::Bulk)] {
        net.send(from, &[1 - from], b"ping", lane);
    }
    net.run(limit);
    [0, 1].map(|index| texts(net, index).iter().filter(|text| *text == b"ping").count()) == [2, 2]
}

#[test]
fn nodes_that_start_together_connect_once_and_lose_nothing() {
    let mut net = Net::new(7, SLOW, SETTINGS);
    (0..7).for_each(|from| net.broadcast(from, b"early", Lane::Urgent));
    net.run(ms(10_000));
    for index in 0..7 {
        assert_eq!(texts(&mut net, index).len(), 6);
        assert_eq!(net.counters(index).connections, 6);
    }
}

#[test]
fn a_restarted_peer_gets_what_was_sent_to_its_old_connection() {
    for restarted in [0, 1] {
        let mut net = Net::connected(2, SLOW, SETTINGS);
        for _ in 0..5 {
            net.restart(restarted);
            assert!(can_talk_within(&mut net, ms(600)), "node {restarted}");
            net.run(ms(500));
        }
    }
}

#[test]
fn a_partition_of_any_length_heals_at_once() {
    for outage_ms in [300, 1100, 2300, 2500, 4000, 4700, 4900, 20_000, 29_900, 30_100, 600_000] {
        for talkers in [&[][..], &[0], &[1], &[0, 1]] {
            let mut net = Net::connected(2, SLOW, SETTINGS);
            net.nodes[0].is_cut_off = true;
            talkers.iter().for_each(|&from| net.broadcast(from, b"lost", Lane::Urgent));
            net.run(ms(outage_ms));
            net.nodes[0].is_cut_off = false;
            assert!(can_talk_within(&mut net, ms(1200)), "{outage_ms} ms, {talkers:?} talking");
        }
    }
}

#[test]
fn a_partition_during_the_handshake_heals_at_once() {
    for cut_at_ms in (10..400).step_by(30) {
        for outage_ms in [500, 3000, 7000, 9500, 12_000] {
            let mut net = Net::new(2, SLOW, SETTINGS);
            net.run(ms(cut_at_ms));
            net.nodes[0].is_cut_off = true;
            net.run(ms(outage_ms));
            net.nodes[0].is_cut_off = false;
            assert!(can_talk_within(&mut net, ms(1500)), "{outage_ms} ms from {cut_at_ms}");
        }
    }
}

#[test]
fn a_silent_peer_is_given_up_sooner_when_much_waits_for_it() {
    for (message_bytes, peers_left) in [(100, 1), (5000, 0)] {
        let mut net = Net::connected(2, LAN, SETTINGS);
        net.nodes[1].is_cut_off = true;
        net.broadcast(0, &vec![0; message_bytes], Lane::Urgent);
        net.run(ms(6000));
        assert_eq!(net.connected_peers(0), peers_left);
    }
}

#[test]
fn a_dormant_connection_is_taken_up_again_without_a_handshake() {
    for talkers in [&[0][..], &[1], &[0, 1]] {
        let mut net = Net::connected(2, SLOW, SETTINGS);
        net.nodes[0].is_cut_off = true;
        talkers.iter().for_each(|&from| net.broadcast(from, b"lost", Lane::Urgent));
        net.run(ms(15_000));
        net.nodes[0].is_cut_off = false;
        talkers.iter().for_each(|&from| net.broadcast(from, b"new", Lane::Urgent));
        net.run(ms(1200));
        for from in talkers {
            assert!(texts(&mut net, 1 - from).contains(&b"new".to_vec()), "{talkers:?}");
        }
        assert_eq!([0, 1].map(|index| net.counters(index).connections), [1, 1]);
    }
}

#[test]
fn a_dead_peer_costs_a_few_hundred_bytes_an_epoch_and_its_old_messages_are_dropped() {
    let mut net = Net::connected(2, LAN, SETTINGS);
    net.nodes[1].is_cut_off = true;
    let mut sent_bytes = Vec::new();
    for epoch in 0..10 {
        let before = net.counters(0).sent_bytes;
        net.broadcast(0, &[epoch; 100], Lane::Urgent);
        net.run(ms(4900));
        sent_bytes.push(net.counters(0).sent_bytes - before);
    }
    assert!(sent_bytes[0] < 1500, "{sent_bytes:?}");
    assert!(sent_bytes[1..].iter().all(|bytes| *bytes < 400), "{sent_bytes:?}");
    net.nodes[1].is_cut_off = false;
    net.restart(1);
    net.run(ms(50));
    assert_eq!(texts(&mut net, 1), [[9; 100]]);
}

#[test]
fn an_impostor_at_a_members_address_is_refused_as_dialer_and_as_acceptor() {
    use crate::transport::knock::Knock;
    for (impostor, victim) in [(0, 1), (1, 0)] {
        let mut net = Net::new(2, LAN, SETTINGS);
        let [low, high] = [0, 1].map(|index| net.members[index].key);
        let mut fakes = (100..).map(identity);
        let fake =
            fakes.find(|fake| if impostor == 0 { fake.key() < high } else { fake.key() > low });
        net.nodes[impostor].identity = fake.unwrap();
        net.restart(impostor);
        let mut peers = net.members.clone();
        peers.remove(impostor);
        net.set_peers(impostor, &peers);
        // Knocks are not authenticated, so the impostor can get as far as a handshake.
        let (claimed, actual) = (net.members[impostor].key, net.nodes[impostor].identity.key());
        let (target, now) = (net.members[victim].key, net.now);
        for (to, from, knock) in [
            (victim, impostor, Knock::new(&claimed, &target, 1)),
            (impostor, victim, Knock::new(&target, &actual, 1)),
        ] {
            let source = net.nodes[from].source;
            net.nodes[to].transport.receive(source, &knock.encode(), now);
        }
        net.send(impostor, &[victim], b"forged", Lane::Urgent);
        net.send(victim, &[impostor], b"private", Lane::Urgent);
        net.run(ms(3000));
        assert!(net.counters(0).sent_bytes > 1200 && net.counters(1).sent_bytes > 1200);
        assert_eq!(net.counters(victim).connections, 0);
        assert!(texts(&mut net, 0).is_empty() && texts(&mut net, 1).is_empty());
    }
}

#[test]
fn a_departed_peer_is_refused_until_it_is_a_peer_again() {
    for host in [0, 1] {
        let mut net = Net::connected(2, LAN, SETTINGS);
        net.send(host, &[1 - host], b"farewell", Lane::Urgent);
        net.set_peers(host, &[]);
        net.run(ms(100));
        assert_eq!(texts(&mut net, 1 - host), [b"farewell"]);
        net.send(1 - host, &[host], b"let me in", Lane::Urgent);
        net.run(ms(6000));
        assert!(texts(&mut net, host).is_empty());
        net.set_peers(host, &net.members.clone());
        assert!(can_talk_within(&mut net, ms(100)));
    }
}

#[test]
fn a_peer_is_heard_only_in_its_own_reach() {
    let mut net = Net::connected(2, LAN, SETTINGS);
    let (to, now) = ([net.members[1].key], net.now);
    for lane in [Lane::Urgent, Lane::Bulk] {
        net.nodes[0].transport.send(ReachId(2), &to, b"ping", lane, now);
    }
    assert!(can_talk_within(&mut net, ms(100)));
}

#[test]
fn a_peer_whose_packets_come_from_another_address_is_still_reached() {
    for translated in [0, 1] {
        let mut net = Net::new(2, SLOW, SETTINGS);
        net.nodes[translated].source = ([198, 51, 100, 1], 40_000).into();
        assert!(can_talk_within(&mut net, ms(1000)));
    }
}

#[test]
fn messages_of_every_size_arrive_whole_and_once_through_heavy_loss() {
    let mut net = Net::connected(2, CELLULAR, SETTINGS);
    net.links.loss_per_million = 100_000;
    for lane in [Lane::Urgent, Lane::Bulk] {
        for size_bytes in
            [0, 1, 1100, 1101, 2500, 17_000, 18_000, 65_534, 65_535, MAX_MESSAGE_BYTES]
        {
            let message: Vec<u8> = (0..size_bytes).map(|i| (i % 251) as u8).collect();
            net.send(0, &[1], &message, lane);
            net.run(ms(15_000));
            assert!(texts(&mut net, 1) == [message], "{size_bytes} bytes, {lane:?}");
        }
        net.send(0, &[1], &vec![0; MAX_MESSAGE_BYTES + 1], lane);
        net.run(ms(15_000));
        assert!(texts(&mut net, 1).is_empty());
    }
}

#[test]
fn a_flood_is_held_to_its_budget_and_delays_no_other_peer() {
    let mut net = Net::connected(3, LAN, SETTINGS);
    net.nodes[0].handling_time = ms(1);
    let start = net.now;
    for _ in 0..500 {
        (0..10).for_each(|_| net.send(1, &[0], &[0; 500], Lane::Urgent));
        net.run(ms(10));
    }
    let flood = net.take_received(0).len();
    assert!((250..=305).contains(&flood), "{flood} messages in {:?}", net.now - start);
    assert!(net.counters(0).refused_messages > 4000);

    (0..100).for_each(|_| net.send(2, &[0], &[0; 500], Lane::Urgent));
    net.run(ms(5));
    let honest = net.members[2].key;
    assert_eq!(net.take_received(0).iter().filter(|got| got.from == honest).count(), 100);
}

#[test]
fn costly_packets_use_up_only_their_senders_budget() {
    let mut net = Net::connected(3, LAN, SETTINGS);
    let (liar, now) = (net.members[1].key, net.now);
    (0..50).for_each(|_| net.nodes[0].transport.charge_packet(liar, ms(1), now));
    net.send(1, &[0], b"liar", Lane::Urgent);
    net.send(2, &[0], b"honest", Lane::Urgent);
    net.run(ms(100));
    assert_eq!(texts(&mut net, 0), [b"honest"]);
    net.run(ms(1000));
    assert_eq!(texts(&mut net, 0), [b"liar"]);
}

#[test]
fn costly_bulk_is_slowed_but_not_lost_and_lets_urgent_pass() {
    let mut net = Net::connected(2, LAN, SETTINGS);
    net.nodes[0].handling_time = ms(50);
    (0..40).for_each(|number| net.send(1, &[0], &[number; 10_000], Lane::Bulk));
    net.run(ms(1010));
    let mut history = texts(&mut net, 0);
    assert!(history.len() < 25);
    net.send(1, &[0], b"report", Lane::Urgent);
    net.run(ms(1));
    assert_eq!(texts(&mut net, 0), [b"report"]);
    net.run(ms(12_000));
    history.extend(texts(&mut net, 0));
    assert!(history == Vec::from_iter((0..40).map(|number| vec![number; 10_000])));
    assert_eq!(net.counters(0).connections, 1);
}
