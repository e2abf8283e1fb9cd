//! A station's secrets on its disk: its shares, and the keys that open its pieces.

use std::collections::BTreeMap;

use basin_reading::Epoch;
use basin_threshold::{DecryptionKey, Share, Sharing};
use serde::Serialize;
use zeroize::Zeroizing;

use crate::log::{KeyPost, SharingRef};
use crate::machine::{Action, Label, Saved};
use crate::roster::EntryId;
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
    is_saved: bool,
    /// Format 3 saved no slot.
    is_dated: bool,
}

impl HeldKey {
    fn save(&self) -> Action {
        write(key_label(self.post.epoch), &(self.post, self.drawn_slot), &*self.secret.to_bytes())
    }
}

pub struct Vault {
    /// By the sharing's result. If the log has forked, a slot has two, and only an erasure takes either.
    shares: BTreeMap<EntryId, (Label, HeldShare)>,
    keys: BTreeMap<Epoch, HeldKey>,
}

impl Vault {
    pub fn open(saved: &Saved) -> Self {
        let shares = read(saved, SHARE_PREFIX, decode_share)
            .map(|(label, held)| (held.name.id, (label.clone(), held)));
        let keys = read(saved, KEY_PREFIX, decode_key).map(|(_, held)| (held.post.epoch, held));
        Self { shares: shares.collect(), keys: keys.collect() }
    }

    pub fn is_share(bytes: &[u8]) -> bool {
        decode_share(bytes).is_some()
    }

    pub fn is_key(bytes: &[u8]) -> bool {
        decode_key(bytes).is_some()
    }

    /// Of any sharing in this slot.
    pub fn share(&self, slot: u64) -> Option<&HeldShare> {
        self.shares().find(|held| held.name.id.slot == slot)
    }

    pub fn share_of(&self, sharing: &SharingRef) -> Option<&HeldShare> {
        self.shares.get(&sharing.id).map(|(_, held)| held)
    }

    /// Oldest first.
    pub fn shares(&self) -> impl DoubleEndedIterator<Item = &HeldShare> {
        self.shares.values().map(|(_, held)| held)
    }

    /// The secret half of a posted key.
    pub fn key(&self, post: &KeyPost) -> Option<&DecryptionKey> {
        self.held_key(post).map(|held| &held.secret)
    }

    /// The first slot in which a plan could name this key, if it holds the secret.
    pub(super) fn drawn_slot(&self, post: &KeyPost) -> Option<u64> {
        self.held_key(post).map(|held| held.drawn_slot)
    }

    pub(super) fn has_a_key_from_before(&self, slot: u64) -> bool {
        self.keys.values().any(|held| held.drawn_slot < slot)
    }

    fn held_key(&self, post: &KeyPost) -> Option<&HeldKey> {
        self.keys.get(&post.epoch).filter(|held| held.post == *post)
    }

    pub(super) fn add_share(&mut self, held: HeldShare) -> Action {
        let id @ EntryId { slot, digest } = held.name.id;
        let rival = self.share(slot).map(|_| format!("-{digest}")).unwrap_or_default();
        let label = Label(format!("{SHARE_PREFIX}{slot}{rival}"));
        let save = write(label.clone(), &(held.name, &held.sharing), &held.share.to_bytes());
        self.shares.insert(id, (label, held));
        save
    }

    pub(super) fn add_key(
        &mut self,
        post: KeyPost,
        drawn_slot: u64,
        secret: DecryptionKey,
    ) -> Action {
        let held = HeldKey { post, drawn_slot, secret, is_saved: true, is_dated: true };
        let save = held.save();
        self.keys.insert(post.epoch, held);
        save
    }

    /// K1: the keys that have no slot count as drawn in this one.
    pub(super) fn date_keys(&mut self, slot: u64) -> Vec<Action> {
        let date = |held: &mut HeldKey| {
            (held.drawn_slot, held.is_dated) = (slot, true);
            held.save()
        };
        self.keys.values_mut().filter(|it| !it.is_dated).map(date).collect()
    }

    /// K1: the keys that were drawn before this slot are held in memory alone.
    pub(super) fn save_keys_from(&mut self, slot: u64) -> Vec<Action> {
        let misplaced = self.keys.values_mut().filter(|it| it.is_saved != (it.drawn_slot >= slot));
        let put_right = |held: &mut HeldKey| {
            held.is_saved = !held.is_saved;
            if held.is_saved { held.save() } else { Action::Erase(key_label(held.post.epoch)) }
        };
        misplaced.map(put_right).collect()
    }

    pub(super) fn erase_shares(&mut self, is_erased: impl Fn(&SharingRef) -> bool) -> Vec<Action> {
        let erased = self.shares.extract_if(.., |_, (_, held)| is_erased(&held.name));
        erased.map(|(_, (label, _))| Action::Erase(label)).collect()
    }

    pub(super) fn erase_keys(&mut self, is_erased: impl Fn(&KeyPost, u64) -> bool) -> Vec<Action> {
        let erased = self.keys.extract_if(.., |_, held| is_erased(&held.post, held.drawn_slot));
        erased.map(|(epoch, _)| Action::Erase(key_label(epoch))).collect()
    }
}

fn key_label(epoch: Epoch) -> Label {
    Label(format!("{KEY_PREFIX}{epoch}"))
}

/// What is public, and then the secret, which is never copied into a buffer that is not wiped.
fn write(label: Label, public: &impl Serialize, secret: &[u8]) -> Action {
    Action::Put(label, Zeroizing::new([&encode(public), secret].concat()))
}

fn slot_and_key(bytes: &[u8]) -> Option<(Option<u64>, DecryptionKey)> {
    DecryptionKey::from_bytes(bytes).map(|secret| (None, secret)).or_else(|| {
        let (drawn_slot, secret) = postcard::take_from_bytes(bytes).ok()?;
        Some((Some(drawn_slot), DecryptionKey::from_bytes(secret)?))
    })
}

fn decode_share(bytes: &[u8]) -> Option<HeldShare> {
    let ((name, sharing), secret) = postcard::take_from_bytes(bytes).ok()?;
    Some(HeldShare { name, share: Share::from_bytes(secret, &sharing).ok()?, sharing })
}

fn decode_key(bytes: &[u8]) -> Option<HeldKey> {
    let (post, rest) = postcard::take_from_bytes(bytes).ok()?;
    let (slot, secret) = slot_and_key(rest)?;
    let (drawn_slot, is_dated) = (slot.unwrap_or(0), slot.is_some());
    Some(HeldKey { post, drawn_slot, secret, is_saved: true, is_dated })
}

fn read<'a, T>(
    saved: &'a Saved,
    prefix: &'a str,
    decode: fn(&[u8]) -> Option<T>,
) -> impl Iterator<Item = (&'a Label, T)> {
    let matching = saved.iter().filter(move |(label, _)| label.0.starts_with(prefix));
    matching.filter_map(move |(label, bytes)| Some((label, decode(bytes)?)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Reach;

    #[test]
    fn k5_a_share_is_not_one_of_another_sharing_in_the_same_slot() {
        let vault = Vault::open(&Reach::founded(4).disks[0]);
        let own = vault.shares().next().unwrap().name;
        let rival = SharingRef { id: EntryId { digest: Default::default(), ..own.id }, ..own };
        assert_eq!([own, rival].map(|it| vault.share_of(&it).is_some()), [true, false]);
    }
}
