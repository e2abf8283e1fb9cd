//! The list of segments without a gap, which spares a start from reading years of them.
//!
//! It is only a hint, and so is never synced. Lost or damaged, it costs one slow start. It names
//! only segments that were already durable, and every slot is still checked when it is read.

use std::path::Path;
use std::{fs, io};

use super::runs::Runs;

const FILE_NAME: &str = "v1-full-segments";

pub fn load(dir: &Path) -> Runs {
    fs::read(dir.join(FILE_NAME)).ok().and_then(|bytes| decode(&bytes)).unwrap_or_default()
}

pub fn save(dir: &Path, full_segments: &Runs) -> io::Result<()> {
    let bounds = full_segments.iter().flat_map(|run| [*run.start(), *run.end()]);
    let mut bytes: Vec<u8> = bounds.flat_map(u64::to_le_bytes).collect();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    fs::write(dir.join(FILE_NAME), bytes)
}

fn decode(bytes: &[u8]) -> Option<Runs> {
    let (body, checksum) = bytes.split_last_chunk()?;
    if crc32fast::hash(body).to_le_bytes() != *checksum {
        return None;
    }
    let mut runs = Runs::default();
    for [first, last] in body.as_chunks().0.as_chunks().0 {
        runs.insert(u64::from_le_bytes(*first)..=u64::from_le_bytes(*last));
    }
    Some(runs)
}
