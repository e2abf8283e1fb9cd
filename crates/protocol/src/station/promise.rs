//! A station's promise to speak up by a set time unless it holds a unanimous permit (A1, A8).
//!
//! Each witness must see to it that every station knows its proposal within 3Δ. An echo tells it that, at
//! the price of two packets for each witness. After a promise, the station's silence tells it the same.
//!
//! A promise is worth most if its time is just after the proposal's. A proposal comes soon after the tick or
//! soon after the last call, so there is an *early* time and a *last* one. A station that has heard nothing by
//! the early time puts its promise off to the last.

use std::collections::BTreeMap;

use basin_reading::Epoch;

use crate::agreement::Instance;
use crate::wire::ToWitness;

/// It goes by so many epochs, so that one slow epoch does not change the time.
const RECENT_EPOCHS: Epoch = 2;

struct Due {
    epoch: Epoch,
    at_ms: u64,
    /// How long after the tick it will speak up again, if it may put the promise off.
    then_ms: Option<u16>,
}

#[derive(Default)]
pub struct Promise {
    /// How long after their ticks the recent proposals came that brought a unanimous permit.
    came_ms: BTreeMap<Epoch, u64>,
    due: Option<Due>,
    /// The last epoch in which it has put its promise off.
    put_off: Option<Epoch>,
}

impl Promise {
    pub fn on_unanimous_permit(&mut self, instance: &Instance, now_ms: u64) {
        self.came_ms.insert(instance.epoch, now_ms.saturating_sub(instance.tick_ms()));
        self.came_ms.retain(|epoch, _| instance.epoch < epoch + RECENT_EPOCHS);
    }

    /// As if the proposals had come so many epochs later.
    pub fn later_by(&self, epochs: u64) -> Self {
        let came_ms = self.came_ms.iter().map(|(epoch, ms)| (epoch + epochs, *ms)).collect();
        Self { came_ms, due: None, put_off: self.put_off.map(|it| it + epochs) }
    }

    /// Returns how long after the tick it will speak up, if it expects a unanimous permit before that.
    pub fn make(&mut self, instance: &Instance, now_ms: u64) -> Option<u16> {
        let (epoch, tick_ms) = (instance.epoch, instance.tick_ms());
        let recent = self.came_ms.range(epoch.saturating_sub(RECENT_EPOCHS)..);
        let delta_ms = instance.roster.delta_ms();
        // No witness needs to hear of it sooner than 3Δ after the tick.
        let early_ms = tick_ms + (recent.map(|(_, ms)| *ms).min()? + delta_ms).max(2 * delta_ms);
        // The witnesses on duty join 3Δ after the last call, and must have heard by then.
        let last_ms = instance.last_call_ms() + 2 * delta_ms;
        let is_early = (now_ms..instance.waited_ms()).contains(&early_ms)
            && self.put_off.is_none_or(|slow| slow + 1 != epoch);
        let at_ms = Some(if is_early { early_ms } else { last_ms }).filter(|it| now_ms <= *it)?;
        let after = |at_ms: u64| u16::try_from(at_ms - tick_ms).ok();
        let after_ms = after(at_ms)?;
        self.due = Some(Due { epoch, at_ms, then_ms: after(last_ms).filter(|_| is_early) });
        Some(after_ms)
    }

    /// When it must speak up in this epoch, if it still must.
    pub fn due_ms(&self, epoch: Epoch) -> Option<u64> {
        self.due.as_ref().filter(|it| it.epoch == epoch).map(|it| it.at_ms)
    }

    /// The station has sent every witness its echo, or need not.
    pub fn settle(&mut self, epoch: Epoch) {
        self.due.take_if(|it| it.epoch == epoch);
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.due.as_ref().map(|it| it.at_ms)
    }

    /// What it must tell the witnesses now.
    pub fn take_due(
        &mut self,
        now_ms: u64,
        tick_ms: impl FnOnce(Epoch) -> u64,
    ) -> Option<ToWitness> {
        let Due { epoch, then_ms, .. } = self.due.take_if(|it| it.at_ms <= now_ms)?;
        let later = then_ms.map(|ms| (ms, tick_ms(epoch) + u64::from(ms)));
        let Some((promised_ms, at_ms)) = later.filter(|(_, at_ms)| now_ms < *at_ms) else {
            // The reach may have stopped, and each further promise would cost a question.
            self.came_ms.clear();
            return Some(ToWitness::AskProposal(epoch));
        };
        (self.due, self.put_off) = (Some(Due { epoch, at_ms, then_ms: None }), Some(epoch));
        Some(ToWitness::PutOff { epoch, promised_ms })
    }
}
