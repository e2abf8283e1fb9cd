//! Who speaks for a reach, as a document that the group key signs.

use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};

use crate::key::Hex;
use crate::{BadSignature, Epoch, GroupKey, Quorum, ReachId, Signature, WitnessQuorum};

/// The Ed25519 public key by which a station, a witness or the authority is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeKey(pub [u8; 32]);

impl fmt::Display for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hex(&self.0).fmt(f)
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NodeKey({}..)", Hex(&self.0[..4]))
    }
}

/// A station or a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub key: NodeKey,
    /// `host:port` of its QUIC socket.
    pub peer: String,
    /// `host:port` of its HTTP API.
    pub http: String,
}

impl Member {
    /// Whether each field is one short word, which makes a roster's text unambiguous.
    pub fn is_well_formed(&self) -> bool {
        [&self.name, &self.peer, &self.http].into_iter().all(|field| is_word(field))
    }
}

pub(crate) fn is_word(field: &str) -> bool {
    const MAX_FIELD_BYTES: usize = 255;
    (1..=MAX_FIELD_BYTES).contains(&field.len()) && field.bytes().all(|it| it.is_ascii_graphic())
}

/// The stations and witnesses of one generation of key shares.
///
/// Generation 0 is the founders, who have no key yet. Every ceremony makes the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub reach: ReachId,
    pub generation: u64,
    /// The reach's very first epoch, which every generation repeats.
    pub first_epoch: Epoch,
    /// The first epoch that this generation signs.
    pub from_epoch: Epoch,
    /// A station's position here is its seat, and the index of its key share.
    pub stations: Vec<Member>,
    pub witnesses: Vec<Member>,
    /// A hash of what only stations need to know of the generation, such as its public shares.
    pub sharing_digest: [u8; 32],
}

impl Roster {
    pub fn quorum(&self) -> Quorum {
        Quorum::of(self.stations.len())
    }

    pub fn witness_quorum(&self) -> WitnessQuorum {
        WitnessQuorum::of(self.witnesses.len())
    }

    /// Stations, then witnesses.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.stations.iter().chain(&self.witnesses)
    }

    /// The text that the group key signs.
    pub fn message(&self) -> String {
        self.to_string()
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "basin roster v1\nreach {}\ngeneration {}", self.reach, self.generation)?;
        writeln!(f, "first_epoch {}\nfrom_epoch {}", self.first_epoch, self.from_epoch)?;
        for (role, members) in [("station", &self.stations), ("witness", &self.witnesses)] {
            for Member { name, key, peer, http } in members {
                writeln!(f, "{role} {name} {key} {peer} {http}")?;
            }
        }
        writeln!(f, "sharing {}", Hex(&self.sharing_digest))
    }
}

/// A roster with a signature, which is worth nothing until [`SignedRoster::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRoster {
    pub roster: Roster,
    pub signature: Signature,
}

impl SignedRoster {
    pub fn verify(&self, key: &GroupKey) -> Result<(), BadSignature> {
        if !self.roster.members().all(Member::is_well_formed) {
            return Err(BadSignature);
        }
        key.verify(self.roster.message().as_bytes(), &self.signature)
    }
}
