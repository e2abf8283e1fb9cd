//! Every kind of value that a node saves, and the check that this build can read a disk.
//!
//! The store's checksums find damage, and a damaged value counts as lost. A value that passes them
//! and does not decode was written by another build. To carry on without it could drop a lock or a
//! share, so the node does not start. `tests/golden/saved.txt` freezes each encoding: a changed
//! type takes a new label.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, Scale, Signature};
use serde::de::DeserializeOwned;

use crate::agreement::Proposal;
use crate::consensus::{Lock, Settled};
use crate::keys::Vault;
use crate::log::{Countersigned, Erasure, Post, Record};
use crate::machine::{Label, Saved};
use crate::restart::mark::is_mark;
use crate::roster::Amendment;
use crate::signing::Memory;
use crate::statement::{Digest, decode};
use crate::station::{AdriftHour, SavedHour, StampedHour};
use crate::time::{Jump, Reservation};
use crate::verdict::Verdict;
use crate::voucher::VoucherSignature;

/// A driver keeps new readings under these labels until its archive is synced (D3).
pub const READING_PREFIX: &str = "reading-";
pub type SavedReading = (Epoch, i32, Signature);

type Decodes = fn(&[u8]) -> bool;

/// Each label, or its beginning if that ends in a hyphen, and what it holds.
pub const KINDS: &[(&str, Decodes)] = &[
    ("clock-jump", is::<Jump>),
    ("coordinator", is::<Memory>),
    ("countersigned", is::<Countersigned>),
    ("decides", is::<BTreeMap<Epoch, i32>>),
    ("erasure", is::<Erasure>),
    ("flood-base", is::<(Epoch, Scale, i64)>),
    ("flood-until", is::<Epoch>),
    ("lock-epochs-", is::<Lock<Verdict>>),
    ("lock-log-", is::<Lock<Record>>),
    ("lock-tentative-epochs-", is::<Lock<Verdict>>),
    ("long-mark", is_mark),
    ("lost-disk", is::<Epoch>),
    ("mark", is_mark),
    ("overdue", is::<Epoch>),
    ("parked", is::<Epoch>),
    ("permit-", is::<Settled<Verdict>>),
    ("post-", is::<Post>),
    ("precommits-", is::<Settled<Verdict>>),
    ("proposals-", is::<Vec<Proposal>>),
    (READING_PREFIX, is::<SavedReading>),
    ("reported-adrift-", is::<AdriftHour>),
    ("reported-ahead", is::<Epoch>),
    ("reported-hour-", |it| is::<SavedHour>(it) || is::<StampedHour>(it)),
    ("reported-next", is::<Reservation>),
    ("restored", is::<BTreeSet<Epoch>>),
    ("roster-", is::<Amendment>),
    ("secret-key-", Vault::is_key),
    ("secret-part-", is::<Post>),
    ("secret-share-", Vault::is_share),
    ("stations-time", is::<(u64, u64)>),
    ("undecided-", is::<Settled<Verdict>>),
    ("unvouched", is::<Vec<Digest>>),
    ("voucher", is::<VoucherSignature>),
];

fn is<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    decode::<T>(bytes).is_ok()
}

/// The row of [`KINDS`] that a label falls under. One that has none is no longer used.
pub fn kind_of(Label(label): &Label) -> Option<(&'static str, Decodes)> {
    let names = |name: &str| label == name || name.ends_with('-') && label.starts_with(name);
    KINDS.iter().copied().find(|(name, _)| names(name))
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the saved value `{0}` is undamaged, but this build cannot read it. Do not empty the directory, \
     for the key may be lost that way: run the release that wrote it"
)]
pub struct Unreadable(String);

/// A driver calls this before it builds a machine from a disk.
pub fn check(saved: &Saved) -> Result<(), Unreadable> {
    saved.iter().try_for_each(|(label, bytes)| match kind_of(label) {
        Some((_, decodes)) if !decodes(bytes) => Err(Unreadable(label.0.clone())),
        _ => Ok(()),
    })
}
