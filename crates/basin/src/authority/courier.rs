//! Takes orders to a reach's witnesses, and follows them until they are carried out.
//!
//! It needs no way in to a station. Every wait is a loop of questions in which a witness that
//! lacks a roster is handed it again, so an order outlasts restarts and partitions.

use std::iter;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use basin_protocol::report::KeyReport;
use basin_protocol::roster::{Change, KnownRoster, Order};
use basin_protocol::statement::encode;
use basin_reading::{Member, ReachId};
use basin_relay::client::{Client, ClientError};
use basin_relay::wire::StatusJson;
use futures_util::future::join_all;
use tokio::time::sleep;

use super::hearsay::{Answer, Hearsay};
use super::register::Register;
use crate::show;
use crate::source::follow_rosters;
use crate::system::{note, now_ms};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(200);
/// A wait that takes longer is explained to the operator.
const QUIET: Duration = Duration::from_secs(12);
/// How long the last confirmations and the erasure may take to follow the newcomer's.
const ERASURE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Courier {
    pub reach: ReachId,
    pub register: Register,
    client: Client,
    deadline: Instant,
}

impl Courier {
    /// Adds to the register any rosters that were signed from another copy of it. `servers` are
    /// asked for those too. Every wait ends `patience` from now.
    pub async fn new(
        mut register: Register,
        servers: &[String],
        patience: Duration,
    ) -> Result<Self> {
        let client = Client::new(REQUEST_TIMEOUT);
        let rosters = follow_rosters(&client, register.rosters().clone(), servers).await;
        for roster in rosters.since(register.newest().generation + 1) {
            register
                .record(roster.amendment.as_ref().context("only a charter has no amendment")?)?;
        }
        let deadline = Instant::now() + patience;
        Ok(Self { reach: register.newest().reach, register, client, deadline })
    }

    pub fn roster(&self, generation: u64) -> Result<&Arc<KnownRoster>> {
        let roster = self.register.rosters().get(generation);
        roster.with_context(|| format!("no roster {generation} of {} is known here", self.reach))
    }

    /// R2, R4: returns once the roster after this one may be handed out.
    pub async fn await_settled(&self, generation: u64) -> Result<Hearsay> {
        let needs_record = self.changes_witnesses(generation)?;
        let what = if needs_record { "an epoch and a record" } else { "an epoch" };
        let is_settled = |keys: &KeyReport| {
            let has_record = !needs_record || keys.log_generation >= generation;
            keys.settled_generation >= generation && has_record
        };
        let what = format!("{what} to be settled under roster {generation}");
        self.wait(generation, &what, |it| it.quorum_knows(generation) && it.says(is_settled)).await
    }

    /// Hands a roster in, and returns once it is in force.
    pub async fn deliver(&self, generation: u64) -> Result<()> {
        let (reach, roster) = (self.reach, self.roster(generation)?);
        let amendment = roster.amendment.as_ref().context("the charter is no order")?;
        if let Change::SwapStation { incoming, .. } | Change::AddWitness(incoming) =
            &amendment.change
        {
            // The witnesses would tell it too, but only when it next calls.
            tokio::spawn(self.post(incoming, &Order::Amend(amendment.clone())));
        }
        self.ask(generation).await?;
        let change = self.register.describe(&amendment.change);
        note(format_args!("{reach}: ordered to {change}, from epoch {}", roster.from_epoch));

        // The witnesses are asked until the date, in case they restart and forget.
        let from_ms = roster.schedule.tick_ms(roster.from_epoch);
        while now_ms() < from_ms {
            self.ask(generation).await?;
            sleep(POLL.min(Duration::from_millis(from_ms.saturating_sub(now_ms())))).await;
        }
        let what = format!("the witnesses to take roster {generation}");
        self.wait(generation, &what, |it| it.says(|keys| keys.generation >= generation)).await?;
        note(format_args!(
            "{reach}: roster {generation} is in force from epoch {}",
            roster.from_epoch
        ));
        Ok(())
    }

    /// Returns once a roster that is in force has had its effect.
    pub async fn see_through(&self, generation: u64) -> Result<()> {
        match self.roster(generation)?.amendment.as_ref().map(|amendment| &amendment.change) {
            Some(Change::SwapStation { incoming, .. }) => {
                self.await_share(generation, &incoming.name).await?;
                self.tell_of_old_shares(generation).await
            }
            Some(Change::RemoveWitness(leaver)) => {
                self.await_release(generation, &self.register.name_of(leaver)).await
            }
            _ => self.await_settled(generation).await.map(drop),
        }
    }

    async fn await_share(&self, generation: u64, newcomer: &String) -> Result<()> {
        let holds_share = |hearsay: &Hearsay| {
            let mut sharings = hearsay.sharings().into_iter();
            sharings.any(|it| it.generation >= generation && hearsay.has_confirmed(it.id, newcomer))
        };
        self.wait(generation, &format!("{newcomer} to confirm a share"), holds_share).await?;
        note(format_args!("{}: {newcomer} holds a share", self.reach));
        Ok(())
    }

    /// R4. A leaver's own word can shorten the wait for its last epochs, and never lengthen it.
    async fn await_release(&self, generation: u64, leaver: &str) -> Result<()> {
        self.await_settled(generation).await?;
        let what = format!("the epochs of {leaver} to be settled");
        self.wait(generation, &what, |it| !it.leaver_serves || it.knows_recent_epochs()).await?;
        note(format_args!("{}: {leaver} is no longer needed", self.reach));
        Ok(())
    }

