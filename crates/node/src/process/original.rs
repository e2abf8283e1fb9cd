//! The system's random source, for as long as this process is not a copy.
//!
//! A machine that is resumed from a snapshot still holds its original's nonces, and two shares under
//! one nonce give a key share away. So every draw first checks that the process and the machine are
//! those that started, and ends the process if they are not. A station draws its next nonce after a
//! request is fixed and before the share leaves (S3). A copy that was taken before that check fails
//! it, and one that was taken after it can only send the same share again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::{env, io, process};

use rand_core::{CryptoRng, OsRng, RngCore};

use super::flush_log;

/// Linux's VMClock device, in which a hypervisor counts the machine's restores.
const DEVICE: &str = "/dev/vmclock0";
/// Of `vm_generation_counter`, in the kernel's `vmclock_abi`.
const GENERATION_OFFSET: u64 = 104;

struct Original {
    pid: u32,
    device: Option<File>,
    generation: Option<[u8; 8]>,
}

static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    let path = env::var("BASIN_VMCLOCK").unwrap_or_else(|_| DEVICE.into());
    let device = File::open(&path).inspect_err(|why| match why.kind() {
        io::ErrorKind::NotFound => {
            tracing::info!("no {path}: never resume a snapshot of this machine")
        }
        _ => tracing::warn!("cannot read {path}, so a resumed snapshot would go unnoticed: {why}"),
    });
    let device = device.ok();
    Original { pid: process::id(), generation: generation(device.as_ref()), device }
});

fn generation(device: Option<&File>) -> Option<[u8; 8]> {
    let mut bytes = [0; 8];
    device?.read_exact_at(&mut bytes, GENERATION_OFFSET).ok().map(|()| bytes)
}

fn exit_if_a_copy() {
    let Original { pid, device, generation: first } = &*ORIGINAL;
    if *pid != process::id() || *first != generation(device.as_ref()) {
        tracing::error!("this process has been resumed from a snapshot, and must start afresh");
        flush_log();
        process::exit(1);
    }
}

pub struct OriginalsRng(());

impl OriginalsRng {
    pub fn open() -> Self {
        exit_if_a_copy();
        Self(())
    }
}

impl RngCore for OriginalsRng {
    fn next_u32(&mut self) -> u32 {
        rand_core::impls::next_u32_via_fill(self)
    }

    fn next_u64(&mut self) -> u64 {
        rand_core::impls::next_u64_via_fill(self)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        exit_if_a_copy();
        OsRng.fill_bytes(bytes);
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), rand_core::Error> {
        exit_if_a_copy();
        OsRng.try_fill_bytes(bytes)
    }
}

impl CryptoRng for OriginalsRng {}
