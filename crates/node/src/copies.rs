//! Telling a file that was put back from a backup from one that a node has gone on writing (C5).
//!
//! A node overwrites its mark in place, so that file is much older than its contents. A copy is not, and no
//! program can set the time of a file's creation. A restart, a power cut, a rename or a new owner changes
//! neither time. Nor does a disk's image or a copy over the file itself, and so those pass unseen.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// A program that copies a small file has written it so soon.
const COPYING: Duration = Duration::from_millis(100);

/// Whether nothing has written to the file since it was made. `false` if its file system cannot tell.
pub fn is_a_copy(path: &Path) -> bool {
    let judge = || {
        let file = path.metadata().ok()?;
        let (created, modified) = (file.created().ok()?, file.modified().ok()?);
        let changed =
            Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec().try_into().ok()?);
        // A machine that boots on a clock of 1970 dates its own writes before the file's creation.
        Some(modified < created + COPYING && created <= UNIX_EPOCH + changed)
    };
    judge().unwrap_or(false)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn c5_a_copy_is_seen_and_a_file_that_was_only_moved_or_given_away_is_none() {
        let dir = tempfile::tempdir().unwrap();
        let [own, moved, copy] = ["own", "moved", "copy"].map(|it| dir.path().join(it));
        let write_later = |path| {
            std::thread::sleep(2 * COPYING);
            fs::write(path, "later").unwrap();
        };
        fs::write(&own, "first").unwrap();
        write_later(&own);
        fs::rename(&own, &moved).unwrap();
        fs::set_permissions(&moved, Permissions::from_mode(0o600)).unwrap();
        assert!(!is_a_copy(&moved) && !is_a_copy(&own));

        fs::copy(&moved, &copy).unwrap();
        let modified = moved.metadata().unwrap().modified().unwrap();
        File::open(&copy).unwrap().set_modified(modified).unwrap();
        assert!(is_a_copy(&copy));
        write_later(&copy);
        assert!(!is_a_copy(&copy));
    }
}
