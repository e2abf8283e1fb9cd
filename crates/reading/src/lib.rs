//! Epochs, the signed text and its verification: all that a dam needs.
//!
//! The crate is `no_std`, and without its `roster` feature it needs no allocator either.
#![no_std]

#[cfg(feature = "roster")]
extern crate alloc;

#[cfg(feature = "roster")]
mod batch;
#[cfg(feature = "roster")]
mod bracket;
#[cfg(feature = "roster")]
mod bulk;
#[cfg(feature = "roster")]
mod challenge;
#[cfg(feature = "roster")]
mod endorsement;
mod key;
#[cfg(feature = "roster")]
mod page;
#[cfg(feature = "roster")]
mod phase;
#[cfg(feature = "roster")]
mod place;
#[cfg(feature = "roster")]
mod present;
mod quorum;
mod reach;
mod reading;
#[cfg(feature = "roster")]
mod report;
#[cfg(feature = "roster")]
mod roster;
#[cfg(feature = "roster")]
mod scale;
mod schedule;
#[cfg(feature = "roster")]
mod scorecard;
#[cfg(feature = "roster")]
mod voucher;
#[cfg(feature = "roster")]
pub mod warning;

#[cfg(feature = "roster")]
pub use batch::Batch;
#[cfg(feature = "roster")]
pub use bracket::{Bracket, Reported, Unconfirmed};
#[cfg(feature = "roster")]
pub use bulk::{PreparedKey, PreparedStation, ReportChecker};
#[cfg(feature = "roster")]
pub use challenge::{Attestation, Challenge, ChallengeAnswer, Signers};
#[cfg(feature = "roster")]
pub use endorsement::Endorsement;
pub use key::{BadKey, BadSignature, GroupKey, Signature};
#[cfg(feature = "roster")]
pub use page::{Page, SignedPage};
#[cfg(feature = "roster")]
pub use phase::ReachPhase;
#[cfg(feature = "roster")]
pub use place::{BadPlace, Datum, Degrees, Position};
#[cfg(feature = "roster")]
pub use present::{Nonce, Present, SignedPresent};
pub use quorum::{MAX_STATIONS, Quorum, WitnessQuorum};
pub use reach::{BadReachName, ReachId};
pub use reading::{GenuineReading, Message, Outcome, Reading, SignedReading};
#[cfg(feature = "roster")]
pub use report::{Report, SignedReport, bound_mm};
#[cfg(feature = "roster")]
pub use roster::{Annex, ChainPosition, Member, NodeKey, Recovered, Roster, Settings, is_word};
#[cfg(feature = "roster")]
pub use scale::Scale;
pub use schedule::{Epoch, Schedule};
#[cfg(feature = "roster")]
pub use scorecard::{Fault, Grade, Score, Scorecard};
#[cfg(feature = "roster")]
pub use voucher::{SignedVoucher, VouchedAnnex, Voucher};
