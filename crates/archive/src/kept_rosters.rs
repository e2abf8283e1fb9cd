//! The rosters that lie beside the history, since a reading does not say which datum it is on.
//!
//! ```text
//! rosters = the amendments (postcard), and a CRC-32
//! ```
//!
//! A reach without amendments has the file too. So if it is lost, a server knows that it may lack a change of
//! datum. It then serves no reading until it has heard from its peers, who would have given it the rosters.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;

use crate::durable::{self, PUBLIC_MODE};
use crate::leaps::Leap;
use crate::saved::Saved;
use crate::store::files::at;
use crate::{Archive, StoreError, lock, saved};

const NAME: &str = "rosters";
/// Marks an archive that has had that file, or is known to lack rosters. It comes second, or a power cut during
/// the upgrade would pass for a loss.
const MARKER: &str = "format-11";
/// Marks a history to which a restore has added readings whose rosters it may not have brought.
const UNPROVED_RESTORE: &str = "unproved-restore";

pub enum KeptRosters {
    /// The amendments, not yet checked.
    Found(Vec<Bytes>),
    /// The archive is of an earlier format, whose rosters lie only beside the pinned key.
    BesideThePin,
    Lost,
}

#[derive(Default)]
pub(crate) struct Keeping {
    is_in_doubt: AtomicBool,
    leap: Mutex<Option<Leap>>,
    /// What the file is known to hold. It is locked while that is written.
    saved: Mutex<Option<Vec<Bytes>>>,
}

impl Keeping {
    /// The disk may have come back empty.
    pub fn forget_the_file(&self) {
        *lock(&self.saved) = None;
    }
}

fn read(dir: &Path) -> Saved<Vec<Bytes>> {
    let decode = |bytes: &[u8]| {
        let (body, checksum) = bytes.split_last_chunk()?;
        let amendments: Vec<Vec<u8>> = postcard::from_bytes(body).ok()?;
        let is_sound = crc32fast::hash(body).to_le_bytes() == *checksum;
        is_sound.then(|| amendments.into_iter().map(Bytes::from).collect())
    };
    saved::read(&dir.join(NAME), |it| decode(it).ok_or("its checksum is wrong"))
}

/// The amendments that an archive's directory is known to hold, not yet checked. It changes no file.
pub fn rosters_on_disk(dir: &Path) -> Result<Vec<Bytes>, StoreError> {
    Ok(read(dir).unless_damaged()?.unwrap_or_default())
}

/// Whether an archive's directory shows that its history may need further rosters. It changes no file.
pub fn may_lack_rosters_on_disk(dir: &Path) -> Result<bool, StoreError> {
    // The marker comes second, so it is read first.
    let has_had_them = saved::exists(&dir.join(MARKER))?;
    Ok(saved::exists(&dir.join(UNPROVED_RESTORE))?
        || has_had_them && read(dir).unless_damaged()?.is_none())
}

impl Archive {
    fn rosters_path(&self) -> PathBuf {
        self.dir().join(NAME)
    }

    fn read_rosters(&self) -> Result<Option<Vec<Bytes>>, StoreError> {
        Ok(read(self.dir()).or_set_aside()?)
    }

    fn write_rosters(&self, amendments: &[impl AsRef<[u8]>]) -> Result<(), StoreError> {
        let (path, amendments) =
            (self.rosters_path(), Vec::from_iter(amendments.iter().map(AsRef::as_ref)));
        let write = || {
            let mut bytes = postcard::to_allocvec(&amendments).map_err(std::io::Error::other)?;
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            durable::replace(&path, &bytes, PUBLIC_MODE)
        };
        write().map_err(at(&path))
    }

    /// A full disk must not stop the start, since a station then deletes old history.
    fn mark(&self) {
        let marker = self.dir().join(MARKER);
        if saved::exists(&marker).is_ok_and(|it| !it)
            && let Err(error) = durable::create(&marker, b"", PUBLIC_MODE)
        {
            tracing::warn!(%error, "cannot write {}", marker.display());
        }
    }

