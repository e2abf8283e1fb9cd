//! Stand-ins for the witnesses' proofs, which like them need a quorum of a known roster. The real
//! ones are tested with the protocol, and through a relay by the tests of the command line.

use std::ops::RangeInclusive;

use basin_protocol::Identity;
use basin_protocol::roster::{KnownRoster, Rosters};
use basin_protocol::statement::{Signatures, Statement, decode, encode};
use basin_reading::{Epoch, GroupKey};
use basin_relay::Observer;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Claim {
    Key([u8; 32], Epoch),
    Missed(RangeInclusive<Epoch>),
}

impl Statement for Claim {
    const KIND: &'static str = "stand-in";
}

pub const OBSERVER: Observer = Observer {
    key: |rosters, proof| match check(rosters, proof)? {
        (_, Claim::Key(key, first_epoch)) => Some((GroupKey::from_bytes(&key).ok()?, first_epoch)),
        _ => None,
    },
    missed: |rosters, proof| match check(rosters, proof)? {
        (generation, Claim::Missed(run)) => rosters.vouching_for(&run, generation).map(|_| run),
        _ => None,
    },
};

pub fn key(roster: &KnownRoster, key: GroupKey, first_epoch: Epoch, by: &[&Identity]) -> Bytes {
    prove(roster, Claim::Key(key.to_bytes(), first_epoch), by)
}

pub fn missed(roster: &KnownRoster, epochs: RangeInclusive<Epoch>, by: &[&Identity]) -> Bytes {
    prove(roster, Claim::Missed(epochs), by)
}

/// The signers take the first seats, whether or not those are theirs.
fn prove(roster: &KnownRoster, claim: Claim, signers: &[&Identity]) -> Bytes {
    let signatures = (0..).zip(signers).map(|(seat, it)| (seat, claim.sign(roster.scope, it)));
    encode(&(roster.generation, &claim, Signatures(signatures.collect()))).into()
}

fn check(rosters: &Rosters, proof: &[u8]) -> Option<(u64, Claim)> {
    let (generation, claim, signatures): (u64, Claim, Signatures) = decode(proof).ok()?;
    let roster = rosters.get(generation)?;
    let needed = roster.witness_quorum().settling();
    signatures.check(&claim, roster.scope, roster.acting_witnesses(), needed).ok()?;
    Some((generation, claim))
}
