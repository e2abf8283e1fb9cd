//! Collecting signatures on one statement until there are enough.

use std::collections::BTreeMap;

use basin_reading::{Member, Signature};
use serde::{Deserialize, Serialize};

use crate::identity::{verify, verify_all};
use crate::offence::Offence;
use crate::seats::{Seat, Seats};

/// Signatures of several members on the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsements(pub Vec<(Seat, Signature)>);

impl Endorsements {
    /// Demands exactly `needed` distinct signers, so that checking takes bounded work.
    pub fn check(&self, members: &[Member], needed: usize, signed: &[u8]) -> Result<(), Offence> {
        let signers: Seats = self.0.iter().map(|(seat, _)| *seat).collect();
        let strangers = signers.without(Seats::all(members.len()));
        if self.0.len() != needed || signers.len() != needed || !strangers.is_empty() {
            return Err(Offence::Signers);
        }
        let item = |(seat, signature): &(Seat, Signature)| {
            (members[usize::from(*seat)].key, signed, *signature)
        };
        verify_all(self.0.iter().map(item)).then_some(()).ok_or(Offence::Forged)
    }
}

/// The first thing that each member has signed. Signatures are checked in one batch, and only
/// when they would complete a quorum.
pub struct Tally<V> {
    votes: BTreeMap<Seat, (V, Signature)>,
    /// Caught with a forged signature. They get no second try, which bounds the wasted batches.
    forgers: Seats,
}

impl<V> Default for Tally<V> {
    fn default() -> Self {
        Self { votes: BTreeMap::new(), forgers: Seats::default() }
    }
}

impl<V: PartialEq> Tally<V> {
    /// `seat` must be the authenticated sender's: nobody may use up another's one vote.
    /// Returns whether the vote is new.
    pub fn add(&mut self, seat: Seat, value: V, signature: Signature) -> bool {
        let new = !self.forgers.contains(seat) && !self.votes.contains_key(&seat);
        if new {
            self.votes.insert(seat, (value, signature));
        }
        new
    }

    pub fn has(&self, seat: Seat) -> bool {
        self.votes.contains_key(&seat)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.votes.values().map(|(value, _)| value)
    }

    pub fn count(&self, value: &V) -> usize {
        self.values().filter(|voted| *voted == value).count()
    }

    /// `needed` good signatures for `value`, if there are so many.
    pub fn certify(
        &mut self,
        value: &V,
        members: &[Member],
        needed: usize,
        signed: impl FnOnce() -> Vec<u8>,
    ) -> Option<Endorsements> {
        let first = self.first(value, needed)?;
        let signed = signed();
        if first.check(members, needed, &signed).is_ok() {
            return Some(first);
        }
        self.votes.retain(|seat, (voted, signature)| {
            let member = members.get(usize::from(*seat));
            let good = voted != value || member.is_some_and(|m| verify(&m.key, &signed, signature));
            if !good {
                self.forgers.insert(*seat);
            }
            good
        });
        self.first(value, needed)
    }

    fn first(&self, value: &V, needed: usize) -> Option<Endorsements> {
        let matching = self.votes.iter().filter(|(_, (voted, _))| voted == value);
        let first: Vec<_> = matching.map(|(seat, (_, sig))| (*seat, *sig)).take(needed).collect();
        (first.len() == needed).then_some(Endorsements(first))
    }
}
