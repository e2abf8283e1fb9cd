//! One poll at one station: from the tellers' seconds, through the relay, to the election.
//!
//! A nomination with `r` stations' signatures is accepted until `r` rounds after the relay starts,
//! and passed on at once. There is one round more than there are liars, so whatever one honest
//! station accepts, all do. Only lying tellers can second two, and then the lower digest wins.
//!
//! An honest teller shows everybody the nomination that it seconds. So unless too many tellers lie,
//! a relay need hold nothing but signatures.

use std::collections::BTreeMap;

use basin_reading::{Epoch, Roster, Signature};

use super::{Calendar, Message, Relay, send};
use crate::context::Cx;
use crate::motion::{Motion, Resolution, Stage};
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of};
use crate::statement::{Digest, Statement, digest};
use crate::tally::{Endorsements, Tally};

struct Best {
    nominated: Resolution,
    digest: Digest,
    seconds: Endorsements,
    /// The signatures that it came with, until it has been passed on.
    unrelayed: Option<Endorsements>,
}

impl Best {
    /// The short copies leave first, or liars could hold them up by asking for long ones.
    fn relay(
        &self,
        cx: &mut Cx,
        roster: &Roster,
        held: &[Option<(Digest, bool)>],
        chain: Endorsements,
    ) {
        let signers: Seats = chain.0.iter().map(|(seat, _)| *seat).collect();
        let (mut short, mut long) = (Seats::default(), Seats::default());
        for seat in Seats::all(held.len()).without(signers).iter() {
            match held[usize::from(seat)].filter(|(motion, _)| *motion == self.digest) {
                Some((_, true)) => {}
                Some((_, false)) => _ = short.insert(seat),
                None => _ = long.insert(seat),
            }
        }
        let (epoch, motion) = (self.nominated.motion.epoch, self.digest);
        let relay = Relay { epoch, motion, seconds: self.seconds.clone(), chain, nominated: None };
        send(cx, short.keys(&roster.stations), Message::Relay(relay.clone()));
        let relay = Relay { nominated: Some(self.nominated.clone()), ..relay };
        send(cx, long.keys(&roster.stations), Message::Relay(relay));
    }
}

pub struct Poll {
    epoch: Epoch,
    me: Seat,
    calendar: Calendar,
    /// Checked. Each has honest nominators, who nominate once, so there are few.
    nominated: BTreeMap<Digest, Resolution>,
    seconds: Tally<Digest>,
    best: Option<Best>,
    /// What each station has last said that it holds, and whether with its seconds.
    held: Vec<Option<(Digest, bool)>>,
    /// Stations that have relayed something false. They get no second try.
    forgers: Seats,
    closed: bool,
    decides: Tally<()>,
    elected: bool,
}

impl Poll {
    pub fn new(cx: &Cx, epoch: Epoch, me: Seat) -> Self {
        Self {
            epoch,
            me,
            calendar: Calendar::of(cx.charter),
            nominated: BTreeMap::new(),
            seconds: Tally::default(),
            best: None,
            held: vec![None; cx.charter.founders.len()],
            forgers: Seats::default(),
            closed: false,
            decides: Tally::default(),
            elected: false,
        }
    }

    pub fn wake_at_ms(&self) -> u64 {
        let Some(best) = self.best.as_ref().filter(|_| !self.closed) else { return u64::MAX };
        let round = if best.unrelayed.is_some() { 0 } else { self.calendar.rounds() };
        self.calendar.round_end_ms(self.epoch, round)
    }

    /// Whether a nomination with so many stations' signatures would be accepted now.
    fn admits(&self, cx: &Cx, motion: Digest, signatures: usize) -> bool {
        !self.closed
            && cx.now_ms <= self.calendar.round_end_ms(self.epoch, signatures)
            && self.best.as_ref().is_none_or(|best| motion < best.digest)
    }

    fn announce(&self, cx: &mut Cx, roster: &Roster, motion: Digest, seconded: bool) {
        send(cx, keys_of(&roster.stations), Message::Holds { epoch: self.epoch, motion, seconded });
    }

