//! The founders' signatures on the key, without which nobody who was at the founding takes it (K4).
//!
//! Lying witnesses can settle two results of one plan, or one that they have made up. But a founder
//! signs one key only, and only the sum of dealings that the founders have signed. A proof needs 23
//! of 30, or else every founder that the authority has not named. So any two proofs share an honest one.

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};

use super::{Log, Place, Post, Record};
use crate::offence::{Offence, require};
use crate::roster::{MAX_STATIONS, Rosters, Waiver};
use crate::seats::{Seat, Seats};
use crate::statement::{Signatures, Signed, Statement};

/// A founder's word that this is the reach's key. It is signed in the charter's scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement(pub [u8; 32]);

impl Statement for Endorsement {
    const KIND: &'static str = "endorsement";
}

/// Shows that the founders have made this key, and no other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founded {
    pub key: Endorsement,
    pub signatures: Signatures,
    /// Unless nearly all have signed, these name every founder that has not.
    pub waivers: Vec<Signed<Waiver>>,
}

impl Founded {
    fn missing(&self, rosters: &Rosters) -> Seats {
        let named = self.waivers.iter().map(|it| it.statement.founders);
        Seats::all(rosters.charter().stations.len())
            .without(named.fold(self.signatures.seats(), Seats::with))
    }

    fn is_whole(&self, rosters: &Rosters) -> bool {
        let (charter, signers) = (rosters.charter(), self.signatures.0.len());
        let quorum = charter.quorum();
        let meets_any_other = 2 * signers >= charter.stations.len() + quorum.one_honest();
        signers >= quorum.honest_alone() && (meets_any_other || self.missing(rosters).is_empty())
    }

    pub(super) fn check(&self, rosters: &Rosters) -> Result<(), Offence> {
        let charter = rosters.charter();
        require(self.is_whole(rosters) && self.waivers.len() <= MAX_STATIONS, Offence::Signers)?;
        let authority = &charter.settings.authority;
        self.waivers.iter().try_for_each(|it| it.check(charter.scope, authority))?;
        let needed = charter.quorum().honest_alone();
        self.signatures.check(&self.key, charter.scope, &charter.stations, needed)
    }
}

impl Log {
    /// The key that the founders have signed, if it holds the proof.
    pub fn endorsed_key(&self) -> Option<[u8; 32]> {
        self.at(Place::Founded).find_map(|(_, held)| match &held.post {
            Post::Founded(it) => Some(it.key.0),
            _ => None,
        })
    }

    /// The founders that have yet to sign the first result's key, while the proof waits for them.
    pub fn unendorsed(&self, rosters: &Rosters) -> Option<Vec<NodeKey>> {
        let missing = self.gather(rosters)?.missing(rosters).keys(&rosters.charter().stations);
        Some(if self.endorsed_key().is_some() { Vec::new() } else { missing })
    }

    /// For a witness: the proof, once it has all that goes into it.
    pub(super) fn proof_to_post(&self, rosters: &Rosters) -> Option<Post> {
        let is_due = self.is_witness && self.key().is_none() && self.endorsed_key().is_none();
        let proof = is_due.then(|| self.gather(rosters))??;
        proof.is_whole(rosters).then_some(Post::Founded(proof))
    }

    fn gather(&self, rosters: &Rosters) -> Option<Founded> {
        let key = Endorsement(self.results().next()?.1.sharing.group_key());
        let [first, last] = [0, Seat::MAX].map(|founder| Place::Endorsement { founder });
        let signatures = self.board.at(first..=last).filter_map(|(_, held)| match held.post {
            Post::Endorsement(founder, it) if it.statement == key => Some((founder, it.signature)),
            _ => None,
        });
        let signatures = Signatures(signatures.collect());
        let mut proof = Founded { key, signatures, waivers: Vec::new() };
        for waiver in self.waivers() {
            let missing = proof.missing(rosters);
            if missing.without(waiver.statement.founders) != missing {
                proof.waivers.push(*waiver);
            }
        }
        Some(proof)
    }

    pub(super) fn waivers(&self) -> impl Iterator<Item = &Signed<Waiver>> {
        let [first, last] =
            [Seats::default(), Seats::all(MAX_STATIONS)].map(|founders| Place::Waiver { founders });
        self.board.at(first..=last).filter_map(|(_, held)| match &held.post {
            Post::Waiver(it) => Some(it),
            _ => None,
        })
    }

    /// Whether it has been shown a key, and no proof. A reach of an earlier release has none to show.
    pub fn awaits_the_proof(&self) -> bool {
        self.has_refused_a_key && self.key().is_none()
    }

    /// Whether this record would have it pin a key that the founders have not been shown to sign.
    ///
    /// A reach that was founded up to data format 9 has no proof. So one who comes later, and has not
    /// been given the key, takes the witnesses' word for it.
    pub(super) fn lacks_the_proof_for(&self, rosters: &Rosters, record: &Record) -> bool {
        let Some(founding) = record.state.founding.filter(|_| self.key().is_none()) else {
            return false;
        };
        let was_there = self.head.is_some() || rosters.charter().station_seat(&self.me).is_some();
        was_there && self.endorsed_key() != Some(founding.key)
    }
}
