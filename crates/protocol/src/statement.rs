//! What nodes sign with their identities, and how anything is encoded, hashed and saved.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use basin_reading::{Member, NodeKey, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::identity::{Identity, verify, verify_all};
use crate::machine::{Action, Label, Saved};
use crate::offence::{Offence, require};
use crate::seats::{Seat, Seats};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    /// Most values fit. To grow from nothing would take five allocations for a vote.
    const USUAL_BYTES: usize = 128;
    postcard::to_extend(value, Vec::with_capacity(USUAL_BYTES))
        .expect("every message has a known length")
}

/// Refuses bytes that are left over.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Offence> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Offence::Malformed),
    }
}

pub(crate) fn put(label: Label, value: &impl Serialize) -> Action {
    Action::Put(label, encode(value).into())
}

/// The saved values whose labels begin so. One that does not decode counts as lost.
pub fn load<'a, T: DeserializeOwned>(
    saved: &'a Saved,
    prefix: &'a str,
) -> impl Iterator<Item = T> + 'a {
    let matching = saved.iter().filter(move |(label, _)| label.0.starts_with(prefix));
    matching.filter_map(|(_, bytes)| decode(bytes).ok())
}

/// A SHA-256 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn of(kind: &str, value: &impl Serialize) -> Self {
        Self::of_bytes(&encode(&("basin digest v2", kind, value)))
    }

    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

/// The first half, which is enough for a label or a log.
impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..16].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Something that a node signs.
///
/// Every statement has a *scope*: the digest of the roster that it is made under, or of the charter
/// if it names none. So it counts in no other reach, among no other members and under no other
/// settings (R3).
pub trait Statement: Serialize + Sized {
    /// Differs for every type of statement.
    const KIND: &'static str;

    fn bytes(&self, scope: Digest) -> Vec<u8> {
        [b"basin statement v2\n".as_slice(), &encode(&(Self::KIND, scope, self))].concat()
    }

    fn sign(&self, scope: Digest, identity: &Identity) -> Signature {
        identity.sign(&self.bytes(scope))
    }

    fn check(&self, scope: Digest, signer: &NodeKey, signature: &Signature) -> Result<(), Offence> {
        require(verify(signer, &self.bytes(scope), signature), Offence::Forged)
    }
}

/// A statement with one signature, which is worth nothing until it is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub statement: T,
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(statement: T, scope: Digest, identity: &Identity) -> Self {
        Self { signature: statement.sign(scope, identity), statement }
    }

    pub fn check(&self, scope: Digest, signer: &NodeKey) -> Result<(), Offence> {
        self.statement.check(scope, signer, &self.signature)
    }
}

/// The signatures of several members on one statement, by seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signatures(pub BTreeMap<Seat, Signature>);

impl Signatures {
    pub fn seats(&self) -> Seats {
        self.0.keys().copied().collect()
    }

    /// Whether at least `needed` of `members`, and nobody else, signed the statement.
    pub fn check(
        &self,
        statement: &impl Statement,
        scope: Digest,
        members: &[Arc<Member>],
        needed: usize,
    ) -> Result<(), Offence> {
        let are_members = self.0.keys().all(|seat| usize::from(*seat) < members.len());
        require(are_members && self.0.len() >= needed, Offence::Signers)?;
        let bytes = statement.bytes(scope);
        let item = |(seat, signature): (&Seat, &Signature)| {
            (members[usize::from(*seat)].key, bytes.as_slice(), *signature)
        };
        require(verify_all(self.0.iter().map(item)), Offence::Forged)
    }
}
