//! When a relay may say that an epoch was missed.
//!
//! Either enough stations say so that one of them is honest, or a majority of the witnesses have
//! closed the epoch or call it missed. Then one honest witness knows it to be missed, or too few
//! are left to stamp a permit. The second rule works even when most stations are dead.
//!
//! Only the roster in force counts, because a station that has left may since have been captured.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use basin_archive::SignedAttestation;
use basin_reading::{Epoch, GroupKey, Member, NodeKey, Roster};

/// Those who have vouched for one epoch.
#[derive(Default)]
struct Vouchers {
    stations: BTreeSet<NodeKey>,
    witnesses: BTreeSet<NodeKey>,
}

pub struct Tally<'a> {
    key: GroupKey,
    roster: &'a Roster,
    newest_generation: u64,
    epochs: Vec<(Epoch, Vouchers)>,
}

impl<'a> Tally<'a> {
    pub fn new(
        key: GroupKey,
        roster: &'a Roster,
        newest_generation: u64,
        epochs: impl Iterator<Item = Epoch>,
    ) -> Self {
        let epochs = epochs.map(|epoch| (epoch, Vouchers::default())).collect();
        Self { key, roster, newest_generation, epochs }
    }

    /// Returns the epochs that this attestation completes the proof for.
    pub fn count(&mut self, signer: &Member, signed: &SignedAttestation) -> Vec<Epoch> {
        let (roster, said) = (self.roster, &signed.attestation);
        // A signer that is ahead may be speaking under a roster with other witnesses.
        let relevant = (said.reach, said.public_key) == (roster.reach, self.key)
            && said.generation <= self.newest_generation;
        if !relevant || !signed.is_signed_by(&signer.key) {
            return Vec::new();
        }
        let (is_station, is_witness) =
            (roster.stations.contains(signer), roster.witnesses.contains(signer));
        for (epoch, vouchers) in &mut self.epochs {
            let missed = covers(&said.missed, *epoch);
            // Earlier epochs may have had other witnesses, whose stamps these closings say nothing of.
            let closed = *epoch >= roster.from_epoch && covers(&said.closed, *epoch);
            if is_station && missed {
                vouchers.stations.insert(signer.key);
            }
            if is_witness && (missed || closed) {
                vouchers.witnesses.insert(signer.key);
            }
        }
        let proven = self.epochs.extract_if(.., |(_, vouchers)| vouchers.suffice(roster));
        proven.map(|(epoch, _)| epoch).collect()
    }
}

impl Vouchers {
    fn suffice(&self, roster: &Roster) -> bool {
        self.stations.len() >= roster.quorum().one_honest()
            || self.witnesses.len() >= roster.witness_quorum().majority().max(1)
    }
}

/// No honest attestation has more runs than this, and a liar's must not cost more to search.
const MAX_RUNS: usize = basin_archive::wire::MAX_EPOCHS_PER_ANSWER as usize;

fn covers(runs: &[RangeInclusive<Epoch>], epoch: Epoch) -> bool {
    runs.iter().take(MAX_RUNS).any(|run| run.contains(&epoch))
}
