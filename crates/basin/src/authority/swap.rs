//! `basin swap` (R1, R4).
//!
//! How far a swap has come is read from the rosters, so running it again carries on. Only the plan
//! says whose place an added witness takes.

use std::iter::successors;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::{Plan, Role, Running, newcomer, pack_newcomer};
use basin_protocol::roster::Change;
use basin_reading::Member;

use super::courier::Courier;
use super::office::{Office, OfficeArgs, in_each};
use super::register::Register;
use super::retire::Absent;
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
    #[command(flatten)]
    absent: Absent,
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
    // Another swap may have changed the plan while this one waited for the registers.
    let plan = Plan::load(&office.layout)?;
    let mut keys = Vec::new();
    for Courier { reach, register, .. } in &couriers {
        args.progress(register, &plan)?;
        register.check_authority(&office.authority)?;
        let key = Reach::of(&office.layout, &office.plan, *reach)?.with_proven_key().await.key();
        keys.push((*reach, key.with_context(|| format!("{reach} has not made its key yet"))?));
    }

    // Once a roster names it, its identity may be on its own host alone.
    let seated = couriers.iter().find_map(|it| it.register.member(incoming)).cloned();
    let newcomer = match &seated {
        Some(member) => member.clone(),
        None => newcomer::provision(&office.layout, incoming, outgoing, &keys)?,
    };
    let plan = Plan::load(&office.layout)?;
    let site = plan.site(incoming)?;
    if site.is_here() {
        office.start(incoming)?;
        note(format_args!("{incoming} is running at {}", newcomer.peer));
    } else if seated.is_none() && !office.layout.newcomer(incoming).join("basin.json").exists() {
        bail!(
            "{incoming} is to run on {}. Copy what is in {} into the basin's directory there, run \
             `basin up` on that, and then run this command again",
            site.host,
            pack_newcomer(&office.layout, incoming)?.display()
        );
    }
    in_each(&mut couriers, async |courier| {
        args.carry_out(&office, courier, &newcomer, &plan).await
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
        plan: &Plan,
    ) -> Result<()> {
        let is_here = plan.site(&self.incoming)?.is_here();
        let is_running = || {
            let (name, log) = (&self.incoming, office.layout.log(&self.incoming));
            let running = Running::find(&office.layout, name).map(drop);
            running
                .or((!is_here).then_some(()))
                .with_context(|| format!("{name} has stopped: see {}", log.display()))
        };
        let mut has_left_early = false;
        loop {
            let register = &courier.register;
            match self.progress(register, plan)? {
                Progress::Nothing => {
                    let (outgoing, incoming) = (register.key_of(&self.outgoing)?, newcomer.clone());
                    let change = match register.newest().station_seat(&outgoing) {
                        Some(_) => {
                            let change = Change::SwapStation { outgoing, incoming };
                            if !is_here && !self.absent.without.contains(&self.incoming) {
                                register.check(&office.authority, &change)?;
                                courier.await_call(newcomer).await?;
                            }
                            change
                        }
                        None => {
                            courier.await_start(&incoming, &office.authority, is_running).await?;
                            if plan.has_hosts() && !self.absent.without.contains(&self.incoming) {
                                courier.await_quorum_with(&incoming).await?;
                            }
                            Change::AddWitness(incoming)
                        }
                    };
                    office.sign(courier, change, &[], is_running).await?;
                }
                Progress::Added(generation) => {
                    let leaver = register.key_of(&self.outgoing)?;
                    courier.deliver(generation).await?;
                    has_left_early =
                        !courier.await_links_or_cure(&self.incoming, Some(leaver)).await?;
                    let change = Change::RemoveWitness(leaver);
                    office.sign(courier, change, &self.absent.without, || Ok(())).await?;
                }
                Progress::All(generation) => {
                    courier.deliver(generation).await?;
                    courier.see_through(generation).await?;
                    // An earlier run may have removed the leaver early, too.
                    let may_be_shut_out =
                        plan.has_hosts() && plan.site(&self.incoming)?.role == Role::Witness;
                    if has_left_early || may_be_shut_out && courier.is_cut_off(newcomer).await {
                        courier.await_links(&self.incoming).await?;
                    }
                    return Ok(());
                }
            }
        }
    }

    /// The member that the newcomer was provisioned to replace. If that one has left, the newcomer
    /// has also taken on what was owed to it.
    fn meant<'a>(&self, register: &Register, plan: &'a Plan) -> Option<&'a String> {
        let replaced_by = |name: &str| plan.site(name).ok()?.replaces.as_ref();
        let line = successors(replaced_by(&self.incoming), |name| replaced_by(name));
        let is_end = |name: &&String| **name == self.outgoing || register.member(name).is_some();
        line.take(plan.sites.len()).find(is_end).or(replaced_by(&self.incoming))
    }

    fn progress(&self, register: &Register, plan: &Plan) -> Result<Progress> {
        let Self { outgoing, incoming, .. } = self;
        ensure!(outgoing != incoming, "{incoming} cannot take its own place");
        let (is_old_seated, is_new_seated) =
            (register.member(outgoing).is_some(), register.member(incoming).is_some());
        let way_out = match register.newest().witnesses.iter().any(|it| it.name == *outgoing) {
            true => ". If a swap has left a witness too many, `order remove-witness` takes it out",
            false => "",
        };
        if let Some(progress) = self.last_signed(register, self.meant(register, plan)) {
            ensure!(is_new_seated, "{incoming} has left the roster again{way_out}");
            return Ok(progress);
        }
        ensure!(is_old_seated, "{outgoing} is not in the roster");
        ensure!(!is_new_seated, "{incoming} is already in the roster{way_out}");
        Ok(Progress::Nothing)
    }

    /// The newest roster that this very swap would have signed.
    fn last_signed(&self, register: &Register, meant: Option<&String>) -> Option<Progress> {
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
        if meant.is_some_and(|it| *it != self.outgoing) {
            return None;
        }
        // Other swaps may have come in between, whole or in part.
        let removed = register.changes().find(|(generation, change)| {
            *generation > added && matches!(change, Change::RemoveWitness(key) if is_leaver(key))
        });
        if let Some((generation, _)) = removed {
            return Some(Progress::All(generation));
        }
        let is_witness = register.newest().witnesses.iter().any(|it| it.name == self.outgoing);
        (is_witness && meant.is_some()).then_some(Progress::Added(added))
    }
}
