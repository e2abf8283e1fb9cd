//! Conflicting readings, kept on disk.
//!
//! A file is proof that anyone with the reach's key can check, and it is also the alarm's memory:
//! a dam that starts and finds one raises the alarm again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_api::wire::OutcomeJson;
use basin_archive::durable::{PUBLIC_MODE, replace, sync_parent};
use basin_reading::{ReachId, SignedReading};

use crate::disk::Writer;

/// Whoever has a reach's key can sign any number of conflicts. A few prove it.
const MAX_FILES_A_REACH: usize = 100;

#[derive(Clone)]
pub struct Evidence {
    dir: PathBuf,
    conflicts: usize,
}

impl Evidence {
    /// Fails now, rather than at the conflict, if nothing can be written.
    pub fn open(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir)
            .and_then(|()| tempfile::tempfile_in(dir))
            .with_context(|| format!("cannot write in {}", dir.display()))?;
        Ok(Self { dir: dir.into(), conflicts: 0 })
    }

    pub fn count(&self, reach: ReachId) -> Result<usize> {
        let prefix = format!("{reach}-");
        let files = fs::read_dir(&self.dir)
            .with_context(|| format!("cannot read {}", self.dir.display()))?;
        let names = files.flatten().map(|file| file.file_name());
        // A draft that a power cut has left counts too.
        let is_evidence = |name: &str| {
            let epoch = name.strip_prefix(&prefix).and_then(|it| it.split_once(".json"));
            epoch.is_some_and(|(it, _)| it.starts_with(|c: char| c.is_ascii_digit()))
        };
        Ok(names.filter(|name| is_evidence(&name.to_string_lossy())).count())
    }

    /// If the disk fails, the alarm stands all the same and the log holds the evidence.
    pub fn save(&mut self, pair: [SignedReading; 2], writer: &mut Writer) {
        const ALARM: &str = "alarm: two different readings were signed for one epoch";
        self.conflicts += 1;
        if self.conflicts <= MAX_FILES_A_REACH || self.conflicts.is_power_of_two() {
            tracing::error!(evidence = Self::text(pair), dir = %self.dir.display(), "{ALARM}");
        }
        let (this, reading) = (self.clone(), pair[0].reading);
        // No more wait for the disk than it would take.
        let slot = reading.epoch % MAX_FILES_A_REACH as u64;
        let what = format!("the evidence of {}, item {slot}", reading.reach);
        writer.save(what, move || this.keep(pair));
    }

    /// Writes the file, unless this epoch or this reach has evidence enough already.
    fn keep(&self, pair: [SignedReading; 2]) -> Result<()> {
        // Somebody may have moved the directory away, with older evidence in it.
        if !self.dir.exists() {
            Self::open(&self.dir)?;
            sync_parent(&self.dir)?;
        }
        let reading = pair[0].reading;
        let path = self.dir.join(format!("{}-{}.json", reading.reach, reading.epoch));
        let is_needless = match path.metadata() {
            Ok(file) => file.len() > 0,
            Err(_) => self.count(reading.reach)? >= MAX_FILES_A_REACH,
        };
        if is_needless {
            return Ok(());
        }
        if let Err(error) = replace(&path, Self::text(pair).as_bytes(), PUBLIC_MODE) {
            // An empty file fits on a full disk, and keeps the alarm.
            let marked = File::options().append(true).create(true).open(&path);
            marked.and_then(|_| sync_parent(&path)).ok();
            return Err(error).with_context(|| format!("cannot write {}", path.display()));
        }
        Ok(())
    }

    /// A JSON array of the two outcomes, as the HTTP API would give them.
    pub fn text(pair: [SignedReading; 2]) -> String {
        serde_json::json!(pair.map(OutcomeJson::from)).to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::guard::tests::signed;

    #[test]
    fn evidence_is_never_overwritten_and_cannot_fill_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let evidence = Evidence::open(dir.path()).unwrap();
        let keep = |epoch, level_mm| evidence.keep([signed(epoch, 0), signed(epoch, level_mm)]);
        keep(0, 1).and_then(|()| keep(0, 2)).unwrap();
        let kept = fs::read_to_string(dir.path().join("r07-0.json")).unwrap();
        assert_eq!(kept, Evidence::text([signed(0, 0), signed(0, 1)]));
        for epoch in 1..MAX_FILES_A_REACH as u64 + 5 {
            keep(epoch, 1).unwrap();
        }
        fs::write(dir.path().join("r07-key.pem"), "no evidence").unwrap();
        assert_eq!(evidence.count(ReachId(7)).unwrap(), MAX_FILES_A_REACH);
        assert_eq!(evidence.count(ReachId(70)).unwrap(), 0);
    }

    #[test]
    fn evidence_is_kept_after_its_directory_was_moved_away() {
        let dir = tempfile::tempdir().unwrap();
        let evidence = Evidence::open(&dir.path().join("evidence")).unwrap();
        fs::rename(&evidence.dir, dir.path().join("old")).unwrap();
        evidence.keep([signed(0, 0), signed(0, 1)]).unwrap();
        assert_eq!(evidence.count(ReachId(7)).unwrap(), 1);
    }
}
