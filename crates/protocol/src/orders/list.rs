//! The list of steps that the authority signs for one reach (O1, O2).

use std::collections::BTreeSet;

use basin_reading::{NodeKey, Roster};
use serde::{Deserialize, Serialize};

use super::Step;
use crate::identity::Identity;
use crate::roster::{BadRoster, Change, Outline, Rosters, Warrant, step_digest};
use crate::statement::{Digest, Signed, Statement, encode};

/// It is signed in the scope of the charter's hash, and so counts in one reach only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// Adopting a list cancels what is unfinished of any with a lower number.
    pub number: u64,
    /// The Unix time that ends `without`, and each step that has no expiry of its own.
    pub expires_ms: u64,
    pub steps: Vec<Step>,
    /// Until its expiry, old shares are erased without these stations' confirmations (O7).
    pub without: BTreeSet<NodeKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadList {
    #[error("it has {0} steps, of {most} at most", most = List::MAX_STEPS)]
    Steps(usize),
    #[error("it takes {0} bytes, of {most} at most", most = List::MAX_BYTES)]
    Bytes(usize),
    #[error("step {} may follow only earlier steps", .0 + 1)]
    Order(usize),
    #[error("a new authority's key ends the list, so that step must be last and follow all others")]
    KeyIsNotLast,
    #[error("step {}: {why}", .index + 1)]
    Step { index: usize, why: BadRoster },
    #[error("it goes without {0}, which is no member of this reach")]
    Stranger(NodeKey),
    #[error("it is not signed by the present authority of this reach")]
    Signature,
    #[error("it has expired: make a new plan")]
    Expired,
    #[error(
        "it has the number {given}, but the reach is at list {last} and takes only the {} after that: \
         make a new plan",
        List::MAX_NUMBER_GAP
    )]
    Number { given: u64, last: u64 },
}

impl List {
    pub const MAX_STEPS: usize = 64;
    /// A record that carries a list must fit in a message, beside a lock on another. This is
    /// enough for [`Self::MAX_STEPS`] swaps, each with the longest table.
    pub const MAX_BYTES: usize = 64 * 1024;
    /// No mistyped number can use the numbers up.
    pub const MAX_NUMBER_GAP: u64 = 1000;
    /// A list ends so long after its adoption, whatever its expiry says.
    pub const MAX_LIFE_MS: u64 = 7 * 24 * 60 * 60 * 1000;

    pub fn expiry_ms(&self, step: &Step) -> u64 {
        step.conditions.expires_ms.unwrap_or(self.expires_ms)
    }

    /// The Unix time from which nothing more of it is carried out.
    pub fn last_expiry_ms(&self) -> u64 {
        self.steps.iter().map(|it| self.expiry_ms(it)).fold(self.expires_ms, u64::max)
    }

    /// Signs it, if it passes [`Self::preview`] and the key is the newest roster's authority.
    pub fn signed(self, rosters: &Rosters, authority: &Identity) -> Result<Signed<Self>, BadList> {
        if authority.key() != rosters.newest().settings.authority {
            return Err(BadList::Signature);
        }
        self.preview(rosters)?;
        Ok(Signed::new(self, rosters.charter().scope, authority))
    }

    /// The roster that all its steps would make of the newest, but for the dates. It refuses a step
    /// that the witnesses would skip.
    pub fn preview(&self, rosters: &Rosters) -> Result<Roster, BadList> {
        self.check_form()?;
        let (mut roster, mut joined) = (Roster::clone(rosters.newest()), BTreeSet::new());
        for (index, step) in self.steps.iter().enumerate() {
            if let Change::Reseat { outgoing, .. } = &step.change {
                let mut earlier = self.steps[..index].iter().filter_map(|it| it.change.swap());
                if !rosters.is_dropped(outgoing) || earlier.any(|(it, _)| it == outgoing) {
                    return Err(BadList::Step { index, why: BadRoster::NoSuchMember });
                }
            }
            let was_listed = |key: &_| joined.contains(key) || rosters.last_listing(key).is_some();
            let next = step.apply(&roster, roster.from_epoch.saturating_add(1), was_listed);
            roster = next.map_err(|why| BadList::Step { index, why })?;
            joined.extend(step.change.newcomers().map(|(it, _)| it.key));
        }
        let excused = self.steps.iter().flat_map(|step| &step.conditions.excused);
        let mut named = self.without.iter().chain(excused);
        match named.find(|key| !joined.contains(key) && rosters.last_listing(key).is_none()) {
            Some(stranger) => Err(BadList::Stranger(*stranger)),
            None => Ok(roster),
        }
    }

    fn check_form(&self) -> Result<(), BadList> {
        let (count, bytes) = (self.steps.len(), encode(self).len());
        if count > Self::MAX_STEPS {
            return Err(BadList::Steps(count));
        }
        if bytes > Self::MAX_BYTES {
            return Err(BadList::Bytes(bytes));
        }
        for (index, Step { change, conditions }) in self.steps.iter().enumerate() {
            if conditions.after.iter().any(|earlier| usize::from(*earlier) >= index) {
                return Err(BadList::Order(index));
            }
            if matches!(change, Change::Authority(_)) && conditions.after.len() + 1 != count {
                return Err(BadList::KeyIsNotLast);
            }
        }
        Ok(())
    }

    pub fn outline(&self) -> Outline {
        let steps = self.steps.iter().map(|it| step_digest(&it.change, it.conditions.digest()));
        let rest = Digest::of("rest of a list", &(self.expires_ms, &self.without));
        Outline { number: self.number, steps: steps.collect(), rest }
    }

    pub fn digest(&self) -> Digest {
        Digest::of(Self::KIND, self)
    }
}

/// A signature on a list is one on its outline, so that a roster need not carry the other steps.
impl Statement for List {
    const KIND: &'static str = Outline::KIND;

    fn bytes(&self, scope: Digest) -> Vec<u8> {
        self.outline().bytes(scope)
    }
}

impl Signed<List> {
    /// Whether a log whose last list has the number `last` may adopt this one at this time (O2).
    pub fn check_adoption(&self, rosters: &Rosters, last: u64, at_ms: u64) -> Result<(), BadList> {
        let (given, expires_ms) = (self.statement.number, self.statement.last_expiry_ms());
        self.statement.check_form()?;
        let signed = self.check(rosters.charter().scope, &rosters.newest().settings.authority);
        signed.map_err(|_| BadList::Signature)?;
        if !(1..=List::MAX_NUMBER_GAP).contains(&given.saturating_sub(last)) {
            return Err(BadList::Number { given, last });
        }
        if at_ms < expires_ms { Ok(()) } else { Err(BadList::Expired) }
    }

    /// `None` if it has no such step.
    pub fn warrant(&self, step: u8) -> Option<Warrant> {
        let conditions = self.statement.steps.get(usize::from(step))?.conditions.digest();
        let list = Signed { statement: self.statement.outline(), signature: self.signature };
        Some(Warrant { list, step, conditions })
    }
}
