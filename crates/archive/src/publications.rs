//! What a server holds in memory so that its clients need believe nobody: the rosters, and the
//! proofs of the key and of missed epochs. The archive reads no proof. It only hands them on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use basin_reading::{Epoch, GroupKey, Roster};
use bytes::Bytes;

/// Some hours of nothing but missed epochs. Older ones are proved by their page, once it is signed.
const MAX_MISSED_PROOF_BYTES: usize = 2 * 1024 * 1024;

/// Something that the owner has checked. It publishes what still matters again at every start.
#[derive(Clone, Debug)]
pub enum Publication {
    /// They come in order, from the charter on, which alone has no amendment.
    Roster { roster: Arc<Roster>, amendment: Option<Bytes> },
    /// Each proof replaces the last.
    Key { key: GroupKey, first_epoch: Epoch, proof: Bytes },
    /// Kept until a signed page covers the epochs.
    Missed { epochs: RangeInclusive<Epoch>, proof: Bytes },
}

/// A reach's key, and the first epoch that it signs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyed {
    pub key: GroupKey,
    pub first_epoch: Epoch,
    pub proof: Bytes,
}

/// Every roster, by generation.
#[derive(Default)]
pub struct Chain {
    rosters: Vec<Arc<Roster>>,
    /// One fewer than the rosters: the first makes generation 1.
    amendments: Vec<Bytes>,
}

impl Chain {
    /// Takes only the next generation, so that a repeat changes nothing.
    pub fn add(&mut self, roster: Arc<Roster>, amendment: Option<Bytes>) {
        let is_next = roster.generation == self.rosters.len() as u64;
        if is_next && amendment.is_some() == (roster.generation > 0) {
            self.rosters.push(roster);
            self.amendments.extend(amendment);
        }
    }

    pub fn at(&self, epoch: Epoch) -> Option<&Arc<Roster>> {
        self.rosters.iter().rfind(|roster| roster.from_epoch <= epoch)
    }

    pub fn amendments_after(&self, generation: u64) -> &[Bytes] {
        let first = usize::try_from(generation).unwrap_or(usize::MAX);
        self.amendments.get(first..).unwrap_or_default()
    }
}

/// Proofs of missed runs, by their first epoch. No run lies within another, so their last epochs
/// are in order too.
#[derive(Default)]
pub struct MissedProofs {
    runs: BTreeMap<Epoch, (Epoch, Bytes)>,
    held_bytes: usize,
}

impl MissedProofs {
    pub fn add(&mut self, epochs: RangeInclusive<Epoch>, proof: Bytes) {
        let (first, last) = epochs.into_inner();
        if first > last || self.covering(first).is_some_and(|(held, _)| *held.end() >= last) {
            return;
        }
        self.forget_if(&(first..=last), |run| first <= *run.start() && *run.end() <= last);
        self.held_bytes += proof.len();
        self.runs.insert(first, (last, proof));
        while self.held_bytes > MAX_MISSED_PROOF_BYTES
            && let Some((_, (_, oldest))) = self.runs.pop_first()
        {
            self.held_bytes -= oldest.len();
        }
    }

    /// Looks only at the runs that overlap the epochs.
    pub fn forget_if(
        &mut self,
        epochs: &RangeInclusive<Epoch>,
        is_needless: impl Fn(&RangeInclusive<Epoch>) -> bool,
    ) {
        let runs = self.overlapping(epochs).map(|(run, _)| run);
        for run in runs.filter(is_needless).collect::<Vec<_>>() {
            self.held_bytes -= self.runs.remove(run.start()).map_or(0, |(_, proof)| proof.len());
        }
    }

    pub fn covering(&self, epoch: Epoch) -> Option<(RangeInclusive<Epoch>, &Bytes)> {
        self.overlapping(&(epoch..=epoch)).next()
    }

    /// Newest first.
    pub fn overlapping<'a>(
        &'a self,
        epochs: &RangeInclusive<Epoch>,
    ) -> impl Iterator<Item = (RangeInclusive<Epoch>, &'a Bytes)> + use<'a> {
        let (from, begun) = (*epochs.start(), self.runs.range(..=*epochs.end()).rev());
        let runs = begun.map(|(&first, (last, proof))| (first..=*last, proof));
        runs.take_while(move |(run, _)| *run.end() >= from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(proofs: &MissedProofs) -> Vec<RangeInclusive<Epoch>> {
        proofs.overlapping(&(0..=Epoch::MAX)).map(|(run, _)| run).collect()
    }

    #[test]
    fn runs_that_nest_and_overlap_leave_every_epoch_a_proof() {
        let mut proofs = MissedProofs::default();
        for run in [5..=5, 7..=8, 4..=9, 6..=6, 8..=12, 20..=20] {
            proofs.add(run, Bytes::from_static(b"proof"));
        }
        assert_eq!(runs(&proofs), [20..=20, 8..=12, 4..=9]);
        let proved: Vec<_> = (0..30).filter(|&epoch| proofs.covering(epoch).is_some()).collect();
        assert_eq!(proved, (4..=12).chain([20]).collect::<Vec<_>>());
        assert_eq!(proofs.held_bytes, 15);
    }

    #[test]
    fn the_oldest_proofs_make_room() {
        let mut proofs = MissedProofs::default();
        for epoch in [3, 1, 4, 2] {
            proofs.add(epoch..=epoch, vec![0; MAX_MISSED_PROOF_BYTES / 2].into());
        }
        assert_eq!(runs(&proofs), [4..=4, 3..=3]);
    }
}
