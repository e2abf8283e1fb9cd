//! One reach's signed pages on disk: written in any order, and final once written.
//!
//! A volume is a file for 64 consecutive pages, which are appended as they come. Each is a
//! [line](super::lines) that begins with its first epoch.
//!
//! As with outcomes, a page enters the index only once it is synced, and one that fails its
//! checksum leaves it again and becomes a gap.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{io, mem};

use basin_reading::{Epoch, Page, ReachId, SignedPage};

use super::files::{self, at};
use super::summary::Summary;
use super::{Runs, StoreError, lines};
use crate::lock;
use crate::retention::HistoryFile;

pub(super) const EXTENSION: &str = ".pages";
const VOLUME_EPOCHS: u64 = 64 * Page::EPOCHS;
/// A start checks so many of the newest volumes even if the summary calls them full.
const VOLUMES_CHECKED_AT_START: usize = 2;
/// Each page has a signature and two hashes, in base64.
const LEAST_VOLUME_BYTES: u64 = 64 * (64 + 2 * 32) * 4 / 3;

pub struct Pages {
    dir: PathBuf,
    reach: ReachId,
    /// Held throughout a write. It guards the numbers of the volumes known to be full.
    writer: Mutex<Summary>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    covered: Runs,
    newest: Option<Arc<SignedPage>>,
    damaged_pages: u64,
}

impl Index {
    fn add(&mut self, signed: SignedPage) {
        self.covered.insert(signed.page.epochs());
        if self.newest.as_ref().is_none_or(|held| held.page.last_epoch < signed.page.last_epoch) {
            self.newest = Some(Arc::new(signed));
        }
    }

    /// Where the page of this epoch begins. Pages are equally long, so any one places all others.
    fn start_of(&self, epoch: Epoch) -> Option<Epoch> {
        let offset = self.newest.as_ref()?.page.first_epoch % Page::EPOCHS;
        Some(epoch - epoch.checked_sub(offset)? % Page::EPOCHS)
    }

    /// The epochs under the pages of a volume, when it is full.
    fn epochs_of(&self, volume: u64) -> Option<RangeInclusive<Epoch>> {
        let first = self.start_of(volume.checked_mul(VOLUME_EPOCHS)? + Page::EPOCHS - 1)?;
        Some(first..=first.checked_add(VOLUME_EPOCHS - 1)?)
    }

    fn is_full(&self, volume: u64) -> bool {
        self.epochs_of(volume).is_some_and(|epochs| self.covered.contains_all(epochs))
    }
}

impl Pages {
    /// Makes `dir` if need be. It may be the directory of the same reach's outcomes.
    pub fn open(dir: &Path, reach: ReachId) -> Result<Self, StoreError> {
        files::create_dir_durably(dir).map_err(at(dir))?;
        let (volumes, mut index) = (files::list(dir, EXTENSION)?, Index::default());
        let load = |volume, is_trusted| {
            if let (true, Some(epochs)) = (is_trusted, index.epochs_of(volume)) {
                index.covered.insert(epochs);
            } else {
                let path = files::path(dir, volume, EXTENSION);
                let pages = read_volume(&path, reach, |_| true).map_err(at(&path))?;
                pages.into_iter().for_each(|signed| index.add(signed));
            }
            Ok(index.is_full(volume))
        };
        let path = files::summary_path(dir, "full-volumes");
        let file_of = |volume| files::path(dir, volume, EXTENSION);
        let doubts = (VOLUMES_CHECKED_AT_START, LEAST_VOLUME_BYTES);
        let summary = Summary::survey(path, volumes, file_of, doubts, load)?;
        Ok(Self { dir: dir.to_owned(), reach, writer: summary.into(), index: index.into() })
    }

    /// Goes by what the directory holds now. Only the newest page is kept from before, as after damage.
    pub(crate) fn reopen(&self) -> Result<(), StoreError> {
        let (mut summary, anew) = (lock(&self.writer), Self::open(&self.dir, self.reach)?);
        let (mut index, found) = (lock(&self.index), mem::take(&mut *lock(&anew.index)));
        let newest = found.newest.into_iter().chain(index.newest.take());
        index.newest = newest.max_by_key(|it| it.page.last_epoch);
        index.covered = found.covered;
        mem::swap(&mut *summary, &mut lock(&anew.writer));
        Ok(())
    }

    /// Returns once the page is durable. Repeating a page writes nothing. A page that cannot be
    /// part of one history with a page already held is dropped, and that one is returned.
    pub fn record(&self, signed: &SignedPage) -> Result<Option<SignedPage>, StoreError> {
        Ok(self.record_all(std::slice::from_ref(signed))?.pop().map(|[kept, _]| kept))
    }

