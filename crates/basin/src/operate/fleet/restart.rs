//! `basin may-restart`: whether stations or witnesses can be spared now.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use basin_api::client::Client;
use basin_node::RESTARTS_PATH;
use basin_protocol::health::State;
use basin_protocol::roster::Rosters;
use basin_reading::{Epoch, Roster};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::charters::Found;
use super::view::{ReachView, WitnessView};
use super::{quorum, survey, words};
use crate::shared::source::REQUEST_TIMEOUT;
use crate::shared::system::{now_ms, say};

/// `EX_TEMPFAIL` of `sysexits.h`, so that a script can tell "ask again" from a mistake.
pub const NOT_NOW: u8 = 75;
/// The check takes up to two epochs, and the restart must begin in the rest of the turn.
const TURN_EPOCHS: u64 = 4;

#[derive(Debug, thiserror::Error)]
#[error("not now")]
pub struct NotNow;

#[derive(clap::Args)]
pub struct Args {
    /// A basin's directory, or any that holds the charters of all reaches that the nodes serve
    dir: PathBuf,
    /// The stations and witnesses that would restart together
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// The margin that each reach must keep meanwhile [default: 3, or as much as a small reach can]
    #[arg(long, value_name = "STATIONS")]
    keep_margin: Option<u8>,
    // Gains an answer that nobody's false claim can hold up. Off, since it waits up to ten minutes.
    // Turn it on where many sites ask at once (journal/operating/fleet-health.md).
    /// First wait for this node's turn, which no other member of its reach shares, and give way to
    /// nobody who asks at the same time
    #[arg(long)]
    in_turn: bool,
}

pub async fn run(Args { dir, names, keep_margin, in_turn }: Args) -> Result<()> {
    ensure!(!in_turn || names.len() == 1, "--in-turn takes one name");
    let found = Found::in_dir(&dir, None)?;
    found.check()?;
    let mut reaches = found.reaches;
    survey(&mut reaches).await;
    let lists = |rosters: &Rosters, name: &String| {
        let present = rosters.since(rosters.in_force(now_ms()).generation);
        present.iter().any(|roster| roster.members().any(|it| it.name == *name))
    };
    for name in &names {
        let is_listed = reaches.iter().any(|it| lists(it, name));
        ensure!(is_listed, "no reach in {} has a station or witness named {name}", dir.display());
    }
    reaches.retain(|it| names.iter().any(|name| lists(it, name)));
    if in_turn {
        let (roster, now_ms) = (reaches[0].newest(), now_ms());
        let turn = next_turn(roster, &names[0], roster.schedule.epoch_at(now_ms));
        sleep(Duration::from_millis(roster.schedule.tick_ms(turn) - now_ms)).await;
    }
    let began = Instant::now();
    let (views, mut objections) = new_views(&mut reaches, &names).await;
    objections.extend(objections_beside(&views, &names, &[], keep_margin));
    // It looks before it claims, or those that are refused would go on holding each other up.
    for claimed in [&[], &names[..]] {
        if objections.is_empty() {
            let others = others_since(began, &reaches, &views, claimed).await;
            let others =
                Vec::from_iter(others.into_iter().filter(|it| !in_turn && !names.contains(it)));
            objections = objections_beside(&views, &names, &others, keep_margin);
        }
    }
    if objections.is_empty() {
        return say(format_args!("yes: {} may restart now", words::list(&names)));
    }
    objections.iter().try_for_each(|it| say(format_args!("not now: {it}"))).ok();
    Err(NotNow.into())
}

/// The first epoch after `open` at which this member's turn begins.
pub(super) fn next_turn(roster: &Roster, name: &str, open: Epoch) -> Epoch {
    let cycle = roster.members().count() as u64 * TURN_EPOCHS;
    let offset = roster.members().position(|it| it.name == name).unwrap_or(0) as u64 * TURN_EPOCHS;
    open + cycle - (open + cycle - offset) % cycle
}

