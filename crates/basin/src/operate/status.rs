//! `basin status`.
//!
//! A level is shown only if its signature verifies. Counts are unsigned, so of a basin's directory
//! every witness of the roster is asked and the median shown. While all the honest ones answer,
//! liars cannot move that outside their answers. The stations to swap come from the newest page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use basin_api::client::{Client, ClientError};
use basin_api::wire::{ReportedJson, StatusJson, Verdict};
use basin_cluster::Role;
use basin_dam::DEFAULT_MAX_BOUND_MM;
use basin_reading::{Epoch, Grade, GroupKey, Page, ReachPhase, Reading, Roster};
use basin_relay::export::{has_ended_unsigned, verdicts, vouched_closing};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use tokio::time::sleep;

use crate::authority::{found, pending};
use crate::operate::fleet;
use crate::operate::fleet::charters::Found;
use crate::shared::missing_reaches::warn_of_missing_reaches;
use crate::shared::source::{REQUEST_TIMEOUT, Reach, Server, SourceArgs, newest_page};
use crate::shared::system::{now_ms, say};
use crate::shared::versions::Spoken;
use crate::shared::{reported, show};

/// A server that hangs holds up each batch of so many. Larger batches would queue at the witnesses.
const MOST_REACHES_AT_ONCE: u64 = 64;
/// The sockets that one reach may have open, with room for a large reach.
const FILES_OF_A_REACH: u64 = 85;
/// For the next reading, where only that can show whose clock is right.
const LONGEST_WAIT_MS: u64 = 30_000;
const BLANK: &str = "-";
const NOT_SIGNING: &str = "NOT SIGNING";
const NO_WITNESS: &str = "NO WITNESS ANSWERS";
/// A new reach that has missed so many epochs, and signed none, is not merely starting.
const FIRST_EPOCHS: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: SourceArgs,
    // Gains each server's own view. Off, since people read a table better. Turn it on in a script,
    // or to see which server differs. No gain was measured, and there is no journal entry.
    /// Print an array with an object for each reach, which includes each server's view
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let reaches = stream::iter(args.source.reaches().await?);
    let mut surveys: Vec<_> = reaches.map(Survey::take).buffered(reaches_at_once()).collect().await;
    explain_stops(&mut surveys).await;
    // A closed pipe must not hide a failure.
    let said = match args.json {
        true => {
            say(serde_json::to_string_pretty(&Vec::from_iter(surveys.iter().map(Survey::json)))?)
        }
        false => print_tables(&surveys, args.source.reach.is_some()).await,
    };
    if let Some(dir) = args.source.dir() {
        warn_of_missing_reaches(dir).await;
        Found::in_dir(dir, args.source.reach)?.check()?;
    }
    let answered = surveys.iter().any(|survey| {
        survey.has_closed() || survey.views().next().is_some() || !survey.not_serving().is_empty()
    });
    ensure!(answered, "no server answers: is the basin up?");
    // A program that asks for JSON reads each reach's state from that.
    let stopped = surveys.iter().filter(|it| !it.has_closed()).filter(|it| {
        [NOT_SIGNING, NO_WITNESS].contains(&&*it.row().state) || it.views().next().is_none()
    });
    let stopped = Vec::from_iter(stopped.map(|it| it.reach.id.to_string()));
    ensure!(args.json || stopped.is_empty(), "no new readings from {}", stopped.join(", "));
    said
}

/// Raises the limit on open files, and stays under it.
fn reaches_at_once() -> usize {
    (basin_node::set_limits() / FILES_OF_A_REACH).clamp(1, MOST_REACHES_AT_ONCE) as usize
}

