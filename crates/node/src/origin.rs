//! Telling a witness that it is new to a reach, and not reinstalled (C5).
//!
//! A witness without a mark must assume that it has voted and forgotten. So the commands that make its
//! identity also start a list of the reaches that it has been given, and each reach that is added to
//! the list gets a blank mark. An identity that is restored from its backup has no list, and gets none.
//!
//! ```text
//! identity.origin = a line for each reach given. Other lines are ignored
//! ```

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use basin_archive::saved;
use basin_protocol::restart::mark;
use basin_reading::ReachId;

use crate::files::{self, PUBLIC_MODE};
use crate::keys::{mark_path, pin_path, reaches_beside};
use crate::store::MarkFile;

/// For an identity that has just been made.
pub fn record(identity: &Path) -> Result<()> {
    write(identity, "")
}

/// Notes that the witness is given these reaches. It is new to those that it was never given before.
pub fn add_reaches(identity: &Path, reaches: &[ReachId]) -> Result<()> {
    let list = saved::read_text(&path(identity), str::parse::<String>);
    let Some(mut text) = list.unless_damaged()? else { return Ok(()) };
    let started = reaches_beside(identity)?;
    for reach in reaches {
        if text.lines().any(|it| it == reach.to_string()) {
            continue;
        }
        if !started.contains(reach) {
            let mut file = MarkFile::at(&mark_path(&pin_path(identity, *reach)));
            file.unwritten = Some(mark::blank());
            file.write();
            if let Some(why) = file.warning {
                bail!(why);
            }
        }
        text += &format!("{reach}\n");
    }
    write(identity, &text)
}

fn path(identity: &Path) -> PathBuf {
    identity.with_extension("origin")
}

fn write(identity: &Path, text: &str) -> Result<()> {
    files::replace(&path(identity), text.as_bytes(), PUBLIC_MODE)
        .with_context(|| format!("cannot write {}", path(identity).display()))
}
