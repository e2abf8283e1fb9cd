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
    use crate::fixture::{PERIOD_MS, Reach, station, witness};
    use crate::log::Message;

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

    /// Station 0's parts of a further splitting, which every witness but the last has taken.
    fn spread_to_a_quorum() -> (Reach, Spread) {
        let mut reach = Reach::founded(4);
        let (_, part) = reach.known.log.parts(1, 0).next().unwrap();
        let (spread, posts) = Spread::new(1, 0, 0, vec![part; 4]);
        let (rosters, log) = (&reach.known.rosters, &mut reach.known.log);
        let head = Post::Head(Box::new(log.head().unwrap().clone()));
        *log = Log::new(station(0).key(), false, log.key(), &Default::default(), 0);
        log.post(0, rosters, head);
        log.set_peers(rosters, (0..4).map(|it| (witness(it).key(), true)).collect());
        for (post, keeper) in posts.into_iter().zip(0..) {
            let have = Message::Have(Vec::from_iter((keeper < 3).then(|| post.name())));
            log.post(0, rosters, post);
            log.receive(0, rosters, witness(keeper).key(), have).unwrap();
        }
        (reach, spread)
    }

    #[test]
    fn k5_the_last_witness_has_a_period_to_take_its_part_which_is_then_wrapped() {
        let (Reach { known, .. }, mut spread) = spread_to_a_quorum();
        let states = [0, PERIOD_MS - 1, PERIOD_MS].map(|now_ms| {
            let (at, mut posts) = ((now_ms, &known.rosters, &known.log), Vec::new());
            (spread.is_safe(at, &station(0), &mut posts), posts.len())
        });
        assert_eq!(states, [(false, 0), (false, 0), (false, 1)]);
    }

    #[test]
    fn k5_a_keeper_opens_a_wrapped_part_that_it_lacks_once() {
        let Reach { known, .. } = Reach::founded(4);
        let (rosters, keeper) = (&known.rosters, witness(0));
        let (place, part) = known.log.parts(1, 0).next().unwrap();
        let wrapped = wrap(place, &part, &keeper.key());
        let mut log = Log::new(keeper.key(), true, None, &Default::default(), 0);
        log.post(0, rosters, Post::Head(Box::new(known.log.head().unwrap().clone())));
        log.post(
            0,
            rosters,
            Post::Wrapped(Signed::new(wrapped, rosters.charter().scope, &station(0))),
        );
        let mut unwrapper = Unwrapper::default();
        assert_eq!(unwrapper.unwrap(&keeper, rosters, &log), [Post::Part(place, part)]);
        assert_eq!(unwrapper.unwrap(&keeper, rosters, &log), []);
    }
}
