//! A reach's saved values that are not secret: its own [`Journal`], and the newest changes to that in a
//! [`SharedLog`] (D5). A station has only the journal.
//!
//! A commit goes to the reach's section of the log. Once the section has grown large, its changes are
//! **folded** into the journal together with a new tag, and that one commit voids the section.

use std::path::Path;

use anyhow::Result;
use basin_protocol::machine::Label;
use basin_reading::ReachId;
use rand_core::{OsRng, RngCore};

use super::journal::{Damage, Journal, Values};
use super::shared::{Section, SharedLog, Tag};
use crate::files;

pub const FILE_NAMES: [&str; 2] = ["state-0.log", "state-1.log"];
const TAG_LABEL: &str = "section-tag";
/// The shared log copies all sections whenever it changes files, and every reach waits for that.
pub const MAX_SECTION_BYTES: usize = 32 * 1024;
/// A value in a section begins with this. An empty one says that the journal's value is erased.
const PUT: u8 = 1;

pub struct State {
    /// Its uncommitted changes are what the section holds, or will at the next sync.
    journal: Journal,
    section: Option<Section>,
    /// Some change must be durable after the next [`State::sync`].
    needs_sync: bool,
    pub most_section_bytes: usize,
    /// So much will soon be erased again, and is not worth the sync of a fold.
    pub passing_bytes: usize,
}

impl State {
    pub fn open(dir: &Path, shared: Option<(&SharedLog, ReachId)>) -> Result<(Self, Values)> {
        let mut journal = Journal::read(FILE_NAMES.map(|name| dir.join(name)), Damage::Keeps)?;
        let (tag_label, mut values) = (Label(TAG_LABEL.into()), journal.values().clone());
        let tag = values.remove(&tag_label).and_then(|it| it.try_into().ok());
        let tag = tag.map_or_else(|| OsRng.next_u64(), Tag::from_le_bytes);
        let opened = shared.map(|(log, reach)| log.section(reach, tag)).transpose()?;
        let (section, changes) = opened.unzip();
        for (label, change) in changes.unwrap_or_default() {
            if let Some(value) = change.strip_prefix(&[PUT]) {
                journal.put(&label, value);
                values.insert(label, value.into());
            } else {
                journal.erase(&label);
                values.remove(&label);
            }
        }
        let mut state = Self {
            journal,
            section,
            needs_sync: false,
            most_section_bytes: MAX_SECTION_BYTES,
            passing_bytes: 0,
        };
        // Otherwise the journal is as it was last synced, and a start need write nothing.
        if !state.section.as_ref().is_some_and(|it| it.is_confirmed) {
            files::sync_parent(dir)?;
            state.journal.begin()?;
            state.section.is_some().then(|| state.fold()).transpose()?;
        }
        Ok((state, values))
    }

    pub fn put(&mut self, label: &Label, value: &[u8]) {
        self.journal.put(label, value);
        self.section.iter_mut().for_each(|it| it.put(label, [&[PUT], value].concat()));
        self.needs_sync = true;
    }

    pub fn erase(&mut self, label: &Label) {
        self.journal.erase(label);
        match &mut self.section {
            Some(section) if self.journal.values().contains_key(label) => {
                section.put(label, Vec::new())
            }
            Some(section) => section.erase(label),
            None => {}
        }
    }

    pub fn sync(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.needs_sync) {
            return Ok(());
        }
        let changes = self.journal.changes().iter();
        let sizes =
            changes.map(|(label, value)| label.0.len() + value.as_ref().map_or(0, Vec::len));
        let lasting_bytes = sizes.sum::<usize>().saturating_sub(self.passing_bytes);
        match &mut self.section {
            Some(section) if lasting_bytes <= self.most_section_bytes => section.commit(),
            _ => self.fold(),
        }
    }

    /// Afterwards the reach's directory holds everything by itself.
    pub fn fold(&mut self) -> Result<()> {
        let Some(section) = &mut self.section else { return Ok(self.journal.commit()?) };
        let tag = OsRng.next_u64();
        self.journal.put(&Label(TAG_LABEL.into()), tag.to_le_bytes());
        self.journal.commit()?;
        section.renew(tag);
        section.confirm();
        Ok(())
    }
}
