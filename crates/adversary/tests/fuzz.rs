//! The fuzz targets, on their seeds, on a few mutations of those, and on every old crash.

use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use basin_adversary::fuzz::{TARGETS, target};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn seeds_and_their_mutations_crash_nothing() {
    let mut dice = ChaCha8Rng::seed_from_u64(0);
    for target in TARGETS.iter().filter(|target| target.draw.is_none()) {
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

fn scripts(name: &str, count: u64) {
    const THREADS: u64 = 8;
    let draw = target(name).draw.expect("a scripted target");
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || {
                for seed in (first..count).step_by(THREADS as usize) {
                    let ran = catch_unwind(|| (target(name).run)(&draw(seed)));
                    assert!(ran.is_ok(), "script {seed} of {name}");
                }
            });
        }
    });
}

#[test]
fn scripts_crash_no_link() {
    scripts("packets", 100);
    scripts("streams", 100);
}

#[test]
fn scripts_crash_no_station() {
    scripts("station", 100);
}

#[test]
fn scripts_crash_no_witness() {
    scripts("witness", 100);
}

#[test]
fn sieges_crash_no_node() {
    scripts("siege", 100);
}

#[test]
fn scripted_liars_break_no_promise() {
    scripts("reach", 100);
}

/// A file's name is its target's, a hyphen, and what it found.
#[test]
fn old_crashes_stay_fixed() {
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/regressions");
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        println!("{name}");
        (target(name.split('-').next().unwrap()).run)(&fs::read(entry.path()).unwrap());
    }
}
