//! `basin swap` (R1, R4).
//!
//! How far a swap has come is read from the rosters alone, so running it again carries on.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::{Plan, Running, newcomer, pack_newcomer};
use basin_protocol::roster::Change;
use basin_reading::Member;

use super::courier::Courier;
use super::office::{Office, OfficeArgs, in_each};
use super::register::Register;
use crate::source::Reach;
use crate::system::note;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeArgs,
    /// The station or witness that leaves. Its process is left alone
    #[arg(long = "out", value_name = "NAME")]
    outgoing: String,
    /// The one that takes its place, which is provisioned, and started if this machine is a host
    #[arg(long = "in", value_name = "NAME")]
    incoming: String,
}

/// What has been signed of one swap in one reach, by generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Nothing,
    /// The new witness is in, and the old one is not out yet.
    Added(u64),
    All(u64),
}

pub async fn run(args: Args) -> Result<()> {
    let (began, office) = (Instant::now(), Office::open(&args.office)?);
    let Args { outgoing, incoming, .. } = &args;
    let mut couriers = office.couriers(&office.plan.site(outgoing)?.reaches).await?;
    let mut keys = Vec::new();
    for Courier { reach, register, .. } in &couriers {
        args.progress(register)?;
        register.check_authority(&office.authority)?;
        let key = Reach::of(&office.layout, &office.plan, *reach)?.with_proven_key().await.key();
        keys.push((*reach, key.with_context(|| format!("{reach} has not made its key yet"))?));
    }

    let newcomer = newcomer::provision(&office.layout, incoming, outgoing, &keys)?;
    let site = Plan::load(&office.layout)?.site(incoming)?.clone();
    if site.is_here() {
        office.start(incoming)?;
        note(format_args!("{incoming} is running at {}", newcomer.peer));
    } else if !office.layout.newcomer(incoming).join("basin.json").exists() {
        bail!(
            "{incoming} is to run on {}. Copy what is in {} into the basin's directory there, run \
             `basin up` on that, and then run this command again",
            site.host,
            pack_newcomer(&office.layout, incoming)?.display()
        );
    }
    in_each(&mut couriers, async |courier| {
        args.carry_out(&office, courier, &newcomer, site.is_here()).await
    })
    .await?;
    note(format_args!(
        "Swapped {outgoing} for {incoming} in {:.1} s.",
        began.elapsed().as_secs_f32()
    ));
    Ok(())
}

impl Args {
    async fn carry_out(
        &self,
        office: &Office,
        courier: &mut Courier,
        newcomer: &Member,
        is_here: bool,
    ) -> Result<()> {
        let is_running = || {
            let (name, log) = (&self.incoming, office.layout.log(&self.incoming));
            let running = Running::find(&office.layout, name).map(drop);
            running
                .or((!is_here).then_some(()))
                .with_context(|| format!("{name} has stopped: see {}", log.display()))
        };
        loop {
            let register = &courier.register;
            match self.progress(register)? {
                Progress::Nothing => {
                    let (outgoing, incoming) = (register.key_of(&self.outgoing)?, newcomer.clone());
                    let change = match register.newest().station_seat(&outgoing) {
                        Some(_) => Change::SwapStation { outgoing, incoming },
                        None => {
                            courier.await_start(&incoming, is_running).await?;
                            Change::AddWitness(incoming)
                        }
                    };
                    office.sign(courier, change, is_running).await?;
                }
                Progress::Added(generation) => {
                    let change = Change::RemoveWitness(register.key_of(&self.outgoing)?);
                    courier.deliver(generation).await?;
                    office.sign(courier, change, || Ok(())).await?;
                }
                Progress::All(generation) => {
                    courier.deliver(generation).await?;
                    return courier.see_through(generation).await;
                }
            }
        }
    }

    fn progress(&self, register: &Register) -> Result<Progress> {
        let Self { outgoing, incoming, .. } = self;
        ensure!(outgoing != incoming, "{incoming} cannot take its own place");
        let (is_old_seated, is_new_seated) =
            (register.member(outgoing).is_some(), register.member(incoming).is_some());
        if let Some(progress) = self.last_signed(register) {
            ensure!(is_new_seated, "{incoming} has left the roster again");
            return Ok(progress);
        }
        ensure!(is_old_seated, "{outgoing} is not in the roster");
        ensure!(!is_new_seated, "{incoming} is already in the roster");
        Ok(Progress::Nothing)
    }

    /// The newest roster that this very swap would have signed.
    fn last_signed(&self, register: &Register) -> Option<Progress> {
        let is_leaver = |key| register.name_of(key) == self.outgoing;
        let swapped = register.changes().find(|(_, change)| {
            matches!(change, Change::SwapStation { outgoing, incoming }
                if is_leaver(outgoing) && incoming.name == self.incoming)
        });
        if let Some((generation, _)) = swapped {
            return Some(Progress::All(generation));
        }
        let (added, _) = register.changes().find(|(_, change)| {
            matches!(change, Change::AddWitness(witness) if witness.name == self.incoming)
        })?;
        // Other swaps may have come in between, whole or in part.
        let removed = register.changes().find(|(generation, change)| {
            *generation > added && matches!(change, Change::RemoveWitness(key) if is_leaver(key))
        });
        if let Some((generation, _)) = removed {
            return Some(Progress::All(generation));
        }
        let is_witness = register.newest().witnesses.iter().any(|it| it.name == self.outgoing);
        (is_witness && is_removal_owed(register, added)).then_some(Progress::Added(added))
    }
}

/// Whether the reach has had a witness to spare ever since this roster added one. It is counted
/// from before any that were added just ahead of it, for their swaps may have been finished first.
fn is_removal_owed(register: &Register, added: u64) -> bool {
    let rosters = register.rosters().since(0).iter();
    let (before, since): (Vec<_>, Vec<_>) = rosters.partition(|it| it.generation < added);
    let mut usual = usize::MAX;
    for count in before.iter().rev().map(|it| it.witnesses.len()) {
        if count > usual {
            break;
        }
        usual = count;
    }
    since.iter().all(|it| it.witnesses.len() > usual)
}
