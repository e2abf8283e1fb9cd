//! A secret's parts, on their way to the witnesses that keep them (K4, K5).
//!
//! It takes a quorum of parts to get the secret back, and one of the quorum that answers first may
//! lie. So the holder waits for every witness. One may be dead or out of its reach, so after a period
//! it leaves that one's part with a quorum of the others, who pass it on.
//!
//! **Why they gain nothing by that.** Such a part is wrapped under a key that only its keeper's
//! identity and the part itself give. So any two witnesses still have two parts.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use basin_threshold::Part;
use zeroize::Zeroizing;

use crate::identity::Identity;
use crate::log::{Log, Name, PartPlace, Place, Post, Wrapped};
use crate::roster::Rosters;
use crate::seats::Seat;
use crate::statement::{Digest, Signed};

/// The holder's side.
pub struct Spread {
    /// The first generation of the set of witnesses.
    pub set: u64,
    /// In the order of their keepers.
    names: Vec<Name>,
    /// By the part's own name.
    wrapped: BTreeMap<Name, Name>,
    /// Until when it waits for the other witnesses, once a quorum has answered.
    pub patient_until_ms: Option<u64>,
}

impl Spread {
    /// With the parts to post.
    pub fn new(sharing: u64, holder: Seat, set: u64, parts: Vec<Part>) -> (Self, Vec<Post>) {
        let post = |(part, keeper)| Post::Part(PartPlace { sharing, holder, set, keeper }, part);
        let posts = Vec::from_iter(parts.into_iter().zip(0..).map(post));
        let names = posts.iter().map(Post::name).collect();
        (Self { set, names, wrapped: BTreeMap::new(), patient_until_ms: None }, posts)
    }

    /// Whether every witness has its part, or is sure to get it. Adds what must be posted for that.
    pub fn is_safe(
        &mut self,
        (now_ms, rosters, log): (u64, &Rosters, &Log),
        holder: &Identity,
        posts: &mut Vec<Post>,
    ) -> bool {
        let Some(keepers) = rosters.get(self.set) else { return false };
        let (witnesses, quorum) = (keepers.witness_keys(), keepers.witness_quorum().settling());
        let keepings = self.names.iter().zip(&witnesses);
        let lacking = Vec::from_iter(keepings.filter(|(name, it)| !log.is_held_by(name, it)));
        let due_ms = now_ms + keepers.schedule.period_ms;
        let has_waited = witnesses.len() - lacking.len() >= quorum
            && *self.patient_until_ms.get_or_insert(due_ms) <= now_ms;
        if !has_waited {
            return lacking.is_empty();
        }
        for (name, keeper) in &lacking {
            if !self.wrapped.contains_key(name)
                && let Some(Post::Part(place, part)) = log.get(name).map(|it| &it.post)
            {
                let wrapped = wrap(*place, part, keeper);
                let post = Post::Wrapped(Signed::new(wrapped, keepers.charter_scope, holder));
                self.wrapped.insert(**name, post.name());
                posts.push(post);
            }
        }
        let is_passed_on =
            |name: &Name| witnesses.iter().filter(|it| log.is_held_by(name, it)).count() >= quorum;
        lacking.iter().all(|(name, _)| self.wrapped.get(name).is_some_and(is_passed_on))
    }
}

/// The same part is always wrapped alike, so a holder that restarts posts nothing new.
fn wrap(place: PartPlace, part: &Part, keeper: &NodeKey) -> Wrapped {
    let once = Identity::from_seed(&Zeroizing::new(Digest::of("wrapping", &(part, keeper)).0));
    Wrapped { place, key: once.key(), part: part.wrap(&once.secret_with(keeper)) }
}

/// The keeper's side.
#[derive(Default)]
pub struct Unwrapper {
    /// A liar's may not open.
    tried: BTreeSet<PartPlace>,
}

impl Unwrapper {
    /// Its own parts that have come by way of other witnesses.
    pub fn unwrap(&mut self, keeper: &Identity, rosters: &Rosters, log: &Log) -> Vec<Post> {
        self.tried.retain(|place| log.at(Place::Wrapped(*place)).next().is_some());
        let is_lacking = |it: &Wrapped| {
            it.place.keeper_in(rosters) == Some(keeper.key())
                && log.at(Place::Part(it.place)).next().is_none()
        };
        let open =
            |it: Wrapped| Some(Post::Part(it.place, it.part.open(&keeper.secret_with(&it.key))?));
        let lacking = log.wrapped().filter(is_lacking);
        lacking.filter(|it| self.tried.insert(it.place)).filter_map(open).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Reach, station, witness};

    #[test]
    fn k5_a_wrapped_part_opens_to_its_keeper_alone() {
        let (place, part) = Reach::founded(4).known.log.parts(1, 0).next().unwrap();
        let wrapped = wrap(place, &part, &witness(0).key());
        let open = |it: &Identity| wrapped.part.open(&it.secret_with(&wrapped.key));
        assert_eq!(
            [open(&witness(0)), open(&witness(1)), open(&station(0))],
            [Some(part), None, None]
        );
        assert_eq!(wrapped.part.open(&station(0).secret_with(&witness(0).key())), None);
    }
}
