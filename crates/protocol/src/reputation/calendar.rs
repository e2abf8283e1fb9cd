//! When the work on a scorecard is done: in which epochs, and in which part of each.

use std::ops::Range;

use basin_reading::{Epoch, Scorecard};

use crate::Charter;

/// Neighbouring reaches are so many epochs apart, because they share witnesses and hosts. It has no
/// factor in common with the span, so that as many reaches as possible get an epoch of their own.
const STAGGER_EPOCHS: u64 = 7;

/// The first epoch of the span that `epoch` is in. The review of the span before starts there.
pub fn span_start(charter: &Charter, epoch: Epoch) -> Epoch {
    let offset = u64::from(charter.reach.0) * STAGGER_EPOCHS % Scorecard::EPOCHS;
    epoch.saturating_sub(epoch.saturating_sub(offset) % Scorecard::EPOCHS)
}

/// The part of an epoch in which anything may be sent for a scorecard's sake: from 1.5 s to 4 s at
/// the default period. What is sent last has left the uplink by the next tick.
pub fn lull_ms(charter: &Charter, epoch: Epoch) -> Range<u64> {
    let at_ms = |tenths: u64| {
        charter.schedule.tick_ms(epoch).saturating_add(charter.schedule.period_ms * tenths / 10)
    };
    at_ms(3)..at_ms(8)
}
