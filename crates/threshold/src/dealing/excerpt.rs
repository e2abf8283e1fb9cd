//! One holder's piece of a dealing, without the commitments and the other holders' pieces.
//!
//! Whoever holds the whole dealing works out the point that the piece must be the logarithm of, and
//! hashes that into a *receipt*. The holder gets the same receipt from its piece only if the piece is
//! good. All that goes into it is public, so it says nothing of the piece.

use curve25519_dalek::EdwardsPoint;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Dealing, Piece};
use crate::encryption::{Ciphertext, Route};
use crate::group::{self, PointBytes};
use crate::{DecryptionKey, Holder};

/// A collision serves only in the ceremony for which it was found, and only to put a complaint off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt([u8; 16]);

/// It proves nothing against the dealer, so a complaint is only ever of a whole dealing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub dealer: Holder,
    pub receipt: Receipt,
    dealer_key: PointBytes,
    piece: Ciphertext,
}

impl Dealing {
    /// Each holder's excerpt of a dealing that has been checked.
    pub fn excerpts(&self, ceremony: &[u8; 32], dealer: Holder) -> Vec<(Holder, Excerpt)> {
        let commitments =
            Vec::from_iter(self.commitments.points.iter().flat_map(group::large_order_point));
        let excerpt = |(&holder, &piece): (&Holder, &Ciphertext)| {
            let (receipt, dealer_key) = (Receipt([0; 16]), self.key.point);
            let blank = Excerpt { dealer, receipt, dealer_key, piece };
            let expected = group::evaluate_commitments(&commitments, holder);
            (holder, Excerpt { receipt: blank.receipt_for(ceremony, holder, expected), ..blank })
        };
        self.pieces.iter().map(excerpt).collect()
    }
}

impl Excerpt {
    /// `None` unless the piece gives the excerpt's receipt.
    pub fn open(&self, ceremony: &[u8; 32], key: &DecryptionKey, holder: Holder) -> Option<Piece> {
        let dealer_key = group::large_order_point(&self.dealer_key)?.mul_by_cofactor();
        let (dealer, recipient) = (self.dealer, key.recipient(holder));
        let route = Route { ceremony: *ceremony, dealer, dealer_key, recipient };
        let piece = self.piece.open(&route.key(&key.agree(dealer_key)))?;
        let receipt = self.receipt_for(ceremony, holder, EdwardsPoint::mul_base(&piece));
        (receipt == self.receipt).then(|| Piece(Box::new(piece)))
    }

    fn receipt_for(&self, ceremony: &[u8; 32], holder: Holder, point: EdwardsPoint) -> Receipt {
        let hash = Sha256::new_with_prefix(b"basin receipt v1")
            .chain_update(ceremony)
            .chain_update([self.dealer, holder])
            .chain_update(self.dealer_key)
            .chain_update(self.piece.to_bytes())
            .chain_update(point.compress().as_bytes())
            .finalize();
        Receipt(std::array::from_fn(|at| hash[at]))
    }
}
