//! `basin watch`.

use anyhow::Result;

use crate::read::feed;
use crate::shared::source::SourceArgs;
use crate::shared::system::{note, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: SourceArgs,
    /// Stop after this many outcomes
    #[arg(long)]
    count: Option<u64>,
    // Gains lines that can be checked again later. Off, since people read text better. Turn it on
    // to keep or pipe the readings. No gain was measured, and there is no journal entry.
    /// Print each outcome as a line of JSON, which `basin verify` reads
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let reaches = args.source.reaches().await?;
    let keyless = reaches.iter().filter(|reach| reach.key().is_none()).count();
    if keyless > 0 {
        note(format_args!("note: waiting for {keyless} of {} reaches' keys", reaches.len()));
    }
    let mut arrivals = feed::follow(reaches);
    for _ in 0..args.count.unwrap_or(u64::MAX) {
        let Some(arrival) = arrivals.recv().await else { break };
        if args.json {
            say(serde_json::to_string(&arrival.outcome)?)?;
        } else {
            say(arrival)?;
        }
    }
    Ok(())
}
