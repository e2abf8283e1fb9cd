//! The time that an honest node's processor takes, if the [`Plan`](super::Plan) counts it.
//!
//! A node has one processor for the reach, which takes messages in the order of their arrival. The
//! machine hears a message when it has been paid for. Timers fire on time, and liars pay nothing.
//! The prices are fitted to what `scripts/bench` measures of a healthy station and witness.

use basin_protocol::Event;

use super::driver::Step;
use super::{NodeId, World};

/// What messages cost. Most of their bytes are signatures and curve points, which are checked.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    pub sent_message_us: u64,
    pub received_message_us: u64,
    pub received_kb_us: u64,
}

impl Prices {
    pub const MEASURED: Self =
        Self { sent_message_us: 50, received_message_us: 60, received_kb_us: 1100 };
}

impl World {
    /// Gives the node a message that has arrived, when its processor has got through it.
    pub(super) fn work_on(&mut self, id: NodeId, event: Event, bytes: usize) {
        let price_us =
            |it: Prices| it.received_message_us + it.received_kb_us * bytes as u64 / 1000;
        match self.charge(id, price_us) {
            Some(done_us) => {
                let life = self.nodes[id].deaths_us.len();
                self.schedule(done_us, Step::Worked(id, life, event));
            }
            None => self.handle(id, event),
        }
    }

    /// Says when the work is done, unless it is free.
    pub(super) fn charge(&mut self, id: NodeId, price_us: impl Fn(Prices) -> u64) -> Option<u64> {
        let node = &mut self.nodes[id];
        let price_us = price_us(self.plan.prices.filter(|_| node.honest)?);
        let process = node.process.as_mut()?;
        node.uplink.traffic.processor_us += price_us;
        process.busy_until_us = process.busy_until_us.max(self.now_us) + price_us;
        Some(process.busy_until_us)
    }
}
