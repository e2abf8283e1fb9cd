//! The slow agreement: Dolev-Strong on the one warrant that takes precedence.
//!
//! A warrant with `r` distinct signatures is accepted until `r` rounds after the start. At the
//! start and at the end of each round, a station signs the best warrant that it has accepted, if
//! that is new, and passes it on.
//!
//! **Why all honest stations end with the same.** There is one round more than there are liars. A
//! warrant accepted before the last round is passed on in time, unless a better one is instead. One
//! accepted in the last round carries an honest signature, and that signer has passed it on.
//!
//! **Beyond the paper.** Broadcasting every station's input would let liars make an honest station
//! relay two chains for each of them in a single round. Here every value is already proved to be in
//! range, so any common choice will do, and a station relays one chain a round at most.
//!
//! **A station that hears everything late** follows the rest: it also takes a warrant that more
//! stations have sent than there are liars, and does not pass it on. On a timely network that
//! changes nothing, because one of them is honest, and its relay would not have been late.

use std::collections::BTreeMap;

use basin_reading::Roster;

use super::Round;
use super::warrant::{Precedence, Warrant};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::Statement;
use crate::tally::Endorsements;
use crate::wire::Step;

struct Best {
    warrant: Warrant,
    chain: Endorsements,
    /// Stations that are known to have this warrant, or one as good.
    holders: Seats,
    relay_at_ms: Option<u64>,
}

#[derive(Default)]
pub struct Flood {
    best: Option<Best>,
    /// Stations that hold a certificate, and so need nothing more.
    certified: Seats,
    /// Chains checked for each peer. An honest one sends no more than one a round.
    checked: BTreeMap<Seat, usize>,
    /// Signers of a chain that would have come sooner if they had passed it on.
    late_revealers: Seats,
    /// The last warrant that each peer has sent too late.
    too_late: BTreeMap<Seat, Precedence>,
}

impl Flood {
    /// When the slow agreement starts, in Δ from the tick.
    pub const START: u64 = 5;

    fn rounds(round: &Round) -> usize {
        round.roster.quorum().one_honest()
    }

    fn round_end_ms(round: &Round, number: usize) -> u64 {
        round.at_ms(Self::START + number as u64)
    }

    /// A little after the last round. A full chain is harmless however late, since an honest
    /// station has sent it in time, and the wait lets a lost packet's copy arrive.
    pub fn end_ms(round: &Round) -> u64 {
        Self::round_end_ms(round, Self::rounds(round)) + round.delta_ms / 4
    }

    pub fn best(&self) -> Option<&Warrant> {
        self.best.as_ref().map(|best| &best.warrant)
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.best.as_ref().and_then(|best| best.relay_at_ms).unwrap_or(u64::MAX)
    }

    pub fn late_revealers(&self) -> Seats {
        self.late_revealers
    }

    pub fn note_certified(&mut self, seat: Seat) {
        self.certified.insert(seat);
    }

    pub fn uncertified(&self, roster: &Roster) -> Seats {
        Seats::all(roster.stations.len()).without(self.certified)
    }

    fn beats_best(&self, precedence: Precedence) -> bool {
        self.best().is_none_or(|best| precedence < best.precedence())
    }

    /// Enters this station's own warrant, at or before the start.
    pub fn enter(&mut self, round: &Round, warrant: Warrant) {
        if self.beats_best(warrant.precedence()) {
            let (chain, holders) = Default::default();
            let relay_at_ms = Some(Self::round_end_ms(round, 0));
            self.best = Some(Best { warrant, chain, holders, relay_at_ms });
        }
    }

    pub fn take_relay(
        &mut self,
        cx: &Cx,
        round: &Round,
        from: Seat,
        warrant: Warrant,
        chain: Endorsements,
    ) -> Result<(), Offence> {
        let (precedence, length) = (warrant.precedence(), chain.0.len());
        if let Some(best) =
            self.best.as_mut().filter(|best| best.warrant.precedence() == precedence)
        {
            best.holders.insert(from);
        }
        let last = length == Self::rounds(round);
        let in_time = last || cx.now_ms < Self::round_end_ms(round, length);
        if !self.beats_best(precedence) || !(in_time || self.is_common(round, from, precedence)) {
            return Ok(());
        }
        let checked = self.checked.entry(from).or_default();
        *checked += 1;
        if *checked > Self::rounds(round) || !(1..=Self::rounds(round)).contains(&length) {
            return Err(Offence::Signers);
        }
        let signed = Statement::Relay(round.ballot(), precedence).bytes(round.roster.reach);
        chain.check(&round.roster.stations, length, &signed)?;
        warrant.check(round.roster, round.epoch)?;
        if in_time {
            let late =
                (1..).zip(&chain.0).filter(|(at, _)| Self::round_end_ms(round, *at) < cx.now_ms);
            self.late_revealers =
                self.late_revealers.with(late.map(|(_, (seat, _))| *seat).collect());
        }
        let holders = chain.0.iter().map(|(seat, _)| *seat).chain([from]).collect();
        let mut round_ends = (0..=length).map(|number| Self::round_end_ms(round, number));
        let relay_at_ms = round_ends.find(|end_ms| *end_ms > cx.now_ms).filter(|_| !last);
        self.best = Some(Best { warrant, chain, holders, relay_at_ms });
        Ok(())
    }

    /// Notes a late relay. Returns whether an honest station is among those that have sent its like.
    fn is_common(&mut self, round: &Round, from: Seat, precedence: Precedence) -> bool {
        self.too_late.insert(from, precedence);
        let senders = self.too_late.values().filter(|it| **it == precedence);
        senders.count() > round.roster.quorum().max_faulty()
    }

    pub fn advance(&mut self, cx: &mut Cx, round: &Round) {
        let Some(best) = &mut self.best else { return };
        if best.relay_at_ms.take_if(|at_ms| cx.now_ms >= *at_ms).is_none() {
            return;
        }
        let mut chain = best.chain.clone();
        if chain.0.iter().any(|(seat, _)| *seat == round.me) {
            return;
        }
        chain
            .0
            .push((round.me, cx.sign(Statement::Relay(round.ballot(), best.warrant.precedence()))));
        best.holders.insert(round.me);
        let to =
            Seats::all(round.roster.stations.len()).without(best.holders).without(self.certified);
        round.send_to(cx, to, Step::Relay { warrant: best.warrant.clone(), chain });
    }
}
