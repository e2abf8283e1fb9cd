//! `basin demo`: a small basin in a temporary directory, watched live.
//!
//! The basin's processes belong to a second process, the keeper, which reads a pipe from the demo.
//! However the demo ends, even by `kill -9`, the pipe closes, and the keeper stops every process and
//! removes the directory.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::liars::{self, Liars};
use basin_cluster::{
    Blueprint, Layout, Plan, River, Role, Running, Traces, free_ports, station_name,
};
use basin_node::Trace;
use basin_reading::{Quorum, ReachId};
use tokio::time::sleep;

use crate::local::up;
use crate::read::feed;
use crate::shared::launch::{launch, program};
use crate::shared::show;
use crate::shared::source::Reach;
use crate::shared::system::{Interrupts, note, now_ms, say};

const DIR_PREFIX: &str = "basin-demo-";
const POLL: Duration = Duration::from_millis(200);
const LYING_REACH: ReachId = ReachId(1);
const LIE_MM: i32 = 3000;

#[derive(clap::Args)]
pub struct Args {
    /// Reaches to run [default: what fits the machine]
    #[arg(long)]
    reaches: Option<u16>,
    /// Stations in each reach
    #[arg(long, default_value_t = Blueprint::DEFAULT_STATIONS)]
    stations: u16,
    /// The time from one reading to the next
    #[arg(long, default_value_t = Blueprint::DEFAULT_PERIOD_MS)]
    period_ms: u64,
    /// The first of the ports to use [default: any that are free]
    #[arg(long)]
    base_port: Option<u16>,
    // Shows that liars cannot move a reading. Off, so that the demo shows a sound basin. Turn it on
    // to watch an attack. No gain was measured (journal/testing/liars.md).
    /// Make as many stations of r01 as may lie (14 of 30) report a flood that is not there. With a
    /// strategy, they also attack the protocol, as basin-liar
    #[arg(long, value_name = "STRATEGY", num_args = 0..=1, value_parser = liars::STRATEGIES.to_vec())]
    liars: Option<Option<String>>,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        !matches!(args.liars, Some(Some(_))) || program()?.with_file_name("basin-liar").exists(),
        "a strategy needs basin-liar beside this program: install the package basin-liar, or run \
         `cargo build --release --workspace`. `--liars` alone needs neither"
    );
    let mut interrupts = Interrupts::catch()?;
    let dir = tempfile::Builder::new().prefix(DIR_PREFIX).tempdir();
    let dir = dir.context("cannot make a temporary directory")?;
    let (layout, plan) = basin_cluster::init(dir.path(), &args.blueprint()?)?;
    let liars = args.corrupt_gauges(&layout)?;
    say(format_args!(
        "Starting {} processes in {}: {} stations to a reach. Ctrl-C stops them all.",
        plan.sites.len(),
        layout.root().display(),
        args.stations,
    ))?;

    let mut keeper = Keeper::spawn(&layout, &liars)?;
    let shown = tokio::select! {
        () = interrupts.next() => Ok(()),
        ended = keeper.ended() => ended,
        shown = present(&layout, &plan, args.liar_count()) => shown,
    };
    keeper.dismiss()?;
    note("Stopped every process.");
    shown
}

impl Args {
    fn blueprint(&self) -> Result<Blueprint> {
        let reaches = self.reaches.unwrap_or_else(reaches_that_fit);
        // A dead sensor counts against the same budget as a liar.
        let spare = Quorum::of(self.stations.into()).max_faulty() - self.liar_count();
        let river = River {
            seed: rand::random(),
            duration_s: River::DEFAULT_DURATION_S,
            dead_sensors: (spare / 5) as u32,
        };
        let blueprint = Blueprint {
            reaches,
            stations: self.stations,
            witnesses: Blueprint::DEFAULT_WITNESSES,
            relays: 1,
            group_size: None,
            period_ms: self.period_ms,
            delta_ms: Blueprint::DEFAULT_DELTA_MS,
            tolerance_mm: Some(Blueprint::DEFAULT_TOLERANCE_MM),
            traces: Traces::Synthetic(river),
            trace_start_ms: now_ms(),
            hosts: vec![Blueprint::LOOPBACK.to_owned()],
            base_port: 0,
            uplink_kbit_s: None,
        };
        let base_port = self.base_port.map_or_else(|| free_ports(blueprint.processes()), Ok)?;
        Ok(Blueprint { base_port, ..blueprint })
    }

    fn liar_count(&self) -> usize {
        if self.liars.is_some() { Quorum::of(self.stations.into()).max_faulty() } else { 0 }
    }

    /// Raises the liars' traces, and returns those that are to run as `basin-liar`.
    fn corrupt_gauges(&self, layout: &Layout) -> Result<Liars> {
        let mut liars = Liars::new();
        for name in (1..=self.liar_count() as u32).map(|n| station_name(LYING_REACH, n)) {
            let path = layout.trace(&name);
            fs::write(&path, raised(&fs::read_to_string(&path)?))?;
            liars.extend(self.liars.clone().flatten().map(|strategy| (name, strategy)));
        }
        Ok(liars)
    }
}

fn raised(trace: &str) -> String {
    let raise = |row: &str| {
        let (second, level_mm) = row.split_once(',')?;
        Some(format!("{second},{}", level_mm.parse::<i32>().ok()? + LIE_MM))
    };
    trace.lines().map(|row| raise(row).unwrap_or_else(|| row.to_owned()) + "\n").collect()
}

