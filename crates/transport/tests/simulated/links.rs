//! How soon messages arrive on slow and lossy links, and at what cost.

use std::ops::Range;
use std::time::Duration;

use basin_protocol::Lane;
use basin_protocol::machine::MAX_MESSAGE_BYTES;

use crate::net::{CELLULAR, DELTA, LAN, Links, Net, PERIOD, Received, SLOW, address, ms};

const WITNESSES: Range<usize> = 0..4;
const LEADER: usize = 0;
const STATION: usize = 4;

/// A healthy epoch as a signer sees it: for each step, who sends how many bytes. A step follows
/// the last by the time that a message takes.
const EPOCH: [&[(Sender, usize, Lane)]; 6] = [
    &[(Sender::Station, 140, Lane::Resent), (Sender::Station, 20, Lane::Once)],
    &[(Sender::Leader, 2000, Lane::Urgent)],
    &[(Sender::Station, 20, Lane::Repaired)],
    &[(Sender::Leader, 300, Lane::Urgent)],
    &[(Sender::StationToLeader, 110, Lane::Urgent)],
    &[(Sender::Leader, 80, Lane::Resent)],
];

#[derive(Clone, Copy)]
enum Sender {
    Station,
    StationToLeader,
    Leader,
}

/// Returns how many messages were late, and the station's bytes an epoch, both ways. One that is repaired
/// has Δ/2, and one that is only resent has 2Δ.
fn run_epochs(net: &mut Net, epochs: u64) -> (usize, u64) {
    const STEP: Duration = ms(60);
    let billed =
        |net: &Net| net.counters(STATION).sent_bytes + net.counters(STATION).received_bytes;
    let (before, mut late) = (billed(net), 0);
    let lane_of = |got: &Received| EPOCH[usize::from(got.bytes[0])][0].2;
    for _ in 0..epochs {
        let (tick, mut resent, mut repaired) = (net.now, 0, 0);
        for (step, number) in EPOCH.iter().zip(0..) {
            for &(sender, size_bytes, lane) in *step {
                let (from, to) = match sender {
                    Sender::Station => (STATION..STATION + 1, WITNESSES),
                    Sender::StationToLeader => (STATION..STATION + 1, LEADER..LEADER + 1),
                    Sender::Leader => (LEADER..LEADER + 1, STATION..STATION + 1),
                };
                resent += to.len() * usize::from(step[0].2.is_resent());
                repaired += to.len() * usize::from(lane.is_repaired());
                from.for_each(|from| net.send(from, to.clone(), &vec![number; size_bytes], lane));
            }
            net.run(STEP);
        }
        net.run(tick + PERIOD - net.now);
        let received = Vec::from_iter((0..=STATION).flat_map(|index| net.take_received(index)));
        assert_eq!(received.iter().filter(|got| lane_of(got).is_resent()).count(), resent);
        let took = |got: &Received| got.at - tick - STEP * got.bytes[0].into();
        let is_unrepaired = |got: &&Received| lane_of(got) == Lane::Resent;
        late += received.iter().filter(is_unrepaired).filter(|got| took(got) > 2 * DELTA).count();
        let is_timely = |got: &&Received| took(got) <= DELTA / 2;
        late += repaired
            - received.iter().filter(|got| lane_of(got).is_repaired()).filter(is_timely).count();
    }
    (late, (billed(net) - before) / epochs)
}

#[test]
fn a_signers_epoch_on_cellular_links_is_on_time_and_adds_under_2600_bytes_to_its_3210() {
    let (late, bytes) = run_epochs(&mut Net::connected(4, 1, CELLULAR), 1000);
    println!("{bytes} bytes an epoch; {late} messages were late");
    assert!(bytes <= 3210 + 2600, "{bytes}");
    // Without repairs, 80 would be. Two are expected to lose two packets.
    assert!(late <= 10, "{late}");
}

#[test]
fn an_urgent_burst_survives_the_loss_of_any_one_packet_without_a_round_trip() {
    for (size_bytes, packets) in [(150, 2), (1300, 4), (2000, 5), (5000, 8), (8000, 8)] {
        let mut net = Net::connected(1, 1, SLOW);
        for lost in 0..packets {
            net.nodes[0].doomed_packets = lost..lost + 1;
            net.send(0, [1], &vec![1; size_bytes], Lane::Urgent);
            net.run(ms(85));
            assert_eq!(net.texts(1).len(), 1, "packet {lost} of {size_bytes} bytes");
            assert!(net.nodes[0].doomed_packets.is_empty());
            net.run(PERIOD);
        }
    }
}

#[test]
fn on_a_clean_lan_one_events_messages_take_one_packet_and_one_acknowledgement() {
    let mut net = Net::connected(1, 1, LAN);
    let before = net.counters(0);
    (0..5).for_each(|_| net.send(0, [1], &[0; 200], Lane::Urgent));
    net.run(ms(100));
    assert_eq!(net.texts(1).len(), 5);
    assert_eq!(net.counters(0).sent_packets - before.sent_packets, 1);
    assert_eq!(net.counters(0).received_packets - before.received_packets, 1);
}

