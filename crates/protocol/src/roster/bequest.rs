//! How the authority hands a lost station's share to the newcomer that takes its seat (K9).
//!
//! A share's parts open under a *sealing key*, which its holder and the authority can each work out
//! from their own secret and the other's public key. The authority's key is thus the reach's
//! *rebuild key*. A swap may carry a *bequest*: that sealing key, for the newcomer alone. The witnesses
//! then give this *heir* the seat's parts, and it deals the share in the next sharing.
//!
//! **Why nobody else learns a share.** The authority never sees a part, and a witness never sees a
//! sealing key. Each sealing key serves one seat of one sharing, so an heir learns one share, as its
//! predecessor did. It is no identity, so it cannot be used to fetch parts without an order.

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use zeroize::Zeroizing;

use super::{Change, Keep, KnownRoster, Rosters};
use crate::identity::{Identity, wiping_the_stack};
use crate::seats::Seat;
use crate::statement::encode;

/// For each sharing, the sealing key of the seat's parts, encrypted for the heir. A plan leaves
/// those blank, and the signer fills them in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest(pub Vec<(Keep, [u8; 32])>);

/// The key that seals one holder's parts of a sharing. One of the two is that holder, and the other
/// is the authority of the sharing's roster.
pub fn sealing_key(own: &Identity, other: &NodeKey, sharing: Keep) -> Zeroizing<[u8; 32]> {
    agree(own, other, &("basin sealing key v2", sharing))
}

/// Encrypts or decrypts a sealing key between the authority and an heir. The pad serves one key only.
fn mask(key: &[u8; 32], own: &Identity, other: &NodeKey, of: (Keep, Seat)) -> Zeroizing<[u8; 32]> {
    let mut pad = agree(own, other, &("basin bequest v1", of));
    pad.iter_mut().zip(key).for_each(|(pad, key)| *pad ^= key);
    pad
}

fn agree(own: &Identity, other: &NodeKey, purpose: &impl Serialize) -> Zeroizing<[u8; 32]> {
    let secret = own.secret_with(other);
    wiping_the_stack(|| {
        let hash = Sha256::new_with_prefix(encode(purpose)).chain_update(secret.as_slice());
        Zeroizing::new(hash.finalize().into())
    })
}

impl Bequest {
    /// Every seat of the largest reach must fit in one list.
    pub const MAX_SHARINGS: usize = 3;

    pub fn blank(sharings: impl IntoIterator<Item = Keep>) -> Self {
        Self(sharings.into_iter().map(|it| (it, [0; 32])).collect())
    }

    /// Then it is no bequest, and its swap is an ordinary one.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn sharings(&self) -> impl Iterator<Item = Keep> {
        self.0.iter().map(|(sharing, _)| *sharing)
    }

    /// Those who held this station's seat in its sharings.
    pub fn holders(&self, rosters: &Rosters, lost: &NodeKey) -> impl Iterator<Item = NodeKey> {
        self.sharings().filter_map(move |it| Some(rosters.holder_of(it, lost)?.1))
    }

    /// Fills in the keys for this heir. `authorities` are the present one, and then any former ones
    /// that are at hand. It leaves out each sharing whose authority is not among them.
    ///
    /// A seat that a resize has added since these sharings has no share, so its keys stay blank. Its swap
    /// is a rebuild all the same, because an ordinary swap would wait for a sharing that needs the lost.
    #[must_use]
    pub fn filled_in(
        &self,
        rosters: &Rosters,
        (lost, heir): (&NodeKey, &NodeKey),
        authorities: &[&Identity],
    ) -> Self {
        if self.holders(rosters, lost).next().is_none() && !rosters.is_dropped(lost) {
            return Self::blank(self.sharings());
        }
        let fill = |sharing: Keep| {
            let roster = rosters.get(sharing.generation)?;
            let authority = authorities.iter().find(|it| it.key() == roster.settings.authority)?;
            let (seat, holder) = rosters.holder_of(sharing, lost)?;
            let key = sealing_key(authority, &holder, sharing);
            Some((sharing, *mask(&key, authorities.first()?, heir, (sharing, seat))))
        };
        Self(self.sharings().filter_map(fill).collect())
    }
}

/// A bequest that has been enacted, as far as it concerns one sharing.
pub struct Inheritance {
    pub heir: NodeKey,
    /// The authority that signed it.
    giver: NodeKey,
    of: (Keep, Seat),
    masked: [u8; 32],
}

impl Inheritance {
    pub fn sealing_key(&self, heir: &Identity) -> Zeroizing<[u8; 32]> {
        mask(&self.masked, heir, &self.giver, self.of)
    }
}

impl Change {
    /// `None` unless it is a rebuild.
    pub fn bequest(&self) -> Option<&Bequest> {
        let (Self::SwapCalibrated { bequest, .. } | Self::Reseat { bequest, .. }) = self else {
            return None;
        };
        (!bequest.is_empty()).then_some(bequest)
    }

    /// The station whose seat this rebuild is for, while that seat is still to be filled.
    pub fn lost_station(&self, rosters: &Rosters) -> Option<&NodeKey> {
        let (lost, _) = self.bequest().and(self.swap())?;
        let is_open = match self {
            Self::Reseat { .. } => rosters.is_dropped(lost),
            _ => {
                [*lost, lost.vacated()].iter().any(|it| rosters.newest().station_seat(it).is_some())
            }
        };
        is_open.then_some(lost)
    }
}

impl KnownRoster {
    pub fn bequest(&self) -> Option<&Bequest> {
        self.amendment.as_ref()?.change.bequest()
    }
}

impl Rosters {
    /// Where this station's last seat was in the sharing's roster, and who held it there.
    pub fn holder_of(&self, sharing: Keep, station: &NodeKey) -> Option<(Seat, NodeKey)> {
        let (generation, seat) = self.last_seat(station)?;
        let seat = self.follow_seat(seat, generation, sharing.generation)?;
        Some((seat, self.get(sharing.generation)?.station_key(seat)?))
    }

    /// What has been left of this seat of the sharing to the station that has it in the roster `generation`.
    pub fn inheritance(&self, sharing: Keep, seat: Seat, generation: u64) -> Option<Inheritance> {
        let present = self.follow_seat(seat, sharing.generation, generation)?;
        let heir = self.get(generation)?.station_key(present)?;
        let mut later = self.since(sharing.generation).iter();
        let seating = later.find(|it| it.station_seat(&heir).is_some())?;
        let (_, masked) = *seating.bequest()?.0.iter().find(|(it, _)| *it == sharing)?;
        let giver = seating.settings.authority;
        (seating.generation > sharing.generation).then_some(Inheritance {
            heir,
            giver,
            of: (sharing, seat),
            masked,
        })
    }

    /// Who deals this seat's share under the roster `generation`: its heir, or else its holder.
    pub fn dealer(&self, sharing: Keep, seat: Seat, generation: u64) -> Option<NodeKey> {
        let heir = self.inheritance(sharing, seat, generation).map(|it| it.heir);
        heir.or_else(|| self.get(sharing.generation)?.station_key(seat))
    }
}