/// A node that was stopped a moment ago still looks well. So this goes by an epoch that begins
/// after the question. It also returns an objection for each reach that has no such view.
async fn new_views(reaches: &mut [Rosters], names: &[String]) -> (Vec<ReachView>, Vec<String>) {
    let asked = |it: &Rosters| (it.charter().reach.to_string(), it.schedule().epoch_at(now_ms()));
    let mut asked_in = BTreeMap::from_iter(reaches.iter().map(asked));
    // The clock here may be slow.
    let mut parkings = BTreeMap::new();
    for view in survey(reaches).await {
        let parked = view.witnesses.iter().filter_map(|it| Some((it.name.clone(), it.parked?)));
        if is_parked(&view) {
            parkings.insert(view.reach.clone(), BTreeMap::from_iter(parked));
        }
        asked_in.entry(view.reach).and_modify(|it| *it = view.epoch.unwrap_or(0).max(*it));
    }
    let period_ms = reaches.iter().map(|it| it.schedule().period_ms).max().unwrap_or(0);
    let (period, began) = (Duration::from_millis(period_ms), Instant::now());
    loop {
        sleep(period / 4).await;
        let mut views = survey(reaches).await;
        // Among many reaches some turn is always just beginning, and that reach does not look well yet.
        for view in &mut views {
            let Some(parked) = parkings.get(&view.reach) else { continue };
            for witness in view.witnesses.iter_mut().filter(|it| it.answers && !view.signing) {
                witness.parked = witness.parked.or(parked.get(&witness.name).copied());
            }
        }
        let is_old = |view: &ReachView| view.epoch.is_some_and(|it| it <= asked_in[&view.reach]);
        let mut awaits_a_report = views.iter().any(is_old);
        for view in &mut views {
            awaits_a_report |= discount_old_reports(view, names, asked_in[&view.reach]);
        }
        if !awaits_a_report || began.elapsed() > 3 * period {
            let (old, new): (Vec<_>, _) = views.into_iter().partition(is_old);
            let objection =
                |it: &ReachView| format!("{}: its witnesses give no new report", it.reach);
            return (new, old.iter().map(objection).collect());
        }
    }
}

