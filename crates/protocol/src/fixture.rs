//! A reach whose every secret is at hand, for the tests of each part.

use std::sync::Arc;

use basin_reading::{Epoch, Member, NodeKey, ReachId, Roster, Schedule, Settings};
use zeroize::Zeroizing;

use crate::identity::Identity;
use crate::roster::{Amendment, Change, KnownRoster, Rosters};
use crate::statement::{Digest, Signatures, Statement};

pub const DELTA_MS: u64 = 100;
pub const PERIOD_MS: u64 = 4000;
pub const EPOCH: Epoch = 1000;
pub const TICK_MS: u64 = EPOCH * PERIOD_MS;

fn identity(kind: u8, index: u8) -> Arc<Identity> {
    let seed = std::array::from_fn(|at| [kind, index][at % 2]);
    Arc::new(Identity::from_seed(&Zeroizing::new(seed)))
}

pub fn station(seat: u8) -> Arc<Identity> {
    identity(1, seat)
}

pub fn witness(index: u8) -> Arc<Identity> {
    identity(2, index)
}

pub fn authority() -> Arc<Identity> {
    identity(3, 0)
}

pub fn member(key: NodeKey) -> Member {
    Member { name: key.to_string(), key, peer: "host:1".into(), http: "host:1".into() }
}

/// Witness 0 leads term 0.
pub fn rosters(stations: u8, witnesses: u8) -> Rosters {
    let members = |count, identity: fn(u8) -> Arc<Identity>| {
        (0..count).map(|index| Arc::new(member(identity(index).key()))).collect()
    };
    let charter = Roster {
        reach: ReachId(1),
        schedule: Schedule { period_ms: PERIOD_MS, phase_ms: 0 },
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings {
            delta_ms: DELTA_MS,
            tolerance_mm: Some(500),
            authority: authority().key(),
        },
        stations: members(stations, station),
        witnesses: members(witnesses, witness),
    };
    Rosters::new(charter, 0)
}

pub fn amend(rosters: &mut Rosters, from_epoch: Epoch, change: Change) -> Arc<KnownRoster> {
    let amendment = Amendment::sign(rosters.newest(), from_epoch, change, &authority()).unwrap();
    assert_eq!(rosters.add(&amendment, 0), Ok(true));
    Arc::clone(rosters.newest())
}

/// The signatures of these seats, whose identities `signer` gives.
pub fn signatures(
    statement: &impl Statement,
    scope: Digest,
    signer: fn(u8) -> Arc<Identity>,
    seats: impl IntoIterator<Item = u8>,
) -> Signatures {
    Signatures(seats.into_iter().map(|seat| (seat, statement.sign(scope, &signer(seat)))).collect())
}
