//! Whether the next roster could work: it needs shares to be dealt from, and gauges that report (O11, O15).
//!
//! The plan looked at both, but perhaps days ago. Here they go by the words in the record.

use basin_reading::{Member, Roster};

use super::review::{Review, names, wait_unless};
use crate::orders::{Ready, Step, Wait, silenced};
use crate::roster::Change;

/// A calibration whose gauges have levels is enacted in about four.
const EPOCHS_BEFORE_A_CLOSING: u64 = 12;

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

    /// The unexpired steps that must follow this one.
    fn steps_behind(&self, index: u8) -> impl Iterator<Item = &Step> {
        let steps = self.log.list().into_iter().flat_map(|it| it.statement.steps.iter().zip(0..));
        let follows = move |(it, at): &(&Step, u8)| {
            it.conditions.after.contains(&index) && !self.has_expired(*at, self.time_ms)
        };
        steps.filter(follows).map(|(it, _)| it)
    }

    /// The rebuilds that must follow this step, if it is a calibration.
    fn rebuilds_behind(&self, (step, index): (&Step, u8)) -> impl Iterator<Item = &Step> {
        let is_a_calibration = step.change.calibration().is_some();
        self.steps_behind(index).filter(move |it| is_a_calibration && it.change.bequest().is_some())
    }

    pub(super) fn heirs_behind(&self, step: (&Step, u8)) -> Vec<&Member> {
        self.rebuilds_behind(step).flat_map(|it| it.change.new_stations()).collect()
    }

    /// When this step lapses, if it may wait for gauges and a closing must follow it. The reach then signs
    /// on its old datum to the end. No word counts here, since the closing's notice must foresee it.
    pub(super) fn gives_way_to_a_closing_ms(&self, index: u8) -> Option<u64> {
        let list = &self.log.list()?.statement;
        let premise = list.steps.get(usize::from(index))?.conditions.premise.as_ref()?;
        let adopted_ms = self.log.entry(self.state.orders.list?.entry)?.time_ms;
        let wait_ms = EPOCHS_BEFORE_A_CLOSING * self.rosters.schedule().period_ms;
        let at_ms = adopted_ms.saturating_add(wait_ms);
        let closes = |it: &Step| {
            it.change == Change::Close
                && it.conditions.after.contains(&index)
                && at_ms < list.expiry_ms(it)
        };
        (!premise.silenced.is_empty() && list.steps.iter().any(closes)).then_some(at_ms)
    }

    /// Whether this step can leave the reach with too few reports. A rebuild, a `vacate` and a closing must
    /// go on among dark stations. So it does not wait for reports before one, unless that wait has another end.
    pub(super) fn waits_for_gauges(&self, (step, index): (&Step, u8), next: &Roster) -> bool {
        let is_held_up = |it: &Step| match it.change {
            Change::Vacate(_) => true,
            Change::Close => self.gives_way_to_a_closing_ms(index).is_none(),
            _ => it.change.bequest().is_some() && step.change.calibration().is_none(),
        };
        let silences = step.change.calibration().is_some()
            && silenced(self.rosters.newest(), next).next().is_some();
        (silences || step.change.resize().is_some()) && !self.steps_behind(index).any(is_held_up)
    }

    /// Enough stations of the next roster must have levels, and so must each newcomer. No later swap
    /// counts, since it may wait, lapse or be cancelled, and leave the reach dark. But a rebuild must not be
    /// held up if it can make the reach sign, so its running heirs count, unless their stations are still heard.
    pub(super) fn judge_gauges(
        &self,
        (step, index): (&Step, u8),
        next: &Roster,
    ) -> Result<(), Wait> {
        let (running, absent): (Vec<_>, Vec<_>) = (self.rebuilds_behind((step, index)))
            .filter(|it| self.log.heard_of_the_lost(self.rosters, it).is_empty())
            .flat_map(|it| it.change.new_stations())
            .partition(|it| self.word_of(&it.key).is_some());
        let has_a_level = |it: &Member| self.word_of(&it.key).is_some_and(Ready::has_a_level);
        let able = next.stations.iter().filter(|it| !it.is_vacant());
        let (reporting, mut silent): (Vec<_>, Vec<_>) =
            able.partition(|it| has_a_level(it) && !next.annex.awaits_table(&it.key));
        let are_enough = reporting.len() + running.len() >= next.quorum().honest_alone();
        if are_enough {
            silent.retain(|it| step.change.new_stations().any(|new| new.key == it.key));
        }
        wait_unless(are_enough && silent.is_empty(), || {
            Wait::Gauges(absent.iter().map(|it| it.name.clone()).chain(names(silent)).collect())
        })
    }
}