    /// For its owner, before anything is served.
    pub fn kept_rosters(&self) -> Result<KeptRosters, StoreError> {
        self.recall_a_leap()?;
        let (is_marked, found) = (saved::exists(&self.dir().join(MARKER))?, self.read_rosters()?);
        found.iter().for_each(|_| self.mark());
        lock(&self.keeping().saved).clone_from(&found);
        Ok(match found {
            Some(amendments) => KeptRosters::Found(amendments),
            None if is_marked => KeptRosters::Lost,
            None => KeptRosters::BesideThePin,
        })
    }

    /// Saves the rosters that have been published, unless some may be lacking. The owner has its own copy, so
    /// a failure stops nothing, and is tried again with the next page.
    pub fn keep_rosters(&self) {
        let mut saved = lock(&self.keeping().saved);
        let amendments = self.all_amendments();
        if let Some(all) =
            amendments.as_ref().filter(|_| amendments != *saved && !self.has_lost_rosters())
        {
            match self.write_rosters(all) {
                Ok(()) => {
                    *saved = amendments;
                    self.mark();
                }
                Err(error) => {
                    tracing::warn!(%error, "the rosters are not saved beside the history")
                }
            }
        }
    }

    /// Takes a backup's amendments, unless it has as many.
    pub fn restore_rosters(&self, amendments: &[Vec<u8>]) -> Result<(), StoreError> {
        match self.read_rosters()? {
            Some(held) if held.len() >= amendments.len() => Ok(()),
            _ => self.write_rosters(amendments),
        }
    }

    /// Whether a restore may have added readings without their rosters, and no peer has answered since.
    pub fn has_an_unproved_restore(&self) -> Result<bool, StoreError> {
        Ok(saved::exists(&self.dir().join(UNPROVED_RESTORE))?)
    }

    /// Notes that durably, or takes the note back.
    pub fn set_unproved_restore(&self, is_unproved: bool) -> Result<(), StoreError> {
        let path = self.dir().join(UNPROVED_RESTORE);
        let set = || match is_unproved {
            true => durable::replace(&path, b"", PUBLIC_MODE),
            false => durable::remove_if_present(&path).and_then(|_| durable::sync_parent(&path)),
        };
        set().map_err(at(&path))
    }

    /// Its owner could not find all the rosters that its readings may need.
    pub fn doubt_its_rosters(&self) {
        if self.store().newest_signed().is_some() {
            tracing::warn!(reach = %self.reach(), "the history has lost its rosters, and is served once peers have answered");
            self.keeping().is_in_doubt.store(true, SeqCst);
            self.mark();
        } else if self.has_an_unproved_restore().unwrap_or(false) {
            // That restore added no reading, and peers give each with its rosters.
            self.forget_the_restore();
        }
    }

    /// The server has heard from its peers, and has taken the rosters that they have.
    pub(crate) fn trust_its_rosters(&self) {
        if self.keeping().is_in_doubt.swap(false, SeqCst) {
            self.signal_change();
            // The callers must not wait for the disk, and a server that has left may never get another page.
            let archive = self.clone();
            std::thread::Builder::new().spawn(move || archive.save_the_trust()).ok();
        }
    }

    /// After a failure, the next start asks the peers again.
    fn save_the_trust(&self) {
        self.keep_rosters();
        let held = lock(&self.keeping().saved).clone();
        if held.is_some() && self.all_amendments().is_none_or(|all| Some(all) == held) {
            self.forget_the_restore();
        }
    }

    fn forget_the_restore(&self) {
        if let Err(error) = self.set_unproved_restore(false) {
            tracing::warn!(%error, "cannot note that the restored history has its rosters");
        }
    }

    /// Whether it must serve no reading, since it cannot tell their datums. No roster follows a closing.
    pub fn lacks_rosters(&self) -> bool {
        self.has_lost_rosters() || (self.unexplained_leap().is_some() && !self.is_final())
    }

    pub(crate) fn has_lost_rosters(&self) -> bool {
        self.keeping().is_in_doubt.load(SeqCst) && !self.is_final()
    }

    pub(crate) fn leap(&self) -> &Mutex<Option<Leap>> {
        &self.keeping().leap
    }
}
