//! A reach for the tests: stations 1 to 5, and witnesses 11 to 14.

use basin_protocol::Identity;
use basin_protocol::consensus::{Phase, Settled, Span, Value, Vote};
use basin_protocol::log::{Confirmation, SharingRef};
use basin_protocol::orders::rehearsal::enact;
use basin_protocol::roster::{Change, EntryId, KnownRoster, Rosters};
use basin_protocol::statement::{Digest, Signatures, Statement, encode};
use basin_reading::{Annex, Epoch, Member, ReachId, Roster, Schedule, Settings};

/// Of roster 1.
pub const DATE: Epoch = 100;
pub const AUTHORITY: u8 = 99;

pub fn identity(number: u8) -> Identity {
    Identity::from_seed(&[number; 32].into())
}

pub fn member(number: u8) -> Member {
    let (name, key) = (format!("s{number}"), identity(number).key());
    Member { name, key, peer: "a:1".into(), http: "a:1".into() }
}

pub fn charter() -> Roster {
    let authority = identity(AUTHORITY).key();
    Roster {
        reach: ReachId(1),
        schedule: Schedule { period_ms: 5000, phase_ms: 0 },
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings { delta_ms: 150, tolerance_mm: None, authority },
        stations: (1..=5).map(|number| member(number).into()).collect(),
        witnesses: (11..=14).map(|number| member(number).into()).collect(),
        annex: Annex::default(),
    }
}

/// The charter and roster 1.
pub fn amended(change: Change) -> Rosters {
    let (mut rosters, witnesses) = (Rosters::new(charter(), 0), [11, 12, 13].map(identity));
    let amendment =
        enact(rosters.charter(), DATE, change, &identity(AUTHORITY), &witnesses).unwrap();
    rosters.add(&amendment, 0).unwrap();
    rosters
}

/// With the votes of so many of that roster's witnesses.
pub fn settled(roster: &KnownRoster, slot: u64, value: impl Value, voters: u8) -> Vec<u8> {
    let (span, generation, votes) = (Span::one(slot), roster.generation, Signatures::default());
    let mut settled = Settled { span, round: 0, generation, value, votes };
    let vote = Vote(Phase::Precommit, settled.ballot());
    let voter = |seat: u8| {
        let key = roster.witnesses[usize::from(seat)].key;
        (11..20).map(identity).find(|it| it.key() == key).unwrap()
    };
    settled.votes.0.extend((0..voters).map(|it| (it, vote.sign(roster.scope, &voter(it)))));
    encode(&settled)
}

pub fn sharing(slot: u64, generation: u64) -> SharingRef {
    SharingRef { id: EntryId { slot, digest: Digest::of("entry", &slot) }, generation, made_ms: 0 }
}

/// For each seat, the signature of the identity of that number.
pub fn confirmations(rosters: &Rosters, sharing: &SharingRef, signers: &[(u8, u8)]) -> Signatures {
    let scope = rosters.get(sharing.generation).unwrap().scope;
    let sign =
        |&(seat, signer)| (seat, Confirmation(sharing.keep()).sign(scope, &identity(signer)));
    Signatures(signers.iter().map(sign).collect())
}
