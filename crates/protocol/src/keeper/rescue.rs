//! Getting out of a generation of which too few honest stations hold shares.
//!
//! With every liar confirming, one honest station that crashes during a ceremony is enough: the
//! others are then one short of a quorum, and the liars need only refuse to deal. That station never
//! confirmed, though, so the earlier shares are not erased. When its plea has gone unanswered for too
//! long, further attempts are made from each ancestor in turn. If the ancestor ended in a
//! swap, the station that left is recalled to deal once more. It gets nothing, and has no say.

use basin_reading::{Member, Outcome};

use super::Keeper;
use super::charge::Ancestor;
use super::planning::Start;
use crate::ceremony::Pace;
use crate::context::Cx;

impl Keeper {
    /// A reach that has signed no reading for so long does not wait for a repair to fail.
    const STALLED_EPOCHS: u64 = 4;
    /// A repair that liars only obstruct is done in fewer strides of the certain pace.
    const OVERDUE_STRIDES: u64 = 3;

    pub(super) fn repair_is_hopeless(&self, cx: &Cx) -> bool {
        let Some((_, since_ms)) = self.causes.first_plea() else { return false };
        let overdue_ms = since_ms + Self::OVERDUE_STRIDES * self.timetable.stride_ms(Pace::Certain);
        let first = cx.epoch().saturating_sub(Self::STALLED_EPOCHS);
        let signed = |epoch| matches!(cx.outcome(epoch), Some(Outcome::Signed { .. }));
        let stalled = first >= self.reign.roster.from_epoch && !(first..cx.epoch()).any(signed);
        // A station that has left hears of a plea only when it is recalled.
        stalled || cx.now_ms > overdue_ms || self.seat().is_none() && self.old_shares() > 0
    }

    /// The ancestor whose turn it is. Some turns are nobody's, or liars could let two attempts
    /// succeed for every slot, and split the stations between them.
    pub(super) fn rescue_for(&self, (pace, start_ms): Start) -> Option<&Ancestor> {
        let ancestors = &self.reign.charge.ancestors;
        let turn = self.timetable.turn(pace, start_ms) % (1 + ancestors.len() as u64);
        ancestors.get(turn as usize).filter(|_| self.needs_rescue)
    }

    pub(super) fn recalled(&self) -> impl Iterator<Item = &Member> {
        let ancestors = self.reign.charge.ancestors.iter().filter(|_| self.needs_rescue);
        ancestors.filter_map(|ancestor| ancestor.departed.as_ref()).map(|(_, member)| member)
    }
}
