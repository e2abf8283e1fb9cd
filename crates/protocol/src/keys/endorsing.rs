//! A founder signs the one key that it accepts (K4).

use crate::identity::Identity;
use crate::log::{Endorsement, Log, Place, PlanResult, Post};
use crate::roster::Rosters;
use crate::statement::Signed;

/// Its signature on the key of the first result, if that is the sum of the dealings that it names.
/// Sixteen founders have signed those, so nobody knows the key's secret.
///
/// The post is saved before it is offered, and is how the founder remembers that it has signed.
pub(super) fn endorse(
    identity: &Identity,
    rosters: &Rosters,
    log: &Log,
    result: &PlanResult,
) -> Option<Post> {
    let founder = rosters.charter().station_seat(&identity.key())?;
    if log.at(Place::Endorsement { founder }).next().is_some() || result.plan.source.is_some() {
        return None;
    }
    let is_its_sum = result.is_the_sum_of(&log.dealings_of(result)?, rosters);
    let key = Endorsement(result.sharing.group_key());
    is_its_sum
        .then(|| Post::Endorsement(founder, Signed::new(key, rosters.charter().scope, identity)))
}
