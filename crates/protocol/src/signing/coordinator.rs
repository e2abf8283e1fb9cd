//! The coordinator's side of one hearing.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Roster, Signature};
use basin_threshold::{Commitment, Error, Examiner, Sharing, SignatureShare};

use super::max_attempts;
use crate::Lane;
use crate::context::Cx;
use crate::seats::{Seat, Seats};
use crate::wire::{Hearing, Message, Signing};

/// How often each seat has spoiled this coordinator's attempts, across epochs. It only orders the
/// choice of signers, so a wrong strike costs little and excludes nobody.
#[derive(Default)]
pub struct Strikes(BTreeMap<Seat, u8>);

impl Strikes {
    fn of(&self, seat: Seat) -> u8 {
        self.0.get(&seat).copied().unwrap_or(0)
    }

    pub fn suspect(&mut self, seats: Seats) {
        self.change(seats, 1);
    }

    fn change(&mut self, seats: Seats, by: i8) {
        for seat in seats.iter() {
            self.0.insert(seat, self.of(seat).saturating_add_signed(by));
        }
    }
}

struct Attempt {
    signers: BTreeMap<Seat, Commitment>,
    shares: BTreeMap<Seat, SignatureShare>,
    /// It has a bad share.
    failed: bool,
    unexamined: Seats,
    examiner: Option<Box<Examiner>>,
}

impl Attempt {
    fn owing(&self) -> impl Iterator<Item = Seat> {
        self.signers.keys().copied().filter(|seat| !self.shares.contains_key(seat))
    }
}

pub struct Coordinator {
    hearing: Hearing,
    /// Each signer's unused commitment.
    offers: BTreeMap<Seat, Commitment>,
    /// So that a repeated message cannot bring a spent commitment back.
    used: BTreeSet<(Seat, Commitment)>,
    attempts: Vec<Attempt>,
    barred: Seats,
    /// The attempt that gave the signature.
    winner: Option<usize>,
    /// The epoch has been slow already, so the first attempt is not expected to succeed.
    hurried: bool,
    /// Until when an attempt that could start is held back; see [`Coordinator::worth_waiting`].
    patient_until_ms: Option<u64>,
}

impl Coordinator {
    pub fn new(hearing: Hearing) -> Self {
        Self {
            hearing,
            offers: BTreeMap::new(),
            used: BTreeSet::new(),
            attempts: Vec::new(),
            barred: Seats::default(),
            winner: None,
            hurried: false,
            patient_until_ms: None,
        }
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.patient_until_ms.unwrap_or(u64::MAX)
    }

    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn take_offer(&mut self, from: Seat, commitment: Commitment) {
        let known = self.used.contains(&(from, commitment)) || self.offers.contains_key(&from);
        if known || self.barred.contains(from) {
            return;
        }
        // Unchecked, one bad point would make every honest signer refuse the attempt.
        if commitment.is_valid() {
            self.offers.insert(from, commitment);
        } else {
            self.barred.insert(from);
        }
    }

    pub fn take_share(&mut self, from: Seat, attempt: u8, share: SignatureShare, next: Commitment) {
        let Some(attempt) = self.attempts.get_mut(usize::from(attempt)) else { return };
        if attempt.owing().any(|seat| seat == from) {
            attempt.shares.insert(from, share);
            attempt.unexamined.insert(from);
            self.take_offer(from, next);
        }
    }

    /// Starts an attempt if enough signers are free.
    pub fn convene(&mut self, cx: &mut Cx, roster: &Roster, strikes: &Strikes) {
        let patient_until_ms = self.patient_until_ms.take();
        let needed = roster.quorum().honest_alone();
        let is_over = self.winner.is_some() || self.attempts.len() >= max_attempts(roster);
        if is_over || self.offers.len() < needed {
            return;
        }
        let busy =
            self.attempts.iter().flat_map(Attempt::owing).collect::<Seats>().with(self.barred);
        let mut free: Vec<Seat> =
            self.offers.keys().copied().filter(|s| !busy.contains(*s)).collect();
        if free.len() < needed {
            return;
        }
        free.sort_by_key(|seat| strikes.of(*seat));
        free.truncate(needed);
        let until_ms = patient_until_ms.unwrap_or(cx.now_ms + cx.charter.delta_ms / 2);
        if cx.now_ms < until_ms && self.worth_waiting(&free, strikes) {
            self.patient_until_ms = Some(until_ms);
        } else if !self.has_news() {
            // Until the permit comes no share can be examined, so none frees its signer.
            self.start(cx, roster, &free);
        }
    }

