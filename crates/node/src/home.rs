//! Where a station or witness keeps its files, and the checks that they are its own.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_archive::{Archive, Keyed, saved};
use basin_protocol::consensus::Settled;
use basin_protocol::log::Record;
use basin_protocol::observer;
use basin_protocol::roster::Rosters;
use basin_protocol::statement::{Digest, decode};
use basin_reading::{Epoch, GroupKey, ReachId};
use rustix::fs::{Access, access};

use crate::saved_rosters::generation_of;
use crate::{data_format, files, keys, process};

/// The fields are those of the node's configuration.
#[derive(Clone, Copy)]
pub struct Home<'a> {
    pub name: &'a str,
    pub identity: &'a Path,
    pub data_dir: &'a Path,
}

impl Home<'_> {
    pub(crate) fn reach_dir(&self, reach: ReachId) -> PathBuf {
        self.data_dir.join(reach.to_string())
    }

    /// It holds outcomes and pages, and no secret.
    pub fn archive_dir(&self, reach: ReachId) -> PathBuf {
        self.reach_dir(reach).join("archive")
    }

    /// Makes and marks the data directory, and keeps other processes out until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        let lock = process::lock_data_dir(self.data_dir)?;
        data_format::mark_format(self.data_dir).map(|()| lock)
    }

    /// Whether this build could use the data directory. It writes nothing. It gives the mark of an
    /// earlier format, which a start would convert.
    pub fn check_format(&self) -> Result<Option<&'static str>> {
        if saved::exists(self.data_dir)? {
            data_format::check_format(self.data_dir)
                .map(|mark| mark.filter(|it| *it != data_format::MARKER))
        } else {
            Ok(None)
        }
    }

    /// A witness stops if it cannot keep its marks and rosters beside its identity. It writes nothing.
    pub fn check_is_writable(&self) -> Result<()> {
        let dir = self.identity.with_file_name(".");
        access(&dir, Access::WRITE_OK)
            .with_context(|| format!("{} must be able to write in {}", self.name, dir.display()))
    }

    /// Refuses a pinned key or data of another charter or member. It writes nothing.
    pub fn check_charter(&self, rosters: &Rosters) -> Result<()> {
        let pin_path = keys::pin_path(self.identity, rosters.charter().reach);
        keys::check_charter_of_pin(&pin_path, rosters.charter().scope)?;
        keys::load_pin(&pin_path)?;
        self.with_claims(rosters, files::check_claim)
    }

    /// Makes a reach's directories if need be, and marks them as its own.
    pub(crate) fn claim(&self, rosters: &Rosters) -> Result<()> {
        self.check_charter(rosters)?;
        basin_archive::upgrade_format(&self.archive_dir(rosters.charter().reach))?;
        self.with_claims(rosters, files::claim)
    }

    /// The caller holds the [`Home::lock`].
    pub fn open_archive(&self, rosters: &Rosters) -> Result<Archive> {
        let charter = rosters.charter();
        let (dir, pin_path) =
            (self.archive_dir(charter.reach), keys::pin_path(self.identity, charter.reach));
        self.claim(rosters)?;
        let archive = Archive::open(&dir, charter.reach, charter.schedule)?;
        keys::save_charter_of_pin(&pin_path, charter.scope)?;
        if saved::exists(&pin_path)?
            && let Some(first_epoch) = keys::load_first_epoch(&pin_path)
        {
            archive.expect_key(first_epoch);
        }
        if let Some(proof) = self.restored_proof(charter.reach)?
            && let Some((key, first_epoch)) =
                observer::key(rosters, &proof).or_else(|| key_by_the_first_page(&archive, &proof))
            && keys::load_pin(&pin_path)? == Some(key)
        {
            archive.publish_key(Keyed { key, first_epoch, proof: proof.into() });
        }
        Ok(archive)
    }

    /// A witness's proof of a reach's key, for a backup.
    pub fn proof_of_key(&self, reach: ReachId) -> Result<Option<Vec<u8>>> {
        let head = crate::store::spare_head(&keys::pin_path(self.identity, reach))?;
        if head.is_some() { Ok(head) } else { self.restored_proof(reach) }
    }

    pub(crate) fn restored_proof(&self, reach: ReachId) -> Result<Option<Vec<u8>>> {
        let path = self.restored_proof_path(reach);
        Ok(saved::read(&path, |it| anyhow::Ok(it.to_vec())).unless_damaged()?)
    }

    /// The witness serves this proof until it has a newer one. If no other node has any, clients could
    /// otherwise neither export its history nor copy it.
    pub fn restore_proof_of_key(&self, reach: ReachId, proof: &[u8]) -> Result<()> {
        // A newer backup's proof shows which rosters that backup's readings need.
        if generation_of(self.restored_proof(reach)?) > generation_of(Some(proof.into())) {
            return Ok(());
        }
        Ok(files::replace(&self.restored_proof_path(reach), proof, files::PUBLIC_MODE)?)
    }

    fn restored_proof_path(&self, reach: ReachId) -> PathBuf {
        self.archive_dir(reach).join("restored-proof")
    }

    /// A share is one member's, but an archive may be copied to any server of the same charter.
    fn with_claims(
        &self,
        rosters: &Rosters,
        claim: fn(&Path, &str, Digest) -> std::io::Result<()>,
    ) -> Result<()> {
        let (reach, scope) = (rosters.charter().reach, rosters.charter().scope);
        let dir = self.reach_dir(reach);
        claim(&dir, data_format::OWNER, Digest::of("owner", &(scope, self.name)))
            .and_then(|()| claim(&self.archive_dir(reach), "charter", scope))
            .with_context(|| format!("cannot use {}", dir.display()))
    }
}

/// A backup's proof may be of another roster than the newest here. The reach's first page then bears its
/// first epoch out, since the pinned key has signed that.
fn key_by_the_first_page(archive: &Archive, proof: &[u8]) -> Option<(GroupKey, Epoch)> {
    let founding = decode::<Settled<Record>>(proof).ok()?.value.state.founding?;
    let page = archive.page(founding.first_epoch)?.page;
    let is_the_first = (page.first_epoch, page.previous) == (founding.first_epoch, [0; 32]);
    is_the_first.then_some((founding.group_key()?, founding.first_epoch))
}
