//! Takes an order to a reach, and follows it until it is carried out.
//!
//! Any server may lie. Only rosters that the group key signed are believed, and a refusal is final
//! only when so many stations give one that an honest station is among them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use basin_protocol::keeper::{Change, Report, SignedOrder};
use basin_reading::{GroupKey, Member, ReachId, Roster, Schedule};
use basin_relay::client::{Client, ClientError};
use basin_relay::wire::StatusJson;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::source::newest_roster;
use crate::system::{note, now_ms};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(250);
/// How long confirmations and erasures may take to show in the stations' reports.
const ERASURE_PATIENCE: Duration = Duration::from_secs(2);
const ERASURE_POLL: Duration = Duration::from_millis(50);

pub struct Courier {
    client: Client,
    pub key: GroupKey,
    schedule: Schedule,
    /// The newest that any server has shown.
    pub roster: Roster,
    /// Every server that it was told of, among them any stations that have left.
    acquaintances: Vec<String>,
}

impl Courier {
    pub async fn find(
        reach: ReachId,
        key: GroupKey,
        schedule: Schedule,
        servers: &[&str],
    ) -> Result<Self> {
        let client = Client::new(REQUEST_TIMEOUT);
        let roster = newest_roster(&client, reach, &key, servers).await;
        let roster =
            roster.with_context(|| format!("no server shows a roster of {reach}: is it up?"))?;
        let acquaintances = servers.iter().map(ToString::to_string).collect();
        let mut courier = Self { client, key, schedule, roster, acquaintances };
        courier.look_again().await;
        Ok(courier)
    }

    /// Returns once the order is carried out, and says whether old shares remain.
    pub async fn carry(&mut self, signed: &SignedOrder, patience: Duration) -> Result<()> {
        self.carry_and(signed, patience, |_| Ok(())).await
    }

    /// The same with a chore for the time between a new roster's signature and its first tick.
    pub async fn carry_and(
        &mut self,
        signed: &SignedOrder,
        patience: Duration,
        chore: impl FnOnce(&Roster) -> Result<()>,
    ) -> Result<()> {
        let (reach, change, started) = (self.roster.reach, &signed.order.change, Instant::now());
        let stations = self.roster.stations.clone();
        self.hand_in(signed).await?;
        note(format_args!("{reach}: ordered to {change}"));
        if let Change::Swap { incoming, .. } = change {
            self.await_seating(signed, incoming, patience).await?;
            chore(&self.roster)?;
            let Roster { generation, from_epoch, .. } = self.roster;
            let from_ms = self.schedule.tick_ms(from_epoch);
            sleep(Duration::from_millis(from_ms.saturating_sub(now_ms()))).await;
            note(format_args!(
                "{reach}: generation {generation} is in force from epoch {from_epoch}, after {:.1} s",
                started.elapsed().as_secs_f32()
            ));
        } else {
            // A station that has left hears nothing more from its old peers.
            let path = self.path("orders");
            let post = |server| self.client.post(server, &path, signed.to_bytes().into());
            join_all(self.acquaintances.iter().map(String::as_str).map(post)).await;
        }
        self.tell_of_old_shares(&stations).await;
        Ok(())
    }

    async fn hand_in(&self, signed: &SignedOrder) -> Result<()> {
        let (path, body) = (self.path("orders"), signed.to_bytes());
        let post = async |station: &Member| {
            self.client.post(&station.http, &path, body.clone().into()).await?.success()
        };
        let rulings = join_all(self.roster.stations.iter().map(post)).await;
        let reasons = rulings.iter().filter_map(|ruling| match ruling {
            Err(ClientError::Refused { status: 400, error }) => Some(error),
            _ => None,
        });
        let (refusals, taken) = (reasons.clone().count(), rulings.iter().any(Result::is_ok));
        let reach = self.roster.reach;
        match commonest(reasons) {
            Some(reason) if !taken || refusals >= self.roster.quorum().one_honest() => {
                bail!("{reach} refuses the order: {}", reason.escape_debug())
            }
            _ => ensure!(taken, "no station of {reach} answers"),
        }
        Ok(())
    }

