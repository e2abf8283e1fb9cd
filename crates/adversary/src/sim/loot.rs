//! Every key share that has fallen into bad hands, and whether together they give up the key.
//!
//! Liars erase nothing, so theirs are taken as they are saved, those of failed attempts too. A
//! station that turns liar, or leaves, gives up whatever is on its disk. The arithmetic here is
//! written apart from the product's.

use std::collections::BTreeMap;

use basin_protocol::keeper::Vault;
use basin_protocol::machine::Label;
use basin_protocol::statement::{Digest, digest};
use basin_reading::Quorum;
use basin_threshold::{Holder, Share, Sharing};
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{NodeId, World};

type Points = BTreeMap<Holder, Scalar>;

#[derive(Default)]
pub struct Loot {
    /// In the order in which the first share of each sharing was taken.
    hauls: Vec<(Sharing, Points)>,
    places: BTreeMap<Digest, usize>,
}

impl Loot {
    pub fn take(&mut self, sharing: &Sharing, share: &Share) {
        let place = *self.places.entry(digest("loot", sharing)).or_insert(self.hauls.len());
        if place == self.hauls.len() {
            self.hauls.push((sharing.clone(), Points::new()));
        }
        let scalar = share.to_bytes()[1..].try_into().expect("a share is a seat and a scalar");
        self.hauls[place].1.insert(share.holder(), Scalar::from_bytes_mod_order(scalar));
    }

    pub(super) fn take_saved(&mut self, label: &Label, bytes: &[u8]) {
        if let Some((tag, share)) =
            Vault::holds_a_share(label).then(|| Vault::decode(bytes)).flatten()
        {
            self.take(&tag.sharing, &share);
        }
    }

    pub fn shares(&self) -> usize {
        self.hauls.iter().map(|(_, points)| points.len()).sum()
    }

    pub fn most_of_one_sharing(&self) -> usize {
        self.hauls.iter().map(|(_, points)| points.len()).max().unwrap_or(0)
    }

    /// The key's secret, if the shares of some one generation give it.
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
                Some(format!("{} shares of one generation give the key", points.len()))
            } else if sharing.threshold() != needed {
                Some(format!("a generation has threshold {}, not {needed}", sharing.threshold()))
            } else if gives_key(sharing, &mixed) || gives_key(sharing, &some_quorum) {
                Some("shares of different generations give the key".to_owned())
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
        for (label, bytes) in &self.nodes[id].disk.values {
            self.history.loot.take_saved(label, bytes);
        }
    }
}
