//! Whether this station is keeping up with the ceremonies.
//!
//! Overlapping attempts cost several times what one does. If that is too much, messages are late;
//! a late message is passed on by everybody who has it, which costs more; and so every attempt
//! fails, and the readings with them. A station therefore counts its *setbacks*: it wakes late,
//! hears late, or cannot send in time. While it is *strained* it [objects](super::traffic) to every
//! certain attempt from the start, and lets quick ones wait longer for the slow. A failure alone
//! is no setback, or a station that was merely cut off would hold the others up on its return.
//!
//! Liars can cause setbacks, but gain nothing by them that their own objections would not give.

use basin_reading::Epoch;

use super::Timetable;
use crate::ceremony::Pace;
use crate::context::Cx;

#[derive(Default)]
pub struct Strain {
    /// The epochs that have had a setback since the cause of the ceremony arose.
    setbacks: u64,
    latest: Epoch,
}

impl Strain {
    /// Within so many of its spans, a steady attempt has had the machine to itself from start to end.
    const LONGEST_SPANS: u64 = 2;

    pub fn note_setback(&mut self, cx: &Cx) {
        self.setbacks += u64::from(self.latest != cx.epoch());
        self.latest = cx.epoch();
    }

    /// One setback may be an accident. Each further one strains the station for longer.
    pub fn is_felt(&self, timetable: &Timetable, now_ms: u64) -> bool {
        let spans = self.setbacks.saturating_sub(1).min(Self::LONGEST_SPANS);
        let since_ms = timetable.polls.nominate_by_ms(self.latest);
        now_ms.abs_diff(since_ms) < spans * timetable.span_ms(Pace::Steady)
    }
}
