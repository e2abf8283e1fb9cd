//! Whether a member is at work at the address that a roster gives it, or is about to.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::Address;
use basin_node::call_witness;
use basin_protocol::Identity;
use basin_reading::{Member, NodeKey, Roster, WitnessQuorum};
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
            let called =
                reports.iter().flatten().filter(|(it, _)| may_list(it, "callers", station.key));
            Ok((called.count() >= roster.witness_quorum().one_honest()).then_some(()))
        };
        let what = format!(
            "{name} to call the witnesses (start it, or seat it unheard with --without {name})"
        );
        self.wait_for(roster.generation, &what, has_called).await
    }

    /// R1: a witness more makes the quorum larger. Returns once the newcomer has called enough of
    /// the others to be part of one, or they can do without it and so remove it again.
    pub async fn await_quorum_with(&self, newcomer: &Member) -> Result<()> {
        let (roster, name) = (self.register.newest(), &newcomer.name);
        let needed = WitnessQuorum::of(roster.witnesses.len() + 1).settling();
        let is_safe = async || {
            let own = self.report_of(newcomer).await;
            own.is_some_and(|(it, _)| links_to(&roster.witnesses, &it) + 1 >= needed)
                || self.witnesses_at_work().await.len() >= needed
        };
        if is_safe().await {
            return Ok(());
        }
        let what = format!(
            "{name} to reach the other witnesses, who have no quorum without it (open the way to \
             {} over UDP, or seat it unheard with --without {name})",
            newcomer.peer
        );
        self.wait_for(roster.generation, &what, async |_| Ok(is_safe().await.then_some(()))).await
    }

    /// R1: that this machine reaches a witness does not show that its peers do, and they do not
    /// call it before a roster names it. This returns once they have.
    pub async fn await_links(&self, name: &str) -> Result<()> {
        self.await_links_or_cure(name, None).await.map(drop)
    }

    /// Likewise, or once the reach has stopped and would sign again without `leaver`. It returns
    /// whether the witness is at work.
    pub async fn await_links_or_cure(&self, name: &str, leaver: Option<NodeKey>) -> Result<bool> {
        let roster = self.register.newest();
        let witness = self.register.member(name).context("it is not in the roster")?;
        let has_links = async |stations| {
            self.report_of(witness).await.is_some_and(|(it, _)| is_linked(&roster, &it, stations))
        };
        // As a rule nobody else need be asked, and so nobody can hold this up.
        if has_links(roster.stations.len()).await {
            return Ok(true);
        }
        let stoppage = RefCell::new(None);
        let look = async |_: &Hearsay| {
            let working = at_work_with(&roster, &self.statuses().await, witness.key);
            if working.contains(&witness.key) {
                return Ok(Some(true));
            }
            let has_stopped = self.proofs.borrow().is_missing_epochs_under(&roster);
            let why = why_stopped(&roster, &working, witness).filter(|_| has_stopped);
            if let (None, Some(why)) = (stoppage.replace(why.clone()), why) {
                note(format_args!("warning: {why}"));
            }
            let has_cure = leaver.is_some_and(|it| is_cured_without(&roster, &working, it));
            Ok((has_stopped && has_cure).then_some(false))
        };
        let what = format!(
            "{name} to be connected to the other members (let them reach {} over UDP, or move it)",
            witness.peer
        );
        let outcome = self.wait_for(roster.generation, &what, look).await;
        match (outcome, stoppage.into_inner()) {
            (Err(error), Some(why)) => bail!(
                "{error:#}. {why}, or take one that is not connected out with `order remove-witness`"
            ),
            (outcome, _) => outcome,
        }
    }

    /// Whether this witness answers here, and is not at work.
    pub async fn is_cut_off(&self, witness: &Member) -> bool {
        let roster = self.register.newest();
        // As a rule nobody else need be asked, and so nobody can hold this up.
        let own = self.report_of(witness).await;
        !own.is_some_and(|(it, _)| is_linked(&roster, &it, roster.stations.len()))
            && is_cut_off(&roster, &self.statuses().await, witness.key)
    }

    /// Those of the newest roster that answer where it has them, and that their peers reach.
    async fn witnesses_at_work(&self) -> Vec<NodeKey> {
        at_work(&self.register.newest(), &self.statuses().await)
    }

    async fn statuses(&self) -> Vec<(NodeKey, StatusJson)> {
        let roster = self.register.newest();
        let ask = async |it: &Arc<Member>| Some((it.key, self.report_of(it).await?.0));
        join_all(roster.witnesses.iter().map(ask)).await.into_iter().flatten().collect()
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

    /// A witness is out while it moves. Returns once the others that are at work are a quorum,
    /// unless the reach has too few for that ever to be so.
    pub async fn await_quorum_without(&self, name: &str) -> Result<()> {
        let roster = self.register.newest();
        let needed = roster.witness_quorum().settling();
        if roster.witnesses.len() <= needed {
            return Ok(());
        }
        let mover = self.register.key_of(name)?;
        let can_go =
            async |_: &Hearsay| Ok(is_spare(&roster, &self.statuses().await, mover).then_some(()));
        let what = format!(
            "{needed} witnesses besides {name} to answer where the roster has them, and to be \
             connected, since it is out while it moves (bring back, or swap, the one that is not)"
        );
        self.wait_for(roster.generation, &what, can_go).await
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

/// A witness of an earlier release has no such lists, and holds up no change.
fn may_list(witness: &StatusJson, list: &str, key: NodeKey) -> bool {
    let keys = witness.documents.get(list).and_then(|it| it.as_array());
    keys.is_none_or(|keys| keys.contains(&key.to_string().into()))
}

fn links_to(members: &[Arc<Member>], witness: &StatusJson) -> usize {
    members.iter().filter(|it| may_list(witness, "peers", it.key)).count()
}

/// Whether it makes a quorum with the witnesses that it is connected to, and lacks no more of so
/// many stations than may lie. Liars can shun it, but that cannot make it seem cut off.
fn is_linked(roster: &Roster, witness: &StatusJson, stations: usize) -> bool {
    links_to(&roster.witnesses, witness) + 1 >= roster.witness_quorum().settling()
        && links_to(&roster.stations, witness) + roster.quorum().max_faulty() >= stations
}

/// The link to one that has died lasts for a while, so they must also have reported.
fn stations_of(roster: &Roster, witness: &StatusJson) -> usize {
    links_to(&roster.stations, witness).min(witness.stations_heard)
}

/// Each is held to as many stations as an honest witness has.
///
/// Stations that are out leave less room for liars. So while a quorum is hearing enough to sign, and
/// waiting costs nothing, each must have as many as are honest at the least.
fn at_work(roster: &Roster, answers: &[(NodeKey, StatusJson)]) -> Vec<NodeKey> {
    let mut counts = Vec::from_iter(answers.iter().map(|(_, it)| stations_of(roster, it)));
    counts.sort_unstable();
    let honest = counts.iter().rev().nth(roster.witness_quorum().one_honest() - 1);
    let (all, enough) = (roster.stations.len(), roster.quorum().honest_alone());
    let serving = answers
        .iter()
        .filter(|(_, it)| stations_of(roster, it) >= enough && is_linked(roster, it, all));
    let can_sign = serving.count() >= roster.witness_quorum().settling();
    let stations = if can_sign { all } else { honest.copied().unwrap_or(0) };
    answers.iter().filter(|(_, it)| is_linked(roster, it, stations)).map(|it| it.0).collect()
}

/// Likewise, but a good witness may be removed on the word that `awaited` is at work. So that one needs
/// enough stations to sign, whoever else is silent, unless a quorum say that so many are not up.
fn at_work_with(
    roster: &Roster,
    answers: &[(NodeKey, StatusJson)],
    awaited: NodeKey,
) -> Vec<NodeKey> {
    let (all, enough) = (roster.stations.len(), roster.quorum().honest_alone());
    let hearing_few = answers.iter().filter(|(_, it)| stations_of(roster, it) < enough);
    let few_are_up = hearing_few.count() >= roster.witness_quorum().settling();
    let has_enough = answers.iter().any(|(key, it)| *key == awaited && is_linked(roster, it, all));
    let mut working = at_work(roster, answers);
    working.retain(|key| *key != awaited || has_enough || few_are_up);
    working
}

fn is_cut_off(roster: &Roster, answers: &[(NodeKey, StatusJson)], witness: NodeKey) -> bool {
    answers.iter().any(|it| it.0 == witness) && !at_work(roster, answers).contains(&witness)
}

/// `None` if those at work are a quorum.
fn why_stopped(roster: &Roster, working: &[NodeKey], awaited: &Member) -> Option<String> {
    let (reach, needed) = (roster.reach, roster.witness_quorum().settling());
    let idle = roster.witnesses.iter().filter(|it| !working.contains(&it.key));
    (working.len() < needed).then(|| {
        format!(
            "{reach} has stopped signing: it needs {needed} witnesses, and the stations do not reach \
             {}. Open {} to them over UDP",
            Vec::from_iter(idle.map(|it| it.name.as_str())).join(", "),
            awaited.peer
        )
    })
}

/// Whether those at work are too few, and would be enough if this one, which is not, were removed.
fn is_cured_without(roster: &Roster, working: &[NodeKey], leaver: NodeKey) -> bool {
    let needed_then = WitnessQuorum::of(roster.witnesses.len() - 1).settling();
    let needed_now = roster.witness_quorum().settling();
    !working.contains(&leaver) && (needed_then..needed_now).contains(&working.len())
}

/// Whether the others are a quorum without it. If it is cut off itself, the stations lose nothing by
/// its move, which may be the cure. Then the others need only each other, to take the next roster.
fn is_spare(roster: &Roster, answers: &[(NodeKey, StatusJson)], mover: NodeKey) -> bool {
    let working = at_work(roster, answers);
    let is_cut_off = is_cut_off(roster, answers, mover);
    let others = answers.iter().filter(|(key, it)| {
        *key != mover && (working.contains(key) || is_cut_off && is_linked(roster, it, 0))
    });
    others.count() >= roster.witness_quorum().settling()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::authority::fixture::{charter, identity};

    /// Witness 11 says the first, 12 the second, and so on: its peers, and how many have reported.
    fn answers(claims: &[(&[u8], usize)]) -> Vec<(NodeKey, StatusJson)> {
        let answer = |((peers, heard), number): (&(&[u8], usize), u8)| {
            let peers = Vec::from_iter(peers.iter().map(|it| identity(*it).key().to_string()));
            let status = json!({
                "reach": "r01", "caught_up": false, "stations_heard": heard, "stations": 5,
                "recent_epochs": 0, "recent_missed": 0, "recent_unknown": 0, "warnings": [],
                "documents": {"peers": peers},
            });
            (identity(number).key(), serde_json::from_value(status).unwrap())
        };
        claims.iter().zip(11..).map(answer).collect()
    }

    fn working(claims: &[(&[u8], usize)]) -> Vec<u8> {
        let keys = at_work(&charter(), &answers(claims));
        (11..15).filter(|it| keys.contains(&identity(*it).key())).collect()
    }

    #[test]
    fn r1_a_witness_is_not_at_work_without_the_other_witnesses_or_without_the_stations() {
        let (second, third) = (&[1, 2, 3, 4, 5, 11, 13, 14], &[1, 2, 3, 4, 5, 11, 12, 14]);
        for first in [&[1, 2, 3, 4, 5, 12][..], &[1, 2, 12, 13, 14]] {
            assert_eq!(working(&[(first, 5), (second, 5), (third, 5)]), [12, 13]);
        }
    }

    /// Two stations of five reach witness 11, and the gauge of one other is dead.
    #[test]
    fn r1_a_station_that_is_out_does_not_excuse_a_witness_that_too_few_reach() {
        let other = (&[1, 2, 3, 4, 5, 11, 12, 13, 14][..], 4);
        let (few, enough) = ((&[1, 2, 12, 13, 14][..], 2), (&[1, 2, 3, 12, 13][..], 0));
        assert_eq!(working(&[few, other, other, other]), [12, 13, 14]);
        assert_eq!(working(&[enough, other, other, other]), [11, 12, 13, 14]);
    }

    /// The same, but witness 14 does not answer. Then three stations die.
    #[test]
    fn r1_a_silent_witness_does_not_excuse_a_newcomer_that_too_few_reach() {
        let counts = |newcomer: &[u8], heard| {
            let other = (&[1, 2, 3, 4, 5, 11, 12, 13][..], heard);
            let (answers, key) = (answers(&[(newcomer, 2), other, other]), identity(11).key());
            at_work_with(&charter(), &answers, key).contains(&key)
        };
        assert!(!counts(&[1, 2, 12, 13], 4));
        assert!(counts(&[1, 2, 3, 12, 13], 4));
        assert!(counts(&[1, 2, 12, 13], 2));
    }

    #[test]
    fn r1_of_two_witnesses_that_no_station_reaches_one_may_move_and_no_other() {
        let sound = (&[1, 2, 3, 4, 5, 11, 12, 13, 14][..], 5);
        let may_move = |second: &[u8], mover| {
            let answers = answers(&[(&[12, 13, 14], 0), (second, 0), sound, sound]);
            is_spare(&charter(), &answers, identity(mover).key())
        };
        assert!(may_move(&[11, 13, 14], 11));
        assert!(!may_move(&[11, 13, 14], 13));
        assert!(!may_move(&[], 11), "two could take no roster to undo it");
    }

    #[test]
    fn r1_a_leaver_goes_early_only_if_it_does_no_work_and_that_makes_a_quorum() {
        let is_cured = |working: &[u8], leaver| {
            let working = Vec::from_iter(working.iter().map(|it| identity(*it).key()));
            is_cured_without(&charter(), &working, identity(leaver).key())
        };
        assert!(is_cured(&[12, 13], 11));
        assert!(!is_cured(&[12, 13], 12));
        assert!(!is_cured(&[12], 11));
        assert!(!is_cured(&[12, 13, 14], 11), "they are a quorum as it is");
    }

    /// Stations 4 and 5 and witness 14 lie, and shun witness 11. Then 2 and 3 die.
    #[test]
    fn r1_neither_liars_nor_stations_that_are_out_make_a_witness_seem_cut_off() {
        let (second, third) = (&[1, 2, 3, 4, 5, 11, 13, 14], &[1, 2, 3, 4, 5, 11, 12, 14]);
        let liar = (&[1, 2, 3, 4, 5][..], 99);
        for (first, heard) in [(&[1, 2, 3, 12, 13][..], 5), (&[1, 12, 13], 3)] {
            assert_eq!(working(&[(first, 0), (second, heard), (third, heard), liar]), [11, 12, 13]);
        }
    }
}
