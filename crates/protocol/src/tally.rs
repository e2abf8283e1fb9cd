//! Collecting signatures on one statement until there are enough.

use std::collections::BTreeMap;

use basin_reading::NodeKey;

use crate::roster::KnownRoster;

use crate::seats::{Seat, Seats};
use crate::statement::{Signatures, Signed, Statement};

/// The first statement of one kind from each station. Signatures are checked in one batch, and only
/// when they would complete a quorum.
pub struct Tally<T> {
    votes: BTreeMap<Seat, Signed<T>>,
    /// Whoever has had its one try, a forger too. That bounds the wasted work.
    heard: Seats,
    genuine: Seats,
}

/// What came of one more vote.
#[derive(Default)]
pub struct Count {
    pub quorum: Option<Signatures>,
    pub forgers: Vec<NodeKey>,
}

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self { votes: BTreeMap::new(), heard: Seats::default(), genuine: Seats::default() }
    }
}

impl<T: Statement + PartialEq + Clone> Tally<T> {
    /// `seat` must be the authenticated sender's, so that nobody can use up another's one try.
    pub fn add(
        &mut self,
        seat: Seat,
        vote: Signed<T>,
        roster: &KnownRoster,
        needed: usize,
    ) -> Count {
        let (scope, members) = (roster.scope, &roster.stations);
        assert!(usize::from(seat) < members.len(), "only members are counted");
        if !self.heard.insert(seat) {
            return Count::default();
        }
        let statement = vote.statement.clone();
        self.votes.insert(seat, vote);
        let mut votes = self.votes_for(&statement);
        if votes.0.len() != needed {
            return Count::default();
        }
        votes.0.retain(|seat, _| !self.genuine.contains(*seat));
        let mut forgers = Seats::default();
        if votes.check(&statement, scope, members, 0).is_err() {
            let is_forged = |seat: &Seat| {
                self.votes[seat].check(scope, &members[usize::from(*seat)].key).is_err()
            };
            forgers = votes.seats().iter().filter(is_forged).collect();
        }
        self.genuine = self.genuine.with(votes.seats().without(forgers));
        self.votes.retain(|seat, _| !forgers.contains(*seat));
        let quorum = forgers.is_empty().then(|| self.votes_for(&statement));
        Count { quorum, forgers: forgers.keys(members) }
    }

    fn votes_for(&self, statement: &T) -> Signatures {
        let matching = self.votes.iter().filter(|(_, vote)| vote.statement == *statement);
        Signatures(matching.map(|(seat, vote)| (*seat, vote.signature)).collect())
    }
}
