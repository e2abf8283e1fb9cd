//! A gauge behind a program that prints a value and the time at which it was measured.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::process::{Child, Command};

use super::polled::Measurement;
use crate::config::sensor::CommandConfig;
use crate::measurement::parse_time_ms;

const MAX_OUTPUT_BYTES: usize = 64 * 1024;
const SEPARATORS: [char; 4] = [' ', '\t', ',', ';'];

pub(super) async fn measure(config: &CommandConfig) -> Result<Measurement> {
    let line = run(config).await.context("the command failed")?;
    let (value, time_ms) = parse(&line).context("the command printed no value and time")?;
    Ok(Measurement { level_mm: config.scale().level_mm(value)?, time_ms })
}

async fn run(config: &CommandConfig) -> Result<String> {
    let (program, arguments) = config.command.split_first().context("it is empty")?;
    let mut command = Command::new(program);
    command.args(arguments).current_dir(&config.dir).process_group(0);
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot start {program}"))?;
    let timeout = Duration::from_millis(config.timeout_ms.into());
    let result = tokio::time::timeout(timeout, finish(&mut child)).await;
    // A child has an id until it is awaited. A script's own children end with it, or each turn
    // would leave another one hanging.
    if let Some(group) = child.id().and_then(|it| Pid::from_raw(it.cast_signed())) {
        kill_process_group(group, Signal::KILL).ok();
        child.kill().await?;
    }
    result.unwrap_or_else(|_| Err(anyhow!("it took longer than `timeout_ms`")))
}

async fn finish(child: &mut Child) -> Result<String> {
    let (line, complaint) =
        tokio::try_join!(last_line(child.stdout.take()), last_line(child.stderr.take()))?;
    let status = child.wait().await?;
    ensure!(status.success(), "{}", format!("{status}: {complaint}").trim_end_matches(": "));
    Ok(line)
}

/// The last that is not empty.
async fn last_line(pipe: Option<impl AsyncRead + Unpin>) -> Result<String> {
    let (pipe, mut bytes) = (pipe.context("it has no output")?, Vec::new());
    pipe.take(MAX_OUTPUT_BYTES as u64 + 1).read_to_end(&mut bytes).await?;
    ensure!(bytes.len() <= MAX_OUTPUT_BYTES, "it printed over {} KiB", MAX_OUTPUT_BYTES / 1024);
    Ok(crate::table::text(&bytes).trim().lines().last().unwrap_or_default().trim().into())
}

fn parse(line: &str) -> Result<(f64, i64)> {
    let line = line.replace('"', "");
    let (value, time) = line.split_once(SEPARATORS).with_context(|| format!("{line:?}"))?;
    let value = value.parse().ok().with_context(|| format!("{value:?} is no number"))?;
    Ok((value, parse_time_ms(time.trim_start_matches(SEPARATORS), 1000.0)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_a_value_and_a_time_whose_zone_is_known() {
        for line in ["3.5 60", "3.5, 1970-01-01T00:01:00Z", "3.5;\"1970-01-01 01:01:00+01:00\""] {
            assert_eq!(parse(line).unwrap(), (3.5, 60_000), "{line}");
        }
        for line in ["", "3.5", "3,5 60", "3.5 1970-01-01T00:01:00", "high 60", "3.5 nan"] {
            assert!(parse(line).is_err(), "{line}");
        }
    }
}
