//! Commands that make and run a whole basin from one directory.

pub mod demo;
pub mod init;
pub mod traces;
pub mod up;

use std::path::PathBuf;

use anyhow::Result;

use crate::shared::system::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a small basin on this machine, and show its verified readings live
    Demo(demo::Args),
    /// Write the configuration and identities of a new basin
    Init(init::Args),
    /// Start a basin's processes
    Up(up::Args),
    /// Stop a basin's processes
    Down { dir: PathBuf },
    /// Write synthetic traces
    Traces(traces::Args),
    #[command(hide = true)]
    KeepDemo(demo::KeeperArgs),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Demo(args) => block_on(demo::run(args)),
            Self::Init(args) => init::run(args),
            Self::Up(args) => up::run(args),
            Self::Down { dir } => up::down(&dir),
            Self::Traces(args) => traces::run(args),
            Self::KeepDemo(args) => block_on(demo::keep(args)),
        }
    }
}
