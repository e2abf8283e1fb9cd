//! How soon messages arrive on slow and lossy links, and at what cost.

use std::time::Duration;

use basin_protocol::Lane;

use super::net::{CELLULAR, LAN, Links, Net, SETTINGS, ms};
use crate::transport::Settings;

/// What happens in each epoch, at its tick.
#[derive(Clone, Copy)]
struct Load {
    nodes: usize,
    /// Every node sends one urgent message of this size to each of the next `fan_out` nodes.
    urgent_bytes: usize,
    fan_out: usize,
    /// And this much bulk to all, a little earlier.
    bulk_bytes: usize,
}

struct Figures {
    /// Of every urgent message, in order.
    delays: Vec<Duration>,
    bytes_a_node_epoch: u64,
    packets_a_node_epoch: u64,
}

impl Figures {
    fn late(&self) -> usize {
        self.delays.iter().filter(|delay| **delay > SETTINGS.delta).count()
    }

    fn percentile_ms(&self, share: f64) -> u128 {
        self.delays[((self.delays.len() - 1) as f64 * share) as usize].as_millis()
    }
}

fn measure(load: Load, links: Links, settings: Settings, epochs: usize) -> Figures {
    let Load { nodes, urgent_bytes, fan_out, bulk_bytes } = load;
    let mut net = Net::connected(nodes, links, settings);
    let before = net.counters(0);
    let mut delays = Vec::new();
    for _ in 0..epochs {
        if bulk_bytes > 0 {
            (0..nodes).for_each(|from| net.broadcast(from, &vec![0; bulk_bytes], Lane::Bulk));
        }
        net.run(ms(100));
        let tick = net.now;
        for from in 0..nodes {
            let to = Vec::from_iter((1..=fan_out).map(|step| (from + step) % nodes));
            net.send(from, &to, &vec![1; urgent_bytes], Lane::Urgent);
        }
        net.run(ms(4900));
        let received = (0..nodes).flat_map(|index| net.take_received(index));
        delays.extend(received.filter(|got| got.bytes[0] == 1).map(|got| got.at - tick));
    }
    assert_eq!(delays.len(), epochs * nodes * fan_out);
    delays.sort();
    let after = net.counters(0);
    Figures {
        delays,
        bytes_a_node_epoch: (after.sent_bytes - before.sent_bytes) / epochs as u64,
        packets_a_node_epoch: (after.sent_packets - before.sent_packets) / epochs as u64,
    }
}

const REPORTS: Load = Load { nodes: 8, urgent_bytes: 150, fan_out: 7, bulk_bytes: 0 };

#[test]
fn repairs_keep_messages_within_delta_on_cellular_links() {
    for urgent_bytes in [150, 3000] {
        let load = Load { urgent_bytes, fan_out: 4, ..REPORTS };
        let late = |repairs| measure(load, CELLULAR, Settings { repairs, ..SETTINGS }, 100).late();
        assert!(late(0) > 10);
        // Of 3,200 messages, 0.03 are expected to lose three packets.
        assert!(late(2) <= 2);
    }
}

#[test]
fn a_clean_lan_gets_one_packet_and_one_acknowledgement() {
    let figures = measure(REPORTS, LAN, SETTINGS, 20);
    assert!(figures.packets_a_node_epoch <= 2 * REPORTS.fan_out as u64);
}

#[test]
fn bulk_that_fills_the_uplink_does_not_delay_urgent_messages() {
    let load = Load { bulk_bytes: 100_000, ..REPORTS };
    let figures = measure(load, CELLULAR, SETTINGS, 10);
    assert!(figures.percentile_ms(0.99) < 110, "{}", figures.percentile_ms(0.99));
}

#[test]
fn history_from_three_peers_does_not_choke_the_downlink() {
    // Without loss, only the growing delay can tell the senders to slow down.
    let mut net = Net::connected(5, Links { loss_per_million: 0, ..CELLULAR }, SETTINGS);
    let (mut longest, mut history_bytes) = (Duration::ZERO, 0);
    for _ in 0..100 {
        (1..4).for_each(|from| net.send(from, &[0], &[0; 100_000], Lane::Bulk));
        let sent_at = net.now;
        net.send(4, &[0], b"report", Lane::Urgent);
        net.run(ms(500));
        let (reports, history): (Vec<_>, Vec<_>) =
            net.take_received(0).into_iter().partition(|got| got.bytes == "report");
        longest = longest.max(reports[0].at - sent_at);
        history_bytes += history.iter().map(|got| got.bytes.len()).sum::<usize>();
    }
    assert!(longest < SETTINGS.delta, "{longest:?}");
    // The downlink could carry 31 MB in this time.
    assert!(history_bytes > 15_000_000, "{history_bytes}");
}

/// Prints the table in `journal/one-trip.md`.
#[test]
#[ignore = "a measurement: cargo test -p basin-node table -- --ignored --nocapture"]
fn table_of_repair_options() {
    let unshaped = Settings { uplink_kbit_s: u32::MAX, ..SETTINGS };
    let options = [
        ("no repairs", Settings { repairs: 0, ..SETTINGS }),
        ("one repair", Settings { repairs: 1, ..SETTINGS }),
        ("two repairs", SETTINGS),
        ("two, no uplink model", unshaped),
    ];
    println!("| load | option | late of all | p50 ms | p99 | max | KB | packets |");
    for (name, urgent_bytes, fan_out, bulk_bytes, epochs) in [
        ("150 B to 29", 150, 29, 0, 1000),
        ("1 KB to 29", 1000, 29, 0, 300),
        ("2.5 KB to 4", 2500, 4, 0, 2000),
        ("150 B to 29, behind 20 KB of bulk to 29", 150, 29, 20_000, 20),
    ] {
        let load = Load { nodes: 30, urgent_bytes, fan_out, bulk_bytes };
        for (option, settings) in options {
            let figures = measure(load, CELLULAR, settings, epochs);
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| figures.percentile_ms(share));
            let (late, all) = (figures.late(), figures.delays.len());
            let kilobytes = figures.bytes_a_node_epoch as f64 / 1000.0;
            println!(
                "| {name} | {option} | {late} of {all} | {p50} | {p99} | {max} | {kilobytes:.1} | {} |",
                figures.packets_a_node_epoch
            );
        }
    }
}