/// Asks the witnesses of each stopped reach for the cause, and whether their advice is premature.
async fn explain_stops(surveys: &mut [Survey]) {
    let needs_a_cause = |it: &Survey| {
        it.row().state == NOT_SIGNING && it.hears_a_witness() && it.lack_of_witnesses().is_none()
    };
    let has_advice = |it: &Survey| {
        it.views().flat_map(|(_, view)| &view.warnings).any(|it| fleet::takes_stations_for_lost(it))
    };
    let asked = surveys.iter().filter(|it| needs_a_cause(it) || has_advice(it));
    let mut rosters = Vec::from_iter(asked.filter_map(|it| it.reach.rosters.clone()));
    for view in fleet::survey(&mut rosters).await {
        let survey = surveys.iter_mut().find(|it| it.reach.id.to_string() == view.reach);
        let Some(survey) = survey else { continue };
        for (server, answer) in &mut survey.answers {
            answer
                .iter_mut()
                .for_each(|it| hold_back_advice(&view, &server.name, &mut it.warnings));
        }
        if needs_a_cause(survey) && !view.signing {
            survey.cause = view.notes.into_iter().next();
        }
    }
}

pub(super) fn hold_back_advice(view: &fleet::ReachView, server: &str, warnings: &mut Vec<String>) {
    if fleet::may_await_stations(view, server) {
        warnings.retain(|it| !fleet::takes_stations_for_lost(it));
    }
}

fn is_not_served(answer: &Result<StatusJson, ClientError>) -> bool {
    matches!(answer, Err(ClientError::Refused { status: 404, .. }))
}

async fn print_tables(surveys: &[Survey], in_detail: bool) -> Result<()> {
    let table = |first, rows: Vec<Row>| {
        let header = [first, "LEVEL", "AGE", "HEARD", "MISSED", "STATE"];
        show::table(header, rows.into_iter().map(Row::cells).collect())
    };
    say(table("REACH", surveys.iter().map(Survey::row).collect()))?;
    for survey in surveys.iter().filter(|_| in_detail) {
        say(format_args!("\n{}", table("SERVER", survey.server_rows())))?;
        say(format_args!("\n{}", survey.swaps_table()))?;
        if let Some(roster) = &survey.roster {
            let spoken = Spoken::ask(roster.reach, &roster.witnesses).await;
            say(format_args!("{}.", spoken.mismatch().unwrap_or_else(|| spoken.list())))?;
        }
    }
    surveys.iter().flat_map(Survey::warnings).try_for_each(say)?;
    // A witness or relay serves many reaches, and no column shows its absence.
    let silent: BTreeSet<_> = (surveys.iter().flat_map(|survey| &survey.answers))
        .filter(|(server, answer)| {
            answer.is_err() && !is_not_served(answer) && !server.is(Role::Station)
        })
        .map(|(server, answer)| match answer {
            Err(ClientError::Refused { error, .. }) => {
                format!("{} says \"{}\"", server.name, show::hearsay(error))
            }
            _ => format!("{} does not answer", server.name),
        })
        .collect();
    silent.into_iter().try_for_each(say)
}

/// A reach, or one server's view of it.
#[derive(Serialize)]
struct Row {
    name: String,
    state: String,
    epoch: Option<u64>,
    level_mm: Option<i32>,
    age_ms: Option<u64>,
    stations_heard: Option<usize>,
    stations: Option<usize>,
    recent_missed: Option<usize>,
    recent_unknown: Option<usize>,
    recent_epochs: Option<usize>,
}

impl Row {
    fn cells(self) -> [String; 6] {
        let share =
            |part: Option<usize>, whole: Option<usize>| Some(format!("{}/{}", part?, whole?));
        let [level, age, heard, missed] = [
            self.level_mm.map(show::level),
            self.age_ms.map(show::duration),
            share(self.stations_heard, self.stations),
            share(self.recent_missed, self.recent_epochs),
        ]
        .map(|cell| cell.unwrap_or_else(|| BLANK.to_owned()));
        // The newest epoch's outcome may still be on its way.
        let missed = match self.recent_unknown.filter(|count| *count > 1) {
            Some(unknown) => format!("{missed}, {unknown} unknown"),
            None => missed,
        };
        [self.name, level, age, heard, missed, self.state]
    }
}

