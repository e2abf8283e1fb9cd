//! Threshold signing that liars cannot stall (S1-S5): FROST3, coordinated as in ROAST.
//!
//! A station *offers* a coordinating witness a nonce commitment. Whenever enough stations are free,
//! the coordinator starts an attempt among them. Each answers with a signature share and a fresh
//! commitment, and is free again. One that withholds its share stays busy, and one that corrupts it
//! is barred. So each liar spoils one attempt, and then the honest sign alone.
//!
//! **Why a lying coordinator gains nothing.** It chooses who signs, never what: a station signs only
//! a [`Subject`], which it makes itself from a permit, page or roster that it has checked. Each nonce is
//! in memory only, and signing consumes it.

mod blame;
mod coordinator;
mod picker;
mod running;
mod signer;
mod spot_check;
#[cfg(test)]
mod tests;

use basin_reading::{Challenge, Epoch, Nonce, Page, ReachId, Voucher};
use basin_threshold::{Commitment, NonceName, Request, SignatureShare};
use serde::{Deserialize, Serialize};

pub use self::blame::{Debts, Memory};
pub use self::coordinator::{Coordinated, Coordinator, Holders};
pub use self::picker::Picker;
pub use self::signer::Signer;
pub use self::spot_check::SpotChecking;
use crate::seats::Seats;
use crate::statement::Digest;
use crate::verdict::Permit;

/// K7: how many blank pages a coordinator takes up in a period.
pub const MAX_BLANKS_AN_EPOCH: usize = 32;

/// Names what is to be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Reading(Epoch),
    /// The page that begins with this epoch.
    Page(Epoch),
    /// The voucher of the roster with this digest.
    Voucher(Digest),
    /// The clients' pooled nonces, in this epoch.
    Challenge(Nonce, Epoch),
}

/// S1: a text that the group key may sign.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    topic: Topic,
    text: Vec<u8>,
}

impl Subject {
    pub fn reading(permit: &Permit) -> Self {
        let reading = permit.reading();
        Self { topic: Topic::Reading(reading.epoch), text: reading.message().as_bytes().to_vec() }
    }

    /// The page must be settled, and for a station agree with its archive (K7).
    pub fn page(page: &Page) -> Self {
        Self { topic: Topic::Page(page.first_epoch), text: page.message().into_bytes() }
    }

    /// The voucher must be made from one of the node's own rosters (S6).
    pub fn voucher(voucher: &Voucher) -> Self {
        Self { topic: Topic::Voucher(Digest(voucher.roster)), text: voucher.message().into_bytes() }
    }

    /// The challenge must name the node's own epoch and roster (P5).
    pub fn challenge(reach: ReachId, challenge: &Challenge) -> Self {
        let text = challenge.message(reach).into_bytes();
        Self { topic: Topic::Challenge(challenge.nonce, challenge.epoch), text }
    }

    pub fn topic(&self) -> Topic {
        self.topic
    }
}

/// From a coordinator to a station.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub topic: Topic,
    /// The slot of the sharing's result.
    pub sharing: u64,
    /// `None` invites an offer.
    pub attempt: Option<Attempt>,
}

/// One signer's copy of a request for shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub number: u32,
    pub request: Request,
    /// The sum does not show which of this signer's nonces is in it. A signer that took another, after
    /// a restart or for a repeated call, would give a bad share and be blamed (S3).
    pub nonce: NonceName,
}

impl Attempt {
    pub fn signers(&self) -> Seats {
        self.request.signers().into_iter().collect()
    }
}

/// A1: a nonce for one witness's first attempt on the reading of a report's epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub sharing: u64,
    pub commitment: Commitment,
}

/// From a station to a coordinator: an offer, and the share that was asked for if one was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub topic: Topic,
    pub sharing: u64,
    pub share: Option<(u32, SignatureShare)>,
    pub commitment: Commitment,
}
