//! `basin completions` and `basin man`, both made from the command line's own definition.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap_complete::Shell;

use crate::shared::system::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell's completion script
    Completions { shell: Shell },
    /// Write the manual pages into a directory
    Man { dir: PathBuf },
}

impl Command {
    pub fn run(self, cli: clap::Command) -> Result<()> {
        match self {
            Self::Completions { shell } => completions(shell, cli),
            Self::Man { dir } => man(&dir, cli),
        }
    }
}

fn completions(shell: Shell, mut cli: clap::Command) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut cli, "basin", &mut script);
    say(String::from_utf8(script)?)
}

fn man(dir: &Path, cli: clap::Command) -> Result<()> {
    fs::create_dir_all(dir)
        .and_then(|()| clap_mangen::generate_to(cli, dir))
        .with_context(|| format!("cannot write the manual into {}", dir.display()))
}
