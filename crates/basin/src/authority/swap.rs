//! `basin swap`: one swap or a list of them, in a basin that lies in one directory.

use std::iter::successors;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use basin_cluster::{Plan, Role};

use super::office::{Office, OfficeArgs};
use super::register::Register;
use super::request::{Action, Newcomer, Request};
use super::resizing::Lowering;
use super::retire::Absent;
use super::sheet::{self, Identities};
use super::stages::Excused;
use crate::shared::system::note;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    office: OfficeArgs,
    /// The station or witness that leaves. Its process is left alone
    #[arg(long = "out", value_name = "NAME", required_unless_present = "list")]
    outgoing: Option<String>,
    /// The one that takes its place, which is provisioned, and started if this machine is a host
    #[arg(long = "in", value_name = "NAME", required_unless_present = "list")]
    incoming: Option<String>,
    #[command(flatten)]
    table: NewTable,
    /// A CSV file with the header `out,in`, and any number of swaps for any reaches. A row with no `out`
    /// adds a station, and one with no `in` drops it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["outgoing", "incoming", "table"])]
    list: Option<PathBuf>,
    #[command(flatten)]
    guarded: Guarded,
    #[command(flatten)]
    absent: Absent,
    #[command(flatten)]
    excused: Excused,
    #[command(flatten)]
    lowering: Lowering,
}

#[derive(clap::Args)]
pub struct Guarded {
    // Gains a swap at once, with no erasure first. Off, since two leavers' disks and 14 liars hold 16
    // shares. Turn it on for a dead or lying leaver whose disk you hold. No gain was measured
    // (journal/keys/orders-at-the-desk.md).
    /// Your word that the leavers' disks are guarded: locked away until the old shares are erased, and
    /// then destroyed. Otherwise two such disks and the liars may give the key
    #[arg(long)]
    pub despite_old_shares: bool,
}

#[derive(clap::Args)]
pub struct NewTable {
    /// The new station's calibration table, with the header `raw_mm,level_mm`. A reach that has a datum
    /// needs one
    #[arg(long, value_name = "FILE")]
    table: Option<PathBuf>,
}

impl NewTable {
    pub(super) fn request(&self, newcomer: &Newcomer) -> Result<Option<Request>> {
        let Some(path) = &self.table else { return Ok(None) };
        let (station, table) = (newcomer.name().into(), Some(sheet::read_calibration(path)?));
        Ok(Some(Action::Calibrate { station, table }.into()))
    }
}

pub async fn run(mut args: Args) -> Result<()> {
    let (began, mut office) = (Instant::now(), Office::open(&args.office)?);
    office.excused = std::mem::take(&mut args.excused);
    let mut requests = match &args.list {
        Some(list) => sheet::read(list, Identities::Provisioned)?,
        None => Vec::new(),
    };
    let mut done = format!("Carried out {} rows", requests.len());
    if let (Some(outgoing), Some(incoming)) = (args.outgoing.clone(), args.incoming.clone()) {
        done = format!("Swapped {outgoing} for {incoming}");
        let incoming = Newcomer::Named(incoming);
        requests.extend(args.table.request(&incoming)?);
        requests.push(Action::Swap { outgoing, incoming }.into());
    }
    requests.iter_mut().try_for_each(|it| args.add_options(it, &office.plan))?;

    args.lowering.allow(&mut requests);
    let mut requests = office.route(&requests).await?;
    let reaches = Vec::from_iter(requests.iter().filter_map(|it| it.reach));
    let (_locks, mut couriers) = office.couriers(&reaches).await?;
    // Another swap may have changed the plan while this one waited for the locks.
    let plan = Plan::load(&office.layout)?;
    for courier in &couriers {
        let own = requests.iter_mut().filter(|it| it.reach == Some(courier.reach));
        let additions =
            Vec::from_iter(own.filter_map(|it| split_if_half_done(it, &courier.register, &plan)));
        requests.extend(additions);
    }
    office.carry_out(&mut couriers, requests).await?;
    note(format_args!("{done} in {:.1} s.", began.elapsed().as_secs_f32()));
    Ok(())
}

impl Args {
    /// `--without` is for the swaps of witnesses, and `--despite-old-shares` for those of stations.
    fn add_options(&self, request: &mut Request, plan: &Plan) -> Result<()> {
        ensure!(
            !matches!(request.action, Action::Move { .. }),
            "a move restarts its member: use `basin move`"
        );
        let Some(name) = request.action.member() else { return Ok(()) };
        if plan.site(&name.to_lowercase()).is_ok_and(|it| it.role == Role::Witness) {
            let newcomer = request.action.newcomer().map(Newcomer::name);
            request.without.extend(
                self.absent.without.iter().filter(|it| Some(it.as_str()) != newcomer).cloned(),
            );
        } else {
            request.is_guarded |= self.guarded.despite_old_shares;
        }
        Ok(())
    }
}

/// If an earlier run has added this swap's witness, makes the request the removal that is left, and
/// returns the addition, which starts the newcomer if it has stopped. No roster says whose place a
/// witness takes, but the plan does. A newcomer has also taken on what was owed to one that it replaced.
fn split_if_half_done(request: &mut Request, register: &Register, plan: &Plan) -> Option<Request> {
    let Action::Swap { outgoing, incoming } = request.action.clone() else { return None };
    register.member(incoming.name()).filter(|it| register.is_witness(&it.key))?;
    let replaced_by = |name: &str| plan.site(name).ok()?.replaces.as_ref();
    let line = successors(replaced_by(incoming.name()), |name| replaced_by(name));
    let meant = line.take(plan.sites.len()).find(|name| register.member(name).is_some())?;
    (*meant == outgoing).then(|| {
        request.action = Action::RemoveWitness(outgoing);
        Request { action: Action::AddWitness(incoming), ..request.clone() }
    })
}
