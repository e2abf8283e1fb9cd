//! A live stream of outcomes, each signature checked and each reach in epoch order.
//!
//! One server is followed at a time, and left for the next when it fails, falls silent or sends
//! what no honest server would. A `missed` or `unknown` carries no signature. If another relay or a
//! witness has the reading, the server is left too. Otherwise it is passed on as that server's word.
//! Old readings are genuine too, so a server is also left if it lags behind one of those.
//! No epoch is written off before it has begun: by the clock, by what a reading proves, or by the
//! witnesses' word, since a reach that signs nothing gives no other sign of the time.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};
use std::{fmt, slice};

use anyhow::{Context, Result, ensure};
use basin_api::client::{Client, Events};
use basin_api::wire::{OutcomeJson, Verdict};
use basin_cluster::Role;
use basin_reading::{Epoch, GroupKey};
use basin_relay::export::{has_ended_unsigned, verdicts};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::shared::show;
use crate::shared::source::{REQUEST_TIMEOUT, Reach, Server};
use crate::shared::system::{note, now_ms};

const QUEUED_ARRIVALS: usize = 256;
const RETRY: Duration = Duration::from_millis(250);
/// An honest server has sent an epoch before the one so much later begins.
const LAG_EPOCHS: u64 = 3;

pub struct Arrival {
    pub outcome: OutcomeJson,
    server: String,
    /// From the tick until it had been checked.
    latency_ms: u64,
}

impl fmt::Display for Arrival {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let OutcomeJson { reach, epoch, time_ms, verdict, undecided, datum, .. } = self.outcome;
        write!(f, "{}  {reach}  epoch {epoch}  ", show::time(time_ms))?;
        match verdict {
            Verdict::Signed { level_mm, .. } => {
                let (level, latency) = (show::level(level_mm), show::duration(self.latency_ms));
                write!(f, "{level:>8}{}  signed, verified after {latency}", show::above(datum))
            }
            Verdict::Missed => write!(f, "missed, says {}", self.server),
            Verdict::Unknown if undecided => write!(f, "undecided, says {}", self.server),
            Verdict::Unknown => write!(f, "unknown to {}", self.server),
        }
    }
}

/// Follows the reaches until the receiver is dropped.
pub fn follow(reaches: Vec<Reach>) -> mpsc::Receiver<Arrival> {
    let (arrivals, receiver) = mpsc::channel(QUEUED_ARRIVALS);
    let client = Client::new(REQUEST_TIMEOUT);
    for reach in reaches {
        let follower = Follower {
            reach,
            client: client.clone(),
            arrivals: arrivals.clone(),
            last: None,
            proof: None,
        };
        tokio::spawn(follower.run());
    }
    receiver
}

/// Events of other kinds gain the server no time.
async fn next_outcome(events: &mut Events, patience: Duration) -> Result<OutcomeJson> {
    let began = Instant::now();
    loop {
        let left = patience.checked_sub(began.elapsed()).context("it sends no outcome")?;
        let event = events.next(left).await?;
        if event.kind.is_empty() {
            return Ok(event.json()?);
        }
    }
}

struct Follower {
    reach: Reach,
    client: Client,
    arrivals: mpsc::Sender<Arrival>,
    last: Option<Epoch>,
    /// When the last reading was measured, and when it came.
    proof: Option<(u64, Instant)>,
}

impl Follower {
    async fn run(mut self) {
        let key = self.wait_for_key().await;
        let servers = self.reach.servers_to_come();
        // One complaint for each outage, however many servers are tried during it.
        let mut complained_at = None;
        for server in servers.iter().cycle() {
            let Err(error) = self.listen(server, &key).await;
            if self.arrivals.is_closed() {
                return;
            }
            if complained_at.replace(self.last) != Some(self.last) {
                let (reach, error) = (self.reach.id, show::hearsay(format_args!("{error:#}")));
                note(format_args!("warning: {reach}: leaving {}: {error}", server.name));
            }
            sleep(RETRY).await;
        }
    }

    async fn wait_for_key(&self) -> GroupKey {
        loop {
            match self.reach.key() {
                Some(key) => return key,
                None => sleep(RETRY).await,
            }
        }
    }

    async fn listen(&mut self, server: &Server, key: &GroupKey) -> Result<Infallible> {
        let path = self.reach.path("stream");
        let mut events = self.client.stream(&server.address, &path, self.last).await?;
        // This machine's clock may have been ahead, and have let the server write the future off.
        // That is asked only once a server answers, so that an outage does not lose the place.
        if let Some(last) = self.last
            && !self.has_begun(last, key).await
        {
            self.last = None;
            events = self.client.stream(&server.address, &path, None).await?;
        }
        // A new key's first epoch may be a few periods away.
        let periods = if self.last.is_some() { 2 } else { 5 };
        let period = Duration::from_millis(self.reach.schedule.period_ms);
        let opened = Instant::now();
        loop {
            let patience = period.saturating_mul(periods).saturating_add(REQUEST_TIMEOUT);
            let outcome = next_outcome(&mut events, patience).await?;
            self.check(&outcome, key).await?;
            // A stream that resumes needs a moment to catch up.
            if self.last.is_none() || opened.elapsed() > period {
                ensure!(!self.lags(outcome.epoch, server, key).await, "it lags behind the others");
            }
            let found = match outcome.verdict {
                Verdict::Signed { .. } => None,
                _ => self.find_denied(outcome.epoch, server, key).await,
            };
            self.last = Some(outcome.epoch);
            let latency_ms = now_ms().saturating_sub(outcome.time_ms);
            let outcome = found.unwrap_or(outcome);
            let arrival = Arrival { outcome, server: server.name.clone(), latency_ms };
            self.arrivals.send(arrival).await.ok().context("nobody is listening")?;
            ensure!(found.is_none(), "it lacks epoch {}, which is signed", outcome.epoch);
        }
    }

