//! A page: the group key's word that a stretch of history is complete (K7).

use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;
use core::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::key::Hex;
use crate::roster::is_word;
use crate::{BadSignature, Epoch, GroupKey, ReachId, Reading, Scorecard, Signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Page {
    pub reach: ReachId,
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    /// The [`Page::digest`] of the page that ends just before. Zeros on a reach's first page.
    pub previous: [u8; 32],
    /// In order.
    pub missed: Vec<Epoch>,
    /// In order. Their own witnesses can no longer settle them, and the page says nothing of them (K8).
    pub undecided: Vec<Epoch>,
    /// [`Page::hash_readings`] of all its other epochs, which are signed, in order.
    pub readings: [u8; 32],
    pub scorecard: Scorecard,
}

/// Witnesses have signed records that hold pages from before any epoch could be undecided. So a page
/// without such epochs keeps those very bytes, as it keeps its text.
#[derive(Serialize, Deserialize)]
struct Encoded {
    reach: ReachId,
    first_epoch: Epoch,
    last_epoch: Epoch,
    previous: [u8; 32],
    /// The missed epochs. If any are undecided, then [`Encoded::DIVIDER`] and those.
    unsigned: Vec<Epoch>,
    readings: [u8; 32],
    scorecard: Scorecard,
}

impl Encoded {
    const DIVIDER: Epoch = Epoch::MAX;
}

impl From<Page> for Encoded {
    fn from(page: Page) -> Self {
        let Page { reach, first_epoch, last_epoch, previous, readings, scorecard, .. } = page;
        let mut unsigned = page.missed;
        if !page.undecided.is_empty() {
            unsigned.push(Self::DIVIDER);
            unsigned.extend(page.undecided);
        }
        Self { reach, first_epoch, last_epoch, previous, unsigned, readings, scorecard }
    }
}

impl From<Encoded> for Page {
    fn from(encoded: Encoded) -> Self {
        let Encoded { reach, first_epoch, last_epoch, previous, readings, scorecard, .. } = encoded;
        let (mut missed, mut undecided) = (encoded.unsigned, Vec::new());
        // One that nothing follows stays in the list, so no two encodings give the same page.
        let divider = missed.iter().position(|epoch| *epoch == Encoded::DIVIDER);
        if let Some(at) = divider.filter(|at| at + 1 < missed.len()) {
            undecided = missed.split_off(at + 1);
            missed.pop();
        }
        Self { reach, first_epoch, last_epoch, previous, missed, undecided, readings, scorecard }
    }
}

impl Page {
    /// The length of every page: six minutes at the default period.
    pub const EPOCHS: u64 = 72;

    pub fn epochs(&self) -> RangeInclusive<Epoch> {
        self.first_epoch..=self.last_epoch
    }

    /// Whether it says that this epoch is signed.
    pub fn has_reading(&self, epoch: Epoch) -> bool {
        let is_listed = self.missed.contains(&epoch) || self.undecided.contains(&epoch);
        self.epochs().contains(&epoch) && !is_listed
    }

    /// The SHA-256 of the readings' signed texts, one after another.
    pub fn hash_readings(readings: impl IntoIterator<Item = Reading>) -> [u8; 32] {
        let mut hash = Sha256::new();
        readings.into_iter().for_each(|reading| hash.update(reading.message().as_bytes()));
        hash.finalize().into()
    }

    /// Whether these readings, in order, are the ones that it closes. It passes over undecided epochs.
    pub fn closes(&self, readings: impl IntoIterator<Item = Reading>) -> bool {
        let decided = readings.into_iter().filter(|it| !self.undecided.contains(&it.epoch));
        Self::hash_readings(decided) == self.readings
    }

    /// Whether its epochs are in order and each name is one word, which makes the text unambiguous.
    pub fn is_well_formed(&self) -> bool {
        let are_in_order = |epochs: &[Epoch]| {
            epochs.is_sorted_by(|earlier, later| earlier < later)
                && epochs.iter().all(|epoch| self.epochs().contains(epoch))
        };
        self.first_epoch.checked_add(Self::EPOCHS - 1) == Some(self.last_epoch)
            && are_in_order(&self.missed)
            && are_in_order(&self.undecided)
            && !self.undecided.iter().any(|epoch| self.missed.contains(epoch))
            && self.scorecard.stations.iter().all(|grade| is_word(&grade.name))
    }

    /// The text that the group key signs.
    pub fn message(&self) -> String {
        self.to_string()
    }

    /// The SHA-256 of its text.
    pub fn digest(&self) -> [u8; 32] {
        Sha256::digest(self.message()).into()
    }
}

impl fmt::Display for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "basin page v1\nreach {}", self.reach)?;
        writeln!(f, "first_epoch {}\nlast_epoch {}", self.first_epoch, self.last_epoch)?;
        writeln!(f, "previous {}", Hex(&self.previous))?;
        self.missed.iter().try_for_each(|epoch| writeln!(f, "missed {epoch}"))?;
        self.undecided.iter().try_for_each(|epoch| writeln!(f, "undecided {epoch}"))?;
        writeln!(f, "readings {}", Hex(&self.readings))?;
        self.scorecard.fmt(f)
    }
}

/// A page with a signature, which is worth nothing until [`SignedPage::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedPage {
    pub page: Page,
    pub signature: Signature,
}

impl SignedPage {
    pub fn verify(&self, key: &GroupKey) -> Result<(), BadSignature> {
        if !self.page.is_well_formed() {
            return Err(BadSignature);
        }
        key.verify(self.page.message().as_bytes(), &self.signature)
    }
}
