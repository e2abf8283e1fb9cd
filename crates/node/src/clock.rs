//! The three clocks: the wall for epochs, the boot clock for what has passed, the thread's for budgets.

use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

pub use basin_archive::now_ms;
use basin_archive::saved;
use basin_protocol::Now;
use basin_protocol::machine::BootId;
use rand_core::{OsRng, RngCore};
use rustix::time::{ClockId, clock_gettime};

/// The boot clock goes on while the machine sleeps, so a sleep is no jump of the wall clock (T2).
pub fn now() -> Now {
    Now { unix_ms: now_ms(), monotonic_ms: basin_archive::since_boot().as_millis() as u64 }
}

/// Where the kernel's id cannot be read, each process passes for a boot of its own.
pub fn boot_id() -> BootId {
    static ID: LazyLock<BootId> = LazyLock::new(|| {
        let text = saved::bytes(Path::new("/proc/sys/kernel/random/boot_id")).ok().flatten();
        let digits = text.and_then(|it| String::from_utf8(it).ok()).map(|it| it.replace('-', ""));
        let id = digits.and_then(|it| BootId::from_str_radix(it.get(..16)?, 16).ok());
        id.unwrap_or_else(|| OsRng.next_u64())
    });
    *ID
}

/// How long it is until this Unix time, finer than a millisecond.
pub fn until(time_ms: u64) -> Duration {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Duration::from_millis(time_ms).saturating_sub(now)
}

/// Counts only the time that this thread runs, so that a peer does not pay for a slow disk or a
/// busy machine.
pub struct WorkTimer {
    ran: Duration,
    at: Instant,
}

impl WorkTimer {
    /// The thread's clock costs a system call, so a shorter lap is taken to have run throughout.
    const SHORT_LAP: Duration = Duration::from_micros(200);

    pub fn start() -> Self {
        Self { ran: thread_time(), at: Instant::now() }
    }

    /// The time since the start, or since the last lap.
    pub fn lap(&mut self) -> Duration {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.at, now);
        let ran = if passed < Self::SHORT_LAP { self.ran + passed } else { thread_time() };
        ran.saturating_sub(std::mem::replace(&mut self.ran, ran))
    }
}

/// What all of this process's threads have run.
pub fn process_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
