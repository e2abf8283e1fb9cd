//! The times of a poll. They count back from the deadline, where a successor takes over.

use basin_reading::{Epoch, Quorum, Schedule};

use crate::Charter;

#[derive(Clone, Copy, Debug)]
pub struct Calendar {
    schedule: Schedule,
    /// From the relay on: Δ, unless the period is too short to hold a poll in such steps.
    step_ms: u64,
    /// From the end of the relay to the deadline.
    closing_steps: u64,
    /// Before the relay, where haste can cost a poll but no promise.
    early_step_ms: u64,
    /// Of the relay: one more than there are liars.
    rounds: usize,
}

impl Calendar {
    /// After the relay: decides, stamps and signing. Only the decides must be in by the tick.
    const CLOSING_STEPS: u64 = 4;
    /// Where the period has room, so many more, in which the signed successor reaches every station.
    const SPREADING_STEPS: u64 = 1;
    /// Before the relay: a second holds the whole successor, and thirty take a cellular link a while.
    const SECONDING_STEPS: u64 = 3;
    /// The same with a nomination's way to the tellers.
    const OPENING_STEPS: u64 = Self::SECONDING_STEPS + 1;
    /// Before that, locks are shown again. The signature of the last poll has had time by then.
    const REMINDING_STEPS: u64 = 4;
    const EARLY_STEPS: u64 = Self::OPENING_STEPS + Self::REMINDING_STEPS + 2;
    /// The early steps are squeezed into so many, before the relay's are made shorter than Δ.
    const LEAST_EARLY_STEPS: u64 = 4;

    pub fn of(charter: &Charter) -> Self {
        let Charter { schedule, delta_ms, .. } = *charter;
        let rounds = Quorum::of(charter.founders.len()).one_honest();
        let needed = rounds as u64 + Self::CLOSING_STEPS + Self::EARLY_STEPS;
        let room = (schedule.period_ms / delta_ms.max(1)).saturating_sub(needed);
        let closing_steps = Self::CLOSING_STEPS + room.min(Self::SPREADING_STEPS);
        let steps = rounds as u64 + closing_steps;
        let fits = (steps + Self::LEAST_EARLY_STEPS) * delta_ms <= schedule.period_ms;
        let step_ms =
            if fits { delta_ms } else { schedule.period_ms / (steps + Self::EARLY_STEPS) };
        let early_step_ms = step_ms.min((schedule.period_ms - steps * step_ms) / Self::EARLY_STEPS);
        Self { schedule, step_ms, closing_steps, early_step_ms, rounds }
    }

    pub fn rounds(&self) -> usize {
        self.rounds
    }

    /// When a round of the relay ends. Round 0 ends as the relay starts.
    pub fn round_end_ms(&self, epoch: Epoch, round: usize) -> u64 {
        let steps = self.rounds.saturating_sub(round) as u64 + self.closing_steps;
        self.schedule.deadline_ms(epoch).saturating_sub(steps * self.step_ms)
    }

    fn before_relay_ms(&self, epoch: Epoch, steps: u64) -> u64 {
        self.round_end_ms(epoch, 0).saturating_sub(steps * self.early_step_ms)
    }

    pub fn second_by_ms(&self, epoch: Epoch) -> u64 {
        self.before_relay_ms(epoch, Self::SECONDING_STEPS)
    }

    pub fn nominate_by_ms(&self, epoch: Epoch) -> u64 {
        self.before_relay_ms(epoch, Self::OPENING_STEPS)
    }

    pub fn remind_at_ms(&self, epoch: Epoch) -> u64 {
        self.before_relay_ms(epoch, Self::OPENING_STEPS + Self::REMINDING_STEPS)
    }

    /// When the locks that were shown then have arrived.
    pub fn shown_by_ms(&self, epoch: Epoch) -> u64 {
        self.remind_at_ms(epoch) + self.early_step_ms
    }

    /// When everybody has any lock that one honest node had by then.
    pub fn reminded_at_ms(&self, epoch: Epoch) -> u64 {
        self.shown_by_ms(epoch) + self.early_step_ms
    }

    /// The first poll that takes nominations at or after this time.
    pub fn next_poll(&self, time_ms: u64) -> Epoch {
        let epoch = self.schedule.epoch_at(time_ms);
        epoch + u64::from(time_ms > self.nominate_by_ms(epoch))
    }
}

#[cfg(test)]
mod tests {
    use basin_reading::{Member, ReachId};
    use zeroize::Zeroizing;

    use super::*;
    use crate::Identity;

    #[test]
    fn a_short_period_squeezes_the_relay_last() {
        let key = Identity::from_seed(&Zeroizing::new([0; 32])).key();
        let member = Member { name: "s".into(), key, peer: String::new(), http: String::new() };
        for (period_ms, round_ms) in [(5000, 150), (4000, 150), (3450, 150), (2900, 100)] {
            let calendar = Calendar::of(&Charter {
                reach: ReachId(1),
                schedule: Schedule { period_ms, phase_ms: 0 },
                delta_ms: 150,
                tolerance_mm: None,
                authority: key,
                founders: vec![member.clone(); 30],
                founding_witnesses: Vec::new(),
            });
            assert_eq!(calendar.round_end_ms(1, 2) - calendar.round_end_ms(1, 1), round_ms);
            assert!(calendar.remind_at_ms(1) > period_ms, "the poll is within its epoch");
        }
    }
}
