//! A queue at the witness must not make connections send more, or it would never empty (L5).

use basin_protocol::Lane;

use crate::net::{LAN, Links, Net, PERIOD, SLOW, ms};

const WITNESS: usize = 0;
const STATION: usize = 1;

fn one_way(millis: u32) -> Links {
    Links { one_way_us: (1000 * millis, 1000 * millis + 1), ..LAN }
}

/// Two if it is repaired.
fn packets_of_a_call(net: &mut Net) -> u64 {
    let before = net.counters(WITNESS).sent_packets;
    net.send(WITNESS, [STATION], b"call", Lane::Urgent);
    net.run(ms(20));
    let packets = net.counters(WITNESS).sent_packets - before;
    net.run(PERIOD);
    packets
}

#[test]
fn a_near_path_gets_no_repairs_after_a_handshake_in_a_queue() {
    let mut net = Net::connected(1, 1, LAN);
    net.links = one_way(30);
    net.restart(STATION);
    net.run(PERIOD);
    assert_eq!(packets_of_a_call(&mut net), 1);
    // The path may also have changed behind the same address.
    net.run(ms(60_000));
    assert_eq!(packets_of_a_call(&mut net), 2);
}

#[test]
fn one_quick_round_trip_at_the_station_ends_the_witnesss_repairs() {
    let mut net = Net::connected(1, 1, one_way(30));
    assert_eq!(packets_of_a_call(&mut net), 2);
    for links in [LAN, one_way(30)] {
        net.links = links;
        net.send(STATION, [WITNESS], b"report", Lane::Resent);
        net.run(PERIOD);
    }
    assert_eq!(packets_of_a_call(&mut net), 1);
}

#[test]
fn a_radio_gets_no_repairs_while_its_packets_stand_in_a_queue() {
    let mut net = Net::connected(1, 1, SLOW);
    for (links, packets) in [(one_way(300), 1), (SLOW, 2)] {
        net.links = links;
        (0..8).for_each(|_| _ = packets_of_a_call(&mut net));
        assert_eq!(packets_of_a_call(&mut net), packets);
    }
}

#[test]
fn what_is_repeated_while_a_peer_is_away_reaches_it_once() {
    for (away, size_bytes) in [(ms(0), 2000), (ms(40_000), 20)] {
        let mut net = Net::connected(1, 1, SLOW);
        net.nodes[STATION].is_cut_off = true;
        net.run(away);
        for _ in 0..3 {
            net.send(WITNESS, [STATION], &vec![1; size_bytes], Lane::Urgent);
            net.run(ms(300));
        }
        net.nodes[STATION].is_cut_off = false;
        net.send(STATION, [WITNESS], b"report", Lane::Resent);
        net.run(PERIOD);
        assert_eq!(net.texts(STATION).len(), 1, "after {away:?}");
    }
}
