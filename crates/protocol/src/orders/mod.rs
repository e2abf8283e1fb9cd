//! What the authority signs, and how far the log has carried it out (O1-O11).
//!
//! The authority signs a [`List`] of [`Step`]s without knowing the time or the state of the reach. The
//! log adopts the list, and then enacts each step as a roster, once that is safe. This module holds what
//! the signer and the witnesses share; `enactment` is the witnesses' judgement of when a step is safe.

mod evidence;
mod list;
mod premise;
mod progress;
pub mod rehearsal;
mod report;
mod step;

use serde::{Deserialize, Serialize};

pub use self::evidence::{Enactment, Ready, Wiped};
pub use self::list::{BadList, List};
pub use self::premise::{Premise, silenced};
pub use self::progress::{Adopted, Progress};
pub use self::report::{OrdersReport, StepState, Wait};
pub use self::step::{Conditions, Step, bears_a_leavers_disk, check_workable};
use crate::roster::{Amendment, Waiver};
use crate::statement::Signed;

/// What may be handed to a node of the reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// A roster that has been enacted already.
    Amend(Amendment),
    /// A witness passes it on to the others, and the log adopts it.
    List(Signed<List>),
    /// Signed by the charter's authority, in the charter's scope.
    Found(Signed<Waiver>),
    /// An encoded [`Request`](crate::disaster_recovery::Request) of `basin recover`.
    Recover(Vec<u8>),
}
