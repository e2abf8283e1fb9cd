//! What the system lets this process use. An operator may change that while it runs.

use std::fs;
use std::path::{Path, PathBuf};

/// The folders of this process's control groups for one controller, and of all groups above them.
/// `root` is `/` outside tests.
pub fn control_groups(root: &Path, controller: &str) -> Vec<PathBuf> {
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
