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

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Valid inputs, made by the product itself, for a fuzzer to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Makes a script afresh. At a few runs a second, small mutations alone cover too little ground.
    pub draw: Option<fn(u64) -> Vec<u8>>,
}

const fn seeded(name: &'static str, run: fn(&[u8]), seeds: fn() -> Vec<Vec<u8>>) -> Target {
    Target { name, run, seeds, draw: None }
}

const fn scripted(name: &'static str, run: fn(&[u8]), draw: fn(u64) -> Vec<u8>) -> Target {
    Target { name, run, seeds: Vec::new, draw: Some(draw) }
}

pub static TARGETS: [Target; 16] = [
    seeded("wire", decoders::wire, tape::messages),
    seeded("values", decoders::values, decoders::value_seeds),
    seeded("json", decoders::json, decoders::json_seeds),
    seeded("events", decoders::events, decoders::event_seeds),
    seeded("trace", decoders::trace, decoders::trace_seeds),
    seeded("http", http::requests, http::seeds),
    seeded("config", disks::config, disks::config_seeds),
    seeded("store", disks::store, disks::damage_seeds),
    seeded("archive", disks::archive, disks::damage_seeds),
    seeded("alerts", alerts::saved, alerts::seeds),
    scripted("packets", streams::packets, streams::draw),
    scripted("streams", streams::streams, streams::draw),
    scripted("station", machines::station, machines::draw),
    scripted("witness", machines::witness, machines::draw),
    scripted("siege", machines::siege, machines::draw),
    scripted("reach", reach::reach, reach::draw),
];

/// Records the tapes, whose making must not count as any input's coverage.
pub fn prepare() {
    LazyLock::force(&tape::STAGE);
}

pub fn target(name: &str) -> &'static Target {
    TARGETS.iter().find(|target| target.name == name).expect("a target of that name")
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
