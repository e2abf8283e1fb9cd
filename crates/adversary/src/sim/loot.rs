//! Every key share that has fallen into bad hands, and whether together they give up the key.
//!
//! Liars erase nothing, so theirs are taken as they are saved. A station that turns liar, leaves or
//! is robbed gives up whatever is on its disk: its shares, and the keys that open its pieces of any
//! dealing ever posted. The arithmetic here is written apart from the product's.

use std::collections::BTreeMap;

use basin_protocol::keys::Vault;
use basin_protocol::log::{Dealt, Deed, POST_PREFIX, PlanResult, Post};
use basin_protocol::machine::{Label, Saved};
use basin_protocol::roster::Rosters;
use basin_protocol::statement::{Digest, Signed, decode};
use basin_reading::{NodeKey, Quorum};
use basin_threshold::{Holder, Share, Sharing};
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{NodeId, World};

type Points = BTreeMap<Holder, Scalar>;

#[derive(Default)]
pub struct Loot {
    /// In the order in which the first share of each sharing was taken.
    hauls: Vec<(Sharing, Points)>,
    places: BTreeMap<Digest, usize>,
    /// The posts that anybody has saved, which are public. Only dealings and results are kept.
    posts: BTreeMap<Label, Option<Post>>,
}

impl Loot {
    pub fn take(&mut self, sharing: &Sharing, share: &Share) {
        let place = *self.places.entry(Digest::of("loot", sharing)).or_insert(self.hauls.len());
        if place == self.hauls.len() {
            self.hauls.push((sharing.clone(), Points::new()));
        }
        let scalar = share.to_bytes()[1..].try_into().expect("a share is a seat and a scalar");
        self.hauls[place].1.insert(share.holder(), Scalar::from_bytes_mod_order(scalar));
    }

    pub(super) fn note_saved(&mut self, label: &Label, bytes: &[u8], is_honest: bool) {
        if label.0.starts_with(POST_PREFIX) && !self.posts.contains_key(label) {
            let is_of_use = |it: &Post| matches!(it, Post::Dealing(_) | Post::Entry(_));
            self.posts.insert(label.clone(), decode(bytes).ok().filter(is_of_use));
        } else if label.is_secret() && !is_honest {
            let vault = Vault::open(&Saved::from([(label.clone(), bytes.to_vec().into())]));
            vault.shares().for_each(|held| self.take(&held.sharing, &held.share));
        }
    }

    fn rob(&mut self, station: &NodeKey, vault: &Vault, rosters: &Rosters) {
        vault.shares().for_each(|held| self.take(&held.sharing, &held.share));
        let results = self.posts.values().flatten().filter_map(|post| match post {
            Post::Entry(entry) => match &entry.deed {
                Deed::Result(result) => Some(result),
                _ => None,
            },
            _ => None,
        });
        let open =
            |it: &PlanResult| Some((it.sharing.clone(), self.open(it, station, vault, rosters)?));
        for (sharing, share) in Vec::from_iter(results.filter_map(|result| open(result))) {
            self.take(&sharing, &share);
        }
    }

    /// K1: the share that a key on the disk gives, with the result's dealings.
    fn open(
        &self,
        result: &PlanResult,
        station: &NodeKey,
        vault: &Vault,
        rosters: &Rosters,
    ) -> Option<Share> {
        let (seat, key) = result.plan.key_of(station)?;
        let (secret, terms) = (vault.key(key)?, result.plan.terms(rosters));
        let piece = |(dealer, digest): (&Holder, &Digest)| {
            Some((*dealer, self.dealing(digest)?.reopen(&terms)?.open(secret, seat)?))
        };
        let pieces: Vec<_> = result.dealings.iter().map(piece).collect::<Option<_>>()?;
        let pieces = pieces.iter().map(|(dealer, piece)| (*dealer, piece)).collect();
        terms.combine_pieces(&result.sharing, seat, &pieces).ok()
    }

    fn dealing(&self, digest: &Digest) -> Option<&Signed<Dealt>> {
        match self.posts.get(&Label(format!("{POST_PREFIX}{digest}")))? {
            Some(Post::Dealing(dealt)) => Some(dealt),
            _ => None,
        }
    }

    pub fn shares(&self) -> usize {
        self.hauls.iter().map(|(_, points)| points.len()).sum()
    }

    pub fn most_of_one_sharing(&self) -> usize {
        self.hauls.iter().map(|(_, points)| points.len()).max().unwrap_or(0)
    }

    /// The key's secret, if the shares of some one sharing give it.
    pub fn key(&self) -> Option<Scalar> {
        let (_, points) = self.hauls.iter().find(|(sharing, points)| gives_key(sharing, points))?;
        Some(interpolate(points))
    }

    /// How the key could be had, if it could.
    pub fn breach(&self) -> Option<String> {
        // The newest share of every seat, whatever its sharing, as the sharings go by.
        let mut mixed = Points::new();
        self.hauls.iter().find_map(|(sharing, points)| {
            let needed = Quorum::of(sharing.holders()).honest_alone();
            mixed.extend(points);
            let some_quorum = mixed.clone().into_iter().take(needed).collect();
            if gives_key(sharing, points) {
                Some(format!("{} shares of one sharing give the key", points.len()))
            } else if sharing.threshold() != needed {
                Some(format!("a sharing has threshold {}, not {needed}", sharing.threshold()))
            } else if gives_key(sharing, &mixed) || gives_key(sharing, &some_quorum) {
                Some("shares of different sharings give the key".to_owned())
            } else {
                None
            }
        })
    }
}

fn gives_key(sharing: &Sharing, points: &Points) -> bool {
    EdwardsPoint::mul_base(&interpolate(points)).compress().to_bytes() == sharing.group_key()
}

/// The value at 0 of the polynomial through these points.
fn interpolate(points: &Points) -> Scalar {
    let x = |holder: &Holder| Scalar::from(u64::from(*holder) + 1);
    let term = |(own, y): (&Holder, &Scalar)| {
        let others = || points.keys().filter(|other| *other != own);
        let below: Scalar = others().map(|other| x(other) - x(own)).product();
        y * others().map(x).product::<Scalar>() * below.invert()
    };
    points.iter().map(term).sum()
}

impl World {
    /// Hands the liars this node's disk as it is now.
    pub fn seize_disk(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        self.history.loot.rob(&node.member.key, &node.disk.vault(), &self.rosters);
    }
}
