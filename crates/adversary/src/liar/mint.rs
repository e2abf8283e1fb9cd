//! A coordinator that signs for the whole gang itself, and so needs only two honest shares.
//!
//! Honest signers do not say what they sign. So it groups them by their votes, and tries their
//! shares against every level that anybody has stamped or decided.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::motion::Slot;
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::wire::{Hearing, Message, Signing};
use basin_reading::{NodeKey, Signature};
use basin_threshold::{Commitment, Nonce, Sharing, SignatureShare, aggregate, check_share, sign};

use super::{Letter, Plot};

struct Attempt {
    signers: BTreeMap<Seat, Commitment>,
    /// The gang's, until they have signed.
    nonces: BTreeMap<Seat, Nonce>,
    shares: BTreeMap<Seat, SignatureShare>,
    tried_mm: BTreeSet<i32>,
}

/// For the reading of one open epoch.
#[derive(Default)]
pub struct Mint {
    offers: BTreeMap<Seat, Commitment>,
    asked: Seats,
    /// Those who have been sent a permit, where no witness would send one.
    permitted: Seats,
    attempts: Vec<Attempt>,
    minted_mm: BTreeSet<i32>,
}

impl Mint {
    /// Whether the message was one for a coordinator.
    pub fn take(&mut self, plot: &Plot, from: NodeKey, message: &Message) -> bool {
        let Message::Signing(hearing, signing) = message else { return false };
        let seat = plot.seat_of(&from).filter(|seat| plot.honest().contains(*seat));
        let seat = seat.filter(|_| *hearing == open_hearing(plot));
        match (signing, seat) {
            (Signing::Ready { commitment, .. }, Some(seat)) if self.asked.insert(seat) => {
                self.offers.insert(seat, *commitment);
            }
            (Signing::Share { attempt, share, .. }, Some(seat)) => {
                let attempt = self.attempts.get_mut(usize::from(*attempt));
                attempt.map(|attempt| attempt.shares.insert(seat, *share));
            }
            _ => {}
        }
        matches!(signing, Signing::Ready { .. } | Signing::Share { .. })
    }

    /// Returns a signed reading of a level that it has not signed before.
    pub fn advance(&mut self, plot: &mut Plot) -> Option<Message> {
        let sharing = plot.generation()?.sharing.clone();
        let unminted: Vec<i32> =
            plot.dossier().levels_mm.difference(&self.minted_mm).copied().collect();
        let needed = sharing.threshold().saturating_sub(plot.pool.shares().len()).max(1);
        // One attempt is enough, unless the honest stations may be signing different levels.
        while let Some(signers) = self.like_minded(plot, needed)
            && (self.attempts.is_empty() || plot.dossier().levels_mm.len() > 1)
        {
            self.convene(plot, signers);
        }
        unminted.iter().for_each(|level_mm| self.permit(plot, *level_mm));
        let (level_mm, signature) = unminted.into_iter().find_map(|level_mm| {
            let mut attempts = self.attempts.iter_mut();
            Some((level_mm, attempts.find_map(|it| it.finish(plot, &sharing, level_mm))?))
        })?;
        self.minted_mm.insert(level_mm);
        Some(Message::Signed { epoch: plot.epoch(), level_mm, signature })
    }

    /// Only to those who have decided the level, and have been asked for a share.
    fn permit(&mut self, plot: &mut Plot, level_mm: i32) {
        let deciders = plot.dossier().decides.get(&level_mm).into_iter().flat_map(BTreeMap::keys);
        let is_asked = |seat: &Seat| self.attempts.iter().any(|it| it.signers.contains_key(seat));
        let to = deciders.copied().filter(is_asked).collect::<Seats>().without(self.permitted);
        if let Some(proof) = (!to.is_empty()).then(|| plot.permit(level_mm)).flatten() {
            self.permitted = self.permitted.with(to);
            plot.post(Letter::urgent(plot.keys(to), Message::Permit(proof)));
        }
    }

    /// So many ready signers that have all voted for one level, or all not voted.
    fn like_minded(&self, plot: &Plot, needed: usize) -> Option<Seats> {
        let ready: Seats = self.offers.keys().copied().collect();
        let mut camps: Vec<Seats> =
            plot.dossier().votes.values().map(|it| it.keys().copied().collect()).collect();
        camps.push(camps.iter().fold(ready, |rest, camp| rest.without(*camp)));
        let chosen =
            |camp: Seats| camp.iter().filter(|it| ready.contains(*it)).take(needed).collect();
        camps.into_iter().map(chosen).find(|chosen: &Seats| chosen.len() == needed)
    }

    fn convene(&mut self, plot: &mut Plot, honest: Seats) {
        let mut signers: BTreeMap<_, _> =
            honest.iter().filter_map(|seat| self.offers.remove_entry(&seat)).collect();
        let to = plot.keys(honest);
        let room = plot.roster().quorum().honest_alone() - honest.len();
        let shares = plot.pool.shares().iter().take(room);
        let nonces: BTreeMap<_, _> =
            shares.map(|(seat, share)| (*seat, Nonce::draw(share, &mut plot.rng))).collect();
        signers.extend(nonces.iter().map(|(seat, nonce)| (*seat, nonce.commitment())));
        let request = Signing::Request {
            attempt: self.attempts.len() as u8,
            signers: signers.clone().into_iter().collect(),
        };
        plot.post(Letter::urgent(to, Message::Signing(open_hearing(plot), request)));
        let (shares, tried_mm) = Default::default();
        self.attempts.push(Attempt { signers, nonces, shares, tried_mm });
    }
}

impl Attempt {
    fn finish(&mut self, plot: &Plot, sharing: &Sharing, level_mm: i32) -> Option<Signature> {
        let complete = self.shares.len() + self.nonces.len() == self.signers.len();
        if !complete || !self.tried_mm.insert(level_mm) {
            return None;
        }
        let message = plot.motion(level_mm).message(&plot.charter);
        let fits = |(seat, share)| check_share(sharing, &message, &self.signers, seat, share);
        if !self.shares.iter().map(|(seat, share)| (*seat, share)).all(fits) {
            return None;
        }
        for (seat, nonce) in std::mem::take(&mut self.nonces) {
            let share = plot.pool.shares().get(&seat)?;
            self.shares.insert(seat, sign(sharing, share, nonce, &message, &self.signers).ok()?);
        }
        let signature = aggregate(sharing, &message, &self.signers, &self.shares).ok()?;
        Some(Signature::from_bytes(&signature))
    }
}

pub fn open_hearing(plot: &Plot) -> Hearing {
    Hearing::usual(Slot::reading(plot.epoch()), plot.epoch())
}
