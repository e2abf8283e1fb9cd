//! B1: callers that are no peer.

use std::ops::Range;
use std::time::Duration;

use basin_protocol::Lane;

use crate::net::{LAN, Net, SLOW, identity, ms};

const WITNESS: usize = 0;
const MEMBER: usize = 1;
const NEWCOMER: usize = 2;
const CROWD: Range<usize> = 3..43;

#[test]
fn a_caller_is_heard_and_answered_and_then_admitted_in_place() {
    let mut net = Net::new(1, 1, SLOW);
    net.set_peers(WITNESS, []);
    for size_bytes in [32 * 1024 + 1, 32 * 1024] {
        net.send(1, [WITNESS], &vec![7; size_bytes], Lane::Bulk);
    }
    net.run(ms(3000));
    assert!(net.texts(WITNESS) == [vec![7; 32 * 1024]]);
    assert!(net.can_talk_within([0, 1], ms(100)));
    assert_eq!(net.nodes[WITNESS].connected, []);

    net.set_peers(WITNESS, [1]);
    net.send(1, [WITNESS], &[8; 100_000], Lane::Bulk);
    net.run(ms(1000));
    assert!(net.texts(WITNESS) == [[8; 100_000]]);
    assert_eq!(net.nodes[WITNESS].connected, [net.key(1)]);
    assert_eq!(net.counters(WITNESS).connections, 1);
}

#[test]
fn a_station_that_has_left_becomes_a_caller_and_a_witness_that_has_is_no_longer_dialled() {
    let mut net = Net::connected(1, 1, LAN);
    net.set_peers(WITNESS, []);
    assert!(net.can_talk_within([0, 1], ms(100)));
    assert_eq!(net.nodes[WITNESS].transport.callers(), 1);

    net.send(1, [WITNESS], b"farewell", Lane::Urgent);
    net.set_peers(1, []);
    net.run(ms(100));
    let sent_packets = net.counters(1).sent_packets;
    net.run(ms(10_000));
    assert_eq!(net.counters(1).sent_packets, sent_packets);
    assert_eq!(net.nodes[WITNESS].transport.callers(), 0);
}

#[test]
fn an_impostor_at_a_members_address_speaks_only_for_its_own_key() {
    let mut net = Net::new(1, 1, LAN);
    net.nodes[1].identity = identity(99);
    net.restart(1);
    net.send(1, [WITNESS], b"forged", Lane::Urgent);
    net.send(WITNESS, [1], b"private", Lane::Urgent);
    net.run(ms(3000));
    let senders = Vec::from_iter(net.take_received(WITNESS).iter().map(|got| got.from));
    assert_eq!(senders, [identity(99).key()]);
    assert!(net.texts(1).is_empty());
}

/// A crowd that floods, and comes back under new keys as fast as it is let in.
fn jostle(net: &mut Net, duration: Duration) {
    let end = net.now + duration;
    while net.now < end {
        for caller in CROWD {
            let round = net.counters(WITNESS).received_packets as usize;
            if net.counters(caller).connections > 0 && (round + caller).is_multiple_of(8) {
                net.nodes[caller].identity = identity(1000 * round + caller);
                net.restart(caller);
            }
            net.send(caller, [WITNESS], &[0; 200], Lane::Urgent);
        }
        net.run(ms(50));
        assert!(net.nodes[WITNESS].transport.callers() <= 16);
    }
}

#[test]
fn a_crowd_of_callers_shares_one_small_budget_and_keeps_nobody_out() {
    for is_at_one_address in [true, false] {
        let mut net = Net::new(1, CROWD.end - 1, LAN);
        net.set_peers(WITNESS, [MEMBER]);
        net.nodes[WITNESS].handling_time = ms(1);
        net.nodes[NEWCOMER].is_cut_off = true;
        for caller in CROWD.filter(|_| is_at_one_address) {
            net.nodes[caller].ip = [203, 0, 113, 1].into();
        }
        jostle(&mut net, ms(10_000));
        // Eight buckets, each with a hundredth of the time and four seconds' worth saved.
        let served = net.take_received(WITNESS).len();
        assert!((50..=8 * 141).contains(&served), "{served}");

        net.send(MEMBER, [WITNESS], b"report", Lane::Urgent);
        net.run(ms(1));
        assert!(net.texts(WITNESS).contains(&b"report".to_vec()));

        net.nodes[NEWCOMER].is_cut_off = false;
        let is_heard = (0..120).any(|_| {
            net.send(NEWCOMER, [WITNESS], b"roster", Lane::Urgent);
            jostle(&mut net, ms(500));
            net.texts(WITNESS).contains(&b"roster".to_vec())
        });
        assert!(is_heard, "at one address: {is_at_one_address}");
    }
}

#[test]
fn the_largest_reach_connects_at_once_from_behind_one_address() {
    let mut net = Net::new(1, 64, SLOW);
    (1..=64).for_each(|station| net.nodes[station].ip = [203, 0, 113, 1].into());
    net.run(ms(1500));
    assert_eq!(net.nodes[WITNESS].transport.round_trips().flatten().count(), 64);
}
