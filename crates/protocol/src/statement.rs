//! Everything that a node signs with its identity, and the one encoding of all values.

use basin_reading::{Epoch, NodeKey, ReachId, Roster, Signature};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::agreement::warrant::Precedence;
use crate::identity::verify;
use crate::motion::Motion;
use crate::statistic::Bounds;
use crate::wire::{Mask, Stance, Window};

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

/// An epoch, and the generation whose stations speak in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub generation: u64,
    pub epoch: Epoch,
}

/// What a signature vouches for. Each variant names all that it must not be replayed across.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Statement<'a> {
    /// A station's gauge showed this level at the tick.
    Report { epoch: Epoch, level_mm: i32 },
    /// A station has decided this motion, and will decide no other in its slot.
    Decide(&'a Motion),
    /// A witness or teller has saved this motion, and will stamp no other in its slot.
    Stamp(&'a Motion),
    /// The leader of this term proposes this level.
    Propose(Ballot, u64, i32),
    /// A station has accepted a proposal of this level, and will accept no other.
    Echo(Ballot, i32),
    /// A station has seen no other level proposed for Δ after its echo.
    Vote(Ballot, i32),
    /// A station vouches for every level within these bounds.
    Bounds(Ballot, Bounds),
    /// A station has accepted a warrant of this precedence in time, and is passing it on.
    Relay(Ballot, Precedence),
    /// A station calls for this term.
    Call(Ballot, u64),
    /// A station puts this successor to its epoch's poll, and will put no other.
    Nominate(&'a Motion),
    /// A teller will second no other successor in this poll, and stamp none of an earlier one.
    Second(&'a Motion),
    /// A station has accepted the nomination with this digest in time, and is passing it on.
    Relayed(Digest),
    /// A witness will never stamp a reading for these epochs, and knows no later witnesses than
    /// those with this digest.
    Closed(Window, Mask, Digest),
    /// A station has taken a permit for this epoch before its trial ended, and is passing it on.
    Exhibit(Epoch),
    /// A station takes this stance on these epochs.
    Pledge(Stance, Mask),
    /// A station has taken the precedent with this digest in time in this round, and is passing it on.
    Cite(Epoch, Digest),
}

impl Statement<'_> {
    pub fn closed(window: Window, epochs: Mask, among: &Roster) -> Self {
        Self::Closed(window, epochs, digest("witnesses", &among.witnesses))
    }

    pub fn bytes(&self, reach: ReachId) -> Vec<u8> {
        [b"basin statement v1\n".as_slice(), &encode(&(reach, self))].concat()
    }

    #[must_use]
    pub fn is_signed_by(&self, reach: ReachId, signer: &NodeKey, signature: &Signature) -> bool {
        verify(signer, &self.bytes(reach), signature)
    }
}
