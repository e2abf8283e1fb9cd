//! What each urgent lane spends and survives, and what nobody on the path can do to its datagrams.

use std::net::SocketAddr;

use basin_protocol::Lane;
use basin_transport::envelope::{Content, Envelope};

use crate::net::{CELLULAR, LAN, Links, Net, PERIOD, SLOW, address, ms};

const WITNESS: usize = 0;
const STATION: usize = 1;

#[test]
fn each_lane_costs_only_its_own_packets_and_stands_in_for_knocks() {
    for (lane, packets) in [
        (Lane::Once, [2, 1]),
        (Lane::Repaired, [3, 1]),
        (Lane::Resent, [2, 2]),
        (Lane::Urgent, [3, 2]),
    ] {
        let mut net = Net::connected(1, 1, SLOW);
        assert!(net.can_talk_within([WITNESS, STATION], ms(1000)));
        let sent = |net: &Net| [STATION, WITNESS].map(|it| net.counters(it).sent_packets);
        for _ in 0..20 {
            let before = sent(&net);
            net.send(STATION, [WITNESS], b"report", lane);
            net.run(ms(300));
            net.send(WITNESS, [STATION], b"proposal", Lane::Resent);
            net.run(ms(300));
            for node in &net.nodes {
                assert!(node.transport.deadline().unwrap() > net.now + PERIOD, "{lane:?}");
            }
            net.run(PERIOD - ms(600));
            assert_eq!([0, 1].map(|it| sent(&net)[it] - before[it]), packets, "{lane:?}");
            assert_eq!(net.texts(WITNESS), [b"report"]);
        }
    }
}

/// An echo travels so, and a station that hears no warning signs (A6).
#[test]
fn a_message_that_is_never_resent_survives_a_lost_packet_on_any_path() {
    for links in [LAN, SLOW] {
        let mut net = Net::connected(1, 1, links);
        net.nodes[STATION].doomed_packets = 0..1;
        net.send(STATION, [WITNESS], b"echo", Lane::Repaired);
        net.run(ms(75));
        assert_eq!(net.texts(WITNESS), [b"echo"]);
    }
}

#[test]
fn a_witness_that_stays_slow_to_answer_is_soon_sent_each_report_once() {
    for (links, first_epochs) in [(LAN, 1), (SLOW, 2)] {
        let mut net = Net::connected(1, 1, links);
        let report = |net: &mut Net| {
            let before = net.counters(STATION).sent_packets;
            net.send(STATION, [WITNESS], b"report", Lane::Resent);
            net.run(PERIOD);
            net.counters(STATION).sent_packets - before
        };
        assert_eq!([(); 8].map(|()| report(&mut net)), [1; 8]);
        net.links.one_way_us = (225_000, 225_001);
        let packets = [(); 8].map(|()| report(&mut net));
        assert!(packets[first_epochs..].iter().all(|it| *it == 1), "{packets:?}");
    }
}

#[test]
fn a_prompt_reply_carries_the_acknowledgement() {
    let mut net = Net::connected(1, 1, SLOW);
    let before = net.counters(STATION);
    net.send(WITNESS, [STATION], &[0; 2000], Lane::Resent);
    net.run(ms(65));
    net.send(STATION, [WITNESS], b"echo", Lane::Once);
    net.run(PERIOD);
    assert_eq!(net.counters(STATION).sent_packets - before.sent_packets, 1);
    assert_eq!(net.counters(STATION).received_packets - before.received_packets, 2);
}

#[test]
fn a_lost_message_holds_up_no_other_and_is_resent_within_two_and_a_half_round_trips() {
    let mut net = Net::connected(1, 1, SLOW);
    net.nodes[STATION].doomed_packets = 0..1;
    net.send(STATION, [WITNESS], b"report", Lane::Resent);
    net.run(ms(1));
    net.send(STATION, [WITNESS], b"echo", Lane::Once);
    net.run(ms(61));
    assert_eq!(net.texts(WITNESS), [b"echo"]);
    net.run(ms(250));
    assert_eq!(net.texts(WITNESS), [b"report"]);
}

#[test]
fn with_30_percent_lost_every_resent_message_comes_once_and_nearly_all_within_a_second() {
    for (lane, size_bytes) in [(Lane::Resent, 160), (Lane::Urgent, 300), (Lane::Urgent, 1300)] {
        let mut net = Net::connected(1, 1, CELLULAR);
        net.links.loss_per_million = 300_000;
        let mut late = 0;
        for _ in 0..500 {
            net.send(STATION, [WITNESS], &vec![1; size_bytes], lane);
            net.run(ms(1000));
            late += usize::from(net.nodes[WITNESS].received.is_empty());
            net.run(PERIOD - ms(1000));
        }
        net.run(PERIOD);
        // Only a new connection may bring a message again.
        let most = 499 + net.counters(WITNESS).connections as usize;
        assert!((500..=most).contains(&net.texts(WITNESS).len()));
        assert!(late <= 20 && most <= 505, "{late} of {size_bytes} bytes were late; {most}");
    }
}

#[test]
fn a_queue_of_ten_round_trips_on_a_narrow_link_is_not_sent_twice() {
    let mut net = Net::connected(4, 1, Links { kbit_s: 100, ..SLOW });
    let before = net.counters(4).received_bytes;
    (0..4).for_each(|witness| net.send(witness, [4], &[0; 2200], Lane::Urgent));
    net.run(ms(1200));
    assert_eq!(net.texts(4).len(), 4);
    net.run(PERIOD);
    let bytes = net.counters(4).received_bytes - before;
    assert!(bytes < 2 * 12_200, "{bytes}, where no resending gives 12,200");
}

