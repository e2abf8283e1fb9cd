//! Finding, and stopping, the process that a pid file names. Reads Linux's `/proc`.
//!
//! A pid file outlives its process, and the number is given out again. So a process counts only if
//! its command line names the configuration beside that pid file, and it is afterwards told from
//! any successor by its start time. This also keeps a copied directory from stopping the original.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::Layout;

const GRACE: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const POLL: Duration = Duration::from_millis(20);

/// A process of the basin that was alive, though perhaps paused, when it was found.
#[derive(Clone, Debug)]
pub struct Running {
    name: String,
    pid: Pid,
    started_ticks: u64,
}

impl Running {
    pub fn find(layout: &Layout, name: &str) -> Option<Self> {
        Self::by_files(name, &layout.pid_file(name), &layout.config(name))
    }

    /// Likewise outside a basin's directory. `config` is a canonical path.
    pub fn by_files(name: &str, pid_file: &Path, config: &Path) -> Option<Self> {
        let pid = fs::read_to_string(pid_file).ok()?.trim().parse().ok();
        Self::of(config, name, Pid::from_raw(pid.filter(|&pid| pid > 0)?)?)
    }

    /// Has a witness or relay look for new charters.
    pub fn reload(&self) -> Result<()> {
        self.signal(Signal::HUP)
    }

    /// A process writes its pid file once it serves. Until then, one that `up` has started is known
    /// by the log that it writes to. It may be a second copy, which waits for the first to end.
    pub(crate) fn find_all(layout: &Layout, names: &[String]) -> Vec<Self> {
        let mut found = Vec::from_iter(names.iter().filter_map(|name| Self::find(layout, name)));
        let logs = BTreeMap::from_iter(names.iter().map(|name| (layout.log(name), name)));
        let pids = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = pids.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        found.extend(pids.filter_map(|pid| {
            let name = logs.get(&fs::read_link(proc_file(pid, "fd/2")).ok()?)?;
            // In a container the same path may be another file.
            let inode = |path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
            let is_its_log = inode(proc_file(pid, "fd/2"))? == inode(layout.log(name))?;
            if is_its_log { Self::of(&layout.config(name), name, pid) } else { None }
        }));
        found.sort_by_key(|it| it.pid.as_raw_nonzero());
        found.dedup_by_key(|it| it.pid);
        found
    }

    fn of(config: &Path, name: &str, pid: Pid) -> Option<Self> {
        let started_ticks = start_of_live(pid)?;
        runs(pid, config).then(|| Self { name: name.into(), pid, started_ticks })
    }

    /// Whether it has been sent SIGKILL, which a busy machine takes a while to carry out.
    pub(crate) fn is_doomed(&self) -> bool {
        let status = fs::read_to_string(proc_file(self.pid, "status")).unwrap_or_default();
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok());
        pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1)
    }

    fn is_alive(&self) -> bool {
        start_of_live(self.pid) == Some(self.started_ticks)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        if !self.is_alive() {
            return Ok(());
        }
        match kill_process(self.pid, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal {}", self.name)),
        }
    }
}

/// Asks the processes to end, kills those that do not, and returns once their ports are free.
pub(crate) fn stop(mut processes: Vec<Running>) -> Result<()> {
    // A paused process cannot act on the request until it is continued.
    let asked = signal_all(&processes, Signal::TERM).and(signal_all(&processes, Signal::CONT));
    wait_for_end(&mut processes, GRACE);
    asked.and(signal_all(&processes, Signal::KILL))?;
    wait_for_end(&mut processes, KILL_TIMEOUT);
    if let Some(Running { name, pid, .. }) = processes.first() {
        bail!("{name} (pid {}) is still there after SIGKILL", pid.as_raw_nonzero());
    }
    Ok(())
}

/// One refusal does not spare the rest.
fn signal_all(processes: &[Running], signal: Signal) -> Result<()> {
    let results: Vec<_> = processes.iter().map(|process| process.signal(signal)).collect();
    results.into_iter().collect()
}

fn wait_for_end(processes: &mut Vec<Running>, timeout: Duration) {
    let deadline = Instant::now() + timeout;
    while !processes.is_empty() && Instant::now() < deadline {
        thread::sleep(POLL);
        processes.retain(Running::is_alive);
    }
}

fn proc_file(pid: Pid, name: &str) -> PathBuf {
    format!("/proc/{}/{name}", pid.as_raw_nonzero()).into()
}

fn start_of_live(pid: Pid) -> Option<u64> {
    parse_start_of_live(&fs::read_to_string(proc_file(pid, "stat")).ok()?)
}

/// A zombie has ended, unless other threads of it are still closing its sockets.
fn parse_start_of_live(stat: &str) -> Option<u64> {
    // Fields are numbered as in proc_pid_stat(5). The second may itself hold ") ".
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3).copied();
    let (state, threads, started_ticks) = (field(3)?, field(20)?, field(22)?);
    let ended = matches!(state, "Z" | "X") && matches!(threads, "0" | "1");
    if ended { None } else { started_ticks.parse().ok() }
}

/// Whether the command line has a role followed by this configuration, by whatever path. If the
/// directory has been renamed since, a file that the process has open beside the configuration shows it.
fn runs(pid: Pid, config: &Path) -> bool {
    let Ok(command_line) = fs::read(proc_file(pid, "cmdline")) else { return false };
    let is_role = |word: &[u8]| matches!(word, b"station" | b"witness" | b"relay");
    let mut after_role = command_line.split(|&byte| byte == 0).skip_while(|word| !is_role(word));
    let has_a_file_there = || {
        let open = fs::read_dir(proc_file(pid, "fd")).into_iter().flatten().flatten();
        open.flat_map(|it| fs::read_link(it.path())).any(|it| it.parent() == config.parent())
    };
    let names_it = |word| {
        let path = proc_file(pid, "cwd").join(OsStr::from_bytes(word));
        path == config || path.canonicalize().is_ok_and(|path| path == config)
    };
    let is_a_configuration =
        |word| Path::new(OsStr::from_bytes(word)).file_name() == config.file_name();
    after_role.any(|word| names_it(word) || (is_a_configuration(word) && has_a_file_there()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stat(name: &str, state: &str, threads: u32) -> String {
        format!("7 ({name}) {state} 1 7 7 0 -1 0 0 0 0 0 0 0 0 0 20 0 {threads} 0 4242 0 0")
    }

    #[test]
    fn a_paused_process_is_alive_and_a_zombie_is_not() {
        assert_eq!(parse_start_of_live(&stat("basin", "T", 2)), Some(4242));
        assert_eq!(parse_start_of_live(&stat("a) Z (b", "S", 1)), Some(4242));
        assert_eq!(parse_start_of_live(&stat("basin", "Z", 2)), Some(4242));
        assert_eq!(parse_start_of_live(&stat("basin", "Z", 1)), None);
        assert_eq!(parse_start_of_live("7 (basin) S"), None);
    }
}
