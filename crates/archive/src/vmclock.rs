//! Linux's VMClock device, in which a hypervisor counts what it does to the machine.
//!
//! No clock shows a snapshot that is resumed, and both a station's nonces and a dam's level go stale by one.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::{env, io};

/// Of these fields in the kernel's `vmclock_abi`.
const DISRUPTION_MARKER: u64 = 16;
const VM_GENERATION_COUNTER: u64 = 104;

pub struct VmClock(File);

impl VmClock {
    pub fn path() -> String {
        env::var("BASIN_VMCLOCK").unwrap_or_else(|_| "/dev/vmclock0".into())
    }

    pub fn open() -> io::Result<Self> {
        File::open(Self::path()).map(Self)
    }

    /// It changes when the machine is restored from a snapshot.
    pub fn generation(&self) -> Option<u64> {
        self.field(VM_GENERATION_COUNTER)
    }

    /// It changes when the machine's clock is disturbed, as by a migration.
    pub fn disruption(&self) -> Option<u64> {
        self.field(DISRUPTION_MARKER)
    }

    fn field(&self, offset: u64) -> Option<u64> {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, offset).ok().map(|()| u64::from_le_bytes(bytes))
    }
}