/// The delays of a report every 50 ms and of its answer, while all four links carry bulk.
fn behind_bulk(net: &mut Net, is_to_station: bool) -> (Vec<Duration>, usize) {
    let start = net.now;
    for number in 0..200 {
        for witness in WITNESSES.filter(|_| number % 10 == 0) {
            let (from, to) = if is_to_station { (witness, STATION) } else { (STATION, witness) };
            net.send(from, [to], &[0; 100_000], Lane::Bulk);
        }
        net.send(STATION, [LEADER], &[number], Lane::Urgent);
        net.send(LEADER, [STATION], &[number], Lane::Urgent);
        net.run(ms(50));
    }
    let mut received = Vec::from_iter((0..=STATION).flat_map(|index| net.take_received(index)));
    let bulk_bytes = received.iter().filter(|got| got.bytes.len() > 1).count() * 100_000;
    net.run(PERIOD);
    received.extend((0..=STATION).flat_map(|index| net.take_received(index)));
    let urgent = received.iter().filter(|got| got.bytes.len() == 1);
    let mut delays = Vec::from_iter(urgent.map(|it| it.at - start - ms(50) * it.bytes[0].into()));
    delays.sort();
    assert_eq!(delays.len(), 400);
    (delays, bulk_bytes)
}

#[test]
fn bulk_on_all_links_of_a_station_does_not_delay_urgent_messages() {
    for is_to_station in [false, true] {
        let (delays, bulk_bytes) = behind_bulk(&mut Net::connected(4, 1, CELLULAR), is_to_station);
        assert!(delays[delays.len() * 99 / 100] < ms(100), "{delays:?}");
        // The link could carry 6.2 MB in this time.
        assert!(bulk_bytes > 3_000_000, "{bulk_bytes}");
    }
}

#[test]
fn without_loss_bulk_makes_no_urgent_message_late() {
    for is_to_station in [false, true] {
        let (delays, bulk_bytes) = behind_bulk(&mut Net::connected(4, 1, SLOW), is_to_station);
        assert!(delays[delays.len() - 1] < DELTA, "{delays:?}");
        assert!(bulk_bytes > 3_000_000, "{bulk_bytes}");
    }
}

#[test]
fn bulk_gives_way_on_a_link_that_is_slower_than_it_was_said_to_be() {
    for is_to_station in [false, true] {
        let mut net = Net::connected(4, 1, Links { kbit_s: 2500, ..SLOW });
        let (delays, bulk_bytes) = behind_bulk(&mut net, is_to_station);
        assert!(delays[delays.len() / 2] < DELTA, "{delays:?}");
        assert!(bulk_bytes > 1_500_000, "{bulk_bytes}");
    }
}

#[test]
fn bulk_that_is_held_waits_in_its_inbox_and_holds_no_urgent_message_up() {
    let mut net = Net::connected(1, 1, LAN);
    net.nodes[1].transport.hold_bulk(true);
    net.send(0, [1], b"dealing", Lane::Bulk);
    net.send(0, [1], b"proposal", Lane::Urgent);
    net.run(PERIOD);
    assert_eq!(net.texts(1), [b"proposal"]);
    net.nodes[1].transport.hold_bulk(false);
    net.run(PERIOD);
    assert_eq!(net.texts(1), [b"dealing"]);
}

#[test]
fn messages_of_every_size_arrive_whole_and_once_through_heavy_loss() {
    let mut net = Net::connected(1, 1, CELLULAR);
    net.links.loss_per_million = 100_000;
    for lane in [Lane::Urgent, Lane::Resent, Lane::Bulk] {
        for size_bytes in
            [0, 1, 63, 64, 520, 2500, 8000, 8001, 16_383, 16_384, 65_535, MAX_MESSAGE_BYTES]
        {
            let message: Vec<u8> = (0..size_bytes).map(|i| (i % 251) as u8).collect();
            net.send(0, [1], &message, lane);
            net.run(ms(15_000));
            assert!(net.texts(1) == [message], "{size_bytes} bytes, {lane:?}");
        }
        net.send(0, [1], &vec![0; MAX_MESSAGE_BYTES + 1], lane);
        net.run(ms(15_000));
        assert!(net.texts(1).is_empty());
    }
}

#[test]
fn bulk_makes_no_urgent_message_late_on_a_link_of_half_its_stated_rate() {
    let mut net = Net::connected(4, 1, Links { kbit_s: 2500, ..SLOW });
    let slowest = behind_bulk(&mut net, true).0.pop().unwrap();
    assert!(slowest < DELTA, "an urgent message took {slowest:?}");
}

fn is_the_leader_heard_in_time(flood: impl FnOnce(&mut Net)) -> bool {
    let mut net = Net::connected(4, 1, SLOW);
    flood(&mut net);
    net.run(ms(1));
    net.send(LEADER, [STATION], b"proposal", Lane::Urgent);
    net.run(DELTA / 2);
    let is_heard = net.texts(STATION).contains(&b"proposal".to_vec());
    net.run(PERIOD);
    net.send(LEADER, [STATION], b"next", Lane::Urgent);
    net.run(DELTA);
    assert!(net.texts(STATION).contains(&b"next".to_vec()), "the link did not recover");
    is_heard
}

#[test]
fn a_lying_witness_cannot_fill_a_stations_radio() {
    assert!(is_the_leader_heard_in_time(|net| net.send(
        LEADER + 1,
        [STATION],
        &[0; 200_000],
        Lane::Urgent
    )));
}

/// The queue is the carrier's, and is full before the station has seen a packet.
#[test]
#[should_panic(expected = "the radio is full")]
fn known_issue_raw_packets_cannot_fill_a_stations_radio() {
    let is_heard = is_the_leader_heard_in_time(|net| {
        let station = net.source_of(STATION, address(LEADER + 1));
        (0..200).for_each(|_| net.launch(LEADER + 1, station, vec![0; 1000]));
    });
    assert!(is_heard, "the radio is full");
}
