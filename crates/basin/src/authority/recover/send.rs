//! Gathering a recovery's countersignatures, handing it in, and seeing the reach sign again (O14).

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use basin_api::wire::StatusJson;
use basin_protocol::disaster_recovery::Request;
use basin_protocol::orders::Order;
use basin_protocol::roster::{Amendment, Approval};
use basin_protocol::statement::Signed;
use basin_reading::{Epoch, Member, ReachId, Signature};
use futures_util::future::join_all;

use super::losses::Losses;
use super::order::Checked;
use crate::authority::closed_reaches::check_before_sending;
use crate::authority::delivery::Delivery;
use crate::authority::erasure::conclude;
use crate::authority::proofs::Proofs;
use crate::authority::register::{Register, own_copy};
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::system::{note, say};

/// A reach that has enough shares signs within so many periods of taking its recovery.
const PERIODS_TO_SIGN: u32 = 8;

#[derive(clap::Args)]
pub struct SendArgs {
    /// What `basin recover sign` wrote
    order: PathBuf,
    /// A copy of the charter, or a directory of them. The new rosters are kept there
    #[arg(long, visible_alias = "dir", value_name = "PATH")]
    charter: Option<PathBuf>,
    /// How long to wait. The countersignatures stand after that, and the same command carries on
    #[arg(long, default_value_t = 180)]
    timeout_s: u32,
    #[command(flatten)]
    losses: Losses,
    #[command(flatten)]
    history: ClosedHistory,
}

#[derive(clap::Args)]
pub struct ClosedHistory {
    // Gains a recovery at once. Off, since a lost witness's disk may hold the only copy of a closed reach.
    // Turn it on when that disk is destroyed, or put aside. No gain was measured
    // (journal/bugs/history/bug-2560-offline-orders-drop-a-closed-reach.md).
    /// Go on though no other server has the history of a closed reach of the lost witnesses. Keep
    /// their data
    #[arg(long)]
    despite_lacking_history: bool,
}

impl ClosedHistory {
    /// A closed reach that is itself recovered gets the new witnesses, and so needs no check.
    pub async fn check(
        &self,
        dir: Option<&Path>,
        kept: &[Register],
        recovered: &[ReachId],
        lost: &[Member],
    ) -> Result<()> {
        if self.despite_lacking_history {
            return Ok(());
        }
        let others = Vec::from_iter(
            kept.iter()
                .filter(|it| it.newest().is_open() || !recovered.contains(&it.reach()))
                .cloned(),
        );
        check_before_sending(dir, &others, lost, "give --despite-lacking-history").await
    }
}

impl SendArgs {
    pub async fn run(self) -> Result<()> {
        let kept = self.charter.as_deref().map(Register::open_all).transpose()?;
        let patience = Duration::from_secs(self.timeout_s.into());
        let orders = Checked::read_all(&self.order)?;
        let reaches = Vec::from_iter(orders.iter().map(|it| it.register.reach()));
        let (dir, lost) =
            (self.charter.as_deref(), Vec::from_iter(orders.iter().flat_map(Checked::lost)));
        let checked = self.history.check(dir, kept.as_deref().unwrap_or_default(), &reaches, &lost);
        checked.await.context("nothing is sent")?;
        let sent = in_each(orders, async |order| {
            let register = own_copy(order.register.clone(), kept.as_deref())?;
            let servers = Vec::from_iter(order.countersigners().map(|it| it.http.clone()));
            send(&mut Courier::new(register, &servers, patience).await?, &order, self.losses).await
        });
        sent.await.map(drop)
    }
}

/// Returns once the reach has signed a reading under the recovery, and has repeated the evictions that it undid.
/// A reach that has lost its stations can do neither, so it is enough that its witnesses hold the recovery.
pub async fn send(courier: &mut Courier, order: &Checked, losses: Losses) -> Result<()> {
    if !resume(courier, order, losses).await? {
        let evictions =
            order.evictions.as_ref().map(|_| ", and vacate again the seats that it names");
        note(format_args!(
            "{}: the witnesses have taken the recovery, and nothing is signed yet. Now rebuild the lost \
             stations' seats{}: see docs/runbooks/rebuild-a-reach.md",
            courier.reach,
            evictions.unwrap_or_default()
        ));
        return Ok(());
    }
    let Some(list) = &order.evictions else { return Ok(()) };
    let every_step = Vec::from_iter(0..list.statement.steps.len());
    let delivery = Delivery::new(list, order.amendment.generation);
    let generations = delivery.follow(courier, &every_step).await?;
    conclude(courier, &generations, &list.statement.without).await
}

