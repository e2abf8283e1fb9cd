//! Who leads. A leader stays until a quorum of stations find, in one epoch, that it has failed.
//!
//! So liars cannot depose an honest leader, and each of them can slow the reach about twice before
//! its turn is over.
//!
//! **Why two leaders never both get votes.** A station that learns of a new term passes the mandate
//! on, and joins the term only at a tick at least Δ later. By then every honest station has seen
//! it, and none votes under a term that it knows to be old.
//!
//! **Why a new leader is not deposed at once.** Liars can keep a mandate to themselves, and show it
//! so that some stations join a tick before the rest. That epoch is slow through no fault of the new
//! leader. So a station complains only at a tick at least 2Δ later, when all have joined.
//!
//! Terms belong to a generation. When a new one is signed, its stations endorse the term that they
//! are in, which carries a good leader over without a slow epoch.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster, Signature};
use serde::{Deserialize, Serialize};

use crate::Lane;
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of, seat_of};
use crate::signing::leaders;
use crate::statement::{Ballot, Statement};
use crate::tally::{Endorsements, Tally};
use crate::wire::Message;

/// A quorum of calls for one term, made in one epoch. Not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub ballot: Ballot,
    pub term: u64,
    pub calls: Endorsements,
}

/// The term in which a station spends an epoch.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    pub joined: u64,
    pub leader: Seat,
    /// The next term's leader, which stands in if this one proposes nothing.
    pub deputy: Seat,
    /// It knows of no later term.
    pub is_newest: bool,
    /// It is the newest, and every honest station has had time to join it.
    pub is_established: bool,
}

/// The terms of one generation.
pub struct Terms {
    /// The leader of term `t` is at `t` modulo the length.
    order: Vec<Seat>,
    /// The epoch from which each recent term is joined.
    joins: BTreeMap<Epoch, u64>,
    mandate: Option<Mandate>,
    /// The epoch by which every honest station has joined the newest term.
    established_from: Epoch,
    calls: BTreeMap<Epoch, Tally<u64>>,
    /// It came from the last generation, or has joined in the call of those that did.
    carried: bool,
    /// Who has been sent the mandate in this epoch for being behind.
    told: Seats,
    /// Who is still owed the newest mandate.
    handout: Option<Handout>,
}

/// Passing a mandate to all at once would double the flood's burst, so a few get it in each Δ.
struct Handout {
    owed: Vec<NodeKey>,
    next_at_ms: u64,
    /// 2Δ before the tick at which the term is joined.
    finish_at_ms: u64,
}

impl Terms {
    pub fn new(roster: &Roster) -> Self {
        Self {
            order: leaders(roster, 0),
            joins: BTreeMap::new(),
            mandate: None,
            established_from: 0,
            calls: BTreeMap::new(),
            carried: false,
            told: Seats::default(),
            handout: None,
        }
    }

    pub fn newest(&self) -> u64 {
        self.mandate.as_ref().map_or(0, |mandate| mandate.term)
    }

    pub fn at(&self, epoch: Epoch) -> Term {
        let joined = self.joins.range(..=epoch).next_back().map_or(0, |(_, term)| *term);
        let leader_of = |term: u64| self.order[(term % self.order.len() as u64) as usize];
        let is_newest = joined == self.newest();
        Term {
            joined,
            leader: leader_of(joined),
            deputy: leader_of(joined.saturating_add(1)),
            is_newest,
            is_established: is_newest && epoch >= self.established_from,
        }
    }

    pub fn tick(&mut self, roster: &Roster, now: Epoch) {
        self.told = Seats::default();
        self.calls.retain(|epoch, _| Self::is_open(roster, *epoch, now));
        while self.joins.range(..=now).nth(1).is_some() {
            self.joins.pop_first();
        }
        // After the clock has stepped back, a join may lie in the far future.
        self.established_from = self.established_from.min(now + 2);
        if let Some((_, term)) = self.joins.split_off(&(now + 3)).pop_last() {
            self.joins.insert(now + 2, term);
        }
    }

    fn is_open(roster: &Roster, epoch: Epoch, now: Epoch) -> bool {
        epoch.abs_diff(now) <= 1 || (epoch == roster.from_epoch.saturating_sub(1) && epoch > now)
    }

