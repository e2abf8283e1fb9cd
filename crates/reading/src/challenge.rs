//! What the stations sign when a client challenges the reach (P5).
//!
//! Witnesses tell the time and the roster, but a client knows the witnesses only from a voucher, which may be
//! old. The group key outlasts every member. So a client draws a nonce, and the stations sign it with the epoch
//! by their own clocks and the digest of their own roster. No witness, present or former, can make that answer.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::key::Hex;
use crate::{
    BadSignature, Epoch, GroupKey, NodeKey, Nonce, Quorum, ReachId, Signature, SignedPresent,
};

/// Whose answer a client asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Signers {
    /// So many stations by their own keys that one is honest. It is for a reach that cannot sign.
    Stations,
    /// The group key.
    #[default]
    Key,
}

impl Signers {
    pub const BOTH: [Self; 2] = [Self::Stations, Self::Key];

    /// As a request's `by` gives it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Stations => "stations",
            Self::Key => "key",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// The root of all the nonces that were pooled.
    pub nonce: Nonce,
    /// By the signer's clock, this epoch or the next one was open.
    pub epoch: Epoch,
    /// The digest of the signer's roster for that epoch.
    pub roster: [u8; 32],
}

impl Challenge {
    pub fn message(&self, reach: ReachId) -> String {
        let (nonce, epoch, roster) = (self.nonce, self.epoch, Hex(&self.roster));
        format!(
            "basin challenge v1\nreach {reach}\nnonce {nonce}\nepoch {epoch}\nroster {roster}\n"
        )
    }

    /// How long a challenge waits for its answer. That covers one whole turn of a witness.
    pub fn patience_ms(period_ms: u64) -> u64 {
        2 * period_ms + 2000
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attestation {
    Key(Signature),
    Stations(Vec<(NodeKey, Signature)>),
}

/// It is worth nothing until [`ChallengeAnswer::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeAnswer {
    pub epoch: Epoch,
    pub roster: [u8; 32],
    /// Joined to the asker's nonce one after another, these give the nonce that was signed.
    pub path: Vec<Nonce>,
    pub attestation: Attestation,
}

impl ChallengeAnswer {
    /// The most that one witness or server adds to a path. There are three of those at most.
    pub const MAX_STEPS: usize = SignedPresent::MAX_PATH / 3;

    pub fn signers(&self) -> Signers {
        match self.attestation {
            Attestation::Key(_) => Signers::Key,
            Attestation::Stations(_) => Signers::Stations,
        }
    }

    /// Whether it was signed after `nonce` was drawn. `stations` are those of the roster that it names.
    pub fn verify(
        &self,
        (reach, key): (ReachId, &GroupKey),
        stations: impl IntoIterator<Item = NodeKey>,
        nonce: Nonce,
    ) -> Result<(), BadSignature> {
        if self.path.len() > SignedPresent::MAX_PATH {
            return Err(BadSignature);
        }
        let nonce = self.path.iter().copied().fold(nonce, Nonce::join);
        let text = Challenge { nonce, epoch: self.epoch, roster: self.roster }.message(reach);
        let words = match &self.attestation {
            Attestation::Key(signature) => return key.verify(text.as_bytes(), signature),
            Attestation::Stations(words) => words,
        };
        let seats = Vec::from_iter(stations);
        if words.len() < Quorum::of(seats.len()).one_honest() {
            return Err(BadSignature);
        }
        let mut uncounted = BTreeSet::from_iter(seats);
        words.iter().try_for_each(|(station, signature)| {
            let station = uncounted.take(station).ok_or(BadSignature)?;
            let key = GroupKey::from_bytes(&station.0).map_err(|_| BadSignature)?;
            key.verify(text.as_bytes(), signature)
        })
    }
}
