//! Feldman's verifiable secret sharing, for making a key and for sharing it anew.
//!
//! At first each dealer shares a fresh secret, and proves that it knows it, so that it cannot
//! cancel the others'; the key is the sum (Pedersen). Later each dealer shares its own share, which
//! everybody checks against its public share; the new shares are the Lagrange combination
//! (Desmedt and Jajodia; Wong, Wang and Wing). Either way, one honest dealer among those combined
//! makes the new polynomial independent of every earlier one.
//!
//! A dealing has exactly `threshold` commitments, all of prime order: more would raise the
//! threshold, and fewer lower it. A holder who gave no key gets no piece, and nobody ever reveals
//! one on its behalf.
//!
//! Testing the order of every commitment costs more than the rest of a ceremony. So dealings can be
//! [screened](Dealing::screen) without that, and [`Terms::combine`] tests only their sum. Every
//! equation that a dealing satisfies holds for the prime-order parts of its points too. So a sum of
//! prime order is the very one that those parts, as sound dealings, would have made.

mod commitments;
mod excerpt;

use std::collections::BTreeMap;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand_core::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use self::commitments::SignedCommitments;
pub use self::excerpt::{Excerpt, Receipt};
use crate::encryption::{Ciphertext, Disclosure, Knowledge, Role, Route};
use crate::group;
use crate::{DecryptionKey, EncryptionKey, Error, Holder, Recipient, Share, Sharing};

/// What everybody in one ceremony agrees on before it starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// Names the ceremony. No proof or ciphertext is of use under another name.
    pub ceremony: [u8; 32],
    pub threshold: usize,
    pub holders: usize,
    /// The sharing that the dealers hold shares of, or `None` to make a new key.
    pub previous: Option<Sharing>,
}

/// One dealer's commitments and encrypted pieces, as they travel: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealing {
    commitments: SignedCommitments,
    key: EncryptionKey,
    pieces: BTreeMap<Holder, Ciphertext>,
}

/// A dealing that is sound in all that can be seen without opening a piece, though if it was only
/// screened, its commitments may have a part of small order.
#[derive(Clone, Debug)]
pub struct CheckedDealing {
    ceremony: [u8; 32],
    dealer: Holder,
    commitments: Vec<EdwardsPoint>,
    key: EdwardsPoint,
    pieces: BTreeMap<Holder, Ciphertext>,
}

/// What one dealer gave one holder, checked against the dealer's commitments.
pub struct Piece(Box<Zeroizing<Scalar>>);

/// Lets anybody open one ciphertext, and no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint(Disclosure);

impl Dealing {
    /// Shares `share`, or a fresh secret if there is none yet.
    pub fn new(
        terms: &Terms,
        dealer: Holder,
        share: Option<&Share>,
        recipients: &[Recipient],
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Self {
        let mut polynomial = Zeroizing::new(Vec::with_capacity(terms.threshold));
        polynomial.push(share.map_or_else(|| Scalar::random(rng), |share| *share.secret()));
        polynomial.extend((1..terms.threshold).map(|_| Scalar::random(rng)));
        let commit = |coefficient| EdwardsPoint::mul_base(coefficient).compress().to_bytes();

        let (secret_key, key) =
            DecryptionKey::draw_for(&terms.statement(Role::DealerKey, dealer), rng);
        let dealer_key = secret_key.point();
        let encrypt = |&recipient: &Recipient| {
            let route = Route { ceremony: terms.ceremony, dealer, dealer_key, recipient };
            let piece = Zeroizing::new(group::evaluate(&polynomial, recipient.holder()));
            let key = route.key(&secret_key.agree(recipient.point()));
            (recipient.holder(), Ciphertext::seal(&key, &piece))
        };
        let points = Vec::from_iter(polynomial.iter().map(commit));
        let statement = commitments::statement(terms, dealer, &points);
        let knowledge = Knowledge::prove(&polynomial[0], &statement, rng);
        Self {
            commitments: SignedCommitments { points, knowledge },
            key,
            pieces: recipients.iter().map(encrypt).collect(),
        }
    }

    pub fn check(&self, terms: &Terms, dealer: Holder) -> Result<CheckedDealing, Error> {
        let dealing = self.unpack(terms, dealer)?;
        if dealing.is_of_prime_order() { self.if_proved(terms, dealing) } else { Err(Error::Point) }
    }

    /// All of [`check`](Self::check) but [`CheckedDealing::is_of_prime_order`].
    pub fn screen(&self, terms: &Terms, dealer: Holder) -> Result<CheckedDealing, Error> {
        self.if_proved(terms, self.unpack(terms, dealer)?)
    }

    /// A dealing that was saved up to data format 9 has a proof that covers no commitment.
    fn if_proved(&self, terms: &Terms, dealing: CheckedDealing) -> Result<CheckedDealing, Error> {
        let covers = |points| {
            let statement = commitments::statement(terms, dealing.dealer, points);
            self.commitments.knowledge.check(dealing.commitments[0], &statement)
        };
        covers(&self.commitments.points).or_else(|_| covers(&[]))?;
        Ok(dealing)
    }

    fn unpack(&self, terms: &Terms, dealer: Holder) -> Result<CheckedDealing, Error> {
        if self.pieces.len() > terms.holders {
            return Err(Error::Shape);
        }
        let commitments = self.commitments.screen(terms, dealer)?;
        let key = self.key.check_for(&terms.statement(Role::DealerKey, dealer))?;
        let pieces = self.pieces.clone();
        Ok(CheckedDealing { ceremony: terms.ceremony, dealer, commitments, key, pieces })
    }
}

impl CheckedDealing {
    pub fn dealer(&self) -> Holder {
        self.dealer
    }

