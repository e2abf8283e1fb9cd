//! The coordinator's side of one hearing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use basin_reading::{Roster, Signature};
use basin_threshold::{Commitment, Error, Examiner, Sharing, SignatureShare};

use super::{max_rounds, opening};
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

/// The lower, the more gladly a signer is chosen.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Distrust {
    is_latecomer: bool,
    strikes: u8,
}

struct Attempt {
    /// The attempts of an opening share a round, and every other has its own.
    round: usize,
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
    /// Each signer's unused commitments.
    offers: BTreeMap<Seat, VecDeque<Commitment>>,
    /// Signers that have decided, or hold the permit.
    ready: Seats,
    /// The attempts of the opening that are still to be sent, and when the next is.
    opening: Vec<Seats>,
    opening_at_ms: Option<u64>,
    /// Stations that had not enlisted by the opening. On a timely network they are liars.
    latecomers: Seats,
    /// So that a repeated message cannot bring a spent commitment back.
    used: BTreeSet<(Seat, Commitment)>,
    attempts: Vec<Attempt>,
    barred: Seats,
    /// Spoilers that have had their strikes.
    struck: Seats,
    /// The attempt that gave the signature.
    winner: Option<usize>,
    /// The winner's signers have had their credit.
    credited: bool,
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
            ready: Seats::default(),
            opening: Vec::new(),
            opening_at_ms: None,
            latecomers: Seats::default(),
            used: BTreeSet::new(),
            attempts: Vec::new(),
            barred: Seats::default(),
            struck: Seats::default(),
            winner: None,
            credited: false,
            hurried: false,
            patient_until_ms: None,
        }
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.patient_until_ms.or(self.opening_at_ms).unwrap_or(u64::MAX)
    }

    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn plan_opening(&mut self, at_ms: u64) {
        self.opening_at_ms = Some(at_ms);
    }

    pub fn take_ready(&mut self, from: Seat, commitment: Commitment) {
        self.ready.insert(from);
        if self.offers.get(&from).is_none_or(VecDeque::is_empty) {
            self.take_offer(from, commitment);
        }
    }

    pub fn take_enlistment(&mut self, from: Seat, commitments: &[Commitment]) {
        commitments.iter().take(opening::NONCES).for_each(|it| self.take_offer(from, *it));
    }

    fn take_offer(&mut self, from: Seat, commitment: Commitment) {
        let offers = self.offers.entry(from).or_default();
        let known = self.used.contains(&(from, commitment)) || offers.contains(&commitment);
        if known || offers.len() >= opening::NONCES || self.barred.contains(from) {
            return;
        }
        // Unchecked, one bad point would make every honest signer refuse the attempt.
        if commitment.is_valid() {
            offers.push_back(commitment);
        } else {
            self.barred.insert(from);
        }
    }

    pub fn take_share(&mut self, from: Seat, attempt: u8, share: SignatureShare, next: Commitment) {
        let Some(attempt) = self.attempts.get_mut(usize::from(attempt)) else { return };
        if attempt.owing().any(|seat| seat == from) {
            attempt.shares.insert(from, share);
            attempt.unexamined.insert(from);
            self.ready.insert(from);
            self.take_offer(from, next);
        }
    }

    fn rounds(&self) -> usize {
        self.attempts.last().map_or(0, |last| last.round + 1)
    }

    /// Signers that are barred, or owe a share from before this round.
    fn debtors(&self, round: usize) -> Seats {
        let earlier = self.attempts.iter().filter(|attempt| attempt.round < round);
        earlier.flat_map(Attempt::owing).collect::<Seats>().with(self.barred)
    }

    fn stocked(&self, count: usize) -> Seats {
        self.offers.iter().filter(|(_, it)| it.len() >= count).map(|(seat, _)| *seat).collect()
    }

    fn distrust(&self, strikes: &Strikes, seat: Seat) -> Distrust {
        Distrust { is_latecomer: self.latecomers.contains(seat), strikes: strikes.of(seat) }
    }

    /// The most trusted signers of `pool`, if there are enough, and how far the last is distrusted.
    fn choose(&self, roster: &Roster, strikes: &Strikes, pool: Seats) -> Option<(Seats, Distrust)> {
        let mut ranked: Vec<Seat> = pool.iter().collect();
        ranked.sort_by_key(|seat| self.distrust(strikes, *seat));
        let chosen = ranked.get(..roster.quorum().honest_alone())?;
        Some((chosen.iter().copied().collect(), self.distrust(strikes, *chosen.last()?)))
    }

    /// Starts an attempt if enough signers are free.
    pub fn convene(&mut self, cx: &mut Cx, roster: &Roster, strikes: &Strikes) {
        if self.ready.len() < roster.quorum().honest_alone() || !self.opening.is_empty() {
            return self.open(cx, roster, strikes);
        }
        self.opening_at_ms = None;
        let (patient_until_ms, round) = (self.patient_until_ms.take(), self.rounds());
        if self.winner.is_some() || round >= max_rounds(roster) {
            return;
        }
        let free = self.stocked(1).within(self.ready).without(self.debtors(round));
        let Some((chosen, worst)) = self.choose(roster, strikes, free) else { return };
        let until_ms = patient_until_ms.unwrap_or(cx.now_ms + self.patience_ms(cx));
        if cx.now_ms < until_ms && self.worth_waiting(worst, strikes) {
            self.patient_until_ms = Some(until_ms);
        } else if !self.has_news() {
            // Until the permit comes no share can be examined, so none frees its signer.
            self.start(cx, roster, round, chosen);
        }
    }

    /// A late hearing has no deadline, and its honest signers may be late for want of processor
    /// time, of which every spoiled attempt takes more.
    fn patience_ms(&self, cx: &Cx) -> u64 {
        let is_late = self.hearing.epoch > self.hearing.slot.epoch;
        if is_late { cx.deltas_ms(2) } else { cx.charter.delta_ms / 2 }
    }

    /// Sends one attempt of the opening in each round of the flood, which must keep most of the link.
    fn open(&mut self, cx: &mut Cx, roster: &Roster, strikes: &Strikes) {
        let Some(at_ms) = self.opening_at_ms.take_if(|at_ms| cx.now_ms >= *at_ms) else { return };
        if self.attempts.is_empty() {
            let enlisted = self.stocked(opening::NONCES).without(self.barred);
            let Some((_, worst)) = self.choose(roster, strikes, enlisted) else { return };
            self.latecomers = Seats::all(roster.stations.len()).without(enlisted);
            let pool = enlisted.iter().filter(|seat| self.distrust(strikes, *seat) <= worst);
            self.opening = opening::attempts(pool.collect(), roster.quorum().honest_alone());
        }
        if let Some(signers) = self.opening.pop() {
            self.start(cx, roster, 0, signers);
            self.opening_at_ms = Some(at_ms + cx.charter.delta_ms);
        }
    }

    /// ROAST never waits. But liars answer first, so an attempt waits a moment if a signer with a
    /// better record may be about to answer; and the second waits because the first usually succeeds.
    fn worth_waiting(&self, worst: Distrust, strikes: &Strikes) -> bool {
        match self.attempts.as_slice() {
            [] => worst > Distrust::default(),
            [first] if !first.failed && !self.hurried => true,
            [.., last] => (self.attempts.iter().filter(|attempt| attempt.round == last.round))
                .flat_map(Attempt::owing)
                .any(|seat| self.distrust(strikes, seat) < worst),
        }
    }

    fn start(&mut self, cx: &mut Cx, roster: &Roster, round: usize, chosen: Seats) {
        let spend = |seat| Some((seat, self.offers.get_mut(&seat)?.pop_front()?));
        let listed: Vec<_> = chosen.iter().filter_map(spend).collect();
        self.used.extend(&listed);
        let (attempt, signers) = (self.attempts.len() as u8, listed.iter().copied().collect());
        let request = Message::Signing(self.hearing, Signing::Request { attempt, signers: listed });
        cx.send(Lane::Urgent, chosen.keys(&roster.stations), request);
        cx.count("basin_signing_attempts_total");
        self.attempts.push(Attempt {
            round,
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

    /// The hearing is over, or its epoch is. Its lessons count even if another coordinator was
    /// quicker, or none succeeded: else the next hearing would meet the same liars afresh, and a
    /// reach that is too slow to get past them all in one epoch would never sign again.
    /// Each lesson counts once, however often the hearing is judged.
    pub fn judge(&mut self, strikes: &mut Strikes) {
        // Honest signers may simply not have answered the last two rounds yet.
        let won = self.winner.map(|winner| self.attempts[winner].round);
        let spoilers = self.debtors(won.unwrap_or(self.rounds().saturating_sub(2)));
        if let Some(winner) = self.winner.filter(|_| !self.credited) {
            strikes.change(self.attempts[winner].signers.keys().copied().collect(), -1);
            self.credited = true;
        }
        strikes.change(spoilers.without(self.struck), 2);
        self.struck = self.struck.with(spoilers);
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

#[cfg(test)]
mod tests {
    use basin_threshold::{Nonce, rehearsal};
    use rand_chacha::ChaCha20Rng;
    use rand_chacha::rand_core::SeedableRng;

    use super::*;
    use crate::motion::Slot;

    #[test]
    fn a_hearing_that_is_judged_again_neither_credits_nor_strikes_again() {
        let rng = &mut ChaCha20Rng::from_seed([0; 32]);
        let (_, shares) = rehearsal::make_key(2, 3, rng).unwrap();
        let commitment = Nonce::draw(&shares[0], rng).commitment();
        let (spoiler, winner) = (0, 1);
        let attempt = |round, signer| Attempt {
            round,
            signers: [(signer, commitment)].into(),
            shares: BTreeMap::new(),
            failed: false,
            unexamined: Seats::default(),
            examiner: None,
        };
        let mut coordinator = Coordinator {
            attempts: vec![attempt(0, spoiler), attempt(1, winner)],
            winner: Some(1),
            ..Coordinator::new(Hearing::usual(Slot::reading(7), 7))
        };
        let mut strikes = Strikes([(winner, 5)].into());
        for _ in 0..3 {
            coordinator.judge(&mut strikes);
            assert_eq!((strikes.of(spoiler), strikes.of(winner)), (2, 4));
        }
    }
}
