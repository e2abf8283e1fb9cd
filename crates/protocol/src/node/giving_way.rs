//! A ceremony gives way to the open epoch (B4).
//!
//! It costs a node as much as ten epochs, and liars can plead for one after another. Nodes that share
//! a processor cannot put each other's urgent messages first, so each leaves its bulk ones waiting.

use basin_reading::Epoch;

use super::Node;

/// After so many epochs without a signature, there is nothing to give way to.
const HOPEFUL_EPOCHS: u64 = 12;

impl Node {
    pub(super) fn note_giving_way(&mut self) {
        if self.gives_way_until_ms().is_some() {
            self.carrier.on_giving_way(self.now_ms);
        }
    }

    pub(super) fn note_signature(&mut self, epoch: Epoch) {
        self.note_giving_way();
        if epoch >= self.known.rosters.schedule().epoch_at(self.now_ms) {
            self.signed_in_time = self.signed_in_time.max(Some(epoch));
        }
    }

    /// Until when bulk messages wait, unless the signature comes first. `None` if they need not.
    pub(super) fn gives_way_until_ms(&self) -> Option<u64> {
        let (schedule, state) = (self.known.rosters.schedule(), self.known.log.state());
        let (epoch, signed) = (schedule.epoch_at(self.now_ms), self.signed_in_time?);
        let is_awaited = signed < epoch && epoch <= signed + HOPEFUL_EPOCHS;
        // Parts, confirmations and new keys follow a result. The founding's come before any epoch.
        let is_fresh = |made_ms: u64| self.now_ms < made_ms.saturating_add(2 * schedule.period_ms);
        // Between two plans, the dealings of the first may still be in the inbox.
        let has_a_ceremony = || {
            state.plan.is_some()
                || state.sharings.last().is_some_and(|it| is_fresh(it.made_ms))
                || self.known.log.must_deal_again(state, &self.known.rosters)
        };
        // The rest is the ceremony's whatever happens, and is in time to complain of a dealing (K4).
        let longest_ms = schedule.period_ms.min(state.complaint_wait_ms()) * 2 / 3;
        let until_ms = schedule.tick_ms(epoch) + longest_ms;
        (is_awaited && self.now_ms < until_ms && has_a_ceremony()).then_some(until_ms)
    }
}
