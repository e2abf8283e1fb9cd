//! What the system lets this process use. An operator may change that while it runs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use basin_server::Limits;
use rustix::process::{Resource, getrlimit};
use tracing::warn;

const MIB: usize = 1 << 20;
/// What a node has open besides its reaches' files and its clients: its sockets, its log and the writes under way.
const BASE_FILES: usize = 96;
/// Its socket, its state and the files that it is writing.
const FILES_PER_REACH: usize = 5;
/// However little memory a node has, its relays must be able to follow it.
const LEAST_CLIENT_BYTES: usize = 16 << 20;

/// The files and the memory that a process may have, from which each role takes all its limits.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub files: usize,
    pub memory_bytes: usize,
}

/// What a role needs for its reaches.
pub struct Needs {
    pub reaches: usize,
    /// With less it cannot run at all, however small its reaches are.
    pub least: Allowance,
    /// With this it has room for reaches of 30 stations, and for a few clients.
    pub advised: Allowance,
}

impl Needs {
    pub fn of_a_witness(reaches: usize) -> Self {
        // It keeps a socket and two logs of each reach, and has used 0.6 MiB for one of six stations.
        let least =
            Allowance { files: 24 + 3 * reaches, memory_bytes: 12 * MIB + reaches * MIB / 3 };
        let files = own_files(reaches) + Limits::WAITING + least_connections(reaches);
        Self {
            reaches,
            least,
            advised: Allowance { files, memory_bytes: (24 + 3 * reaches) * MIB },
        }
    }

    /// Before the reaches are opened: refuses what this process cannot bear, and warns of what it may not.
    pub fn check(&self) -> Result<()> {
        self.require(Allowance::by_rlimits())?;
        self.warn_of(Allowance::of_this_process());
        // A failed allocation ends the process at once.
        super::flush_log();
        Ok(())
    }

    fn require(&self, allowed: Allowance) -> Result<()> {
        let Self { reaches, least, advised } = self;
        let reaches = format!("{reaches} {}", if *reaches == 1 { "reach" } else { "reaches" });
        ensure!(
            allowed.files >= least.files,
            "too few file descriptors for {reaches}: the limit is {}. Raise it to {} (LimitNOFILE, or ulimit -n)",
            allowed.files,
            advised.files
        );
        ensure!(
            allowed.memory_bytes >= least.memory_bytes,
            "too little memory for {reaches}: the limit is {} MiB. Raise it to {} MiB (LimitDATA and LimitAS, or ulimit -d and -v)",
            allowed.memory_bytes / MIB,
            advised.memory_bytes.div_ceil(MIB)
        );
        Ok(())
    }

    fn warn_of(&self, Allowance { files, memory_bytes }: Allowance) {
        let Self { reaches, advised, .. } = *self;
        if files < advised.files {
            let needed = advised.files;
            warn!(files, needed, reaches, "too few file descriptors: raise the limit (ulimit -n)");
        }
        if memory_bytes < advised.memory_bytes {
            let (memory_mib, needed_mib) = (memory_bytes / MIB, advised.memory_bytes.div_ceil(MIB));
            warn!(memory_mib, needed_mib, reaches, "too little memory: raise the limit");
        }
    }
}

fn own_files(reaches: usize) -> usize {
    BASE_FILES + FILES_PER_REACH * reaches
}

/// Two relays' streams, and their requests.
fn least_connections(reaches: usize) -> usize {
    Limits::LOCAL.connections + 3 * reaches
}

fn size(limit: Option<u64>) -> usize {
    limit.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX)
}

impl Allowance {
    pub fn of_this_process() -> Self {
        let Self { files, memory_bytes } = Self::by_rlimits();
        Self { files, memory_bytes: memory_bytes.min(size(memory_limit(Path::new("/")))) }
    }

    /// A process can live beyond a control group's limit by swapping, but not beyond these.
    fn by_rlimits() -> Self {
        let limit = |resource| size(getrlimit(resource).current);
        let memory_bytes = limit(Resource::Data).min(limit(Resource::As));
        Self { files: limit(Resource::Nofile), memory_bytes }
    }

    /// How many clients fit beside the process's own files. It takes `least` in any case.
    pub fn connections(self, own_files: usize, least: usize) -> usize {
        self.files.saturating_sub(own_files + Limits::WAITING).max(least)
    }

    /// For the clients of a station or witness, who must leave it the means to save and to sign.
    pub fn limits_of_a_node(self, reaches: usize) -> Limits {
        let wanted = Limits::node(reaches);
        let room = self.connections(own_files(reaches), least_connections(reaches));
        let memory_bytes = (self.memory_bytes / 4).max(LEAST_CLIENT_BYTES);
        Limits { connections: wanted.connections.min(room), memory_bytes, ..wanted }
    }
}

