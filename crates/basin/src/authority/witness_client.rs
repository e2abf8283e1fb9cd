//! Talks to one reach's witnesses: hands orders in, and learns the rosters, proofs and reports.
//!
//! It needs no way in to a station. Every wait is a loop of questions, so it outlasts restarts and
//! partitions.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use basin_api::client::{Client, ClientError};
use basin_api::wire::ProofJson;
use basin_archive::lock;
use basin_protocol::log::{SharingRef, State};
use basin_protocol::orders::{BadList, List, Order};
use basin_protocol::report::KeyReport;
use basin_protocol::roster::{Change, KnownRoster};
use basin_protocol::statement::{decode, encode};
use basin_reading::{Epoch, Member, NodeKey, ReachId};
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::proofs::{Proofs, is_all_erased};
use super::register::Register;
use super::standing::Standing;
use super::unverified_status::{Answer, Hearsay};
use crate::shared::show;
use crate::shared::source::follow_rosters;
use crate::shared::versions::Spoken;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);
/// Between two rounds of questions to the same witnesses, whichever reaches they are about. A thousand
/// reaches that each asked four times a second would overload them, and see no answer.
const ROUND_GAP: Duration = Duration::from_millis(5);
/// Between the orders of one reach and the next.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// From the first reach's orders to the last's. A swap must still be done within a minute.
const LONGEST_SPREAD: Duration = Duration::from_secs(15);

pub struct Courier {
    pub reach: ReachId,
    pub register: Register,
    /// All that the questions so far have brought.
    pub proofs: Proofs,
    /// When every wait ends.
    pub deadline: Instant,
    pub client: Client,
}

impl Courier {
    /// Adds to the register the rosters that it lacks. `servers` are asked for those too. Every wait
    /// ends `patience` from now.
    pub async fn new(register: Register, servers: &[String], patience: Duration) -> Result<Self> {
        let mut courier = Self::unasked(register, patience);
        let known = courier.register.rosters().clone();
        courier.register.advance(follow_rosters(&courier.client, known, servers).await)?;
        Ok(courier)
    }

    /// The same, with only the rosters that the register has.
    pub fn unasked(register: Register, patience: Duration) -> Self {
        let (client, deadline) = (Client::new(REQUEST_TIMEOUT), Instant::now() + patience);
        Self { reach: register.reach(), register, proofs: Proofs::default(), deadline, client }
    }

    /// A witness's signed answer, at the address in this entry.
    pub async fn answer_of(&self, witness: &Member) -> Option<Answer> {
        Answer::check(&self.get(witness, "status").await?, &self.register.newest(), &witness.key)
    }

    pub fn roster(&self, generation: u64) -> Result<Arc<KnownRoster>> {
        let roster = self.register.rosters().get(generation).cloned();
        roster.with_context(|| format!("no roster {generation} of {} is known here", self.reach))
    }

