//! Ends a process that has been resumed from a snapshot (S3).
//!
//! Such a copy still holds its original's nonces, and two shares under one nonce give a key share away.
//! So the driver checks that the process and the machine are those that started, after each event and
//! before it acts on it. The request is fixed by then, and the share has not left. A copy that was taken
//! before that check fails it, and one that was taken after it can only send the same share again.

use std::sync::LazyLock;
use std::{io, process};

use basin_archive::vmclock::VmClock;

use super::flush_log;

struct Original {
    pid: u32,
    device: Option<VmClock>,
    generation: Option<u64>,
}

static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    let path = VmClock::path();
    let device = VmClock::open().inspect_err(|why| match why.kind() {
        io::ErrorKind::NotFound => {
            tracing::info!("no {path}: never resume a snapshot of this machine")
        }
        _ => tracing::warn!("cannot read {path}, so a resumed snapshot would go unnoticed: {why}"),
    });
    let device = device.ok();
    Original {
        pid: process::id(),
        generation: device.as_ref().and_then(VmClock::generation),
        device,
    }
});

/// The first call, at a reach's first wake, notes what the original is.
pub fn exit_if_a_copy() {
    let Original { pid, device, generation: first } = &*ORIGINAL;
    if *pid != process::id() || *first != device.as_ref().and_then(VmClock::generation) {
        tracing::error!("this process has been resumed from a snapshot, and must start afresh");
        flush_log();
        process::exit(1);
    }
}
