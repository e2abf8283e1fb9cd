#![no_main]
use basin_adversary::fuzz::{PeakAlloc, prepare, run};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

libfuzzer_sys::fuzz_target!(init: prepare(), |input: &[u8]| run("siege", input));
