//! `basin vouch`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use basin_node::WitnessConfig;
use basin_reading::ReachId;

use crate::shared::system::say;

#[derive(clap::Args)]
pub struct Args {
    /// The witness's configuration file
    config: PathBuf,
    /// Only in this reach, such as r01 [default: in all of the witness's reaches]
    #[arg(long)]
    reach: Option<ReachId>,
    /// The number of that reach's newest roster, as the authority gives it. A witness that has lost its mark needs it
    #[arg(long, requires = "reach")]
    roster: Option<u64>,
}

pub fn run(Args { config, reach, roster }: Args) -> Result<()> {
    let witness = WitnessConfig::load(&config).context("a witness's configuration is needed")?;
    let (name, [taken, unmarked]) = (&witness.name, basin_node::vouch(&witness, reach, roster)?);
    let list =
        |reaches: &[ReachId]| Vec::from_iter(reaches.iter().map(ReachId::to_string)).join(", ");
    let next = "`basin status` shows what it still waits for.";
    match roster {
        Some(roster) => say(format_args!(
            "{name} takes roster {roster} of {} for the newest. {next}",
            list(&taken)
        ))?,
        None if taken.is_empty() => {}
        None => say(format_args!("{name} takes your word in {}. {next}", list(&taken)))?,
    }
    ensure!(
        unmarked.is_empty(),
        "{name} has no mark for {}, so it may have forgotten a roster. Ask the authority for the \
         number of the newest, and give it with --reach and --roster",
        list(&unmarked)
    );
    Ok(())
}
