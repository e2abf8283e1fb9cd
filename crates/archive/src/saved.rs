//! The one way to read a file that a node has saved.
//!
//! A read that fails says nothing about the file: the owner may be wrong after a restore, or the process may
//! be out of descriptors. Whoever takes that for "nothing there" answers wrongly, and then saves nothing over
//! the only copy. So [`Saved`] has no `ok` and no default, and `clippy.toml` forbids the standard readers.
//! After an error the caller refuses what needs the file, writes nothing over it, and tries again later.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rustix::io::Errno;

use crate::{durable, lock};

#[must_use]
#[derive(Debug)]
pub enum Saved<T> {
    Found(T),
    Missing,
    /// All of it was read, and it is not what was written.
    Damaged(Fault),
    /// Nothing is known of what it holds. The reader has logged that.
    Unreadable(Fault),
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read {}: {cause}", path.display())]
pub struct Fault {
    pub path: PathBuf,
    pub cause: io::Error,
}

impl From<Fault> for io::Error {
    fn from(fault: Fault) -> Self {
        Self::new(fault.cause.kind(), fault)
    }
}

/// Reads a whole file. It is damaged if `decode` refuses it.
pub fn read<T, E: Display>(path: &Path, decode: impl FnOnce(&[u8]) -> Result<T, E>) -> Saved<T> {
    match attempt(path, fs::read(path)) {
        Ok(Some(bytes)) => match decode(&bytes) {
            Ok(value) => Saved::Found(value),
            Err(why) => {
                let cause = io::Error::new(ErrorKind::InvalidData, format!("it is damaged: {why}"));
                Saved::Damaged(Fault { path: path.into(), cause })
            }
        },
        Ok(None) => Saved::Missing,
        Err(fault) => Saved::Unreadable(fault),
    }
}

/// Reads a whole file of UTF-8.
pub fn read_text<T, E: Display>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Saved<T> {
    read(path, |bytes| {
        parse(str::from_utf8(bytes).map_err(|it| it.to_string())?).map_err(|it| it.to_string())
    })
}

pub fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Saved<T> {
    read(path, |bytes| serde_json::from_slice(bytes))
}

/// For a caller that finds the damage itself. `None` if the file is missing.
pub fn bytes(path: &Path) -> Result<Option<Vec<u8>>, Fault> {
    attempt(path, fs::read(path))
}

/// Opens a file to read parts of it. `None` if it is missing.
pub fn open(path: &Path) -> Result<Option<File>, Fault> {
    attempt(path, File::open(path))
}

/// Opens a file and reads from it. `None` if it is missing.
pub fn read_part<T>(
    path: &Path,
    read: impl FnOnce(&File) -> io::Result<T>,
) -> Result<Option<T>, Fault> {
    attempt(path, File::open(path).and_then(|file| read(&file)))
}

/// Unlike [`Path::exists`], it does not say no of a file in a directory that it may not search.
pub fn exists(path: &Path) -> Result<bool, Fault> {
    path.try_exists().map_err(|cause| Fault { path: path.into(), cause })
}

/// The paths in a directory, in order. One that is missing has none.
pub fn list(dir: &Path) -> Result<Vec<PathBuf>, Fault> {
    let paths = fs::read_dir(dir).and_then(|all| all.map(|it| Ok(it?.path())).collect());
    let mut paths: Vec<PathBuf> = attempt(dir, paths)?.unwrap_or_default();
    paths.sort();
    Ok(paths)
}

/// Likewise for a directory that the node has made, and that may only be away for now.
pub fn list_own(dir: &Path) -> Result<Vec<PathBuf>, Fault> {
    let paths = list(dir)?;
    if paths.is_empty() && !exists(dir)? {
        return Err(Fault { path: dir.into(), cause: Errno::NOENT.into() });
    }
    Ok(paths)
}

impl<T> Saved<T> {
    /// For what nobody else can supply. `None` only if the file is missing.
    pub fn whole(self) -> Result<Option<T>, Fault> {
        match self {
            Self::Found(value) => Ok(Some(value)),
            Self::Missing => Ok(None),
            Self::Damaged(fault) | Self::Unreadable(fault) => Err(fault),
        }
    }

