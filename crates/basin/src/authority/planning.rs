//! `basin plan`: from a list of changes to a checked list of steps for each reach. It needs no secret.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use basin_cluster::Layout;
use basin_protocol::orders::List;

use super::bundle::{Bundle, Chain};
use super::checks::check;
use super::closed_reaches::{WAIVING_ORDERS, check_leavers, leavers_in};
use super::draft::{Draft, draft};
use super::register::Register;
use super::request::Request;
use super::resizing::Lowering;
use super::routing::route;
use super::sheet::{self, Identities};
use super::stages::{Excused, Prospect};
use super::standing::Standing;
use super::swap_precheck::{check_shares, obstacle};
use super::witness_client::{Courier, in_each};
use super::{newcomers, succession, words};
use crate::shared::missing_reaches::warn_of_missing_reaches;
use crate::shared::system::{note, say};

const HOUR_MS: u64 = 60 * 60 * 1000;

#[derive(clap::Args)]
pub struct Args {
    /// A directory with the reaches' charters, beside which their rosters are kept, or a basin's
    dir: PathBuf,
    /// A CSV file with the header `out,in` for swaps. docs/keys.md has the other columns
    list: PathBuf,
    /// Where to write the plan, which is no secret
    #[arg(short, long, value_name = "PLAN")]
    output: PathBuf,
    #[command(flatten)]
    validity: Validity,
    #[command(flatten)]
    excused: Excused,
    #[command(flatten)]
    lowering: Lowering,
    /// A relay or witness to ask for rosters, if the witnesses known here have all left
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
    /// How long to wait for the witnesses
    #[arg(long, default_value_t = 20)]
    timeout_s: u32,
}

#[derive(clap::Args)]
pub struct Validity {
    /// For how many hours from now the orders may be sent and carried out
    #[arg(long, default_value_t = 72, value_parser = clap::value_parser!(u64).range(1..=List::MAX_LIFE_MS / HOUR_MS))]
    valid_for_h: u64,
}

impl Validity {
    pub fn ms(&self) -> u64 {
        self.valid_for_h * HOUR_MS
    }
}

/// Every reach that the operator's directory knows.
pub struct Basin<'a> {
    pub dir: &'a Path,
    pub excused: &'a Excused,
    /// `None` where each site keeps its own secrets.
    pub layout: Option<&'a Layout>,
    pub registers: &'a [Register],
}

impl Basin<'_> {
    /// A checked draft for each courier's reach. Only then are the newcomers that have no identity
    /// provisioned and started. It also returns what must be done for those of other machines.
    pub async fn draft_all(
        &self,
        couriers: &[Courier],
        standings: &[Standing],
        requests: &mut [Request],
        valid_ms: impl Fn(&Courier) -> u64,
    ) -> Result<(Vec<Draft>, Vec<String>)> {
        in_each(couriers.iter().zip(standings), async |(it, standing)| {
            check_shares(&it.register, standing, requests).await
        })
        .await?;
        let draft_and_check = |requests: &[Request]| {
            let each = couriers.iter().zip(standings);
            let drafts =
                each.map(|(it, standing)| draft(&it.register, standing, requests, valid_ms(it)));
            let drafts = drafts.collect::<Result<Vec<_>>>()?;
            let lists = couriers
                .iter()
                .zip(&drafts)
                .map(|(it, draft)| (it.register.clone(), draft.list.clone()));
            check(&Vec::from_iter(lists), self.registers).map(|warnings| (drafts, warnings))
        };
        let mut packs = Vec::new();
        let drafts = draft_and_check(requests)?.0;
        let leaving = Vec::from_iter(couriers.iter().zip(&drafts).flat_map(|(it, draft)| {
            leavers_in(&it.register, draft.fresh.iter().map(|at| &draft.list.steps[*at]))
        }));
        let checked = check_leavers(self.dir, self.registers, &leaving, WAIVING_ORDERS).await;
        checked.context("nothing is signed")?;
        in_each(couriers.iter().zip(drafts), async |(courier, draft)| {
            match Prospect::of(courier.register.rosters(), &draft) {
                Some(prospect) => prospect.check(self.dir, self.excused).await,
                None => Ok(()),
            }
        })
        .await?;
        if let Some(layout) = self.layout {
            packs = newcomers::provide(layout, couriers, requests)?;
        }
        let (drafts, warnings) = draft_and_check(requests)?;
        warnings.iter().for_each(|it| note(format_args!("warning: {it}")));
        for ((courier, standing), draft) in couriers.iter().zip(standings).zip(&drafts) {
            succession::announce(&courier.register, standing, &draft.list);
        }
        Ok((drafts, packs))
    }
}

pub async fn run(args: Args) -> Result<()> {
    let layout = Layout::open(&args.dir).ok();
    let registers = Register::open_all(&args.dir)?;
    let identities = if layout.is_some() {
        Identities::Provisioned
    } else {
        Identities::Entries { desk: &args.dir }
    };
    let mut requests = sheet::read(&args.list, identities)?;
    args.lowering.allow(&mut requests);
    ensure!(!requests.is_empty(), "{} lists no change", args.list.display());
    warn_of_missing_reaches(&args.dir).await;

    // Every reach is brought up to date first, since a name may be of a roster that is not here yet.
    let patience = Duration::from_secs(args.timeout_s.into());
    let mut couriers =
        in_each(registers, async |it| Courier::new(it, &args.server, patience).await).await?;
    let registers = Vec::from_iter(couriers.iter().map(|it| it.register.clone()));
    let mut requests = route(&requests, &registers)?;
    couriers.retain(|courier| requests.iter().any(|it| it.reach == Some(courier.reach)));
    let standings = in_each(&mut couriers, async |it| it.standing().await).await?;

    let basin = Basin {
        dir: &args.dir,
        excused: &args.excused,
        layout: layout.as_ref(),
        registers: &registers,
    };
    let (drafts, packs) =
        basin.draft_all(&couriers, &standings, &mut requests, |_| args.validity.ms()).await?;
    packs.iter().for_each(note);
    let (mut lists, mut paragraphs) = (Vec::new(), Vec::new());
    for ((Courier { reach, register, .. }, standing), draft) in
        couriers.iter().zip(&standings).zip(drafts)
    {
        if !draft.asks_for_something() {
            note(format_args!("{reach}: all that the list asks for is done already"));
            continue;
        }
        if let Some(why) = obstacle(register, standing, &draft) {
            note(format_args!("warning: as things stand, a swap will wait: {why}"));
        }
        paragraphs.push(words::list(register, &draft.list, &draft.succession.taken_back));
        lists.push((Chain::of(register)?, draft.list, draft.succession));
    }
    Bundle::Plan(lists).write(&args.output)?;
    paragraphs.iter().try_for_each(say)?;
    note(format_args!("Take {} to the authority, for `basin order sign`.", args.output.display()));
    Ok(())
}
