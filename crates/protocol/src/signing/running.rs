//! One attempt at a coordinator, from its calls until it has every share (S2).

use std::collections::BTreeMap;

use basin_threshold::{Commitment, Error, NonceName, Request, Session, Sharing, SignatureShare};

use super::Attempt;
use crate::seats::{Seat, Seats};

#[derive(Clone)]
pub struct Running {
    pub number: u32,
    pub began_ms: u64,
    /// The signers, each with the nonce that is in the sum.
    pub nonces: BTreeMap<Seat, NonceName>,
    /// In a probe, the signers who are called only when the suspects have answered.
    pub uncalled: Seats,
    request: Request,
    session: Session,
    shares: BTreeMap<Seat, SignatureShare>,
    /// As a rule only the sum of all is checked. These must be before their signers are called again.
    unexamined: Seats,
}

impl Running {
    pub fn new(
        number: u32,
        began_ms: u64,
        nonces: BTreeMap<Seat, NonceName>,
        (session, request): (Session, Request),
    ) -> Self {
        let (uncalled, shares, unexamined) = Default::default();
        Self { number, began_ms, nonces, uncalled, request, session, shares, unexamined }
    }

    /// Whether every signer has been called, and none has answered.
    pub fn is_untouched(&self) -> bool {
        self.uncalled.is_empty() && self.shares.is_empty()
    }

    /// Another attempt, in which this station has the place of the first signer.
    pub fn with_another_signer(
        &self,
        (seat, offered): (Seat, Commitment),
        sharing: &Sharing,
        text: &[u8],
    ) -> Option<Self> {
        let (mut nonces, mut commitments) =
            (self.nonces.clone(), self.session.commitments().clone());
        nonces.pop_first();
        commitments.pop_first();
        nonces.insert(seat, offered.name());
        commitments.insert(seat, offered.decode()?);
        let session = Session::begin(sharing, text, commitments).ok()?;
        // No attempt of this signing has that number, so the share passes for none of theirs.
        Some(Self::new(self.number.wrapping_sub(1), self.began_ms, nonces, session))
    }

    pub fn signers(&self) -> Seats {
        self.nonces.keys().copied().collect()
    }

    /// This signer's copy of the request.
    pub fn copy_for(&self, seat: Seat) -> Attempt {
        Attempt { number: self.number, request: self.request, nonce: self.nonces[&seat] }
    }

    pub fn awaits(&self, seat: Seat) -> bool {
        let is_called = self.nonces.contains_key(&seat) && !self.uncalled.contains(seat);
        is_called && !self.shares.contains_key(&seat)
    }

    pub fn is_an_answered_probe(&self) -> bool {
        !self.uncalled.is_empty() && self.uncalled.len() + self.shares.len() == self.nonces.len()
    }

    /// Takes a share that it awaits, and returns whether it now has all.
    pub fn add(&mut self, seat: Seat, share: SignatureShare) -> bool {
        self.shares.insert(seat, share);
        self.unexamined.insert(seat);
        self.shares.len() == self.nonces.len()
    }

    /// Who has given a bad share since it last looked.
    pub fn examine(&mut self) -> Vec<Seat> {
        let seats = std::mem::take(&mut self.unexamined);
        let shares = BTreeMap::from_iter(seats.iter().map(|seat| (seat, self.shares[&seat])));
        match (!shares.is_empty()).then(|| self.session.examine(&shares)) {
            Some(Err(Error::Culprits(seats))) => seats,
            _ => Vec::new(),
        }
    }

    /// The verified signature, or who spoiled it.
    pub fn finish(&self) -> Result<[u8; 64], Error> {
        self.session.aggregate(&self.shares)
    }
}
