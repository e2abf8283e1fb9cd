//! `up` and `down`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use basin_node::{CharterFile, keys};
use basin_protocol::roster::{KnownRoster, Rosters};
use basin_reading::ReachId;

use crate::liars::{self, Liars};
use crate::process::{self, POLL};
use crate::relocate::{is_held, take_new_address};
use crate::{Layout, Manifest, Plan, Process, Running, Site, provision};

/// Starting is given up when no further process has come up for this long.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// What `up` is asked to start.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The `basin` program. `basin-liar` lies beside it.
    pub program: PathBuf,
    /// Only the processes of this host.
    pub host: Option<String>,
    /// Only the processes of these names.
    pub names: Option<Vec<String>>,
    pub liars: Liars,
}

/// The processes that one `up` answers for. Dropping this leaves them running.
pub struct Started {
    layout: Layout,
    /// Those too that were running already.
    names: Vec<String>,
    children: Vec<Spawned>,
    /// Why some did not start. The others are left running, because a basin can do without a few.
    pub failures: Vec<String>,
}

struct Spawned {
    name: String,
    child: Child,
    /// Its log's earlier bytes are from earlier runs.
    log_from: u64,
}

/// Writes `cluster.json`, starts each chosen process that is not running, and waits until each has
/// written its pid file or ended.
pub fn up(layout: &Layout, launch: &Launch) -> Result<Started> {
    let _lock = layout.lock()?;
    let plan = Plan::load(layout)?;
    liars::check(&launch.liars, &plan)?;
    let mut sites = launch.chosen(layout, &plan)?;
    // A newcomer that `swap` started on this host lives in the operator's directory.
    sites.retain(|site| plan.only_host.is_none() || layout.home(&site.name).exists());
    sites.retain(|site| launch.names.is_some() || !is_gone_for_good(layout, &plan, &site.name));
    sites.retain(|site| !layout.lost(&site.name).exists());
    let names = Vec::from_iter(sites.iter().map(|site| site.name.clone()));
    let running = names.iter().filter_map(|name| Running::find(layout, name));
    process::stop(running.filter(Running::is_doomed).collect())?;
    sites.iter().try_for_each(|site| take_new_address(layout, site))?;
    provision::fall_back_to_copied_traces(layout, &plan, &names)?;
    let manifest =
        Manifest::new(layout, &plan, &launch.program, &launch.liars_after(layout, &plan))?;
    manifest.save(layout)?;

    let mut started =
        Started { layout: layout.clone(), names, children: Vec::new(), failures: Vec::new() };
    for process in &manifest.processes {
        if started.names.contains(&process.name) && Running::find(layout, &process.name).is_none() {
            match spawn(process) {
                Ok(spawned) => started.children.push(spawned),
                Err(error) => started.failures.push(format!("{}: {error:#}", process.name)),
            }
        }
    }
    started.wait_until_up();
    for name in started.names.iter().filter(|name| Running::find(layout, name).is_some()) {
        fs::remove_file(layout.restart(name)).ok();
    }
    Ok(started)
}

/// It has left every reach, and its operator has destroyed its identity. One that did so itself
/// still serves its archive.
fn is_gone_for_good(layout: &Layout, plan: &Plan, name: &str) -> bool {
    let identity = layout.identity(name);
    let has_left = |&reach: &ReachId| {
        rosters_known_here(layout, plan, reach).is_ok_and(|rosters| {
            let lists = |roster: &Arc<KnownRoster>| roster.members().any(|it| it.name == name);
            rosters.since(0).iter().any(lists) && !lists(rosters.newest())
        })
    };
    !keys::is_destroyed(&identity)
        && keys::load_identity(&identity).is_err()
        && plan.site(name).is_ok_and(|site| site.reaches.iter().all(has_left))
}

/// In a host's directory, the later ones are only beside its nodes' identities.
fn rosters_known_here(layout: &Layout, plan: &Plan, reach: ReachId) -> Result<Rosters> {
    let mut rosters = CharterFile::load_rosters(&layout.charter(reach))?;
    for site in plan.sites.iter().filter(|site| site.serves(reach)) {
        keys::add_kept_rosters(&mut rosters, &keys::pin_path(&layout.identity(&site.name), reach))?;
    }
    Ok(rosters)
}

/// Stops every process whose pid file names it, or that `up` has started and has no pid file yet.
/// Returns how many there were.
pub fn down(layout: &Layout) -> Result<usize> {
    let _lock = layout.lock()?;
    let names: Vec<_> = Plan::load(layout)?.sites.into_iter().map(|site| site.name).collect();
    stop_named(layout, &names)
}

fn stop_named(layout: &Layout, names: &[String]) -> Result<usize> {
    let running = Running::find_all(layout, names);
    let count = running.len();
    process::stop(running)?;
    Ok(count)
}