    /// By the clock, unless the last reading proves that to be behind.
    fn present(&self) -> Epoch {
        let carried = |(time_ms, came): (u64, Instant)| time_ms + came.elapsed().as_millis() as u64;
        self.reach.schedule.epoch_at(now_ms().max(self.proof.map_or(0, carried)))
    }

    async fn has_begun(&mut self, epoch: Epoch, key: &GroupKey) -> bool {
        if epoch <= self.present() || self.is_written_off(epoch).await {
            return true;
        }
        let later = self.find_reading("latest", epoch..=Epoch::MAX, None, key).await;
        self.proof = later.map(|it| (it.time_ms, Instant::now())).or(self.proof);
        later.is_some()
    }

    /// By most of a quorum of the witnesses, which includes an honest one. Or by the only server, until
    /// a reading has told the time. It is no proof, so it is good for this epoch alone.
    async fn is_written_off(&self, epoch: Epoch) -> bool {
        let roster = self.reach.rosters.as_ref().map(|it| it.newest());
        let (servers, out_of) = match roster {
            Some(roster) => (
                Vec::from_iter(roster.witnesses.iter().map(|it| &it.http)),
                roster.witness_quorum().settling(),
            ),
            None if self.proof.is_some() => return false,
            None => (Vec::from_iter(self.reach.servers.iter().map(|it| &it.address)), 1),
        };
        // One at a time as they come, so that a dead one cannot make the feed fall behind.
        let ask = |server| verdicts(&self.client, self.reach.id, slice::from_ref(server), epoch);
        let mut answers = FuturesUnordered::from_iter(servers.into_iter().map(ask));
        let mut said = Vec::new();
        while let Some(verdict) = answers.next().await {
            said.extend(verdict);
            if has_ended_unsigned(&said, out_of, roster.is_some()) {
                return true;
            }
        }
        false
    }

    /// This machine's clock may be ahead, so it takes a newer reading to be sure.
    async fn lags(&self, epoch: Epoch, server: &Server, key: &GroupKey) -> bool {
        let much_newer = epoch.saturating_add(LAG_EPOCHS)..=Epoch::MAX;
        much_newer.contains(&self.reach.schedule.epoch_at(now_ms()))
            && self.find_reading("latest", much_newer, Some(server), key).await.is_some()
    }

    /// The reading of an epoch that this server has written off. A liar may do that before it is
    /// signed, so the others are asked until its deadline.
    async fn find_denied(&self, epoch: Epoch, by: &Server, key: &GroupKey) -> Option<OutcomeJson> {
        let leaf = format!("epochs/{epoch}");
        loop {
            let found = self.find_reading(&leaf, epoch..=epoch, Some(by), key).await;
            if found.is_some() || self.present() != epoch {
                return found;
            }
            sleep(RETRY).await;
        }
    }

    /// Asks the others for less than a period, so that a dead one cannot make the feed fall behind.
    async fn find_reading(
        &self,
        leaf: &str,
        epochs: RangeInclusive<Epoch>,
        but: Option<&Server>,
        key: &GroupKey,
    ) -> Option<OutcomeJson> {
        let path = self.reach.path(leaf);
        let ask = async |server: &Server| {
            let outcome: OutcomeJson = self.client.get_json(&server.address, &path).await.ok()?;
            let is_genuine = outcome.signed_reading()?.verify(key).is_ok();
            (is_genuine && outcome.reach == self.reach.id && epochs.contains(&outcome.epoch))
                .then_some(outcome)
        };
        let mut answers = FuturesUnordered::new();
        for server in &self.reach.servers {
            if but.is_none_or(|it| it.name != server.name) && !server.is(Role::Station) {
                answers.push(ask(server));
            }
        }
        let first = async {
            loop {
                if let Some(reading) = answers.next().await? {
                    return Some(reading);
                }
            }
        };
        timeout(Duration::from_millis(self.reach.schedule.period_ms / 2), first).await.ok()?
    }

    async fn check(&mut self, outcome: &OutcomeJson, key: &GroupKey) -> Result<()> {
        let (OutcomeJson { reach, epoch, time_ms, .. }, schedule) = (*outcome, self.reach.schedule);
        ensure!(reach == self.reach.id, "it sent an outcome of {reach}");
        ensure!(time_ms == schedule.tick_ms(epoch), "it sent epoch {epoch} with a wrong time");
        ensure!(
            self.last.is_none_or(|last| last.checked_add(1) == Some(epoch)),
            "it sent epoch {epoch} out of order"
        );
        match outcome.signed_reading() {
            Some(signed) => {
                signed.verify(key).with_context(|| format!("epoch {epoch} is FORGED"))?;
                self.proof = Some((time_ms, Instant::now()));
            }
            None => ensure!(
                self.has_begun(epoch, key).await,
                "it wrote off epoch {epoch}, which has not begun by the clock here"
            ),
        }
        Ok(())
    }
}
