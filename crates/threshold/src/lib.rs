//! Single-use nonces, FROST and verifiable secret sharing. It knows nothing of rivers.
//!
//! A key exists only as [`Share`]s of a public [`Sharing`]. They are made, and made anew, by
//! adding up [`Dealing`]s; [`sign`] and a [`Session`] turn enough of them into a plain Ed25519
//! signature. No function here puts a key together. A [`HalfAggregate`] shortens a list of signatures.

mod dealing;
mod encryption;
mod group;
mod half_aggregate;
mod nonce;
mod parts;
#[cfg(feature = "rehearsal")]
pub mod rehearsal;
mod session;
mod sharing;
mod signing;

pub use dealing::{
    CheckedDealing, Complaint, Dealing, Excerpt, Piece, Receipt, SignedCommitments, Terms,
};
pub use encryption::{DecryptionKey, EncryptionKey, Recipient};
pub use half_aggregate::{Claim, HalfAggregate, KeyPoints};
pub use nonce::{Commitment, DecodedCommitment, Nonce, NonceName};
pub use parts::{Crossing, OldPart, OldWrappedPart, Part, Splitting, WrappedPart};
pub use session::{Session, check_share};
pub use sharing::{Share, Sharing};
pub use signing::{Request, SignatureShare, sign};

/// A seat, counted from 0. Its share is the polynomial's value at `seat + 1`.
pub type Holder = u8;

/// The most holders that a sharing may have.
pub const MAX_HOLDERS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("holders {0:?} gave bad signature shares")]
    Culprits(Vec<Holder>),
    #[error("the signers are too few, unknown, or not those whose shares were given")]
    Signers,
    #[error("the share does not belong to this sharing")]
    Share,
    #[error("a point is malformed or not of prime order")]
    Point,
    #[error("a proof of knowledge is false")]
    Proof,
    #[error("the number of commitments or holders is wrong")]
    Shape,
    #[error("the dealer shared something other than its own share")]
    Secret,
    #[error("too few dealings")]
    Dealers,
}
