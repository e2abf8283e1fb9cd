//! Provisioning a station or witness that is to join a running basin.

use std::net::{TcpListener, UdpSocket};

use anyhow::{Context, Result, bail, ensure};
use basin_node::keys::{load_identity, pin_path, save_pin};
use basin_node::{CharterFile, MemberEntry};
use basin_reading::{GroupKey, Member, ReachId, Roster};
use toml::{Table, Value};

use crate::layout::{read_text, replace_text};
use crate::provision::{self, enrol, station_config, witness_config};
use crate::{Layout, Plan, Role, Site, parse_station_name};

/// Provisions the successor of `replaces` on this machine, and returns its entry for the roster.
/// `reaches` gives the key and present roster of each reach that it will serve.
///
/// If the operator's traces have none for a station, it replays that of the one it replaces. A
/// newcomer that an earlier, unfinished swap provisioned is used as it is.
pub fn provision(
    layout: &Layout,
    name: &str,
    replaces: &str,
    reaches: &[(GroupKey, Roster)],
) -> Result<Member> {
    let _lock = layout.lock()?;
    let mut plan = Plan::load(layout)?;
    let outgoing = plan.site(replaces)?.clone();
    check_name(name, &outgoing)?;
    let member = match plan.site(name) {
        Ok(site) => {
            let key = load_identity(&layout.identity(name))?.key();
            Member { name: name.to_owned(), key, peer: site.address(), http: site.address() }
        }
        Err(_) => {
            let site = free_site(&plan, name, &outgoing)?;
            let member = write_files(layout, &plan, &site, replaces)?;
            plan.sites.push(site);
            plan.save(layout)?;
            member
        }
    };
    for (key, roster) in reaches {
        save_pin(&pin_path(&layout.identity(name), roster.reach), key)?;
        write_contacts(layout, plan.site(name)?, roster)?;
    }
    Ok(member)
}

/// Names the roster's members in the configuration of each process that serves its reach. One whose
/// data directory is emptied must find the reach again, and by then the founders may all have left.
pub fn spread_contacts(layout: &Layout, roster: &Roster) -> Result<()> {
    let _lock = layout.lock()?;
    let plan = Plan::load(layout)?;
    let stays = |site: &&Site| match site.role {
        Role::Relay => site.serves(roster.reach),
        Role::Station | Role::Witness => roster.members().any(|member| member.name == site.name),
    };
    plan.sites.iter().filter(stays).try_for_each(|site| write_contacts(layout, site, roster))
}

fn check_name(name: &str, outgoing: &Site) -> Result<()> {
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
    Ok(())
}

/// The next port that is free, on the outgoing member's host if that is this machine.
fn free_site(plan: &Plan, name: &str, outgoing: &Site) -> Result<Site> {
    const PORTS_TRIED: usize = 100;
    let last_port = plan.sites.iter().map(|site| site.port).max().unwrap_or_default();
    let hosts = [&outgoing.host].into_iter().chain(&plan.hosts);
    let mut sites = hosts.flat_map(|host| {
        (last_port..=u16::MAX).skip(1).take(PORTS_TRIED).map(|port| Site {
            name: name.to_owned(),
            host: host.clone(),
            port,
            ..outgoing.clone()
        })
    });
    let is_free =
        |address: String| UdpSocket::bind(&address).is_ok() && TcpListener::bind(&address).is_ok();
    sites.find(|site| is_free(site.address())).with_context(|| {
        format!("none of the basin's hosts is this machine with a free port after {last_port}")
    })
}

fn write_files(layout: &Layout, plan: &Plan, site: &Site, replaces: &str) -> Result<Member> {
    let (name, config) = (&site.name, layout.config(&site.name));
    if site.role == Role::Witness {
        let member = enrol(layout, site)?;
        witness_config(layout, site).save(&config)?;
        return Ok(member);
    }
    let schedule = CharterFile::load(&layout.charter(site.reaches[0]))?.schedule;
    let trace = match provision::given_trace(layout, plan, name) {
        Some(given) if !given.exists() => provision::trace_of(layout, replaces)
            .with_context(|| format!("there is no {}, nor one for {replaces}", given.display()))?,
        _ => provision::provide_trace(layout, plan, name, schedule)?,
    };
    provision::check_trace(&trace)?;
    let member = enrol(layout, site)?;
    station_config(layout, plan, site, &trace).save(&config)?;
    Ok(member)
}

/// Edits the file as a bare table, which keeps its paths relative.
fn write_contacts(layout: &Layout, site: &Site, roster: &Roster) -> Result<()> {
    let path = layout.config(&site.name);
    let edit = || {
        let mut config: Table = read_text(&path)?.parse()?;
        let contacts = if site.role == Role::Relay {
            Value::try_from(roster.stations.iter().map(|it| &it.http).collect::<Vec<_>>())?
        } else {
            Value::try_from(roster.members().cloned().map(MemberEntry::from).collect::<Vec<_>>())?
        };
        let section = section_of(&mut config, site, roster.reach);
        section.context("it lacks the reach")?.insert("contacts".into(), contacts);
        replace_text(&path, &toml::to_string(&config)?)
    };
    edit().with_context(|| format!("cannot name the new roster in {}", path.display()))
}

fn section_of<'a>(config: &'a mut Table, site: &Site, reach: ReachId) -> Option<&'a mut Table> {
    if site.role == Role::Station {
        return Some(config);
    }
    let place = site.reaches.iter().position(|served| *served == reach)?;
    config.get_mut("reaches")?.get_mut(place)?.as_table_mut()
}