    /// ROAST never waits. But liars answer first, so an attempt waits a moment if a signer with a
    /// better record may be about to answer; and the second waits because the first usually succeeds.
    fn worth_waiting(&self, chosen: &[Seat], strikes: &Strikes) -> bool {
        let worst = chosen.iter().map(|seat| strikes.of(*seat)).max().unwrap_or(0);
        match self.attempts.as_slice() {
            [] => worst > 0,
            [first] if !first.failed && !self.hurried => true,
            [.., last] => last.owing().any(|seat| strikes.of(seat) < worst),
        }
    }

    fn start(&mut self, cx: &mut Cx, roster: &Roster, chosen: &[Seat]) {
        let signers: BTreeMap<_, _> =
            chosen.iter().filter_map(|seat| self.offers.remove_entry(seat)).collect();
        let listed: Vec<_> = signers.clone().into_iter().collect();
        self.used.extend(&listed);
        let request = Signing::Request { attempt: self.attempts.len() as u8, signers: listed };
        let to = chosen.iter().copied().collect::<Seats>().keys(&roster.stations);
        cx.send(Lane::Urgent, to, Message::Signing(self.hearing, request));
        cx.count("basin_signing_attempts_total");
        self.attempts.push(Attempt {
            signers,
            shares: BTreeMap::new(),
            failed: false,
            unexamined: Seats::default(),
            examiner: None,
        });
    }

    /// Whether [`Coordinator::aggregate`] or [`Coordinator::examine`] has anything to do.
    pub fn has_news(&self) -> bool {
        // A signature is announced once, even if it does not settle the slot at this station.
        self.winner.is_none() && self.attempts.iter().any(|attempt| !attempt.unexamined.is_empty())
    }

    /// Once the first attempt has had its time, each share is checked as it comes. Otherwise a liar
    /// whose bad share is not yet added up would count as free, and spoil the next attempt too.
    pub fn examine(&mut self, now_ms: u64, sharing: &Sharing, message: &[u8]) {
        let hopeful = matches!(self.attempts.as_slice(), [first] if !first.failed);
        if hopeful && !self.hurried && now_ms < self.wake_at_ms() {
            return;
        }
        for attempt in self.attempts.iter_mut().filter(|attempt| !attempt.unexamined.is_empty()) {
            if attempt.examiner.is_none() {
                attempt.examiner =
                    Examiner::new(sharing, message, &attempt.signers).ok().map(Box::new);
            }
            let Some(examiner) = &attempt.examiner else { continue };
            let unexamined = std::mem::take(&mut attempt.unexamined).iter();
            let bad: Seats =
                unexamined.filter(|seat| !examiner.accepts(*seat, &attempt.shares[seat])).collect();
            attempt.failed |= !bad.is_empty();
            self.barred = self.barred.with(bad);
        }
    }

    fn complete_attempt(&self) -> Option<usize> {
        self.attempts.iter().position(|at| !at.failed && at.shares.len() == at.signers.len())
    }

    /// The hearing is over. Its lessons count even if another coordinator was quicker, or every
    /// coordinator but one would meet the same liars afresh in the next epoch.
    pub fn judge(&self, strikes: &mut Strikes) {
        // Honest signers may simply not have answered the last two attempts yet.
        let overtaken = self.winner.unwrap_or(self.attempts.len().saturating_sub(2));
        let owing: Seats = self.attempts[..overtaken].iter().flat_map(Attempt::owing).collect();
        if let Some(winner) = self.winner {
            strikes.change(self.attempts[winner].signers.keys().copied().collect(), -1);
        }
        strikes.change(owing.with(self.barred), 2);
    }

    /// Adds up the shares of a complete attempt. They are checked one by one only if that fails.
    pub fn aggregate(&mut self, sharing: &Sharing, message: &[u8]) -> Option<Signature> {
        while let Some(index) = self.complete_attempt() {
            let attempt = &mut self.attempts[index];
            match basin_threshold::aggregate(sharing, message, &attempt.signers, &attempt.shares) {
                Ok(signature) => {
                    self.winner = Some(index);
                    return Some(Signature::from_bytes(&signature));
                }
                Err(Error::Culprits(culprits)) => {
                    self.barred = self.barred.with(culprits.into_iter().collect());
                }
                Err(_) => {}
            }
            (attempt.failed, attempt.unexamined) = (true, Seats::default());
        }
        None
    }
}
