//! A witness's history: all that the reach's key has signed, and the proof of that key.
//!
//! So every record proves itself, and one witness's backup serves for any other. A missed epoch is
//! restored from its page. What the witness has voted is no part of it: a restored witness has forgotten
//! that, and abstains like any that has lost its disk (C5).

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, bail, ensure};
use basin_api::client::Client;
use basin_api::wire::text::Text;
use basin_archive::snapshot::{outcomes_on_disk, pages_on_disk};
use basin_archive::{Archive, may_lack_rosters_on_disk};
use basin_node::keys::{load_first_epoch, load_pin, pin_path, save_pin};
use basin_node::{CharterFile, Charters, Home, WitnessConfig};
use basin_protocol::consensus::Settled;
use basin_protocol::log;
use basin_protocol::roster::Rosters;
use basin_protocol::statement::{decode, encode};
use basin_reading::{Epoch, GroupKey, Outcome, ReachId, Reading, SignedReading};
use rayon::prelude::*;

use super::coverage::Coverage;
use super::file::{Priorities, Reach, Reader, Record, Writer};
use crate::shared::show;
use crate::shared::source::newest_page;
use crate::shared::system::{block_on, note, now_ms, run_program, say};
use crate::upkeep::Programs;

/// So many of the newest epochs may still lack an outcome.
const OPEN_EPOCHS: u64 = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

pub fn make(config: &Path, output: &Path) -> Result<()> {
    let (config, mut charters) = (WitnessConfig::load(config)?, Charters::default());
    let (home, mut writer, mut tallies) = (config.home(), Writer::create(output)?, Vec::new());
    let mut lost = Vec::new();
    let check = |_: &Path, rosters| home.check_charter(&rosters).map(|()| rosters);
    for mut rosters in charters.open_new(&config.charters, check) {
        let (id, charter) = (rosters.charter().reach, rosters.charter().scope);
        let pin = pin_path(home.identity, id);
        let (key, dir) = (load_pin(&pin)?, home.archive_dir(id));
        home.add_saved_rosters(&mut rosters)?;
        let newest = rosters.newest();
        // It owes the history of an open reach that has ever seated it.
        let counted = rosters.since(if newest.is_open() { 0 } else { newest.generation });
        let is_a_stranger =
            counted.iter().flat_map(|it| it.members()).all(|it| it.name != home.name);
        if is_a_stranger && !(dir.exists() && has_an_outcome(&dir, id)?) {
            let state = if newest.is_open() { "runs" } else { "closed" };
            note(format_args!("{id}: {state} without this witness, which has none of its history"));
            continue;
        }
        let Some(key) = key.filter(|_| dir.exists()) else {
            if key.is_some() {
                lost.push(format!("{id} has a key, but there is no {}", dir.display()));
            } else if dir.exists() && has_an_outcome(&dir, id)? {
                lost.push(format!("{id} has a history, but there is no {}", pin.display()));
            } else {
                note(format_args!("{id}: no history yet"));
            }
            continue;
        };
        let reach = Reach { id, schedule: rosters.schedule(), charter, key: key.to_bytes() };
        let (first_epoch, now) = (load_first_epoch(&pin), reach.schedule.epoch_at(now_ms()));
        // It is read first, since the backup must reach the newest page that it names.
        let proof = home.proof_of_key(id)?.map(Record::ProofOfKey);
        let mut tally = copy(reach, first_epoch, amendments_of(&rosters), &dir, &mut writer)?;
        for record in later_news_of_rosters(home, &mut rosters)? {
            writer.add(&record)?;
        }
        if let Some(proof) = proof {
            tally.count(&proof);
            writer.add(&proof)?;
        }
        if tally.coverage.ends_long_before(now) {
            match newest_paged_epoch(&rosters, &key)? {
                Some(epoch) => tally.coverage.compare_with(epoch.min(now)),
                None => note(format_args!(
                    "warning: {id}: the history ends early, and no witness shows whether there is more"
                )),
            }
        }
        tallies.push(tally);
    }
    charters.require_one()?;
    let faults =
        Vec::from_iter(charters.faults.into_iter().map(|(_, why)| why).chain(lost)).join("\n");
    ensure!(!tallies.is_empty(), "{} has no history to back up. {faults}", home.name);
    if let Some(priorities) = Priorities::of(&config) {
        writer.add(&Record::Priorities(priorities))?;
    }
    writer.finish()?;
    tallies.iter().for_each(note);
    ensure!(faults.is_empty(), "{} is written, but lacks a reach: {faults}", output.display());
    require_whole(tallies).with_context(|| format!("{} is written", output.display()))?;
    say(format_args!("Wrote {}. It holds no secret.", output.display()))
}

