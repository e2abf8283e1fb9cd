#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| basin_adversary::fuzz::run("alerts", input));
