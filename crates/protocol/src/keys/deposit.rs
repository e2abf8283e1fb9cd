//! A founder's word must outlast its disk, since it has no older share to fall back on (K4).
//!
//! So before it acknowledges anything, it splits the key that opens its pieces among the witnesses,
//! as it will its share (K5). That gives a thief nothing new. These parts are sealed to the identity
//! too, it takes as many, and they are erased no later than those of the first share.

use basin_threshold::{DecryptionKey, Splitting};

use super::parts::Spread;
use crate::identity::Identity;
use crate::log::{Log, Plan, Post};
use crate::roster::{KnownRoster, Rosters};
use crate::seats::Seat;
use crate::statement::Digest;

/// The parts of a founder's decryption key, for one plan. A new set of witnesses ends that plan.
pub struct Deposit {
    /// The plan's slot.
    pub plan: u64,
    pub spread: Spread,
}

impl Deposit {
    /// With the parts to post.
    pub fn make(
        (identity, holder): (&Identity, Seat),
        rosters: &Rosters,
        plan: &Plan,
        key: &DecryptionKey,
    ) -> Option<(Self, Vec<Post>)> {
        let (keepers, sealing_key) = (keepers(rosters, plan)?, identity.sealing_key());
        let splitting = splitting(rosters, plan, keepers, &sealing_key);
        let parts = splitting.split_key(key, keepers.witnesses.len());
        let (spread, posts) = Spread::new(plan.slot, holder, keepers.generation, parts);
        Some((Self { plan: plan.slot, spread }, posts))
    }

    /// The key that the founding named, from the parts that the witnesses have given back.
    pub fn redeem(
        (identity, holder): (&Identity, Seat),
        rosters: &Rosters,
        log: &Log,
        plan: &Plan,
    ) -> Option<DecryptionKey> {
        let (keepers, sealing_key) = (keepers(rosters, plan)?, identity.sealing_key());
        let parts = log.parts(plan.slot, holder).filter(|(it, _)| it.set == keepers.generation);
        let parts = parts.map(|(place, part)| (place.keeper, part));
        splitting(rosters, plan, keepers, &sealing_key).join_key(parts)
    }
}

/// The first roster of the plan's set of witnesses. `None` unless the plan is a founding.
fn keepers<'a>(rosters: &'a Rosters, plan: &Plan) -> Option<&'a KnownRoster> {
    let set = rosters.get(plan.generation).filter(|_| plan.source.is_none())?.witnesses_since;
    rosters.get(set).map(|it| &**it)
}

/// The ceremony names the key, so no name ever seals two secrets.
fn splitting<'a>(
    rosters: &Rosters,
    plan: &Plan,
    keepers: &KnownRoster,
    sealing_key: &'a [u8; 32],
) -> Splitting<'a> {
    let name = Digest::of("key parts", &(plan.terms(rosters).ceremony, keepers.scope)).0;
    let old_needed = keepers.witness_quorum().former().settling();
    Splitting { name, needed: keepers.witness_quorum().parts(), old_needed, sealing_key }
}
