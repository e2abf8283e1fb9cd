//! `basin confirm-clock`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_cluster::{Layout, Plan, Role};
use basin_node::WitnessConfig;

use crate::shared::show;
use crate::shared::system::{note, now_ms, say};

#[derive(clap::Args)]
pub struct Args {
    /// A witness's configuration file, or a basin's directory for all its witnesses on this machine
    path: PathBuf,
}

pub fn run(Args { path }: Args) -> Result<()> {
    let configs = if path.is_dir() { witnesses_here(&path)? } else { vec![path] };
    // A quorum is enough to resume, so a witness that is down must not keep the word from the others.
    let errors = configs.iter().filter_map(|config| confirm(config).err());
    let failed = errors.inspect(|error| note(format_args!("{error:#}"))).count();
    ensure!(failed == 0, "the clock is not confirmed at {failed} of {} witnesses", configs.len());
    Ok(())
}

fn witnesses_here(dir: &Path) -> Result<Vec<PathBuf>> {
    let layout = Layout::open(dir)?;
    let sites = Plan::load(&layout)?.sites;
    let witnesses = sites.iter().filter(|site| site.role == Role::Witness && site.is_here());
    let configs = Vec::from_iter(witnesses.map(|site| layout.config(&site.name)));
    ensure!(!configs.is_empty(), "no witness of {} runs on this machine", dir.display());
    Ok(configs)
}

fn confirm(config: &Path) -> Result<()> {
    let witness = WitnessConfig::load(config).context("a witness's configuration is needed")?;
    basin_node::confirm_clock(&witness)?;
    say(format_args!("{} takes its clock for right: it is {}.", witness.name, show::time(now_ms())))
}
