//! How an operator gives a running witness its word: that a clock which has jumped is right (T2), or that
//! it was not put back from a copy and knows the newest roster (C5, C7).
//!
//! The word is a file in a reach's data directory, which the reach removes as it acts on it.
//! So only somebody who may write there can give it, and nobody over the network.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use basin_archive::saved::{self, Saved};
use basin_protocol::Event;
use basin_protocol::restart::mark;
use basin_reading::ReachId;

use crate::store::MarkReader;
use crate::{Charters, WitnessConfig, files, keys};

/// A running witness looks so often, at turns that it has anyway.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// Beyond a period, in which every reach has a turn.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

const CLOCK: &str = "confirm-clock";
/// It holds the roster's number.
const ROSTER: &str = "vouch";

/// A reach's data directory.
pub(crate) struct Confirmations {
    dir: PathBuf,
    look_at: Instant,
}

impl Confirmations {
    /// Drops any word that was left from earlier, since that was about things as they were then.
    pub fn open(reach_dir: &Path) -> Self {
        let mut confirmations = Self { dir: reach_dir.into(), look_at: Instant::now() };
        confirmations.take();
        confirmations
    }

    pub fn take(&mut self) -> Vec<Event> {
        if Instant::now() < self.look_at {
            return Vec::new();
        }
        self.look_at = Instant::now() + LOOK_INTERVAL;
        let clock = take(&self.dir.join(CLOCK)).map(|_| Event::ClockConfirmed);
        let roster = take(&self.dir.join(ROSTER)).and_then(|it| it.parse().ok()).map(Event::Vouch);
        clock.into_iter().chain(roster).collect()
    }
}

fn take(word: &Path) -> Option<String> {
    match saved::read_text(word, str::parse) {
        Saved::Found(text) => fs::remove_file(word).is_ok().then_some(text),
        // It stays for the next look.
        Saved::Missing | Saved::Damaged(_) | Saved::Unreadable(_) => None,
    }
}

/// Tells a witness that runs on this machine that its clock is right.
pub fn confirm_clock(witness: &WitnessConfig) -> Result<()> {
    give(witness, CLOCK, rosters_given(witness)?.into_keys().map(|reach| (reach, "")))
}

/// Tells a witness that runs on this machine that it was not put back from a copy, in this reach or in
/// all of its own. Where it has lost its mark, it must also be told the number of the newest roster.
///
/// Returns the reaches in which it has taken the word, and those for which that number is lacking.
pub fn vouch(
    witness: &WitnessConfig,
    reach: Option<ReachId>,
    roster: Option<u64>,
) -> Result<[Vec<ReachId>; 2]> {
    let (name, mut given) = (&witness.name, rosters_given(witness)?);
    if let Some(reach) = reach {
        given.retain(|it, _| *it == reach);
        ensure!(!given.is_empty(), "{name} does not serve {reach}");
    }
    let (mut words, mut unmarked) = (BTreeMap::new(), Vec::new());
    let mut marks = MarkReader::default();
    for (reach, given) in given {
        let pin = keys::pin_path(&witness.identity, reach);
        let newest = given.max(keys::load_rosters(&pin)?.len() as u64);
        if let Some(roster) = roster {
            ensure!(
                newest == roster,
                "the newest roster of {reach} that {name} knows is {newest}, not {roster}. If it \
                 lacks some, put the authority's file of rosters beside its charter, and restart it"
            );
        }
        let copy = marks.read(reach, &pin)?;
        match roster.is_some() || copy.is_some_and(|it| mark::knows_its_rosters(&it)) {
            true => _ = words.insert(reach, newest.to_string()),
            false => unmarked.push(reach),
        }
    }
    give(witness, ROSTER, words.iter().map(|(reach, text)| (*reach, text.as_str())))?;
    Ok([words.into_keys().collect(), unmarked])
}

/// The witness's reaches, each with the number of the newest roster beside its charter.
fn rosters_given(witness: &WitnessConfig) -> Result<BTreeMap<ReachId, u64>> {
    let rosters = Charters::sound(&witness.charters)?;
    Ok(rosters.iter().map(|it| (it.charter().reach, it.newest().generation)).collect())
}

/// Waits until each of these reaches has heard the word.
fn give<'a>(
    witness: &WitnessConfig,
    name: &str,
    texts: impl Iterator<Item = (ReachId, &'a str)>,
) -> Result<()> {
    let write = |(reach, text): (ReachId, &str)| {
        let word = witness.data_dir.join(reach.to_string()).join(name);
        // The witness must be able to read it, whatever root's umask is.
        let open_up =
            |()| match fs::set_permissions(&word, Permissions::from_mode(files::PUBLIC_MODE)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                other => other,
            };
        files::replace(&word, text.as_bytes(), files::PUBLIC_MODE).and_then(open_up).with_context(
            || {
                format!(
                    "cannot write {}. Run this where {} runs, as its user or as root",
                    word.display(),
                    witness.name
                )
            },
        )?;
        Ok(word)
    };
    let charters = Charters::sound(&witness.charters)?;
    let period_ms = charters.iter().map(|it| it.schedule().period_ms).max().unwrap_or(0);
    let words: Vec<_> = texts.map(write).collect::<Result<_>>()?;
    let deadline = Instant::now() + Duration::from_millis(period_ms) + PATIENCE;
    while words.iter().any(|word| saved::exists(word).unwrap_or(true)) && Instant::now() < deadline
    {
        thread::sleep(PAUSE);
    }
    let unheard = words.iter().filter(|word| take(word).is_some()).count();
    ensure!(
        unheard == 0,
        "{} did not answer in {unheard} of its {} reaches: is it running?",
        witness.name,
        words.len()
    );
    Ok(())
}
