//! Says in the log who has asked a daemon to stop, since a clean stop leaves no other trace.

use std::sync::Mutex;
use std::{fs, io};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithOrigin;
use signal_hook::low_level::signal_name;

use crate::lock;

/// Logs each SIGTERM and SIGINT that has come, as it is dropped.
pub struct StopLog(Mutex<SignalsInfo<WithOrigin>>);

impl StopLog {
    /// Call it just before the daemon catches these signals. Handlers run in that order, so no stop is missed.
    pub fn start() -> io::Result<Self> {
        SignalsInfo::new([SIGTERM, SIGINT]).map(|it| Self(it.into()))
    }
}

impl Drop for StopLog {
    fn drop(&mut self) {
        for origin in lock(&self.0).pending() {
            let signal = signal_name(origin.signal);
            // The kernel sends a terminal's Ctrl-C. A sender may have ended, or be hidden from this process.
            let (pid, uid) = origin.process.map(|it| (it.pid, it.uid)).unzip();
            let name = pid.and_then(|pid| fs::read_to_string(format!("/proc/{pid}/comm")).ok());
            let program = name.as_deref().map(str::trim_end);
            tracing::info!(signal, pid, uid, program, "was asked to stop");
        }
    }
}