fn amendments_of(rosters: &Rosters) -> Vec<Vec<u8>> {
    rosters.since(1).iter().filter_map(|it| it.amendment.as_ref().map(encode)).collect()
}

/// A running witness may take a roster, and readings under it, while the older readings are copied.
fn later_news_of_rosters(home: Home, rosters: &mut Rosters) -> Result<Vec<Record>> {
    let (id, written) = (rosters.charter().reach, rosters.newest().generation);
    // The signs of a lack are read first, since the rosters only grow.
    let is_in_doubt = may_lack_rosters_on_disk(&home.archive_dir(id))?;
    let seen = home.generation_seen(rosters)?;
    home.add_saved_rosters(rosters)?;
    let (newest, mut records) = (rosters.newest(), Vec::new());
    if newest.generation > written {
        records.push(Record::Rosters(amendments_of(rosters)));
    }
    if newest.is_open() && (is_in_doubt || seen > newest.generation) {
        note(format_args!("warning: {id}: it lacks rosters, so a restore needs another witness"));
        records.push(Record::LacksRosters);
    }
    Ok(records)
}

/// A witness makes its files ahead of time, even before the founding. One that cannot be read may hold anything.
fn has_an_outcome(dir: &Path, reach: ReachId) -> Result<bool> {
    Ok(outcomes_on_disk(dir, reach)?.any(|file| !file.is_ok_and(|it| it.is_empty())))
}

/// A history that ends early may be all that there is, so only the other witnesses can show a lack.
fn newest_paged_epoch(rosters: &Rosters, key: &GroupKey) -> Result<Option<Epoch>> {
    let servers = Vec::from_iter(rosters.newest().witnesses.iter().map(|it| it.http.as_str()));
    block_on(async {
        let client = Client::new(REQUEST_TIMEOUT);
        Ok(newest_page(&client, rosters.charter().reach, key, &servers)
            .await
            .map(|it| it.last_epoch))
    })
}

fn require_whole(tallies: Vec<Tally>) -> Result<()> {
    let lack = |it: Tally| Some(format!("of {}, {}", it.reach.id, it.coverage.lack()?));
    let lacks = Vec::from_iter(tallies.into_iter().filter_map(lack)).join("; ");
    ensure!(
        lacks.is_empty(),
        "the backup is NOT WHOLE: {lacks}. Keep the older backups, and back up another witness"
    );
    Ok(())
}

fn copy(
    reach: Reach,
    first_epoch: Option<Epoch>,
    amendments: Vec<Vec<u8>>,
    dir: &Path,
    writer: &mut Writer,
) -> Result<Tally> {
    let mut tally = Tally::new(reach);
    let signed = |(epoch, outcome)| match outcome {
        Outcome::Signed { level_mm, signature } => Some((epoch, level_mm, signature)),
        Outcome::Missed => None,
    };
    let mut add = |record| {
        tally.count(&record);
        writer.add(&record)
    };
    add(Record::Reach(reach))?;
    if !amendments.is_empty() {
        add(Record::Rosters(amendments))?;
    }
    // Pages first, so that the readings under each are on the disk by the time that they are read.
    let (mut has_a_page, mut first_lacking, mut newest) = (false, first_epoch, None);
    for pages in pages_on_disk(dir, reach.id)? {
        let pages = pages?;
        has_a_page |= !pages.is_empty();
        add(Record::Pages(pages))?;
    }
    for outcomes in outcomes_on_disk(dir, reach.id)? {
        let outcomes = outcomes?;
        for (epoch, _) in &outcomes {
            first_lacking = first_lacking.map(|it| it + u64::from(it == *epoch));
            newest = Some(*epoch);
        }
        add(Record::Readings(outcomes.into_iter().filter_map(signed).collect()))?;
    }
    let newest = newest.unwrap_or_else(|| reach.schedule.epoch_at(now_ms()));
    if !has_a_page && first_lacking.is_some_and(|it| it.saturating_add(OPEN_EPOCHS) > newest) {
        add(Record::FromTheStart)?;
    }
    Ok(tally)
}

