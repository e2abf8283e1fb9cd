//! Giving a station or witness another address.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use toml::Table;

use crate::blueprint::is_host;
use crate::layout::{read_text, write_text};
use crate::{Layout, Plan, Running, process};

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
        let is_sound = !address.host.is_empty() && is_host(&address.host) && address.port != 0;
        if is_sound { Ok(address) } else { Err(FORM) }
    }
}

/// Writes the address into the process's configuration and the plan, and stops the process if it
/// runs on this machine. Returns whether it did.
pub fn relocate(layout: &Layout, name: &str, address: &Address) -> Result<bool> {
    let _lock = layout.lock()?;
    let mut plan = Plan::load(layout)?;
    plan.site(name)?;
    for site in plan.sites.iter_mut().filter(|site| site.name == name) {
        (site.host, site.port) = (address.host.clone(), address.port);
    }
    if !plan.hosts.contains(&address.host) {
        plan.hosts.push(address.host.clone());
    }

    // As a bare table, which keeps its paths relative.
    let path = layout.config(name);
    let mut config: Table =
        read_text(&path)?.parse().with_context(|| format!("in {}", path.display()))?;
    config.extend(["peer", "http"].map(|field| (field.to_owned(), address.to_string().into())));
    write_text(&path, &toml::to_string(&config)?)?;
    plan.save(layout)?;

    let Some(running) = Running::find(layout, name) else { return Ok(false) };
    process::stop(vec![running]).map(|()| true)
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
