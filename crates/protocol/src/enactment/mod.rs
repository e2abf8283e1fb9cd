//! A witness's side of orders: which list to adopt, and which step to turn into a roster (O2-O4).
//!
//! The signer knew neither the time nor the state of the reach, so all judgement of safety is here.
//! [`Review`] says what each step waits for. A witness prevotes an enactment only if it would have
//! made the very same one from the evidence that the record carries.

mod leavers;
mod notice;
mod readiness;
mod review;
#[cfg(test)]
mod tests;
mod viability;

pub use self::notice::{closing_in_doubt_from, scale_in_doubt_from};
pub use self::readiness::{Announcer, Readiness};
pub use self::review::Review;
use crate::keys::Situation;
use crate::log::Deed;
use crate::orders::{Ready, StepState, Wait};
use crate::roster::{MAX_STATIONS, MAX_WITNESSES};
use crate::statement::Signed;

/// The adoption of the highest list that this witness holds, or else the first step that is ready.
pub fn propose(at: &Situation, readiness: &Readiness) -> Option<Deed> {
    let ready = readiness.all();
    let review = review(at, &ready)?;
    let deed = match at.log.higher_list() {
        Some((list, _)) => {
            at.log.may_adopt(at.time_ms, at.rosters, list).then(|| Deed::Adoption(list.clone()))
        }
        None => review.enactments().next().map(|it| Deed::Enactment(Box::new(it))).or_else(|| {
            review.states().contains(&StepState::Waiting(Wait::Notice)).then_some(Deed::Notice)
        }),
    };
    // A calibration or a closing that has lapsed, or has lost its words, still holds up epochs. No clock
    // shows that it was not settled elsewhere, so another record must take its slot (O11).
    deed.or_else(|| {
        let doubts = [scale_in_doubt_from, closing_in_doubt_from];
        let is_held_up = (at.standing_list().is_none() || notice::is_announced(at.log))
            && doubts.iter().any(|doubt| doubt(at.rosters, at.log).is_some());
        (is_held_up || review.has_a_fresh_lapse()).then_some(Deed::Pass)
    })
}

pub fn approves(at: &Situation, deed: &Deed) -> bool {
    match deed {
        Deed::Adoption(list) => {
            let is_cancelled = at.log.higher_list().is_some_and(|(held, since_ms)| {
                held.statement.number > list.statement.number && at.is_long_held(since_ms)
            });
            review(at, &[]).is_some()
                && !is_cancelled
                && at.log.may_adopt(at.time_ms, at.rosters, list)
        }
        Deed::Enactment(enactment) => {
            let is_ready = |review: Review| review.enactments().any(|it| it == **enactment);
            at.standing_list().is_some()
                && review(at, &enactment.ready).is_some_and(is_ready)
                && are_genuine(at, &enactment.ready)
        }
        _ => false,
    }
}

/// `None` while the record can be no order's: it must name the newest roster, and not take the start's slot.
fn review<'a>(at: &Situation<'a>, ready: &'a [Signed<Ready>]) -> Option<Review<'a>> {
    let Situation { rosters, log, state, time_ms, .. } = *at;
    let is_free = at.roster.generation == rosters.newest().generation && !at.awaits_the_start();
    is_free.then_some(Review { rosters, log, state, time_ms, ready })
}

fn are_genuine(at: &Situation, ready: &[Signed<Ready>]) -> bool {
    ready.len() <= 2 * MAX_STATIONS + MAX_WITNESSES
        && ready.iter().all(|it| it.check(at.roster.charter_scope, &it.statement.author).is_ok())
}