#[derive(Serialize)]
struct Swap {
    name: String,
    fault: &'static str,
    why: String,
}

#[derive(Serialize)]
struct ReachReport {
    reach: String,
    #[serde(flatten)]
    row: Row,
    #[serde(flatten)]
    reported: ReportedJson,
    generation: Option<u64>,
    servers: Vec<Row>,
    to_swap: Vec<Swap>,
    warnings: Vec<String>,
}

/// What each server of a reach says of it.
struct Survey {
    reach: Reach,
    key: Option<GroupKey>,
    /// In force.
    roster: Option<Arc<Roster>>,
    page: Option<Page>,
    closed_from: Option<Epoch>,
    answers: Vec<(Server, Result<StatusJson, ClientError>)>,
    taken_ms: u64,
    /// Whether the reach has stopped since a reading that is new by the clock here, if that is known.
    has_stopped: Option<bool>,
    /// Why it is not signing.
    cause: Option<String>,
    reported: ReportedJson,
}

impl Survey {
    async fn take(mut reach: Reach) -> Self {
        let (client, path) = (Client::new(REQUEST_TIMEOUT), reach.path("status"));
        reach.catch_up(&client).await;
        let roster = reach.rosters.as_ref().map(|it| it.in_force(now_ms()).shared());
        let is_seated = |server: &&Server| {
            let is_member =
                |roster: &Arc<Roster>| roster.members().any(|it| it.name == server.name);
            server.is(Role::Relay) || roster.as_ref().is_none_or(|it| is_member(it) && it.is_open())
        };
        let taken_ms = now_ms();
        let ask =
            async |server: &Server| (server.clone(), client.get_json(&server.address, &path).await);
        let answers = join_all(reach.servers.iter().filter(is_seated).map(ask)).await;

        let mut survey = Self {
            key: reach.key(),
            closed_from: reach.closed_from(),
            reach,
            roster,
            page: None,
            answers,
            taken_ms,
            has_stopped: Some(false),
            cause: None,
            reported: ReportedJson::default(),
        };
        survey.reported = survey.ask_for_reports().await;
        if let Some(key) = &survey.key {
            let servers: Vec<_> = survey.views().map(|(it, _)| it.address.as_str()).collect();
            survey.page = newest_page(&client, survey.reach.id, key, &servers).await;
        }
        survey.learn_of_a_closing(&client).await;
        // A slow clock takes an old reading for a new one, as it passes that reading's time.
        if let Some(latest) = survey.latest().filter(|it| !survey.is_stale(*it))
            && !survey.has_closed()
        {
            survey.has_stopped = survey.has_stopped_since(latest, &client).await;
        }
        survey
    }

    /// Without rosters, the voucher tells of a closing. With them, the witnesses are asked for a last
    /// page that no relay has shown.
    async fn learn_of_a_closing(&mut self, client: &Client) {
        let (id, Some(key)) = (self.reach.id, self.key) else { return };
        if self.reach.rosters.is_none() && self.closed_from.is_none() {
            let servers = Vec::from_iter(self.views().map(|(it, _)| it.address.clone()));
            self.closed_from = vouched_closing(client, id, &key, &servers).await;
        }
        if let (ReachPhase::AwaitingLastPage, Some(roster)) = (self.phase(), &self.roster) {
            let witnesses = Vec::from_iter(roster.witnesses.iter().map(|it| it.http.as_str()));
            self.page = newest_page(client, id, &key, &witnesses).await.or(self.page.take());
        }
    }

    /// A server that was given by its address comes with no roster to check them by, so its word must do.
    async fn ask_for_reports(&self) -> ReportedJson {
        let Some(rosters) = &self.reach.rosters else {
            return self.views().next().map(|(_, view)| view.reported).unwrap_or_default();
        };
        let servers = self.views().map(|(it, _)| it).filter(|it| !it.is(Role::Station));
        reported::ask(rosters, servers.map(|it| it.address.as_str()).collect()).await
    }

