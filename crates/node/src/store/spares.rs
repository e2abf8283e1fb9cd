//! A witness's spare copies, which lie beside its identity, and so outlast its data directory (K5).
//!
//! They hold what the reach may have nowhere else: the witness's parts of the stations'
//! shares, and the dealings, in which alone an absent station has its new share. The log's head and
//! entries come too, since a witness keeps only the dealings that those name.

use std::path::Path;

use anyhow::{Context, Result};
use basin_protocol::log::{PART_PREFIX, POST_PREFIX, Post};
use basin_protocol::machine::Label;
use basin_protocol::statement::{decode, encode, load};

use super::Saved;
use super::parts::{self, Parts};
use crate::keys;

pub struct Spares {
    parts: Parts,
}

impl Spares {
    /// Also returns all that they hold.
    pub fn open(pin_path: &Path) -> Result<(Self, Saved)> {
        let path = keys::parts_path(pin_path);
        let (parts, saved) =
            Parts::open(path.clone()).with_context(|| format!("cannot use {}", path.display()))?;
        Ok((Self { parts }, saved))
    }

    pub fn put(&mut self, label: &Label, value: &[u8]) {
        // A post's label is its hash, so one that is held has this value.
        if !self.parts.has(label) && brings_back_shares(label, value) {
            self.parts.put(label, value);
        }
    }

    pub fn erase(&mut self, label: &Label) {
        self.parts.erase(label);
    }

    /// Makes every change durable.
    pub fn sync(&mut self) -> Result<()> {
        let written = self.parts.write().and_then(|()| self.parts.wipe());
        written.with_context(|| format!("cannot write {}", self.parts.path.display()))
    }
}

/// The log's newest head among the spares of a witness, which may be running. It is public, and proves the key.
pub fn spare_head(pin_path: &Path) -> Result<Option<Vec<u8>>> {
    let path = keys::parts_path(pin_path);
    if !basin_archive::saved::exists(&path)? {
        return Ok(None);
    }
    let saved = parts::peek(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let heads = load(&saved, POST_PREFIX).filter_map(|post| match post {
        Post::Head(head) => Some(head),
        _ => None,
    });
    Ok(heads.max_by_key(|it| it.value.entry.slot).map(|it| encode(&it)))
}

pub fn brings_back_shares(Label(label): &Label, value: &[u8]) -> bool {
    label.starts_with(PART_PREFIX)
        || label.starts_with(POST_PREFIX)
            && matches!(decode(value), Ok(Post::Head(_) | Post::Entry(_) | Post::Dealing(_)))
}
