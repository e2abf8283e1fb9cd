//! Reading history back from the disk, so that a server claims only what it still holds.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use basin_reading::{Epoch, Outcome, Page};

use crate::disk::HUNG_AFTER;
use crate::saved::{self, Saved};
use crate::store::files::summary_path;
use crate::{Archive, lock};

/// A reading of the whole history counts for so long after its end.
const READ_BACK_LASTS: Duration = Duration::from_secs(6 * 3600);
/// As many as a witness passes on.
const MOST_UNLISTED_READINGS: usize = 720;

/// The last reading of the whole history.
#[derive(Default, PartialEq)]
pub(crate) enum ReadingBack {
    #[default]
    Never,
    UnderWay {
        since: Instant,
    },
    Done {
        occasion: u64,
        at: Instant,
    },
}

impl Archive {
    /// Whether the whole history has lately been scrubbed for this occasion. If not, that begins.
    pub fn is_read_back(&self, occasion: u64) -> bool {
        let (mut state, archive) = (lock(self.reading_back()), self.clone());
        match *state {
            ReadingBack::UnderWay { .. } => return false,
            ReadingBack::Done { occasion: last, at }
                if last == occasion && at.elapsed() < READ_BACK_LASTS =>
            {
                return true;
            }
            _ => {}
        }
        let since = Instant::now();
        let read = move || {
            archive.scrub_all_in_turn();
            // If the archive was reopened meanwhile, these may have been other files.
            let mut state = lock(archive.reading_back());
            if *state == (ReadingBack::UnderWay { since }) {
                *state = ReadingBack::Done { occasion, at: Instant::now() };
            }
        };
        if thread::Builder::new().name("read-back".into()).spawn(read).is_ok() {
            *state = ReadingBack::UnderWay { since };
        }
        false
    }

    /// One reach at a time, so that the disk keeps up with the epochs. One that hangs loses its turn.
    fn scrub_all_in_turn(&self) {
        /// When the reach whose turn it is began its present segment.
        static TURN: Mutex<Option<Instant>> = Mutex::new(None);
        let (mut own, mut last) = (None, Some(Epoch::MAX));
        while let Some(newest) = last.and_then(|last| self.newest(0..=last)) {
            let mut turn = lock(&TURN);
            if *turn == own || turn.is_none_or(|it| it.elapsed() > HUNG_AFTER) {
                own = Some(*turn.insert(Instant::now()));
                drop(turn);
                last = self.scrub(newest);
            } else {
                drop(turn);
                thread::sleep(HUNG_AFTER / 10);
            }
        }
        lock(&TURN).take_if(|it| Some(*it) == own);
    }

    /// Reads one more segment, on a walk from the newest outcome back to the first, which then starts again.
    /// Its place is saved, or a server that is restarted often would never reach its oldest files. A crowded
    /// server saves it one time in 16.
    pub fn scrub_further(&self) -> Option<()> {
        let first_epoch = self.keyed()?.first_epoch;
        let newest = self.newest(first_epoch..=Epoch::MAX)?;
        let known = *lock(self.scrub_place());
        let place = known.or_else(|| match saved::read_text(&self.scrub_path(), str::parse) {
            Saved::Found(place) => Some(place),
            // Any place will do.
            Saved::Missing | Saved::Damaged(_) | Saved::Unreadable(_) => None,
        });
        let next =
            self.scrub(place.filter(|it| (first_epoch..=newest).contains(it)).unwrap_or(newest));
        let (next, minute) = (next.unwrap_or(Epoch::MAX), crate::now_ms() / 60_000);
        *lock(self.scrub_place()) = Some(next);
        if self.is_crowded() && !(minute + u64::from(self.reach().0)).is_multiple_of(16) {
            return Some(());
        }
        fs::write(self.scrub_path(), next.to_string()).ok()
    }

    fn scrub_path(&self) -> PathBuf {
        summary_path(self.dir(), "scrub-place")
    }

    /// Turns the damage in the segment around this epoch into gaps. Returns the last epoch before that segment.
    fn scrub(&self, epoch: Epoch) -> Option<Epoch> {
        let next = self.store().scrub(epoch);
        // Reading the same epochs' pages finds their damage too, and any `missed` that they disprove.
        for signed in self.pages(next.unwrap_or(0)..=epoch) {
            self.note_unlisted_readings(&signed.page);
            if let Err(error) = self.withdraw_misses(&signed.page) {
                tracing::warn!(%error, "cannot withdraw a false `missed`");
            }
        }
        self.store().remember_damage();
        self.page_store().remember_damage();
        next
    }

    /// The readings that scrubbing has found, and that their pages call undecided or missed. They may have come
    /// with a backup. Nobody else counts them as lacking, so the owner must pass them on (K8).
    pub fn unlisted_readings(&self) -> Vec<Epoch> {
        lock(self.unlisted()).iter().copied().collect()
    }

    fn note_unlisted_readings(&self, page: &Page) {
        if page.undecided.is_empty() && page.missed.is_empty() {
            return;
        }
        for (epoch, outcome) in page.epochs().zip(self.outcomes(page.epochs())) {
            if outcome.and_then(Outcome::level_mm).is_some() && !page.has_reading(epoch) {
                let mut unlisted = lock(self.unlisted());
                if unlisted.insert(epoch) && unlisted.len() > MOST_UNLISTED_READINGS {
                    unlisted.pop_first();
                }
            }
        }
    }

    /// Whether it lacks an outcome from before its newest page. Without a page, the last two pages' time is left out.
    pub fn lacks_old_history(&self) -> bool {
        let unpaged = || self.newest(0..=Epoch::MAX)?.checked_sub(2 * Page::EPOCHS);
        let last = self.newest_page().map_or_else(unpaged, |it| it.page.first_epoch.checked_sub(1));
        let epochs = self.earliest_epoch().zip(last).map(|(first, last)| first..=last);
        epochs.is_some_and(|it| !it.is_empty() && self.newest_owed(it).is_some())
    }

    /// Whether it can now read the pages of these epochs from its disk, and every outcome that they decide.
    /// The caller keeps the range short.
    pub fn can_read_all(&self, epochs: RangeInclusive<Epoch>) -> bool {
        let Some(first_epoch) = self.earliest_epoch() else { return false };
        let mut next = first_epoch.max(*epochs.start());
        for page in self.pages(next..=*epochs.end()).into_iter().map(|it| it.page) {
            let mut outcomes = page.epochs().zip(self.outcomes(page.epochs()));
            let is_whole = outcomes.all(|(epoch, outcome)| match outcome {
                Some(outcome) => outcome.level_mm().is_some() || !page.has_reading(epoch),
                None => page.undecided.contains(&epoch),
            });
            if next < page.first_epoch || !is_whole {
                return false;
            }
            next = page.last_epoch.saturating_add(1);
        }
        next > *epochs.end()
    }
}
