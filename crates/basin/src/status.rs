//! `basin status`.
//!
//! A level is shown only if its signature verifies. Counts are unsigned, so of a basin's directory
//! every station of the roster is asked and the median shown. While all the honest ones answer,
//! liars cannot move that outside their answers. The stations to swap come from the signed scorecard.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use basin_cluster::Role;
use basin_reading::{Fault, Grade, GroupKey, Reading, Roster, Scorecard};
use basin_relay::client::{Client, ClientError};
use basin_relay::wire::StatusJson;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use crate::show;
use crate::source::{REQUEST_TIMEOUT, Reach, Server, SourceArgs, newest_roster, newest_scorecard};
use crate::system::{now_ms, say};

/// Keeps the open sockets under the usual limit of 1,024.
const REACHES_AT_ONCE: usize = 12;
const BLANK: &str = "-";

pub async fn run(source: SourceArgs) -> Result<()> {
    let reaches = stream::iter(source.reaches().await?);
    let surveys: Vec<_> = reaches.map(Survey::take).buffered(REACHES_AT_ONCE).collect().await;
    let header = ["REACH", "LEVEL", "AGE", "HEARD", "MISSED", "STATE"];
    say(show::table(header, surveys.iter().map(Survey::row).collect()))?;
    if let (Some(_), [survey]) = (source.reach, &surveys[..]) {
        let header = ["SERVER", "LEVEL", "AGE", "HEARD", "MISSED", "STATE"];
        say(format_args!("\n{}", show::table(header, survey.server_rows())))?;
        say(format_args!("\n{}", survey.swaps().await))?;
    }
    surveys.iter().flat_map(Survey::warnings).try_for_each(say)?;
    let answered = surveys.iter().any(|survey| survey.views().next().is_some());
    ensure!(answered, "no server answers: is the basin up?");
    // A witness or relay serves many reaches, and no column shows its absence.
    let silent: BTreeSet<_> = (surveys.iter().flat_map(|survey| &survey.answers))
        .filter(|(server, answer)| answer.is_err() && !server.is(Role::Station))
        .map(|(server, _)| &server.name)
        .collect();
    silent.into_iter().try_for_each(|name| say(format_args!("{name} does not answer")))
}

/// What each server of a reach says of it.
struct Survey {
    reach: Reach,
    key: Option<GroupKey>,
    roster: Option<Roster>,
    answers: Vec<(Server, Result<StatusJson, ClientError>)>,
    taken_ms: u64,
}

impl Survey {
    async fn take(reach: Reach) -> Self {
        let (client, path) = (Client::new(REQUEST_TIMEOUT), reach.path("status"));
        let taken_ms = now_ms();
        let ask =
            async |server: &Server| (server.clone(), client.get_json(&server.address, &path).await);
        let answers = join_all(reach.servers.iter().map(ask)).await;
        let mut survey = Self { key: reach.key(), reach, roster: None, answers, taken_ms };
        survey.drop_those_not_in_the_roster(&client).await;
        survey
    }

    async fn drop_those_not_in_the_roster(&mut self, client: &Client) {
        let Some(key) = &self.key else { return };
        let Some(roster) = newest_roster(client, self.reach.id, key, &self.answering()).await
        else {
            return;
        };
        self.answers.retain(|(server, _)| {
            let needs_seat = server.is(Role::Station) || server.is(Role::Witness);
            !needs_seat || roster.members().any(|member| member.name == server.name)
        });
        self.roster = Some(roster);
    }

    fn answering(&self) -> Vec<&str> {
        self.views().map(|(server, _)| server.address.as_str()).collect()
    }

    /// The flagged stations that are still in the roster.
    async fn swaps(&self) -> String {
        let Some(Scorecard { epoch, stations, .. }) = self.scorecard().await else {
            return "No scorecard yet.".to_owned();
        };
        let age = show::duration(self.taken_ms.saturating_sub(self.reach.schedule.tick_ms(epoch)));
        let seated = |grade: &&Grade| {
            let roster = self.roster.as_ref();
            roster.is_none_or(|it| it.stations.iter().any(|station| station.key == grade.key))
        };
        let rows: Vec<_> = stations.iter().filter(seated).filter_map(swap_row).collect();
        if rows.is_empty() {
            return format!("The scorecard of {age} ago names no station to swap.");
        }
        format!("By the scorecard of {age} ago:\n{}", show::table(["SWAP", "FAULT", "WHY"], rows))
    }

