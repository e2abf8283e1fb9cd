//! Shares a relay's memory and files between following the witnesses and serving clients.
//!
//! Following comes first, since without it there is nothing to serve.

use std::num::NonZeroU32;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use basin_server::{Limits, STACK_BYTES};
use rlimit::Resource;

const MIB: usize = 1 << 20;
const MAX_CORES: usize = 4;
/// The program's own data, answers while they are built, and what the allocator cannot reuse.
const BASE_BYTES: usize = 8 * MIB;
/// One reach's rosters, prepared keys, recent reports and alerts, and its connections to witnesses and peers.
const REACH_BYTES: usize = 960 * 1024;
/// However little is left, some dams are served.
const LEAST_CLIENT_BYTES: usize = 4 * MIB;
/// Each write holds a thread. These keep up with 1,000 reaches on a disk that takes 500 ms to sync.
const MAX_DISK_THREADS: usize = 128;
const LEAST_DISK_THREADS: usize = 8;

const MAX_OPEN_FILES: u64 = 128 * 1024;
/// For each source, besides its stream: a question about the present, and the requests for one window.
const REQUESTS_PER_SOURCE: usize = 4;

#[derive(Clone, Copy)]
pub struct Budget {
    pub memory_bytes: usize,
    /// For each kind of work.
    pub cores: usize,
}

impl Budget {
    /// The least of the setting and of every limit that the system puts on this process.
    pub fn new(memory_mib: Option<NonZeroU32>) -> Self {
        let setting = memory_mib.map(|it| u64::from(it.get()) << 20);
        let rlimits = [Resource::DATA, Resource::AS].map(|it| it.get_soft().ok());
        let limits = [setting, system_limit(Path::new("/"))].into_iter().chain(rlimits).flatten();
        let memory_bytes = limits.filter_map(|it| it.try_into().ok()).min().unwrap_or(usize::MAX);
        let cores = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_CORES);
        Self { memory_bytes, cores }
    }

    pub fn disk_threads(self) -> usize {
        (self.memory_bytes / 16 / STACK_BYTES).clamp(LEAST_DISK_THREADS, MAX_DISK_THREADS)
    }

    /// What is left for clients, if the relay follows so many streams of so many reaches.
    pub fn limits(self, reaches: usize, sources: usize) -> std::io::Result<Limits> {
        let files = rlimit::increase_nofile_limit(MAX_OPEN_FILES)?.min(MAX_OPEN_FILES) as usize;
        // Many sources are one witness, which gets only so many requests at once.
        let requests = (sources * REQUESTS_PER_SOURCE).min(sources.max(files / 4));
        let spare_files = (files - files / 16).saturating_sub(sources + requests + Limits::WAITING);
        let least_files = Limits::node(1).connections;
        if spare_files < least_files {
            tracing::warn!(files, sources, "too few file descriptors: raise the limit (ulimit -n)");
        }
        let threads = 4 * self.cores + self.disk_threads();
        let own_bytes = BASE_BYTES + threads * STACK_BYTES + reaches * REACH_BYTES;
        let (memory_mib, needed_mib) =
            (self.memory_bytes / MIB, (own_bytes + LEAST_CLIENT_BYTES).div_ceil(MIB));
        if memory_mib < needed_mib {
            tracing::warn!(memory_mib, needed_mib, reaches, "too little memory: raise the limit");
        }
        let limits = Limits {
            connections: spare_files.max(least_files),
            bytes_per_second: None,
            memory_bytes: self.memory_bytes.saturating_sub(own_bytes).max(LEAST_CLIENT_BYTES),
        };
        let (streams, requests) = (limits.streams(), limits.requests());
        tracing::info!(memory_mib, files, streams, requests, "room for clients");
        Ok(limits)
    }
}

/// glibc reserves 64 MiB of address space for each thread's arena, which would use up `RLIMIT_AS`.
/// Only the environment at the start can tell it to keep one arena.
pub fn restart_if_address_space_is_limited() -> std::io::Result<()> {
    const ARENAS: &str = "MALLOC_ARENA_MAX";
    if Resource::AS.get_soft()? == rlimit::INFINITY || env::var_os(ARENAS).is_some() {
        return Ok(());
    }
    let (mut command, mut args) = (Command::new(env::current_exe()?), env::args_os());
    Err(command.arg0(args.next().unwrap_or_default()).args(args).env(ARENAS, "1").exec())
}

/// The machine's memory, or less if this process's control group or one above it says so.
fn system_limit(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let meminfo = read(&root.join("proc/meminfo"));
    let total_kib = meminfo.split_whitespace().skip_while(|it| *it != "MemTotal:").nth(1);
    let mut limits = Vec::from_iter(total_kib.and_then(|it| Some(it.parse::<u64>().ok()? << 10)));
    for group in basin_node::control_groups(root, "memory") {
        let files = ["memory.max", "memory.limit_in_bytes"].map(|it| read(&group.join(it)));
        limits.extend(files.iter().filter_map(|it| it.trim().parse::<u64>().ok()));
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_the_machine_and_of_all_groups_above_the_process_counts() {
        let root = tempfile::TempDir::new().unwrap();
        let limit_after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            system_limit(root.path())
        };
        assert_eq!(limit_after("proc/self/cgroup", "4:memory:/old\n0::/slice/relay\n"), None);
        assert_eq!(limit_after("proc/meminfo", "MemTotal:   8 kB\nMemFree: 1 kB\n"), Some(8192));
        assert_eq!(limit_after("sys/fs/cgroup/slice/relay/memory.max", "max\n"), Some(8192));
        assert_eq!(limit_after("sys/fs/cgroup/slice/other/memory.max", "10\n"), Some(8192));
        assert_eq!(limit_after("sys/fs/cgroup/slice/memory.max", "5000\n"), Some(5000));
        let old = "sys/fs/cgroup/memory/old/memory.limit_in_bytes";
        assert_eq!(limit_after(old, "4000\n"), Some(4000));
    }
}
