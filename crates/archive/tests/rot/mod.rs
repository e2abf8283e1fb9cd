//! Damage that a start cannot see without reading the file.

use std::fs::File;
use std::path::Path;

/// Zeroes all but the first bytes, and leaves the file's length and date as they were.
pub fn after(path: &Path, sound_bytes: u64) {
    let file = File::options().write(true).open(path).unwrap();
    let before = file.metadata().unwrap();
    file.set_len(sound_bytes).and_then(|()| file.set_len(before.len())).unwrap();
    file.set_modified(before.modified().unwrap()).unwrap();
}