    async fn await_seating(
        &mut self,
        signed: &SignedOrder,
        incoming: &Member,
        patience: Duration,
    ) -> Result<()> {
        let (reach, started, mut shown) = (self.roster.reach, Instant::now(), None);
        let mut handed_in = self.schedule.epoch_at(now_ms());
        while !self.roster.members().any(|member| member == incoming) {
            let reports = self.reports(&self.roster.stations).await;
            if started.elapsed() > patience {
                let why = commonest(reports.values().filter_map(|it| it.last_failure.as_ref()));
                bail!(
                    "{reach} has not carried out the order, and tries until it expires: {}",
                    why.map_or("its stations give no reason", |why| why).escape_debug()
                );
            }
            let step =
                commonest(reports.values().map(|report| &report.ceremony)).cloned().flatten();
            if let Some(text) = step.as_ref().filter(|_| step != shown) {
                note(format_args!("{reach}: {}", text.escape_debug()));
                shown = step;
            }
            // Stations keep an order in memory only, and may all have restarted. One that has just
            // carried it out refuses it, so the rulings no longer count.
            let epoch = self.schedule.epoch_at(now_ms());
            if std::mem::replace(&mut handed_in, epoch) != epoch {
                let _ = self.hand_in(signed).await;
            }
            sleep(POLL).await;
            self.look_again().await;
        }
        Ok(())
    }

    /// `stations` are those that held shares before the order.
    async fn tell_of_old_shares(&self, stations: &[Member]) {
        let (reach, started) = (self.roster.reach, Instant::now());
        let behind = |it: &Report| it.old_shares > 0 || it.generation < self.roster.generation;
        let mut reports = self.reports(stations).await;
        while reports.values().any(behind) && started.elapsed() < ERASURE_PATIENCE {
            sleep(ERASURE_POLL).await;
            reports = self.reports(stations).await;
        }
        let erased = |station: &&Member| reports.get(&station.name).is_some_and(|it| !behind(it));
        let doubtful: Vec<_> = stations.iter().filter(|station| !erased(station)).collect();
        if doubtful.is_empty() {
            // One that left before the order was not asked, and may hold its share still.
            return note(format_args!("{reach}: every member says that its old share is erased"));
        }
        let awaited = |station: &&Member| {
            let naming = reports.values().filter(|it| it.unconfirmed.contains(&station.name));
            naming.count() >= self.roster.quorum().one_honest()
        };
        let unconfirmed: Vec<_> = self.roster.stations.iter().filter(awaited).collect();
        if unconfirmed.is_empty() {
            note(format_args!("warning: {} may still hold an old share", names(&doubtful)));
        } else {
            note(format_args!(
                "warning: old shares are not erased, because {} did not confirm a new one. \
                 Once {reach} is signing, `basin retire` orders it.",
                names(&unconfirmed)
            ));
        }
    }

    /// By station, of those that answer.
    pub async fn reports(&self, stations: &[Member]) -> BTreeMap<String, Report> {
        let path = self.path("status");
        let ask = async |station: &Member| {
            let mut status: StatusJson = self.client.get_json(&station.http, &path).await.ok()?;
            let report = serde_json::from_value(status.documents.remove(Report::NAME)?).ok()?;
            Some((station.name.clone(), report))
        };
        join_all(stations.iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn look_again(&mut self) {
        let servers: Vec<_> = self.roster.stations.iter().map(|it| it.http.as_str()).collect();
        let newest = newest_roster(&self.client, self.roster.reach, &self.key, &servers).await;
        if let Some(roster) = newest.filter(|it| it.generation > self.roster.generation) {
            self.roster = roster;
        }
    }

    fn path(&self, leaf: &str) -> String {
        format!("/v1/reaches/{}/{leaf}", self.roster.reach)
    }
}

fn commonest<T: Ord>(items: impl Iterator<Item = T>) -> Option<T> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_insert(0) += 1);
    counts.into_iter().max_by_key(|(_, count)| *count).map(|(item, _)| item)
}

fn names(members: &[&Member]) -> String {
    members.iter().map(|member| member.name.as_str()).collect::<Vec<_>>().join(", ")
}
