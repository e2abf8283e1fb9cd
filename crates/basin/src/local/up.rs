//! `basin up` and `basin down`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use basin_cluster::liars::{self, Liars};
use basin_cluster::{Launch, Layout, Plan, Started};

use crate::shared::launch::launch;
use crate::shared::system::{Interrupts, block_on, note};

#[derive(clap::Args)]
pub struct Args {
    dir: PathBuf,
    // Gains a basin that outlives the terminal. Off, so that Ctrl-C leaves nothing running. Turn it
    // on in a script, and end with `down`. No gain was measured
    // (journal/operating/process-control.md).
    /// Return once the processes have started, instead of staying until Ctrl-C stops them
    #[arg(long)]
    detach: bool,
    /// Start only the processes of this host, spelled as in `init --hosts`
    #[arg(long)]
    host: Option<String>,
    // Gains attacks by real processes. Off, since it makes members lie. Turn it on only in a test.
    // No gain was measured (journal/testing/liars.md).
    /// For tests: run the processes named in a file like {"r01-s03": "equivocate"} as basin-liar
    #[arg(long, value_name = "FILE")]
    liars: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let layout = Layout::open(&args.dir)?;
    let liars = match &args.liars {
        Some(file) => liars::read(file, &Plan::load(&layout)?)?,
        None => Liars::new(),
    };
    let launch = Launch { host: args.host, ..launch(liars)? };
    let dir = args.dir.display();
    if args.detach {
        let started = basin_cluster::up(&layout, &launch)?;
        let count = started.children();
        note(format_args!("Started {count} processes. `basin down {dir}` stops them."));
        return started.check();
    }
    block_on(async {
        let mut interrupts = Interrupts::catch()?;
        let started = basin_cluster::up(&layout, &launch)?;
        note(format_args!("Started {} processes. Ctrl-C stops them.", started.children()));
        supervise(started, interrupts.next()).await
    })
}

/// Reports processes as they end, until none is left or `until` comes, and then stops the rest.
pub async fn supervise(mut started: Started, until: impl Future<Output = ()>) -> Result<()> {
    const REAP_EVERY: Duration = Duration::from_millis(200);
    let all_started = started.check();
    let all_ended = async {
        while started.children() > 0 || started.any_running() {
            started.failures.drain(..).for_each(note);
            tokio::time::sleep(REAP_EVERY).await;
            started.reap().into_iter().for_each(note);
        }
    };
    tokio::select! {
        () = until => {}
        () = all_ended => {}
    }
    started.stop().and(all_started)
}

pub fn down(dir: &Path) -> Result<()> {
    let stopped = basin_cluster::down(&Layout::open(dir)?)?;
    note(format_args!("Stopped {stopped} processes."));
    Ok(())
}
