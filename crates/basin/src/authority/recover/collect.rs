//! Collecting the evidence for a recovery (O12).

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use basin_api::wire::ProofJson;
use basin_protocol::disaster_recovery::{Evidence, Request};
use basin_protocol::statement::decode;
use basin_reading::Member;
use futures_util::future::join_all;

use super::choice::worth_recovering;
use super::losses::Losses;
use crate::authority::bundle::{Bundle, Chain};
use crate::authority::register::Register;
use crate::authority::witness_client::{Courier, in_each};
use crate::shared::source::rosters_of;
use crate::shared::system::{note, now_ms};

#[derive(clap::Args)]
pub struct CollectArgs {
    /// A charter, or a directory of them
    charters: PathBuf,
    /// Where to write the evidence, which is no secret
    #[arg(short, long, value_name = "EVIDENCE")]
    output: PathBuf,
    /// Another witness or station to ask, such as one that is no longer at its listed address
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
    /// How long to wait for enough witnesses and stations
    #[arg(long, default_value_t = 60)]
    timeout_s: u32,
    #[command(flatten)]
    losses: Losses,
}

impl CollectArgs {
    pub async fn run(self) -> Result<()> {
        let patience = Duration::from_secs(self.timeout_s.into());
        let mut registers = Register::open_all(&self.charters)?;
        if self.charters.is_dir() {
            registers = worth_recovering(registers, &self.server).await?;
        }
        let collected = in_each(registers, async |register| {
            let courier = Courier::new(register, &self.server, patience).await?;
            Ok((Chain::of(&courier.register)?, collect(&courier, &self.server, self.losses).await?))
        });
        Bundle::Evidence(collected.await?).write(&self.output)?;
        let name = self.output.display();
        note(format_args!("Take {name} to the authority, for `basin recover sign`."));
        Ok(())
    }
}

/// Asks until the evidence is enough to sign on. Liars may answer first, so every station has a period.
pub async fn collect(courier: &Courier, servers: &[String], losses: Losses) -> Result<Evidence> {
    let (known, roster) = (courier.register.rosters(), courier.register.newest());
    let mut addresses = BTreeSet::from_iter(servers.iter().cloned());
    addresses.extend(roster.witnesses.iter().map(|it| it.http.clone()));
    let (began, period) = (Instant::now(), Duration::from_millis(roster.schedule.period_ms));
    let (mut evidence, mut answered) = (Evidence::default(), BTreeSet::new());
    loop {
        let asked = addresses.iter().map(|it| ask(courier, it, !answered.contains(it)));
        for (address, shown) in addresses.iter().zip(join_all(asked).await) {
            let Some(shown) = shown else { continue };
            answered.insert(address.clone());
            evidence.include(shown, roster.schedule.epoch_at(now_ms()));
        }
        let needed = roster.witness_quorum().one_honest();
        let lack = match losses.weigh(&evidence, known, &[]) {
            _ if answered.len() < needed => format!(
                "{} of its witnesses answer, and a recovery needs {needed}. Start one more, if need \
                 be on a new machine with a backup of its identity.key",
                answered.len()
            ),
            Ok(it) if it.holders.len() == roster.stations.len() => return Ok(evidence),
            // Every station that is left must have had time to show a later record.
            Ok(it) if it.holders.len() < it.needed && began.elapsed() < 3 * period => {
                "some stations may not have answered yet".into()
            }
            Ok(_) if began.elapsed() > period || courier.is_out_of_time() => return Ok(evidence),
            Ok(_) => "some stations have not answered yet".into(),
            Err(lacking) => format!("{lacking}. If they are up, check the clock here"),
        };
        if courier.is_out_of_time() {
            bail!("{} cannot be recovered yet: {lack}", courier.reach);
        }
        courier.rest().await;
    }
}

/// A station makes no survey, but shows its rosters and its newest record.
async fn ask(courier: &Courier, address: &str, wants_rosters: bool) -> Option<Evidence> {
    let known = courier.register.rosters();
    let server = &Member { http: address.into(), ..Member::clone(&known.newest().witnesses[0]) };
    let mut shown = if courier.post(server, &Request::Survey.into()).await.is_ok() {
        decode(&courier.get::<ProofJson>(server, "proofs/evidence").await?.proof.0).ok()?
    } else {
        let head = decode(&courier.get::<ProofJson>(server, "proofs/key").await?.proof.0).ok()?;
        Evidence { heads: vec![head], ..Evidence::default() }
    };
    shown.chains.clear();
    if wants_rosters {
        let own =
            rosters_of(&courier.client, address, known.up_to(known.bridge().generation)).await;
        shown.chains.push(own.since(1).iter().filter_map(|it| it.amendment.clone()).collect());
    }
    Some(shown)
}
