//! The fuzz targets, on their seeds, on a few mutations of those, and on every old crash.

use std::fs;
use std::path::Path;

use basin_adversary::fuzz::TARGETS;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn seeds_and_their_mutations_crash_nothing() {
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    for target in TARGETS {
        let seeds = (target.seeds)();
        seeds.iter().for_each(|seed| (target.run)(seed));
        for _ in 0..100 {
            let mut input = seeds.choose(&mut dice).expect(target.name).clone();
            let at = dice.gen_range(0..=input.len());
            let noise: Vec<u8> = (0..dice.gen_range(1..64)).map(|_| dice.r#gen()).collect();
            input.splice(at..input.len().min(at + 1), noise);
            (target.run)(&input);
        }
    }
}

/// A file's name is its target's, a hyphen, and what it found.
#[test]
fn old_crashes_stay_fixed() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/regressions");
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        println!("{name}");
        basin_adversary::fuzz::run(
            name.split('-').next().unwrap(),
            &fs::read(entry.path()).unwrap(),
        );
    }
}
