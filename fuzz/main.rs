//! Hands libFuzzer's inputs to the target that `BASIN_FUZZ_TARGET` names.
#![no_main]

use std::sync::LazyLock;

use basin_adversary::fuzz::{PeakAlloc, Target, prepare, target};
use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

static TARGET: LazyLock<&Target> =
    LazyLock::new(|| target(&std::env::var("BASIN_FUZZ_TARGET").unwrap_or_default()));

fuzz_target!(init: prepare(), |input: &[u8]| (TARGET.run)(input));

fuzz_mutator!(|input: &mut [u8], length: usize, most: usize, seed: u32| {
    match TARGET.draw.map(|draw| draw((seed / 2).into())) {
        Some(fresh) if seed.is_multiple_of(2) && fresh.len() <= most => {
            input[..fresh.len()].copy_from_slice(&fresh);
            fresh.len()
        }
        _ => fuzzer_mutate(input, length, most),
    }
});
