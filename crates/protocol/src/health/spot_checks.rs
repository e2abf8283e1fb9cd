//! Which station a witness next asks for a share that it does not need, and who has failed to give one (S7).

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

/// A station that leaves so many in a row unanswered gives no shares. A stalled radio misses one or two.
const MISSES: u8 = 3;
/// The time from one check to the next, while no station is in doubt. That is an hour for 30 stations.
const ROUTINE_EPOCHS: u64 = 24;
/// One that gives no shares is asked again after so long.
const RETRY_EPOCHS: u64 = 60;

#[derive(Default)]
pub struct SpotChecks {
    records: BTreeMap<NodeKey, Record>,
    /// When the last routine check was planned.
    last_epoch: Epoch,
}

#[derive(Clone, Copy, Default)]
struct Record {
    checked: Epoch,
    misses: u8,
    /// It may be running another release, and has given no share since.
    has_restarted: bool,
}

impl SpotChecks {
    pub fn on_restart(&mut self, station: NodeKey) {
        self.records.entry(station).or_default().has_restarted = true;
    }

    pub fn on_result(&mut self, epoch: Epoch, station: NodeKey, has_signed: bool) {
        let record = self.records.entry(station).or_default();
        let misses = if has_signed { 0 } else { record.misses.saturating_add(1) };
        *record = Record { checked: epoch, misses, has_restarted: false };
    }

    pub(super) fn gives_no_shares(&self, station: &NodeKey) -> bool {
        self.records.get(station).is_some_and(|it| it.misses >= MISSES)
    }

    pub(super) fn retain(&mut self, is_known: impl Fn(&NodeKey) -> bool) {
        self.records.retain(|station, _| is_known(station));
    }

    /// Of the stations that are `reporting`, the one that has waited longest among those that are due.
    /// It is then passed over for the others, so that no liar can keep the checks to itself.
    pub(super) fn next(&mut self, epoch: Epoch, reporting: Vec<NodeKey>) -> Option<NodeKey> {
        let is_routine = self.last_epoch + ROUTINE_EPOCHS <= epoch;
        let is_in_doubt = |it: &Record| match it.misses {
            _ if it.has_restarted => true,
            0 => false,
            1..MISSES => true,
            _ => it.checked + RETRY_EPOCHS <= epoch,
        };
        let record_of = |station: &NodeKey| self.records.get(station).copied().unwrap_or_default();
        let due = reporting.into_iter().filter(|it| is_routine || is_in_doubt(&record_of(it)));
        let station = due.min_by_key(|it| record_of(it).checked)?;
        if is_routine {
            self.last_epoch = epoch;
        }
        self.records.entry(station).or_default().checked = epoch;
        Some(station)
    }
}
