//! Everything that a node signs with its identity, and the one encoding of all values.

use basin_reading::{Epoch, NodeKey, ReachId, Signature};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest as _, Sha256};

use crate::identity::verify;
use crate::motion::Motion;

pub type Digest = [u8; 32];

/// The one encoding of a value, on the wire, on disk and under signatures.
pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every protocol type encodes into memory")
}

/// The inverse of [`encode`]. Refuses trailing bytes.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// Hashes a value. Different purposes never give the same digest.
pub fn digest(purpose: &str, value: &impl Serialize) -> Digest {
    Sha256::digest(encode(&(purpose, value))).into()
}

/// What a signature vouches for. Each variant names all that it must not be replayed across.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Statement<'a> {
    /// A station's gauge showed this level at the tick.
    Report { epoch: Epoch, level_mm: i32 },
    /// A station has decided this motion, and will decide no other in its slot.
    Decide(&'a Motion),
    /// A witness has saved this motion, and will stamp no other in its slot.
    Stamp(&'a Motion),
}

impl Statement<'_> {
    pub fn bytes(&self, reach: ReachId) -> Vec<u8> {
        [b"basin statement v1\n".as_slice(), &encode(&(reach, self))].concat()
    }

    #[must_use]
    pub fn is_signed_by(&self, reach: ReachId, signer: &NodeKey, signature: &Signature) -> bool {
        verify(signer, &self.bytes(reach), signature)
    }
}
