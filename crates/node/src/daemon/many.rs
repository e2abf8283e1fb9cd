//! Many stations in one process, so that a few machines can load a witness as a whole basin would.
//!
//! Each station has its own identity, socket, transport and store, and runs the same task as one that has
//! a process to itself. They share one worker. They serve no HTTP, ask no relay for history, and read
//! their traces on that worker, because each of those would take a thread for every station.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::{Context, Result, bail};
use basin_api::Sample;
use tracing::info;

use super::reaches::Reaches;
use super::task::ReachTask;
use super::threads::Running;
use super::{Hooks, Plan};
use crate::mail::Bell;
use crate::pool::{Pool, Scheduler};
use crate::process::{self, Signals};
use crate::sensor::{Reply, Sensor};
use crate::{SensorConfig, StationConfig, TraceFile, keys};

/// Runs the stations with these configurations until SIGTERM or SIGINT, or until one of them fails or departs.
/// At each SIGHUP, `tell` gets the metrics of each one's links.
pub fn run_stations_with(
    stations: &[(PathBuf, Hooks)],
    tell: impl Fn(Vec<Vec<Sample>>),
) -> Result<()> {
    process::start_logging();
    process::set_limits();
    let (bell, scheduler) = (Bell::new()?, Scheduler::new(1)?);
    let signals = Signals::catch(&bell)?;
    let (plans, gauges): (Vec<_>, Vec<_>) =
        stations.iter().map(|(path, hooks)| read(path, hooks)).collect::<Result<_>>()?;

    let (mut nodes, mut opened, mut locks) = (Vec::new(), Vec::new(), Vec::new());
    for (plan, (_, hooks)) in plans.iter().zip(stations) {
        let mut open = || {
            let identity = keys::load_only_copy(&plan.identity)?;
            locks.push(plan.home().lock()?);
            let reach = Reaches::open(plan, Some(identity.key()), &scheduler)?.unstarted.pop();
            opened.push(reach.context("its reach does not open")?);
            let network = plan.bind()?;
            anyhow::Ok(Running::new(plan, identity, hooks, network, &scheduler, &signals, &bell))
        };
        nodes.push(open().with_context(|| format!("{} cannot start", plan.name))?);
    }
    let pool = Pool::new(&scheduler);
    for ((node, (served, mail)), gauge) in nodes.iter().zip(opened).zip(gauges) {
        pool.start(served.place, ReachTask::new(node, &served, mail, Some(Box::new(gauge)))?)?;
    }
    info!(stations = nodes.len(), "started");

    let first = nodes.first().context("there is no station to run")?;
    scheduler.enlist(1);
    thread::scope(|scope| {
        let worker = scope.spawn(|| first.work(&pool));
        while !signals.must_stop() && !scheduler.is_ending() {
            bell.wait(None);
            if signals.reload.swap(false, Relaxed) {
                tell(nodes.iter().map(|node| node.network.metrics()).collect());
            }
        }
        scheduler.end();
        worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map(drop)
    })
}

fn read(path: &Path, hooks: &Hooks) -> Result<(Plan, Recording)> {
    let config = StationConfig::load(path)?;
    let SensorConfig::Trace { .. } = &config.sensor else {
        bail!("{} has a gauge, and only stations that replay traces share a process", config.name);
    };
    let gauge = Recording { file: TraceFile::checked(&config)?, fault: None };
    Ok((Plan { relays: Vec::new(), ..Plan::of_a_station(config, path, hooks)? }, gauge))
}

struct Recording {
    file: TraceFile,
    fault: Option<String>,
}

impl Sensor for Recording {
    fn sample(&mut self, tick_ms: u64, reply: Reply) {
        let sent = self.file.sample_mm(tick_ms).map(|level_mm| reply.send(level_mm));
        self.fault = sent.err().map(|why| format!("{why:#}"));
    }

    fn fault(&self) -> Option<String> {
        self.fault.clone()
    }
}
