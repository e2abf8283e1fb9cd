//! Signing one change without a plan, from the authority's own copy of the charter and its rosters.
//!
//! The signer then knows nothing of the reach's present. So the expiry comes from its own clock, and
//! the order cancels whatever is unfinished of the list before.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use basin_cluster::Address;

use super::amend::NewSettings;
use super::bundle::{Bundle, Chain};
use super::checks::check;
use super::draft::draft;
use super::found::{self, Founders};
use super::planning::Validity;
use super::register::Register;
use super::request::{Action, Newcomer, Request};
use super::retire::Absent;
use super::routing::route;
use super::sheet::read_entry;
use super::signer::Signer;
use super::standing::Standing;
use super::succession::Succession;
use super::swap::{Guarded, NewTable};
use super::words;
use crate::shared::system::{note, now_ms};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign an order to make the reach's key without founders that are absent or do not answer
    Found {
        #[command(flatten)]
        files: Files,
        #[command(flatten)]
        founders: Founders,
    },
    /// Sign, without a plan, that one member's place goes to another
    Swap {
        #[command(flatten)]
        signing: Signing,
        /// The station or witness that leaves
        #[arg(long = "out", value_name = "NAME")]
        outgoing: String,
        /// What `basin keygen` printed for the one that takes its place
        #[arg(long = "in", value_name = "FILE")]
        incoming: PathBuf,
        #[command(flatten)]
        table: NewTable,
        #[command(flatten)]
        guarded: Guarded,
    },
    /// Sign, without a plan, that a station leaves at once, as after a theft
    Vacate {
        #[command(flatten)]
        signing: Signing,
        #[arg(long = "out", value_name = "NAME")]
        outgoing: String,
    },
    /// Sign, without a plan, that a witness joins
    AddWitness {
        #[command(flatten)]
        signing: Signing,
        /// What `basin keygen` printed for it
        #[arg(long = "in", value_name = "FILE")]
        incoming: PathBuf,
    },
    /// Sign, without a plan, that a witness leaves
    RemoveWitness {
        #[command(flatten)]
        signing: Signing,
        #[arg(long = "out", value_name = "NAME")]
        outgoing: String,
        // Gains a removal at once. Off, since the leaver may hold the only copy of old readings.
        // Turn it on when those are lost anyway, or the leaver is stolen. No gain was measured
        // (journal/bugs/recovery/bug-114-history-left-behind.md).
        /// Do not wait until the witnesses that stay hold the whole history, as when some is lost for
        /// good. Keep the leaver's archive
        #[arg(long)]
        despite_lacking_history: bool,
        #[command(flatten)]
        absent: Absent,
    },
    /// Sign other settings, without a plan
    Set {
        #[command(flatten)]
        signing: Signing,
        #[command(flatten)]
        settings: NewSettings,
    },
    /// Sign, without a plan, that a station or witness has another address
    Move {
        #[command(flatten)]
        signing: Signing,
        #[arg(long)]
        name: String,
        /// Where its peers will reach it
        #[arg(long, value_name = "HOST:PORT")]
        peer: Address,
        /// Where it will serve HTTP [default: as --peer]
        #[arg(long, value_name = "HOST:PORT")]
        http: Option<Address>,
    },
    /// Sign, without a plan, that old shares are erased though some stations have confirmed no new one
    Retire {
        #[command(flatten)]
        signing: Signing,
        #[command(flatten)]
        absent: Absent,
    },
}

#[derive(clap::Args)]
pub struct Files {
    /// Where to write the order, which is no secret
    order: PathBuf,
    /// A copy of the charter, with the sender's newest file of rosters beside it
    #[arg(long, value_name = "FILE")]
    charter: PathBuf,
    /// The authority's secret key, in a file or a pipe
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
}

#[derive(clap::Args)]
pub struct Signing {
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    validity: Validity,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let newcomer = |path: PathBuf| read_entry(&path).map(Newcomer::Entry);
        match self {
            Self::Found { files, founders } => {
                let (register, signer) = files.open()?;
                let waiver = founders.waive(&register, &signer.authority)?;
                Bundle::Found(Chain::of(&register)?, waiver).write(&files.order)?;
                note(found::describe(&register, &waiver.statement));
                Ok(())
            }
            Self::Swap { signing, outgoing, incoming, table, guarded } => {
                let incoming = newcomer(incoming)?;
                let mut requests = Vec::from_iter(table.request(&incoming)?);
                let swap = Action::Swap { outgoing, incoming };
                requests.push(Request { is_guarded: guarded.despite_old_shares, ..swap.into() });
                signing.sign(&requests)
            }
            Self::Vacate { signing, outgoing } => signing.sign(&[Action::Vacate(outgoing).into()]),
            Self::AddWitness { signing, incoming } => {
                signing.sign(&[Action::AddWitness(newcomer(incoming)?).into()])
            }
            Self::RemoveWitness { signing, outgoing, despite_lacking_history, absent } => {
                let without = absent.without;
                signing.sign(&[Request {
                    despite_lacking_history,
                    without,
                    ..Action::RemoveWitness(outgoing).into()
                }])
            }
            Self::Set { signing, settings } => signing.sign(&settings.requests(None)?),
            Self::Move { signing, name, peer, http } => {
                let (http, peer) = (http.as_ref().unwrap_or(&peer).to_string(), peer.to_string());
                signing.sign(&[Action::Move { name, peer, http }.into()])
            }
            Self::Retire { signing, absent } => {
                signing.sign(&[Request { without: absent.without, ..Action::Retire.into() }])
            }
        }
    }
}

impl Files {
    fn open(&self) -> Result<(Register, Signer)> {
        Ok((Register::open(&self.charter)?, Signer::open(&self.authority, &self.order)?))
    }
}

impl Signing {
    fn sign(&self, requests: &[Request]) -> Result<()> {
        let (register, signer) = self.files.open()?;
        let last_number = register.rosters().last_list();
        let standing =
            Standing { time_ms: now_ms(), has_key: true, last_number, ..Standing::default() };
        let requests = route(requests, std::slice::from_ref(&register))?;
        let draft = draft(&register, &standing, &requests, self.validity.ms())?;
        ensure!(
            draft.asks_for_something(),
            "that changes nothing in roster {}. If there is a later one, bring the sender's file of rosters",
            register.newest().generation
        );
        let warnings = check(&[(register.clone(), draft.list.clone())], &[])?;
        let order = signer.sign(&register, draft.list)?;
        let cancels_all = Succession::default();
        let what = words::list(&register, &order.statement, &[]);
        Bundle::Orders(vec![(Chain::of(&register)?, cancels_all, order)])
            .write(&self.files.order)?;
        note(format_args!(
            "{what}\nOnce sent, it cancels whatever is unfinished of earlier orders."
        ));
        warnings.iter().for_each(|it| note(format_args!("warning: {it}")));
        Ok(())
    }
}
