//! What one station said of one epoch (A1), and what a list of such reports proves of a reading.

use alloc::format;
use alloc::string::String;

use crate::key::Hex;
use crate::{BadSignature, Epoch, GroupKey, NodeKey, Quorum, Reported, Scale, Signature};

/// A station's level at an epoch's tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    /// The digest of the reach's charter. So a report counts in no other reach, and under any of this
    /// reach's rosters that lists its author.
    pub charter: [u8; 32],
    pub epoch: Epoch,
    pub level_mm: i32,
    /// The scale that the station has put its gauge's stage on. The report counts on no other.
    pub scale: Scale,
}

impl Report {
    /// The text that the station's identity signs.
    pub fn message(&self) -> String {
        let Self { charter, epoch, level_mm, scale } = self;
        let charter = Hex(charter);
        format!("basin report v1\ncharter {charter}\nepoch {epoch}\nlevel_mm {level_mm}\n{scale}")
    }
}

/// A report of a known reach, epoch and scale, which is worth nothing until [`SignedReport::verify`] passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedReport {
    pub station: NodeKey,
    pub level_mm: i32,
    pub signature: Signature,
}

impl SignedReport {
    /// Whether `self.station` signed this. The caller must still check that the key is one of the
    /// epoch's stations, and count each station once.
    pub fn verify(
        &self,
        charter: [u8; 32],
        epoch: Epoch,
        scale: Scale,
    ) -> Result<(), BadSignature> {
        let key = GroupKey::from_bytes(&self.station.0).map_err(|_| BadSignature)?;
        let report = Report { charter, epoch, level_mm: self.level_mm, scale };
        key.verify(report.message().as_bytes(), &self.signature)
    }
}

/// The most by which `level_mm` can lie outside the range of the honest stations' levels, given the
/// levels that different stations reported. `None` if they are so few that all may be lies.
pub fn bound_mm(
    level_mm: i32,
    reported_mm: impl IntoIterator<Item = i32>,
    quorum: Quorum,
) -> Option<u32> {
    let reported = Reported::of(reported_mm.into_iter().enumerate(), quorum, 0)?;
    Some(reported.bracket()?.bound_mm(level_mm))
}
