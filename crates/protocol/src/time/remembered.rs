//! The stations' time, as a witness has saved it (T2).
//!
//! Witnesses that restart together while the stations are dark have nobody to bear their clocks out. But the
//! monotonic clock outlasts a restart, and carries a saved time forward just as it does one in memory. After a
//! reboot, or on another machine, the result does not fit the wall clock, and is dropped.

use super::carried;
use crate::machine::{Action, Label, Now, Saved};
use crate::statement::{load, put};

const LABEL: &str = "stations-time";
/// It is saved anew once it is off by one part in so many of a period, which as a rule takes a reboot.
const PARTS: u64 = 4;

pub struct Remembered(Option<Now>);

impl Remembered {
    pub fn load(saved: &Saved, now: Now, period_ms: u64) -> Self {
        let then =
            load(saved, LABEL).next().map(|(unix_ms, monotonic_ms)| Now { unix_ms, monotonic_ms });
        let fits = |then: &Now| {
            then.monotonic_ms <= now.monotonic_ms
                && carried(*then, now).abs_diff(now.unix_ms) <= period_ms
        };
        Self(then.filter(fits))
    }

    /// Zero if it has none.
    pub fn time_ms(&self, now: Now) -> u64 {
        self.0.map_or(0, |then| carried(then, now))
    }

    pub fn update(&mut self, time: Now, period_ms: u64) -> Option<Action> {
        (self.time_ms(time).abs_diff(time.unix_ms) > period_ms / PARTS).then(|| {
            self.0 = Some(time);
            put(Label(LABEL.into()), &(time.unix_ms, time.monotonic_ms))
        })
    }
}
