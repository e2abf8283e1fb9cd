//! A reading, and the exact bytes that are signed for it.

use core::fmt::{self, Write};

use crate::{BadSignature, Epoch, GroupKey, ReachId, Schedule, Signature};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    pub reach: ReachId,
    pub epoch: Epoch,
    pub time_ms: u64,
    pub level_mm: i32,
}

impl Reading {
    pub fn new(reach: ReachId, schedule: Schedule, epoch: Epoch, level_mm: i32) -> Self {
        Self { reach, epoch, time_ms: schedule.tick_ms(epoch), level_mm }
    }

    /// The text that the group key signs.
    pub fn message(&self) -> Message {
        let Self { reach, epoch, time_ms, level_mm } = self;
        let mut message = Message { bytes: [0; Message::MAX_BYTES], len: 0 };
        write!(
            message,
            "basin reading v1\nreach {reach}\nepoch {epoch}\ntime_ms {time_ms}\nlevel_mm {level_mm}\n"
        )
        .expect("the widest reading fits MAX_BYTES");
        message
    }
}

/// The signed text of a reading.
#[derive(Clone, Copy)]
pub struct Message {
    bytes: [u8; Self::MAX_BYTES],
    len: usize,
}

impl Message {
    const MAX_BYTES: usize = 112;

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

impl Write for Message {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let end = self.len + text.len();
        self.bytes.get_mut(self.len..end).ok_or(fmt::Error)?.copy_from_slice(text.as_bytes());
        self.len = end;
        Ok(())
    }
}

/// A reading with a signature, which is worth nothing until [`SignedReading::verify`] passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedReading {
    pub reading: Reading,
    pub signature: Signature,
}

impl SignedReading {
    pub fn verify(&self, key: &GroupKey) -> Result<(), BadSignature> {
        key.verify(self.reading.message().as_bytes(), &self.signature)
    }

    pub fn into_genuine(self, key: &GroupKey) -> Result<GenuineReading, BadSignature> {
        self.verify(key).map(|()| GenuineReading(self))
    }
}

/// A reading whose signature has been checked, and need not be again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GenuineReading(SignedReading);

impl GenuineReading {
    pub fn signed(self) -> SignedReading {
        self.0
    }
}

/// How an epoch ended. Both are final; an epoch without an outcome is open or unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "roster", derive(serde::Serialize, serde::Deserialize))]
pub enum Outcome {
    Signed {
        level_mm: i32,
        signature: Signature,
    },
    /// No reading is or ever will be signed.
    Missed,
}

impl Outcome {
    pub fn level_mm(self) -> Option<i32> {
        match self {
            Self::Signed { level_mm, .. } => Some(level_mm),
            Self::Missed => None,
        }
    }
}
