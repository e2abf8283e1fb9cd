//! Many peers that send to one node at once, and what holding them back costs.

use std::ops::Range;
use std::time::Duration;

use basin_protocol::Lane;
use basin_protocol::machine::MAX_MESSAGE_BYTES;

use super::net::{CELLULAR, Links, Net, SETTINGS, ms};

const VICTIM: usize = 0;
const HONEST: usize = 1;
const LIARS: Range<usize> = 2..16;
const LOSSLESS: Links = Links { loss_per_million: 0, ..CELLULAR };

fn siege() -> Net {
    Net::connected(LIARS.end, CELLULAR, SETTINGS)
}

fn ration(net: &mut Net, peer: usize) {
    net.nodes[VICTIM].transport.ration(net.members[peer].key, net.now);
}

/// How long the slowest of an epoch's reports takes, while each liar does `volley` every 50 ms.
fn slowest_report(net: &mut Net, volley: impl Fn(&mut Net, usize)) -> Duration {
    const REPORTS: u8 = 100;
    let (start, honest) = (net.now, net.members[HONEST].key);
    for number in 0..REPORTS {
        LIARS.for_each(|liar| volley(net, liar));
        net.send(HONEST, &[VICTIM], &[number], Lane::Urgent);
        net.run(ms(50));
    }
    net.run(ms(10_000));
    let reports = net.nodes[VICTIM].received.extract_if(.., |got| got.from == honest);
    let delays = Vec::from_iter(reports.map(|got| got.at - start - ms(50) * got.bytes[0].into()));
    assert_eq!(delays.len(), usize::from(REPORTS));
    delays.into_iter().max().unwrap()
}

#[test]
fn bulk_from_many_peers_fills_the_downlink_only_with_its_standing_credit() {
    let mut net = siege();
    LIARS.for_each(|liar| net.send(liar, &[VICTIM], &vec![0; MAX_MESSAGE_BYTES], Lane::Bulk));
    net.run(ms(700));
    let slowest = slowest_report(&mut net, |_, _| {});
    assert!(slowest < SETTINGS.delta * 2 / 3, "{slowest:?}");
    assert_eq!(net.take_received(VICTIM).len(), LIARS.len());
}

#[test]
fn rationed_peers_cannot_fill_the_downlink_with_messages_of_any_size() {
    for (lane, size_bytes, copies) in [
        (Lane::Urgent, 100, 50),
        (Lane::Urgent, 1000, 5),
        (Lane::Urgent, 60_000, 1),
        (Lane::Bulk, 60_000, 1),
    ] {
        let volley = |net: &mut Net, liar| {
            (0..copies).for_each(|_| net.send(liar, &[VICTIM], &vec![0; size_bytes], lane));
        };
        let mut net = siege();
        assert!(
            slowest_report(&mut net, volley) > SETTINGS.delta,
            "{size_bytes} bytes is no flood"
        );
        let garbage = |net: &mut Net, liar| {
            ration(net, liar);
            volley(net, liar);
        };
        // Credit cannot be taken back, so they first use up what they hold.
        slowest_report(&mut net, garbage);
        let slowest = slowest_report(&mut net, garbage);
        assert!(slowest < SETTINGS.delta, "{size_bytes} bytes, {lane:?}: {slowest:?}");
    }
}

/// How long the last of so many messages takes to reach the victim. None may be lost.
fn time_to_send(net: &mut Net, lane: Lane, size_bytes: usize, copies: usize) -> Duration {
    let start = net.now;
    (0..copies).for_each(|_| net.send(1, &[VICTIM], &vec![0; size_bytes], lane));
    net.run(ms(20_000));
    let received = net.take_received(VICTIM);
    assert_eq!(received.len(), copies);
    received[copies - 1].at - start
}

#[test]
fn a_ration_holds_back_bulk_until_the_peer_connects_anew() {
    let mut net = Net::connected(2, LOSSLESS, SETTINGS);
    ration(&mut net, 1);
    net.run(2 * SETTINGS.period);
    assert!(time_to_send(&mut net, Lane::Bulk, 30_000, 2) > ms(4000));
    net.restart(1);
    net.run(ms(1000));
    assert!(time_to_send(&mut net, Lane::Bulk, 30_000, 2) < ms(1000));
}

