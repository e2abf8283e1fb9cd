//! `basin recover`: the way out when a reach's log is stuck or has forked (O12-O14).
//!
//! It has four steps: [`collect`] the evidence, [`sign`] the order, [`countersign`] it at each witness,
//! and [`send`] it. At real sites each runs on another machine. [`whole`] takes them all for a basin
//! that lies in one directory.

mod choice;
mod collect;
mod countersign;
mod losses;
mod order;
mod send;
mod sign;
mod whole;
mod words;

use anyhow::{Context, Result};

pub use self::words::show;
use crate::shared::system::block_on;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    office: Option<super::office::OfficeArgs>,
    #[command(flatten)]
    whole: whole::WholeArgs,
}

#[derive(clap::Subcommand)]
enum Step {
    /// At real sites, first: ask the surviving witnesses what they and the stations hold
    Collect(collect::CollectArgs),
    /// Second, at the authority: show the recovery in words, and sign it. It needs no network and no clock
    Sign(sign::SignArgs),
    /// Third, on each witness's machine: have the witness countersign
    Countersign(countersign::CountersignArgs),
    /// Last: gather the countersignatures, hand the recovery in, and wait for a reading
    Send(send::SendArgs),
}

pub fn run(args: Args) -> Result<()> {
    match args.step {
        Some(Step::Collect(args)) => block_on(args.run()),
        Some(Step::Sign(args)) => args.run(),
        Some(Step::Countersign(args)) => block_on(args.run()),
        Some(Step::Send(args)) => block_on(args.run()),
        None => block_on(args.whole.run(&args.office.context("name the basin's directory")?)),
    }
}