    async fn scorecard(&self) -> Option<Scorecard> {
        let client = Client::new(REQUEST_TIMEOUT);
        newest_scorecard(&client, self.reach.id, self.key.as_ref()?, &self.answering()).await
    }

    fn views(&self) -> impl Iterator<Item = (&Server, &StatusJson)> {
        self.answers.iter().filter_map(|(server, answer)| Some((server, answer.as_ref().ok()?)))
    }

    fn row(&self) -> [String; 6] {
        let any_station = self.views().any(|(server, _)| server.is(Role::Station));
        let counted = self.views().filter(|(server, _)| {
            if any_station { server.is(Role::Station) } else { !server.is(Role::Witness) }
        });
        let latest = self.views().filter_map(|(_, view)| self.verified(view));
        let latest = latest.max_by_key(|reading| reading.epoch);
        let state = match latest {
            _ if self.views().next().is_none() => "no server answers",
            _ if self.key.is_none() => "no key yet",
            None => "no verified reading",
            Some(reading) if self.is_stale(reading) => "NOT SIGNING",
            Some(_) => "signing",
        };
        self.cells(
            self.reach.id.to_string(),
            latest,
            counted.map(|(_, view)| view).collect(),
            state,
        )
    }

    fn server_rows(&self) -> Vec<[String; 6]> {
        let row = |(server, answer): &(Server, Result<StatusJson, ClientError>)| match answer {
            Err(error) => self.cells(server.name.clone(), None, vec![], &show::hearsay(error)),
            Ok(view) => {
                let latest = self.verified(view);
                let state = match latest {
                    None if view.latest.is_some() && self.key.is_some() => "SERVES A FORGERY",
                    _ if view.caught_up => "caught up",
                    _ => "catching up",
                };
                let counted = if server.is(Role::Witness) { vec![] } else { vec![view] };
                self.cells(server.name.clone(), latest, counted, state)
            }
        };
        self.answers.iter().map(row).collect()
    }

    fn cells(
        &self,
        name: String,
        latest: Option<Reading>,
        views: Vec<&StatusJson>,
        state: &str,
    ) -> [String; 6] {
        let share = |part: fn(&StatusJson) -> usize, whole: fn(&StatusJson) -> usize| {
            let of = |count: fn(&StatusJson) -> usize| median(views.iter().map(|view| count(view)));
            Some(format!("{}/{}", of(part)?, of(whole)?))
        };
        let [level, age, heard, missed] = [
            latest.map(|reading| show::level(reading.level_mm)),
            latest.map(|reading| show::duration(self.taken_ms.saturating_sub(reading.time_ms))),
            share(|view| view.stations_heard, |view| view.stations),
            share(|view| view.recent_missed, |view| view.recent_epochs),
        ]
        .map(|cell| cell.unwrap_or_else(|| BLANK.to_owned()));
        [name, level, age, heard, missed, state.to_owned()]
    }

    fn verified(&self, view: &StatusJson) -> Option<Reading> {
        let signed = view.latest?.signed_reading()?;
        let is_good = signed.reading.reach == self.reach.id && signed.verify(&self.key?).is_ok();
        is_good.then_some(signed.reading)
    }

    /// The next epoch's deadline has passed without a reading.
    fn is_stale(&self, latest: Reading) -> bool {
        self.taken_ms > self.reach.schedule.deadline_ms(latest.epoch.saturating_add(1))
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
        givers.into_iter().map(line).collect()
    }
}

fn swap_row(Grade { name, score, .. }: &Grade) -> Option<[String; 3]> {
    let why = match score.fault()? {
        Fault::Equivocating => "signed two levels for one epoch".to_owned(),
        Fault::Silent => format!("did not report in {}% of the epochs", score.unheard_percent),
        Fault::Stuck => format!("does not move, and is about {} mm off", score.off_mm),
        Fault::Drifting => format!("is about {} mm off the other gauges", score.off_mm),
    };
    Some([name.clone(), score.verdict().to_owned(), why])
}

fn median(values: impl Iterator<Item = usize>) -> Option<usize> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied()
}
