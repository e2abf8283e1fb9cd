//! Keeps a closed reach's history from leaving with its witnesses.
//!
//! A closed reach takes no order, so it seats no newcomer and cannot hold up a removal as an open one
//! does (R4). The desk therefore asks whether a relay has copied what the leavers hold.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use basin_api::client::{Answer, Client, ClientError};
use basin_api::wire::{EDITION_HEADER, OutcomeJson, ReceiptJson};
use basin_protocol::orders::Step;
use basin_protocol::roster::KnownRoster;
use basin_reading::warning::Code;
use basin_reading::{Epoch, Member, NodeKey, Nonce};
use basin_relay::receipts::Question;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::changes::leavers;
use super::register::Register;
use crate::shared::relays::Relay;
use crate::shared::source::{REQUEST_TIMEOUT, follow_rosters};

/// A relay looks for reports to copy every five seconds.
const COPYING_PATIENCE: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_millis(250);
const CHECKS_AT_ONCE: usize = 32;
pub const WAIVING_ORDERS: &str =
    "order `add-witness`, and `remove-witness` with the value `despite-lacking-history`";

/// The witnesses that these steps remove, unless the operator has waived the history.
pub fn leavers_in<'a>(register: &Register, steps: impl Iterator<Item = &'a Step>) -> Vec<Member> {
    let steps = steps.filter(|it| !it.conditions.despite_lacking_history);
    let keys = BTreeSet::from_iter(steps.flat_map(|it| leavers(&it.change)));
    let roster = register.newest();
    roster
        .witnesses
        .iter()
        .filter(|it| keys.contains(&it.key))
        .map(|it| Member::clone(it))
        .collect()
}

/// Refuses to remove a witness that may have the only copy of something of a closed reach. The leavers
/// come from open reaches, since a closed one misses every move. `way_out` ends the refusal.
pub async fn check_leavers(
    dir: &Path,
    all: &[Register],
    leaving: &[Member],
    way_out: &str,
) -> Result<()> {
    let leaving = BTreeMap::from_iter(leaving.iter().map(|it| (it.key, it)));
    let client = Client::new(REQUEST_TIMEOUT);
    let closed = Vec::from_iter(all.iter().map(Register::newest).filter(|it| !it.is_open()));
    let check = async |roster: &KnownRoster, leaver: &Member| {
        let (relays, reach, name) = (Relay::all(dir)?, roster.reach, &leaver.name);
        let closed = Closed { roster, all, client: &client, relays: &relays };
        ensure!(
            closed.can_spare(leaver, &leaving).await,
            "{reach} has closed, so no new witness takes over its readings and reports, and no \
             relay has yet copied all that {name} holds of them. Start a relay of this release \
             that serves {reach}, put that charter back at {name} if it is set aside, and try \
             again. A desk asks the relays that `basin enrol --relays` has named. To go on \
             without one, {way_out}, and keep the data of {name}"
        );
        Ok(())
    };
    let pairs = closed.iter().flat_map(|roster| {
        roster.witnesses.iter().filter_map(|it| leaving.get(&it.key)).map(move |it| (roster, it))
    });
    // A lost witness takes seconds to time out, and a recovery waits for this.
    let checks = stream::iter(pairs).map(|(roster, leaver)| check(roster, leaver));
    checks.buffered(CHECKS_AT_ONCE).try_collect().await
}

/// The same for orders that were signed offline. `kept` may be out of date, and is all that `dir` holds.
pub async fn check_before_sending(
    dir: Option<&Path>,
    kept: &[Register],
    leaving: &[Member],
    way_out: &str,
) -> Result<()> {
    let Some(dir) = dir.filter(|it| it.is_dir()) else {
        return check_serve_no_closed_reach(leaving, way_out).await;
    };
    let is_concerned = |it: &&Register| {
        leaving.iter().any(|leaver| it.newest().witness_seat(&leaver.key).is_some())
    };
    let client = Client::new(REQUEST_TIMEOUT);
    let catch_up =
        async |it: &Register| follow_rosters(&client, it.rosters().clone(), &[]).await.into();
    let concerned = join_all(kept.iter().filter(is_concerned).map(catch_up)).await;
    check_leavers(dir, &concerned, leaving, way_out).await
}

/// Without the desk's directory, only the leavers can tell of other reaches.
async fn check_serve_no_closed_reach(leaving: &[Member], way_out: &str) -> Result<()> {
    let client = Client::new(REQUEST_TIMEOUT);
    for (http, name) in BTreeSet::from_iter(leaving.iter().map(|it| (&it.http, &it.name))) {
        ensure!(
            closed_reaches_at(&client, http).await.is_empty(),
            "{name} serves a closed reach, and may have the only copy of its history. Give the \
             desk's directory with --dir, so that the relays can be asked. Or {way_out}, and keep \
             the data of {name}"
        );
    }
    Ok(())
}

