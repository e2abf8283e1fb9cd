//! The proof that a witness is new to a reach, and not reinstalled (C5).
//!
//! A witness that has a reach's key and no mark must assume that it has voted there and forgotten. But
//! an identity that is still in the very file in which `basin join` made it has all its marks beside it.
//!
//! ```text
//! identity.origin = the inode and birth time of the identity's file, then a line for each reach given
//! ```
//!
//! A file that is put back from a backup has another birth time, so the proof ends with it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use basin_protocol::recovery::mark;
use basin_reading::ReachId;

use crate::files::{self, PUBLIC_MODE};
use crate::keys::{mark_path, pin_path, reaches_beside};
use crate::store::MarkFile;

/// For an identity that has just been made. On a file system without birth times it proves nothing.
pub fn record(identity: &Path) -> Result<()> {
    stamp(identity).map_or(Ok(()), |it| write(identity, &it))
}

/// Notes that the witness is given this reach. If a roster of it already lists the witness, which has
/// provably never run there, that gets a blank mark.
pub fn add_reach(identity: &Path, reach: ReachId, is_listed: bool) -> Result<()> {
    let text = fs::read_to_string(path(identity)).unwrap_or_default();
    let is_original = stamp(identity).is_some_and(|it| text.starts_with(&it));
    if !is_original || text.lines().any(|it| it == reach.to_string()) {
        return Ok(());
    }
    if is_listed && !reaches_beside(identity)?.contains(&reach) {
        let (mut file, _) = MarkFile::open(&mark_path(&pin_path(identity, reach)));
        file.unwritten = Some(mark::blank());
        file.write();
        if let Some(why) = file.warning {
            bail!(why);
        }
    }
    write(identity, &format!("{text}{reach}\n"))
}

fn path(identity: &Path) -> PathBuf {
    identity.with_extension("origin")
}

fn stamp(identity: &Path) -> Option<String> {
    let file = fs::metadata(identity).ok()?;
    let born = file.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|it| !it.is_zero())?;
    Some(format!("{} {}\n", file.ino(), born.as_nanos()))
}

fn write(identity: &Path, text: &str) -> Result<()> {
    files::replace(&path(identity), text.as_bytes(), PUBLIC_MODE)
        .with_context(|| format!("cannot write {}", path(identity).display()))
}
