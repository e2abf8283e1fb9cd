//! What `fuzz/` runs: one function for each place where hostile bytes come in.
//!
//! They live here so that the ordinary tests run them too, on their seeds and on every input that
//! has ever crashed one. Each panics if the product does, or if it breaks a rule stated beside it.

mod decoders;
mod disks;
mod http;
mod machines;
mod oracle;
mod signatures;
mod tape;

use std::path::Path;

use tempfile::TempDir;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Valid inputs, made by the product itself, for a fuzzer to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 12] = [
    Target { name: "wire", run: decoders::wire, seeds: tape::messages },
    Target { name: "values", run: decoders::values, seeds: decoders::value_seeds },
    Target { name: "json", run: decoders::json, seeds: decoders::json_seeds },
    Target { name: "events", run: decoders::events, seeds: decoders::event_seeds },
    Target { name: "trace", run: decoders::trace, seeds: decoders::trace_seeds },
    Target { name: "packets", run: decoders::packets, seeds: decoders::packet_seeds },
    Target { name: "http", run: http::requests, seeds: http::seeds },
    Target { name: "config", run: disks::config, seeds: disks::config_seeds },
    Target { name: "store", run: disks::store, seeds: disks::damage_seeds },
    Target { name: "archive", run: disks::archive, seeds: disks::damage_seeds },
    Target { name: "station", run: machines::station, seeds: machines::seeds },
    Target { name: "witness", run: machines::witness, seeds: machines::seeds },
];

/// Runs the target of this name.
pub fn run(name: &str, input: &[u8]) {
    let target = TARGETS.iter().find(|target| target.name == name);
    (target.expect("a target of that name").run)(input);
}

/// In memory where that can be had, so that syncing costs nothing.
fn scratch() -> TempDir {
    let made = tempfile::tempdir_in(Path::new("/dev/shm")).or_else(|_| tempfile::tempdir());
    made.expect("a scratch directory")
}
