//! `basin traces`.

use std::path::PathBuf;

use anyhow::Result;
use basin_cluster::{Blueprint, River, provision};
use clap::value_parser;

use crate::shared::system::say;

const MAX_DURATION_S: i64 = 31 * 24 * 3600;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write <station>.csv
    dir: PathBuf,
    /// Reaches, each with its own floods
    #[arg(long, default_value_t = Blueprint::DEFAULT_REACHES)]
    reaches: u16,
    /// Stations in each reach
    #[arg(long, default_value_t = Blueprint::DEFAULT_STATIONS)]
    stations: u16,
    #[command(flatten)]
    river: RiverArgs,
}

#[derive(clap::Args)]
pub struct RiverArgs {
    /// The same seed gives the same river [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How long the traces last; the last level then holds
    #[arg(long, default_value_t = River::DEFAULT_DURATION_S)]
    #[arg(value_parser = value_parser!(u32).range(..=MAX_DURATION_S))]
    duration_s: u32,
    /// Gauges in each reach that are dead for up to a minute at a time. Each then counts against
    /// the same budget as a liar
    #[arg(long, default_value_t = 0)]
    dead_sensors: u32,
}

impl RiverArgs {
    pub fn river(&self) -> River {
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        River { seed, duration_s: self.duration_s, dead_sensors: self.dead_sensors }
    }
}

pub fn run(args: Args) -> Result<()> {
    let river = args.river.river();
    provision::write_traces(&args.dir, &river, args.reaches, args.stations)?;
    say(format_args!("Wrote traces with --seed {}.", river.seed))
}
