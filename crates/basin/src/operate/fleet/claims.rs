//! The restarts that the witnesses have been told of, by which those who ask at once hear of each other.
//!
//! Anybody can make such a claim, and a lying witness can make one up.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use basin_api::client::Client;
use basin_node::RESTARTS_PATH;
use basin_protocol::roster::Rosters;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::view::ReachView;
use crate::shared::source::REQUEST_TIMEOUT;
use crate::shared::system::now_ms;

pub(super) struct Claims {
    client: Client,
    /// By name and address.
    witnesses: BTreeSet<(String, String)>,
    /// Among so many of them, one is honest.
    one_honest: usize,
}

/// Those that may be away.
pub(super) struct Heard {
    /// The witnesses that did not answer, and so may have just stopped.
    pub silent: Vec<String>,
    /// Those, and whom any witness lists.
    pub from_any: Vec<String>,
    /// Those, and whom too many witnesses list for all to be lying.
    pub borne_out: Vec<String>,
}

impl Claims {
    /// At the witnesses in force that `counts` accepts by name.
    fn at(reaches: &[Rosters], counts: impl Fn(&String) -> bool) -> Self {
        let rosters = Vec::from_iter(reaches.iter().map(|it| it.in_force(now_ms())));
        let seated = rosters.iter().flat_map(|it| &it.witnesses).filter(|it| counts(&it.name));
        Self {
            client: Client::new(REQUEST_TIMEOUT),
            witnesses: seated.map(|it| (it.name.clone(), it.http.clone())).collect(),
            one_honest: rosters
                .iter()
                .map(|it| it.witness_quorum().one_honest())
                .min()
                .unwrap_or(1),
        }
    }

    pub fn at_sound_witnesses(reaches: &[Rosters], views: &[ReachView]) -> Self {
        let sound = views.iter().flat_map(|it| &it.witnesses).filter(|it| it.is_sound);
        let sound = BTreeSet::from_iter(sound.map(|it| &it.name));
        Self::at(reaches, |name| sound.contains(name))
    }

    pub fn at_every_witness(reaches: &[Rosters]) -> Self {
        Self::at(reaches, |_| true)
    }

    /// Tells each witness of the `claimed` restarts, and hears whose it has been told of `since`.
    pub async fn exchange(&self, claimed: &[String], since: Instant) -> Heard {
        let since_ms = since.elapsed().as_millis();
        let lists = join_all(self.witnesses.iter().map(|(_, server)| self.post(server, claimed)));
        let (mut silent, mut counts) = (Vec::new(), BTreeMap::<String, usize>::new());
        for ((witness, _), ages_ms) in self.witnesses.iter().zip(lists.await) {
            silent.extend(ages_ms.is_none().then(|| witness.clone()));
            for (name, _) in ages_ms.into_iter().flatten().filter(|(_, age_ms)| *age_ms < since_ms)
            {
                *counts.entry(name).or_default() += 1;
            }
        }
        let listed_by = |least| {
            let listed = counts.iter().filter(|(_, count)| **count >= least).map(|(name, _)| name);
            Vec::from_iter(BTreeSet::from_iter(listed.chain(&silent)).into_iter().cloned())
        };
        Heard { from_any: listed_by(1), borne_out: listed_by(self.one_honest), silent }
    }

    /// Renews a claim at each witness, none of which can delay that at another.
    pub async fn keep_up(&self, claimed: &[String], every: Duration) -> Infallible {
        let renew = async |server| loop {
            tokio::join!(self.post(server, claimed), sleep(every));
        };
        join_all(self.witnesses.iter().map(|(_, server)| renew(server))).await;
        std::future::pending().await
    }

    /// The age in milliseconds of each earlier claim.
    async fn post(&self, server: &str, claimed: &[String]) -> Option<BTreeMap<String, u128>> {
        let path = format!("{RESTARTS_PATH}?names={}", claimed.join(","));
        match self.client.post(server, &path, Default::default()).await {
            // Wire format 10 keeps no claims, and the desk has this program before it orders the change.
            Ok(answer) if answer.status == 404 => Some(BTreeMap::new()),
            answer => answer.and_then(|it| it.success()?.json()).ok(),
        }
    }
}
