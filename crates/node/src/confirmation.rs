//! How an operator tells a running witness that its clock is right, though it has jumped (T2).
//!
//! The word is an empty file in each reach's data directory, which the reach's thread removes as it acts
//! on it. So only somebody who may write there can give it, and nobody over the network.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};

use crate::{CharterFile, WitnessConfig, files};

/// A running reach looks about once a second at least.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct ClockConfirmation(PathBuf);

impl ClockConfirmation {
    /// Drops a word that was left from earlier, since that was about the clock as it was then.
    pub fn open(reach_dir: &Path) -> Self {
        let confirmation = Self(reach_dir.join("confirm-clock"));
        confirmation.take();
        confirmation
    }

    /// Whether the word was there.
    pub fn take(&self) -> bool {
        fs::remove_file(&self.0).is_ok()
    }
}

/// Tells a witness that runs on this machine that its clock is right, and waits until each of its
/// reaches has heard.
pub fn confirm_clock(witness: &WitnessConfig) -> Result<()> {
    let give = |charter: &PathBuf| {
        let reach = CharterFile::load_rosters(charter)?.charter().reach;
        let word = ClockConfirmation::open(&witness.data_dir.join(reach.to_string()));
        files::create(&word.0, b"", files::PUBLIC_MODE).with_context(|| {
            format!(
                "cannot write {}. Run this where {} runs, as its user or as root",
                word.0.display(),
                witness.name
            )
        })?;
        Ok(word)
    };
    let words: Vec<_> = witness.charters.iter().map(give).collect::<Result<_>>()?;
    let deadline = Instant::now() + PATIENCE;
    while words.iter().any(|word| word.0.exists()) && Instant::now() < deadline {
        thread::sleep(PAUSE);
    }
    let unheard = words.iter().filter(|word| word.take()).count();
    ensure!(
        unheard == 0,
        "{} did not answer in {unheard} of its {} reaches: is it running?",
        witness.name,
        words.len()
    );
    Ok(())
}
