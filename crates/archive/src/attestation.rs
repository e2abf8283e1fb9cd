//! What a station or witness vouches for with its identity key.
//!
//! A reading proves itself, but a group key and a missed epoch do not, and plain HTTP does not say
//! who answered. So a relay counts signed attestations. Every statement in one is true for ever
//! once it is true, which makes a replay harmless.

use std::fmt;
use std::ops::RangeInclusive;

use basin_reading::{Epoch, GroupKey, NodeKey, ReachId, Signature};
use serde::{Deserialize, Serialize};

use crate::wire::text;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    #[serde(with = "text")]
    pub reach: ReachId,
    #[serde(with = "text")]
    pub public_key: GroupKey,
    /// The newest generation that the signer knows of.
    pub generation: u64,
    /// Epochs whose final outcome is `missed`.
    pub missed: Vec<RangeInclusive<Epoch>>,
    /// Epochs that a witness has closed, and so will never stamp.
    pub closed: Vec<RangeInclusive<Epoch>>,
}

/// The text that is signed.
impl fmt::Display for Attestation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "basin attestation v1\nreach {}", self.reach)?;
        writeln!(f, "public_key {}", hex::encode(self.public_key.to_bytes()))?;
        writeln!(f, "generation {}", self.generation)?;
        for (word, runs) in [("missed", &self.missed), ("closed", &self.closed)] {
            runs.iter().try_for_each(|run| writeln!(f, "{word} {} {}", run.start(), run.end()))?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedAttestation {
    #[serde(flatten)]
    pub attestation: Attestation,
    #[serde(with = "text")]
    pub signature: Signature,
}

impl SignedAttestation {
    #[must_use]
    pub fn is_signed_by(&self, signer: &NodeKey) -> bool {
        // Identity keys are plain Ed25519 keys, like the group's.
        let message = self.attestation.to_string();
        GroupKey::from_bytes(&signer.0)
            .is_ok_and(|key| key.verify(message.as_bytes(), &self.signature).is_ok())
    }
}
