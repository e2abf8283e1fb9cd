//! A station's secrets on its disk: its shares, and the keys that open its pieces.

use std::collections::BTreeMap;

use basin_reading::Epoch;
use basin_threshold::{DecryptionKey, Share, Sharing};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::log::{KeyPost, SharingRef};
use crate::machine::{Action, Label, Saved};
use crate::statement::encode;

const SHARE_PREFIX: &str = "secret-share-";
const KEY_PREFIX: &str = "secret-key-";

/// K5: a share is saved with its sharing, so that it signs whatever becomes of the log.
pub struct HeldShare {
    pub name: SharingRef,
    pub sharing: Sharing,
    pub share: Share,
}

struct HeldKey {
    post: KeyPost,
    /// K1: the log's next slot when it was drawn. No plan in an earlier slot can name it.
    drawn_slot: u64,
    secret: DecryptionKey,
}

pub struct Vault {
    /// By the slot of the sharing's result.
    shares: BTreeMap<u64, HeldShare>,
    keys: BTreeMap<Epoch, HeldKey>,
}

impl Vault {
    pub fn open(saved: &Saved) -> Self {
        let shares = read(saved, SHARE_PREFIX).filter_map(
            |((name, sharing), secret): ((SharingRef, Sharing), _)| {
                let share = Share::from_bytes(secret, &sharing).ok()?;
                Some((name.id.slot, HeldShare { name, sharing, share }))
            },
        );
        let keys = read(saved, KEY_PREFIX).filter_map(
            |((post, drawn_slot), secret): ((KeyPost, u64), _)| {
                let secret = DecryptionKey::from_bytes(secret)?;
                Some((post.epoch, HeldKey { post, drawn_slot, secret }))
            },
        );
        Self { shares: shares.collect(), keys: keys.collect() }
    }

    pub fn share(&self, slot: u64) -> Option<&HeldShare> {
        self.shares.get(&slot)
    }

    /// Oldest first.
    pub fn shares(&self) -> impl DoubleEndedIterator<Item = &HeldShare> {
        self.shares.values()
    }

    /// The secret half of a posted key.
    pub fn key(&self, post: &KeyPost) -> Option<&DecryptionKey> {
        self.held_key(post).map(|held| &held.secret)
    }

    /// The first slot in which a plan could name this key, if it holds the secret.
    pub(super) fn drawn_slot(&self, post: &KeyPost) -> Option<u64> {
        self.held_key(post).map(|held| held.drawn_slot)
    }

    fn held_key(&self, post: &KeyPost) -> Option<&HeldKey> {
        self.keys.get(&post.epoch).filter(|held| held.post == *post)
    }

    pub(super) fn add_share(&mut self, held: HeldShare) -> Action {
        let slot = held.name.id.slot;
        let save = write(SHARE_PREFIX, slot, &(held.name, &held.sharing), &held.share.to_bytes());
        self.shares.insert(slot, held);
        save
    }

    pub(super) fn add_key(
        &mut self,
        post: KeyPost,
        drawn_slot: u64,
        secret: DecryptionKey,
    ) -> Action {
        let save = write(KEY_PREFIX, post.epoch, &(post, drawn_slot), &*secret.to_bytes());
        self.keys.insert(post.epoch, HeldKey { post, drawn_slot, secret });
        save
    }

    pub(super) fn erase_shares(&mut self, is_erased: impl Fn(&SharingRef) -> bool) -> Vec<Action> {
        let erased = self.shares.extract_if(.., |_, held| is_erased(&held.name));
        erased.map(|(slot, _)| Action::Erase(label(SHARE_PREFIX, slot))).collect()
    }

    pub(super) fn erase_keys(&mut self, is_erased: impl Fn(&KeyPost, u64) -> bool) -> Vec<Action> {
        let erased = self.keys.extract_if(.., |_, held| is_erased(&held.post, held.drawn_slot));
        erased.map(|(epoch, _)| Action::Erase(label(KEY_PREFIX, epoch))).collect()
    }
}

fn label(prefix: &str, number: u64) -> Label {
    Label(format!("{prefix}{number}"))
}

/// What is public, and then the secret, which is never copied into a buffer that is not wiped.
fn write(prefix: &str, number: u64, public: &impl Serialize, secret: &[u8]) -> Action {
    Action::Put(label(prefix, number), Zeroizing::new([&encode(public), secret].concat()))
}

fn read<'a, T: DeserializeOwned>(
    saved: &'a Saved,
    prefix: &'a str,
) -> impl Iterator<Item = (T, &'a [u8])> {
    let matching = saved.iter().filter(move |(label, _)| label.0.starts_with(prefix));
    matching.filter_map(|(_, bytes)| postcard::take_from_bytes(bytes).ok())
}
