//! A witness's reports on their way to its files, which are synced only once in many epochs.
//!
//! Until then its journal holds them. They join whichever commit comes next, so they cost no sync, and are
//! durable no later than the witness's lock on their epoch and the reading (D3).
//!
//! They are in the form of the files' entries, whose checksums tell the author and the scale.

use std::collections::BTreeMap;

use basin_reading::{Epoch, SignedReport};

use super::files::{decode_entries, encode_entries};
use super::{RECENT_REPORT_EPOCHS, Recent};
use crate::{Archive, StoreError, lock};

/// The entries of epochs that are not in memory otherwise, and that the files may lack.
pub(super) type Waiting = BTreeMap<Epoch, Vec<u8>>;

/// While the files take nothing, each start would add to them.
const MOST_WAITING_EPOCHS: usize = 2 * RECENT_REPORT_EPOCHS as usize;

impl Archive {
    /// The unsynced reports that have come since the last call. The caller makes them durable.
    pub fn take_reports_to_journal(&self) -> Vec<(Epoch, Vec<u8>)> {
        if !self.has_spare_reports() {
            return Vec::new();
        }
        let take = |(&epoch, it): (&Epoch, &mut Recent)| {
            let first = std::mem::replace(&mut it.journaled, it.reports.len()).max(it.synced);
            let news = it.reports.get(first..).filter(|news| !news.is_empty())?;
            Some((epoch, encode_entries((epoch, it.scale), news)))
        };
        lock(&self.held_reports().recent).iter_mut().filter_map(take).collect()
    }

    /// Takes out the epochs whose reports the journal need hold no longer.
    pub fn remove_synced_reports<T>(&self, by_epoch: &mut BTreeMap<Epoch, T>) -> Vec<(Epoch, T)> {
        let recent = lock(&self.held_reports().recent);
        let waiting = lock(&self.held_reports().waiting);
        let is_needed = |epoch: &Epoch| {
            waiting.contains_key(epoch) || recent.get(epoch).is_some_and(Recent::is_unsynced)
        };
        by_epoch.extract_if(.., |epoch, _| !is_needed(epoch)).collect()
    }

    /// Takes what a journal held at its opening. It is served at once, and saved when the rosters are known.
    pub fn restore_reports(&self, journaled: impl IntoIterator<Item = (Epoch, Vec<u8>)>) {
        let mut restored = Waiting::new();
        for (epoch, entries) in journaled {
            restored.entry(epoch).or_default().extend(entries);
        }
        let mut recent = lock(&self.held_reports().recent);
        // The commit that took them may have failed.
        recent.values_mut().for_each(|it| it.journaled = 0);
        let mut waiting = lock(&self.held_reports().waiting);
        waiting.extend(restored);
        while waiting.len() > MOST_WAITING_EPOCHS {
            waiting.pop_first();
        }
    }

    /// After a pause, epochs leave the memory before their turn. If others still wait, the files take none.
    pub(super) fn keep_if_unsynced(&self, dropped: Vec<(Epoch, Recent)>) {
        let mut waiting = lock(&self.held_reports().waiting);
        if self.has_spare_reports() && waiting.is_empty() {
            for (epoch, it) in dropped.into_iter().filter(|(_, it)| it.is_unsynced()) {
                waiting.insert(epoch, encode_entries((epoch, it.scale), &it.reports));
            }
        }
    }

    pub(super) fn waiting_reports(&self, epoch: Epoch) -> Vec<SignedReport> {
        let entries = lock(&self.held_reports().waiting).get(&epoch).cloned();
        let decode =
            |entries: Vec<u8>| Some(decode_entries(epoch, &*self.roster_at(epoch)?, &entries));
        entries.and_then(decode).unwrap_or_default()
    }

    /// The key is published after all the rosters, which give the reports their places.
    pub(super) fn can_save_waiting_reports(&self) -> bool {
        !lock(&self.held_reports().waiting).is_empty() && self.keyed().is_some()
    }

    pub(super) fn save_waiting_reports(&self) -> Result<(), StoreError> {
        let Some(files) = self.report_files().filter(|_| self.can_save_waiting_reports()) else {
            return Ok(());
        };
        let waiting = lock(&self.held_reports().waiting).clone();
        for &epoch in waiting.keys() {
            self.record_reports(epoch, &self.waiting_reports(epoch))?;
            self.note_added_reports(epoch);
        }
        files.sync()?;
        lock(&self.held_reports().waiting).retain(|epoch, it| waiting.get(epoch) != Some(it));
        Ok(())
    }
}