/// Tells each witness that counts of the `claimed` restarts, and returns whose it has been told of since
/// the question `began`. So of two who ask at once, at least one hears of the other. A witness that does
/// not answer may have just stopped, and is among those returned.
async fn others_since(
    began: Instant,
    reaches: &[Rosters],
    views: &[ReachView],
    claimed: &[String],
) -> BTreeSet<String> {
    let sound = views.iter().flat_map(|it| &it.witnesses).filter(|it| it.is_sound);
    let sound = BTreeSet::from_iter(sound.map(|it| &it.name));
    let seated = reaches.iter().flat_map(|it| &it.in_force(now_ms()).witnesses);
    let asked = seated.filter(|it| sound.contains(&it.name)).map(|it| (&it.name, &it.http));
    let (client, path) =
        (Client::new(REQUEST_TIMEOUT), format!("{RESTARTS_PATH}?names={}", claimed.join(",")));
    let asked_ms = began.elapsed().as_millis();
    let ask = async |(name, server): (&String, &String)| {
        let ages_ms = match client.post(server, &path, Default::default()).await {
            // Wire format 10 keeps no claims, and the desk has this program before it orders the change.
            Ok(answer) if answer.status == 404 => Some(BTreeMap::new()),
            answer => answer.and_then(|it| it.success()?.json()).ok(),
        };
        let ages_ms = ages_ms.unwrap_or_else(|| [(name.clone(), 0_u128)].into());
        ages_ms.into_iter().filter(|(_, age_ms)| *age_ms < asked_ms).map(|(name, _)| name)
    };
    join_all(BTreeSet::from_iter(asked).into_iter().map(|it| ask(it)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

fn objections_beside(
    views: &[ReachView],
    names: &[String],
    others: &[String],
    keep: Option<u8>,
) -> Vec<String> {
    let of_reach = |view: &ReachView| {
        let others = Vec::from_iter(others.iter().filter(|it| view.seats(it)).cloned());
        let why = objection(view, &[names, &others].concat(), keep)?;
        Some(match others.is_empty() {
            true => format!("{}: {why}", view.reach),
            false => {
                format!("{}: beside the restart of {}, {why}", view.reach, words::list(&others))
            }
        })
    };
    views.iter().filter_map(of_reach).collect()
}

/// A witness that is to stay counts only by a report of its own from after the question, since one
/// whose disk hangs goes on serving its last. Returns whether any lacks that.
pub(super) fn discount_old_reports(
    view: &mut ReachView,
    names: &[String],
    asked_in: Epoch,
) -> bool {
    let is_old =
        |it: &WitnessView| it.is_sound && it.epoch <= Some(asked_in) && !names.contains(&it.name);
    let has_any = view.witnesses.iter().any(is_old);
    view.witnesses.iter_mut().filter(|it| is_old(it)).for_each(|it| it.is_sound = false);
    has_any
}

/// Whether so many witnesses have parked the reach that it signs only in its turns.
fn is_parked(view: &ReachView) -> bool {
    view.witnesses.iter().filter(|it| it.parked.is_none()).count() < view.witnesses_needed
}

/// A parked reach has no reading to lose, and needs only enough witnesses for its next turn.
fn objection_while_parked(view: &ReachView, names: &[String]) -> Option<String> {
    let staying = view.witnesses.iter().filter(|it| !names.contains(&it.name));
    let witnesses = staying.filter(|it| it.is_sound || it.parked.is_some()).count();
    if !names.iter().all(|name| view.witnesses.iter().any(|it| it.name == *name)) {
        Some("it is parked, so its stations can be judged only in its turn".into())
    } else {
        too_few_witnesses(view, witnesses)
    }
}

fn too_few_witnesses(view: &ReachView, witnesses: usize) -> Option<String> {
    (witnesses < view.witnesses_needed).then(|| {
        format!("it needs {} witnesses, and would have {witnesses}", view.witnesses_needed)
    })
}

pub(super) fn objection(view: &ReachView, names: &[String], keep: Option<u8>) -> Option<String> {
    if is_parked(view) {
        return objection_while_parked(view, names);
    }
    if view.witnesses_up == 0 {
        return Some("no witness is known to be up".into());
    }
    // Whoever is heard by nobody gives the reach nothing to lose.
    let taken = view.stations.iter().filter(|it| names.contains(&it.name));
    let takes = |is: fn(State) -> bool| taken.clone().any(|it| is(it.state));
    let takes_a_station = takes(|it| it != State::Offline);
    let takes_a_level = takes(|it| !matches!(it, State::Offline | State::NoGauge));
    let takes_a_witness =
        view.witnesses.iter().any(|it| names.contains(&it.name) && !it.is_unheard);
    let stations = view.stations.iter().filter(|it| !names.contains(&it.name));
    let stations = stations.filter(|it| it.state == State::Ok && it.is_current).count();
    let staying = view.witnesses.iter().filter(|it| it.is_sound && !names.contains(&it.name));
    let witnesses = staying.clone().count() - quorum::cut_off(staying).len();
    let margin_of = |stations: usize| stations as i64 - view.stations_needed as i64;
    // A reach that is safe only with all its stations must still be able to restart one.
    let most = margin_of(view.stations.len() - 1);
    let takes_a_newcomer = names.iter().any(|name| !view.seats(name));
    // The margin does not count a station that is out, and a restart may be its cure. So the others
    // need only be enough to sign.
    let takes_only_the_faulty =
        !takes(|it| it == State::Ok) && !takes_a_witness && !takes_a_newcomer;
    let usual = if takes_only_the_faulty { 0 } else { most.clamp(0, view.safe_margin) };
    let (margin, keep) = (margin_of(stations), keep.map_or(usual, i64::from));
    let spread = view.spread.as_ref().filter(|it| takes_a_level && it.nears_tolerance());
    if !takes_a_station && !takes_a_witness && !takes_a_newcomer {
        None
    } else if !view.signing && !view.changing && takes_only_the_faulty && !takes_a_level {
        // The reach has no reading to lose, and its brackets lose no level.
        None
    } else if !view.signing {
        Some("it is not signing: see `basin fleet`".into())
    } else if view.changing {
        Some("it is changing its roster or its shares".into())
    } else if let Some(why) = too_few_witnesses(view, witnesses) {
        Some(why)
    } else if let Some(spread) = spread {
        Some(format!("{}: one station fewer can stop the signing", words::apart(spread)))
    } else {
        (margin < keep)
            .then(|| format!("its margin would be {margin}, and must stay at {keep} or more"))
    }
}
