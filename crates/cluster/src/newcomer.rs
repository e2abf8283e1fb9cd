//! Provisioning a station or witness that is to join a running basin.

use anyhow::{Context, Result, bail, ensure};
use basin_node::keys::{load_identity, pin_path, save_pin};
use basin_node::{CharterFile, WitnessConfig};
use basin_reading::{GroupKey, Member, ReachId};

use crate::provision::{self, enrol, station_config, witness_config};
use crate::{Layout, Plan, Role, Site, parse_station_name};

/// What a newcomer joins as.
#[derive(Clone, Copy)]
pub enum Place<'a> {
    /// The successor of this member.
    Of(&'a str),
    /// One more station.
    Station(ReachId),
    /// One more witness.
    Witness,
}

/// Provisions a newcomer, and returns its entry for the roster.
/// `keys` gives the group key of each reach that it will serve.
///
/// If the operator's traces have none for a station, it replays that of the one it replaces. A
/// newcomer that an earlier, unfinished swap provisioned is used as it is.
pub fn provision(
    layout: &Layout,
    name: &str,
    place: Place,
    keys: &[(ReachId, GroupKey)],
) -> Result<Member> {
    let _lock = layout.lock()?;
    let mut plan = Plan::load(layout)?;
    let reaches = keys.iter().map(|(reach, _)| *reach).collect();
    let outgoing = Site { reaches, ..check(&plan, name, place)?.clone() };
    let member = match plan.site(name) {
        Ok(site) => {
            if let Some(reach) = outgoing.reaches.iter().find(|it| !site.serves(**it)) {
                bail!("{name} does not serve {reach}: give a new name");
            }
            let key = load_identity(&layout.identity(name))?.key();
            Member { name: name.to_owned(), key, peer: site.address(), http: site.address() }
        }
        Err(_) => {
            let site = free_site(&plan, name, &outgoing)?;
            let member = write_files(layout, &plan, &site, &outgoing.name)?;
            plan.sites.push(site);
            member
        }
    };
    for site in plan.sites.iter_mut().filter(|site| site.name == name) {
        site.replaces = if let Place::Of(it) = place { Some(it.to_owned()) } else { None };
    }
    plan.save(layout)?;
    for (reach, key) in keys {
        save_pin(&pin_path(&layout.identity(name), *reach), key)?;
    }
    Ok(member)
}

/// Whether the newcomer may have this name. Returns the site on which its own is modelled.
pub fn check<'a>(plan: &'a Plan, name: &str, place: Place) -> Result<&'a Site> {
    let outgoing = match place {
        Place::Of(leaver) => plan.site(leaver)?,
        Place::Station(reach) => {
            plan.serving(reach, Role::Station).next().context("it has no station")?
        }

        Place::Witness => {
            plan.sites.iter().rfind(|it| it.role == Role::Witness).context("it has no witness")?
        }
    };
    match outgoing.role {
        Role::Station => {
            let (reach, _) = parse_station_name(name)?;
            ensure!(outgoing.serves(reach), "{name} and {} are not of one reach", outgoing.name);
        }
        Role::Witness => {
            let number = name.strip_prefix('w').and_then(|number| number.parse::<u16>().ok());
            let spelled = number.is_some_and(|number| format!("w{number}") == name);
            ensure!(spelled, "{name:?} is not a witness's name, which is like w5");
        }
        Role::Relay => bail!("{} is a relay, which is in no roster", outgoing.name),
    }
    Ok(outgoing)
}

/// The next port that is free, on the outgoing member's host if that is this machine, or else on
/// another that is. If none is, the next port of the outgoing member's host.
fn free_site(plan: &Plan, name: &str, outgoing: &Site) -> Result<Site> {
    const PORTS_TRIED: usize = 100;
    let last_port = plan.sites.iter().map(|site| site.port).max().unwrap_or_default();
    let hosts = [&outgoing.host].into_iter().chain(&plan.hosts);
    if !hosts.clone().any(|host| Site { host: host.clone(), ..outgoing.clone() }.is_here()) {
        let port = last_port.checked_add(1).context("no port is left")?;
        return Ok(Site { name: name.to_owned(), port, ..outgoing.clone() });
    }
    let mut sites = hosts.flat_map(|host| {
        (last_port..=u16::MAX).skip(1).take(PORTS_TRIED).map(|port| Site {
            name: name.to_owned(),
            host: host.clone(),
            port,
            ..outgoing.clone()
        })
    });
    sites.find(Site::is_free).with_context(|| {
        format!("none of the basin's hosts is this machine with a free port after {last_port}")
    })
}

fn write_files(layout: &Layout, plan: &Plan, site: &Site, replaces: &str) -> Result<Member> {
    let (name, config) = (&site.name, layout.config(&site.name));
    if site.role == Role::Witness {
        let member = enrol(layout, site)?;
        let mut own = witness_config(layout, plan, site);
        // Every witness needs the same list, so any other's will do if the leaver's file has gone.
        let sitting = plan.sites.iter().filter(|it| it.role == Role::Witness && it.name != *name);
        let mut names = [replaces].into_iter().chain(sitting.map(|it| it.name.as_str()));
        if let Some(model) = names.find_map(|it| WitnessConfig::load(&layout.config(it)).ok()) {
            own.reaches_feeding_dams = model.reaches_feeding_dams;
            own.max_served_reaches = model.max_served_reaches;
        }
        own.save(&config)?;
        provision::pass_on_relay_keys(layout, plan, name)?;
        return Ok(member);
    }
    let schedule = CharterFile::load(&layout.charter(site.reaches[0]))?.schedule;
    let trace = match provision::given_trace(layout, plan, name) {
        Some(given) if !given.exists() => provision::trace_of(layout, replaces)
            .with_context(|| format!("there is no {}, nor one for {replaces}", given.display()))?,
        _ => provision::provide_trace(layout, plan, name, schedule)?,
    };
    provision::check_trace(&trace)?;
    provision::copy_for_hosts(layout, plan, name, &trace)?;
    let member = enrol(layout, site)?;
    let relays = plan.serving(site.reaches[0], Role::Relay);
    station_config(layout, plan, site, relays, &trace).save(&config)?;
    Ok(member)
}
