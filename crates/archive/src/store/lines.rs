//! Files that are only appended to, with a record on each line: an epoch, a space, and in base64
//! the record (postcard) with a CRC-32. A write begins with a line end of its own, so whatever a
//! torn write left spoils no other record.

use std::fs::OpenOptions;
use std::io::{self, ErrorKind};
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use basin_reading::Epoch;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::files;

/// Returns once the records are durable. A file has one writer at a time.
pub fn append(path: &Path, records: &[(Epoch, impl Serialize)]) -> io::Result<()> {
    let mut text = String::from("\n");
    for (epoch, record) in records {
        let mut bytes = postcard::to_allocvec(record).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        text += &format!("{epoch} {}\n", BASE64.encode(bytes));
    }
    let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)?;
    let end = file.metadata()?.len();
    if end == 0 {
        // The name first: a file that holds anything is taken to have a durable one.
        files::sync_parent(path)?;
    }
    crate::blocks::write_at(&file, text.as_bytes(), end)?;
    file.sync_data()
}

/// The sound records whose epoch is wanted. No checksum covers that epoch. A file that is gone has none.
pub fn read<T: DeserializeOwned>(
    path: &Path,
    is_wanted: impl Fn(Epoch) -> bool,
) -> io::Result<Vec<(Epoch, T)>> {
    let bytes = match files::read_all_that_can_be(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    Ok(records_in(&bytes, is_wanted))
}

pub fn records_in<T: DeserializeOwned>(
    bytes: &[u8],
    is_wanted: impl Fn(Epoch) -> bool,
) -> Vec<(Epoch, T)> {
    let record = |line: &str| {
        let (epoch, record) = line.split_once(' ')?;
        Some((epoch.parse().ok().filter(|&epoch| is_wanted(epoch))?, decode(record)?))
    };
    String::from_utf8_lossy(bytes).split('\n').filter_map(record).collect()
}

fn decode<T: DeserializeOwned>(record: &str) -> Option<T> {
    let record = BASE64.decode(record).ok()?;
    let (body, checksum) = record.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then(|| postcard::from_bytes(body).ok())?
}
