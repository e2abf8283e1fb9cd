//! Making the key, sharing it anew and erasing old shares (K1-K6).
//!
//! Every ceremony is the same. The witnesses settle a *plan*. Each holder of the plan's source deals
//! its share to the members' posted keys, and each member answers each dealing. The witnesses then
//! settle a *result* that names 16 dealings, and each member adds its pieces up. Nobody has to be on
//! time: the posts wait on the board, and a plan that fails costs only another.
//!
//! **Why the key stays secret.** A dealer deals only to the newest roster that it knows, under keys
//! that its members signed, and a complaint opens only the piece of a member that the dealer cheated.
//! None of that rests on the witnesses.
//!
//! **Why it goes on signing.** The founding waits for every founder's word on every dealing, unless the
//! authority names it. Later, liars can make a sharing that too few honest stations hold. But every
//! unerased sharing can sign and be dealt from, and none is erased until all 30 have confirmed a
//! later one, or the authority orders it. A station checks that for itself.
//!
//! [`Holder`] is a station's side. [`Planner`] and [`Carrier`] are a witness's.

mod carrier;
mod deposit;
mod endorsing;
mod holder;
mod parts;
mod pieces;
mod planner;
mod renewal;
mod repair;
#[cfg(test)]
mod tests;
mod vault;
mod wipes;

use std::collections::BTreeMap;

use basin_threshold::{Excerpt, Receipt, SignedCommitments};
use serde::{Deserialize, Serialize};

pub use self::carrier::Carrier;
pub use self::holder::{Holder, Step};
pub use self::parts::Unwrapper;
pub use self::planner::{Planner, Situation};
pub use self::renewal::is_outdated;
pub use self::repair::{Batch, Repair, Repairer, help};
pub use self::vault::{HeldShare, Vault};
pub use self::wipes::Wipes;
use crate::seats::{Seat, Seats};
use crate::statement::Digest;

/// K3: the sender's pieces of these dealings are good. It goes straight to each witness, and is
/// passed on by none, so it needs no signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The plan's slot.
    pub plan: u64,
    pub dealings: Vec<Digest>,
}

/// After the founding, a station is sent only its own piece of each dealing (K3).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpts {
    /// The plan's slot.
    pub plan: u64,
    pub excerpts: Vec<Excerpt>,
    /// K5: those of the result's dealers, if the station has asked for them.
    pub commitments: BTreeMap<Seat, SignedCommitments>,
}

/// A station's answer to [`Excerpts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts {
    /// The plan's slot.
    pub plan: u64,
    /// Each acknowledges the dealing from which a witness gets the same receipt.
    pub good: Vec<Receipt>,
    /// The dealers whose excerpts from this witness were bad. It needs their dealings to complain.
    pub doubted: Seats,
    /// K5: the station has a piece of each of the result's dealers, and asks for what they have signed.
    pub wants_commitments: bool,
}
