//! A dealing's commitments with its dealer's signature on them, and none of its pieces.
//!
//! The dealer's proof that it knows its share is a Schnorr signature under that share, and covers the
//! commitments. So a holder that has only excerpts can check that its pieces are the dealers' own.
//! The sum alone would not show that, since one lying dealer can cancel the others' commitments.

use std::collections::BTreeMap;

use curve25519_dalek::EdwardsPoint;
use serde::{Deserialize, Serialize};

use super::{Dealing, Piece, Terms};
use crate::encryption::{Knowledge, Role};
use crate::group::{self, PointBytes};
use crate::{Error, Holder, Share, Sharing};

/// As they travel: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCommitments {
    pub(super) points: Vec<PointBytes>,
    pub(super) knowledge: Knowledge,
}

/// What the dealer signs.
pub(super) fn statement(terms: &Terms, dealer: Holder, points: &[PointBytes]) -> Vec<u8> {
    [&terms.statement(Role::DealtSecret, dealer), points.as_flattened()].concat()
}

impl SignedCommitments {
    /// The points, if they are as many as the threshold and begin with the dealer's public share.
    pub(super) fn screen(&self, terms: &Terms, dealer: Holder) -> Result<Vec<EdwardsPoint>, Error> {
        if self.points.len() != terms.threshold {
            return Err(Error::Shape);
        }
        let points = self.points.iter().map(group::large_order_point);
        let points: Vec<_> = points.collect::<Option<_>>().ok_or(Error::Point)?;
        let &secret = points.first().ok_or(Error::Shape)?;
        match &terms.previous {
            Some(previous) if previous.public_share(dealer)? != secret => Err(Error::Secret),
            _ => Ok(points),
        }
    }

    /// The points, if the dealer has signed them.
    pub fn check(&self, terms: &Terms, dealer: Holder) -> Result<Vec<EdwardsPoint>, Error> {
        let points = self.screen(terms, dealer)?;
        self.knowledge.check(points[0], &statement(terms, dealer, &self.points)).map(|()| points)
    }
}

impl Dealing {
    pub fn commitments(&self) -> &SignedCommitments {
        &self.commitments
    }
}

impl Terms {
    /// One holder's share, if these dealers have signed commitments that add up to the sharing, and
    /// `pieces` has a piece of each that fits them.
    pub fn combine_signed(
        &self,
        (sharing, holder): (&Sharing, Holder),
        commitments: &BTreeMap<Holder, SignedCommitments>,
        pieces: &[(Holder, &Piece)],
    ) -> Result<Share, Error> {
        let (mut checked, mut fitting) = (BTreeMap::new(), BTreeMap::new());
        for (&dealer, signed) in commitments {
            let points = signed.check(self, dealer)?;
            let expected = group::evaluate_commitments(&points, holder);
            let mut of_the_dealer = pieces.iter().filter(|it| it.0 == dealer).map(|it| it.1);
            let piece = of_the_dealer.find(|it| EdwardsPoint::mul_base(&it.0) == expected);
            fitting.insert(dealer, piece.ok_or(Error::Share)?);
            checked.insert(dealer, points);
        }
        if self.add_up(checked.iter().map(|(dealer, it)| (*dealer, &it[..])).collect())? != *sharing
        {
            return Err(Error::Share);
        }
        self.combine_pieces(sharing, holder, &fitting)
    }
}
