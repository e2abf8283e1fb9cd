//! A witness's newest spare reports, which its journal holds until their files are synced (D3).

use std::collections::BTreeMap;

use basin_archive::Archive;
use basin_protocol::machine::Label;
use basin_reading::Epoch;

use super::Saved;
use super::state::State;

/// Then come the epoch and the number of the part, since an epoch's reports may take several commits.
const PREFIX: &str = "reports-";

/// The length of each part that the journal holds, by its epoch and number.
#[derive(Default)]
pub struct JournaledReports(BTreeMap<Epoch, BTreeMap<u32, usize>>);

impl JournaledReports {
    /// Moves the reports from `saved`, which is what the store held, to the archive.
    pub fn restore(saved: &mut Saved, archive: &Archive) -> Self {
        let (mut own, mut restored) = (Self::default(), Vec::new());
        for (label, entries) in saved.extract_if(.., |label, _| label.0.starts_with(PREFIX)) {
            if let Some((epoch, part)) = parse(&label) {
                own.0.entry(epoch).or_default().insert(part, entries.len());
                restored.push((epoch, entries.to_vec()));
            }
        }
        archive.restore_reports(restored);
        own
    }

    /// Adds the archive's new reports to the next sync, and erases those that its files have synced.
    pub fn update(&mut self, state: &mut State, archive: &Archive) {
        for (epoch, entries) in archive.take_reports_to_journal() {
            let parts = self.0.entry(epoch).or_default();
            let part = parts.last_key_value().map_or(0, |(last, _)| last.wrapping_add(1));
            parts.insert(part, entries.len());
            state.put(&label(epoch, part), &entries);
        }
        for (epoch, parts) in archive.remove_synced_reports(&mut self.0) {
            parts.into_keys().for_each(|part| state.erase(&label(epoch, part)));
        }
        state.passing_bytes = self.0.values().flat_map(BTreeMap::values).sum();
    }
}

fn label(epoch: Epoch, part: u32) -> Label {
    Label(format!("{PREFIX}{epoch}-{part}"))
}

fn parse(Label(label): &Label) -> Option<(Epoch, u32)> {
    let (epoch, part) = label.strip_prefix(PREFIX)?.split_once('-')?;
    Some((epoch.parse().ok()?, part.parse().ok()?))
}
