//! The authority's commands. The authority signs lists of steps, and the witnesses enact each step
//! once that is safe (O1-O11). So nothing here is trusted with the uniqueness of readings.
//!
//! Every change takes the same way:
//!
//! 1. **Plan.** A [`sheet`] or a command's options give [`request`]s. [`routing`] finds their reaches,
//!    and [`draft`] makes each reach's list, from its [`register`] of rosters and its [`standing`].
//! 2. **Sign.** The lists pass the [`checks`], are shown in [`words`], and go to the [`signer`].
//! 3. **Send.** A [`delivery`] follows each list through a [`witness_client`], and then its [`effects`].
//!
//! `plan` and `order` do that on different machines, with a [`bundle`] between them. `swap`, `set`,
//! `move` and `retire` do it in one go, in the [`office`] of a basin that lies in one directory.

pub mod amend;
pub mod bundle;
pub mod calibrations;
mod changes;
pub mod checks;
mod closed_reaches;
mod delivery;
mod draft;
mod effects;
mod erasure;
#[cfg(test)]
pub mod fixture;
pub mod found;
pub mod key;
mod newcomers;
mod office;
pub mod order;
mod patience;
pub mod pending;
pub mod planning;
mod proofs;
mod rebuilding;
pub mod recover;
pub mod register;
mod request;
mod resizing;
pub mod retire;
mod routing;
pub mod sheet;
pub mod signer;
mod single;
pub mod stages;
mod standing;
mod succession;
pub mod swap;
mod swap_precheck;
pub mod unverified_status;
pub mod witness_client;
mod words;

use anyhow::Result;

use crate::shared::system::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a plan from a CSV list of changes to any reaches, for the authority to sign
    Plan(planning::Args),
    /// Show, sign or send orders of the authority, for a basin whose sites keep their own secrets
    #[command(subcommand)]
    Order(order::Command),
    /// Replace stations or witnesses, or add and drop stations, under the same group key
    Swap(swap::Args),
    /// Change delta, the tolerance or the authority's key of running reaches
    Set(amend::SetArgs),
    /// Give a station or witness of a running basin another address
    Move(amend::MoveArgs),
    /// Order a reach to erase its old key shares, though not every station has confirmed a new one
    Retire(retire::Args),
    /// Let a new reach make its key without founders that are absent or do not answer
    Found(found::Args),
    /// Restart a reach whose witnesses are lost, have forgotten or have forked, under the same key
    Recover(Box<recover::Args>),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Plan(args) => block_on(planning::run(args)),
            Self::Order(command) => command.run(),
            Self::Swap(args) => block_on(swap::run(args)),
            Self::Set(args) => block_on(amend::set(args)),
            Self::Move(args) => block_on(amend::relocate_member(args)),
            Self::Retire(args) => block_on(retire::run(args)),
            Self::Found(args) => block_on(found::run(args)),
            Self::Recover(args) => recover::run(*args),
        }
    }
}
