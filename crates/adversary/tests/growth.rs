//! Liars cannot make a node grow without bound. It stands alone, because it weighs the whole heap.

use std::fs;
use std::path::Path;

use basin_adversary::fuzz::{PeakAlloc, TARGETS};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

#[test]
fn every_siege_comes_to_a_standstill() {
    let siege = TARGETS.iter().find(|target| target.name == "siege").unwrap();
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/regressions");
    let old = fs::read_dir(dir).unwrap().map(Result::unwrap).filter_map(|entry| {
        entry.file_name().to_str()?.starts_with("siege-").then(|| fs::read(entry.path()).unwrap())
    });
    (siege.seeds)().into_iter().chain(old).for_each(|input| (siege.run)(&input));
}
