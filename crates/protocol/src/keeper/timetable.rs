//! When attempts start, and in which epoch's slot each one's result is decided.
//!
//! Stations cannot agree on a starting time without running an agreement, so the times are fixed
//! by the clock alone: a quick and a certain attempt may start in every epoch, a steady one when
//! the last has shown whether it goes on, and a dogged one when the last ends. Certain attempts thus
//! overlap, and one that fails costs an epoch, not its own length.

use std::ops::RangeInclusive;

use basin_reading::{Epoch, Schedule};

use super::Charge;
use crate::Charter;
use crate::ceremony::{Agenda, Format, Pace, Phase};
use crate::election::Calendar;

#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    schedule: Schedule,
    pub polls: Calendar,
    /// A ceremony's own, longer Δ: its messages are larger, and yield to the readings.
    pub round_ms: u64,
    stations: usize,
    /// Reaches take turns, so that the witnesses and hosts that they share are not swamped.
    stagger: u64,
}

impl Timetable {
    /// The guests that attempts are timed for: a newcomer, or else the last station to have left.
    /// Each further one adds a round to every phase, which a steady attempt has no time for.
    pub const GUESTS: usize = 1;
    /// The rounds in which a result is confirmed.
    const CONFIRMING_ROUNDS: u64 = 1;
    /// A quick attempt starts so many rounds before the poll's last nomination. That is enough on
    /// a local network, and any sooner would make every swap wait longer for the next tick.
    const QUICK_LEAD_ROUNDS: u64 = 2;
    /// A dogged attempt is the last resort, on links that are several times slower than planned.
    const DOGGED_FACTOR: u64 = 8;
    /// It is held for a cause that has outlasted so many certain attempts, end to end.
    const DOGGED_AFTER_SPANS: u64 = 4;
    const FOUNDERS_CONFIRMING_SLOTS: u64 = 4;
    const FOUNDERS_SPARE_SLOTS: u64 = 24;

    pub fn of(charter: &Charter) -> Self {
        let (round_ms, stations) = (2 * charter.delta_ms, charter.founders.len());
        Self {
            schedule: charter.schedule,
            polls: Calendar::of(charter),
            round_ms,
            stations,
            stagger: charter.reach.0.into(),
        }
    }

    pub fn round_ms_at(&self, pace: Pace) -> u64 {
        self.round_ms * if pace == Pace::Dogged { Self::DOGGED_FACTOR } else { 1 }
    }

    /// That of a swap.
    pub fn format(&self, pace: Pace) -> Format {
        let (stations, round_ms) = (self.stations, self.round_ms_at(pace));
        Format { pace, stations, guests: Self::GUESTS, round_ms }
    }

    /// From the start of a swap at this pace until its result is confirmed.
    fn length_ms(&self, pace: Pace) -> u64 {
        self.format(pace).length_ms() + Self::CONFIRMING_ROUNDS * self.round_ms
    }

    /// The same in whole epochs.
    pub fn span_ms(&self, pace: Pace) -> u64 {
        (self.length_ms(pace) + 1).next_multiple_of(self.schedule.period_ms)
    }

    /// How long after one attempt at this pace the next may start.
    pub fn stride_ms(&self, pace: Pace) -> u64 {
        match pace {
            Pace::Quick | Pace::Certain => self.schedule.period_ms,
            Pace::Steady => {
                let keys_ms = self.format(pace).phase_ms(Phase::Keys) + self.round_ms;
                keys_ms.next_multiple_of(self.schedule.period_ms)
            }
            Pace::Dogged => self.span_ms(pace),
        }
    }

    /// How many starts at the steady pace one such attempt lasts for.
    fn steady_strides(&self) -> u64 {
        self.format(Pace::Steady).length_ms().div_ceil(self.stride_ms(Pace::Steady))
    }

    /// Whether this is one of the steady starts that lie a whole attempt apart.
    pub fn is_in_step(&self, start_ms: u64) -> bool {
        self.turn(Pace::Steady, start_ms).is_multiple_of(self.steady_strides())
    }

    /// Says which sharing is dealt. Of steady attempts it counts those [in step](Self::is_in_step).
    pub fn source_turn(&self, pace: Pace, start_ms: u64) -> u64 {
        self.turn(pace, start_ms) / if pace == Pace::Steady { self.steady_strides() } else { 1 }
    }

