//! Ends a process that has been resumed from a snapshot (S3).
//!
//! Such a copy still holds its original's nonces, and two shares under one nonce give a key share away.
//! So the driver checks that the process and the machine are those that started, after each event and
//! before it acts on it. The request is fixed by then, and the share has not left. A copy that was taken
//! before that check fails it, and one that was taken after it can only send the same share again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::{env, io, process};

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

/// The first call, at a reach's first wake, notes what the original is.
pub fn exit_if_a_copy() {
    let Original { pid, device, generation: first } = &*ORIGINAL;
    if *pid != process::id() || *first != generation(device.as_ref()) {
        tracing::error!("this process has been resumed from a snapshot, and must start afresh");
        flush_log();
        process::exit(1);
    }
}
