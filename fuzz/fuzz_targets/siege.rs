#![no_main]
use basin_adversary::fuzz::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

libfuzzer_sys::fuzz_target!(|input: &[u8]| basin_adversary::fuzz::run("siege", input));