/// The machine's memory, or less if this process's control group or one above it says so.
fn memory_limit(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let meminfo = read(&root.join("proc/meminfo"));
    let total_kib = meminfo.split_whitespace().skip_while(|it| *it != "MemTotal:").nth(1);
    let mut limits = Vec::from_iter(total_kib.and_then(|it| Some(it.parse::<u64>().ok()? << 10)));
    for group in control_groups(root, "memory") {
        let files =
            ["memory.max", "memory.high", "memory.limit_in_bytes"].map(|it| read(&group.join(it)));
        limits.extend(files.iter().filter_map(|it| it.trim().parse::<u64>().ok()));
    }
    limits.into_iter().min()
}

/// The folders of this process's control groups for one controller, and of all groups above them.
/// `root` is `/` outside tests.
fn control_groups(root: &Path, controller: &str) -> Vec<PathBuf> {
    let listed = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let mut folders = Vec::new();
    for line in listed.lines() {
        // The unified hierarchy names no controller.
        if let [_, names, group] = Vec::from_iter(line.splitn(3, ':'))[..]
            && (names.is_empty() || names.split(',').any(|it| it == controller))
        {
            let mount = root.join("sys/fs/cgroup").join(names);
            let groups = Path::new(group.trim_start_matches('/')).ancestors();
            folders.extend(groups.map(|it| mount.join(it)));
        }
    }
    folders
}

/// The CPUs that it may run on, or its quota if that is less. The standard library rounds this to whole cores.
pub fn allowed_cores() -> f64 {
    let cpus = rustix::thread::sched_getaffinity(None).map_or(f64::MAX, |it| it.count().into());
    cpu_quota(Path::new("/")).map_or(cpus, |it| it.min(cpus))
}

fn cpu_quota(root: &Path) -> Option<f64> {
    let quota = |group: PathBuf| {
        let files = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"];
        let text = files.map(|it| fs::read_to_string(group.join(it)).unwrap_or_default()).join(" ");
        // No quota reads `max` or `-1`.
        let mut numbers = text.split_whitespace().map(|it| it.parse::<u32>().ok());
        Some(f64::from(numbers.next()??) / f64::from(numbers.next()??))
    };
    control_groups(root, "cpu").into_iter().filter_map(quota).min_by(f64::total_cmp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witnesss_clients_leave_it_its_files_and_most_of_its_memory() {
        let limits = |files| Allowance { files, memory_bytes: 1 << 30 }.limits_of_a_node(64);
        assert!(limits(1024).connections + Limits::WAITING < 1024 - FILES_PER_REACH * 64);
        assert_eq!(limits(4096).connections, Limits::node(64).connections);
        assert_eq!(limits(4096).memory_bytes, 1 << 28);
    }

    #[test]
    fn a_witness_is_refused_no_limit_within_which_one_has_run() {
        for (reaches, files, mib) in [(24, 147, 88), (32, 210, 71), (1040, usize::MAX, 625)] {
            Needs::of_a_witness(reaches)
                .require(Allowance { files, memory_bytes: mib * MIB })
                .unwrap();
        }
    }

    #[test]
    fn the_least_limit_of_the_machine_and_of_all_groups_above_the_process_counts() {
        let root = tempfile::TempDir::new().unwrap();
        let limit_after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            memory_limit(root.path())
        };
        assert_eq!(limit_after("proc/self/cgroup", "4:memory:/old\n0::/slice/relay\n"), None);
        assert_eq!(limit_after("proc/meminfo", "MemTotal:   8 kB\nMemFree: 1 kB\n"), Some(8192));
        assert_eq!(limit_after("sys/fs/cgroup/slice/relay/memory.max", "max\n"), Some(8192));
        assert_eq!(limit_after("sys/fs/cgroup/slice/other/memory.max", "10\n"), Some(8192));
        assert_eq!(limit_after("sys/fs/cgroup/slice/memory.max", "5000\n"), Some(5000));
        assert_eq!(limit_after("sys/fs/cgroup/slice/relay/memory.high", "4500\n"), Some(4500));
        let old = "sys/fs/cgroup/memory/old/memory.limit_in_bytes";
        assert_eq!(limit_after(old, "4000\n"), Some(4000));
    }

    #[test]
    fn the_least_quota_of_all_groups_above_the_process_counts() {
        let root = tempfile::TempDir::new().unwrap();
        let quota_after = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
            cpu_quota(root.path())
        };
        let groups = "3:cpuset:/other\n2:cpu,cpuacct:/old\n0::/slice/witness\n";
        assert_eq!(quota_after("proc/self/cgroup", groups), None);
        assert_eq!(quota_after("sys/fs/cgroup/slice/witness/cpu.max", "max 100000\n"), None);
        assert_eq!(quota_after("sys/fs/cgroup/other/cpu.max", "1000 100000\n"), None);
        assert_eq!(quota_after("sys/fs/cgroup/slice/cpu.max", "250000 100000\n"), Some(2.5));
        let old = |file| format!("sys/fs/cgroup/cpu,cpuacct/old/cpu.cfs_{file}_us");
        assert_eq!(quota_after(&old("period"), "20000\n"), Some(2.5));
        assert_eq!(quota_after(&old("quota"), "-1\n"), Some(2.5));
        assert_eq!(quota_after(&old("quota"), "5000\n"), Some(0.25));
    }
}
