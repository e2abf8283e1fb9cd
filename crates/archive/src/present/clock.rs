//! The time that a server goes by (P3): the witnesses', carried forward by the boot clock.
//!
//! The wall clock is read once, to have a time before the first answers. So its steps move nothing.

use std::sync::Mutex;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::{lock, now_ms};

/// It never steps, and it counts the time for which the machine has slept.
pub fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: ClockId = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    const CLOCK: ClockId = ClockId::Monotonic;
    clock_gettime(CLOCK).try_into().unwrap_or_default()
}

/// A Unix time, and what the boot clock showed then.
pub struct Clock(Mutex<(u64, Duration)>);

impl Default for Clock {
    fn default() -> Self {
        Self(Mutex::new((now_ms(), since_boot())))
    }
}

impl Clock {
    pub fn now_ms(&self) -> u64 {
        let (unix_ms, read_at) = *lock(&self.0);
        carried(unix_ms, read_at)
    }

    /// The witnesses read their clocks at some moment since `asked_at`, which bounds the time on both
    /// sides. It moves only as far as it must, so that a slow round does not spoil a right time.
    /// Returns how far that was.
    pub fn correct(&self, told_ms: u64, asked_at: Duration) -> u64 {
        let own_ms = self.now_ms();
        let corrected_ms = own_ms.clamp(told_ms, carried(told_ms, asked_at));
        if corrected_ms != own_ms {
            *lock(&self.0) = (corrected_ms, since_boot());
        }
        corrected_ms.abs_diff(own_ms)
    }
}

fn carried(unix_ms: u64, read_at: Duration) -> u64 {
    unix_ms.saturating_add(since_boot().saturating_sub(read_at).as_millis() as u64)
}
