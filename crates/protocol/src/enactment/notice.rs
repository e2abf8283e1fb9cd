//! No level is signed on an old scale after a calibration's date, and no epoch is settled after a closing's,
//! however late that step is settled (O11, O16).
//!
//! A locked record keeps its date (O4), and a witness cannot know what the others have settled. So the
//! record *before* such a step is its notice: whoever holds that record can work out the earliest date
//! that the next one could give the step, and prevotes nothing that it would void until it holds the next.
//!
//! **Why that is enough.** A quorum held the notice when they first prevoted the step, which was
//! before its date. Any quorum for an epoch shares an honest witness with that one.
//!
//! **Why it costs no epoch on timely links.** The earliest date is four rounds after the notice at least,
//! and an honest leader proposes a step that is ready before anything else.
//!
//! **A calibration that waits for gauges.** No witness knows which words a leader holds, so the notice must
//! assume that all have come. That would hold levels up for as long as the step waits. So such a step can
//! follow only a [`Deed::Notice`], which an honest leader proposes once it has the words.

use basin_reading::{Epoch, Roster};

use super::Review;
use super::review::wait_unless;
use crate::consensus::{round_at, round_ms};
use crate::log::{Deed, Log};
use crate::orders::{Step, StepState, Wait};
use crate::roster::{Change, Rosters};

/// The earliest epoch from which the log's next record could change the scale, if it could at all.
pub fn scale_in_doubt_from(rosters: &Rosters, log: &Log) -> Option<Epoch> {
    earliest_date(rosters, log, |it| it.calibration().is_some())
}

/// The earliest epoch from which the log's next record could close the reach, if it could at all.
pub fn closing_in_doubt_from(rosters: &Rosters, log: &Log) -> Option<Epoch> {
    earliest_date(rosters, log, |it| *it == Change::Close)
}

fn earliest_date(rosters: &Rosters, log: &Log, is_asked: fn(&Change) -> bool) -> Option<Epoch> {
    let (adopted, steps) = (log.state().orders.list?, &log.list()?.statement.steps);
    let is_unfinished = |(step, index): (&Step, u8)| {
        is_asked(&step.change) && !adopted.enacted.with(adopted.skipped).contains(index)
    };
    if !steps.iter().zip(0..).any(is_unfinished) {
        return None;
    }
    let time_ms = earliest_round_ms(rosters, log);
    let review = Review { rosters, log, state: log.state(), time_ms, ready: &[] };
    let may_be_next = |state: &StepState| match state {
        // The `vacate` may expire with no record in between.
        StepState::Ready | StepState::Waiting(Wait::Vacate) => true,
        StepState::Waiting(Wait::Gauges(_)) => is_announced(log),
        _ => false,
    };
    let steps = steps.iter().zip(review.states());
    let steps = steps.filter(|(step, state)| is_asked(&step.change) && may_be_next(state));
    let next = steps.filter_map(|(step, _)| review.next_roster(step).ok());
    next.filter(|it| review.voids_epochs(it)).map(|it| it.from_epoch).min()
}

pub(super) fn is_announced(log: &Log) -> bool {
    log.head().is_some_and(|it| it.value.entry.deed == Deed::Notice)
}

/// The first round in which such a step may be proposed: after the last record's, and the last roster's date.
fn earliest_round_ms(rosters: &Rosters, log: &Log) -> u64 {
    let (roster, last_ms) = (rosters.newest(), log.head().map_or(0, |it| it.value.entry.time_ms));
    let next_ms = round_at(roster, last_ms).saturating_add(round_ms(roster));
    next_ms.max(roster.schedule.tick_ms(roster.from_epoch))
}

impl Review<'_> {
    /// Whether a level of the present roster would be wrong from the next one's date on.
    fn voids_epochs(&self, next: &Roster) -> bool {
        next.annex.scale != self.rosters.newest().annex.scale || next.annex.closed_from.is_some()
    }

    /// Only clocks that have gone back could date a step earlier than its notice says.
    pub(super) fn judge_notice(&self, next: &Roster, has_waited: bool) -> Result<(), Wait> {
        if !self.voids_epochs(next) {
            return Ok(());
        }
        let is_in_time = self.time_ms >= earliest_round_ms(self.rosters, self.log);
        wait_unless(is_in_time, || Wait::Date(next.from_epoch))?;
        wait_unless(!has_waited || is_announced(self.log), || Wait::Notice)
    }
}