    #[must_use]
    pub fn is_of_prime_order(&self) -> bool {
        self.commitments.iter().all(group::is_torsion_free)
    }

    /// The holders for whom it has a ciphertext, in order.
    pub fn holders(&self) -> impl Iterator<Item = Holder> {
        self.pieces.keys().copied()
    }

    /// `None` if the piece is missing or bad, which is ground to [`complain`](Self::complain).
    pub fn open(&self, key: &DecryptionKey, holder: Holder) -> Option<Piece> {
        self.open_with(&self.route(key.recipient(holder)), &key.agree(self.key))
    }

    /// Publishing this shows the piece to everybody, so it is only for a piece that is bad.
    pub fn complain(
        &self,
        key: &DecryptionKey,
        holder: Holder,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Complaint {
        Complaint(key.disclose(&self.route(key.recipient(holder)), rng))
    }

    /// Whether the complaint proves that the dealer cheated this recipient.
    #[must_use]
    pub fn is_convicted_by(&self, complaint: &Complaint, recipient: Recipient) -> bool {
        let route = self.route(recipient);
        complaint.0.check(&route).is_some_and(|shared| self.open_with(&route, &shared).is_none())
    }

    fn route(&self, recipient: Recipient) -> Route {
        Route { ceremony: self.ceremony, dealer: self.dealer, dealer_key: self.key, recipient }
    }

    fn open_with(&self, route: &Route, shared: &EdwardsPoint) -> Option<Piece> {
        let holder = route.recipient.holder();
        let piece = self.pieces.get(&holder)?.open(&route.key(shared))?;
        let expected = group::evaluate_commitments(&self.commitments, holder);
        (EdwardsPoint::mul_base(&piece) == expected).then(|| Piece(Box::new(piece)))
    }
}

impl Terms {
    /// The fewest dealings that make a sharing: as many as could sign.
    pub fn dealings_needed(&self) -> usize {
        self.previous.as_ref().map_or(self.threshold, Sharing::threshold)
    }

    /// The sharing that these dealings make together. [`Error::Point`] unless it is of prime order.
    pub fn combine(&self, dealings: &[&CheckedDealing]) -> Result<Sharing, Error> {
        self.add_up(dealings.iter().map(|it| (it.dealer, &it.commitments[..])).collect())
    }

    fn add_up(&self, by_dealer: BTreeMap<Holder, &[EdwardsPoint]>) -> Result<Sharing, Error> {
        let weights = self.weights(by_dealer.keys())?;
        let mut points = Vec::with_capacity(self.threshold);
        for degree in 0..self.threshold {
            let terms = by_dealer.values().map(|it| it.get(degree).copied());
            points
                .push(EdwardsPoint::optional_multiscalar_mul(&weights, terms).ok_or(Error::Shape)?);
        }
        Sharing::from_points(&points, self.holders)
    }

    /// One holder's share of that sharing, from its piece of each of the same dealings, by dealer.
    /// Anybody can make up a sharing and pieces that fit it, so the caller has checked that it is their sum.
    pub fn combine_pieces(
        &self,
        sharing: &Sharing,
        holder: Holder,
        pieces: &BTreeMap<Holder, &Piece>,
    ) -> Result<Share, Error> {
        let weights = self.weights(pieces.keys())?;
        let weighted = pieces.values().zip(&weights).map(|(piece, weight)| **piece.0 * weight);
        Share::checked(holder, &Zeroizing::new(weighted.sum()), sharing)
    }

    fn weights<'a>(&self, dealers: impl Iterator<Item = &'a Holder>) -> Result<Vec<Scalar>, Error> {
        let dealers: Vec<Holder> = dealers.copied().collect();
        if dealers.len() < self.dealings_needed() {
            return Err(Error::Dealers);
        }
        Ok(match self.previous {
            Some(_) => group::lagrange_weights(&dealers, &dealers),
            None => vec![Scalar::ONE; dealers.len()],
        })
    }

    pub(crate) fn statement(&self, role: Role, owner: Holder) -> Vec<u8> {
        [b"basin knowledge v1\n".as_slice(), &self.ceremony, &[role as u8, owner]].concat()
    }
}
