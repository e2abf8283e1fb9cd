//! A station's promise to speak up by a set time unless it holds a unanimous permit (A1, A8).
//!
//! Each witness must see to it that every station knows its proposal within 3Δ. An echo tells it that, at
//! the price of two packets for each witness. After a promise, the station's silence tells it the same.

use std::collections::BTreeMap;

use basin_reading::Epoch;

use crate::agreement::Instance;

/// It goes by so many epochs, so that one slow epoch does not change the time.
const RECENT_EPOCHS: Epoch = 2;

#[derive(Default)]
pub struct Promise {
    /// How long after their ticks the recent proposals came that brought a unanimous permit.
    came_ms: BTreeMap<Epoch, u64>,
    /// The epoch, and when to ask for its proposal.
    due: Option<(Epoch, u64)>,
}

impl Promise {
    pub fn on_unanimous_permit(&mut self, instance: &Instance, now_ms: u64) {
        self.came_ms.insert(instance.epoch, now_ms.saturating_sub(instance.tick_ms()));
        self.came_ms.retain(|epoch, _| instance.epoch < epoch + RECENT_EPOCHS);
    }

    /// Returns how long after the tick it will speak up, if it expects a unanimous permit before that.
    pub fn make(&mut self, instance: &Instance, now_ms: u64) -> Option<u16> {
        let recent = self.came_ms.range(instance.epoch.saturating_sub(RECENT_EPOCHS)..);
        let delta_ms = instance.roster.delta_ms();
        // No witness needs to hear of it sooner than 3Δ after the tick.
        let after_ms = (recent.map(|(_, ms)| *ms).min()? + delta_ms).max(2 * delta_ms);
        let (at_ms, after_ms) = (instance.tick_ms() + after_ms, u16::try_from(after_ms).ok()?);
        (now_ms..instance.waited_ms()).contains(&at_ms).then(|| {
            self.due = Some((instance.epoch, at_ms));
            after_ms
        })
    }

    pub fn is_open(&self, epoch: Epoch) -> bool {
        self.due.is_some_and(|(promised, _)| promised == epoch)
    }

    /// The station has sent every witness its echo, or need not.
    pub fn settle(&mut self, epoch: Epoch) {
        self.due.take_if(|(promised, _)| *promised == epoch);
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.due.map(|(_, at_ms)| at_ms)
    }

    /// The epoch for whose proposal it must ask now.
    pub fn take_due(&mut self, now_ms: u64) -> Option<Epoch> {
        self.due.take_if(|(_, at_ms)| *at_ms <= now_ms).map(|(epoch, _)| epoch)
    }
}