async fn closed_reaches_at(client: &Client, server: &str) -> Vec<String> {
    #[derive(serde::Deserialize)]
    struct Listed {
        reach: String,
        closed_from: Option<Epoch>,
    }
    let served: Vec<Listed> = client.get_json(server, "/v1/reaches").await.unwrap_or_default();
    served.into_iter().filter(|it| it.closed_from.is_some()).map(|it| it.reach).collect()
}

struct Closed<'a> {
    roster: &'a KnownRoster,
    all: &'a [Register],
    client: &'a Client,
    relays: &'a [Relay],
}

impl Closed<'_> {
    fn path(&self, leaf: &str) -> String {
        format!("/v1/reaches/{}/{leaf}", self.roster.reach)
    }

    async fn can_spare(&self, leaver: &Member, leaving: &BTreeMap<NodeKey, &Member>) -> bool {
        let relays = self.relays.iter().map(|it| &it.address);
        let held = self.client.get(&leaver.http, &self.path("reports/held")).await;
        let shows_nothing =
            |it: &Answer| it.status == 404 || it.json::<Vec<Epoch>>().is_ok_and(|it| it.is_empty());
        let Some(held) = held.ok().filter(|it| !shows_nothing(it)) else {
            // Nobody can copy from a witness that is dead or shows no reports, and the open reaches may
            // need it replaced. Its disk may still have the readings, as when the charter is set aside.
            let listed = self.all.iter().flat_map(|it| &it.rosters().newest().witnesses);
            let staying = listed.filter(|it| {
                self.roster.witness_seat(&it.key).is_some() && !leaving.contains_key(&it.key)
            });
            return self.is_served_by(staying.map(|it| &it.http).chain(relays).collect()).await;
        };
        // A relay seeks a witness that has moved at its old address, and so can give no receipt for it.
        if self.roster.witnesses.iter().all(|it| it.http != leaver.http) {
            return self.is_served_by(relays.collect()).await;
        }
        let edition =
            held.headers.get(EDITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        self.await_a_receipt(leaver, edition).await
    }

    /// A server answers for `latest` only once it has caught up, but goes on answering when it is cut
    /// off. So it must know of the closing too, and not lack the last epoch. The reach may never have signed.
    async fn is_served_by(&self, servers: BTreeSet<&String>) -> bool {
        let serves = async |server: &String| {
            let latest = self.client.get(server, &self.path("latest")).await.map(Answer::success);
            matches!(latest, Ok(Ok(_) | Err(ClientError::Refused { code: Code::NoReading, .. })))
                && closed_reaches_at(self.client, server)
                    .await
                    .contains(&self.roster.reach.to_string())
                && self.has_the_last_epoch(server).await
        };
        join_all(servers.into_iter().map(serves)).await.contains(&true)
    }

    async fn has_the_last_epoch(&self, server: &str) -> bool {
        let last = self.roster.annex.closed_from.unwrap_or(0).saturating_sub(1);
        let answer = self.client.get(server, &self.path(&format!("epochs/{last}"))).await;
        answer.is_ok_and(|it| !is_a_gap(&it))
    }

    /// Whether a relay says in time that it has copied this witness's reports up to the closing.
    async fn await_a_receipt(&self, witness: &Member, edition: Option<u64>) -> bool {
        let (witness, nonce) = (witness.name.clone(), Nonce(rand::random()));
        let path = Question { witness, nonce, edition }.path(self.roster.reach);
        let deadline = Instant::now() + COPYING_PATIENCE;
        loop {
            let asking = self.relays.iter().map(|it| self.client.get_json(&it.address, &path));
            let receipts = join_all(asking).await.into_iter().flatten();
            match receipts.map(|it: ReceiptJson| it.copied.before_epoch).max() {
                None => return false,
                copied if copied >= self.roster.annex.closed_from => return true,
                _ if Instant::now() > deadline => return false,
                _ => sleep(ASK_EVERY).await,
            }
        }
    }
}

/// An undecided epoch is a 503 at every server. One before the reach's first is a 404.
fn is_a_gap(answer: &Answer) -> bool {
    answer.status == 503 && !answer.json::<OutcomeJson>().is_ok_and(|it| it.undecided)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_outcome_that_another_server_may_have_is_a_gap() {
        let unknown = r#""reach":"r02","epoch":7,"time_ms":35000,"status":"unknown""#;
        for (status, fields, expected) in [
            (503, unknown.to_owned(), true),
            (503, r#""error":"this server has not caught up""#.to_owned(), true),
            (503, format!(r#"{unknown},"undecided":true"#), false),
            (404, r#""error":"the epoch is before first_epoch""#.to_owned(), false),
        ] {
            let (headers, body) = (Default::default(), format!("{{{fields}}}").into());
            assert_eq!(is_a_gap(&Answer { status, headers, body }), expected, "{fields}");
        }
    }
}