pub fn check(reader: Reader, first: Reach, keys: Option<&Path>) -> Result<()> {
    let compare_keys = |reach: &Reach, key: &GroupKey| {
        match keys.map(|dir| dir.join(format!("{}.pem", reach.id))) {
            None => note(format_args!("{}: under the key {}", reach.id, key.to_text())),
            Some(path) => {
                let pinned =
                    load_pin(&path)?.with_context(|| format!("there is no {}", path.display()))?;
                ensure!(pinned == *key, "it is under another key than {}", path.display());
            }
        }
        Ok(None)
    };
    let tallies = read(reader, first, compare_keys, |_, _| Ok(()))?;
    let mut absent = keys.map(reaches_known_in).transpose()?.unwrap_or_default();
    absent.retain(|id| tallies.iter().all(|it| it.reach.id != *id));
    let in_doubt = tallies.iter().filter(|it| it.lacks_rosters).map(|it| it.reach.id.to_string());
    let in_doubt = Vec::from_iter(in_doubt).join(", ");
    require_whole(tallies)?;
    ensure!(
        in_doubt.is_empty(),
        "the backup is NOT WHOLE: it lacks rosters of {in_doubt}, so a witness that is restored from it \
         serves no level until another answers. Keep the older backups, and back up another witness"
    );
    if absent.is_empty() {
        return say("The backup is sound, and every signature is genuine.");
    }
    // That is no fault in a basin whose reaches have several groups of witnesses.
    let absent = Vec::from_iter(absent.iter().map(ReachId::to_string)).join(", ");
    say(format_args!(
        "The backup has NO HISTORY OF {absent}: keep the backups that do. Its other reaches are whole and genuine."
    ))
}

/// By their keys and by their charters, since a restored desk may lack a key.
fn reaches_known_in(dir: &Path) -> Result<BTreeSet<ReachId>> {
    let charters = CharterFile::find_in(dir)?;
    let reach_of = |path: &PathBuf| Ok(CharterFile::read(path)?.reach);
    let mut reaches = charters.iter().map(reach_of).collect::<Result<BTreeSet<_>>>()?;
    for entry in fs::read_dir(dir).with_context(|| format!("cannot list {}", dir.display()))? {
        let name = entry?.file_name();
        reaches
            .extend(name.to_str().and_then(|it| it.strip_suffix(".pem")?.parse::<ReachId>().ok()));
    }
    Ok(reaches)
}

/// It only adds to the archives, so it loses nothing that is newer, and may be run again.
pub fn restore(reader: Reader, first: Reach, config_file: &Path) -> Result<()> {
    block_on(Programs::of(config_file).check_is_this_one())?;
    let config = WitnessConfig::load(config_file)?;
    let (home, mut charters, mut restored) = (config.home(), Charters::default(), Vec::new());
    let served = charters.open_new(&config.charters, |_, rosters| Ok(rosters));
    charters.require_one()?;
    ensure!(
        home.identity.exists(),
        "put the witness's identity at {} first",
        home.identity.display()
    );
    let _lock = home
        .lock()
        .with_context(|| format!("{} must be stopped, and its files usable", home.name))?;
    let open = |reach: &Reach, key: &GroupKey| {
        let archive = open_archive(home, &served, reach, key)?;
        restored.extend(archive.as_ref().map(Archive::reach));
        Ok(archive)
    };
    let outcome = read(reader, first, open, |id, proof| home.restore_proof_of_key(id, proof));
    // Root may have made these files, and the witness must be able to write them.
    let mut chown = Command::new("chown");
    chown.args(["-R", "--reference"]).args([home.identity, &home.data_dir.canonicalize()?]);
    let pins = served.iter().map(|it| pin_path(home.identity, it.charter().reach));
    let beside = pins.flat_map(|pin| [pin.with_extension("charter"), pin]);
    run_program(chown.args(beside.filter(|it| it.exists())))?;
    let tallies =
        outcome.context("the restore is not complete, though all that it has added is genuine")?;
    tallies
        .iter()
        .flat_map(|it| &it.priorities)
        .try_for_each(|it| it.restore(&config, config_file))?;
    let faults = Vec::from_iter(charters.faults.into_iter().map(|(_, why)| why)).join("\n");
    ensure!(
        faults.is_empty() || restored.len() == tallies.len(),
        "the restore is not complete. Mend the charter, and restore again: {faults}"
    );
    ensure!(!restored.is_empty(), "{} serves none of the backup's reaches", home.name);
    if let Err(lack) = require_whole(tallies) {
        note(format_args!("warning: {lack}"));
    }
    say(format_args!("Restored. Start {}: it fetches what is newer from the others.", home.name))
}

