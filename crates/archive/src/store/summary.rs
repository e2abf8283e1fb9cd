//! The list of files without a gap, which spares a start from reading years of them.
//!
//! It is only a hint, and so is never synced. Lost or damaged, it costs one slow start. It names
//! only files that were already durable, and every record is still checked when it is read.

use std::fs::{self, File};
use std::path::PathBuf;

use super::StoreError;
use super::files::write_all_again;
use super::runs::Runs;
use crate::blocks::write_at;
use crate::saved::{self, Saved};

pub struct Summary {
    path: PathBuf,
    full: Runs,
}

impl Summary {
    /// Has `load` take in each file of a store, the newest first, and say whether it is full. It is
    /// told which files it need not read: those that were full before, but for the `checked` newest, and
    /// any that is now under `least_bytes` long, or has been changed since the summary was saved.
    ///
    /// The last process may have failed to sync any file that was not full, so those are written again.
    pub fn survey(
        path: PathBuf,
        numbers: Vec<u64>,
        file_of: impl Fn(u64) -> PathBuf,
        (checked, least_bytes): (usize, u64),
        mut load: impl FnMut(u64, bool) -> Result<bool, StoreError>,
    ) -> Result<Self, StoreError> {
        let before = match saved::read(&path, |bytes| decode(bytes).ok_or("its checksum is wrong"))
        {
            Saved::Found(full) => full,
            // The files themselves say the same.
            Saved::Missing | Saved::Damaged(_) | Saved::Unreadable(_) => Runs::default(),
        };
        let saved_at = fs::metadata(&path).and_then(|it| it.modified()).ok();
        let mut is_outdated = false;
        let mut summary = Self { path, full: Runs::default() };
        write_all_again(numbers.iter().filter(|it| !before.contains(**it)).map(|it| file_of(*it)))?;
        for (age, number) in numbers.into_iter().rev().enumerate() {
            let is_unchanged = fs::metadata(file_of(number))
                .is_ok_and(|it| it.len() >= least_bytes && it.modified().ok() <= saved_at);
            is_outdated |= before.contains(number) && !is_unchanged;
            if load(number, age >= checked && before.contains(number) && is_unchanged)? {
                summary.full.insert(number..=number);
            }
        }
        if summary.full != before || is_outdated {
            summary.save();
        }
        Ok(summary)
    }

    /// Drops the files in which damage has been found, so that the next start does not trust them again.
    pub fn retain(&mut self, is_full: impl Fn(u64) -> bool) {
        let damaged = Vec::from_iter(self.full.iter().flatten().filter(|it| !is_full(*it)));
        damaged.into_iter().for_each(|number| self.remove(number));
    }

    pub fn add(&mut self, number: u64) {
        self.full.insert(number..=number);
        self.save();
    }

    pub fn remove(&mut self, number: u64) {
        if self.full.contains(number) {
            self.full.remove(number);
            self.save();
        }
    }

    fn save(&self) {
        let bounds = self.full.iter().flat_map(|run| [*run.start(), *run.end()]);
        let mut bytes: Vec<u8> = bounds.flat_map(u64::to_le_bytes).collect();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        // In place, since a power cut could leave a truncated file empty. All reaches fill their files in
        // the same epoch, so the next start would then read the history of all.
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.path);
        let write = |file: File| write_at(&file, &bytes, 0).and(file.set_len(bytes.len() as u64));
        if let Err(error) = file.and_then(write) {
            tracing::warn!(path = %self.path.display(), %error, "the next start will be slower");
        }
    }
}

fn decode(bytes: &[u8]) -> Option<Runs> {
    let (body, checksum) = bytes.split_last_chunk()?;
    if crc32fast::hash(body).to_le_bytes() != *checksum {
        return None;
    }
    let mut runs = Runs::default();
    for [first, last] in body.as_chunks().0.as_chunks().0 {
        runs.insert(u64::from_le_bytes(*first)..=u64::from_le_bytes(*last));
    }
    Some(runs)
}
