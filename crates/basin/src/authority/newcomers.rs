//! Gives identities to the newcomers of a basin that lies in one directory, and starts them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use basin_cluster::newcomer::Place;
use basin_cluster::{Launch, Layout, Manifest, Plan, newcomer, pack_newcomer};

use super::request::{Action, Newcomer, Request, at_line};
use super::witness_client::Courier;
use crate::shared::launch::launch;
use crate::shared::system::note;

/// Puts an entry in the place of each newcomer that the requests only name. Returns what the operator
/// must do for those that are to run on another machine, the first time that they are asked for.
pub fn provide(
    layout: &Layout,
    couriers: &[Courier],
    requests: &mut [Request],
) -> Result<Vec<String>> {
    let (plan, mut wanted) = (Plan::load(layout)?, BTreeMap::new());
    for request in requests.iter() {
        let courier = couriers.iter().find(|it| Some(it.reach) == request.reach);
        let (Some(Newcomer::Named(name)), Some(courier)) = (request.action.newcomer(), courier)
        else {
            continue;
        };
        let leaver = request.action.member().and_then(|it| courier.register.last_named(it));
        let replaces = match (leaver, &request.action) {
            (Some(leaver), _) => Place::Of(&leaver.name),
            (None, Action::AddStation(_)) => Place::Station(courier.reach),
            (None, _) => Place::Witness,
        };
        newcomer::check(&plan, name, replaces).map_err(|it| at_line(request.line, it))?;
        let key = courier.state().founding.and_then(|it| it.group_key());
        let key = key.with_context(|| format!("{} has not made its key yet", courier.reach))?;
        wanted.entry(name.clone()).or_insert((replaces, Vec::new())).1.push((courier.reach, key));
    }
    // Once a roster names it, its identity may be on its own host alone.
    let seated = |name: &str| couriers.iter().find_map(|it| it.register.member(name)).cloned();
    for (name, (replaces, keys)) in &wanted {
        let entry =
            seated(name).map_or_else(|| newcomer::provision(layout, name, *replaces, keys), Ok)?;
        for request in requests.iter_mut() {
            if let Action::Swap { incoming, .. }
            | Action::AddStation(incoming)
            | Action::AddWitness(incoming) = &mut request.action
                && incoming.name() == name
            {
                *incoming = Newcomer::Entry(entry.clone());
            }
        }
    }
    let plan = Plan::load(layout)?;
    let sites = wanted.keys().map(|name| plan.site(name)).collect::<Result<Vec<_>>>()?;
    let (here, mut elsewhere): (Vec<_>, Vec<_>) = sites.into_iter().partition(|it| it.is_here());
    if !here.is_empty() {
        start(layout, here.iter().map(|it| it.name.clone()).collect())?;
    }
    here.iter().for_each(|it| note(format_args!("{} is running at {}", it.name, it.address())));
    elsewhere.retain(|it| {
        seated(&it.name).is_none() && !layout.newcomer(&it.name).join("basin.json").exists()
    });
    let pack = |site: &basin_cluster::Site| {
        Ok(format!(
            "{} is to run on {}. Copy what is in {} into the basin's directory there, run `basin up` on that",
            site.name,
            site.host,
            pack_newcomer(layout, &site.name)?.display()
        ))
    };
    elsewhere.into_iter().map(pack).collect()
}

/// Starts these processes on this machine, unless they are running.
pub fn start(layout: &Layout, names: Vec<String>) -> Result<()> {
    let liars = Manifest::load(layout).map(|it| it.liars()).unwrap_or_default();
    basin_cluster::up(layout, &Launch { names: Some(names), ..launch(liars)? })?.check()
}
