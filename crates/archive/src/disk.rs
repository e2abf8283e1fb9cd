//! When a disk counts as hung, and how much room it has left.
//!
//! A reach that cannot be written stops, so a lack of room is warned of early.

use std::path::Path;
use std::time::Duration;

use basin_api::Sample;
use basin_reading::warning::Warning;

/// Work on one reach's files that takes longer may hang, and other reaches wait for it no more.
pub const HUNG_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub size_bytes: u64,
}

impl DiskSpace {
    /// A witness of 32 reaches takes three months to fill so much.
    const AMPLE_BYTES: u64 = 5_000_000_000;

    /// Of the file system that holds `path`, as far as a user other than root may fill it.
    pub fn at(path: &Path) -> Option<Self> {
        let system = rustix::fs::statvfs(path).ok()?;
        let [free_bytes, size_bytes] =
            [system.f_bavail, system.f_blocks].map(|it| it.saturating_mul(system.f_frsize));
        Some(Self { free_bytes, size_bytes })
    }

    pub fn is_low(self) -> bool {
        self.free_bytes < Self::AMPLE_BYTES.min(self.size_bytes / 5)
    }

    /// It has no figure, so that it stays the same while the disk fills.
    pub fn warning(self) -> Option<Warning> {
        self.is_low().then_some(Warning::DiskLow)
    }

    pub fn samples(self) -> [Sample; 2] {
        [
            Sample::new("basin_disk_free_bytes", self.free_bytes as f64),
            Sample::new("basin_disk_size_bytes", self.size_bytes as f64),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_low_under_a_fifth_unless_that_lasts_for_months() {
        let is_low = |(free_mb, size_mb): (u64, u64)| {
            DiskSpace { free_bytes: free_mb * 1_000_000, size_bytes: size_mb * 1_000_000 }.is_low()
        };
        let disks = [(1600, 8000), (1599, 8000), (5000, 500_000), (4999, 500_000), (0, 0)];
        assert_eq!(disks.map(is_low), [false, true, false, true, false]);
    }
}
