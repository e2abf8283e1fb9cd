//! What the benchmark measures of real processes, for many more epochs. Nothing is judged.

use std::{fmt, thread};

use basin_links::Profile;
use clap::Args;

use super::{Latencies, Lie, Plan, Role, World};

const STATIONS: usize = 30;
const WITNESSES: usize = 4;
const LIAR_ERROR_MM: i32 = 1000;
const KEY_WAIT_MS: u64 = 240_000;

/// Reaches of the usual size, with no fault but their links and their liars.
#[derive(Args, Clone, Copy, Debug)]
pub struct Survey {
    #[arg(long)]
    pub links: Profile,
    /// The first stations lie, and their gauges read a metre high.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=14))]
    pub liars: u8,
    #[arg(long, default_value = "twins")]
    pub lie: Lie,
    /// Each has a thread of its own, and the next seed.
    #[arg(long, default_value_t = 1)]
    pub reaches: u64,
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// Measured epochs of each reach.
    #[arg(long, default_value_t = 120)]
    pub epochs: u64,
    /// Epochs between the making of the key and those.
    #[arg(long, default_value_t = 4)]
    pub warm_up: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Figures {
    /// Until the first honest station serves the reading.
    pub latencies: Latencies,
    /// Readings, on time or not, that lay outside what the honest gauges read.
    pub out_of_range: u64,
    /// By honest stations.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub station_epochs: u64,
    /// Reaches that made no key in time. Their epochs count as missed.
    pub keyless: u64,
}

impl Survey {
    pub fn run(&self) -> Figures {
        let seeds = self.first_seed..self.first_seed + self.reaches;
        thread::scope(|scope| {
            let runs = Vec::from_iter(seeds.map(|seed| scope.spawn(move || self.run_reach(seed))));
            let runs = runs.into_iter().map(|run| run.join().expect("a reach panicked"));
            runs.fold(Figures::default(), Figures::plus)
        })
    }

    fn run_reach(&self, seed: u64) -> Figures {
        let mut world = World::new(Plan::of(STATIONS, WITNESSES).seed(seed).radios(self.links));
        let liars = Vec::from_iter(0..usize::from(self.liars));
        liars.iter().for_each(|&id| world.shift_gauge(id, LIAR_ERROR_MM));
        world.enlist(&liars, self.lie);
        let has_key = world.run_until(KEY_WAIT_MS, |world| world.key().is_some());
        world.run_epochs(self.warm_up);
        world.forget_traffic();
        let epochs = world.run_epochs(self.epochs);

        let is_out_of_range = |epoch: &u64| {
            let range_mm = world.history.epochs[epoch].honest_range_mm();
            let is_within = |mm| range_mm.is_some_and(|(low, high)| (low..=high).contains(&mm));
            world.level_mm(*epoch).is_some_and(|level_mm| !is_within(level_mm))
        };
        let honest = world.honest(Role::Station);
        let traffic = || honest.iter().map(|&id| world.node(id).traffic());
        Figures {
            out_of_range: epochs.clone().filter(is_out_of_range).count() as u64,
            latencies: world.latencies(epochs),
            sent_bytes: traffic().map(|traffic| traffic.bytes).sum(),
            received_bytes: traffic().map(|traffic| traffic.received_bytes).sum(),
            station_epochs: honest.len() as u64 * self.epochs,
            keyless: (!has_key).into(),
        }
    }
}

impl Figures {
    fn plus(mut self, other: Self) -> Self {
        self.latencies.merge(&other.latencies);
        self.out_of_range += other.out_of_range;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
        self.station_epochs += other.station_epochs;
        self.keyless += other.keyless;
        self
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { latencies, out_of_range, keyless, .. } = self;
        let [up, down] =
            [self.sent_bytes, self.received_bytes].map(|bytes| bytes / self.station_epochs.max(1));
        writeln!(f, "{latencies}")?;
        writeln!(f, "{out_of_range} readings out of range, {keyless} reaches without a key")?;
        write!(f, "{} bytes an honest station-epoch: {up} up, {down} down", up + down)
    }
}
