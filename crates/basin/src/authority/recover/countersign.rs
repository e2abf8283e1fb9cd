//! A keeper has its witness countersign a recovery (O13).

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_node::WitnessConfig;
use basin_node::keys::load_identity;
use basin_protocol::Identity;
use basin_protocol::disaster_recovery::{Consent, Request};
use basin_protocol::orders::Order;
use basin_protocol::statement::Statement;
use basin_reading::Member;

use super::order::{Checked, hash};
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::system::note;

#[derive(clap::Args)]
pub struct CountersignArgs {
    /// What `basin recover sign` wrote. `basin order show` says it in words
    order: PathBuf,
    /// The configuration of the witness, which must be running on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The order's hash, as the authority has told you in person or by telephone
    #[arg(long)]
    hash: String,
}

impl CountersignArgs {
    pub async fn run(self) -> Result<()> {
        let (mut orders, config) =
            (Checked::read_all(&self.order)?, WitnessConfig::load(&self.config)?);
        let entered = String::from_iter(self.hash.chars().filter(char::is_ascii_alphanumeric));
        ensure!(
            entered.eq_ignore_ascii_case(&hash(&orders).to_string()),
            "{} has another hash, so nothing is countersigned. Ask the authority",
            self.order.display()
        );
        let identity = load_identity(&config.identity)?;
        orders.retain(|it| it.countersigners().any(|it| it.key == identity.key()));
        ensure!(!orders.is_empty(), "the order does not list {}: stop it for good", config.name);
        let WitnessConfig { name, peer, http, .. } = config;
        let witness = Member { name, key: identity.key(), peer, http };
        in_each(&orders, async |order| {
            let courier = Courier::unasked(order.register.clone(), Duration::ZERO);
            countersign(&courier, order, &witness, &identity).await
        })
        .await?;
        note(format_args!("{} has countersigned.", witness.name));
        Ok(())
    }
}

/// Gives a running witness the rosters that it lacks, and its keeper's consent.
pub async fn countersign(
    courier: &Courier,
    order: &Checked,
    witness: &Member,
    identity: &Identity,
) -> Result<()> {
    let (reach, rosters, Member { name, http, .. }) =
        (courier.reach, order.register.rosters(), witness);
    let answer = courier.answer_of(witness).await;
    let keys = answer.with_context(|| format!("{reach}: {name} does not answer at {http}"))?.keys;
    for amendment in rosters.since(keys.generation + 1).iter().filter_map(|it| it.amendment.clone())
    {
        // One that is on another branch refuses these, and finds them in the recovery.
        _ = courier.post(witness, &Order::Amend(amendment)).await;
    }
    let consent = Consent(order.approval).sign(rosters.charter().scope, identity);
    let request = Request::Countersign(Box::new(order.amendment.clone()), consent);
    let taken = courier.post(witness, &request.into()).await;
    taken.with_context(|| format!("{reach}: {name} has not countersigned"))
}
