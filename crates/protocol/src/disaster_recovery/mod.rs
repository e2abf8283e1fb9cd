//! What `basin recover` asks of the witnesses, and makes of their answers (O12, O13).
//!
//! 1. A *survey*: each surviving witness asks its stations what they hold, and serves the [`Evidence`].
//! 2. The signer picks a record from that, and makes a [`Draft`] of the recovery.
//! 3. Each listed witness countersigns, on its keeper's [`Consent`].
//! 4. The recovery is then a roster like any other (`roster/recovery.rs`), and the log resumes from it
//!    (`log/resuming.rs`).

mod countersigning;
mod draft;
mod evidence;
mod false_page;
mod survey;
mod withheld;

use basin_reading::Signature;
use serde::{Deserialize, Serialize};

pub use self::countersigning::{Consent, Refusal, judge};
pub use self::draft::{BadDraft, Draft, Wishes};
pub use self::evidence::{Evidence, Finding, Holding, Lacking};
pub use self::false_page::Refutation;
pub use self::survey::{Answer, Question, Survey};
use crate::log::Entry;
use crate::orders::Order;
use crate::roster::Amendment;
use crate::statement::encode;

/// What may be handed to a witness in an [`Order::Recover`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Survey,
    /// With the keeper's signature on its [`Consent`].
    Countersign(Box<Amendment>, Signature),
    /// One that the recovered state names. Nodes whose log had gone further have dropped it.
    Entry(Box<Entry>),
}

impl From<Request> for Order {
    fn from(request: Request) -> Self {
        Self::Recover(encode(&request))
    }
}