    /// For a file that is written in place, or that is another process's. One that is damaged or has a bad
    /// sector counts as missing, and stays where it is.
    pub fn unless_damaged(self) -> Result<Option<T>, Fault> {
        match self {
            Self::Found(value) => Ok(Some(value)),
            Self::Unreadable(fault) if !is_a_bad_sector(&fault.cause) => Err(fault),
            Self::Missing | Self::Damaged(_) | Self::Unreadable(_) => Ok(None),
        }
    }

    /// For what peers can supply, or what can be worked out again. A file that is damaged or has a bad
    /// sector is [set aside](Fault::set_aside), and then counts as missing.
    pub fn or_set_aside(self) -> Result<Option<T>, Fault> {
        match self {
            Self::Found(value) => Ok(Some(value)),
            Self::Missing => Ok(None),
            Self::Unreadable(fault) if !is_a_bad_sector(&fault.cause) => Err(fault),
            Self::Damaged(fault) | Self::Unreadable(fault) => fault.set_aside().map(|()| None),
        }
    }
}

impl Fault {
    /// Adds `.damaged` to the file's name, and a number if that name is taken.
    pub fn set_aside(self) -> Result<(), Self> {
        let rename = || {
            let (mut aside, mut number) = (self.path.with_added_extension("damaged"), 1);
            while aside.try_exists()? {
                number += 1;
                aside = self.path.with_added_extension(format!("damaged-{number}"));
            }
            fs::rename(&self.path, &aside)?;
            durable::sync_parent(&aside).map(|()| aside)
        };
        match rename() {
            Ok(aside) => {
                tracing::warn!("{self}. It is set aside as {}", aside.display());
                Ok(())
            }
            Err(error) => {
                tracing::error!("{self}, and it cannot be set aside: {error}");
                Err(self)
            }
        }
    }
}

/// Whether the disk or the file system says that these bytes are lost.
pub fn is_a_bad_sector(error: &io::Error) -> bool {
    let lost = [Errno::IO, Errno::BADMSG, Errno::UCLEAN, Errno::NODATA];
    Errno::from_io_error(error).is_some_and(|it| lost.contains(&it))
}

/// Tells a missing file from a failure. A failure is logged once, until the path has been read again.
fn attempt<T>(path: &Path, result: io::Result<T>) -> Result<Option<T>, Fault> {
    static FAILING: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
    match result {
        Err(cause) if cause.kind() != ErrorKind::NotFound => {
            let fault = Fault { path: path.into(), cause };
            if lock(&FAILING).insert(path.into()) {
                tracing::error!("{fault}");
            }
            Err(fault)
        }
        result => {
            lock(&FAILING).remove(path);
            Ok(result.ok())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(path: &Path) -> Saved<u8> {
        read_text(path, str::parse)
    }

    #[test]
    fn only_a_file_that_is_not_there_is_missing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("number");
        assert!(matches!(number(&path), Saved::Missing));
        fs::write(&path, "7").unwrap();
        assert!(matches!(number(&path), Saved::Found(7)));
        fs::write(&path, b"\xff").unwrap();
        assert!(matches!(number(&path), Saved::Damaged(_)));
        assert!(number(&path).whole().is_err());
        // Root may read a file of any mode, but nobody gets to the end of this link.
        let circle = dir.path().join("circle");
        std::os::unix::fs::symlink(&circle, &circle).unwrap();
        assert!(matches!(number(&circle), Saved::Unreadable(_)));
        assert!(number(&circle).or_set_aside().is_err() && circle.is_symlink());
        assert!(exists(&circle).is_err() && list(&circle).is_err() && open(&circle).is_err());
    }

    #[test]
    fn each_damaged_file_is_kept_under_a_name_of_its_own() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("number");
        for text in ["first", "second"] {
            fs::write(&path, text).unwrap();
            assert!(number(&path).or_set_aside().unwrap().is_none());
        }
        let kept = list(dir.path()).unwrap().into_iter().map(|it| fs::read_to_string(it).unwrap());
        assert_eq!(Vec::from_iter(kept), ["first", "second"]);
    }
}
