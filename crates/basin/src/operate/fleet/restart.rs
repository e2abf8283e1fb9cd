//! `basin may-restart`: whether stations or witnesses can be spared now.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use basin_protocol::health::State;
use basin_protocol::roster::Rosters;
use basin_reading::{Epoch, Roster};
use rand::random;
use tokio::time::{Instant, sleep};

use super::charters::Found;
use super::claims::Claims;
use super::view::{ReachView, WitnessView};
use super::{quorum, survey, words};
use crate::shared::system::{note, now_ms, say};

/// `EX_TEMPFAIL` of `sysexits.h`, so that a script can tell "ask again" from a mistake.
pub const NOT_NOW: u8 = 75;
/// The check takes up to two epochs, and the restart must begin in the rest of the turn.
const TURN_EPOCHS: u64 = 4;
/// A witness that has restarted votes on the log only once most stations have answered it (C5).
const DARK: &str = "it is not signing, and most of its stations are offline. After restarts of its \
    witnesses it would take no order: see \"A reach that stays dark\" in docs/keys.md";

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
    // Gains an answer that no false claim can hold up, however well it is timed. Off, since it waits up to
    // twelve minutes, and claims that go on lead to it anyway (journal/operating/turns-beside-claims.md).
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
    let mut question = Question { reaches, names: &names, keep_margin };
    let objections = if in_turn { question.ask_in_turn().await } else { question.ask().await };
    if objections.is_empty() {
        return say(format_args!("yes: {} may restart now", words::list(&names)));
    }
    objections.iter().try_for_each(|it| say(format_args!("not now: {it}"))).ok();
    Err(NotNow.into())
}

struct Question<'a> {
    reaches: Vec<Rosters>,
    names: &'a [String],
    keep_margin: Option<u8>,
}

impl Question<'_> {
    fn period(&self) -> Duration {
        Duration::from_millis(
            self.reaches.iter().map(|it| it.schedule().period_ms).max().unwrap_or(0),
        )
    }

    fn objections(&self, views: &[ReachView], others: &[String]) -> Vec<String> {
        let others = Vec::from_iter(others.iter().filter(|it| !self.names.contains(it)).cloned());
        objections_beside(views, self.names, &others, self.keep_margin)
    }

    /// Gives way to whoever claims a restart meanwhile, and returns the objections.
    async fn ask(&mut self) -> Vec<String> {
        let began = Instant::now();
        let (views, mut objections) = new_views(&mut self.reaches, self.names).await;
        objections.extend(self.objections(&views, &[]));
        if !objections.is_empty() {
            return objections;
        }
        let claims = Claims::at_sound_witnesses(&self.reaches, &views);
        // Two who claim in the same instant are both refused, and would ask again in step.
        sleep(self.period().mul_f64(random::<f64>() / 16.0)).await;
        // It looks before it claims, or those that are refused would go on holding each other up.
        let mut heard = claims.exchange(&[], began).await;
        if self.objections(&views, &heard.borne_out).is_empty() {
            heard = claims.exchange(self.names, began).await;
            // A true claim may have reached only one witness yet. Whoever claims last finds them all by
            // a second look, so it need believe no single witness.
            if !self.objections(&views, &heard.from_any).is_empty() {
                heard = claims.exchange(&[], began).await;
            }
        }
        objections = self.objections(&views, &heard.borne_out);
        let is_for_claims =
            !objections.is_empty() && self.objections(&views, &heard.silent).is_empty();
        if is_for_claims && self.names.len() == 1 && self.claims_go_on(&claims, &views).await {
            note("others keep claiming restarts, so this node waits for its turn");
            return self.ask_in_turn().await;
        }
        objections
    }

    /// A true claim is made once. The watch has a random length, so that false ones cannot keep in step
    /// with a script that asks again and again.
    async fn claims_go_on(&self, claims: &Claims, views: &[ReachView]) -> bool {
        sleep(self.period()).await;
        let began = Instant::now();
        sleep(self.period().mul_f64(1.0 + random::<f64>())).await;
        !self.objections(views, &claims.exchange(&[], began).await.borne_out).is_empty()
    }

    /// Gives way to no claim, and so keeps up its own from an epoch before its turn. Whoever asks meanwhile
    /// finds that claim, and whoever had a yes before has restarted by the epoch that this goes by.
    async fn ask_in_turn(&mut self) -> Vec<String> {
        let (roster, now_ms) = (self.reaches[0].newest(), now_ms());
        let turn = next_turn(roster, &self.names[0], roster.schedule.epoch_at(now_ms) + 1);
        sleep(Duration::from_millis(roster.schedule.tick_ms(turn - 1) - now_ms)).await;
        let lead = Duration::from_millis(roster.schedule.period_ms);
        let (claims, names) = (Claims::at_every_witness(&self.reaches), self.names);
        let judge = async {
            sleep(lead).await;
            let (views, mut objections) = new_views(&mut self.reaches, names).await;
            let claims = Claims::at_sound_witnesses(&self.reaches, &views);
            let heard = claims.exchange(names, Instant::now()).await;
            objections.extend(self.objections(&views, &heard.silent));
            objections
        };
        // Another's question lasts a quarter of a period at least.
        tokio::select! {
            objections = judge => objections,
            never = claims.keep_up(names, lead / 8) => match never {},
        }
    }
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

fn is_dark(view: &ReachView) -> bool {
    view.stations.len() - view.count(State::Offline) < view.stations_needed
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
    } else if !view.signing && takes_a_witness && is_dark(view) {
        Some(DARK.into())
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
