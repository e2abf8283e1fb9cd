//! `basin vouch`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use basin_node::WitnessConfig;
use basin_reading::ReachId;

use crate::system::say;

#[derive(clap::Args)]
pub struct Args {
    /// The witness's configuration file
    config: PathBuf,
    /// The reach in which it waits for another witness, such as r01
    #[arg(long)]
    reach: ReachId,
    /// The number of that reach's newest roster, as the authority gives it
    #[arg(long)]
    roster: u64,
}

pub fn run(Args { config, reach, roster }: Args) -> Result<()> {
    let witness = WitnessConfig::load(&config).context("a witness's configuration is needed")?;
    basin_node::vouch(&witness, reach, roster)?;
    say(format_args!(
        "{} takes roster {roster} of {reach} for the newest. `basin status` shows what it still waits for.",
        witness.name
    ))
}
