//! The copy of the machine's mark, which lies outside the data directory (C5).
//!
//! ```text
//! file = length:u8 mark crc:u32 leftovers
//! ```
//!
//! It is overwritten in place, within one sector. A copy that is damaged counts as none. A station that
//! cannot write it goes on, since its data directory holds the mark too, and tries again at each save.
//! A witness's file only says where its mark is, as [`super::copies`] explains.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use basin_archive::blocks::write_at;
use basin_archive::saved::{self, Fault};
use basin_reading::warning::Warning;
use tracing::warn;

use crate::files::{self, PUBLIC_MODE};

/// The file has its full length from the start, so no later write depends on new blocks or a new length.
const FILE_BYTES: usize = 512;

pub struct MarkFile {
    path: PathBuf,
    /// Opened at the first write.
    pub(super) file: Option<File>,
    /// It waits for the original to be durable.
    pub unwritten: Option<Vec<u8>>,
    is_synced: bool,
    /// Why the copy is not being kept.
    pub warning: Option<Warning>,
}

impl MarkFile {
    /// For writing. It touches no file yet.
    pub fn at(path: &Path) -> Self {
        Self { path: path.into(), file: None, unwritten: None, is_synced: true, warning: None }
    }

    /// The mark that the file holds. After an error nothing may be written over it.
    pub fn read(path: &Path) -> Result<Option<Vec<u8>>, Fault> {
        let decode = |bytes: &[u8]| {
            let (length, rest) = bytes.split_first()?;
            let (mark, rest) = rest.split_at_checked((*length).into())?;
            (crc32fast::hash(mark).to_le_bytes() == *rest.first_chunk()?).then(|| mark.to_vec())
        };
        saved::read(path, |bytes| decode(bytes).ok_or("its checksum is wrong")).unless_damaged()
    }

    /// The mark then outlasts the process, and after a [`MarkFile::sync`] a power cut too.
    pub fn write(&mut self) {
        let Some(mark) = self.unwritten.take() else { return };
        let was_open = self.file.is_some();
        match self.overwrite(&mark) {
            Ok(()) if was_open => {}
            // A power cut would leave a new file as zeros. And only a sync shows that trouble is over.
            Ok(()) => self.sync(),
            Err(error) => self.fail(&error),
        }
    }

    fn overwrite(&mut self, mark: &[u8]) -> io::Result<()> {
        let length = u8::try_from(mark.len()).map_err(io::Error::other)?;
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let mut options = OpenOptions::new();
                let file = options
                    .read(true)
                    .write(true)
                    .create(true)
                    .mode(PUBLIC_MODE)
                    .open(&self.path)?;
                files::sync_parent(&self.path)?;
                file
            }
        };
        self.is_synced = false;
        let mut bytes = [&[length], mark, &crc32fast::hash(mark).to_le_bytes()].concat();
        bytes.resize(FILE_BYTES, 0);
        write_at(self.file.insert(file), &bytes, 0).map(drop)
    }

    pub fn sync(&mut self) {
        let Some(file) = self.file.as_ref().filter(|_| !self.is_synced) else { return };
        match file.sync_data() {
            Ok(()) => (self.is_synced, self.warning) = (true, None),
            Err(error) => self.fail(&error),
        }
    }

    fn fail(&mut self, error: &io::Error) {
        let warning = Warning::MarkUnwritten(format!("{}: {error}", self.path.display()).into());
        if self.warning.is_none() {
            warn!("{warning}");
        }
        (self.file, self.warning) = (None, Some(warning));
    }
}
