//! How far a relay has copied each witness's reports, which is what its receipts say.
//!
//! A copy is void once the witness has another edition of its reports, or the relay's disk may have come
//! back empty or been exchanged. The copying then begins again, in a new **round**, and work of an earlier round counts for nothing.

use std::collections::BTreeMap;
use std::sync::Mutex;

use basin_api::wire::Copied;
use basin_archive::{Archive, ReportFiles, StoreError, lock};

pub struct Copies {
    archive: Archive,
    /// By the witnesses' addresses.
    progress: Mutex<BTreeMap<String, Progress>>,
    /// That of the relay's own files, into which it has copied.
    own_edition: Mutex<Option<u64>>,
}

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub round: u64,
    pub copied: Copied,
    /// Somebody has asked for a receipt for another edition, so the witness is asked which it has.
    pub is_in_doubt: bool,
    edition: Option<u64>,
}

impl Progress {
    fn begin_a_round(&mut self) {
        *self = Self { round: self.round + 1, ..Self::default() };
    }
}

impl Copies {
    pub fn new(archive: Archive) -> Self {
        let own_edition = archive.report_files().map(ReportFiles::edition).into();
        Self { archive, progress: Mutex::default(), own_edition }
    }

    /// Forgets all copies if the relay's files are no longer those that took them. It reads the disk.
    pub fn check_the_disk(&self) -> Result<(), StoreError> {
        let edition = self.archive.report_files().map(ReportFiles::edition_on_the_disk);
        let (edition, mut known) = (edition.transpose()?, lock(&self.own_edition));
        if std::mem::replace(&mut *known, edition) != edition {
            self.forget_all();
        }
        Ok(())
    }

    fn with<T>(&self, witness: &str, work: impl FnOnce(&mut Progress) -> T) -> T {
        work(lock(&self.progress).entry(witness.into()).or_default())
    }

    pub fn of(&self, witness: &str) -> Progress {
        self.with(witness, |it| *it)
    }

    /// Notes the edition that the witness itself has named.
    pub fn note_edition(&self, witness: &str, edition: Option<u64>) -> Progress {
        self.with(witness, |it| {
            if it.edition != edition {
                it.begin_a_round();
            }
            (it.edition, it.is_in_doubt) = (edition, false);
            *it
        })
    }

    /// The caller has synced what it has copied in this round.
    pub fn advance(&self, witness: &str, round: u64, advance: impl FnOnce(&mut Copied)) {
        self.with(witness, |it| (it.round == round).then(|| advance(&mut it.copied)));
    }

    pub fn forget_all(&self) {
        lock(&self.progress).values_mut().for_each(Progress::begin_a_round);
    }

    /// A witness of an earlier release names no edition.
    pub fn for_a_receipt(&self, witness: &str, edition: Option<u64>) -> Copied {
        self.with(witness, |it| {
            let is_another = edition.is_some() && edition != it.edition;
            it.is_in_doubt |= is_another;
            if is_another { Copied::default() } else { it.copied }
        })
    }
}
