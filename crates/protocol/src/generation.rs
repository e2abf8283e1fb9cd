//! Generations of key shares, and which one speaks for an epoch.

use std::collections::BTreeMap;

use basin_reading::{Epoch, GroupKey, Member, Roster, Signature, SignedRoster};
use basin_threshold::Sharing;
use serde::{Deserialize, Serialize};

use crate::Charter;
use crate::keeper::Charge;
use crate::motion::{Motion, Topic};
use crate::statement::{Digest, digest};

/// What one ceremony made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub roster: Roster,
    pub sharing: Sharing,
    pub charge: Charge,
}

impl Generation {
    /// The roster's `sharing_digest`, through which its signature covers the rest.
    pub fn sharing_digest(sharing: &Sharing, charge: &Charge) -> Digest {
        digest("sharing", &(sharing, charge))
    }

    pub fn number(&self) -> u64 {
        self.roster.generation
    }

    pub fn key(&self) -> Option<GroupKey> {
        GroupKey::from_bytes(&self.sharing.group_key()).ok()
    }

    /// Whether the parts fit each other and the charter. Says nothing of who made it.
    pub fn is_well_formed(&self, charter: &Charter) -> bool {
        let Self { roster, sharing, charge } = self;
        roster.reach == charter.reach
            && roster.generation > 0
            && roster.stations.len() == charter.founders.len()
            && roster.witnesses.len() == charter.founding_witnesses.len()
            && roster.members().all(Member::is_well_formed)
            && sharing.holders() == roster.stations.len()
            && sharing.threshold() == roster.quorum().honest_alone()
            && roster.sharing_digest == Self::sharing_digest(sharing, charge)
    }
}

/// A generation with the group's signature on its roster, not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedGeneration {
    pub generation: Generation,
    pub signature: Signature,
}

impl SignedGeneration {
    pub fn signed_roster(&self) -> SignedRoster {
        SignedRoster { roster: self.generation.roster.clone(), signature: self.signature }
    }

    /// The key under which it is signed, which is its own. Whether that is the reach's key is the
    /// caller's question.
    pub fn self_signed_key(&self, charter: &Charter) -> Option<GroupKey> {
        let key = self.generation.key().filter(|_| self.generation.is_well_formed(charter))?;
        self.signed_roster().verify(&key).is_ok().then_some(key)
    }
}

/// The newest generations that a node knows, all signed by the pinned key.
pub struct Lineage {
    founders: Roster,
    key: Option<GroupKey>,
    known: BTreeMap<u64, SignedGeneration>,
    /// The newest one's successor, if it is elected and not yet signed, and its first epoch here.
    heir: Option<(Roster, Epoch)>,
}

impl Lineage {
    /// Older generations matter only for checking the permits that they left unsigned.
    const KEPT: usize = 8;

    pub fn new(charter: &Charter, key: Option<GroupKey>) -> Self {
        let founders = Roster {
            reach: charter.reach,
            generation: 0,
            first_epoch: 0,
            from_epoch: 0,
            stations: charter.founders.clone(),
            witnesses: charter.founding_witnesses.clone(),
            sharing_digest: [0; 32],
        };
        Self { founders, key, known: BTreeMap::new(), heir: None }
    }

    /// The pinned key. A node that has one never makes or takes another.
    pub fn key(&self) -> Option<GroupKey> {
        self.key
    }

    pub fn founders(&self) -> &Roster {
        &self.founders
    }

    pub fn get(&self, number: u64) -> Option<&SignedGeneration> {
        self.known.get(&number)
    }

    /// Of the known generations.
    pub(crate) fn numbers(&self) -> impl Iterator<Item = u64> {
        self.known.keys().copied()
    }

    pub fn newest(&self) -> Option<&SignedGeneration> {
        self.known.values().next_back()
    }

    /// The newest generation's roster, which may not be in force yet; at first the founders'.
    pub fn newest_roster(&self) -> &Roster {
        self.newest().map_or(&self.founders, |newest| &newest.generation.roster)
    }

    /// The generation in force in this epoch, as far as this node knows.
    pub fn generation_at(&self, epoch: Epoch) -> Option<&Generation> {
        let mut newest_first = self.known.values().rev().map(|signed| &signed.generation);
        newest_first.find(|generation| generation.roster.from_epoch <= epoch)
    }

