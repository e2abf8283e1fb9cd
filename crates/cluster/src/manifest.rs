//! How to reach, stop and restart each process: `cluster.json`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::layout::{read_json, write_json};
use crate::liars::Liars;
use crate::{Layout, Plan, Role, Site, provision};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub trace_start_ms: u64,
    pub processes: Vec<Process>,
}

/// Every path is absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub reach: Option<String>,
    pub liar: Option<String>,
    pub argv: Vec<String>,
    pub pid_file: PathBuf,
    pub data_dir: PathBuf,
    pub trace: Option<PathBuf>,
    pub peer: Option<String>,
    pub http: String,
    pub host: String,
    pub config: PathBuf,
    pub log: PathBuf,
}

/// What a liar is told of each of its fellows.
#[derive(Serialize)]
struct Fellow<'a> {
    strategy: &'a str,
    config: &'a Path,
}

impl Manifest {
    pub fn load(layout: &Layout) -> Result<Self> {
        read_json(&layout.manifest())
    }

    pub(crate) fn new(layout: &Layout, plan: &Plan, basin: &Path, liars: &Liars) -> Result<Self> {
        let describe = |site: &Site| Process::new(layout, site, basin, liars.get(&site.name));
        let processes = plan.sites.iter().map(describe).collect::<Result<_>>()?;
        Ok(Self { trace_start_ms: plan.trace_start_ms, processes })
    }

    pub fn liars(&self) -> Liars {
        self.processes.iter().filter_map(|p| Some((p.name.clone(), p.liar.clone()?))).collect()
    }

    pub(crate) fn save(&self, layout: &Layout) -> Result<()> {
        let fellows: BTreeMap<_, _> = (self.processes.iter())
            .filter_map(|p| {
                Some((&p.name, Fellow { strategy: p.liar.as_ref()?, config: &p.config }))
            })
            .collect();
        if !fellows.is_empty() {
            write_json(&layout.liars(), &fellows)?;
        }
        write_json(&layout.manifest(), self)
    }
}

impl Process {
    fn new(layout: &Layout, site: &Site, basin: &Path, liar: Option<&String>) -> Result<Self> {
        let Site { name, role, .. } = site;
        let is_station = *role == Role::Station;
        Ok(Self {
            name: name.clone(),
            role: *role,
            reach: site.reaches.first().filter(|_| is_station).map(ToString::to_string),
            liar: liar.cloned(),
            argv: argv(layout, site, basin, liar)?,
            pid_file: layout.pid_file(name),
            data_dir: layout.data_dir(name),
            trace: if is_station { provision::trace_of(layout, name) } else { None },
            peer: (*role != Role::Relay).then(|| site.address()),
            http: site.address(),
            host: site.host.clone(),
            config: layout.config(name),
            log: layout.log(name),
        })
    }
}

fn argv(layout: &Layout, site: &Site, basin: &Path, liar: Option<&String>) -> Result<Vec<String>> {
    let (role, config) = (site.role.to_string(), text(&layout.config(&site.name))?);
    let Some(strategy) = liar else { return Ok(vec![text(basin)?, role, config]) };
    let program = basin.with_file_name("basin-liar");
    ensure!(
        program.exists(),
        "liars need {}: build it with `cargo build --release --workspace`",
        program.display()
    );
    let options = ["--strategy".into(), strategy.clone(), "--liars".into(), text(&layout.liars())?];
    Ok([text(&program)?, role, config].into_iter().chain(options).collect())
}

fn text(path: &Path) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("{} is not UTF-8", path.display()))
}
