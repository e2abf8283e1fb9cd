//! A reach's key and newest roster, kept where emptying the data directory cannot lose them.
//!
//! The key is pinned once and never replaced. The roster is kept because it says whom to ask, and
//! within weeks no founder is left to tell.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use basin_archive::wire::{RosterJson, key_from_pem, key_to_pem};
use basin_reading::{GroupKey, ReachId, SignedRoster};

use crate::RelayError;

pub struct Pins {
    key_path: PathBuf,
    roster_path: PathBuf,
}

impl Pins {
    pub fn open(dir: &Path, reach: ReachId) -> Result<Self, RelayError> {
        fs::create_dir_all(dir).map_err(RelayError::at(dir))?;
        let path = |extension| dir.join(format!("{reach}.{extension}"));
        Ok(Self { key_path: path("pem"), roster_path: path("roster.json") })
    }

    pub fn key(&self) -> Result<Option<GroupKey>, RelayError> {
        match fs::read_to_string(&self.key_path) {
            Ok(pem) => key_from_pem(&pem).map(Some).ok_or_else(|| RelayError::Invalid {
                path: self.key_path.clone(),
                problem: "not an Ed25519 public key in PEM".into(),
            }),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(RelayError::at(&self.key_path)(error)),
        }
    }

    /// Not yet verified. A damaged file is as good as none, since the roster can be fetched.
    pub fn roster(&self) -> Option<SignedRoster> {
        let json: RosterJson = serde_json::from_slice(&fs::read(&self.roster_path).ok()?).ok()?;
        Some(json.into())
    }

    pub fn save_key(&self, key: &GroupKey) -> Result<(), RelayError> {
        replace(&self.key_path, key_to_pem(key).as_bytes()).map_err(RelayError::at(&self.key_path))
    }

    pub fn save_roster(&self, roster: SignedRoster) -> Result<(), RelayError> {
        serde_json::to_vec_pretty(&RosterJson::from(roster))
            .map_err(io::Error::from)
            .and_then(|json| replace(&self.roster_path, &json))
            .map_err(RelayError::at(&self.roster_path))
    }
}

/// After a crash the file holds either its old contents or its new ones.
fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft_path = path.with_extension("draft");
    let mut draft = File::create(&draft_path)?;
    draft.write_all(contents)?;
    draft.sync_all()?;
    fs::rename(draft_path, path)?;
    path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}
