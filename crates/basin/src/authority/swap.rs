//! `basin swap` and `basin retire`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_cluster::{Launch, Layout, Manifest, Plan, newcomer};
use basin_node::keys::load_identity;
use basin_protocol::Identity;
use basin_protocol::keeper::{Change, Order, SignedOrder};
use basin_reading::{ReachId, Roster};
use futures_util::future::{join_all, try_join_all};

use super::courier::Courier;
use crate::source::Reach;
use crate::system::{note, now_ms};
use crate::up;

#[derive(clap::Args)]
pub struct SwapArgs {
    dir: PathBuf,
    /// The station or witness that leaves. Its process is left alone
    #[arg(long = "out", value_name = "NAME")]
    outgoing: String,
    /// The one that takes its place, which is provisioned and started on this machine
    #[arg(long = "in", value_name = "NAME")]
    incoming: String,
    /// How long to wait, after which the order expires
    #[arg(long, default_value_t = 180, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_s: u32,
}

#[derive(clap::Args)]
pub struct RetireArgs {
    dir: PathBuf,
    #[arg(long)]
    reach: ReachId,
}

pub async fn swap(args: SwapArgs) -> Result<()> {
    let SwapArgs { outgoing, incoming, .. } = &args;
    let layout = Layout::open(&args.dir)?;
    let authority = load_identity(&layout.authority_key())?;
    let served = Plan::load(&layout)?.site(outgoing)?.reaches.clone();
    let mut couriers = try_join_all(served.iter().map(|&reach| courier(&layout, reach))).await?;

    // A witness serves many reaches, of which an earlier try may have changed only some.
    let seats = |roster: &Roster, name: &String| roster.members().any(|it| it.name == *name);
    couriers.retain(|courier| seats(&courier.roster, outgoing));
    ensure!(!couriers.is_empty(), "{outgoing} is not in the roster");
    let seated = couriers.iter().any(|courier| seats(&courier.roster, incoming));
    ensure!(!seated, "{incoming} is already in the roster");

    let reaches: Vec<_> = couriers.iter().map(|it| (it.key, it.roster.clone())).collect();
    let member = newcomer::provision(&layout, incoming, outgoing, &reaches)?;
    start(&layout, incoming)?;
    note(format_args!("{incoming} is running at {}", member.peer));

    let change = Change::Swap { outgoing: outgoing.clone(), incoming: member };
    let patience = Duration::from_secs(args.timeout_s.into());
    let carry = async |courier: &mut Courier| {
        let order = sign(&authority, &courier.roster, change.clone(), patience);
        courier.carry_and(&order, patience, |new| newcomer::spread_contacts(&layout, new)).await
    };
    join_all(couriers.iter_mut().map(carry)).await.into_iter().collect()
}

pub async fn retire(args: RetireArgs) -> Result<()> {
    const VALID_FOR: Duration = Duration::from_secs(60);
    let layout = Layout::open(&args.dir)?;
    let authority = load_identity(&layout.authority_key())?;
    let mut courier = courier(&layout, args.reach).await?;
    let Roster { reach, generation, stations, .. } = &courier.roster;
    let reports = courier.reports(stations).await;
    let holders = reports.values().filter(|it| it.holds_share && it.generation == *generation);
    let (holders, needed) = (holders.count(), courier.roster.quorum().honest_alone());
    ensure!(
        holders >= needed,
        "only {holders} stations of {reach} say that they hold a share of generation {generation}, \
         and it takes {needed} to sign: erasing the old shares now could lose the key"
    );
    let order = sign(&authority, &courier.roster, Change::Retire, VALID_FOR);
    courier.carry(&order, VALID_FOR).await
}

async fn courier(layout: &Layout, id: ReachId) -> Result<Courier> {
    let reach = Reach::of(layout, &Plan::load(layout)?, id)?;
    let key = reach.key().with_context(|| format!("{id} has not made its key yet"))?;
    let servers: Vec<_> = reach.servers.iter().map(|server| server.address.as_str()).collect();
    Courier::find(id, key, reach.schedule, &servers).await
}

/// A newcomer that dies after it has started is seated all the same, and gets its share later.
fn start(layout: &Layout, name: &str) -> Result<()> {
    let liars = Manifest::load(layout)?.liars();
    let started =
        basin_cluster::up(layout, &Launch { name: Some(name.into()), ..up::launch(liars)? })?;
    if layout.pid_file(name).exists() { Ok(()) } else { started.check() }
}

fn sign(authority: &Identity, roster: &Roster, change: Change, valid_for: Duration) -> SignedOrder {
    let (reach, generation, issued_ms) = (roster.reach, roster.generation, now_ms());
    let expires_ms = issued_ms + valid_for.as_millis() as u64;
    Order { reach, generation, issued_ms, expires_ms, change }.sign(authority)
}
