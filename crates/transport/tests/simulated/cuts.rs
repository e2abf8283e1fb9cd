//! The end of a cut must not bring a witness a handshake from every station (L5).

use std::time::Duration;

use basin_protocol::Lane;

use crate::net::{Net, PERIOD, SLOW, ms};

const WITNESS: usize = 0;
const STATION: usize = 1;
const BOTH: [usize; 2] = [WITNESS, STATION];

/// Each of the senders has a message under way as the cut begins.
fn cut(net: &mut Net, senders: &[usize], length: Duration) {
    net.run(ms(1000));
    net.nodes[WITNESS].is_cut_off = true;
    senders.iter().for_each(|&from| net.send(from, [1 - from], b"stale", Lane::Urgent));
    net.run(length);
    for &sender in senders {
        assert_eq!(net.nodes[sender].transport.peer_keys().count(), 0);
    }
    net.nodes[WITNESS].is_cut_off = false;
}

#[test]
fn a_cut_of_any_length_costs_no_handshake() {
    let mut net = Net::connected(1, 1, SLOW);
    for length in [ms(6000), ms(15_000), ms(3_600_000)] {
        cut(&mut net, &BOTH, length);
        assert!(net.time_to_connect(BOTH) < ms(800));
        assert!(BOTH.iter().all(|&it| net.texts(it).is_empty()));
        assert!(net.can_talk_within(BOTH, ms(200)));
    }
    assert_eq!(net.counters(WITNESS).connections, 1);
}

#[test]
fn a_cut_that_one_end_has_not_noticed_costs_no_handshake() {
    let mut net = Net::connected(1, 1, SLOW);
    for sender in BOTH {
        cut(&mut net, &[sender], ms(15_000));
        assert!(net.can_talk_within(BOTH, ms(1000)));
    }
    assert_eq!(net.counters(WITNESS).connections, 1);
}

#[test]
fn a_connection_with_stale_messages_on_its_streams_is_dialled_anew() {
    for sender in BOTH {
        let mut net = Net::connected(1, 1, SLOW);
        net.nodes[WITNESS].is_cut_off = true;
        net.send(sender, [1 - sender], &[0; 9000], Lane::Urgent);
        cut(&mut net, &BOTH, ms(15_000));
        assert!(net.time_to_connect(BOTH) < ms(1000));
        net.run(PERIOD);
        assert!(BOTH.iter().all(|&it| net.texts(it).is_empty()));
        assert!(net.can_talk_within(BOTH, ms(200)));
    }
}

#[test]
fn a_connection_that_has_woken_to_no_effect_is_dialled_anew() {
    let mut net = Net::connected(1, 1, SLOW);
    for connections in [1, 2] {
        cut(&mut net, &BOTH, ms(15_000));
        net.time_to_connect(BOTH);
        assert_eq!(net.counters(WITNESS).connections, connections);
    }
}

#[test]
fn late_answers_to_knocks_bring_no_handshake() {
    let mut net = Net::connected(1, 1, SLOW);
    cut(&mut net, &BOTH, ms(15_000));
    net.links.one_way_us = (1_500_000, 1_500_001);
    net.run(ms(1000));
    net.links = SLOW;
    net.run(PERIOD);
    assert_eq!(net.counters(WITNESS).connections, 1);
}
