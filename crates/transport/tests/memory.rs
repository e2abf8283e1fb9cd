//! A connection's memory is small, and stops growing. Alone in its process, to weigh the heap.
#![cfg(test)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::machine::Peer;
use basin_protocol::{Event, Identity, Lane};
use basin_reading::{Member, ReachId};
use basin_transport::{Settings, Transport, Versions};
use bytes::Bytes;
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const STEP: Duration = Duration::from_millis(10);
const SETTINGS: Settings = Settings {
    period: Duration::from_secs(5),
    reach: ReachId(1),
    listens: true,
    link_kbit_s: 4500,
    versions: Versions::SPOKEN,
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
        let identities = [0, 1].map(|seed| Arc::new(Identity::from_seed(&[seed; 32].into())));
        let members = [0, 1].map(|index| Member {
            name: format!("s{index}"),
            key: identities[index].key(),
            peer: address(index).to_string(),
            http: String::new(),
        });
        let peer = |member| Peer { member: Arc::new(member), is_witness: true, is_expected: true };
        let ends = identities.map(|identity| {
            let mut end = Transport::new(identity, SETTINGS, now);
            end.set_peers(&members.clone().map(peer), now);
            (0..2)
                .for_each(|index| end.locate(&members[index].peer, &Ok(vec![address(index)]), now));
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
                    let message = Bytes::from(vec![0; 100]);
                    sender.send(&[self.members[to].key], &message, Lane::Urgent, self.now);
                }
                sender.flush(self.now);
                for (_, packet) in sender.packets() {
                    receiver.receive(address(from), &packet, self.now);
                }
                while let Some((_, event)) = receiver.take(Lane::Urgent, self.now) {
                    arrived += usize::from(matches!(event, Event::Message { .. }));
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
