//! Runs a basin with thousands of stations to a process, for tests of its witnesses and relays.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use basin_adversary::fellows::Fellows;
use basin_adversary::liar::{Liar, Strategy};
use basin_cluster::liars::{self, Liars};
use basin_cluster::{Launch, Layout, Plan, Role, Site};
use basin_node::Hooks;
use basin_protocol::Node;
use clap::{Args, Parser};

/// Runs a basin from `basin init` with many stations to a process. scripts/bench-overload drives it.
#[derive(Parser)]
#[command(name = "basin-load", version)]
enum Command {
    /// Write cluster.json, which says how to start each witness and relay, and start nothing
    Manifest(Basin),
    /// Run stations in this process, on one thread. Each takes six open files. At each SIGHUP, print a line of
    /// JSON with what the honest ones of each reach have sent and received
    Stations {
        #[command(flatten)]
        basin: Basin,
        /// Deal the stations in turn over so many processes
        #[arg(long, default_value = "1")]
        parts: NonZero<usize>,
        /// Which of those processes this one is, from 0
        #[arg(long, default_value_t = 0)]
        part: usize,
    },
}

#[derive(Args)]
struct Basin {
    dir: PathBuf,
    /// Only the processes of this host, spelled as in `init --hosts`
    #[arg(long)]
    host: Option<String>,
    /// A file like {"r01-s03": "patient"}. DIR must hold the secrets of all who are named
    #[arg(long, value_name = "FILE")]
    liars: Option<PathBuf>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Manifest(basin) => manifest(&basin),
        Command::Stations { basin, parts, part } => stations(&basin, parts.get(), part),
    }
}

impl Basin {
    fn open(&self) -> Result<(Layout, Plan, Liars)> {
        let layout = Layout::open(&self.dir)?;
        let plan = Plan::load(&layout)?;
        let liars = self.liars.as_ref().map(|file| liars::read(file, &plan)).transpose()?;
        Ok((layout, plan, liars.unwrap_or_default()))
    }

    fn has(&self, site: &Site) -> bool {
        self.host.as_ref().is_none_or(|host| *host == site.host)
    }
}

fn manifest(basin: &Basin) -> Result<()> {
    let (layout, _, liars) = basin.open()?;
    let program = std::env::current_exe()?.with_file_name("basin");
    basin_cluster::up(&layout, &Launch { program, host: None, names: Some(Vec::new()), liars })?
        .check()
}

fn stations(basin: &Basin, parts: usize, part: usize) -> Result<()> {
    ensure!(part < parts, "--part counts from 0, so it must be under --parts");
    let (layout, plan, liars) = basin.open()?;
    let here = plan.sites.iter().filter(|site| site.role == Role::Station && basin.has(site));
    let (by_reach, mut gangs, mut stations) = (plan.by_reach(), BTreeMap::new(), Vec::new());
    let sites = Vec::from_iter(here.skip(part).step_by(parts));
    for site in &sites {
        let Some(strategy) = liars.get(&site.name) else {
            stations.push((layout.config(&site.name), Hooks::new(|it| Box::new(Node::new(it)))));
            continue;
        };
        let (reach, strategy) =
            (site.reaches[0], strategy.parse::<Strategy>().map_err(|it| anyhow!(it))?);
        if let Entry::Vacant(gang) = gangs.entry(reach) {
            let lying = by_reach[&reach].iter().filter(|it| liars.contains_key(&it.name));
            let configs = lying.map(|it| (it.name.clone(), layout.config(&it.name)));
            gang.insert(Arc::new(Fellows::of(configs, Some(reach))?));
        }
        let fellows = Arc::clone(&gangs[&reach]);
        let hooks = Hooks::new(move |setup| {
            let gang = fellows.gang(&setup);
            Box::new(Liar::new(setup, strategy, gang))
        });
        stations.push((layout.config(&site.name), hooks));
    }
    basin_node::run_stations_with(&stations, |metrics| {
        let mut totals = BTreeMap::<String, BTreeMap<_, f64>>::new();
        for (site, samples) in
            sites.iter().zip(metrics).filter(|it| !liars.contains_key(&it.0.name))
        {
            let of_reach = totals.entry(site.reaches[0].to_string()).or_default();
            samples.into_iter().for_each(|it| *of_reach.entry(it.name).or_default() += it.value);
            *of_reach.entry("stations".into()).or_default() += 1.0;
        }
        println!("{}", serde_json::json!(totals));
    })
}
