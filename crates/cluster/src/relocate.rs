//! Giving a station or witness another address.

use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, fs};

use anyhow::{Context, Result};
use basin_node::config::is_host;
use toml::Table;

use crate::hosts::pack_move;
use crate::layout::{read_text, write_json, write_text};
use crate::{Layout, Plan, Role, Running, Site, process};

/// `host:port`, for both UDP and TCP.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "an address is like dam1.example.org:7000";
        let (host, port) = text.rsplit_once(':').ok_or(FORM)?;
        let address = Self {
            host: host.trim_matches(['[', ']']).to_owned(),
            port: port.parse().or(Err(FORM))?,
        };
        let is_sound = is_host(&address.host) && address.port != 0;
        if is_sound { Ok(address) } else { Err(FORM) }
    }
}

/// What is left to do for a process whose address has been written.
pub enum Moved {
    /// It had that address already.
    Before,
    /// It ran from this directory, and stays on this machine: start it.
    Stopped,
    /// The operator must start it. If that is in another directory, this is what to add to it.
    Packed(PathBuf),
}

/// Writes the address into the process's configuration and the plan.
///
/// One that runs from this directory is stopped first. Only a station that goes to another machine
/// is left running until it does: it dials out, so it works from anywhere.
pub fn relocate(layout: &Layout, name: &str, address: &Address) -> Result<Moved> {
    let _lock = layout.lock()?;
    let mut plan = Plan::load(layout)?;
    let old = plan.site(name)?.clone();
    let new = old.at(address);
    let was_interrupted = layout.restart(name).exists();
    if new == old {
        write_address(layout, &new)?;
        return Ok(if was_interrupted { Moved::Stopped } else { Moved::Before });
    }
    // Behind a NAT, a machine's own address is not on any of its interfaces.
    let stays = new.host == old.host || new.is_here();
    let running = Running::find(layout, name);
    let is_restarted = stays && (running.is_some() || was_interrupted);
    if is_restarted {
        write_text(&layout.restart(name), "")?;
    } else {
        fs::remove_file(layout.restart(name)).ok();
    }
    process::stop(running.into_iter().filter(|_| stays || old.role == Role::Witness).collect())?;

    plan.sites.iter_mut().filter(|site| **site == old).for_each(|site| *site = new.clone());
    if !plan.hosts.contains(&address.host) {
        plan.hosts.push(address.host.clone());
    }
    write_address(layout, &new)?;
    let moved = match is_restarted {
        true => Moved::Stopped,
        false => Moved::Packed(pack_move(layout, &plan, &new)?),
    };
    if layout.site(name).exists() {
        write_json(&layout.site(name), &new)?;
    }
    plan.save(layout).map(|()| moved)
}

/// On a host: if a pack has brought this process a new address, stops it and writes that.
pub(crate) fn take_new_address(layout: &Layout, site: &Site) -> Result<()> {
    let mark = layout.moved(&site.name);
    if mark.exists() && layout.config(&site.name).exists() {
        process::stop(Running::find(layout, &site.name).into_iter().collect())?;
        write_address(layout, site)?;
        fs::remove_file(&mark).with_context(|| format!("cannot remove {}", mark.display()))?;
    }
    Ok(())
}

/// Whether this directory has the process where the plan puts it. What is left of one that has
/// gone to another machine still has the old address.
pub(crate) fn is_held(layout: &Layout, site: &Site) -> bool {
    let config = read_text(&layout.config(&site.name)).ok().and_then(|it| it.parse::<Table>().ok());
    config.is_some_and(|it| {
        it.get("peer") == Some(&site.address().into()) || layout.moved(&site.name).exists()
    })
}

/// The configuration may have left this directory with its process.
fn write_address(layout: &Layout, site: &Site) -> Result<()> {
    let path = layout.config(&site.name);
    if !path.exists() {
        return Ok(());
    }
    // As a bare table, which keeps its paths relative.
    let mut config: Table =
        read_text(&path)?.parse().with_context(|| format!("in {}", path.display()))?;
    config.extend(["peer", "http"].map(|field| (field.to_owned(), site.address().into())));
    write_text(&path, &toml::to_string(&config)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_has_a_host_and_a_port() {
        for good in ["dam1.example.org:7000", "[::1]:1"] {
            assert_eq!(good.parse::<Address>().unwrap().to_string(), good);
        }
        for bad in ["dam1", ":7000", "dam1:0", "dam1:70000", "a b:1"] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }
}
