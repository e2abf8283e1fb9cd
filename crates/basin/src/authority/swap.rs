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
                            courier.await_start(&incoming).await;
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
        let mut of_witnesses = (register.changes())
            .filter(|(_, it)| matches!(it, Change::AddWitness(_) | Change::RemoveWitness(_)));
        let (last, before) = (of_witnesses.next()?, of_witnesses.next());
        let adds_newcomer = |(_, change): (u64, &Change)| matches!(change, Change::AddWitness(witness) if witness.name == self.incoming);
        match last {
            (generation, Change::RemoveWitness(key)) if is_leaver(key) => {
                before.is_some_and(adds_newcomer).then_some(Progress::All(generation))
            }
            (generation, _) => {
                let is_witness =
                    register.newest().witnesses.iter().any(|it| it.name == self.outgoing);
                (is_witness && adds_newcomer(last)).then_some(Progress::Added(generation))
            }
        }
    }
}
