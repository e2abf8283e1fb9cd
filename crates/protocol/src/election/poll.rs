//! One poll at one station: from the tellers' seconds, through the relay, to the election.
//!
//! A nomination with `r` stations' signatures is accepted until `r` rounds after the relay starts,
//! and passed on at once. There is one round more than there are liars, so whatever one honest
//! station accepts, all do. Only lying tellers can second two, and then the lower digest wins.

use basin_reading::{Epoch, Roster, Signature};

use super::{Calendar, Message, send};
use crate::application::Application;
use crate::context::Cx;
use crate::motion::{Motion, PermitProof, Resolution, Stage};
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, Statement, digest};
use crate::tally::{Endorsements, Tally};

struct Best {
    nomination: PermitProof,
    digest: Digest,
    /// The signatures that it came with, until it has been passed on.
    unrelayed: Option<Endorsements>,
}

pub struct Poll {
    epoch: Epoch,
    me: Seat,
    calendar: Calendar,
    seconds: Application,
    best: Option<Best>,
    /// What each station has said that it holds.
    held: Vec<Option<Digest>>,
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
            seconds: Application::new(Stage::Nomination),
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

    /// The motion's digest, if a nomination of it with so many signatures would be accepted now.
    fn admit(&self, cx: &Cx, motion: &Motion, signatures: usize) -> Option<Digest> {
        let timely =
            !self.closed && cx.now_ms <= self.calendar.round_end_ms(self.epoch, signatures);
        let is_best = |digest: &Digest| self.best.as_ref().is_none_or(|best| *digest < best.digest);
        timely.then(|| digest("nomination", motion)).filter(is_best)
    }

    pub fn take_second(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        teller: Seat,
        Resolution { motion, decides }: Resolution,
        signature: Signature,
    ) {
        let Some(digest) = self.admit(cx, &motion, 0) else { return };
        let nomination = self.seconds.add_stamp(roster, teller, (motion, signature), Some(decides));
        if let Some(nomination) = nomination {
            self.best = Some(Best { nomination, digest, unrelayed: Some(Endorsements::default()) });
            let everybody = Seats::all(roster.stations.len()).keys(&roster.stations);
            send(cx, everybody, Message::Holds { epoch: self.epoch, motion: digest });
        }
    }

    pub fn take_holds(&mut self, from: Seat, motion: Digest) {
        self.held[usize::from(from)] = Some(motion);
    }

    pub fn take_relay(
        &mut self,
        cx: &Cx,
        roster: &Roster,
        from: Seat,
        nomination: PermitProof,
        chain: Endorsements,
    ) -> Result<(), Offence> {
        let length = chain.0.len();
        let admitted = self.admit(cx, &nomination.resolution.motion, length);
        let Some(digest) = admitted.filter(|_| !self.forgers.contains(from)) else { return Ok(()) };
        let checked = chain
            .check(&roster.stations, length.max(1), &Statement::Relayed(digest).bytes(roster.reach))
            .and_then(|()| nomination.check_stage(Stage::Nomination, roster));
        match checked {
            Ok(()) => self.best = Some(Best { nomination, digest, unrelayed: Some(chain) }),
            Err(_) => drop(self.forgers.insert(from)),
        }
        checked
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
            let signers: Seats = chain.0.iter().map(|(seat, _)| *seat).collect();
            let lacks = |seat: &Seat| self.held[usize::from(*seat)] != Some(best.digest);
            let to: Seats =
                Seats::all(self.held.len()).without(signers).iter().filter(lacks).collect();
            // A full chain has an honest signer, who has passed it on.
            if chain.0.len() <= self.calendar.rounds() {
                let relay = Message::Relay { nomination: best.nomination.clone(), chain };
                send(cx, to.keys(&roster.stations), relay);
            }
        }
        self.closed = cx.now_ms >= self.calendar.round_end_ms(self.epoch, self.calendar.rounds());
        self.closed.then(|| best.nomination.resolution.motion.clone())
    }

    /// Returns the election, once, when a quorum has decided what this station has.
    pub fn elect(&mut self, roster: &Roster) -> Option<Resolution> {
        let best = self.best.as_ref().filter(|_| self.closed && !self.elected)?;
        let motion = &best.nomination.resolution.motion;
        let signed = || Statement::Decide(motion).bytes(roster.reach);
        let decides =
            self.decides.certify(&(), &roster.stations, roster.quorum().honest_alone(), signed)?;
        self.elected = true;
        Some(Resolution { motion: motion.clone(), decides })
    }
}