    /// The log's state, by the newest record that is proved.
    pub fn state(&self) -> State {
        self.proofs.state(self.register.rosters())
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

    /// Asks until an honest witness has answered, and all that it says is known here.
    pub async fn standing(&mut self) -> Result<Standing> {
        loop {
            let hearsay = self.ask().await?;
            if let Some(standing) = self.standing_by(&hearsay).await {
                return Ok(standing);
            }
            self.pause("the witnesses to say where the reach stands", &hearsay).await?;
        }
    }

    async fn standing_by(&mut self, hearsay: &Hearsay) -> Option<Standing> {
        let (roster, state) = (self.register.newest(), self.state());
        let time_ms = hearsay.at_least(|it| it.time_ms)?;
        let is_ahead = |it: &KeyReport| {
            it.generation > roster.generation || it.next_slot > self.proofs.next_slot()
        };
        if hearsay.says(is_ahead) {
            return None;
        }
        let unfinished = self.unfinished(hearsay, time_ms)?;
        let mut absent = BTreeSet::new();
        if let Some(newest) = state.sharings.last() {
            absent.extend(self.unconfirmed(newest).await.iter().map(|it| it.key));
            absent.retain(|it| roster.station_seat(it).is_some());
        }
        let stations = || roster.stations.iter().filter(|it| !it.is_vacant());
        let is_linked = |key: &NodeKey| hearsay.at_least(|it| it.is_linked_to(key)) == Some(true);
        absent.extend(stations().map(|it| it.key).filter(|it| !is_linked(it)));
        let oldest = state.sharings.first().map_or(roster.generation, |it| it.generation);
        let holders = self.register.rosters().since(oldest).iter().flat_map(|it| &it.stations);
        let mut linked = BTreeSet::from_iter(holders.map(|it| it.key));
        linked.retain(is_linked);
        let is_clear = |name: &String| {
            hearsay.says(|it| {
                it.generation == roster.generation && !it.orders.with_old_shares.contains(name)
            })
        };
        let held = hearsay.at_least(|it| it.keys.orders.held)?;
        let held = held.max(unfinished.as_ref().map(|it| it.number)).unwrap_or(0);
        Some(Standing {
            time_ms,
            has_key: state.founding.is_some(),
            last_number: held.max(state.orders.number).max(self.register.rosters().last_list()),
            unfinished,
            with_old_shares: stations().filter(|it| !is_clear(&it.name)).map(|it| it.key).collect(),
            absent,
            unheard: stations().count().saturating_sub(hearsay.at_least(|it| it.stations_heard)?),
            is_resharing: state.plan.is_some(),
            old_sharing: (state.sharings.first().map(|it| it.id))
                .filter(|_| !is_all_erased(self.register.rosters(), &self.proofs)),
            barred: state.barred.clone(),
            linked,
            state,
        })
    }

    /// [`Standing::unfinished`], or `None` if the witnesses have not shown it.
    pub(super) fn unfinished(&self, hearsay: &Hearsay, time_ms: u64) -> Option<Option<List>> {
        let (rosters, orders) = (self.register.rosters(), self.state().orders);
        // The authority's signature proves a held list, and one witness is enough to get it adopted.
        let held = hearsay.held_lists();
        let held = held.filter(|it| it.check_adoption(rosters, orders.number, time_ms).is_ok());
        if let Some(list) = held.map(|it| &it.statement).max_by_key(|it| it.number) {
            // It may repeat steps that have been enacted since.
            let mut list = list.clone();
            list.steps.iter_mut().for_each(|it| it.conditions.after.clear());
            let key = list.steps.pop_if(|it| matches!(it.change, Change::Authority(_)));
            while let Err(BadList::Step { index, .. }) = list.preview(rosters) {
                list.steps.remove(index);
            }
            list.steps.extend(key);
            return Some(Some(unexpired(list, time_ms, u64::MAX)));
        }
        let is_shown = |number| hearsay.held_lists().any(|it| it.statement.number == number);
        if hearsay.says(|it| it.orders.held.is_some_and(|it| it > orders.number && !is_shown(it))) {
            return None;
        }
        let Some(adopted) = orders.list.filter(|it| it.is_live(rosters.newest(), time_ms)) else {
            return Some(None);
        };
        let list = hearsay.list(adopted.digest)?;
        let is_over = |index| {
            adopted.enacted.with(adopted.skipped).contains(index)
                || hearsay.is_skipped(adopted.digest, index)
        };
        let steps = list.steps.iter().zip(0..).filter(|(_, index)| !is_over(*index));
        let steps = steps.map(|(step, _)| step.clone()).collect();
        Some(Some(unexpired(List { steps, ..list.clone() }, time_ms, adopted.ends_ms)))
    }

    /// Whether an honest witness has seen this epoch begin.
    pub fn has_begun(&self, epoch: Epoch, hearsay: &Hearsay) -> bool {
        hearsay.at_least(|it| it.time_ms) >= Some(self.register.rosters().schedule().tick_ms(epoch))
    }

    /// Returns once the newest roster is in force.
    pub async fn await_newest_roster(&mut self) -> Result<()> {
        let roster = self.register.newest();
        loop {
            let hearsay = self.ask().await?;
            if self.has_begun(roster.from_epoch, &hearsay) {
                return Ok(());
            }
            self.pause(&format!("the date of roster {}", roster.generation), &hearsay).await?;
        }
    }

    /// K5: the holders of this sharing whose signed confirmation no witness shows.
    pub async fn unconfirmed(&mut self, sharing: &SharingRef) -> Vec<Arc<Member>> {
        let (rosters, path) =
            (self.register.rosters(), format!("proofs/confirmations/{}", sharing.id.slot));
        let witnesses = rosters.newest().witnesses.iter();
        let answers = join_all(witnesses.map(|it| self.get::<ProofJson>(it, &path))).await;
        for shown in answers.into_iter().flatten().filter_map(|it| decode(&it.proof.0).ok()) {
            self.proofs.take_confirmations(rosters, sharing, shown);
        }
        self.not_shown_to_confirm(sharing)
    }

    /// The same by the confirmations that it holds.
    pub fn not_shown_to_confirm(&self, sharing: &SharingRef) -> Vec<Arc<Member>> {
        let (rosters, confirmed) = (self.register.rosters(), self.proofs.confirmed(sharing));
        let holders =
            rosters.get(sharing.generation).into_iter().flat_map(|it| it.stations.iter().zip(0..));
        let unconfirmed =
            holders.filter(|(it, seat)| !confirmed.contains(*seat) && !it.is_vacant());
        unconfirmed.map(|(holder, _)| Arc::clone(holder)).collect()
    }

    /// Hands an order to every witness, and returns what those that refused it said.
    pub async fn hand_in(&self, order: &Order) -> Vec<String> {
        let roster = self.register.newest();
        let posts = roster.witnesses.iter().map(|witness| self.post(witness, order));
        let refusal = |ruling| match ruling {
            Err(ClientError::Refused { status: 400, error, .. }) => Some(show::hearsay(error)),
            _ => None,
        };
        join_all(posts).await.into_iter().filter_map(refusal).collect()
    }

    /// Steps are enacted one after another, so a long list puts the deadline off.
    pub fn allow_for(&mut self, steps: usize) {
        const PERIODS_PER_STEP: u64 = 4;
        const STEPS_OF_ONE_SWAP: usize = 2;
        let periods = PERIODS_PER_STEP * steps.saturating_sub(STEPS_OF_ONE_SWAP) as u64;
        self.deadline +=
            Duration::from_millis(periods * self.register.rosters().schedule().period_ms);
    }

    pub fn is_out_of_time(&self) -> bool {
        Instant::now() > self.deadline
    }

    /// The time between two rounds of questions.
    pub async fn rest(&self) {
        /// When the last round was booked, by the first witness of each group.
        static BOOKED: Mutex<BTreeMap<Option<NodeKey>, Instant>> = Mutex::new(BTreeMap::new());
        let (group, now) =
            (self.register.newest().witnesses.first().map(|it| it.key), Instant::now());
        let at = *lock(&BOOKED)
            .entry(group)
            .and_modify(|last| *last = (*last + ROUND_GAP).max(now + POLL))
            .or_insert(now + POLL);
        sleep(at - now).await;
    }

    /// Likewise, unless the command has run out of time.
    pub async fn pause(&self, what: &str, hearsay: &Hearsay) -> Result<()> {
        if self.is_out_of_time() {
            let spoken = Spoken::ask(self.reach, &self.register.newest().witnesses).await;
            bail!(
                "{}: gave up waiting for {what}, with {} witnesses answering. The same command \
                 carries on from there{}",
                self.reach,
                hearsay.answered(),
                spoken.mismatch().map(|it| format!(". {it}")).unwrap_or_default()
            );
        }
        self.rest().await;
        Ok(())
    }

    /// One round of questions, to the witnesses of the newest roster. One that has moved is asked at
    /// its old address too, where it stays until it is restarted.
    pub async fn ask(&mut self) -> Result<Hearsay> {
        let roster = self.register.newest();
        let answers = join_all(roster.witnesses.iter().map(|it| self.visit(it))).await;
        let (addressees, answers): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();

        // A report says only what is worth fetching.
        let ahead = |is_ahead: &dyn Fn(&KeyReport) -> bool| {
            let answers = addressees.iter().zip(&answers).filter(|(_, it)| is_ahead(&it.keys));
            Vec::from_iter(answers.map(|(witness, _)| Arc::clone(witness)))
        };
        let servers = Vec::from_iter(
            ahead(&|it| it.generation > roster.generation).iter().map(|it| it.http.clone()),
        );
        if !servers.is_empty() {
            let known = self.register.rosters().clone();
            self.register.advance(follow_rosters(&self.client, known, &servers).await)?;
        }
        let witnesses = ahead(&|it| it.next_slot != self.proofs.next_slot());
        let records =
            join_all(witnesses.iter().map(|it| self.get::<ProofJson>(it, "proofs/key"))).await;
        for ProofJson { proof } in records.into_iter().flatten() {
            self.proofs.take_record(self.register.rosters(), &proof.0);
        }
        Ok(Hearsay::new(roster.witness_quorum(), answers))
    }

    /// Takes a witness's report, with the entry at whose address it answered. It hands the witness the
    /// next roster that it lacks.
    async fn visit(&self, witness: &Arc<Member>) -> Option<(Arc<Member>, Answer)> {
        let rosters = self.register.rosters();
        let mut entries = rosters.since(0).iter().rev().flat_map(|it| &it.witnesses);
        let former = entries.find(|it| it.key == witness.key && it.http != witness.http);
        for entry in [witness].into_iter().chain(former) {
            let status = self.get(entry, "status").await;
            if let Some(answer) =
                status.and_then(|it| Answer::check(&it, rosters.charter(), &entry.key))
            {
                let next = rosters.get(answer.keys.generation.saturating_add(1));
                if let Some(amendment) = next.and_then(|it| it.amendment.clone()) {
                    // Its next report shows whether it took it.
                    let _ = self.post(entry, &Order::Amend(amendment)).await;
                }
                return Some((Arc::clone(entry), answer));
            }
        }
        None
    }

    pub async fn get<T: DeserializeOwned>(&self, member: &Member, leaf: &str) -> Option<T> {
        let path = format!("/v1/reaches/{}/{leaf}", self.reach);
        self.client.get_json(&member.http, &path).await.ok()
    }

    pub async fn post(&self, member: &Member, order: &Order) -> Result<(), ClientError> {
        let path = format!("/v1/reaches/{}/orders", self.reach);
        self.client.post(&member.http, &path, encode(order).into()).await?.success().map(drop)
    }
}

/// What has not expired of a list that ends at `ends_ms` at the latest.
fn unexpired(mut list: List, now_ms: u64, ends_ms: u64) -> List {
    list.expires_ms = list.expires_ms.min(ends_ms);
    list.steps.retain_mut(|step| {
        let own_ms = &mut step.conditions.expires_ms;
        *own_ms = own_ms.map(|it| it.min(ends_ms));
        now_ms < own_ms.unwrap_or(list.expires_ms)
    });
    list.without.retain(|_| now_ms < list.expires_ms);
    list
}

/// Like [`in_each`], but the reaches begin one after another. Each order costs the witnesses several
/// records, and perhaps a new sharing, and they have those to do for all their reaches.
pub async fn in_turn<T, R>(
    items: impl IntoIterator<Item = T>,
    work: impl AsyncFn(T) -> Result<R>,
) -> Result<Vec<R>> {
    let items = Vec::from_iter(items);
    let gap = LONGEST_GAP.min(LONGEST_SPREAD / u32::try_from(items.len().max(1))?);
    in_each(items.into_iter().zip(0..), async |(item, place)| {
        sleep(gap * place).await;
        work(item).await
    })
    .await
}

/// Works on every reach at once. One that fails does not stop the others, and every failure is told.
pub async fn in_each<T, R>(
    items: impl IntoIterator<Item = T>,
    work: impl AsyncFn(T) -> Result<R>,
) -> Result<Vec<R>> {
    let (mut results, mut errors) = (Vec::new(), Vec::new());
    for outcome in join_all(items.into_iter().map(|it| work(it))).await {
        match outcome {
            Ok(result) => results.push(result),
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    anyhow::ensure!(errors.is_empty(), errors.join("\n"));
    Ok(results)
}

#[cfg(test)]
mod tests {
    use basin_protocol::roster::Change;

    use super::*;
    use crate::authority::fixture::amended;

    #[tokio::test]
    async fn many_reaches_together_ask_their_witnesses_no_faster_than_fifty_do() {
        let courier = Courier::unasked(amended(Change::DeltaMs(100)).into(), Duration::ZERO);
        let began = Instant::now();
        join_all((0..200).map(|_| courier.rest())).await;
        assert!(began.elapsed() >= 4 * POLL);
    }
}