    /// Its roster. Before every known generation, the oldest's; without any, the founders'.
    pub fn roster_at(&self, epoch: Epoch) -> &Roster {
        let oldest = || self.known.values().next().map(|signed| &signed.generation);
        self.generation_at(epoch).or_else(oldest).map_or(&self.founders, |at| &at.roster)
    }

    /// Notes which successor is elected, if any, and the `earliest` epoch that this node could start
    /// under it. Returns whether that is news.
    pub(crate) fn expect(&mut self, heir: Option<&Roster>, earliest: Epoch) -> bool {
        let newest = self.newest_roster().generation;
        let heir = heir.filter(|heir| heir.generation.checked_sub(1) == Some(newest));
        let first = heir.map(|heir| heir.from_epoch.max(earliest));
        let news = heir != self.heir() || first < self.heir.as_ref().map(|(_, first)| *first);
        if news {
            self.heir = heir.cloned().zip(first);
        }
        news
    }

    /// The roster of the newest generation's successor, if that is elected and not yet signed.
    pub(crate) fn heir(&self) -> Option<&Roster> {
        self.heir.as_ref().map(|(heir, _)| heir)
    }

    /// Whether the heir is dated to this epoch or earlier, but was heard of too late for it.
    pub(crate) fn is_heir_late_for(&self, epoch: Epoch) -> bool {
        self.heir.as_ref().is_some_and(|(heir, first)| (heir.from_epoch..*first).contains(&epoch))
    }

    /// The station that the heir brings in.
    pub(crate) fn incoming(&self) -> Option<&Member> {
        self.heir()?.stations.iter().find(|it| !self.newest_roster().stations.contains(it))
    }

    /// Those who agree on this epoch's level. Liars can stall a successor's signature until after
    /// its first tick, so its stations start on the strength of its election. They decide nothing
    /// until it is signed, for they are no [electors](Self::electors) before.
    pub(crate) fn speakers_at(&self, epoch: Epoch) -> Option<&Roster> {
        let heir = self.heir.as_ref().filter(|(_, first)| *first <= epoch).map(|(heir, _)| heir);
        heir.or_else(|| Some(&self.generation_at(epoch)?.roster))
    }

    /// The roster of a known generation, or of the heir.
    pub(crate) fn speakers_of(&self, generation: u64) -> Option<&Roster> {
        let signed = self.get(generation).map(|signed| &signed.generation.roster);
        signed.or(self.heir().filter(|heir| heir.generation == generation))
    }

    /// Those who may decide and stamp this motion, unless its generation has no say in its slot.
    pub fn electors(&self, motion: &Motion) -> Option<&Roster> {
        let roster = match motion.slot().topic {
            Topic::Reading | Topic::Scorecard => &self.generation_at(motion.epoch)?.roster,
            Topic::Succession(0) if self.key.is_some() => return None,
            Topic::Succession(_) => self.newest_roster(),
        };
        (roster.generation == motion.generation).then_some(roster)
    }

    /// Those whose permit for this motion holds. A successor that took more than one poll keeps its
    /// date, so the generation before it may have permitted readings after that.
    pub fn permitters(&self, motion: &Motion) -> Option<&Roster> {
        self.electors(motion).or_else(|| {
            let in_force = self.generation_at(motion.epoch)?.number();
            let outstayed =
                motion.slot().topic == Topic::Reading && in_force - 1 == motion.generation;
            Some(&self.get(motion.generation).filter(|_| outstayed)?.generation.roster)
        })
    }

    /// Whether [`Lineage::insert`] would keep a generation of this number.
    pub(crate) fn lacks(&self, number: u64) -> bool {
        let too_old = self.known.len() >= Self::KEPT && self.known.range(..number).next().is_none();
        !self.known.contains_key(&number) && !too_old
    }

    /// Adds a generation that `key` has signed. Returns the number of one that made room for it.
    pub(crate) fn insert(&mut self, key: GroupKey, signed: SignedGeneration) -> Option<u64> {
        self.key = Some(key);
        self.heir.take_if(|(heir, _)| heir.generation <= signed.generation.number());
        self.known.insert(signed.generation.number(), signed);
        let full = self.known.len() > Self::KEPT;
        full.then(|| self.known.pop_first()).flatten().map(|(number, _)| number)
    }
}