#[test]
fn a_period_after_its_last_garbage_a_peer_can_take_part_in_a_healthy_epoch() {
    let mut net = Net::connected(2, LOSSLESS, SETTINGS);
    ration(&mut net, 1);
    // This uses up the credit that it held before.
    time_to_send(&mut net, Lane::Urgent, 330, 100);
    ration(&mut net, 1);
    assert!(time_to_send(&mut net, Lane::Urgent, 400, 30) > ms(2000));
    assert!(time_to_send(&mut net, Lane::Urgent, 150, 10) < SETTINGS.delta / 2);
    assert!(time_to_send(&mut net, Lane::Urgent, 1500, 1) < SETTINGS.delta / 2);
}

#[test]
fn a_peer_that_waits_for_bulk_credit_still_sends_urgent_messages_at_once() {
    let mut net = siege();
    for peer in HONEST..LIARS.end {
        net.send(peer, &[VICTIM], &vec![0; MAX_MESSAGE_BYTES], Lane::Bulk);
    }
    for _ in 0..8 {
        net.run(ms(850));
        net.send(HONEST, &[VICTIM], &[1; 3000], Lane::Urgent);
        net.run(SETTINGS.delta);
        assert_eq!(net.take_received(VICTIM).len(), 1);
    }
}

#[test]
fn bulk_gives_way_to_the_relays_of_a_slow_agreement() {
    let mut net = Net::connected(30, CELLULAR, SETTINGS);
    LIARS.for_each(|liar| net.send(liar, &[VICTIM], &vec![0; MAX_MESSAGE_BYTES], Lane::Bulk));
    net.run(ms(2000));
    net.take_received(VICTIM);
    let (start, relayers) = (net.now, LIARS.end..30);
    for round in 0..15 {
        relayers.clone().for_each(|from| net.send(from, &[VICTIM], &[round; 2000], Lane::Urgent));
        net.run(SETTINGS.delta);
    }
    net.run(ms(1000));
    let relays = net.take_received(VICTIM).into_iter().filter(|got| got.bytes.len() == 2000);
    let delays =
        Vec::from_iter(relays.map(|got| got.at - start - SETTINGS.delta * got.bytes[0].into()));
    assert_eq!(delays.len(), 15 * relayers.len());
    assert!(delays.iter().all(|delay| *delay < SETTINGS.delta), "{delays:?}");
}

/// Prints the table of costs in `journal/downlinks.md`.
#[test]
#[ignore = "a measurement: cargo test -p basin-node bulk_times -- --ignored --nocapture"]
fn bulk_times() {
    println!("| load | p50 ms | p99 | last |");
    for (name, senders, receivers, size_bytes, copies) in [
        ("A dealing of 3 KB from all to all", 0..30, 0..30, 3000, 1),
        ("14 relays of 3.5 KB from one to all", 0..1, 0..30, 3500, 14),
        ("The same from 16 to all", 0..16, 0..30, 3500, 14),
        ("The same from all to all", 0..30, 0..30, 3500, 14),
        ("An answer of history from each of four", 1..5, 0..1, 9200, 1),
        ("256 KiB from one to one", 1..2, 0..1, MAX_MESSAGE_BYTES, 1),
    ] {
        let mut net = Net::connected(30, CELLULAR, SETTINGS);
        let (receivers, mut delays) = (Vec::from_iter(receivers), Vec::new());
        for _ in 0..5 {
            let start = net.now;
            for from in std::iter::repeat_n(senders.clone(), copies).flatten() {
                net.send(from, &receivers, &vec![0; size_bytes], Lane::Bulk);
            }
            net.run(ms(10_000));
            let received = receivers.iter().flat_map(|&to| net.take_received(to));
            delays.extend(received.map(|got| (got.at - start).as_millis()));
        }
        delays.sort_unstable();
        let [p50, p99, last] = [50, 99, 100].map(|share| delays[(delays.len() - 1) * share / 100]);
        println!("| {name} | {p50} | {p99} | {last} |");
    }
}
