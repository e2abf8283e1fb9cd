//! Whether a member is at work at the address that a roster gives it, or is about to.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use basin_cluster::Address;
use basin_node::call_witness;
use basin_protocol::Identity;
use basin_reading::{Member, NodeKey};
use basin_relay::wire::StatusJson;
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Courier, Hearsay, POLL, QUIET};
use crate::system::note;
use crate::versions::Spoken;

impl Courier {
    /// R1: a witness that is seated and does no work counts against the quorum, and two can stop the
    /// reach for good. So this returns only once the witness has signed a report under this charter,
    /// and has taken a call where its peers will make theirs.
    ///
    /// C5: it votes from a period after that, which is later than its process starts.
    pub async fn await_start(
        &self,
        witness: &Member,
        authority: &Arc<Identity>,
        is_running: impl Fn() -> Result<()>,
    ) -> Result<()> {
        let silent_at = async || {
            let place = if self.report_of(witness).await.is_some() {
                let (reach, callee, caller) = (self.reach, witness.clone(), Arc::clone(authority));
                match spawn_blocking(move || call_witness(&callee, reach, caller)).await? {
                    Ok(()) => return Ok(None),
                    Err(error) => format!("{} over UDP ({error})", witness.peer),
                }
            } else {
                witness.http.clone()
            };
            is_running().map(|()| Some(place))
        };
        let advice = "Start it, or open its port, and run the same command again";
        let Err(error) = self.await_answer(&witness.name, advice, silent_at).await else {
            return Ok(());
        };
        bail!("{error:#}{}", self.other_versions(&[Arc::new(witness.clone())]).await)
    }

    /// R1: there need be no way in to a station, but it calls the witnesses as soon as it runs.
    /// This returns once so many have its call that one is honest.
    pub async fn await_call(&self, station: &Member) -> Result<()> {
        let (roster, name) = (self.register.newest(), &station.name);
        let has_called = async |_: &Hearsay| {
            let reports = join_all(roster.witnesses.iter().map(|it| self.report_of(it))).await;
            let called = reports.iter().flatten().filter(|(it, _)| may_have_call(it, station.key));
            Ok((called.count() >= roster.witness_quorum().one_honest()).then_some(()))
        };
        let what = format!(
            "{name} to call the witnesses (start it, or seat it unheard with --without {name})"
        );
        self.wait_for(roster.generation, &what, has_called).await
    }

    /// A sentence to add, if some of these seem silent because they are of another release.
    pub(super) async fn other_versions(&self, witnesses: &[Arc<Member>]) -> String {
        let mismatch = Spoken::ask(self.reach, witnesses).await.mismatch();
        mismatch.map(|it| format!(". {it}")).unwrap_or_default()
    }

    /// Refuses a reach of another release: what this program started in it could talk to nobody.
    /// The answers are not signed, so it takes more of them than may be lies.
    pub async fn check_versions(&self) -> Result<()> {
        let roster = self.register.newest();
        let spoken = Spoken::ask(self.reach, &roster.witnesses).await;
        match spoken.mismatch() {
            Some(why) if spoken.strangers() >= roster.witness_quorum().one_honest() => {
                bail!("{} runs another release, so nothing is signed. {why}", self.reach)
            }
            _ => Ok(()),
        }
    }

    /// Whether it is this very member that answers over HTTP at an address. A station signs no
    /// report, so it is known by a port that some roster has given it.
    pub async fn is_at(&self, name: &str, address: &Address) -> bool {
        let Some(member) = self.register.member(name) else { return false };
        let there = Member { http: address.to_string(), ..member.clone() };
        if self.register.newest().station_seat(&member.key).is_none() {
            return self.report_of(&there).await.is_some();
        }
        let port = format!(":{}", address.port);
        let is_its = |it: &Arc<Member>| it.key == member.key && it.http.ends_with(&port);
        let rosters = self.register.rosters();
        let has_had_port = (0..=rosters.newest().generation)
            .filter_map(|generation| rosters.get(generation))
            .any(|roster| roster.stations.iter().any(is_its));
        has_had_port && self.get::<StatusJson>(&there, "status").await.is_some()
    }

    /// A witness is out while it moves. Returns once the others are a quorum, each at the address
    /// that the newest roster gives it, unless the reach has too few for that ever to be so.
    pub async fn await_quorum_without(&self, name: &str) -> Result<()> {
        let roster = self.register.newest();
        let needed = roster.witness_quorum().settling();
        let others = Vec::from_iter(roster.witnesses.iter().filter(|it| it.name != name));
        if others.len() < needed {
            return Ok(());
        }
        let is_spare = async |_: &Hearsay| {
            let reports = join_all(others.iter().map(|it| self.report_of(it))).await;
            Ok((reports.iter().flatten().count() >= needed).then_some(()))
        };
        let what = format!(
            "{needed} witnesses besides {name} to answer where the roster has them, since it is \
             out while it moves (bring back, or swap, the one that does not)"
        );
        self.wait_for(roster.generation, &what, is_spare).await
    }

    async fn await_answer(
        &self,
        name: &str,
        advice: &str,
        silent_at: impl AsyncFn() -> Result<Option<String>>,
    ) -> Result<()> {
        let (reach, began, mut is_explained) = (self.reach, Instant::now(), false);
        while let Some(place) = silent_at().await? {
            ensure!(
                !self.is_out_of_time(),
                "{reach}: {name} does not answer for this reach at {place}. {advice}"
            );
            if !is_explained && began.elapsed() > QUIET {
                note(format_args!("{reach}: waiting for {name} to answer at {place}"));
                is_explained = true;
            }
            sleep(POLL / 10).await;
        }
        Ok(())
    }
}

/// A witness of an earlier release does not list its callers, and holds up no swap.
fn may_have_call(witness: &StatusJson, station: NodeKey) -> bool {
    let callers = witness.documents.get("callers").and_then(|it| it.as_array());
    callers.is_none_or(|keys| keys.contains(&station.to_string().into()))
}
