//! The copies of a witness's mark and locks, in a [`SharedLog`] beside its identity (C5, D5).
//!
//! The reach's [`MarkFile`] holds a **ticket** in place of the mark: the number of the log, and the tag of the
//! reach's section. A witness that lacks either the file or the section has no mark. So no loss of files can
//! make an old mark pass for the newest.
//!
//! The mark says only that a lock is lost. Witnesses that lose the only locks on a level together would
//! all abstain there, until the authority recovers the reach. With the locks' copies they have forgotten nothing.
//!
//! A file that holds a mark itself is a new witness's, or of data formats up to 9, which kept the locks in a
//! second file. Both go into the log at the first sync.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use basin_archive::saved;
use basin_protocol::consensus::LOCK_PREFIX;
use basin_protocol::machine::Label;
use basin_protocol::statement::decode;
use basin_reading::ReachId;
use rand_core::{OsRng, RngCore};

use super::journal::{Journal, Values};
use super::shared::{self, Section, SharedLog, Tag};
use super::{MarkFile, Saved};
use crate::keys;

/// No mark of any format begins so.
const TICKET: [u8; 12] = [0xFF; 12];

pub struct Copies {
    section: Section,
    pin_path: PathBuf,
    has_a_mark: bool,
    locks: Values,
    /// These stay until the next lock of their line, since the outcomes that replaced them can be lost too.
    erased: BTreeSet<Label>,
    has_new_locks: bool,
}

impl Copies {
    /// Also returns the mark and the locks.
    pub fn open(
        log: &SharedLog,
        reach: ReachId,
        pin_path: &Path,
    ) -> Result<(Self, Option<Vec<u8>>, Saved)> {
        let held = MarkFile::read(&keys::mark_path(pin_path))?;
        let ticket = held.as_deref().and_then(decode_ticket);
        let tag = ticket.map_or_else(|| OsRng.next_u64(), |(_, tag)| tag);
        let (mut section, mut values) = log.section(reach, tag)?;
        if ticket != Some((section.number, tag)) {
            values = match (ticket, held) {
                (Some((number, _)), _) => {
                    let other = shared::read_beside(&identity_of(pin_path), number)?;
                    shared::within(other.values(), &shared::prefix(reach, tag))
                }
                (None, Some(mark)) => old_locks(pin_path)?.chain([(mark_label(), mark)]).collect(),
                (None, None) => Values::new(),
            };
            values.retain(|label, _| *label == mark_label() || line_of(label).is_some());
            section.renew(OsRng.next_u64());
            values.iter().for_each(|(label, value)| section.put(label, value.clone()));
        }
        let mark = values.remove(&mark_label());
        if mark.is_none() {
            // Without their mark the locks prove nothing.
            std::mem::take(&mut values).keys().for_each(|label| section.erase(label));
        }
        let copies = Self {
            section,
            pin_path: pin_path.into(),
            has_a_mark: mark.is_some(),
            erased: BTreeSet::new(),
            locks: values.clone(),
            has_new_locks: false,
        };
        Ok((copies, mark, values.into_iter().map(|(label, it)| (label, it.into())).collect()))
    }

    pub fn put(&mut self, label: &Label, value: &[u8]) {
        if label.0 == Label::MARK {
            self.section.put(label, value.into());
            self.has_a_mark = true;
        }
        self.put_if_a_lock(label, value);
    }

    pub fn put_if_a_lock(&mut self, label: &Label, value: &[u8]) {
        let Some(line) = line_of(label) else { return };
        self.erased.remove(label);
        for replaced in self.erased.extract_if(.., |it| line_of(it) == Some(line)) {
            self.section.erase(&replaced);
            self.locks.remove(&replaced);
        }
        if self.locks.insert(label.clone(), value.into()).as_deref() != Some(value) {
            self.section.put(label, value.into());
            self.has_new_locks = true;
        }
    }

    pub fn erase(&mut self, label: &Label) {
        if self.locks.contains_key(label) {
            self.erased.insert(label.clone());
        }
    }

    /// The originals are durable already. Unless it `must`, a mark that says nothing new waits for the next lock.
    pub fn sync(&mut self, must: bool) -> Result<()> {
        let needs_a_ticket = self.has_a_mark && !self.section.is_confirmed;
        if std::mem::take(&mut self.has_new_locks) || must || needs_a_ticket {
            self.section.commit()?;
        }
        if needs_a_ticket {
            let Section { number, tag, .. } = self.section;
            let mut file = MarkFile::at(&keys::mark_path(&self.pin_path));
            file.unwritten =
                Some([&TICKET[..], &number.to_le_bytes(), &tag.to_le_bytes()].concat());
            file.write();
            if let Some(why) = file.warning {
                bail!(why);
            }
            self.section.confirm();
            fs::remove_file(keys::locks_path(&self.pin_path)).ok();
        }
        Ok(())
    }
}

/// Reads the marks of a witness that may be running.
#[derive(Default)]
pub struct MarkReader(BTreeMap<u32, Journal>);

impl MarkReader {
    pub fn read(&mut self, reach: ReachId, pin_path: &Path) -> Result<Option<Vec<u8>>> {
        let held = MarkFile::read(&keys::mark_path(pin_path))?;
        let Some((number, tag)) = held.as_deref().and_then(decode_ticket) else { return Ok(held) };
        let log = match self.0.entry(number) {
            Entry::Occupied(log) => log.into_mut(),
            Entry::Vacant(place) => {
                place.insert(shared::read_beside(&identity_of(pin_path), number)?)
            }
        };
        Ok(shared::within(log.values(), &shared::prefix(reach, tag)).remove(&mark_label()))
    }
}

fn mark_label() -> Label {
    Label(Label::MARK.into())
}

/// But for its extension.
fn identity_of(pin_path: &Path) -> PathBuf {
    pin_path.with_extension("")
}

fn decode_ticket(bytes: &[u8]) -> Option<(u32, Tag)> {
    let (number, tag) = bytes.strip_prefix(&TICKET)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*number), Tag::from_le_bytes(tag.try_into().ok()?)))
}

/// The file is a length of four bytes, the locks by their labels, and a CRC-32. One that is damaged has none.
fn old_locks(pin_path: &Path) -> Result<impl Iterator<Item = (Label, Vec<u8>)>> {
    let read = |bytes: &[u8]| -> Option<BTreeMap<String, Vec<u8>>> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (locks, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        (crc32fast::hash(locks).to_le_bytes() == *rest.first_chunk()?)
            .then(|| decode(locks).ok())?
    };
    let locks =
        saved::read(&keys::locks_path(pin_path), |it| read(it).ok_or("its checksum is wrong"));
    Ok(locks.unless_damaged()?.into_iter().flatten().map(|(label, value)| (Label(label), value)))
}

/// Whether a lock is on the epochs or on the log. `None` for any other value.
fn line_of(Label(label): &Label) -> Option<&str> {
    label.strip_prefix(LOCK_PREFIX)?.split('-').next()
}
