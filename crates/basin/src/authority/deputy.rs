//! Takes a command's steps back if the command is killed.
//!
//! A command's list ends with the command, unless it repeats earlier orders, which may be good for days.
//! The command then signs its own withdrawal beforehand, and gives that to a second process. The deputy
//! holds no key. It waits for the command's lock on the reach, and is dismissed before that is given up.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_protocol::orders::{List, Order, Step};
use basin_protocol::statement::{Signed, decode, encode};

use super::calibrations::is_part_of;
use super::courier::Courier;
use super::patience::WITHDRAWAL_PATIENCE;
use super::register::Register;
use crate::up::program;

#[derive(clap::Args)]
pub struct Args {
    charter: PathBuf,
    timeout_s: u64,
}

/// Dropping this dismisses it.
pub struct Deputy(Child);

impl Deputy {
    /// The caller holds the lock on this charter.
    pub fn start(charter: &Path, withdrawal: &Signed<List>, patience: Duration) -> Result<Self> {
        let mut command = Command::new(program()?);
        command.arg("deputy").arg(charter).arg(patience.as_secs().to_string()).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut deputy = Self(command.spawn()?);
        deputy.0.stdin.take().context("it has no input")?.write_all(&encode(withdrawal))?;
        Ok(deputy)
    }
}

impl Drop for Deputy {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub async fn run(Args { charter, timeout_s }: Args) -> Result<()> {
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    let withdrawal: Signed<List> = decode(&bytes).ok().context("that is no list")?;
    // The next command would repeat the killed one's steps, so it must wait for their withdrawal.
    let mut lock = Some(File::open(&charter)?);
    lock.iter().try_for_each(File::lock)?;
    let (began, patience) = (Instant::now(), WITHDRAWAL_PATIENCE + Duration::from_secs(timeout_s));
    let mut courier = Courier::unasked(Register::open(&charter)?, patience);
    let List { number, steps, .. } = &withdrawal.statement;
    loop {
        let hearsay = courier.ask().await?;
        // An earlier calibration may have been enacted as part of the command's own, and must not undo that.
        let last = courier.state().orders.list;
        let made = last.and_then(|it| Some((it.enacted, hearsay.list(it.digest)?)));
        let was_joined = |Step { change, .. }: &Step| {
            let steps = made.iter().flat_map(|(enacted, list)| {
                enacted.iter().flat_map(|it| list.steps.get(usize::from(it)))
            });
            steps.map(|it| &it.change).any(|it| it != change && is_part_of(change, it))
        };
        if courier.state().orders.number >= *number || steps.iter().any(was_joined) {
            return Ok(());
        }
        courier.hand_in(&Order::List(withdrawal.clone())).await;
        lock.take_if(|_| began.elapsed() > WITHDRAWAL_PATIENCE);
        courier.pause("the withdrawal", &hearsay).await?;
    }
}