fn open_archive(
    home: Home,
    served: &[Rosters],
    reach: &Reach,
    key: &GroupKey,
) -> Result<Option<Archive>> {
    let Some(rosters) = served.iter().find(|it| it.charter().reach == reach.id) else {
        note(format_args!(
            "{}: not restored, since {} has no usable charter of it",
            reach.id, home.name
        ));
        return Ok(None);
    };
    let is_its_own =
        (rosters.charter().scope, rosters.schedule()) == (reach.charter, reach.schedule);
    ensure!(is_its_own, "it is of another charter than {}'s", home.name);
    home.check_charter(rosters)?;
    // Without a pinned key the witness would take itself for a founder that has never voted.
    save_pin(&pin_path(home.identity, reach.id), key)?;
    home.open_archive(rosters).map(Some)
}

/// Verifies each record, and then adds it to the archive that `open` gives for its reach, if any.
///
/// What shows the rosters that the readings need comes last, and `keep_proof` saves it. So the archive is in
/// doubt until then, however the restore ends.
fn read(
    mut reader: Reader,
    first: Reach,
    mut open: impl FnMut(&Reach, &GroupKey) -> Result<Option<Archive>>,
    keep_proof: impl Fn(ReachId, &[u8]) -> Result<()>,
) -> Result<Vec<Tally>> {
    let (mut next, mut tallies) = (Some(first), Vec::new());
    while let Some(reach) = next {
        let mut tally = Tally::new(reach);
        let mut read_reach = || {
            let key = GroupKey::from_bytes(&reach.key)?;
            let archive = open(&reach, &key)?;
            let was_in_doubt =
                archive.as_ref().map(Archive::has_an_unproved_restore).transpose()?;
            archive.iter().try_for_each(|it| it.set_unproved_restore(true))?;
            let next = loop {
                let record = match reader.next()? {
                    None => break None,
                    Some(Record::Reach(next)) => break Some(next),
                    Some(record) => record,
                };
                reach.verify(&key, &record)?;
                archive.iter().try_for_each(|archive| add_to(archive, &record))?;
                tally.count(&record);
            };
            if let Some(archive) = archive {
                tally.proof_of_key.iter().try_for_each(|it| keep_proof(reach.id, it))?;
                // An older backup says nothing of the newer readings that a failed restore has left.
                let is_older = tally.span.map(|it| it.1) < archive.latest().map(|it| it.epoch);
                if !(tally.lacks_rosters || was_in_doubt == Some(true) && is_older) {
                    archive.set_unproved_restore(false)?;
                }
            }
            anyhow::Ok(next)
        };
        next = read_reach().with_context(|| format!("in the history of {}", reach.id))?;
        note(&tally);
        tallies.push(tally);
    }
    Ok(tallies)
}

impl Reach {
    fn verify(&self, key: &GroupKey, record: &Record) -> Result<()> {
        let forged = match record {
            Record::Pages(pages) => {
                let forged = pages
                    .par_iter()
                    .find_first(|it| it.page.reach != self.id || it.verify(key).is_err());
                forged.map(|it| it.page.first_epoch)
            }
            Record::Readings(readings) => {
                let signed = |&(epoch, level_mm, signature)| SignedReading {
                    reading: Reading::new(self.id, self.schedule, epoch, level_mm),
                    signature,
                };
                let readings = Vec::from_iter(readings.iter().map(signed));
                let share = readings.len().div_ceil(rayon::current_num_threads()).max(1);
                let forged = readings.par_chunks(share).find_map_first(|it| key.first_forged(it));
                forged.map(|it| it.reading.epoch)
            }
            Record::FromTheStart
            | Record::ProofOfKey(_)
            | Record::Rosters(_)
            | Record::Priorities(_)
            | Record::LacksRosters => None,
            Record::Authority(_) | Record::Reach(_) => bail!("a record is out of place"),
        };
        forged.map_or(Ok(()), |epoch| bail!("a signature is false, at epoch {epoch}"))
    }
}

