//! The proofs that witnesses publish, signed by whomever a test chooses.

use std::ops::RangeInclusive;

use basin_protocol::Identity;
use basin_protocol::consensus::{Phase, Settled, Span, Value, Vote};
use basin_protocol::log::{Deed, Entry, Founding, Record, State};
use basin_protocol::roster::KnownRoster;
use basin_protocol::statement::{Signatures, Statement, encode};
use basin_protocol::verdict::Verdict;
use basin_reading::{Epoch, GroupKey};
use bytes::Bytes;

/// Every record after the founding names the key.
pub fn key(roster: &KnownRoster, key: GroupKey, first_epoch: Epoch, by: &[&Identity]) -> Bytes {
    let entry = Entry { slot: 5, generation: roster.generation, time_ms: 0, deed: Deed::Failure };
    let founding = Some(Founding { key: key.to_bytes(), first_epoch });
    let record = Record { entry, state: State { founding, ..State::default() } };
    settle(roster, Span::one(5), record, by)
}

pub fn missed(roster: &KnownRoster, epochs: RangeInclusive<Epoch>, by: &[&Identity]) -> Bytes {
    let (first, last) = epochs.into_inner();
    settle(roster, Span { first, last }, Verdict::Missed, by)
}

pub fn undecided(roster: &KnownRoster, epochs: RangeInclusive<Epoch>, by: &[&Identity]) -> Bytes {
    let (first, last) = epochs.into_inner();
    settle(roster, Span { first, last }, Verdict::Undecided, by)
}

/// The signers take the first seats, whether or not those are theirs.
fn settle(roster: &KnownRoster, span: Span, value: impl Value, signers: &[&Identity]) -> Bytes {
    let (generation, votes) = (roster.generation, Signatures::default());
    let mut settled = Settled { span, round: 0, generation, value, votes };
    let vote = Vote(Phase::Precommit, settled.ballot());
    settled
        .votes
        .0
        .extend((0..).zip(signers).map(|(seat, it)| (seat, vote.sign(roster.scope, it))));
    encode(&settled).into()
}