    /// How much of a pause between generations an attempt at this pace may spend on its work. One
    /// that is nearly as long as the pause has no time to wait for a further stride.
    pub fn head_start_ms(&self, pace: Pace) -> u64 {
        let (span_ms, stride_ms) = (self.span_ms(pace), self.stride_ms(pace));
        match pace {
            Pace::Steady if span_ms + stride_ms >= Charge::REPAIR_PAUSE_MS => span_ms,
            Pace::Steady => span_ms.saturating_sub(stride_ms),
            _ => 0,
        }
    }

    /// How long before a poll's last nomination an attempt starts, so as to be just in time.
    ///
    /// A member whose steady hellos queue behind the quick ones says that it lacks them, and is
    /// buried in copies. So a steady attempt that would start at about the same time goes a round before.
    fn lead_ms(&self, pace: Pace) -> u64 {
        let (period_ms, gap_ms) = (self.schedule.period_ms, self.round_ms);
        let quick_ms = Self::QUICK_LEAD_ROUNDS * self.round_ms;
        let least_ms = self.length_ms(pace) + self.round_ms;
        let sooner_ms = (quick_ms + gap_ms + period_ms - least_ms % period_ms) % period_ms;
        match pace {
            Pace::Quick => quick_ms,
            Pace::Steady if sooner_ms < 2 * gap_ms => least_ms + sooner_ms,
            _ => least_ms,
        }
    }

    /// Where in its epoch an attempt starts.
    fn offset_ms(&self, pace: Pace) -> u64 {
        let Schedule { period_ms, phase_ms, .. } = self.schedule;
        let lead_ms = self.lead_ms(pace);
        let poll_ms = self.polls.nominate_by_ms(0) - phase_ms;
        let in_epoch_ms = (poll_ms + period_ms - lead_ms % period_ms) % period_ms;
        phase_ms + self.stagger * period_ms % self.stride_ms(pace) + in_epoch_ms
    }

    /// The first start at this pace that is not before `time_ms`.
    pub fn next_start_ms(&self, pace: Pace, time_ms: u64) -> u64 {
        let offset_ms = self.offset_ms(pace);
        time_ms.saturating_sub(offset_ms).next_multiple_of(self.stride_ms(pace)) + offset_ms
    }

    /// Counts the attempts at one pace, from a different point in each reach.
    pub fn turn(&self, pace: Pace, start_ms: u64) -> u64 {
        start_ms.saturating_sub(self.offset_ms(pace)) / self.stride_ms(pace) + self.stagger
    }

    /// A station joins an attempt for a cause that it knew by then, if it is held at all.
    /// Founders may share a machine that is swamped by their start, so they try a quick attempt
    /// before a certain one, never two certain ones at once, and no steady one.
    pub fn join_by_ms(&self, pace: Pace, start_ms: u64, founding: bool) -> Option<u64> {
        let (period_ms, span_ms) = (self.schedule.period_ms, self.span_ms(Pace::Certain));
        match pace {
            Pace::Certain if founding => {
                let is_held = self.turn(pace, start_ms).is_multiple_of(span_ms / period_ms);
                is_held.then(|| self.next_start_ms(Pace::Quick, start_ms.saturating_sub(period_ms)))
            }
            Pace::Steady if founding => None,
            Pace::Quick | Pace::Certain | Pace::Steady => Some(start_ms),
            Pace::Dogged => Some(start_ms.saturating_sub(Self::DOGGED_AFTER_SPANS * span_ms)),
        }
    }

    /// How long a quick attempt waits for members' keys, and so how late a member may join.
    pub fn roll_call_ms(&self, pace: Pace, at_leisure: bool) -> u64 {
        let leisurely_ms = self.schedule.period_ms.saturating_sub(2 * self.round_ms);
        self.round_ms.max(if at_leisure && pace == Pace::Quick { leisurely_ms } else { 0 })
    }

    /// The polls to which an attempt's result may be put. The first key is put to several, so that
    /// a slow ceremony is not thrown away, nor repeated for the sake of slow witnesses.
    pub fn slots(&self, agenda: &Agenda) -> RangeInclusive<Epoch> {
        let last = self.polls.next_poll(agenda.end_ms() + Self::CONFIRMING_ROUNDS * self.round_ms);
        let first =
            if agenda.pace == Pace::Quick { self.polls.next_poll(agenda.start_ms) } else { last };
        first..=last + if agenda.is_founding() { Self::FOUNDERS_SPARE_SLOTS } else { 0 }
    }

    /// A result that is still not confirmed by then has failed, whatever polls it has left.
    pub fn confirm_by_ms(&self, agenda: &Agenda) -> u64 {
        let slots = self.slots(agenda);
        self.polls
            .nominate_by_ms(*slots.end().min(&(slots.start() + Self::FOUNDERS_CONFIRMING_SLOTS)))
    }
}
