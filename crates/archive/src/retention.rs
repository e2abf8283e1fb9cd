//! Limiting an archive's history. What is deleted becomes a gap like any other, so it is fetched when a
//! client asks for it, and is `unknown` until then.

use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use basin_reading::{Epoch, Page};

use crate::{Archive, StoreError, lock, now_ms};

/// The next page is checked and scored against those before it.
const LEAST_PAGED_EPOCHS: u64 = 4 * Page::EPOCHS;
/// What was fetched for a client stays for so long, so that its answer or its export can finish.
const FETCHED_STAYS: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Retention {
    /// These two are numbers of epochs, if there is a limit.
    kept: OnceLock<u64>,
    copied: OnceLock<u64>,
    /// The bytes a second at which old history is copied, and when the next may be asked for.
    pace: OnceLock<(NonZero<u64>, Mutex<Instant>)>,
}

/// One file of outcomes or pages.
pub(crate) struct HistoryFile {
    pub number: u64,
    pub path: PathBuf,
    /// All that it could hold.
    pub epochs: RangeInclusive<Epoch>,
}

impl Archive {
    /// It deletes nothing by itself. Only the first call counts.
    pub fn limit_history(&self, kept: Duration) {
        self.retention().kept.get_or_init(|| self.epochs_in(kept));
    }

    /// The owner fetches older history only when a client asks for it, but keeps all that it has. Only the
    /// first call counts.
    pub fn limit_copying(&self, copied: Duration) {
        self.retention().copied.get_or_init(|| self.epochs_in(copied));
    }

    /// For an owner that copies over HTTP. Only the first call counts.
    pub fn pace_copying(&self, bytes_per_s: NonZero<u64>) {
        self.retention().pace.get_or_init(|| (bytes_per_s, Instant::now().into()));
    }

    /// Books so many bytes of old history, and returns how long to wait before asking for them.
    pub fn book_copying(&self, bytes: u64) -> Duration {
        let Some((bytes_per_s, free_at)) = self.retention().pace.get() else {
            return Duration::ZERO;
        };
        let (mut free_at, now) = (lock(free_at), Instant::now());
        let wait = free_at.saturating_duration_since(now);
        *free_at = now + wait + Duration::from_millis(bytes * 1000 / *bytes_per_s);
        wait
    }

    fn epochs_in(&self, time: Duration) -> u64 {
        time.as_millis().div_ceil(self.schedule().period_ms.into()).try_into().unwrap_or(u64::MAX)
    }

    /// The owner need not hold epochs before this one.
    pub fn first_kept(&self) -> Epoch {
        self.first_within(&self.retention().kept).max(self.first_within(&self.retention().copied))
    }

    /// Age counts from the earliest of the clock, the newest page and the newest reading, so neither a wrong
    /// clock nor a long outage empties the archive.
    fn first_within(&self, limit: &OnceLock<u64>) -> Epoch {
        let Some(kept) = limit.get() else { return 0 };
        let now = self.schedule().epoch_at(now_ms());
        let paged = self.newest_page().map_or(now, |it| it.page.last_epoch);
        let signed = self.store().newest_signed().map_or(0, |(epoch, _)| epoch);
        now.min(paged).min(signed).saturating_sub(LEAST_PAGED_EPOCHS.max(*kept))
    }

    /// Whether the owner has some old epochs only if a client asks for them.
    pub fn fetches_on_request(&self) -> bool {
        self.retention().kept.get().is_some()
            || self.first_kept() > self.earliest_epoch().unwrap_or(Epoch::MAX)
            || self.status().copies_no_history
    }

    /// Whether it has room for an epoch that a client asks for. Nothing else bounds what clients can make
    /// it fetch from before its limit, and a node that cannot write stops.
    pub fn has_room_for(&self, epoch: Epoch) -> bool {
        const RESERVE_BYTES: u64 = 16 << 20;
        epoch >= self.first_kept()
            || self.disk().is_none_or(|it| it.free_bytes >= RESERVE_BYTES.min(it.size_bytes / 4))
    }

    /// The epochs of each file that is past the limit, by their beginnings.
    pub fn old_spans(&self) -> Result<Vec<RangeInclusive<Epoch>>, StoreError> {
        let before = self.first_within(&self.retention().kept);
        if before == 0 {
            return Ok(Vec::new());
        }
        let files = self.store().files()?.into_iter().chain(self.page_store().files()?);
        let mut spans = Vec::from_iter(files.filter(|it| it.is_old(before)).map(|it| it.epochs));
        spans.sort_by_key(|it| *it.start());
        Ok(spans)
    }

    /// The first of these epochs that has an outcome here, and no page.
    pub fn first_held_without_a_page(&self, mut epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        epochs.find(|&it| self.newest(it..=it).and(self.newest_unpaged(it..=it)).is_some())
    }

    /// Whether [`Archive::prune`] might delete anything.
    pub fn can_prune(&self) -> Result<bool, StoreError> {
        let before = self.first_within(&self.retention().kept);
        Ok(before > 0
            && !(self.spare_segments(before)?.next().is_none()
                && self.spare_volumes(before)?.next().is_none()))
    }

    /// Deletes the files that are past the limit, and that end before `held_before`, up to which the
    /// caller knows that others hold the history. Returns their number.
    pub fn prune(&self, held_before: Epoch) -> Result<usize, StoreError> {
        let (before, mut count) = (self.first_within(&self.retention().kept).min(held_before), 0);
        for file in self.spare_segments(before)? {
            self.store().delete(&file)?;
            count += 1;
        }
        for file in self.spare_volumes(before)? {
            self.page_store().delete(&file)?;
            count += 1;
        }
        Ok(count)
    }

    fn spare_segments(
        &self,
        before: Epoch,
    ) -> Result<impl Iterator<Item = HistoryFile>, StoreError> {
        let files = self.store().files()?.into_iter();
        Ok(files.filter(move |it| it.is_old(before) && !self.may_hold_the_only_copy(&it.epochs)))
    }

    /// A page stays for as long as any of its outcomes does.
    fn spare_volumes(
        &self,
        before: Epoch,
    ) -> Result<impl Iterator<Item = HistoryFile>, StoreError> {
        let files = self.page_store().files()?.into_iter();
        Ok(files.filter(move |it| it.is_old(before) && self.newest(it.epochs.clone()).is_none()))
    }

    /// A witness's history counts as whole without the epochs that a page left undecided (K8).
    fn may_hold_the_only_copy(&self, epochs: &RangeInclusive<Epoch>) -> bool {
        let pages = self.pages(epochs.clone());
        let is_decided = |epoch: &Epoch| {
            let page = pages.iter().find(|it| it.page.epochs().contains(epoch));
            page.is_some_and(|it| !it.page.undecided.contains(epoch))
        };
        epochs.clone().any(|epoch| !is_decided(&epoch) && self.newest(epoch..=epoch).is_some())
    }
}

impl HistoryFile {
    fn is_old(&self, before: Epoch) -> bool {
        *self.epochs.end() < before && !is_newly_written(&self.path)
    }
}

fn is_newly_written(path: &Path) -> bool {
    let written = path.metadata().and_then(|it| it.modified());
    written.is_ok_and(|it| it.elapsed().is_ok_and(|age| age < FETCHED_STAYS))
}