fn add_to(archive: &Archive, record: &Record) -> Result<()> {
    let mut outcomes = Vec::new();
    match record {
        Record::Pages(pages) => {
            archive.record_pages(pages)?;
            outcomes.extend(
                pages.iter().flat_map(|it| &it.page.missed).map(|it| (*it, Outcome::Missed)),
            );
        }
        Record::Readings(readings) => {
            let outcome =
                |&(epoch, level_mm, signature)| (epoch, Outcome::Signed { level_mm, signature });
            outcomes.extend(readings.iter().map(outcome));
        }
        Record::Rosters(amendments) => archive.restore_rosters(amendments)?,
        Record::Authority(_)
        | Record::Reach(_)
        | Record::FromTheStart
        | Record::ProofOfKey(_)
        | Record::Priorities(_)
        | Record::LacksRosters => {}
    }
    for conflict in archive.record(&outcomes)? {
        note(format_args!(
            "warning: {}: epoch {} had another outcome here",
            archive.reach(),
            conflict.epoch
        ));
    }
    Ok(())
}

/// How much of a reach's history a backup holds.
struct Tally {
    reach: Reach,
    readings: u64,
    missed: u64,
    pages: u64,
    span: Option<(Epoch, Epoch)>,
    coverage: Coverage,
    proof_of_key: Option<Vec<u8>>,
    lacks_rosters: bool,
    priorities: Option<Priorities>,
}

impl Tally {
    fn new(reach: Reach) -> Self {
        Self {
            reach,
            readings: 0,
            missed: 0,
            pages: 0,
            span: None,
            coverage: Coverage::default(),
            proof_of_key: None,
            lacks_rosters: false,
            priorities: None,
        }
    }

    fn count(&mut self, record: &Record) {
        let mut widen = |epoch: Epoch| {
            let (first, last) = self.span.unwrap_or((epoch, epoch));
            self.span = Some((first.min(epoch), last.max(epoch)));
        };
        match record {
            Record::Pages(pages) => {
                pages
                    .iter()
                    .flat_map(|it| [it.page.first_epoch, it.page.last_epoch])
                    .for_each(widen);
                self.missed += pages.iter().map(|it| it.page.missed.len() as u64).sum::<u64>();
                pages.iter().for_each(|it| self.coverage.add_page(&it.page));
                self.pages += pages.len() as u64;
            }
            Record::Readings(readings) => {
                let Reach { id, schedule, .. } = self.reach;
                for &(epoch, level_mm, _) in readings {
                    widen(epoch);
                    self.coverage.add_reading(Reading::new(id, schedule, epoch, level_mm));
                }
                self.readings += readings.len() as u64;
            }
            Record::ProofOfKey(proof) => {
                let head = decode::<Settled<log::Record>>(proof).ok();
                self.coverage
                    .expect_pages_before(head.and_then(|it| it.value.state.first_unpaged()));
                self.proof_of_key = Some(proof.clone());
            }
            Record::Priorities(it) => self.priorities = Some(it.clone()),
            Record::LacksRosters => self.lacks_rosters = true,
            Record::FromTheStart => self.coverage.trust_its_start(),
            Record::Authority(_) | Record::Reach(_) | Record::Rosters(_) => {}
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reach: Reach { id, schedule, .. }, readings, missed, pages, span, .. } = self;
        write!(f, "{id}: {readings} readings, {missed} missed epochs and {pages} pages")?;
        let Some((first, last)) = *span else { return Ok(()) };
        let [from, to] = [first, last].map(|epoch| show::time(schedule.tick_ms(epoch)));
        write!(f, ", from {from} to {to}")?;
        match (last - first).saturating_add(1).saturating_sub(readings + missed) {
            0 => Ok(()),
            gaps => write!(f, ", with no outcome for {gaps} epochs between"),
        }
    }
}

#[cfg(test)]
mod tests;