#[test]
fn the_report_that_finds_a_witness_restarted_reaches_it_two_round_trips_late() {
    let mut net = Net::connected(1, 1, SLOW);
    for _ in 0..20 {
        net.restart(WITNESS);
        net.send(STATION, [WITNESS], b"report", Lane::Resent);
        net.run(ms(320));
        assert_eq!(net.texts(WITNESS), [b"report"]);
        net.run(PERIOD);
    }
}

#[test]
fn a_death_is_noticed_by_a_station_that_asks_for_no_acknowledgement() {
    let mut net = Net::connected(1, 1, SLOW);
    assert!(net.can_talk_within([WITNESS, STATION], ms(300)));
    net.nodes[WITNESS].is_cut_off = true;
    for _ in 0..3 {
        net.send(STATION, [WITNESS], b"position", Lane::Once);
        net.run(PERIOD);
    }
    assert_eq!(net.nodes[STATION].transport.peer_keys().count(), 0);
}

#[test]
fn a_period_of_minutes_loses_no_mapping() {
    let mut net = Net::new(1, 1, SLOW);
    for index in [WITNESS, STATION] {
        net.nodes[index].settings.period = ms(300_000);
        net.restart(index);
    }
    net.run(ms(290_000));
    assert!(net.can_talk_within([WITNESS, STATION], ms(70)));
    assert_eq!(net.counters(WITNESS).connections, 1);
}

/// The packet that a node makes of a message. It is not sent.
fn sealed(net: &mut Net, from: usize, text: &[u8]) -> Vec<u8> {
    net.send(from, [1 - from], text, Lane::Once);
    net.nodes[from].transport.flush(net.now);
    net.nodes[from].transport.packets().remove(0).1
}

/// What a node sends at once on getting this packet.
fn replies(
    net: &mut Net,
    to: usize,
    source: SocketAddr,
    packet: &[u8],
) -> Vec<(SocketAddr, Vec<u8>)> {
    // This wakes the node when the network next runs.
    net.send(to, [], b"", Lane::Once);
    let transport = &mut net.nodes[to].transport;
    transport.receive(source, packet, net.now);
    transport.flush(net.now);
    transport.packets()
}

#[test]
fn a_datagram_is_secret_and_counts_once_one_way_and_on_one_connection() {
    let mut net = Net::connected(1, 1, LAN);
    let (packet, source) = (sealed(&mut net, STATION, b"secret"), address(9));
    assert!(!packet.windows(6).any(|part| part == b"secret"));
    for to in [WITNESS, WITNESS, STATION] {
        replies(&mut net, to, source, &packet);
    }
    net.run(ms(10));
    assert_eq!([WITNESS, STATION].map(|it| net.texts(it).len()), [1, 0]);

    net.restart(STATION);
    net.run(ms(100));
    let id = Envelope::decode(&sealed(&mut net, STATION, b"")).unwrap().id;
    let moved_over = Envelope { id, ..Envelope::decode(&packet).unwrap() }.encode();
    replies(&mut net, WITNESS, source, &moved_over);
    net.run(ms(10));
    assert!(net.texts(WITNESS).is_empty());
}

#[test]
fn a_member_cannot_turn_its_connection_to_an_address_where_it_does_not_receive() {
    let mut net = Net::connected(1, 1, LAN);
    let (own, victim) = (address(8), address(9));
    let packet = sealed(&mut net, STATION, b"");
    let (_, challenge) = replies(&mut net, WITNESS, own, &packet).remove(0);
    let (_, answer) = replies(&mut net, STATION, address(WITNESS), &challenge).remove(0);
    net.send(WITNESS, [STATION], &[0; 2000], Lane::Urgent);
    let mut reflected = replies(&mut net, WITNESS, victim, &answer);
    reflected.retain(|(to, _)| *to == victim);
    let [(_, only)] = &reflected[..] else { panic!("{} packets", reflected.len()) };
    assert!(matches!(Envelope::decode(only).unwrap().content, Content::Challenge(_)));
    assert!(only.len() < packet.len());
}

/// Somebody who sees both ends' packets delivers copies sooner, from an address of their own.
#[test]
#[should_panic(expected = "the packets are drawn away")]
fn known_issue_copies_of_a_stations_packets_do_not_turn_its_connection() {
    let (mut net, other) = (Net::connected(1, 1, LAN), address(9));
    let packet = sealed(&mut net, STATION, b"");
    for (_, challenge) in replies(&mut net, WITNESS, other, &packet) {
        for (_, answer) in replies(&mut net, STATION, address(WITNESS), &challenge) {
            replies(&mut net, WITNESS, other, &answer);
        }
    }
    net.send(WITNESS, [STATION], b"proposal", Lane::Once);
    net.nodes[WITNESS].transport.flush(net.now);
    let (to, _) = net.nodes[WITNESS].transport.packets().remove(0);
    assert_ne!(to, other, "the packets are drawn away");
}

#[test]
fn a_change_of_address_costs_a_few_hundred_bytes() {
    for (is_new_ip, most_bytes) in [(false, 300), (true, 700)] {
        let mut net = Net::connected(1, 1, SLOW);
        let billed =
            |net: &Net| net.counters(WITNESS).sent_bytes + net.counters(STATION).sent_bytes;
        let before = billed(&net);
        net.nodes[STATION].mappings.clear();
        if is_new_ip {
            net.nodes[STATION].ip = [198, 51, 100, 1].into();
        }
        net.send(STATION, [WITNESS], b"position", Lane::Once);
        net.run(PERIOD);
        assert!(billed(&net) - before <= most_bytes, "{}", billed(&net) - before);
        assert!(net.can_talk_within([WITNESS, STATION], ms(70)));
    }
}
