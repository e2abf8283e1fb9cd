//! Whether the next roster could work: it needs shares to be dealt from, and gauges that report (O11, O15).
//!
//! The plan looked at both, but perhaps days ago. Here they go by the words in the record.

use basin_reading::{Member, Roster};

use super::review::{Review, names, wait_unless};
use crate::orders::{Ready, Step, Wait, silenced};
use crate::roster::Change;

impl Review<'_> {
    /// With too few dealers the new size would get no sharing, and only a rebuild could end that.
    pub(super) fn judge_shares(&self) -> Result<(), Wait> {
        let (at_hand, needed) = self.state.shares_at_hand(self.rosters, |sharing, seat, dealer| {
            self.word_of(dealer).is_some_and(Ready::has_a_share)
                && !self.state.barred.contains(dealer)
                && self.log.has_confirmed(sharing.id.slot, seat)
        });
        wait_unless(at_hand >= needed, || Wait::Shares { at_hand, needed })
    }

    /// Whether this step can leave the reach with too few reports. It does not wait for them if that would
    /// hold up a rebuild, a `vacate` or a closing, which must go on among dark stations.
    pub(super) fn waits_for_gauges(&self, (step, index): (&Step, u8), next: &Roster) -> bool {
        let is_urgent = |(it, at): (&Step, u8)| {
            it.conditions.after.contains(&index)
                && !self.has_expired(at, self.time_ms)
                && (it.change.bequest().is_some()
                    || matches!(it.change, Change::Vacate(_) | Change::Close))
        };
        let silences = step.change.calibration().is_some()
            && silenced(self.rosters.newest(), next).next().is_some();
        (silences || step.change.resize().is_some())
            && !self.log.list().is_some_and(|it| it.statement.steps.iter().zip(0..).any(is_urgent))
    }

    /// Enough stations of the next roster must have levels, and so must each newcomer. No later swap
    /// counts, since it may wait, lapse or be cancelled, and leave the reach dark.
    pub(super) fn judge_gauges(&self, step: &Step, next: &Roster) -> Result<(), Wait> {
        let has_a_level = |it: &Member| self.word_of(&it.key).is_some_and(Ready::has_a_level);
        let able = next.stations.iter().filter(|it| !it.is_vacant());
        let (reporting, mut silent): (Vec<_>, Vec<_>) =
            able.partition(|it| has_a_level(it) && !next.annex.awaits_table(&it.key));
        let are_enough = reporting.len() >= next.quorum().honest_alone();
        if are_enough {
            silent.retain(|it| step.change.new_stations().any(|new| new.key == it.key));
        }
        wait_unless(are_enough && silent.is_empty(), || Wait::Gauges(names(silent)))
    }
}
