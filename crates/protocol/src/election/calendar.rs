//! The times of a poll. They count back from the deadline, where a successor takes over.

use basin_reading::{Epoch, Quorum, Schedule};

use crate::Charter;

#[derive(Clone, Copy, Debug)]
pub struct Calendar {
    schedule: Schedule,
    /// Δ, unless the period is too short to hold a poll in such steps.
    step_ms: u64,
    /// Of the relay: one more than there are liars.
    rounds: usize,
}

impl Calendar {
    /// After the relay: decides, stamps and signing. Only the decides must be in by the tick.
    const CLOSING_STEPS: u64 = 4;
    /// Before the relay: a nomination, and a second.
    const OPENING_STEPS: u64 = 2;
    /// Before that, locks are shown again. The signature of the last poll has had time by then.
    const REMINDING_STEPS: u64 = 4;
    const SPARE_STEPS: u64 = 4;

    pub fn of(charter: &Charter) -> Self {
        let rounds = Quorum::of(charter.founders.len()).one_honest();
        let before = Self::SPARE_STEPS + Self::REMINDING_STEPS + Self::OPENING_STEPS;
        let steps = before + rounds as u64 + Self::CLOSING_STEPS;
        let step_ms = charter.delta_ms.min(charter.schedule.period_ms / steps);
        Self { schedule: charter.schedule, step_ms, rounds }
    }

    pub fn rounds(&self) -> usize {
        self.rounds
    }

    /// When a round of the relay ends. Round 0 ends as the relay starts.
    pub fn round_end_ms(&self, epoch: Epoch, round: usize) -> u64 {
        let steps = self.rounds.saturating_sub(round) as u64 + Self::CLOSING_STEPS;
        self.schedule.deadline_ms(epoch).saturating_sub(steps * self.step_ms)
    }

    fn before_relay_ms(&self, epoch: Epoch, steps: u64) -> u64 {
        self.round_end_ms(epoch, 0).saturating_sub(steps * self.step_ms)
    }

    pub fn second_by_ms(&self, epoch: Epoch) -> u64 {
        self.before_relay_ms(epoch, 1)
    }

    pub fn nominate_by_ms(&self, epoch: Epoch) -> u64 {
        self.before_relay_ms(epoch, Self::OPENING_STEPS)
    }

    pub fn remind_at_ms(&self, epoch: Epoch) -> u64 {
        self.before_relay_ms(epoch, Self::OPENING_STEPS + Self::REMINDING_STEPS)
    }

    /// The first poll that takes nominations at or after this time.
    pub fn next_poll(&self, time_ms: u64) -> Epoch {
        let epoch = self.schedule.epoch_at(time_ms);
        epoch + u64::from(time_ms > self.nominate_by_ms(epoch))
    }
}