    /// The same for pages in order, with one sync for each volume. It returns each page that it kept
    /// beside the one that it dropped for it.
    pub fn record_all(&self, pages: &[SignedPage]) -> Result<Vec<[SignedPage; 2]>, StoreError> {
        let mut summary = lock(&self.writer);
        let (mut fresh, mut conflicts) = (Vec::<(Epoch, &SignedPage)>::new(), Vec::new());
        for signed @ SignedPage { page, .. } in pages {
            assert!(
                page.is_well_formed() && page.reach == self.reach,
                "the owner checks every page"
            );
            let is_rival = |it: &&SignedPage| {
                it.page.first_epoch == page.first_epoch
                    || it.page.first_epoch % Page::EPOCHS != page.first_epoch % Page::EPOCHS
            };
            // The newest stays in memory though the disk has lost it, and must then be written again.
            let newest = self.newest().filter(|it| it.page.first_epoch != page.first_epoch);
            let held = self.page(page.first_epoch);
            let earlier = fresh.iter().map(|(_, it)| *it);
            match held.iter().chain(newest.as_deref()).chain(earlier).find(is_rival) {
                Some(kept) if kept.page == *page => {}
                Some(kept) => conflicts.push([kept.clone(), signed.clone()]),
                None => fresh.push((page.first_epoch, signed)),
            }
        }
        for batch in fresh.chunk_by(|a, b| a.0 / VOLUME_EPOCHS == b.0 / VOLUME_EPOCHS) {
            let volume = batch[0].0 / VOLUME_EPOCHS;
            let path = files::path(&self.dir, volume, EXTENSION);
            summary.remove(volume);
            lines::append(&path, batch).map_err(at(&path))?;
            batch.iter().for_each(|&(_, signed)| lock(&self.index).add(signed.clone()));
            if lock(&self.index).is_full(volume) {
                summary.add(volume);
            }
        }
        Ok(conflicts)
    }

    /// The page that covers this epoch.
    pub fn page(&self, epoch: Epoch) -> Option<SignedPage> {
        // One that the disk has lost must be fetched and written again, even if it is the newest.
        let is_held = self.newest_unpaged(epoch..=epoch).is_none();
        match self.newest() {
            Some(newest) if is_held && newest.page.epochs().contains(&epoch) => {
                Some((*newest).clone())
            }
            _ => self.pages(epoch..=epoch).pop(),
        }
    }

    /// The pages that cover any epoch of the range, which the caller keeps short, in order.
    pub fn pages(&self, epochs: RangeInclusive<Epoch>) -> Vec<SignedPage> {
        let starts: Vec<Epoch> = {
            let index = lock(&self.index);
            let probes =
                epochs.clone().step_by(Page::EPOCHS as usize).chain(epochs.clone().next_back());
            let covered = probes.filter(|&epoch| index.covered.contains(epoch));
            let starts: BTreeSet<_> = covered.filter_map(|epoch| index.start_of(epoch)).collect();
            starts.into_iter().collect()
        };
        let volumes = starts.chunk_by(|a, b| a / VOLUME_EPOCHS == b / VOLUME_EPOCHS);
        volumes.flat_map(|starts| self.read(starts)).collect()
    }

    /// Reads pages of the index from one volume, and turns the damage that it finds into gaps.
    fn read(&self, starts: &[Epoch]) -> Vec<SignedPage> {
        let path = files::path(&self.dir, starts[0] / VOLUME_EPOCHS, EXTENSION);
        let pages = match read_volume(&path, self.reach, |start| starts.contains(&start)) {
            Ok(pages) => pages,
            Err(error) => {
                tracing::error!(path = %path.display(), %error, "cannot read the archive");
                return Vec::new();
            }
        };
        let mut index = lock(&self.index);
        for &start in starts {
            // One that was deleted meanwhile is no damage.
            if index.covered.contains(start) && !pages.iter().any(|it| it.page.first_epoch == start)
            {
                index.covered.remove_all(start..=start + (Page::EPOCHS - 1));
                index.damaged_pages += 1;
            }
        }
        pages
    }

    /// Sees to it that the next start reads each volume in which damage has been found.
    pub(crate) fn remember_damage(&self) {
        if self.damaged_pages() > 0 {
            lock(&self.writer).retain(|volume| lock(&self.index).is_full(volume));
        }
    }

    pub(crate) fn files(&self) -> Result<Vec<HistoryFile>, StoreError> {
        let file = |number| {
            let epochs = lock(&self.index).epochs_of(number)?;
            Some(HistoryFile { number, path: files::path(&self.dir, number, EXTENSION), epochs })
        };
        Ok(files::list(&self.dir, EXTENSION)?.into_iter().filter_map(file).collect())
    }

    pub(crate) fn delete(&self, file: &HistoryFile) -> Result<(), StoreError> {
        let mut summary = lock(&self.writer);
        lock(&self.index).covered.remove_all(file.epochs.clone());
        summary.remove(file.number);
        std::fs::remove_file(&file.path).map_err(at(&file.path))
    }

    pub fn newest(&self) -> Option<Arc<SignedPage>> {
        lock(&self.index).newest.clone()
    }

    /// The newest epoch of the range that no page covers.
    pub fn newest_unpaged(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        lock(&self.index).covered.greatest_absent(epochs)
    }

    /// Pages found damaged since the store was opened.
    pub fn damaged_pages(&self) -> u64 {
        lock(&self.index).damaged_pages
    }
}

/// The sound pages whose first epoch is wanted, in order. A file that is gone has none.
pub(super) fn read_volume(
    path: &Path,
    reach: ReachId,
    is_wanted: impl Fn(Epoch) -> bool,
) -> io::Result<Vec<SignedPage>> {
    let held = lines::read::<SignedPage>(path, is_wanted)?.into_iter();
    let sound = held.filter(|(start, it)| (it.page.reach, it.page.first_epoch) == (reach, *start));
    let mut pages: Vec<_> = sound.map(|(_, signed)| signed).collect();
    pages.sort_by_key(|signed| signed.page.first_epoch);
    pages.dedup_by_key(|signed| signed.page.first_epoch);
    Ok(pages)
}
