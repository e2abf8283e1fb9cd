//! Many seeds on many threads, and their sum.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use basin_reading::Epoch;

use super::{Breach, Choices, Latencies, Role, Scenario, US_PER_MS, World};

/// What some runs came to. Only epochs in which faults or liars were at work are counted.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub runs: u64,
    pub epochs: u64,
    /// Epochs in which liars and stations that were out stayed within `max_faulty`.
    pub within_bounds: u64,
    pub owed_on_time: u64,
    /// At a client that is one hop from the first honest station to serve the reading.
    pub latencies: Latencies,
    /// Sent by honest stations, and the sum of the epochs that each of them ran.
    pub station_bytes: u64,
    pub station_epochs: u64,
    pub largest_burst_bytes: u64,
    /// By seed.
    pub breaches: BTreeMap<u64, Vec<Breach>>,
}

impl Tally {
    /// Counts the epochs of one run. Its stations' traffic must have been reset when they began.
    pub(super) fn of(world: &World, epochs: Range<Epoch>) -> Self {
        let cells: Vec<_> = epochs.clone().filter_map(|epoch| world.cell(epoch)).collect();
        let stations = world.honest(Role::Station);
        let traffic = || stations.iter().map(|&id| world.node(id).traffic());
        let count = cells.len() as u64;
        let hop_ms = (world.plan.link.delay_us + world.plan.link.jitter_us) / US_PER_MS;
        let mut latencies = Latencies::default();
        for epoch in epochs.end - count..epochs.end {
            let latency_ms = world.latency_ms(epoch).map(|served_ms| served_ms + hop_ms);
            latencies.add(latency_ms.filter(|&latency_ms| latency_ms < world.plan.period_ms));
        }
        Self {
            runs: 1,
            epochs: count,
            within_bounds: cells.iter().filter(|cell| cell.within_bounds).count() as u64,
            owed_on_time: cells.iter().filter(|cell| cell.owes_on_time()).count() as u64,
            latencies,
            station_bytes: traffic().map(|traffic| traffic.bytes).sum(),
            station_epochs: stations.len() as u64 * (epochs.end - epochs.start),
            largest_burst_bytes: traffic().map(|sent| sent.largest_burst_bytes).max().unwrap_or(0),
            breaches: BTreeMap::new(),
        }
    }

    fn merge(&mut self, other: Self) {
        self.runs += other.runs;
        self.epochs += other.epochs;
        self.within_bounds += other.within_bounds;
        self.owed_on_time += other.owed_on_time;
        self.latencies.merge(&other.latencies);
        self.station_bytes += other.station_bytes;
        self.station_epochs += other.station_epochs;
        self.largest_burst_bytes = self.largest_burst_bytes.max(other.largest_burst_bytes);
        self.breaches.extend(other.breaches);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { runs, epochs, within_bounds, owed_on_time, largest_burst_bytes, .. } = self;
        writeln!(f, "{runs} runs, {} with a breach", self.breaches.len())?;
        writeln!(f, "{epochs} epochs, {within_bounds} within bounds, {owed_on_time} owed on time")?;
        writeln!(f, "{}", self.latencies)?;
        let mean_bytes = self.station_bytes / self.station_epochs.max(1);
        write!(
            f,
            "{mean_bytes} bytes a station-epoch, largest burst in one Δ {largest_burst_bytes}"
        )
    }
}

/// Runs each seed's scenario, until `go_on` says false of a finished run. Runs that are under way
/// then still finish, so the seeds that were run are always a prefix of `seeds`.
pub fn run_seeds(
    choices: &Choices,
    seeds: Range<u64>,
    threads: usize,
    go_on: impl Fn(&Tally) -> bool + Sync,
) -> Tally {
    let (next, stopped) = (AtomicU64::new(seeds.start), AtomicBool::new(false));
    let total = Mutex::new(Tally::default());
    let work = || {
        while !stopped.load(Ordering::Relaxed) {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if !seeds.contains(&seed) {
                break;
            }
            let tally = in_named_thread(seed, || Scenario::draw(seed, choices).run());
            stopped.fetch_or(!go_on(&tally), Ordering::Relaxed);
            total.lock().expect("merging never panics").merge(tally);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    total.into_inner().expect("merging never panics")
}

/// So that a panic in the protocol names the seed that caused it.
fn in_named_thread(seed: u64, run: impl FnOnce() -> Tally + Send) -> Tally {
    thread::scope(|scope| {
        let thread = thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, run);
        let result = thread.expect("a thread can be started").join();
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