/// Returns whether the reach has signed.
async fn resume(courier: &mut Courier, order: &Checked, losses: Losses) -> Result<bool> {
    let (reach, number) = (courier.reach, order.recovery.number);
    if courier.register.newest().recovery() < number {
        let (amendment, mut rosters) =
            (gather(courier, order).await?, order.register.rosters().clone());
        let last = courier.register.rosters().last_list();
        ensure!(last < number, "{reach} has enacted list {last} since: sign a new recovery");
        rosters
            .add(&amendment, 0)
            .with_context(|| format!("the recovery of {reach} is refused"))?;
        courier.register.advance(rosters)?;
        courier.proofs = Proofs::default();
    }
    let taken = courier.register.rosters().last_recovery().filter(|it| *it.1 == order.recovery);
    let amendment = taken.and_then(|(roster, _)| roster.amendment.clone());
    let amendment = amendment.with_context(|| format!("{reach} has taken another recovery"))?;
    let entries = order.entries.iter().map(|it| Request::Entry(Box::new(it.clone())).into());
    let parts = Vec::from_iter([Order::Amend(amendment)].into_iter().chain(entries));
    let period = Duration::from_millis(courier.register.rosters().schedule().period_ms);
    let gives_up_at = Instant::now() + PERIODS_TO_SIGN * period;
    loop {
        let state = courier.state();
        let is_resumed = state.orders.number >= number && !state.awaits_resumption();
        if !is_resumed {
            join_all(order.countersigners().map(|it| hand_in(courier, it, &parts))).await;
        } else if let Some(epoch) = first_reading(courier, order).await {
            note(format_args!("{reach}: recovered. The same key has signed epoch {epoch}"));
            return Ok(true);
        }
        if losses.despite_lost_stations
            && state.orders.number >= number
            && gives_up_at < Instant::now()
        {
            return Ok(false);
        }
        let what = match is_resumed {
            true => "a reading, which takes a quorum of the witnesses and of the stations",
            false => "the log to resume, which takes a quorum of the witnesses and of the stations",
        };
        let hearsay = courier.ask().await?;
        courier.pause(what, &hearsay).await?;
    }
}

async fn hand_in(courier: &Courier, witness: &Member, parts: &[Order]) {
    for part in parts {
        if courier.post(witness, part).await.is_err() {
            return;
        }
    }
}

/// The recovery with every countersignature.
async fn gather(courier: &Courier, order: &Checked) -> Result<Amendment> {
    let (mut amendment, mut awaited) =
        (order.amendment.clone(), Vec::from_iter(order.countersigners()));
    let mut told = String::new();
    loop {
        let mut shown = join_all(awaited.iter().map(|it| countersignature(courier, order, it)))
            .await
            .into_iter();
        awaited.retain(|witness| {
            let signature = shown.next().flatten();
            signature.map(|it| amendment.countersign(&witness.key, it)).is_none()
        });
        if awaited.is_empty() {
            return Ok(amendment);
        }
        let names = Vec::from_iter(awaited.iter().map(|it| it.name.as_str())).join(", ");
        ensure!(
            !courier.is_out_of_time(),
            "{}: no countersignature from {}. Have each keeper run `basin recover countersign`, and \
             then run this again. To go on without a witness, sign a new recovery that names it in --out",
            courier.reach,
            names
        );
        if told != names {
            say(format_args!("{}: waiting for the countersignature of {names}", courier.reach))?;
            told = names;
        }
        courier.rest().await;
    }
}

async fn countersignature(
    courier: &Courier,
    order: &Checked,
    witness: &Member,
) -> Option<Signature> {
    let mut status: StatusJson = courier.get(witness, "status").await?;
    let signed: Signed<Approval> =
        serde_json::from_value(status.documents.remove("countersignature")?).ok()?;
    signed.check(order.register.rosters().charter().scope, &witness.key).ok()?;
    (signed.statement == order.approval).then_some(signed.signature)
}

/// An epoch since the resumption for which a witness shows a genuine reading.
async fn first_reading(courier: &Courier, order: &Checked) -> Option<Epoch> {
    let state = courier.state();
    let key = state.founding?.group_key()?;
    let ask = |it| courier.get::<StatusJson>(it, "status");
    let statuses = join_all(order.countersigners().map(ask)).await;
    let readings = statuses.into_iter().filter_map(|it| it?.latest?.signed_reading());
    let epochs = readings.filter(|it| it.verify(&key).is_ok()).map(|it| it.reading.epoch);
    epochs.filter(|epoch| *epoch >= state.orders.resumed_from).min()
}
