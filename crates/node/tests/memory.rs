//! A connection's memory is small, and stops growing. Alone in its process, to weigh the heap.
#![cfg(test)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_node::transport::{Settings, Transport};
use basin_protocol::{Identity, Lane};
use basin_reading::{Member, ReachId};
use peak_alloc::PeakAlloc;
use zeroize::Zeroizing;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const REACH: ReachId = ReachId(1);
const STEP: Duration = Duration::from_millis(10);
const SETTINGS: Settings = Settings {
    period: Duration::from_secs(5),
    delta: Duration::from_millis(150),
    uplink_kbit_s: 4500,
    repairs: 2,
};

struct Pair {
    now: Instant,
    members: [Member; 2],
    ends: [Transport; 2],
}

fn address(index: usize) -> SocketAddr {
    ([192, 0, 2, index as u8], 7000).into()
}

impl Pair {
    fn new() -> Self {
        let now = Instant::now();
        let identities =
            [0, 1].map(|seed| Arc::new(Identity::from_seed(&Zeroizing::new([seed; 32]))));
        let members = [0, 1].map(|index| Member {
            name: format!("s{index}"),
            key: identities[index].key(),
            peer: address(index).to_string(),
            http: String::new(),
        });
        let ends = identities.map(|identity| {
            let mut end = Transport::new(identity, SETTINGS, now);
            end.set_peers(REACH, &members, now);
            end.locate(&[0, 1].map(|index| (address(index).to_string(), address(index))).into());
            end
        });
        Self { now, members, ends }
    }

    /// Each end sends so many messages, one a step. Returns how many arrived.
    fn talk(&mut self, messages: usize) -> usize {
        const STEPS_TO_SETTLE: usize = 100;
        let mut arrived = 0;
        for step in 0..messages + STEPS_TO_SETTLE {
            self.now += STEP;
            for (from, to) in [(0, 1), (1, 0)] {
                let [sender, receiver] = self.ends.get_disjoint_mut([from, to]).unwrap();
                if step < messages {
                    sender.send(REACH, &[self.members[to].key], &[0; 100], Lane::Urgent, self.now);
                }
                sender.flush(self.now);
                sender.emit(|_, packet| _ = receiver.receive(address(from), packet, self.now));
                while let Some(delivery) = receiver.take(Lane::Urgent, self.now) {
                    receiver.charge(delivery.from, Lane::Urgent, Duration::ZERO, self.now);
                    arrived += 1;
                }
            }
        }
        arrived
    }
}

#[test]
fn a_connection_grows_a_little_and_then_no_more() {
    let mut pair = Pair::new();
    let [fresh, used, old] = [1, 20_000, 40_000].map(|messages| {
        assert_eq!(pair.talk(messages), 2 * messages);
        HEAP.current_usage() / pair.ends.len()
    });
    assert!(used < fresh + 24 * 1024, "from {fresh} to {used} bytes");
    assert!(old < used + 1024, "from {used} to {old} bytes");
}
