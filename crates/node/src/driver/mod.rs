//! The one thread that runs a node's machines, its QUIC and its disk.
//!
//! Each turn sleeps until a packet, a letter or a timer, and then works in order of urgency: the
//! gauge, urgent messages, the machines' timers, and last a little of what can wait. No step is
//! unbounded, so neither a peer nor an HTTP client can hold back a timer for long.

mod metrics;
mod reach;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_archive::Request;
use basin_protocol::{Event, Lane};
use basin_reading::ReachId;
use rustix::event::{PollFd, PollFlags, poll};

use crate::clock::{self, WorkTimer};
use crate::mail::{Bell, Requests};
use crate::network::Network;
use crate::sensor::Sample;
use crate::transport::Delivery;
pub use metrics::Metrics;
pub use reach::{Gauge, Reach};

/// Sleep is measured on the monotonic clock, so this bounds the harm of a step of the wall clock.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);
const PEER_METRICS_INTERVAL: Duration = Duration::from_secs(1);
/// After a client's request, the next waits this many times as long as that one took.
const CLIENT_REST_FACTOR: u32 = 20;

/// How much a turn does before it looks at the clock again.
struct Helping {
    packets: usize,
    urgent: Duration,
    bulk: Duration,
}

impl Helping {
    /// At least one message of each lane is always handled.
    const ORDINARY: Self =
        Self { packets: 1024, urgent: Duration::from_millis(2), bulk: Duration::ZERO };

    /// Messages that have arrived go before a timer that is due, unless they are a flood.
    fn before_wake(delta: Duration) -> Self {
        Self { packets: 4096, urgent: delta / 5, bulk: delta / 50 }
    }
}

/// What other threads send to this one.
pub struct Mail {
    pub bell: Bell,
    pub stop: Arc<AtomicBool>,
    pub samples: Receiver<Sample>,
    pub requests: Requests,
}

pub struct Driver {
    reaches: BTreeMap<ReachId, Reach>,
    network: Network,
    mail: Mail,
    metrics: Metrics,
    delta: Duration,
    /// Set while requests may be waiting.
    serve_clients_at: Option<Instant>,
    count_peers_at: Instant,
}

impl Driver {
    pub fn new(
        reaches: BTreeMap<ReachId, Reach>,
        network: Network,
        mail: Mail,
        metrics: Metrics,
        delta: Duration,
    ) -> Self {
        let count_peers_at = Instant::now();
        Self { reaches, network, mail, metrics, delta, serve_clients_at: None, count_peers_at }
    }

    /// Runs until told to stop, or until a write fails.
    pub fn run(mut self) -> Result<()> {
        while !self.mail.stop.load(Ordering::Relaxed) {
            let has_packets = self.sleep()?;
            self.turn(has_packets)?;
        }
        self.network.transport.close(Instant::now());
        self.network.flush();
        self.reaches.into_values().try_for_each(Reach::close)
    }

    /// Returns whether packets are waiting.
    fn sleep(&mut self) -> Result<bool> {
        let deadlines = self.network.transport.deadline().into_iter().chain(self.serve_clients_at);
        let timeout = deadlines
            .map(|deadline| deadline.saturating_duration_since(Instant::now()))
            .fold(clock::until(self.wake_at_ms()).min(LONGEST_SLEEP), Duration::min);
        let mut sources = [
            PollFd::new(&self.network.socket, PollFlags::IN),
            PollFd::new(&self.mail.bell, PollFlags::IN),
        ];
        match poll(&mut sources, Some(&timeout.try_into()?)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error).context("cannot wait for the socket"),
        }
        let [has_packets, has_mail] = sources.map(|source| !source.revents().is_empty());
        if has_mail {
            self.mail.bell.hush();
        }
        Ok(has_packets)
    }

    fn wake_at_ms(&self) -> u64 {
        self.reaches.values().map(Reach::wake_at_ms).min().unwrap_or(u64::MAX)
    }

    fn turn(&mut self, has_packets: bool) -> Result<()> {
        let now_ms = clock::now_ms();
        let is_wake_due = self.wake_at_ms() <= now_ms;
        let helping =
            if is_wake_due { Helping::before_wake(self.delta) } else { Helping::ORDINARY };
        self.take_samples()?;
        if has_packets || is_wake_due {
            self.network.receive(helping.packets);
        }
        self.deliver(Lane::Urgent, helping.urgent)?;
        self.deliver(Lane::Bulk, helping.bulk)?;
        if is_wake_due {
            self.wake(now_ms)?;
        }
        self.serve_clients()?;
        self.tidy();
        Ok(())
    }

    /// Only a station has a gauge, and a station has one reach.
    fn take_samples(&mut self) -> Result<()> {
        while let Ok(Sample { epoch, level_mm }) = self.mail.samples.try_recv() {
            for reach in self.reaches.values_mut() {
                reach.handle(Event::Sample { epoch, level_mm }, &mut self.network)?;
            }
        }
        Ok(())
    }

    fn deliver(&mut self, lane: Lane, allowance: Duration) -> Result<()> {
        let mut total = Duration::ZERO;
        while total <= allowance {
            let Some(delivery) = self.network.transport.take(lane, Instant::now()) else { break };
            let Delivery { from, reach, bytes } = delivery;
            let mut timer = WorkTimer::start();
            if let Some(reach) = self.reaches.get_mut(&reach) {
                reach.handle(Event::Message { from, bytes }, &mut self.network)?;
            }
            let spent = timer.lap();
            self.network.transport.charge(from, lane, spent, Instant::now());
            total += spent;
        }
        Ok(())
    }

    fn wake(&mut self, now_ms: u64) -> Result<()> {
        for reach in self.reaches.values_mut().filter(|reach| reach.wake_at_ms() <= now_ms) {
            reach.handle(Event::Wake, &mut self.network)?;
        }
        self.take_samples()
    }

    fn serve_clients(&mut self) -> Result<()> {
        if self.serve_clients_at.is_some_and(|at| Instant::now() < at) {
            return Ok(());
        }
        self.serve_clients_at = None;
        let letters = self.mail.requests.oldest_of_each_kind();
        if !letters.is_empty() {
            let mut timer = WorkTimer::start();
            letters.into_iter().try_for_each(|letter| self.serve_client(letter))?;
            self.serve_clients_at = Some(Instant::now() + timer.lap() * CLIENT_REST_FACTOR);
        }
        Ok(())
    }

    fn serve_client(&mut self, (reach, request): (ReachId, Request)) -> Result<()> {
        let Some(reach) = self.reaches.get_mut(&reach) else { return Ok(()) };
        match request {
            Request::Wanted(epoch) => {
                reach.handle(Event::Wanted(epoch), &mut self.network)?;
            }
            Request::Reading(genuine) => {
                reach.handle(Event::Reading(genuine), &mut self.network)?;
            }
            Request::Order { bytes, ruling: client } => {
                if let Some(ruling) = reach.handle(Event::Order(bytes), &mut self.network)? {
                    // The client may have stopped waiting.
                    client.send(ruling).ok();
                }
            }
        }
        Ok(())
    }

    fn tidy(&mut self) {
        let now = Instant::now();
        self.network.look_up_peers(now);
        self.network.flush();
        self.reaches.values_mut().for_each(|reach| reach.publish_status(now));
        self.metrics.update_counters(&self.network.transport);
        if self.count_peers_at <= now {
            self.count_peers_at = now + PEER_METRICS_INTERVAL;
            self.metrics.update_peers(&self.network.transport);
        }
    }
}
