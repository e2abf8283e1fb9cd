//! The command line: one module for each command.

mod init;
mod system;
mod traces;
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// Signed river levels from gauges that cannot be trusted.
#[derive(Parser)]
#[command(name = "basin", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write the configuration and identities of a new basin
    Init(init::Args),
    /// Start a basin's processes
    Up(up::Args),
    /// Stop a basin's processes
    Down { dir: PathBuf },
    /// Run one gauge station
    Station { config: PathBuf },
    /// Run one witness
    Witness { config: PathBuf },
    /// Run one relay
    Relay { config: PathBuf },
    /// Write synthetic traces
    Traces(traces::Args),
}

impl Command {
    fn run(self) -> Result<()> {
        match self {
            Self::Init(args) => init::run(args),
            Self::Up(args) => up::run(args),
            Self::Down { dir } => up::down(&dir),
            Self::Station { config } => basin_node::run_station(&config),
            Self::Witness { config } => basin_node::run_witness(&config),
            Self::Relay { config } => anyhow::bail!("{}", config.display()),
            Self::Traces(args) => traces::run(args),
        }
    }
}

fn main() -> ExitCode {
    match Cli::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if system::is_closed_output(&error) => ExitCode::SUCCESS,
        Err(error) => {
            system::note(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}
