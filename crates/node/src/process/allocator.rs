//! Settings of glibc's allocator, which it takes only from the environment that the program starts with.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs, io};

use rustix::process::{Resource, getrlimit};

use super::Allowance;
use crate::{Charters, WitnessConfig};

const TUNABLES: &str = "GLIBC_TUNABLES";
/// glibc asks for huge pages only for the part of a thread's arena that it maps at first. The pad makes that all.
const HUGE_PAGES: &str = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864";
/// glibc may take its own variables out of the environment, so they cannot show that a restart is over.
const HAS_RESTARTED: &str = "BASIN_HAS_RESTARTED";

/// A witness of fewer reaches has processor time to spare.
const FEWEST_REACHES: usize = 100;
/// An arena then gives no memory back, which can double what a witness holds. So it must have this much.
const BASE_BYTES: usize = 1 << 30;
const REACH_BYTES: usize = 10 << 20;
/// Some processors have far larger ones, of which each arena would fill one.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Starts this program again with one more variable, unless that is set or it has started again already.
pub fn restart_with(name: &str, value: &str) -> io::Result<()> {
    if [name, HAS_RESTARTED].iter().any(|it| env::var_os(it).is_some()) {
        return Ok(());
    }
    let (mut command, mut args) = (Command::new(env::current_exe()?), env::args_os());
    command.arg0(args.next().unwrap_or_default()).args(args);
    Err(command.env(name, value).env(HAS_RESTARTED, "1").exec())
}

/// Starts a large witness again with its heap on huge pages. Each turn is of another reach, and so would begin
/// by missing the processor's cache of pages. If that fails the witness only runs more slowly.
pub fn restart_on_huge_pages(witness_config: &Path) {
    // Whatever is wrong with the configuration, the witness itself says it better.
    let Ok(config) = WitnessConfig::load(witness_config) else { return };
    let page_size = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size");
    let machine = Machine {
        huge_page_bytes: page_size.ok().and_then(|it| it.trim().parse().ok()),
        memory_bytes: Allowance::of_this_process().memory_bytes,
        limits_mappings: [Resource::Data, Resource::As]
            .into_iter()
            .any(|it| getrlimit(it).current.is_some()),
    };
    if machine.gains_by_huge_pages(Charters::count(&config.charters)) {
        restart_with(TUNABLES, HUGE_PAGES).ok();
    }
}

#[derive(Clone, Copy)]
struct Machine {
    huge_page_bytes: Option<usize>,
    memory_bytes: usize,
    /// Such a limit would count the whole of each arena's pad, used or not.
    limits_mappings: bool,
}

impl Machine {
    fn gains_by_huge_pages(self, reaches: usize) -> bool {
        reaches >= FEWEST_REACHES
            && self.huge_page_bytes == Some(HUGE_PAGE_BYTES)
            && self.memory_bytes >= reaches.saturating_mul(REACH_BYTES).saturating_add(BASE_BYTES)
            && !self.limits_mappings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_witness_with_memory_to_spare_takes_huge_pages() {
        let usual = Machine {
            huge_page_bytes: Some(2 << 20),
            memory_bytes: 3 << 30,
            limits_mappings: false,
        };
        assert_eq!([32, 200, 834].map(|it| usual.gains_by_huge_pages(it)), [false, true, false]);
        for machine in [
            Machine { huge_page_bytes: None, ..usual },
            Machine { huge_page_bytes: Some(512 << 20), ..usual },
            Machine { memory_bytes: 1 << 30, ..usual },
            Machine { limits_mappings: true, ..usual },
        ] {
            assert!(!machine.gains_by_huge_pages(200));
        }
    }
}