    /// The reports are news only where no fresh reading speaks for them.
    fn river(&self) -> Option<String> {
        let is_borne_out = |reading: Reading| {
            let width_mm =
                self.reported.bracket.map(|it| it.levels.low_mm.abs_diff(it.levels.high_mm));
            !self.is_stale(reading) && width_mm.is_none_or(|it| it <= DEFAULT_MAX_BOUND_MM)
        };
        let sentence = reported::sentence(self.reported)
            .filter(|_| !self.latest().is_some_and(is_borne_out))?;
        let word = if self.reach.rosters.is_some() { "" } else { " (by the server's word)" };
        Some(sentence + word)
    }

    async fn has_stopped_since(&self, latest: Reading, client: &Client) -> Option<bool> {
        let ask =
            async |servers: &[_]| verdicts(client, self.reach.id, servers, latest.epoch + 2).await;
        let counted = Vec::from_iter(self.counted().map(|(it, _)| it.address.clone()));
        if has_ended_unsigned(&ask(&counted).await, counted.len(), self.hears_a_witness()) {
            return Some(true);
        }
        let is_quorum = |roster: &Arc<Roster>| counted.len() >= roster.witness_quorum().settling();
        if self.hears_a_witness() && self.roster.as_ref().is_some_and(is_quorum) {
            return Some(false);
        }
        // The word of the rest proves nothing, for they may lie or be fast. But it is a cause to wait.
        let all = Vec::from_iter(self.views().map(|(it, _)| it.address.clone()));
        let is_unsigned = |it: &Verdict| matches!(it, Verdict::Missed | Verdict::Unknown);
        if !ask(&all).await.iter().any(is_unsigned) {
            return Some(false);
        }
        self.waits_in_vain(latest, client, &all).await
    }

    /// The reading's tick is past, so the next one is due within two periods, whatever any clock
    /// says. `None` if those are too long to wait.
    async fn waits_in_vain(
        &self,
        latest: Reading,
        client: &Client,
        servers: &[String],
    ) -> Option<bool> {
        const LOOKS: u64 = 4;
        let due_ms = self.reach.schedule.period_ms.saturating_mul(2);
        if due_ms > LONGEST_WAIT_MS {
            return None;
        }
        let path = self.reach.path("status");
        for _ in 0..LOOKS {
            sleep(Duration::from_millis(due_ms.div_ceil(LOOKS))).await;
            let views = join_all(servers.iter().map(|it| client.get_json(it, &path))).await;
            let mut readings = views.iter().flatten().filter_map(|view| self.verified(view));
            if readings.any(|it| it.epoch > latest.epoch) {
                return Some(false);
            }
        }
        Some(true)
    }

    fn json(&self) -> ReachReport {
        ReachReport {
            reach: self.reach.id.to_string(),
            row: self.row(),
            reported: self.reported,
            generation: self.roster.as_ref().map(|roster| roster.generation),
            servers: self.server_rows(),
            to_swap: self.swaps(),
            warnings: self.warnings(),
        }
    }

    /// The flagged stations that are still in the roster.
    fn swaps(&self) -> Vec<Swap> {
        let is_seated = |grade: &&Grade| {
            let roster = self.roster.as_ref();
            roster.is_none_or(|it| it.stations.iter().any(|station| station.key == grade.key))
        };
        let grades = self.page.iter().flat_map(|page| &page.scorecard.stations);
        grades.filter(is_seated).filter(|_| !self.has_closed()).filter_map(swap_of).collect()
    }

    fn swaps_table(&self) -> String {
        let Some(page) = &self.page else { return "No scorecard yet.".to_owned() };
        let closed_ms = self.reach.schedule.deadline_ms(page.last_epoch);
        let age = show::duration(self.taken_ms.saturating_sub(closed_ms));
        let cells = |swap: Swap| [swap.name, swap.fault.to_owned(), swap.why];
        let rows: Vec<_> = self.swaps().into_iter().map(cells).collect();
        if rows.is_empty() {
            return format!("The scorecard of {age} ago names no station to swap.");
        }
        format!("By the scorecard of {age} ago:\n{}", show::table(["SWAP", "FAULT", "WHY"], rows))
    }

