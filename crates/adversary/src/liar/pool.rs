//! The gang's secrets: what this liar has ever saved, and the shares that its fellows have whispered.

use std::collections::{BTreeMap, VecDeque};

use basin_protocol::keys::Vault;
use basin_protocol::log::KeyPost;
use basin_protocol::machine::{Label, Saved};
use basin_protocol::seats::Seat;
use basin_threshold::{DecryptionKey, Share};
use zeroize::Zeroizing;

#[derive(Default)]
pub struct Pool {
    /// One for each of its newest secrets, which it keeps when the honest node erases them.
    own: VecDeque<Vault>,
    /// The slot of the sharing that `shares` belong to.
    sharing: u64,
    shares: BTreeMap<Seat, Share>,
}

impl Pool {
    const OWN_KEPT: usize = 32;

    pub fn read_saved(&mut self, label: &Label, bytes: &Zeroizing<Vec<u8>>) {
        if label.is_secret() && !label.0.starts_with(basin_protocol::log::PART_PREFIX) {
            self.own.push_front(Vault::open(&Saved::from([(label.clone(), bytes.clone())])));
            self.own.truncate(Self::OWN_KEPT);
        }
    }

    pub fn own_share(&self, sharing: u64) -> Option<&Share> {
        self.own.iter().find_map(|vault| vault.share(sharing)).map(|held| &held.share)
    }

    pub fn own_key(&self, post: &KeyPost) -> Option<&DecryptionKey> {
        self.own.iter().find_map(|vault| vault.key(post))
    }

    /// What has been gathered of this sharing.
    pub fn shares(&self, sharing: u64) -> impl Iterator<Item = &Share> {
        self.shares.values().filter(move |_| self.sharing == sharing)
    }

    pub fn add(&mut self, sharing: u64, share: Share) {
        if std::mem::replace(&mut self.sharing, sharing) != sharing {
            self.shares.clear();
        }
        self.shares.insert(share.holder(), share);
    }
}
