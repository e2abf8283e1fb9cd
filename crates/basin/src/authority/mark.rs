//! R2: the last roster that was signed for a reach, kept beside the authority's key.
//!
//! A register may be an old copy, and no witness can show a roster that is still to be sent.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use basin_node::files::{self, PUBLIC_MODE};
use basin_protocol::roster::{Amendment, KnownRoster};
use basin_protocol::statement::{Digest, decode, encode};

use crate::system::note;

/// While one is open, no other command signs a roster with the same key file.
pub struct Mark {
    path: PathBuf,
    _lock: File,
}

impl Mark {
    /// `None` if the key came from no file, as through a pipe.
    pub fn open(key_file: &Path, charter: &KnownRoster) -> Result<Option<Self>> {
        let Some(key_file) = key_file.canonicalize().ok().filter(|it| it.is_file()) else {
            return Ok(None);
        };
        let locked = File::open(&key_file).and_then(|file| file.lock().map(|()| file));
        let lock = locked.with_context(|| format!("cannot lock {}", key_file.display()))?;
        let name = format!("{}-{}.signed", charter.reach, Digest::of("mark", &charter.scope));
        Ok(Some(Self { path: key_file.with_file_name(name), _lock: lock }))
    }

    pub fn read(&self) -> Result<Option<Amendment>> {
        let failed = || format!("cannot read {}", self.path.display());
        let damaged = || {
            format!("{}, for it is damaged. If these rosters are the newest, delete it", failed())
        };
        match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => decode(&bytes.with_context(failed)?).ok().with_context(damaged).map(Some),
        }
    }

    /// The key may lie where nothing can be written. That must not keep a stolen station in.
    pub fn write(&self, amendment: &Amendment) {
        if let Err(error) = files::replace(&self.path, &encode(amendment), PUBLIC_MODE) {
            note(format_args!(
                "warning: cannot write {}: {error}. Sign from this copy of the charter only",
                self.path.display()
            ));
        }
    }
}
