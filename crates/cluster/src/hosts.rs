//! The directory that each host is given.
//!
//! Witnesses give a share back to whoever has its station's identity. So a host that had every
//! identity would have the key, and it gets those of its own processes only.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_node::CharterFile;
use basin_node::keys::pin_path;
use basin_relay::receipts;

use crate::layout::{create_dir, write_json, write_text};
use crate::provision::trace_of;
use crate::{Layout, Plan, Role, Site, residents};

/// Writes `for-hosts/HOST` for each host that has a process.
pub(crate) fn pack_each(layout: &Layout, plan: &Plan) -> Result<()> {
    for host in BTreeSet::from_iter(plan.sites.iter().map(|site| &site.host)) {
        let sites = plan.sites.iter().filter(|site| site.host == *host);
        let relays = plan.sites.iter().filter(|site| site.role == Role::Relay);
        let mut files = Vec::from_iter(relays.map(|it| residents::path(layout, plan, it)));
        files.dedup();
        let to = layout.hosts().join(host);
        for site in sites {
            files.extend(files_of(layout, site, &to)?);
        }
        pack(layout, plan, host, files, &to)?;
    }
    Ok(())
}

/// Writes what a newcomer's host must add to its directory, and returns where that is.
///
/// It is copied over that directory, so it holds no file that is edited there.
pub fn pack_newcomer(layout: &Layout, name: &str) -> Result<PathBuf> {
    let _lock = layout.lock()?;
    let (plan, to) = (Plan::load(layout)?, layout.newcomer(name));
    let site = plan.site(name)?;
    let files = files_of(layout, site, &to)?;
    write_json(&place_in(&to, layout, &layout.site(name))?, site)?;
    pack(layout, &plan, &site.host, files, &to)?;
    Ok(to)
}

/// If this newcomer has a pack, has `up` on its host pass over the witnesses that are `lost`. Their
/// directories may still be there, and a recovery rests on their staying stopped.
pub fn mark_as_lost(layout: &Layout, newcomer: &str, lost: &[String]) -> Result<()> {
    let pack = layout.newcomer(newcomer);
    for name in lost.iter().filter(|_| pack.exists()) {
        write_text(&place_in(&pack, layout, &layout.lost(&name.to_lowercase()))?, "")?;
    }
    Ok(())
}

/// Like [`pack_newcomer`], for a process that has a new address. It brings its own identity and configuration.
pub(crate) fn pack_move(layout: &Layout, plan: &Plan, site: &Site) -> Result<PathBuf> {
    let (name, to) = (&site.name, layout.mover(&site.name));
    create_dir(&place_in(&to, layout, &layout.home(name))?)?;
    write_json(&place_in(&to, layout, &layout.site(name))?, site)?;
    write_text(&place_in(&to, layout, &layout.moved(name))?, "")?;
    let traces = [layout.trace(name)].into_iter().chain(trace_of(layout, name));
    pack(layout, plan, &site.host, traces.collect(), &to)?;
    Ok(to)
}

/// Makes the process's directory in the pack. Each file is named, so that no secret gets in by
/// lying beside another.
fn files_of(layout: &Layout, Site { name, reaches, .. }: &Site, to: &Path) -> Result<Vec<PathBuf>> {
    create_dir(&place_in(to, layout, &layout.data_dir(name))?)?;
    let identity = layout.identity(name);
    let mut files = Vec::from_iter(reaches.iter().map(|reach| pin_path(&identity, *reach)));
    files.extend([receipts::pins_path(&identity), receipts::key_path(&layout.relay_pins(name))]);
    files.extend([identity, layout.config(name), layout.trace(name)]);
    files.extend(trace_of(layout, name));
    Ok(files)
}

fn place_in(pack: &Path, layout: &Layout, path: &Path) -> Result<PathBuf> {
    Ok(pack.join(path.strip_prefix(layout.root())?))
}

/// These files, the charters and the plan.
fn pack(
    layout: &Layout,
    plan: &Plan,
    host: &str,
    mut files: Vec<PathBuf>,
    to: &Path,
) -> Result<()> {
    for charter in plan.reaches().into_iter().map(|reach| layout.charter(reach)) {
        files.extend([CharterFile::rosters_path(&charter), charter]);
    }
    for file in files.iter().filter(|file| file.exists()) {
        if let Ok(relative) = file.strip_prefix(layout.root()) {
            link(file, &to.join(relative))?;
        }
    }
    // Last, since it is what makes the directory a basin's.
    let plan = Plan { only_host: Some(host.to_owned()), ..plan.clone() };
    write_json(&place_in(to, layout, &layout.plan())?, &plan)
}

/// A link, so that an identity which is destroyed in one place leaves no copy in the other (K6).
fn link(from: &Path, to: &Path) -> Result<()> {
    create_dir(to.parent().context("it has no parent")?)?;
    if to.exists() {
        fs::remove_file(to)?;
    }
    fs::hard_link(from, to)
        .or_else(|_| fs::copy(from, to).map(drop))
        .with_context(|| format!("cannot write {}", to.display()))
}
