//! A station's secrets, each in a file of its own that is overwritten before it is let go.
//!
//! ```text
//! file = "basinsec" version:u32 value crc:u32
//! ```
//!
//! Up to data format 7 a witness kept each part so too. Those stay where they are until they are erased.
//!
//! Overwriting is all that a program can do. Flash and copy-on-write file systems may keep the old
//! blocks, so a station that could be stolen also needs an encrypted disk.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_archive::blocks::write_at;
use basin_protocol::machine::Label;
use tracing::warn;
use zeroize::Zeroizing;

use super::Saved;
use crate::files::{self, PRIVATE_MODE};

const MAGIC: &[u8; 8] = b"basinsec";
const VERSION: u32 = 1;

pub struct Secrets {
    dir: PathBuf,
}

impl Secrets {
    /// Wipes what is damaged or half written, which the machine would never know to erase.
    pub fn open(dir: &Path) -> Result<(Self, Saved)> {
        let mut saved = Saved::new();
        for path in basin_archive::saved::list(dir)? {
            let label = Label(path.file_name().unwrap_or_default().to_string_lossy().into());
            if !label.is_secret() || label.0 == super::parts::FILE_NAME {
                continue;
            }
            let contents = Zeroizing::new(basin_archive::read_all_that_can_be(&path)?);
            let value = decode(&contents).with_context(|| format!("cannot read {}", label.0))?;
            if let Some(value) = value.filter(|_| super::check(&label).is_ok()) {
                saved.insert(label, Zeroizing::new(value.into()));
            } else {
                warn!(file = %path.display(), "wiping a secret that is damaged or half written");
                remove(&path)?;
            }
        }
        Ok((Self { dir: dir.into() }, saved))
    }

    pub fn has(&self, label: &Label) -> io::Result<bool> {
        self.dir.join(&label.0).try_exists()
    }

    pub fn put(&self, label: &Label, value: &[u8]) -> io::Result<()> {
        let path = self.dir.join(&label.0);
        let replaced = open_if_present(&path)?;
        files::replace(&path, &encode(value), PRIVATE_MODE)?;
        replaced.as_ref().map_or(Ok(()), wipe)
    }

    pub fn erase(&self, label: &Label) -> io::Result<()> {
        remove(&self.dir.join(&label.0))
    }
}

fn encode(value: &[u8]) -> Zeroizing<Vec<u8>> {
    let parts = [MAGIC, &VERSION.to_le_bytes()[..], value];
    let mut crc = crc32fast::Hasher::new();
    parts.iter().for_each(|part| crc.update(part));
    Zeroizing::new([&parts[..], &[&crc.finalize().to_le_bytes()]].concat().concat())
}

/// `None` if the file is damaged, and an error if it is sound but from a later release.
fn decode(contents: &[u8]) -> Result<Option<&[u8]>> {
    let sound = contents
        .split_last_chunk()
        .filter(|(body, crc)| crc32fast::hash(body) == u32::from_le_bytes(**crc))
        .and_then(|(body, _)| body.strip_prefix(MAGIC)?.split_first_chunk());
    let Some((version, value)) = sound else { return Ok(None) };
    let version = u32::from_le_bytes(*version);
    ensure!(version == VERSION, "its format is version {version}; this build reads {VERSION}");
    Ok(Some(value))
}

fn open_if_present(path: &Path) -> io::Result<Option<File>> {
    match OpenOptions::new().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn wipe(file: &File) -> io::Result<()> {
    write_at(file, &vec![0; file.metadata()?.len() as usize], 0)?;
    file.sync_data()
}

fn remove(path: &Path) -> io::Result<()> {
    let Some(file) = open_if_present(path)? else { return Ok(()) };
    wipe(&file)?;
    // If a power cut brings the name back, the next start removes the file of zeros.
    fs::remove_file(path)
}
