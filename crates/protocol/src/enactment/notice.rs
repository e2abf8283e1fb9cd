//! No level is signed on an old scale after a calibration's date, however late that is settled (O11).
//!
//! A locked record keeps its date (O4), and a witness cannot know what the others have settled. So the
//! record *before* a calibration is its notice: whoever holds that record can work out the earliest date
//! that the next one could give a new scale, and prevotes no level from then on until it holds the next.
//!
//! **Why that is enough.** A quorum held the notice when they first prevoted the calibration, which was
//! before its date. Any quorum for a level shares an honest witness with that one.
//!
//! **Why it costs no epoch on timely links.** The earliest date is four rounds after the notice at least,
//! and an honest leader proposes a step that is ready before anything else.

use basin_reading::{Epoch, Roster};

use super::Review;
use crate::consensus::{round_at, round_ms};
use crate::log::Log;
use crate::orders::{Step, StepState};
use crate::roster::Rosters;

/// The earliest epoch from which the log's next record could change the scale, if it could at all.
pub fn scale_in_doubt_from(rosters: &Rosters, log: &Log) -> Option<Epoch> {
    let (adopted, steps) = (log.state().orders.list?, &log.list()?.statement.steps);
    let is_unfinished = |(step, index): (&Step, u8)| {
        step.change.calibration().is_some()
            && !adopted.enacted.with(adopted.skipped).contains(index)
    };
    if !steps.iter().zip(0..).any(is_unfinished) {
        return None;
    }
    let time_ms = earliest_round_ms(rosters, log);
    let review = Review { rosters, log, state: log.state(), time_ms, ready: &[] };
    let ready = steps.iter().zip(review.states()).filter(|(_, state)| *state == StepState::Ready);
    let mut next = ready.filter_map(|(step, _)| review.next_roster(step).ok());
    next.any(|it| review.changes_the_scale(&it)).then(|| review.date())
}

/// The first round in which a new scale may be proposed: after the last record's, and the last roster's date.
fn earliest_round_ms(rosters: &Rosters, log: &Log) -> u64 {
    let (roster, last_ms) = (rosters.newest(), log.head().map_or(0, |it| it.value.entry.time_ms));
    let next_ms = round_at(roster, last_ms).saturating_add(round_ms(roster));
    next_ms.max(roster.schedule.tick_ms(roster.from_epoch))
}

impl Review<'_> {
    fn changes_the_scale(&self, next: &Roster) -> bool {
        next.annex.scale != self.rosters.newest().annex.scale
    }

    /// Only clocks that have gone back could date a new scale earlier than its notice says.
    pub(super) fn has_given_notice_of(&self, next: &Roster) -> bool {
        !self.changes_the_scale(next) || self.time_ms >= earliest_round_ms(self.rosters, self.log)
    }
}
