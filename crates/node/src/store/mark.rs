//! The copy of the machine's mark, which lies outside the data directory (C5).
//!
//! ```text
//! file = length:u8 mark crc:u32 leftovers
//! ```
//!
//! It is overwritten in place. One that is damaged or old only tells the machine less.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::files::{self, PUBLIC_MODE};

pub struct MarkFile {
    pub path: PathBuf,
    /// Opened at the first write.
    file: Option<File>,
    /// It waits for the original to be durable.
    pub unwritten: Option<Vec<u8>>,
    is_synced: bool,
}

impl MarkFile {
    pub fn open(path: &Path) -> (Self, Option<Vec<u8>>) {
        let decode = |bytes: Vec<u8>| {
            let (length, rest) = bytes.split_first()?;
            let (mark, rest) = rest.split_at_checked((*length).into())?;
            (crc32fast::hash(mark).to_le_bytes() == *rest.first_chunk()?).then(|| mark.to_vec())
        };
        let held = fs::read(path).ok().and_then(decode);
        (Self { path: path.into(), file: None, unwritten: None, is_synced: true }, held)
    }

    /// The mark then outlasts the process, and after a [`MarkFile::sync`] a power cut too.
    pub fn write(&mut self) -> io::Result<()> {
        let Some(mark) = self.unwritten.take() else { return Ok(()) };
        let length = u8::try_from(mark.len()).map_err(io::Error::other)?;
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let mut options = OpenOptions::new();
                let file = options.write(true).create(true).mode(PUBLIC_MODE).open(&self.path)?;
                files::sync_parent(&self.path)?;
                file
            }
        };
        self.is_synced = false;
        let bytes = [&[length], &mark[..], &crc32fast::hash(&mark).to_le_bytes()].concat();
        self.file.insert(file).write_all_at(&bytes, 0)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        match &self.file {
            Some(file) if !std::mem::replace(&mut self.is_synced, true) => file.sync_data(),
            _ => Ok(()),
        }
    }
}