    async fn tell_of_old_shares(&self, generation: u64) -> Result<()> {
        let (reach, began) = (self.reach, Instant::now());
        let is_erased = |keys: &KeyReport| {
            keys.sharings.first().is_some_and(|oldest| oldest.generation >= generation)
        };
        let hearsay = loop {
            let hearsay = self.ask(generation).await?;
            if hearsay.says(is_erased) {
                note(format_args!("{reach}: all have confirmed, and the old shares are erased"));
                return Ok(());
            }
            if began.elapsed() > ERASURE_PATIENCE {
                break hearsay;
            }
            sleep(POLL).await;
        };
        let holders = self.roster(generation)?;
        let newest = hearsay.sharings().pop().filter(|it| it.generation >= generation);
        let unconfirmed = newest.map(|it| hearsay.unconfirmed(it.id, holders)).unwrap_or_default();
        let why = match unconfirmed[..] {
            [] => String::new(),
            _ => format!(", because {} did not confirm a new one", unconfirmed.join(", ")),
        };
        note(format_args!(
            "warning: {reach}'s old shares are not erased yet{why}. `basin retire` orders it."
        ));
        Ok(())
    }

    /// Hands an order to every witness, and returns what one that refused it said.
    pub async fn hand_in(&self, order: &Order) -> Option<String> {
        let roster = self.register.newest();
        let posts = roster.acting_witnesses().iter().map(|witness| self.post(witness, order));
        let refusal = |ruling| match ruling {
            Err(ClientError::Refused { status: 400, error }) => Some(show::hearsay(error)),
            _ => None,
        };
        join_all(posts).await.into_iter().find_map(refusal)
    }

    /// Asks until the witnesses of this roster say what `is_done` wants to hear.
    pub async fn wait(
        &self,
        generation: u64,
        what: &str,
        is_done: impl Fn(&Hearsay) -> bool,
    ) -> Result<Hearsay> {
        let (began, mut is_explained) = (Instant::now(), false);
        loop {
            let hearsay = self.ask(generation).await?;
            if is_done(&hearsay) {
                return Ok(hearsay);
            }
            if !is_explained && began.elapsed() > QUIET {
                note(format_args!("{}: waiting for {what}", self.reach));
                is_explained = true;
            }
            self.pause(what, &hearsay).await?;
        }
    }

    /// The time between two rounds of questions, unless the command has run out of it.
    pub async fn pause(&self, what: &str, hearsay: &Hearsay) -> Result<()> {
        if Instant::now() > self.deadline {
            bail!(
                "{}: gave up waiting for {what}, with {} witnesses answering. What was signed \
                 stands, and the same command carries on from there",
                self.reach,
                hearsay.answered()
            );
        }
        sleep(POLL).await;
        Ok(())
    }

    /// One round of questions, to the witnesses of this roster and of the one before.
    pub async fn ask(&self, generation: u64) -> Result<Hearsay> {
        let roster = self.roster(generation)?;
        let before = self.roster(generation.saturating_sub(1))?.acting_witnesses();
        let present = roster.acting_witnesses();
        let former = before.iter().filter(|witness| !present.contains(witness));
        let addressees: Vec<_> = present.iter().chain(former).collect();
        let answers = join_all(addressees.iter().map(|it| self.visit(it, generation))).await;

        // One that has moved is asked at both addresses, and counts once.
        let mut by_seat: Vec<_> = iter::repeat_with(|| None).take(present.len()).collect();
        let mut leaver_serves = false;
        for (witness, answer) in addressees.iter().zip(answers) {
            match (roster.witness_seat(&witness.key), answer) {
                (_, None) => {}
                (Some(seat), answer) => by_seat[usize::from(seat)] = answer,
                (None, Some(answer)) => leaver_serves = answer.keys.is_serving,
            }
        }
        let answers = by_seat.into_iter().flatten().collect();
        Ok(Hearsay::new(roster.witness_quorum(), answers, leaver_serves))
    }

    /// Takes a witness's report, and hands it the next roster that it lacks up to this one.
    async fn visit(&self, witness: &Member, generation: u64) -> Option<Answer> {
        let path = format!("/v1/reaches/{}/status", self.reach);
        let mut status: StatusJson = self.client.get_json(&witness.http, &path).await.ok()?;
        let keys: KeyReport = serde_json::from_value(status.documents.remove("keys")?).ok()?;
        if keys.generation < generation {
            let amendment = self.register.rosters().get(keys.generation + 1)?.amendment.clone()?;
            // Its next report shows whether it took it.
            let _ = self.post(witness, &Order::Amend(amendment)).await;
        }
        Some(Answer { keys, knows_recent_epochs: status.recent_unknown == 0 })
    }

    fn post(
        &self,
        member: &Member,
        order: &Order,
    ) -> impl Future<Output = Result<(), ClientError>> + use<> {
        let (client, server, body) = (self.client.clone(), member.http.clone(), encode(order));
        let path = format!("/v1/reaches/{}/orders", self.reach);
        async move { client.post(&server, &path, body.into()).await?.success().map(drop) }
    }

    fn changes_witnesses(&self, generation: u64) -> Result<bool> {
        let before = self.roster(generation.saturating_sub(1))?;
        Ok(before.witness_keys() != self.roster(generation)?.witness_keys())
    }
}
