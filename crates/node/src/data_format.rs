//! The format of a data directory, and its migration from earlier formats.
//!
//! A migration begins by renaming the directory's mark, so that no earlier release opens what this
//! build writes. Nothing is converted in bulk: each file and saved value has a reader for every form
//! in which it was written, so a power cut leaves nothing half converted. `interop/test_upgrade.py`
//! starts this build on what each earlier release has left.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use basin_archive::saved;
use basin_reading::ReachId;

use crate::files;

/// The kind of mark that says whose a reach's directory is.
pub const OWNER: &str = "owner";
/// The file that marks a data directory of this build's format.
pub const MARKER: &str = "format-11";

/// Marks a new data directory with its format, and one of an earlier format, all of which this build
/// reads. The release that wrote that could not read on. Any other is refused without being touched.
pub fn mark_format(dir: &Path) -> Result<()> {
    let marker = dir.join(MARKER);
    let marked = match check_format(dir)? {
        Some(MARKER) => return Ok(()),
        Some(earlier) => fs::rename(dir.join(earlier), &marker),
        None => files::create(&marker, b"", files::PUBLIC_MODE),
    };
    let synced = marked.and_then(|()| files::sync_parent(&marker));
    synced.with_context(|| format!("cannot use the data directory {}", dir.display()))
}

/// The mark of a data directory that this build can read, if it has one.
pub fn check_format(dir: &Path) -> Result<Option<&'static str>> {
    const PREFIX: &str = "format-";
    const EARLIER: [&str; 8] = [
        "format-3",
        "format-4",
        "format-5",
        "format-6",
        "format-7",
        "format-8",
        "format-9",
        "format-10",
    ];
    let check = || {
        let name_of = |path: &PathBuf| Some(path.file_name()?.to_string_lossy().into_owned());
        let names = Vec::from_iter(saved::list_own(dir)?.iter().filter_map(name_of));
        let marks = Vec::from_iter(names.iter().filter(|name| name.starts_with(PREFIX)));
        if let Some(earlier) = EARLIER.into_iter().find(|it| marks == [it]) {
            return Ok(Some(earlier));
        }
        if let Some(other) = marks.iter().find(|name| **name != MARKER) {
            bail!(
                "it is marked {other}, and this build writes {MARKER}. Nothing in it has been \
                 changed. Do not empty it, for the key may be lost that way: run the release that \
                 wrote it"
            );
        }
        if names.iter().any(|name| name == MARKER) {
            return Ok(Some(MARKER));
        }
        // The first design marked no owner, so a directory with such a mark has only lost this one.
        let reaches = Vec::from_iter(names.iter().filter(|name| name.parse::<ReachId>().is_ok()));
        let owners = Vec::from_iter(reaches.iter().map(|it| files::marks_in(&dir.join(it), OWNER)));
        if !reaches.is_empty() && !owners.iter().flatten().any(|it| !it.is_empty()) {
            owners.into_iter().try_for_each(|it| it.map(drop))?;
            bail!(
                "it has lost all its marks, or was written by the first design of Basin, which this \
                 build cannot read. Nothing in it has been changed. Move it away, or name another \
                 `data_dir`"
            );
        }
        Ok(None)
    };
    check().with_context(|| format!("cannot use the data directory {}", dir.display()))
}
