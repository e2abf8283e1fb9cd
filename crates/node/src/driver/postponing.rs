//! A witness's epochs that wait for a thread (L1), and what its operator is told of those that get none.

use std::time::{Duration, Instant};

use basin_protocol::Event;
use basin_reading::warning::Warning;
use basin_reading::{Epoch, ReachId, Schedule};

use crate::clock;
use crate::pool::{Postponed, Turn};

/// The warning lasts for so many epochs after one was shed.
const WARNING_EPOCHS: u64 = 12;

#[derive(Default)]
pub struct Postponing {
    /// The newest epoch that has been begun or postponed.
    epoch: Epoch,
    pub waiting: Option<Postponed>,
    last_shed: Option<Epoch>,
    /// The last epoch in which a turn was late.
    last_late: Option<Epoch>,
    shed_epochs: u64,
    late_turns: u64,
}

impl Postponing {
    /// What the machine must be told as this turn starts.
    pub fn event(
        &mut self,
        turn: Turn,
        (reach, schedule): (ReachId, Schedule),
        delta: Duration,
    ) -> Option<Event> {
        if turn.waited > delta / 2 {
            (self.late_turns, self.last_late) = (self.late_turns + 1, Some(self.epoch));
        }
        // Reports come before the tick if this clock is a little slow.
        let epoch = schedule.epoch_at(clock::now_ms() + delta.as_millis() as u64);
        let is_new = self.epoch < epoch;
        if is_new && self.waiting.is_some() {
            (self.shed_epochs, self.last_shed) = (self.shed_epochs + 1, Some(self.epoch));
        }
        self.epoch = self.epoch.max(epoch);
        if turn.may_begin {
            return self.waiting.take().map(|_| Event::Resume);
        }
        is_new.then(|| {
            let late_ms = schedule.tick_ms(epoch) + schedule.period_ms / 2;
            let mut postponed =
                Postponed::new(reach, epoch, Instant::now() + clock::until(late_ms));
            postponed.is_stuck = [self.last_shed, self.last_late] == [Some(epoch - 1); 2];
            self.waiting = Some(postponed);
            Event::Postpone(epoch)
        })
    }

    pub fn metrics(&self) -> [(String, u64); 2] {
        [
            ("basin_shed_epochs_total".into(), self.shed_epochs),
            ("basin_late_turns_total".into(), self.late_turns),
        ]
    }

    pub fn warning(&self) -> Option<Warning> {
        (self.epoch <= self.last_shed? + WARNING_EPOCHS).then_some(Warning::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn l1_the_machine_resumes_when_the_epoch_after_a_shed_one_is_begun_at_once() {
        let reach = (ReachId(1), Schedule { period_ms: 5000, phase_ms: 0 });
        let (mut postponing, mut turn) = (Postponing::default(), Turn::default());
        assert!(matches!(postponing.event(turn, reach, Duration::ZERO), Some(Event::Postpone(_))));
        (postponing.epoch, turn.may_begin) = (postponing.epoch - 1, true);
        assert!(matches!(postponing.event(turn, reach, Duration::ZERO), Some(Event::Resume)));
        assert!(postponing.shed_epochs == 1 && postponing.waiting.is_none());
    }
}
