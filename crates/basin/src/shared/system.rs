//! The clock, signals and output, as every command uses them.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::Command;

use anyhow::{Context, Result, ensure};
pub use basin_archive::now_ms;
pub use basin_node::note;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = basin_server::local_runtime()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
struct ClosedOutput;

/// A line of a command's result. Unlike `println!`, it does not panic in `basin watch | head`.
pub fn say(line: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(ClosedOutput.into()),
        written => written.context("cannot write to standard output"),
    }
}

pub fn is_closed_output(error: &anyhow::Error) -> bool {
    error.is::<ClosedOutput>()
}

/// Runs another program to its end. If that fails, the error quotes it.
pub fn run_program(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let said = String::from_utf8_lossy(&output.stderr);
    let why = if said.trim().is_empty() { &output.status.to_string() } else { said.trim() };
    ensure!(output.status.success(), "{program} has failed: {why}");
    Ok(())
}

/// Ctrl-C, `kill`, and the terminal closing. From its making on, none of them ends the program.
pub struct Interrupts([Signal; 3]);

impl Interrupts {
    pub fn catch() -> Result<Self> {
        let catch = |kind| signal(kind).context("cannot catch signals");
        Ok(Self([
            catch(SignalKind::interrupt())?,
            catch(SignalKind::terminate())?,
            catch(SignalKind::hangup())?,
        ]))
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate, hangup] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    }
}
