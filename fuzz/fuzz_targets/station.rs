#![no_main]
use basin_adversary::fuzz::{prepare, run};

libfuzzer_sys::fuzz_target!(init: prepare(), |input: &[u8]| run("station", input));
