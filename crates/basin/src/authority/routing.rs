//! Which reaches a request is for.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use basin_cluster::parse_station_name;
use basin_protocol::orders::List;
use basin_protocol::roster::Change;
use basin_reading::ReachId;

use super::register::Register;
use super::request::{Action, Request, at_line};

/// For one reach. Each swap may have rows for a table and a position, and so may each station that stays.
const MAX_ROWS: usize = 6 * List::MAX_STEPS;

/// The same requests, each once for every reach that it concerns.
pub fn route(requests: &[Request], registers: &[Register]) -> Result<Vec<Request>> {
    let (mut routed, mut counts) = (Vec::new(), BTreeMap::new());
    // A newcomer's table may stand above its swap.
    let is_of_a_gauge =
        |it: &&Request| matches!(it.action, Action::Calibrate { .. } | Action::Locate { .. });
    let (of_gauges, others): (Vec<_>, Vec<_>) = requests.iter().partition(is_of_a_gauge);
    for request in others.into_iter().chain(of_gauges) {
        let reaches =
            reaches_of(request, registers, &routed).map_err(|it| at_line(request.line, it))?;
        for reach in reaches {
            let count = counts.entry(reach).and_modify(|it| *it += 1).or_insert(1);
            ensure!(
                *count <= MAX_ROWS,
                "the list has over {MAX_ROWS} rows for {reach}, which takes {} steps at most",
                List::MAX_STEPS
            );
            routed.push(Request { reach: Some(reach), ..request.clone() });
        }
    }
    Ok(routed)
}

fn reaches_of(
    request: &Request,
    registers: &[Register],
    earlier: &[Request],
) -> Result<Vec<ReachId>> {
    let in_scope = |reach: &ReachId| request.reach.is_none_or(|it| it == *reach);
    let scope = Vec::from_iter(registers.iter().map(Register::reach).filter(in_scope));
    if let Some(reach) = request.reach {
        ensure!(!scope.is_empty(), "this basin has no reach {reach}");
    }
    let open = || Register::open_among(registers);
    let mut live = scope.clone();
    prefer(&mut live, |reach| open().any(|it| it.reach() == reach));
    let homes = |name: &str, among: &[ReachId]| {
        let brings_it = |it: &&Request| it.action.newcomer().is_some_and(|it| it.name() == name);
        let joined = earlier.iter().filter(brings_it).filter_map(|it| it.reach);
        let listed =
            registers.iter().filter(|it| it.last_named(name).is_some()).map(Register::reach);
        let (mut here, elsewhere): (Vec<_>, Vec<_>) =
            listed.chain(joined).partition(|it| among.contains(it));
        here.sort_unstable();
        here.dedup();
        match (&here[..], elsewhere.first()) {
            ([], Some(other)) if open().all(|it| it.reach() != *other) => {
                bail!("{name} is of {other}, which has closed, and not of {}", list(among))
            }
            ([], Some(other)) => bail!("{name} is of {other}, and not of {}", list(among)),
            ([], None) => bail!("this basin has no station named {name:?}, and no such witness"),
            _ => Ok(here),
        }
    };
    let reaches = match request.action.member() {
        Some(name) => {
            let mut reaches = homes(name, &scope)?;
            // Nor does a closed reach replace or move the witness that it had in common with others.
            prefer(&mut reaches, |reach| open().any(|it| it.reach() == reach));
            if matches!(request.action, Action::Move { .. }) {
                let has_left =
                    |it: &Register| it.member(name).is_none() && it.last_named(name).is_some();
                prefer(&mut reaches, |reach| !open().any(|it| it.reach() == reach && has_left(it)));
            }
            let is_a_station_of = |register: &Register| {
                register.last_named(name).is_some_and(|it| !register.is_witness(&it.key))
            };
            ensure!(
                reaches.len() == 1 || !registers.iter().any(is_a_station_of),
                "{} each have a member named {name}: give the `reach`",
                list(&reaches)
            );
            reaches
        }
        None if let Action::AddStation(station) = &request.action => {
            let name = station.name();
            let is_like_a_witness =
                name.strip_prefix('w').is_some_and(|it| it.parse::<u16>().is_ok());
            ensure!(
                !is_like_a_witness,
                "`out` is missing. To add a witness, give the `action` add-witness"
            );
            match (request.reach, parse_station_name(name)) {
                (None, Ok((reach, _))) => {
                    ensure!(
                        scope.contains(&reach),
                        "this basin has no reach {reach}, for {name} to join"
                    );
                    vec![reach]
                }
                _ if live.len() == 1 => live,
                _ => bail!(
                    "the name {name} does not tell which reach it is to join: give the `reach`"
                ),
            }
        }
        None if matches!(request.action, Action::Set(Change::Recalibrate(_))) && live.len() > 1 => {
            bail!("a datum or a position is of one reach: give the `reach`")
        }
        // A row for every reach is not for those that have closed.
        None => live,
    };
    // An order that passes over a closed reach also passes over the members that it excuses there.
    let is_closed = |reach: &&ReachId| open().all(|it| it.reach() != **reach);
    let mut among = reaches.clone();
    if !matches!(request.action, Action::Retire) {
        among.extend(scope.iter().filter(is_closed).filter(|it| !reaches.contains(it)));
    }
    let named = request.without.iter().map(|name| homes(name, &among));
    let named = named.collect::<Result<Vec<_>>>()?;
    if matches!(request.action, Action::Retire) {
        ensure!(!named.is_empty(), "retire needs the stations to go `without`");
        ensure!(
            named.iter().all(|it| it.len() == 1),
            "several reaches have such a member: give the `reach`"
        );
        return Ok(reaches.into_iter().filter(|it| named.contains(&vec![*it])).collect());
    }
    Ok(reaches)
}

/// Keeps the wanted ones, if there are any. Otherwise all stay, so that the request is refused with a reason.
fn prefer(reaches: &mut Vec<ReachId>, is_wanted: impl Fn(ReachId) -> bool) {
    if reaches.iter().any(|it| is_wanted(*it)) {
        reaches.retain(|it| is_wanted(*it));
    }
}

fn list(reaches: &[ReachId]) -> String {
    Vec::from_iter(reaches.iter().map(ReachId::to_string)).join(", ")
}
