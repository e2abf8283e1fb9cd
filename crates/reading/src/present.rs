//! What a witness signs when it is asked about the present.
//!
//! A reading shows that a time has come, never that it has not passed. So whoever needs to know what
//! holds *now* draws a nonce, and the witnesses sign it. A server hashes the nonces of many clients
//! into one, pair by pair, and gives each client the path from its own. A signature at the end of
//! that path cannot be older than the client's nonce, whatever the servers between them do.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::key::Hex;
use crate::{BadSignature, Epoch, GroupKey, NodeKey, ReachId, Signature};

/// Bytes that nobody could know before the question was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Nonce(pub [u8; 32]);

impl Nonce {
    /// A nonce that is newer than both. Their order does not matter, so a path needs no directions.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        let hash = Sha256::new_with_prefix(b"basin nonces v1\n");
        Self(hash.chain_update(self.min(other).0).chain_update(self.max(other).0).finalize().into())
    }
}

impl fmt::Display for Nonce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hex(&self.0).fmt(f)
    }
}

/// What one witness knows at the moment when it answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Present {
    /// Its clock, in Unix time.
    pub clock_ms: u64,
    /// It has not voted on this epoch or any later one, and holds no outcome of them.
    pub unvoted_from: Epoch,
    /// Its newest roster whose date has come, or is under Δ away. A recovery may use a generation again,
    /// so this is a [`ChainPosition::number`](crate::ChainPosition::number).
    pub generation: u64,
}

impl Present {
    /// The `unvoted_from` of a witness that has restarted, and has not heard a quorum since. Its answer confirms nothing.
    pub const NOT_CAUGHT_UP: Epoch = Epoch::MAX;

    /// The text that the witness's identity signs.
    pub fn message(&self, reach: ReachId, nonce: Nonce) -> String {
        let Self { clock_ms, unvoted_from, generation } = self;
        format!(
            "basin present v1\nreach {reach}\nnonce {nonce}\nclock_ms {clock_ms}\n\
             unvoted_from {unvoted_from}\ngeneration {generation}\n"
        )
    }
}

/// A witness's answer, which is worth nothing until [`SignedPresent::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedPresent {
    pub witness: NodeKey,
    pub present: Present,
    /// Joined to the asker's nonce one after another, these give the nonce that was signed.
    pub path: Vec<Nonce>,
    pub signature: Signature,
}

impl SignedPresent {
    /// Enough for a relay and a witness that each join four billion nonces.
    pub const MAX_PATH: usize = 64;

    /// Whether `self.witness` signed this after `nonce` was drawn. The caller must still check that
    /// the key is one of the reach's witnesses, and count each witness once.
    pub fn verify(&self, reach: ReachId, nonce: Nonce) -> Result<(), BadSignature> {
        if self.path.len() > Self::MAX_PATH {
            return Err(BadSignature);
        }
        let signed = self.path.iter().copied().fold(nonce, Nonce::join);
        let key = GroupKey::from_bytes(&self.witness.0).map_err(|_| BadSignature)?;
        key.verify(self.present.message(reach, signed).as_bytes(), &self.signature)
    }
}
