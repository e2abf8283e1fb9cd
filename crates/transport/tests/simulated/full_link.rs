//! What a witness learns of its link, and what both ends do once that is full (L3, L5).

use basin_protocol::Lane;

use crate::net::{Net, PERIOD, SLOW, ms};

const WITNESS: usize = 0;
const STATION: usize = 1;

fn lost(net: &mut Net) -> u32 {
    net.nodes[WITNESS].transport.take_losses().stations.lost
}

/// The station has heard that the link is full.
fn full_link(is_parked: bool) -> Net {
    let mut net = Net::connected(1, 1, SLOW);
    net.run(ms(1000));
    let (now, witness) = (net.now, &mut net.nodes[WITNESS].transport);
    witness.note_full_link(true, now);
    witness.park(is_parked, now);
    net.send(WITNESS, [STATION], b"notice", Lane::Resent);
    net.run(PERIOD * 7 / 10);
    assert_eq!(net.texts(STATION), [b"notice"]);
    net
}

#[test]
fn a_hole_in_either_direction_is_a_loss_and_a_cut_is_none() {
    let mut net = Net::connected(1, 1, SLOW);
    assert!(net.can_talk_within([WITNESS, STATION], ms(500)));
    for from in [STATION, WITNESS] {
        net.run(ms(1000));
        net.nodes[from].doomed_packets = 0..1;
        net.send(from, [1 - from], b"lost", Lane::Once);
        net.run(ms(100));
        assert!(net.can_talk_within([WITNESS, STATION], ms(500)));
        net.run(ms(500));
        assert_eq!(lost(&mut net), 1, "from {from}");
    }
    net.nodes[WITNESS].is_cut_off = true;
    net.send(STATION, [WITNESS], b"lost", Lane::Once);
    net.run(2 * PERIOD);
    net.nodes[WITNESS].is_cut_off = false;
    assert!(net.can_talk_within([WITNESS, STATION], ms(1000)));
    assert_eq!(lost(&mut net), 0);
}

#[test]
fn loss_on_a_full_link_breeds_few_packets_and_no_hang_up() {
    for (is_parked, most_retries) in [(false, 7), (true, 2)] {
        let mut net = full_link(is_parked);
        let (before, now) = (net.counters(STATION).sent_packets, net.now);
        net.nodes[WITNESS].is_cut_off = true;
        net.nodes[STATION].transport.stay_in_reach(true, now);
        for text in [b"report", b"echoes", b"shares"] {
            net.send(STATION, [WITNESS], text, Lane::Urgent);
            net.run(ms(10));
        }
        net.run(2 * PERIOD);
        let sent = net.counters(STATION).sent_packets - before;
        assert!(sent <= 3 + most_retries, "{sent}");
        assert_eq!(net.nodes[STATION].transport.peer_keys().count(), 1);
    }
}

#[test]
fn a_dead_witness_is_noticed_though_its_link_was_full() {
    let mut net = full_link(false);
    net.nodes[WITNESS].is_cut_off = true;
    net.send(STATION, [WITNESS], b"report", Lane::Urgent);
    net.run(4 * PERIOD);
    assert_eq!(net.nodes[STATION].transport.peer_keys().count(), 0);
}

#[test]
fn bulk_waits_at_both_ends_until_the_link_has_room() {
    let mut net = full_link(false);
    for from in [WITNESS, STATION] {
        net.send(from, [1 - from], b"page", Lane::Bulk);
    }
    net.run(PERIOD);
    assert!(net.texts(WITNESS).is_empty() && net.texts(STATION).is_empty());
    let now = net.now;
    net.nodes[WITNESS].transport.note_full_link(false, now);
    net.send(WITNESS, [STATION], b"signature", Lane::Resent);
    net.run(ms(500));
    assert_eq!((net.texts(WITNESS).len(), net.texts(STATION).len()), (1, 2));
}

#[test]
fn notices_of_parking_leave_a_few_at_a_time_and_draw_no_answers() {
    let mut net = Net::connected(1, 30, SLOW);
    net.run(ms(1000));
    let (now, witness) = (net.now, &mut net.nodes[WITNESS].transport);
    witness.note_full_link(true, now);
    witness.park(true, now);
    let before = net.counters(WITNESS).received_packets;
    net.send(WITNESS, 1..=30, b"notice", Lane::Resent);
    let told = [ms(300), ms(3000)].map(|time| {
        net.run(time);
        (1..=30).map(|it| net.texts(it).len()).sum::<usize>()
    });
    assert!(told[0] < 20 && told[0] + told[1] == 30, "{told:?}");
    assert_eq!(net.counters(WITNESS).received_packets, before);
}
