//! Keeps a closed reach's history from leaving with its witnesses.
//!
//! A closed reach takes no order, so it seats no newcomer and cannot hold up a removal as an open one
//! does (R4). The desk therefore asks whether a relay has copied what the leavers hold.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use basin_api::client::Client;
use basin_api::wire::{EDITION_HEADER, ReceiptJson};
use basin_reading::{Epoch, Member, NodeKey, Nonce, Roster};
use basin_relay::receipts::Question;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::changes::leavers;
use super::draft::Draft;
use super::register::Register;
use crate::shared::relays::Relay;
use crate::shared::source::REQUEST_TIMEOUT;

/// A relay looks for reports to copy every five seconds.
const COPYING_PATIENCE: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// Refuses drafts that remove a witness which may have the only copy of something of a closed reach.
pub async fn check_leavers(dir: &Path, all: &[Register], drafts: &[Draft]) -> Result<()> {
    let asked = drafts.iter().flat_map(|it| it.fresh.iter().map(|at| &it.list.steps[*at]));
    let asked = asked.filter(|it| !it.conditions.despite_lacking_history);
    let leaving = BTreeSet::from_iter(asked.flat_map(|it| leavers(&it.change)));
    let client = Client::new(REQUEST_TIMEOUT);
    for roster in all.iter().map(Register::newest).filter(|it| !it.is_open()) {
        for leaver in roster.witnesses.iter().filter(|it| leaving.contains(&it.key)) {
            let (relays, reach, name) = (Relay::all(dir)?, roster.reach, &leaver.name);
            let closed = Closed { roster: &roster, client: &client, relays: &relays };
            ensure!(
                closed.can_spare(leaver, &leaving).await,
                "nothing is signed: {reach} has closed, so no new witness takes over its readings and \
                 reports, and no relay has yet copied all that {name} holds of them. Start a relay of \
                 this release that serves {reach}, and try again. A desk asks the relays that `basin \
                 enrol --relays` has named. To go on without one, order `add-witness`, and \
                 `remove-witness` with the value `despite-lacking-history`, and keep the data of {name}"
            );
        }
    }
    Ok(())
}

struct Closed<'a> {
    roster: &'a Roster,
    client: &'a Client,
    relays: &'a [Relay],
}

impl Closed<'_> {
    fn path(&self, leaf: &str) -> String {
        format!("/v1/reaches/{}/{leaf}", self.roster.reach)
    }

    async fn can_spare(&self, leaver: &Member, leaving: &BTreeSet<NodeKey>) -> bool {
        let Ok(held) = self.client.get(&leaver.http, &self.path("reports/held")).await else {
            // Nobody can copy from a dead witness, and the open reaches need it replaced.
            return self.is_served_without(leaving).await;
        };
        let edition =
            held.headers.get(EDITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        held.status == 404
            || held.json::<Vec<Epoch>>().is_ok_and(|files| files.is_empty())
            || self.await_a_receipt(leaver, edition).await
    }

    async fn is_served_without(&self, leaving: &BTreeSet<NodeKey>) -> bool {
        let others = self.roster.witnesses.iter().filter(|it| !leaving.contains(&it.key));
        let servers = others.map(|it| &it.http).chain(self.relays.iter().map(|it| &it.address));
        let path = self.path("latest");
        let answers = join_all(servers.map(|it| self.client.get(it, &path))).await;
        answers.into_iter().flatten().any(|it| it.status == 200)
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
