//! A station's part in the polls.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster};

use super::poll::Poll;
use super::{Calendar, Clearance, Lock, Message, Teller, send, tellers_of};
use crate::Lane;
use crate::Setup;
use crate::context::Cx;
use crate::epoch_set::EpochSet;
use crate::follower::Follower;
use crate::generation::Generation;
use crate::motion::{Motion, Permit};
use crate::offence::Offence;
use crate::seats::{keys_of, seat_of};
use crate::statement::Statement;

pub struct Elector {
    pub lock: Lock,
    /// At work only in a reach without witnesses.
    pub teller: Teller,
    /// By generation and epoch: the open poll, and those just before and after it.
    polls: BTreeMap<(u64, Epoch), Poll>,
    /// The polls in which it has nominated, however its clock has jumped.
    nominated: EpochSet,
    decided: Option<Motion>,
    /// The last epoch in which it has sent a clearance.
    cleared: Option<Epoch>,
}

impl Elector {
    pub fn load(setup: &Setup) -> Self {
        let (lock, teller) = (Lock::load(setup), Teller::default());
        let (polls, nominated) = Default::default();
        Self { lock, teller, polls, nominated, decided: None, cleared: None }
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.polls.values().map(Poll::wake_at_ms).fold(self.lock.wake_at_ms(), u64::min)
    }

    /// The successors that are likeliest to be signed, so that their shares must be kept.
    pub fn favourites(&self) -> [Option<&Generation>; 2] {
        [self.lock.successor(), self.decided.as_ref().and_then(Motion::successor)]
    }

    /// A poll in which this station has a seat, and has had its memory from the start.
    fn poll<'a>(
        &mut self,
        cx: &Cx,
        follower: &'a Follower,
        epoch: Epoch,
    ) -> Option<(&mut Poll, &'a Roster)> {
        let roster = follower.lineage.newest_roster();
        let open = epoch.abs_diff(cx.epoch()) <= 1 && follower.may_speak_in(epoch);
        let me = seat_of(&roster.stations, &cx.me()).filter(|_| open)?;
        let poll = self.polls.entry((roster.generation, epoch));
        Some((poll.or_insert_with(|| Poll::new(cx, epoch, me)), roster))
    }

    pub fn receive(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        message: Message,
    ) -> Result<(), Offence> {
        let station = seat_of(&follower.lineage.newest_roster().stations, &from);
        match (message, station) {
            (Message::Elected(election), _) => self.lock.take(cx, follower, from, &election)?,
            (Message::Cleared(it), _) => self.teller.clearances.take(&follower.lineage, from, it),
            (Message::Nominate { motion, signature }, _) => {
                self.teller.take_nomination(cx, follower, from, (motion, signature))?;
            }
            (Message::Second { nominated, signature }, _) => {
                let motion = &nominated.motion;
                if let Some((poll, roster)) = self.poll_on(cx, follower, motion)?
                    && let Some(teller) = seat_of(motion.stampers(roster).0, &from)
                {
                    poll.take_second(cx, roster, teller, nominated, signature);
                }
            }
            (Message::Relay(relay), Some(seat)) => {
                let poll = match &relay.nominated {
                    Some(nominated) => self.poll_on(cx, follower, &nominated.motion)?,
                    None => self.poll(cx, follower, relay.epoch),
                };
                if let Some((poll, roster)) = poll {
                    poll.take_relay(cx, roster, seat, relay)?;
                }
            }
            (Message::Holds { epoch, motion, seconded }, Some(seat)) => {
                if let Some((poll, _)) = self.poll(cx, follower, epoch) {
                    poll.take_holds(seat, motion, seconded);
                }
            }
            (Message::Decide { epoch, signature }, Some(seat)) => {
                if let Some((poll, _)) = self.poll(cx, follower, epoch) {
                    poll.take_decide(seat, signature);
                }
            }
            (_, None) => {}
        }
        Ok(())
    }

    /// The poll in which `motion` stands, if it is for the newest generation's successor.
    fn poll_on<'a>(
        &mut self,
        cx: &Cx,
        follower: &'a Follower,
        motion: &Motion,
    ) -> Result<Option<(&mut Poll, &'a Roster)>, Offence> {
        motion.successor().ok_or(Offence::Malformed)?;
        motion.check_form(cx.charter)?;
        Ok(follower.lineage.electors(motion).and_then(|_| self.poll(cx, follower, motion.epoch)))
    }

    /// Whether the open poll would take a nomination from this station now.
    pub fn may_nominate(&self, cx: &Cx, follower: &Follower) -> bool {
        !self.nominated.contains(cx.epoch())
            && follower.may_speak_in(cx.epoch())
            && cx.now_ms <= Calendar::of(cx.charter).nominate_by_ms(cx.epoch())
    }

    pub fn nominate(&mut self, cx: &mut Cx, follower: &Follower, motion: Motion) {
        let allowed = self.may_nominate(cx, follower) && self.lock.allows(&motion);
        if let Some(electors) = follower.lineage.electors(&motion).filter(|_| allowed) {
            self.nominated.insert(motion.epoch);
            let tellers = keys_of(motion.stampers(electors).0);
            let signature = cx.sign(Statement::Nominate(&motion));
            send(cx, tellers, Message::Nominate { motion, signature });
        }
    }

    /// Puts the lock to the open poll, once it is overdue.
    pub fn renominate(&mut self, cx: &mut Cx, follower: &Follower) {
        if let Some(election) = self.lock.overdue(cx).filter(|_| self.may_nominate(cx, follower)) {
            self.nominate(cx, follower, Motion { epoch: cx.epoch(), ..election.motion.clone() });
        }
    }

    /// Locks on a successor's permit. Tellers that it brings in are shown it in every epoch.
    pub fn follow_permit(&mut self, cx: &mut Cx, follower: &Follower, permit: &Permit) {
        self.lock.raise(cx, &permit.proof().resolution);
        if let Some(tellers) = permit.motion().successor().map(|next| tellers_of(&next.roster))
            && tellers != tellers_of(follower.lineage.newest_roster())
            && self.cleared.replace(cx.epoch()) != Some(cx.epoch())
            && let Some(clearance) = Clearance::of(permit)
        {
            cx.send(Lane::Bulk, keys_of(tellers), Message::Cleared(clearance).into());
        }
    }

    /// Returns a motion for the station to decide.
    pub fn advance(&mut self, cx: &mut Cx, follower: &Follower) -> Option<Motion> {
        let (roster, now) = (follower.lineage.newest_roster(), cx.epoch());
        self.polls.retain(|(of, epoch), _| *of == roster.generation && epoch.abs_diff(now) <= 1);
        let mut agreed = None;
        for poll in self.polls.values_mut() {
            agreed = poll.advance(cx, roster).or(agreed);
            if let Some(election) = poll.elect(roster) {
                self.lock.raise(cx, &election);
            }
        }
        self.lock.advance(cx, follower);
        self.teller.clearances.advance(&follower.lineage, now);
        self.teller.second(cx, follower, &self.lock);
        self.teller.stamp(cx, follower, &mut self.lock);

        let is_first = |it: &Motion| self.decided.as_ref().is_none_or(|last| last.epoch < it.epoch);
        let motion = agreed.filter(is_first)?;
        let signature = cx.sign(Statement::Decide(&motion));
        send(cx, keys_of(&roster.stations), Message::Decide { epoch: motion.epoch, signature });
        self.decided = Some(motion.clone());
        Some(motion)
    }
}