impl Launch {
    fn chosen<'a>(&self, layout: &Layout, plan: &'a Plan) -> Result<Vec<&'a Site>> {
        if let Some(host) = &self.host {
            ensure!(
                plan.hosts.contains(host),
                "{host:?} is not among this basin's hosts, which are {}",
                plan.hosts.join(", ")
            );
        }
        // One machine may have several names, and its plan has only that of the last pack.
        let held = plan.sites.iter().filter(|site| is_held(layout, site)).map(|site| &site.host);
        let own = plan.only_host.as_ref().map(|last| BTreeSet::from_iter(held.chain([last])));
        if let (Some(host), Some(own)) = (&self.host, &own) {
            let all = Vec::from_iter(own.iter().map(|it| it.as_str())).join(", ");
            ensure!(own.contains(host), "this directory has only the processes of {all}");
        }
        for name in self.names.iter().flatten() {
            plan.site(name)?;
        }
        let own = own.filter(|_| self.names.is_none());
        let is_named = |name| self.names.as_ref().is_none_or(|names| names.contains(name));
        let sites =
            plan.sites.iter().filter(|it| own.as_ref().is_none_or(|own| own.contains(&it.host)));
        let sites = sites
            .filter(|site| self.host.iter().all(|it| *it == site.host) && is_named(&site.name));
        Ok(sites.collect())
    }

    /// A process that is running stays what it is, liar or not, and `cluster.json` must say so.
    fn liars_after(&self, layout: &Layout, plan: &Plan) -> Liars {
        let before = Manifest::load(layout).map(|manifest| manifest.liars()).unwrap_or_default();
        let strategy = |name: &String| {
            let liars = if Running::find(layout, name).is_some() { &before } else { &self.liars };
            Some((name.clone(), liars.get(name)?.clone()))
        };
        plan.sites.iter().filter_map(|site| strategy(&site.name)).collect()
    }
}

/// In a process group of its own, so that it outlives the terminal and only `down` stops it.
fn spawn(process: &Process) -> Result<Spawned> {
    let log = File::options().create(true).append(true).open(&process.log);
    let log = log.with_context(|| format!("cannot write {}", process.log.display()))?;
    let log_from = log.metadata()?.len();
    let (program, arguments) = process.argv.split_first().context("its argv is empty")?;
    let child = Command::new(program)
        .args(arguments)
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot run {program}"))?;
    Ok(Spawned { name: process.name.clone(), child, log_from })
}

impl Started {
    /// How many this `up` started, of those that have not ended.
    pub fn children(&self) -> usize {
        self.children.len()
    }

    pub fn any_running(&self) -> bool {
        self.names.iter().any(|name| Running::find(&self.layout, name).is_some())
    }

    /// Collects the processes that have ended, and says how each did. None is restarted.
    pub fn reap(&mut self) -> Vec<String> {
        let mut ended = Vec::new();
        self.children.retain_mut(|spawned| {
            let status = spawned.child.try_wait().ok().flatten();
            ended.extend(status.map(|status| spawned.obituary(&self.layout, status)));
            status.is_none()
        });
        ended
    }

    /// Stops them all, even those that somebody has restarted since.
    pub fn stop(mut self) -> Result<()> {
        let stopped = stop_named(&self.layout, &self.names);
        // Whatever is left has lost its pid file, or never wrote it.
        for Spawned { child, .. } in &mut self.children {
            child.kill().and_then(|()| child.wait())?;
        }
        stopped.map(drop)
    }

    /// An error that names the first few failures, if there were any.
    pub fn check(&self) -> Result<()> {
        const SHOWN: usize = 5;
        if self.failures.is_empty() {
            return Ok(());
        }
        let (failed, chosen) = (self.failures.len(), self.names.len());
        let shown = self.failures[..failed.min(SHOWN)].join("\n");
        bail!("{failed} of {chosen} processes did not start\n{shown}")
    }

    fn wait_until_up(&mut self) {
        let mut waiting: Vec<_> = self.children.iter().map(|s| s.name.clone()).collect();
        let mut progress_at = Instant::now();
        while !waiting.is_empty() && progress_at.elapsed() < START_TIMEOUT {
            thread::sleep(POLL);
            let ended = self.reap();
            self.failures.extend(ended);
            let before = waiting.len();
            waiting.retain(|name| {
                self.children.iter().any(|spawned| spawned.name == *name)
                    && Running::find(&self.layout, name).is_none()
            });
            if waiting.len() < before {
                progress_at = Instant::now();
            }
        }
        self.failures.extend(waiting.iter().map(|name| format!("{name} has written no pid file")));
    }
}

impl Spawned {
    fn obituary(&self, layout: &Layout, status: ExitStatus) -> String {
        let ending = format!("{} ended ({status})", self.name);
        if status.success() || status.code().is_none() {
            return ending;
        }
        let log = fs::read(layout.log(&self.name)).unwrap_or_default();
        let this_run = String::from_utf8_lossy(log.get(self.log_from as usize..).unwrap_or(&[]));
        // An error's message runs over several lines when it quotes a file.
        let reason = match this_run.rfind("error: ") {
            Some(at) if at == 0 || this_run[..at].ends_with('\n') => &this_run[at..],
            _ => this_run.lines().last().unwrap_or_default(),
        };
        format!("{ending}: {}", reason.trim_end())
    }
}
