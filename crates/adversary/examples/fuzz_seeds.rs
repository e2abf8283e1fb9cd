//! Writes each fuzz target's seeds into `DIR/TARGET`. `scripts/fuzz` runs it.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use basin_adversary::fuzz::TARGETS;

fn main() -> Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).context("usage: fuzz_seeds DIR")?);
    for target in &TARGETS {
        let dir = corpus.join(target.name);
        fs::create_dir_all(&dir)?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            fs::write(dir.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
