//! `basin order`: signing on a machine that needs no network, and sending from another that holds no
//! secret.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use basin_protocol::orders::List;
use basin_protocol::statement::Signed;

use super::bundle::{Bundle, Chain};
use super::checks::check;
use super::closed_reaches::{WAIVING_ORDERS, check_before_sending, leavers_in};
use super::delivery::Delivery;
use super::effects::warn_of_other_reaches;
use super::erasure::conclude;
use super::key::load_authority;
use super::register::{Register, own_copy};
use super::signer::{Numbers, Signer, is_confirmed};
use super::witness_client::{Courier, in_turn};
use super::{found, recover, single, succession, words};
use crate::shared::system::{block_on, note, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say in words what a plan, or signed orders, would have the reaches do
    Show { file: PathBuf },
    /// Show a plan in words, and sign it. It needs no network and no clock
    Sign(SignArgs),
    /// Hand signed orders to their reaches, and follow each step until it is carried out
    Send(SendArgs),
    #[command(flatten)]
    Single(single::Command),
}

#[derive(clap::Args)]
pub struct SignArgs {
    /// What `basin plan` wrote
    plan: PathBuf,
    /// Where to write the orders, which are no secret
    #[arg(short, long, value_name = "ORDERS")]
    output: PathBuf,
    /// The authority's secret key, in a file or a pipe
    #[arg(long, value_name = "FILE", default_value = "authority.key")]
    authority: PathBuf,
    /// For a rebuild: the key before that, if the stations were lost just after it was changed
    #[arg(long, value_name = "FILE")]
    former_authority: Vec<PathBuf>,
    // Gains signing without a terminal. Off, since a plan comes from a machine that is online. Turn it
    // on after reading `order show`. No gain was measured (journal/keys/orders-at-the-desk.md).
    /// Sign without asking
    #[arg(short, long)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct SendArgs {
    orders: PathBuf,
    /// A copy of the charter, or the directory of `basin plan`. The new rosters are kept there
    #[arg(long, visible_alias = "dir", value_name = "PATH")]
    charter: Option<PathBuf>,
    /// A relay or witness to ask for rosters, if the witnesses known here have all left
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
    /// How long to wait, beyond the time that the steps take. The orders stay with the reach after that
    #[arg(long, default_value_t = 180)]
    timeout_s: u32,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Show { file } => show(&file),
            Self::Sign(args) => args.sign(),
            Self::Send(args) => block_on(args.send()),
            Self::Single(command) => command.run(),
        }
    }
}

fn show(path: &Path) -> Result<()> {
    match Bundle::read(path)? {
        Bundle::Plan(lists) => {
            say("A plan, not signed.")?;
            lists.iter().try_for_each(|(chain, list, succession)| {
                say(words::list(&chain.check()?, list, &succession.taken_back))
            })
        }
        Bundle::Orders(orders) => {
            let registers = orders
                .iter()
                .map(|(chain, _, order)| genuine(chain, order))
                .collect::<Result<Vec<_>>>()?;
            say("Signed orders.")?;
            registers.iter().zip(&orders).try_for_each(|(it, (_, succession, order))| {
                say(words::list(it, &order.statement, &succession.taken_back))
            })
        }
        Bundle::Evidence(_) => say("Evidence for `basin recover sign`, which orders nothing."),
        Bundle::Recovery(orders) => recover::show(&orders),
        Bundle::Found(chain, waiver) => say(found::describe(&chain.check()?, &waiver.statement)),
    }
}

/// The rosters that an order was made for, if their authority has signed it.
fn genuine(chain: &Chain, order: &Signed<List>) -> Result<Register> {
    let register = chain.check()?;
    let roster = register.newest();
    let is_signed = order.check(roster.charter_scope, &roster.settings.authority).is_ok();
    ensure!(is_signed, "{}: the order is not signed by the reach's authority", roster.reach);
    Ok(register)
}

