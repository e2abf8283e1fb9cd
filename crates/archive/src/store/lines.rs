//! Files that are only appended to, with a record on each line: an epoch, a space, and in base64
//! the record (postcard) with a CRC-32. A write begins with a line end of its own, so whatever a
//! torn write left spoils no other record.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use basin_reading::Epoch;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::files;

/// The least that the system reads of a file.
const BLOCK_BYTES: usize = 4096;

/// Returns once the records are durable.
pub fn append(path: &Path, records: &[(Epoch, impl Serialize)]) -> io::Result<()> {
    let mut text = String::from("\n");
    for (epoch, record) in records {
        let mut bytes = postcard::to_allocvec(record).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        text += &format!("{epoch} {}\n", BASE64.encode(bytes));
    }
    let mut file = OpenOptions::new().append(true).create(true).open(path)?;
    if file.metadata()?.len() == 0 {
        // The name first: a file that holds anything is taken to have a durable one.
        files::sync_parent(path)?;
    }
    file.write_all(text.as_bytes())?;
    file.sync_data()
}

/// The sound records whose epoch is wanted. No checksum covers that epoch. A file that is gone has none.
pub fn read<T: DeserializeOwned>(
    path: &Path,
    is_wanted: impl Fn(Epoch) -> bool,
) -> io::Result<Vec<(Epoch, T)>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        Err(error) if !files::may_pass(&error) => {
            tracing::error!(path = %path.display(), %error, "cannot read all of the archive");
            let file = File::open(path)?;
            salvage(file.metadata()?.len() as usize, |block, at| file.read_exact_at(block, at))?
        }
        bytes => bytes?,
    };
    let record = |line: &str| {
        let (epoch, record) = line.split_once(' ')?;
        Some((epoch.parse().ok().filter(|&epoch| is_wanted(epoch))?, decode(record)?))
    };
    Ok(String::from_utf8_lossy(&bytes).split('\n').filter_map(record).collect())
}

/// A block that cannot be read is damage like any other. It must not hide the rest of the file, where
/// its records will be appended again.
fn salvage(length: usize, read: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    for (block, at) in bytes.chunks_mut(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
        match read(block, at) {
            Err(error) if files::may_pass(&error) => return Err(error),
            Err(_) => block.fill(b'\n'),
            Ok(()) => {}
        }
    }
    Ok(bytes)
}

fn decode<T: DeserializeOwned>(record: &str) -> Option<T> {
    let record = BASE64.decode(record).ok()?;
    let (body, checksum) = record.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_bad_sector_hides_only_its_own_block() {
        let failing = |errno: Errno| {
            salvage(2 * BLOCK_BYTES + 1, |block, at| {
                block.fill(b'x');
                if at == BLOCK_BYTES as u64 { Err(errno.into()) } else { Ok(()) }
            })
        };
        let expected = [&[b'x'; BLOCK_BYTES][..], &[b'\n'; BLOCK_BYTES], b"x"].concat();
        assert_eq!(failing(Errno::IO).unwrap(), expected);
        assert!(failing(Errno::NOMEM).is_err());
    }
}