/// Leaves most of the machine idle, and prints few enough lines to be read.
fn reaches_that_fit() -> u16 {
    const REACHES_PER_CORE: usize = 2;
    const MEMORY_PER_REACH_KIB: usize = 512 * 1024;
    const MOST_REACHES: usize = 5;
    let by_cores = thread::available_parallelism().map_or(1, usize::from) * REACHES_PER_CORE - 1;
    let by_memory = available_memory_kib().map_or(1, |kib| kib / MEMORY_PER_REACH_KIB);
    by_cores.min(by_memory).clamp(1, MOST_REACHES) as u16
}

fn available_memory_kib() -> Option<usize> {
    let meminfo = fs::read_to_string("/proc/meminfo").ok()?;
    meminfo.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse().ok()
}

async fn present(layout: &Layout, plan: &Plan, liar_count: usize) -> Result<()> {
    let reaches = Reach::all_of(layout, None)?;
    say("The stations of each reach now make one key, which no machine will ever hold.")?;
    show_key_making(layout, plan, &reaches).await?;
    let relay = plan.site("relay1")?.address();
    say(format_args!("\nThe page for residents: http://{relay}/"))?;
    say(format_args!("The newest reading:     http://{relay}/v1/reaches/r01/latest"))?;
    say(format_args!("Every station's view:   basin status {}\n", layout.root().display()))?;

    let mut arrivals = feed::follow(reaches);
    while let Some(arrival) = arrivals.recv().await {
        if liar_count > 0 && arrival.outcome.reach == LYING_REACH {
            let gauges = describe_gauges(layout, plan, liar_count, arrival.outcome.time_ms)?;
            say(format_args!("{arrival}  ({gauges})"))?;
        } else {
            say(arrival)?;
        }
    }
    Ok(())
}

/// Returns once every reach has its key.
async fn show_key_making(layout: &Layout, plan: &Plan, reaches: &[Reach]) -> Result<()> {
    const REPEAT: Duration = Duration::from_secs(2);
    let stations: Vec<_> = plan.sites.iter().filter(|site| site.role == Role::Station).collect();
    let began = Instant::now();
    let mut shown_at = began;
    loop {
        sleep(POLL).await;
        let keyed = reaches.iter().filter(|reach| reach.key().is_some()).count();
        if keyed < reaches.len() && shown_at.elapsed() < REPEAT {
            continue;
        }
        shown_at = Instant::now();
        let running = stations.iter().filter(|site| Running::find(layout, &site.name).is_some());
        say(format_args!(
            "  {:>3} s: {} of {} stations running, {keyed} of {} keys made",
            began.elapsed().as_secs(),
            running.count(),
            stations.len(),
            reaches.len(),
        ))?;
        if keyed == reaches.len() {
            return Ok(());
        }
    }
}

/// What the honest and the lying gauges measured at this tick.
fn describe_gauges(
    layout: &Layout,
    plan: &Plan,
    liar_count: usize,
    time_ms: u64,
) -> Result<String> {
    let offset_ms = time_ms.wrapping_sub(plan.trace_start_ms).cast_signed();
    let mut levels_mm = Vec::new();
    for site in plan.serving(LYING_REACH, Role::Station) {
        levels_mm.push(Trace::load(&layout.trace(&site.name))?.level_mm(offset_ms));
    }
    let (lies, honest) = levels_mm.split_at(liar_count);
    let shown =
        |level_mm: Option<&i32>| level_mm.map_or_else(|| "nothing".into(), |&mm| show::level(mm));
    let (lowest, highest) = (honest.iter().flatten().min(), honest.iter().flatten().max());
    let (lowest, highest, lie) =
        (shown(lowest), shown(highest), shown(lies.iter().flatten().min()));
    Ok(format!("honest gauges: {lowest} to {highest}; {liar_count} liars: {lie}"))
}

struct Keeper(Child);

impl Keeper {
    /// In its own process group, so that a signal to the demo's whole group spares it.
    fn spawn(layout: &Layout, liars: &Liars) -> Result<Self> {
        let child = Command::new(program()?)
            .arg("keep-demo")
            .arg(layout.root())
            .arg(serde_json::to_string(liars)?)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .process_group(0)
            .spawn();
        child.map(Self).context("cannot start the demo's keeper")
    }

    async fn ended(&mut self) -> Result<()> {
        while self.0.try_wait()?.is_none() {
            sleep(POLL).await;
        }
        bail!("the demo's basin has stopped")
    }

    /// Waiting for a child closes its standard input.
    fn dismiss(mut self) -> Result<()> {
        self.0.wait().map(drop).context("cannot wait for the demo's keeper")
    }
}

#[derive(clap::Args)]
pub struct KeeperArgs {
    dir: PathBuf,
    /// As JSON.
    liars: String,
}

pub async fn keep(args: KeeperArgs) -> Result<()> {
    let layout = Layout::open(&args.dir)?;
    ensure!(is_demo(layout.root()), "{} is not a demo's directory", args.dir.display());
    let kept = keep_running(&layout, serde_json::from_str(&args.liars)?).await;
    kept.and(fs::remove_dir_all(layout.root()).context("cannot remove the demo's directory"))
}

fn is_demo(dir: &Path) -> bool {
    dir.file_name().is_some_and(|name| name.to_string_lossy().starts_with(DIR_PREFIX))
}

async fn keep_running(layout: &Layout, liars: Liars) -> Result<()> {
    let mut interrupts = Interrupts::catch()?;
    let started = basin_cluster::up(layout, &launch(liars)?)?;
    if let Err(error) = started.check() {
        return started.stop().and(Err(error));
    }
    let demo_ended = tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let until = async {
        tokio::select! {
            _ = demo_ended => {}
            () = interrupts.next() => {}
        }
    };
    up::supervise(started, until).await
}