impl SignArgs {
    fn sign(&self) -> Result<()> {
        let Bundle::Plan(plan) = Bundle::read(&self.plan)? else {
            bail!("{} is signed already: send it with `basin order send`", self.plan.display());
        };
        let numbers = Numbers::of(&self.authority, &self.output);
        let lists = plan.iter().map(|(chain, list, _)| {
            let register = chain.check()?;
            let number = numbers.next(&register, list.number);
            Ok((register, List { number, ..list.clone() }))
        });
        let lists = lists.collect::<Result<Vec<_>>>()?;
        let warnings = check(&lists, &[])?;
        let paragraphs =
            Vec::from_iter(lists.iter().zip(&plan).map(|((it, list), (.., succession))| {
                words::list(it, list, &succession.taken_back)
            }));
        // An output that is closed ends other commands well. Here it must not pass for a signature.
        say(paragraphs.join("\n"))
            .ok()
            .context("the plan cannot be shown, so nothing is signed")?;
        warnings.iter().for_each(|it| note(format_args!("warning: {it}")));

        let mut signer = Signer::open(&self.authority, &self.output)?;
        signer.former =
            self.former_authority.iter().map(|it| load_authority(it)).collect::<Result<_>>()?;
        lists.iter().try_for_each(|(it, _)| it.check_authority(&signer.authority))?;
        ensure!(self.yes || is_confirmed()?, "nothing is signed");
        let sign = |((chain, _, succession), (register, list))| {
            Ok((chain, succession, signer.sign_as_numbered(&register, list)?))
        };
        Bundle::Orders(plan.into_iter().zip(lists).map(sign).collect::<Result<_>>()?)
            .write(&self.output)?;
        note(format_args!("Signed. Take {} back, for `basin order send`.", self.output.display()));
        Ok(())
    }
}

impl SendArgs {
    async fn send(&self) -> Result<()> {
        let (began, bundle) = (Instant::now(), Bundle::read(&self.orders)?);
        let kept = self.charter.as_deref().map(Register::open_all).transpose()?;
        let orders = match bundle {
            Bundle::Plan(_) => {
                bail!("{} is not signed yet: see `basin order sign`", self.orders.display())
            }
            Bundle::Found(chain, waiver) => {
                let register = own_copy(chain.check()?, kept.as_deref())?;
                return found::deliver(&mut self.courier(register).await?, waiver).await;
            }
            Bundle::Evidence(_) | Bundle::Recovery(_) => {
                bail!("{} is part of a recovery: see `basin recover --help`", self.orders.display())
            }
            Bundle::Orders(orders) => orders,
        };
        let mut deliveries = Vec::new();
        for (chain, succession, order) in &orders {
            let planned = genuine(chain, order)?;
            deliveries.push((
                planned.newest().generation,
                own_copy(planned, kept.as_deref())?,
                order,
                succession,
            ));
        }
        in_turn(deliveries, async |(planned_at, register, order, succession)| {
            let (mut courier, list) = (self.courier(register).await?, &order.statement);
            courier.allow_for(list.steps.len());
            let standing = courier.standing().await?;
            succession.check_before(&courier.register, &standing, list)?;
            succession::check_datum(&courier, planned_at, list)?;
            if !succession.has_a_plan() && standing.last_number < list.number {
                let (dir, leaving) =
                    (self.charter.as_deref(), leavers_in(&courier.register, list.steps.iter()));
                let checked = check_before_sending(
                    dir,
                    kept.as_deref().unwrap_or_default(),
                    &leaving,
                    WAIVING_ORDERS,
                );
                checked.await.context("nothing is sent")?;
            }
            succession::announce(&courier.register, &standing, list);
            let every_step = Vec::from_iter(0..list.steps.len());
            let generations =
                Delivery::new(order, planned_at).follow(&mut courier, &every_step).await?;
            succession.check_in_time(&mut courier, planned_at, list).await?;
            conclude(&mut courier, &generations, &list.without).await
        })
        .await?;
        let steps = orders.iter().flat_map(|(.., it)| &it.statement.steps);
        warn_of_other_reaches(steps, kept.as_deref().unwrap_or_default()).await;
        note(format_args!(
            "All orders are carried out, after {:.1} s.",
            began.elapsed().as_secs_f32()
        ));
        Ok(())
    }

    async fn courier(&self, register: Register) -> Result<Courier> {
        Courier::new(register, &self.server, Duration::from_secs(self.timeout_s.into())).await
    }
}