    /// Calls for a term: the next as a complaint, or the last generation's to carry it over.
    pub fn call(cx: &mut Cx, roster: &Roster, epoch: Epoch, term: u64) {
        let ballot = Ballot { generation: roster.generation, epoch };
        let signature = cx.sign(Statement::Call(ballot, term));
        cx.send(Lane::Urgent, keys_of(&roster.stations), Message::Call { ballot, term, signature });
    }

    pub fn carry_over(&mut self, cx: &mut Cx, roster: &Roster, term: u64) {
        if !std::mem::replace(&mut self.carried, true) && term > 0 {
            Self::call(cx, roster, roster.from_epoch.saturating_sub(1), term);
        }
    }

    pub fn take_call(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        from: NodeKey,
        (ballot, term, signature): (Ballot, u64, Signature),
    ) {
        let Some(seat) = seat_of(&roster.stations, &from) else { return };
        if term <= self.newest() || !Self::is_open(roster, ballot.epoch, cx.epoch()) {
            return;
        }
        let tally = self.calls.entry(ballot.epoch).or_default();
        if !tally.add(seat, term, signature) {
            return;
        }
        let signed = || Statement::Call(ballot, term).bytes(roster.reach);
        let quorum = roster.quorum();
        if let Some(calls) = tally.certify(&term, &roster.stations, quorum.honest_alone(), signed) {
            self.adopt(cx, roster, Mandate { ballot, term, calls });
        } else if ballot.epoch < roster.from_epoch && tally.count(&term) >= quorum.one_honest() {
            // A newcomer has no term to carry over, and its call may be the one that is missing.
            self.carry_over(cx, roster, term);
        }
    }

    pub fn take_mandate(
        &mut self,
        cx: &mut Cx,
        roster: &Roster,
        mandate: Mandate,
    ) -> Result<(), Offence> {
        if mandate.term > self.newest() {
            let signed = Statement::Call(mandate.ballot, mandate.term).bytes(roster.reach);
            mandate.calls.check(&roster.stations, roster.quorum().honest_alone(), &signed)?;
            self.adopt(cx, roster, mandate);
        }
        Ok(())
    }

    fn adopt(&mut self, cx: &mut Cx, roster: &Roster, mandate: Mandate) {
        let tick_after =
            |deltas| cx.charter.schedule.epoch_at(cx.now_ms + cx.deltas_ms(deltas)) + 1;
        self.joins.insert(tick_after(1), mandate.term);
        self.established_from = tick_after(2);
        // Each station starts at its own seat, so that all have the mandate after the first batch.
        let mut owed = keys_of(&roster.stations);
        owed.rotate_left(seat_of(&roster.stations, &cx.me()).map_or(0, usize::from));
        owed.retain(|key| *key != cx.me());
        let finish_at_ms = cx.charter.schedule.tick_ms(tick_after(1)) - cx.deltas_ms(2);
        self.handout = Some(Handout { owed, next_at_ms: cx.now_ms, finish_at_ms });
        self.mandate = Some(mandate);
        cx.count("basin_term_changes_total");
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.handout.as_ref().map_or(u64::MAX, |handout| handout.next_at_ms)
    }

    /// Passes the mandate on to the next few stations, or to all that are left when time is up.
    pub fn advance(&mut self, cx: &mut Cx) {
        const BATCH: usize = 4;
        let Some((handout, mandate)) = self.handout.as_mut().zip(self.mandate.as_ref()) else {
            return;
        };
        if cx.now_ms < handout.next_at_ms {
            return;
        }
        handout.next_at_ms = cx.now_ms + cx.charter.delta_ms;
        let last = handout.next_at_ms >= handout.finish_at_ms || handout.owed.len() <= BATCH;
        let batch = handout.owed.drain(..if last { handout.owed.len() } else { BATCH });
        cx.send(Lane::Urgent, batch, Message::Mandate(mandate.clone()));
        self.handout.take_if(|_| last);
    }

    /// The mandate for a station that has shown an older term, once an epoch.
    pub fn mandate_for(&mut self, seat: Seat, theirs: u64) -> Option<Message> {
        let mandate = self.mandate.as_ref().filter(|mandate| theirs < mandate.term)?;
        self.told.insert(seat).then(|| Message::Mandate(mandate.clone()))
    }
}
