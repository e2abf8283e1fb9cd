//! What a daemon owes the operating system: logs, signals, a data directory and a pid file.

mod allocator;
mod limits;
mod logging;
mod original;
mod stop_log;

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, flock};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::low_level::pipe;

pub use self::allocator::{restart_on_huge_pages, restart_with};
pub(crate) use self::limits::allowed_cores;
pub use self::limits::{Allowance, Needs};
pub use self::logging::{flush_log, note, start_logging};
pub(crate) use self::original::exit_if_a_copy;
pub use self::stop_log::StopLog;
use crate::files;
use crate::mail::Bell;

/// Raises the limit on open files as far as it goes, and keeps secrets out of core dumps. Returns that limit.
pub fn set_limits() -> u64 {
    let files = getrlimit(Resource::Nofile);
    // A node that is refused either can still do its work.
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).ok();
    setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) }).ok();
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Flags that signals set, before they ring the bell.
pub struct Signals {
    /// By SIGTERM and SIGINT.
    stop: Arc<AtomicBool>,
    /// By SIGHUP.
    pub reload: Arc<AtomicBool>,
    /// Dropping it tells [`limit_the_stop`] that the node has stopped.
    _running: Sender<()>,
    _stop_log: StopLog,
}

impl Signals {
    pub fn catch(bell: &Bell) -> io::Result<Self> {
        let _stop_log = StopLog::start()?;
        let (stop, reload) = (Arc::default(), Arc::default());
        for (signal, flag) in [(SIGTERM, &stop), (SIGINT, &stop), (SIGHUP, &reload)] {
            signal_hook::flag::register(signal, Arc::clone(flag))?;
            pipe::register(signal, bell.rope()?)?;
        }
        Ok(Self { stop, reload, _running: limit_the_stop()?, _stop_log })
    }

    pub fn must_stop(&self) -> bool {
        self.stop.load(Relaxed)
    }
}

/// Ends the process if the result has not been dropped soon after SIGTERM or SIGINT. That is a crash, which
/// loses nothing that was sent or served. It takes a thread of its own, since any other may hang on a disk.
fn limit_the_stop() -> io::Result<Sender<()>> {
    const PATIENCE: Duration = Duration::from_secs(20);
    let (bell, (running, stopped)) = (Bell::new()?, mpsc::channel());
    for signal in [SIGTERM, SIGINT] {
        pipe::register(signal, bell.rope()?)?;
    }
    let watch = move || {
        while !bell.wait(None) {}
        if stopped.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
            tracing::error!("a disk does not answer: stopping without it");
            flush_log();
            std::process::exit(1);
        }
    };
    let thread = std::thread::Builder::new().name("stopping".into());
    thread.stack_size(basin_server::STACK_BYTES).spawn(watch).map(|_| running)
}

/// systemd takes a death by SIGHUP for a clean end, and would not start the process again.
pub fn ignore_hangups() -> io::Result<()> {
    signal_hook::flag::register(SIGHUP, Arc::default()).map(drop)
}

/// Makes the data directory if need be, and keeps other processes out until the result is dropped.
/// Two copies of a node would be one identity that speaks twice.
pub fn lock_data_dir(dir: &Path) -> Result<File> {
    // A predecessor that has just been killed may take a moment to let go.
    const ATTEMPTS: u32 = 100;
    const PAUSE: Duration = Duration::from_millis(20);
    let open = || {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        files::sync_parent(dir)?;
        File::open(dir)
    };
    let lock =
        open().with_context(|| format!("cannot open the data directory {}", dir.display()))?;
    for _ in 0..ATTEMPTS {
        match flock(&lock, FlockOperation::NonBlockingLockExclusive) {
            Ok(()) => return Ok(lock),
            Err(rustix::io::Errno::WOULDBLOCK) => std::thread::sleep(PAUSE),
            Err(error) => bail!("cannot lock {}: {error}", dir.display()),
        }
    }
    bail!("another process is already running on {}", dir.display())
}

/// Removed again when dropped.
pub struct PidFile(PathBuf);

impl PidFile {
    /// A reader sees the whole number or none of it.
    pub fn write(path: &Path) -> Result<Self> {
        let write = || {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let draft = files::draft_of(path);
            fs::write(&draft, format!("{}\n", std::process::id()))?;
            fs::rename(&draft, path)
        };
        write().with_context(|| format!("cannot write the pid file {}", path.display()))?;
        Ok(Self(path.into()))
    }
}

impl Drop for PidFile {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}
