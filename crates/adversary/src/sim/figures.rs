//! What a [`Survey`](super::Survey) found, in sums to which more reaches can be added.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use basin_protocol::statement::Digest;

use super::{Content, Latencies, Traffic};

const MISSES_SHOWN: usize = 32;
/// A minute, ten minutes and an hour, at the usual period.
pub(super) const FIRST_EPOCHS: [u64; 3] = [12, 120, 720];

#[derive(Clone, Debug, Default)]
pub struct Figures {
    /// At a relay.
    pub latencies: Latencies,
    /// Of each reach's first 12, 120 and 720 measured epochs, if it ran for longer.
    pub early: [Latencies; 3],
    /// Epochs that by their deadline gave a dam the signed level, and those that gave it one from a bracket.
    pub of_quality_1: u64,
    pub of_quality_6: u64,
    /// Of all that each reach sent, by its seed.
    pub fingerprints: BTreeMap<u64, [u8; 32]>,
    /// Each missed epoch: its reach's seed, and how many measured epochs came before it.
    pub missed: BTreeSet<(u64, u64)>,
    /// Of the epoch in which the leader died, and of the next two.
    pub after_death: [Latencies; 3],
    /// For each reading outside the honest range, by how much.
    pub errors_mm: Vec<u32>,
    /// Every promise that was owed and broken.
    pub breaches: BTreeSet<String>,
    /// Epochs in which sleepers lied.
    pub sleepers_awake: u64,
    /// Liars' lines on all scorecards, and those that took their weight away.
    pub liars_graded: u64,
    pub liars_flagged: u64,
    pub stations: Cost,
    /// What those stations sent, and were sent.
    pub content: Content,
    pub witnesses: Cost,
    /// From the start until there was a key.
    pub foundings: Latencies,
    /// Reaches that made no key in time. Their epochs count as missed.
    pub keyless: u64,
    /// From the order until it was seen through. One that ran into the end counts as missed.
    pub swaps: Latencies,
    /// The sum over those of what a station sent and received beyond the usual.
    pub swap_bytes: u64,
}

/// What honest nodes of one role spent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub processor_us: u64,
    pub node_epochs: u64,
}

impl Cost {
    pub(super) fn of(traffic: &Traffic, epochs: u64) -> Self {
        let Traffic { bytes, received_bytes, processor_us, .. } = *traffic;
        Self { sent_bytes: bytes, received_bytes, processor_us, node_epochs: epochs }
    }

    pub(super) fn plus(self, other: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
            processor_us: self.processor_us + other.processor_us,
            node_epochs: self.node_epochs + other.node_epochs,
        }
    }

    /// Both ways, for one node and epoch.
    pub fn bytes_each(&self) -> u64 {
        (self.sent_bytes + self.received_bytes) / self.node_epochs.max(1)
    }
}

impl Figures {
    pub(super) fn plus(mut self, other: Self) -> Self {
        self.latencies.merge(&other.latencies);
        self.after_death.iter_mut().zip(&other.after_death).for_each(|(sum, it)| sum.merge(it));
        self.early.iter_mut().zip(&other.early).for_each(|(sum, it)| sum.merge(it));
        self.of_quality_1 += other.of_quality_1;
        self.of_quality_6 += other.of_quality_6;
        self.fingerprints.extend(other.fingerprints);
        self.missed.extend(other.missed);
        self.errors_mm.extend(other.errors_mm);
        self.breaches.extend(other.breaches);
        self.sleepers_awake += other.sleepers_awake;
        self.liars_graded += other.liars_graded;
        self.liars_flagged += other.liars_flagged;
        self.stations = self.stations.plus(other.stations);
        self.content.merge(other.content);
        self.witnesses = self.witnesses.plus(other.witnesses);
        self.foundings.merge(&other.foundings);
        self.keyless += other.keyless;
        self.swaps.merge(&other.swaps);
        self.swap_bytes += other.swap_bytes;
        self
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [up, down, processor_us] = [self.sent_bytes, self.received_bytes, self.processor_us]
            .map(|sum| sum / self.node_epochs.max(1));
        let (bytes, cpu_ms) = (self.bytes_each(), processor_us as f64 / 1000.0);
        write!(f, "{bytes} bytes an epoch ({up} up, {down} down), {cpu_ms:.1} ms of CPU charged")
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { latencies, errors_mm, sleepers_awake, liars_graded, liars_flagged, .. } = self;
        let slowest_s = |times: &Latencies| times.slowest_ms().unwrap_or(0) as f64 / 1000.0;
        writeln!(f, "epochs        {latencies}")?;
        for (first, early) in FIRST_EPOCHS.iter().zip(&self.early).filter(|it| it.1.epochs() > 0) {
            writeln!(f, "  first {first:<5} {early}")?;
        }
        let (signed, bracketed) = (self.of_quality_1, self.of_quality_6);
        let stale = latencies.epochs() - signed - bracketed;
        writeln!(
            f,
            "at a gate     {signed} of quality 1, {bracketed} of quality 6, {stale} without a level"
        )?;
        if !self.missed.is_empty() {
            let first = Vec::from_iter(self.missed.iter().take(MISSES_SHOWN));
            writeln!(f, "first missed  (seed, epoch) {first:?}")?;
        }
        for (later, latencies) in self.after_death.iter().enumerate() {
            if latencies.epochs() > 0 {
                writeln!(f, "death + {later}     {latencies}")?;
            }
        }
        let (count, furthest_mm) = (errors_mm.len(), errors_mm.iter().max().unwrap_or(&0));
        let per_mille = 1000.0 * count as f64 / latencies.epochs().max(1) as f64;
        writeln!(
            f,
            "out of range  {count} ({per_mille:.2} in 1,000), by at most {furthest_mm} mm"
        )?;
        writeln!(f, "breaches      {}", self.breaches.len())?;
        self.breaches.iter().take(MISSES_SHOWN).try_for_each(|it| writeln!(f, "  {it}"))?;
        if *liars_graded > 0 {
            writeln!(f, "liars         flagged in {liars_flagged} of {liars_graded} scores")?;
        }
        if *sleepers_awake > 0 {
            writeln!(f, "sleepers      lied in {sleepers_awake} epochs")?;
        }
        writeln!(f, "station       {}", self.stations)?;
        self.content.show(f, self.stations.node_epochs)?;
        writeln!(f, "witness       {}", self.witnesses)?;
        if self.swaps.epochs() > 0 {
            let (done, undone) = (self.swaps.epochs() - self.swaps.missed, self.swaps.missed);
            let (seconds, bytes) = (slowest_s(&self.swaps), self.swap_bytes / done.max(1));
            write!(f, "swaps         {done} within {seconds:.1} s, {undone} unfinished, ")?;
            writeln!(f, "{bytes} more bytes for a station")?;
        }
        writeln!(f, "fingerprint   {}", Digest::of("survey", &self.fingerprints))?;
        let (done, seconds) = (self.foundings.epochs(), slowest_s(&self.foundings));
        write!(f, "foundings     {done} within {seconds:.1} s, {} without a key", self.keyless)
    }
}