    fn views(&self) -> impl Iterator<Item = (&Server, &StatusJson)> {
        self.answers.iter().filter_map(|(server, answer)| Some((server, answer.as_ref().ok()?)))
    }

    /// The servers that answer, and do not know the reach.
    fn not_serving(&self) -> Vec<&str> {
        self.answers.iter().filter(|it| is_not_served(&it.1)).map(|it| it.0.name.as_str()).collect()
    }

    fn is_witness(&self, server: &Server) -> bool {
        let mut witnesses = self.roster.iter().flat_map(|roster| &roster.witnesses);
        witnesses.any(|witness| witness.name == server.name)
    }

    fn hears_a_witness(&self) -> bool {
        self.views().any(|(server, _)| self.is_witness(server))
    }

    /// The witnesses' views, if any of them answers.
    fn counted(&self) -> impl Iterator<Item = (&Server, &StatusJson)> {
        let any_witness = self.hears_a_witness();
        self.views().filter(move |(server, _)| !any_witness || self.is_witness(server))
    }

    fn latest(&self) -> Option<Reading> {
        self.views().filter_map(|(_, view)| self.verified(view)).max_by_key(|it| it.epoch)
    }

    fn phase(&self) -> ReachPhase {
        let last_paged = self.page.as_ref().map(|it| it.last_epoch);
        ReachPhase::of(self.closed_from, self.reach.schedule, self.taken_ms, last_paged)
    }

    fn has_closed(&self) -> bool {
        self.phase().has_ended()
    }

    fn row(&self) -> Row {
        let views: Vec<_> = self.counted().map(|(_, view)| view).collect();
        let latest = self.latest();
        let state = match self.phase() {
            ReachPhase::Open | ReachPhase::Closing => self.state_of_signing(latest, &views),
            ReachPhase::AwaitingLastPage => "awaits its last page",
            ReachPhase::Closed => "closed",
        };
        self.summarise(self.reach.id.to_string(), latest, &views, state)
    }

