//! What `fuzz/` runs: one function for each place where hostile bytes come in.
//!
//! They live here so that the ordinary tests run them too, on their seeds and on every input that
//! has ever crashed one. Each panics if the product does, or if it breaks a rule stated beside it.

mod alerts;
mod decoders;
mod disks;
mod forger;
mod http;
mod machines;
mod oracle;
mod reach;
mod script;
mod streams;
mod tape;

use std::path::Path;
use std::sync::LazyLock;

pub use peak_alloc::PeakAlloc;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

pub use self::reach::any_reach;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Valid inputs, made by the product itself, for a fuzzer to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 16] = [
    Target { name: "wire", run: decoders::wire, seeds: decoders::wire_seeds },
    Target { name: "values", run: decoders::values, seeds: decoders::value_seeds },
    Target { name: "json", run: decoders::json, seeds: decoders::json_seeds },
    Target { name: "events", run: decoders::events, seeds: decoders::event_seeds },
    Target { name: "trace", run: decoders::trace, seeds: decoders::trace_seeds },
    Target { name: "packets", run: decoders::packets, seeds: decoders::packet_seeds },
    Target { name: "streams", run: streams::streams, seeds: streams::seeds },
    Target { name: "http", run: http::requests, seeds: http::seeds },
    Target { name: "config", run: disks::config, seeds: disks::config_seeds },
    Target { name: "store", run: disks::store, seeds: disks::damage_seeds },
    Target { name: "archive", run: disks::archive, seeds: disks::damage_seeds },
    Target { name: "alerts", run: alerts::saved, seeds: alerts::seeds },
    Target { name: "station", run: machines::station, seeds: machines::seeds },
    Target { name: "witness", run: machines::witness, seeds: machines::seeds },
    Target { name: "siege", run: machines::siege, seeds: machines::siege_seeds },
    Target { name: "reach", run: reach::reach, seeds: reach::seeds },
];

/// Records the tapes, whose making must not count as any input's coverage.
pub fn prepare() {
    LazyLock::force(&tape::STAGES);
}

/// Runs the target of this name.
pub fn run(name: &str, input: &[u8]) {
    let target = TARGETS.iter().find(|target| target.name == name);
    (target.expect("a target of that name").run)(input);
}

/// Scripts come in lines, so that a mutation of one move leaves the meaning of the others alone.
const END_OF_LINE: u8 = 0xff;

fn lines(script: &[u8]) -> impl Iterator<Item = &[u8]> {
    script.split(|byte| *byte == END_OF_LINE).filter(|line| !line.is_empty())
}

/// So many lines at random.
fn noise(seed: u64, lines: usize) -> Vec<u8> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let line = |_| (0..dice.gen_range(11..22)).map(|_| dice.gen_range(0..END_OF_LINE)).collect();
    (0..lines).map(line).collect::<Vec<Vec<u8>>>().join(&END_OF_LINE)
}

/// In memory where that can be had, so that syncing costs nothing.
fn scratch() -> TempDir {
    let made = tempfile::tempdir_in(Path::new("/dev/shm")).or_else(|_| tempfile::tempdir());
    made.expect("a scratch directory")
}
