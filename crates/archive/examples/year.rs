//! Measures an archive that holds a year of readings and pages.
//!
//! `cargo run --release -p basin-archive --example year -- DIR` fills `DIR` if it is empty. Before
//! measuring, it drops the archive's files from the page cache, so the figures are a cold start's.

use std::error::Error;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use basin_archive::{Pages, Store};
use basin_reading::{
    Epoch, Grade, NodeKey, Outcome, Page, ReachId, Score, Scorecard, Signature, SignedPage,
};

const REACH: ReachId = ReachId(1);
const FIRST: Epoch = 350_000_000;
const YEAR_EPOCHS: u64 = 365 * 24 * 3600 / 5;
const BATCH_EPOCHS: u64 = 1000;
const SAMPLES: u64 = 2000;

fn reading(epoch: Epoch) -> Outcome {
    let signature = std::array::from_fn(|i| (scatter(epoch + i as u64) >> 56) as u8);
    Outcome::Signed { level_mm: epoch as i32, signature: Signature::from_bytes(&signature) }
}

fn page(first_epoch: Epoch) -> SignedPage {
    let grade = |seat| Grade {
        name: format!("r01-s{seat:02}"),
        key: NodeKey([seat; 32]),
        score: Score::default(),
    };
    let page = Page {
        reach: REACH,
        first_epoch,
        last_epoch: first_epoch + Page::EPOCHS - 1,
        previous: [1; 32],
        missed: Vec::new(),
        undecided: Vec::new(),
        readings: [2; 32],
        scorecard: Scorecard { opinions: 30, stations: (1..=30).map(grade).collect() },
    };
    SignedPage { page, signature: Signature::from_bytes(&[3; 64]) }
}

fn scatter(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn main() -> Result<(), Box<dyn Error>> {
    let dir = PathBuf::from(std::env::args().nth(1).ok_or("usage: year DIR")?);
    if Store::open(&dir, REACH)?.newest(0..=Epoch::MAX).is_none() {
        fill(&dir)?;
    }
    let disk_bytes = forget_cached(&dir)?;
    println!("disk            {:.1} bytes a reading", disk_bytes as f64 / YEAR_EPOCHS as f64);

    let started = Instant::now();
    let (store, pages) = (Store::open(&dir, REACH)?, Pages::open(&dir, REACH)?);
    println!("cold open       {:.1?}", started.elapsed());

    let somewhere = |i| FIRST + scatter(i) % (YEAR_EPOCHS - BATCH_EPOCHS);
    report("cold epoch", |i| store.outcome(somewhere(i)) == Some(reading(somewhere(i))));
    forget_cached(&dir)?;
    report("cold 1,000", |i| {
        !store.outcomes(somewhere(i)..=somewhere(i) + BATCH_EPOCHS - 1).contains(&None)
    });
    report("cold page", |i| pages.page(somewhere(i)).is_some());
    report("newest unpaged", |_| pages.newest_unpaged(FIRST..=FIRST + YEAR_EPOCHS - 1).is_none());
    report("newest gap", |_| store.newest_gap(FIRST..=FIRST + YEAR_EPOCHS - 1).is_none());
    let next = store.newest(0..=Epoch::MAX).ok_or("the archive is empty")? + 1;
    report("synced record", |i| store.record(&[(next + i, reading(next + i))]).is_ok());
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}

/// Newest to oldest, as a station that catches up would.
fn fill(dir: &Path) -> Result<(), Box<dyn Error>> {
    let (store, started) = (Store::open(dir, REACH)?, Instant::now());
    for batch in (0..YEAR_EPOCHS.div_ceil(BATCH_EPOCHS)).rev() {
        let offsets = batch * BATCH_EPOCHS..YEAR_EPOCHS.min((batch + 1) * BATCH_EPOCHS);
        store.record(&offsets.map(|i| (FIRST + i, reading(FIRST + i))).collect::<Vec<_>>())?;
    }
    let pages = Pages::open(dir, REACH)?;
    for number in (0..YEAR_EPOCHS / Page::EPOCHS).rev() {
        pages.record(&page(FIRST + number * Page::EPOCHS))?;
    }
    println!("filled          {YEAR_EPOCHS} readings in {:.1?}", started.elapsed());
    Ok(())
}

/// Returns the bytes that the files take on the disk.
fn forget_cached(dir: &Path) -> Result<u64, Box<dyn Error>> {
    let mut disk_bytes = 0;
    for entry in fs::read_dir(dir)? {
        let file = File::open(entry?.path())?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        disk_bytes += file.metadata()?.blocks() * 512;
    }
    Ok(disk_bytes)
}

fn report(name: &str, mut is_right: impl FnMut(u64) -> bool) {
    let time = |sample| {
        let started = Instant::now();
        assert!(is_right(sample), "{name}: a wrong answer");
        started.elapsed()
    };
    let mut times: Vec<Duration> = (0..SAMPLES).map(time).collect();
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{name:15} p50 {p50:.1?}  p99 {p99:.1?}  max {max:.1?}");
}
