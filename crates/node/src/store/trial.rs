//! The record of an outage (A9) that a station makes while a release is tried on a copy of its data.
//!
//! `deploy/update/update` deletes that copy. So the station also saves each hour of the record beside its
//! identity, and the next start on its own data takes those hours over. That start may be the previous
//! release's, so a later release must write this journal and its values as that one reads them.
//!
//! The station's own data are then an older disk with a newer record. The copy of the mark shows that, and
//! says which of the entries may still be signed (C5).

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_archive::saved;
use basin_protocol::machine::Label;

use super::journal::{Damage, Journal};
use super::{Saved, Store};

/// The update script puts this file into the copy's directory of each reach's state.
const MARKER: &str = "on-trial";

pub struct TrialRecord(Journal);

impl TrialRecord {
    pub fn put(&mut self, label: &Label, value: &[u8]) {
        if label.0.starts_with(Label::RECORD_PREFIX) {
            self.0.put(label, value);
        }
    }

    pub fn erase(&mut self, label: &Label) {
        self.0.erase(label);
    }

    pub fn sync(&mut self) -> Result<()> {
        if self.0.changes().is_empty() {
            return Ok(());
        }
        self.0.commit().context("cannot save the trial's record beside the identity")
    }
}

fn paths(pin_path: &Path) -> [PathBuf; 2] {
    ["trial-0", "trial-1"].map(|it| pin_path.with_extension(it))
}

impl Store {
    /// For a station. On a trial's copy it keeps the record beside this pin too. Otherwise it takes
    /// over what a trial has left there.
    pub fn pin_trial_record(&mut self, pin_path: &Path, saved: &mut Saved) -> Result<()> {
        let mut left = TrialRecord(Journal::read(paths(pin_path), Damage::Keeps)?);
        if saved::exists(&self.dir.join(MARKER))? {
            self.trial = Some(left);
            return Ok(());
        }
        // A disk without a mark must go on looking empty.
        let has_its_mark = saved.contains_key(&Label(Label::MARK.into()));
        for (label, value) in left.0.values().clone() {
            left.erase(&label);
            if has_its_mark {
                self.put(&label, &value)?;
                saved.insert(label, value.into());
            }
        }
        self.sync()?;
        left.sync()
    }
}
