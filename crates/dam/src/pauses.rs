//! What a hypervisor shows of a pause in which the kernel's clocks stood still.
//!
//! Its VMClock device counts restores and migrations, and its hardware clock goes on through any pause. Either
//! sign can only make the dam ask the time again, so a false one costs no right level for long.

use std::fs;
use std::path::PathBuf;

use basin_archive::vmclock::VmClock;

const HARDWARE_CLOCK: &str = "/sys/class/rtc/rtc0/since_epoch";
/// The hardware clock shows whole seconds.
const HARDWARE_SLACK_MS: u64 = 1500;
/// A look can take a millisecond. An old level stays good for no longer than this.
const LOOK_EVERY_MS: u64 = 20;
/// A restore may be of any age. This is more than any period.
const UNKNOWN_PAUSE_MS: u64 = 86_400_000;

#[derive(Clone, Copy)]
struct Look {
    up_ms: u64,
    counters: Option<[Option<u64>; 2]>,
    hardware_ms: Option<u64>,
}

pub struct Pauses {
    vmclock: Option<VmClock>,
    hardware_clock: PathBuf,
    last: Option<Look>,
    total_ms: u64,
}

impl Pauses {
    pub fn of_this_machine() -> Self {
        let vmclock = VmClock::open().inspect_err(|why| {
            if why.kind() != std::io::ErrorKind::NotFound {
                tracing::warn!(
                    "cannot read {}, so a restore may go unnoticed: {why}",
                    VmClock::path()
                );
            }
        });
        Self::shown_by(vmclock.ok(), HARDWARE_CLOCK.into())
    }

    fn shown_by(vmclock: Option<VmClock>, hardware_clock: PathBuf) -> Self {
        Self { vmclock, hardware_clock, last: None, total_ms: 0 }
    }

    /// How much time may have passed since the first call, beyond what `up_ms` has counted.
    pub fn total_ms(&mut self, up_ms: u64) -> u64 {
        if self.last.is_some_and(|it| up_ms < it.up_ms + LOOK_EVERY_MS) {
            return self.total_ms;
        }
        let new = self.look(up_ms);
        if let Some(old) = self.last.replace(new) {
            let shown_ms = new.hardware_ms.zip(old.hardware_ms).map(|(a, b)| a.saturating_sub(b));
            let gained_ms = shown_ms.unwrap_or(0).saturating_sub(up_ms - old.up_ms);
            if new.counters != old.counters {
                self.total_ms += UNKNOWN_PAUSE_MS;
            } else if gained_ms > HARDWARE_SLACK_MS {
                self.total_ms += gained_ms.min(UNKNOWN_PAUSE_MS) + HARDWARE_SLACK_MS;
            }
        }
        self.total_ms
    }

    fn look(&self, up_ms: u64) -> Look {
        let counters = self.vmclock.as_ref().map(|it| [it.disruption(), it.generation()]);
        let seconds = fs::read_to_string(&self.hardware_clock).ok();
        let hardware_ms = seconds.and_then(|it| it.trim().parse::<u64>().ok()?.checked_mul(1000));
        Look { up_ms, counters, hardware_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_shows_on_the_hardware_clock_and_its_whole_seconds_do_not() {
        let directory = tempfile::tempdir().unwrap();
        let clock = directory.path().join("since_epoch");
        let mut pauses = Pauses::shown_by(None, clock.clone());
        let looks = [(0, 100), (100, 101), (200, 101), (9200, 110), (9300, 170)];
        let totals_ms = looks.map(|(up_ms, seconds)| {
            fs::write(&clock, format!("{seconds}\n")).unwrap();
            pauses.total_ms(up_ms)
        });
        assert_eq!(totals_ms, [0, 0, 0, 0, 61_400]);
    }
}