    fn state_of_signing(&self, latest: Option<Reading>, views: &[&StatusJson]) -> &'static str {
        match latest {
            _ if views.is_empty() && !self.not_serving().is_empty() => "not served",
            _ if views.is_empty() => "no server answers",
            None if self.roster.is_some() && !self.hears_a_witness() => NO_WITNESS,
            _ if self.key.is_none() && views.iter().all(|it| found::is_starting(it)) => "starting",
            _ if self.key.is_none() => "no key yet",
            None if median(views.iter().map(|it| it.recent_missed)) >= Some(FIRST_EPOCHS) => {
                NOT_SIGNING
            }
            None => "no verified reading",
            Some(reading) if self.is_early(reading) => "THIS CLOCK IS BEHIND",
            Some(reading) if self.is_stale(reading) => NOT_SIGNING,
            Some(_) => match self.has_stopped {
                Some(true) => NOT_SIGNING,
                Some(false) => "signing",
                None => "CANNOT TELL",
            },
        }
    }

    fn server_rows(&self) -> Vec<Row> {
        let row = |(server, answer): &(Server, Result<StatusJson, ClientError>)| match answer {
            Err(error) => self.summarise(server.name.clone(), None, &[], &show::hearsay(error)),
            Ok(view) => {
                let latest = self.verified(view);
                let state = match latest {
                    None if view.latest.is_some() && self.key.is_some() => "SERVES A FORGERY",
                    _ if view.caught_up => "caught up",
                    _ => "catching up",
                };
                self.summarise(server.name.clone(), latest, &[view], state)
            }
        };
        self.answers.iter().map(row).collect()
    }

    fn summarise(
        &self,
        name: String,
        latest: Option<Reading>,
        views: &[&StatusJson],
        state: &str,
    ) -> Row {
        let of = |count: fn(&StatusJson) -> usize| median(views.iter().map(|view| count(view)));
        // A relay, which alone has no document of keys, sees no reports.
        let members = views.iter().filter(|view| view.documents.contains_key("keys"));
        let dated = latest.filter(|reading| !self.is_early(*reading));
        Row {
            name,
            state: state.to_owned(),
            epoch: latest.map(|reading| reading.epoch),
            level_mm: latest.map(|reading| reading.level_mm),
            age_ms: dated.map(|reading| self.taken_ms.saturating_sub(reading.time_ms)),
            // Just after a resize, the count is still that of the last roster.
            stations_heard: median(members.map(|view| view.stations_heard.min(view.stations))),
            stations: of(|view| view.stations),
            recent_missed: of(|view| view.recent_missed),
            recent_unknown: of(|view| view.recent_unknown),
            recent_epochs: of(|view| view.recent_epochs),
        }
    }

    fn verified(&self, view: &StatusJson) -> Option<Reading> {
        let signed = view.latest?.signed_reading()?;
        // A server may have given the schedule, by which a reading's age is judged.
        let Reading { reach, epoch, time_ms, .. } = signed.reading;
        let is_in_place = (reach, time_ms) == (self.reach.id, self.reach.schedule.tick_ms(epoch));
        let is_good = is_in_place && signed.verify(&self.key?).is_ok();
        is_good.then_some(signed.reading)
    }

    /// It is from well after now, so this machine's clock cannot tell its age.
    fn is_early(&self, latest: Reading) -> bool {
        latest.time_ms > now_ms().saturating_add(self.reach.schedule.period_ms)
    }

    /// The next epoch's deadline has passed without a reading.
    fn is_stale(&self, latest: Reading) -> bool {
        self.taken_ms > self.reach.schedule.deadline_ms(latest.epoch.saturating_add(1))
    }

    fn lack_of_witnesses(&self) -> Option<String> {
        let needed =
            self.roster.as_ref().filter(|_| self.key.is_some())?.witness_quorum().settling();
        let up = self.views().filter(|(server, _)| self.is_witness(server)).count();
        (1..needed).contains(&up).then(|| {
            format!(
                "it takes {needed} witnesses to sign, and the status of only {up} can be read. If the \
                 others are lost for good, run `basin recover`"
            )
        })
    }

    /// Each warning once, with who gives it.
    fn warnings(&self) -> Vec<String> {
        let mut givers: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (server, view) in self.views() {
            for warning in &view.warnings {
                givers.entry(show::hearsay(warning)).or_default().push(&server.name);
            }
        }
        let line = |(warning, names): (String, Vec<&String>)| match names[..] {
            [name] => format!("{}: {warning} (says {name})", self.reach.id),
            _ => format!("{}: {warning} (say {} servers)", self.reach.id, names.len()),
        };
        let views = || self.views().map(|(server, view)| (server.name.as_str(), view));
        let unfounded = self.roster.as_ref().filter(|_| self.key.is_none());
        let hold_ups = unfounded.map(|it| found::hold_ups(it, views())).unwrap_or_default();
        let orders = self.reach.rosters.iter().flat_map(|it| pending::lines(it, views()));
        let hold_ups = hold_ups
            .into_iter()
            .chain(orders)
            .chain(self.lack_of_witnesses())
            .chain(self.cause.clone())
            .chain(self.river().filter(|_| !self.has_closed()))
            .map(|it| format!("{}: {it}", self.reach.id));
        let strangers = Some(self.not_serving().join(", ")).filter(|names| !names.is_empty());
        let unserved = strangers.map(|names| format!("{} is not served by {names}", self.reach.id));
        givers.into_iter().map(line).chain(hold_ups).chain(unserved).collect()
    }
}

fn swap_of(Grade { name, score, .. }: &Grade) -> Option<Swap> {
    Some(Swap { name: name.clone(), fault: score.verdict(), why: show::fault_of(*score)? })
}

fn median(values: impl Iterator<Item = usize>) -> Option<usize> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}