    pub fn take_second(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        teller: Seat,
        nominated: Resolution,
        signature: Signature,
    ) {
        let digest = digest("nomination", &nominated.motion);
        if !self.seconds.add(teller, digest, signature) {
            return;
        }
        if !self.nominated.contains_key(&digest)
            && nominated.check(Stage::Nomination, roster).is_ok()
        {
            self.nominated.insert(digest, nominated);
            self.announce(cx, roster, digest, false);
        }
        let admitted = self.nominated.get(&digest).filter(|_| self.admits(cx, digest, 0));
        let Some(nominated) = admitted else { return };
        let (tellers, needed) = nominated.motion.stampers(roster);
        let signed = || Statement::Second(&nominated.motion).bytes(roster.reach);
        if let Some(seconds) = self.seconds.certify(&digest, tellers, needed, signed) {
            let (nominated, unrelayed) = (nominated.clone(), Some(Endorsements::default()));
            self.best = Some(Best { nominated, digest, seconds, unrelayed });
            self.announce(cx, roster, digest, true);
        }
    }

    /// The two announcements of one motion may overtake each other.
    pub fn take_holds(&mut self, from: Seat, motion: Digest, seconded: bool) {
        let held = &mut self.held[usize::from(from)];
        *held = Some((motion, seconded || *held == Some((motion, true))));
    }

    pub fn take_relay(
        &mut self,
        cx: &Cx,
        roster: &Roster,
        from: Seat,
        relay: Relay,
    ) -> Result<(), Offence> {
        if self.forgers.contains(from) || !self.admits(cx, relay.motion, relay.chain.0.len()) {
            return Ok(());
        }
        let checked = self.check(roster, relay).inspect_err(|_| _ = self.forgers.insert(from))?;
        self.best = checked.or(self.best.take());
        Ok(())
    }

    /// `None` if the sender counts on a nomination that this station has since forgotten.
    fn check(&self, roster: &Roster, relay: Relay) -> Result<Option<Best>, Offence> {
        let Relay { motion, seconds, chain, nominated, .. } = relay;
        let nominated = match (self.nominated.get(&motion), nominated) {
            (Some(known), _) => known.clone(),
            (None, Some(new)) if digest("nomination", &new.motion) == motion => {
                new.check(Stage::Nomination, roster).map(|()| new)?
            }
            (None, Some(_)) => return Err(Offence::Malformed),
            (None, None) => return Ok(None),
        };
        let (tellers, needed) = nominated.motion.stampers(roster);
        seconds.check(
            tellers,
            needed,
            &Statement::Second(&nominated.motion).bytes(roster.reach),
        )?;
        let relayed = Statement::Relayed(motion).bytes(roster.reach);
        chain.check(&roster.stations, chain.0.len().max(1), &relayed)?;
        Ok(Some(Best { nominated, digest: motion, seconds, unrelayed: Some(chain) }))
    }

    pub fn take_decide(&mut self, from: Seat, signature: Signature) {
        self.decides.add(from, (), signature);
    }

    /// Relays what is due. Returns the motion to decide, once, when the relay has ended.
    pub fn advance(&mut self, cx: &mut Cx, roster: &Roster) -> Option<Motion> {
        if cx.now_ms < self.wake_at_ms() {
            return None;
        }
        let best = self.best.as_mut()?;
        if let Some(mut chain) = best.unrelayed.take() {
            chain.0.push((self.me, cx.sign(Statement::Relayed(best.digest))));
            // A full chain has an honest signer, who has passed it on.
            if chain.0.len() <= self.calendar.rounds() {
                best.relay(cx, roster, &self.held, chain);
            }
        }
        self.closed = cx.now_ms >= self.calendar.round_end_ms(self.epoch, self.calendar.rounds());
        self.closed.then(|| best.nominated.motion.clone())
    }

    /// Returns the election, once, when a quorum has decided what this station has.
    pub fn elect(&mut self, roster: &Roster) -> Option<Resolution> {
        let best = self.best.as_ref().filter(|_| self.closed && !self.elected)?;
        let motion = &best.nominated.motion;
        let signed = || Statement::Decide(motion).bytes(roster.reach);
        let decides =
            self.decides.certify(&(), &roster.stations, roster.quorum().honest_alone(), signed)?;
        self.elected = true;
        Some(Resolution { motion: motion.clone(), decides })
    }
}
