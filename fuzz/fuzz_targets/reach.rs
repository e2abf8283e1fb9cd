#![no_main]
use basin_adversary::fuzz::{any_reach, run};
use libfuzzer_sys::{fuzz_mutator, fuzz_target, fuzzer_mutate};

fuzz_target!(|input: &[u8]| run("reach", input));

fuzz_mutator!(|input: &mut [u8], length: usize, most: usize, seed: u32| {
    let fresh = any_reach((seed / 4).into());
    if seed % 4 == 0 || fresh.len() > most {
        return fuzzer_mutate(input, length, most);
    }
    input[..fresh.len()].copy_from_slice(&fresh);
    fresh.len()
});
