//! Plays a witness's writes for many reaches on its real store, and times what each epoch waits for the disk.
//!
//! `disk_load DIR LAYOUT REACHES EPOCHS`, which `scripts/bench-disk` runs on a disk of limited writes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_archive::Archive;
use basin_node::{Disk, SharedLog, Store, Write};
use basin_protocol::machine::Label;
use basin_reading::{Outcome, ReachId, Schedule, Signature};

const PERIOD: Duration = Duration::from_secs(5);
const SIGNING: Duration = Duration::from_millis(100);
const REPORT_BYTES: usize = 30 * 72;
const REPORT_EPOCHS_AT_ONCE: u64 = 16;

fn main() -> Result<()> {
    let [_, dir, layout, reaches, epochs] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: disk_load DIR own|log|log-and-memory REACHES EPOCHS");
    };
    let (dir, reaches, epochs): (_, u16, u64) = (Path::new(dir), reaches.parse()?, epochs.parse()?);
    let logs = [SharedLog::in_dir(dir), SharedLog::beside(&dir.join("identity.key"))];
    let began = Instant::now();
    let disks = for_each(1..=reaches, |reach| open(dir, layout, ReachId(reach), &logs))?;
    println!("opened in {:.1} s", began.elapsed().as_secs_f64());

    let began = Instant::now();
    let waits = for_each(disks, |disk| {
        let phase = PERIOD * u32::from(disk.archive.reach().0) / u32::from(reaches);
        play(disk, began + phase, epochs)
    })?;
    let mut waits = waits.concat();
    waits.sort();
    if let Some(last) = waits.len().checked_sub(1) {
        let [p50, p99, most] = [50, 99, 100].map(|it| waits[last * it / 100].as_millis());
        let done = 100 * waits.len() as u64 / (epochs * u64::from(reaches));
        println!("{done}% of the epochs: p50 {p50} ms, p99 {p99} ms, most {most} ms");
    }
    Ok(())
}

/// All at once, each on a thread of its own.
fn for_each<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    thread::scope(|scope| {
        let work = &work;
        let threads = Vec::from_iter(items.into_iter().map(|it| scope.spawn(move || work(it))));
        threads.into_iter().map(|it| it.join().ok().context("a thread has panicked")?).collect()
    })
}

fn open(
    dir: &Path,
    layout: &str,
    reach: ReachId,
    [values, marks]: &[SharedLog; 2],
) -> Result<Disk> {
    let (own, pin) = (dir.join(reach.to_string()), dir.join(format!("identity.{reach}.pem")));
    let schedule = Schedule { period_ms: PERIOD.as_millis() as u64, phase_ms: 0 };
    let archive = Archive::open(&own.join("archive"), reach, schedule)?;
    archive.share_the_disk_among(if layout == "log-and-memory" { usize::MAX } else { 1 });
    archive.store().prepare(0)?;
    fs::create_dir_all(own.join("archive/reports"))?;
    let (mut store, mut saved) = match layout {
        "own" => Store::open(&own.join("state"))?,
        _ => Store::open_sharing(&own.join("state"), values, reach)?,
    };
    let mark = match layout {
        "own" => store.pin_mark(&pin.with_extension("mark"))?,
        _ => store.pin_copies((marks, reach), &pin, &mut saved)?,
    };
    let mut disk = Disk::open((store, &mut saved), archive, pin)?;
    if mark.is_none() {
        disk.commit(&[put(Label::MARK, 135), Write::SyncMark, put("lock-log-0", 1500)])?;
    }
    Ok(disk)
}

fn put(label: &str, bytes: usize) -> Write {
    Write::Put(Label(label.into()), vec![7; bytes].into())
}

/// It leaves out an epoch whose tick has passed by a period, as a witness would miss that.
fn play(mut disk: Disk, began: Instant, epochs: u64) -> Result<Vec<Duration>> {
    let first = disk.archive.newest(0..=u64::MAX).map_or(0, |it| it + 1);
    let reports = File::options()
        .append(false)
        .write(true)
        .create(true)
        .truncate(false)
        .open(disk.archive.dir().join("reports/all"))?;
    let at_once = if disk.archive.is_crowded() { REPORT_EPOCHS_AT_ONCE } else { 1 };
    let mut waits = Vec::new();
    for (epoch, count) in (first..first + epochs).zip(0..) {
        let tick = began + PERIOD * count;
        thread::sleep(tick.saturating_duration_since(Instant::now()));
        if tick.elapsed() > PERIOD {
            continue;
        }
        let kinds = ["lock-epochs", "proposals", "permit"].map(|it| format!("{it}-{epoch}"));
        let [lock, proposals, permit] = kinds.each_ref().map(|it| put(it, 1500));
        disk.commit(&[lock, proposals, put(Label::MARK, 135), Write::SyncMark])?;
        thread::sleep(SIGNING);
        let reading = Outcome::Signed { level_mm: 1, signature: Signature::from_bytes(&[1; 64]) };
        let writes = [permit, put(Label::MARK, 135), Write::Outcomes(vec![(epoch, reading)])];
        disk.commit(&Vec::from_iter(
            writes.into_iter().chain(kinds.map(|it| Write::Erase(Label(it)))),
        ))?;
        waits.push(tick.elapsed() - SIGNING);
        if (epoch + u64::from(disk.archive.reach().0)).is_multiple_of(at_once) {
            let bytes = vec![7; REPORT_BYTES * at_once as usize];
            reports.write_all_at(&bytes, epoch * REPORT_BYTES as u64)?;
        }
    }
    Ok(waits)
}
