//! This machine's clocks. Neither says what time it is: that comes from the witnesses.

use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::pauses::Pauses;

static PAUSES: LazyLock<Mutex<Pauses>> = LazyLock::new(|| Pauses::of_this_machine().into());

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clocks {
    /// Since the machine booted. It never steps.
    pub up_ms: u64,
    /// Only its jumps matter. It also jumps by each pause that a hypervisor shows.
    pub wall_ms: u64,
}

impl Clocks {
    pub fn read() -> Self {
        let (wall_ms, up_ms) = (basin_archive::now_ms(), since_boot().as_millis() as u64);
        Self { wall_ms: wall_ms + basin_archive::lock(&PAUSES).total_ms(up_ms), up_ms }
    }
}

/// A time daemon slows the boot clock by up to 8% while it slews the wall clock back, and levels would
/// then seem too young. So this is the raw clock, plus the time that the machine has slept.
#[cfg(target_os = "linux")]
fn since_boot() -> Duration {
    let [raw, awake, boot] =
        [ClockId::MonotonicRaw, ClockId::Monotonic, ClockId::Boottime].map(shown_by);
    raw + boot.saturating_sub(awake)
}

#[cfg(not(target_os = "linux"))]
fn since_boot() -> Duration {
    shown_by(ClockId::Monotonic)
}

fn shown_by(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}
