//! Agreement on one epoch's level. Times count from the tick, and figures are for 30 stations.
//!
//! 1. **Report.** At 0 each station signs its level and sends it to all.
//! 2. **Propose** ([`leader`]). At Δ a station that has not echoed tells the leader its view. The
//!    leader proposes a level, and the reports behind it, as soon as it has 29 reports, or the view
//!    of every station that reported to it, or at 2Δ. The next term's leader is its *deputy*, and
//!    proposes at 2Δ if the leader has not.
//! 3. **Echo** ([`fast`]). A station accepts a proposal with 29 reports or, from Δ on, with one from
//!    every station in its own view, if the level is inside the [clamp](crate::statistic) and
//!    passes the tolerance rule. It echoes once, unless the leader has signed another level. From
//!    3Δ on, if the leader has signed none at all, it echoes the deputy instead.
//! 4. **Vote.** If Δ later it has still seen no other level signed, it votes.
//! 5. **Certificate.** 29 echoes or 16 votes are a certificate. A station that holds one by 5Δ
//!    decides at once, and complains of the leader if it had to echo the deputy.
//! 6. **Survey** ([`survey`]). Without a certificate, a station lists its view at 2Δ, answers the
//!    lists of others at 3Δ, and signs its bounds at 4Δ. 15 bounds around a level are a warrant.
//! 7. **Flood** ([`flood`]). At 5Δ each station enters its certificate, or else its warrant, and
//!    one without a certificate complains of the leader ([`terms`]). Whoever accepts a certificate
//!    decides at once, and at 20Δ everybody else decides the best warrant.
//!
//! While messages arrive within Δ, only one level can be certified, and whoever decides it by rule
//! 5 enters it in the flood, where it beats every other warrant. So all honest stations decide the
//! same. Learning the epoch's signature ends the agreement at any step, but whoever still lacks a
//! certificate is then sent the signature in its place.

pub mod fast;
pub mod flood;
pub mod leader;
mod reports;
pub mod survey;
pub mod terms;
pub mod warrant;

use basin_reading::{Epoch, Member, Roster, Scorecard};

use self::fast::Fast;
use self::flood::Flood;
use self::leader::Leader;
pub use self::reports::Reports;
use self::survey::Survey;
use self::terms::{Term, Terms};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of};
use crate::statement::{Ballot, Statement};
use crate::statistic::Weighted;
use crate::wire::{Message, Report, Step};
use crate::{Action, Charter, Lane};

/// An epoch as one station takes part in it.
pub struct Round<'a> {
    pub roster: &'a Roster,
    pub epoch: Epoch,
    pub me: Seat,
    pub term: Term,
    pub tick_ms: u64,
    pub delta_ms: u64,
}

impl<'a> Round<'a> {
    pub fn new(charter: &Charter, roster: &'a Roster, epoch: Epoch, me: Seat, term: Term) -> Self {
        let tick_ms = charter.schedule.tick_ms(epoch);
        Self { roster, epoch, me, term, tick_ms, delta_ms: charter.delta_ms }
    }

    /// So many Δ after the tick.
    pub fn at_ms(&self, deltas: u64) -> u64 {
        self.tick_ms + deltas * self.delta_ms
    }

    pub fn ballot(&self) -> Ballot {
        Ballot { generation: self.roster.generation, epoch: self.epoch }
    }

    /// Rule 1. Around a succession, liars can keep honest stations in different generations at the
    /// tick. A view must hold every honest report all the same, so a report counts in any
    /// generation, and also goes to `guests`, who may be in the next.
    pub(crate) fn report(&self, cx: &mut Cx, guests: &[Member], level_mm: i32) {
        let Ballot { generation, epoch } = self.ballot();
        let report = Report { level_mm, signature: cx.sign(Statement::Report { epoch, level_mm }) };
        let step = Step::Report { term: self.term.joined, report };
        let stations = &self.roster.stations;
        let guests = guests.iter().filter(|guest| !stations.contains(guest));
        let to = keys_of(stations.iter().chain(guests));
        cx.send(Lane::Urgent, to, Message::Epoch { generation, epoch, step });
    }

    fn leads(&self) -> bool {
        self.term.leader == self.me
    }

    fn is_deputy(&self) -> bool {
        self.term.deputy == self.me
    }

    fn broadcast(&self, cx: &mut Cx, step: Step) {
        self.send_to(cx, Seats::all(self.roster.stations.len()), step);
    }

    fn send(&self, cx: &mut Cx, to: Seat, step: Step) {
        self.send_to(cx, [to].into_iter().collect(), step);
    }

    fn send_to(&self, cx: &mut Cx, to: Seats, step: Step) {
        let Ballot { generation, epoch } = self.ballot();
        cx.send(
            Lane::Urgent,
            to.keys(&self.roster.stations),
            Message::Epoch { generation, epoch, step },
        );
    }
}

/// How far each seat's gauge is trusted. A seat that is not listed has full weight.
#[derive(Clone, Debug, Default)]
pub struct Weights(pub Vec<u16>);

impl Weights {
    pub const FULL: u16 = 1000;
    /// Not nothing, so that where every gauge is flagged the median is the plain one.
    pub const FLAGGED: u16 = 1;

    pub fn of(stations: &[Member], scorecard: Option<&Scorecard>) -> Self {
        let fault = |station: &Member| scorecard?.score_of(&station.key).fault();
        Self(stations.iter().map(|it| fault(it).map_or(Self::FULL, |_| Self::FLAGGED)).collect())
    }

    pub fn apply(&self, levels: &[(Seat, i32)]) -> Vec<Weighted> {
        let weight = |seat: Seat| self.0.get(usize::from(seat)).copied().unwrap_or(Self::FULL);
        levels.iter().map(|&(seat, level_mm)| Weighted { level_mm, weight: weight(seat) }).collect()
    }
}

/// What a station does next by the clock.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Sample,
    List,
    Supply,
    Bound,
    Enter,
    Warn,
    Close,
    Nothing,
}

/// What the agreement has learned that makes signing quicker.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hints {
    /// The leader failed, so it should not be waited for as coordinator either.
    pub slow: bool,
    /// Stations that hindered the agreement, and had better not be asked to sign.
    pub suspects: Seats,
}

pub(crate) struct Agreement {
    generation: u64,
    due: Due,
    wake_at_ms: u64,
    decided: bool,
    /// It has turned to the deputy, or had no certificate when the flood started.
    slow: bool,
    warning: Option<Seat>,
    weights: Weights,
    reports: Reports,
    quorum_delay_ms: Option<u64>,
    leader: Leader,
    fast: Fast,
    survey: Survey,
    flood: Flood,
}

impl Agreement {
    pub fn new(
        round: &Round,
        weights: Weights,
        early: impl Iterator<Item = (Seat, Report)>,
    ) -> Self {
        let mut reports = Reports::new(round.epoch);
        early.for_each(|(seat, report)| reports.add_first_hand(seat, report));
        Self {
            generation: round.roster.generation,
            due: Due::Sample,
            wake_at_ms: round.tick_ms,
            decided: false,
            slow: false,
            warning: None,
            weights,
            reports,
            quorum_delay_ms: None,
            leader: Leader::default(),
            fast: Fast::default(),
            survey: Survey::default(),
            flood: Flood::default(),
        }
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn reports(&self) -> &Reports {
        &self.reports
    }

    /// How long after the tick a quorum of stations had reported.
    pub fn quorum_delay_ms(&self) -> Option<u64> {
        self.quorum_delay_ms
    }

    pub fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    /// The failed leader, if it has just become likely that the flood will run to its end.
    pub fn take_warning(&mut self) -> Option<Seat> {
        self.warning.take()
    }

    /// The epoch has an outcome. Only reports are taken from now on, for the record.
    ///
    /// Returns the stations that must be sent the signature. From 4Δ on they may be counting on
    /// this one to relay a certificate, and would decide another level if it just fell silent.
    pub fn finish(&mut self, roster: &Roster) -> Seats {
        let counted_on = matches!(self.due, Due::Enter | Due::Warn | Due::Close);
        (self.due, self.wake_at_ms) = (Due::Nothing, u64::MAX);
        if counted_on { self.flood.uncertified(roster) } else { Seats::default() }
    }

    pub fn receive(
        &mut self,
        cx: &mut Cx,
        round: &Round,
        from: Seat,
        step: Step,
    ) -> Result<(), Offence> {
        let Self { reports, leader, fast, survey, flood, .. } = self;
        // No honest clock is further ahead, and from then on the epoch's term is settled.
        let live = self.due != Due::Nothing && cx.now_ms + round.delta_ms >= round.tick_ms;
        let from_leader = from == round.term.leader;
        match step {
            Step::Report { report, .. } => {
                let quorum = round.roster.quorum().honest_alone();
                let was_short = reports.heard().len() < quorum;
                reports.add_first_hand(from, report);
                if was_short && reports.heard().len() >= quorum {
                    self.quorum_delay_ms = Some(cx.now_ms.saturating_sub(round.tick_ms));
                }
            }
            _ if !live => {}
            Step::Have(seats) if from_leader => fast.take_have(seats),
            Step::View { levels, reports: unlisted } if round.leads() || round.is_deputy() => {
                leader.take_view(round, reports, from, levels, unlisted)?;
            }
            Step::Have(_) | Step::View { .. } => {}
            Step::Proposal(proposal) => fast.take_proposal(cx, round, reports, from, proposal)?,
            Step::Echo(echo) => fast.take_echo(cx, round, from, echo)?,
            Step::Vote { level_mm, signature } => fast.take_vote(round, from, level_mm, signature),
            Step::List(list) => survey.take_list(round, from, list)?,
            Step::Reports(supplied) => survey.take_reports(round, reports, from, supplied)?,
            Step::Bounds { bounds, signature } => {
                survey.take_bounds(round, from, bounds, signature)?
            }
            Step::Certified => flood.note_certified(from),
            Step::Relay { warrant, chain } => flood.take_relay(cx, round, from, warrant, chain)?,
        }
        Ok(())
    }

    /// Call from the tick on. Returns the level to decide, once.
    pub fn advance(&mut self, cx: &mut Cx, round: &Round) -> Option<(i32, Hints)> {
        if self.due == Due::Nothing {
            return None;
        }
        if self.due <= Due::Enter {
            self.advance_fast(cx, round);
        }
        while cx.now_ms >= self.due_at_ms(round) {
            self.due = self.keep_appointment(cx, round);
        }
        if self.due > Due::Supply && !self.is_certified() {
            self.survey.supply(cx, round);
        }
        self.flood.advance(cx, round);
        self.wake_at_ms = self.due_at_ms(round).min(self.flood.wake_at_ms());
        if self.due <= Due::Enter {
            let leader_ms = if round.leads() { self.leader.wake_at_ms(round) } else { u64::MAX };
            self.wake_at_ms = self.wake_at_ms.min(self.fast.wake_at_ms(round)).min(leader_ms);
        }
        self.decision(cx, round)
    }

    fn advance_fast(&mut self, cx: &mut Cx, round: &Round) {
        let vacant = cx.now_ms >= round.at_ms(2) && !self.fast.has_heard_the_leader();
        if round.leads() || (round.is_deputy() && vacant) {
            self.leader.advance(cx, round, &mut self.reports, &self.weights);
        }
        self.fast.advance(cx, round, &mut self.reports);
        // No sooner, for nobody votes once the next term is known.
        if self.fast.has_turned_to_the_deputy() && self.fast.certificate().is_some() {
            self.complain(cx, round);
        }
        // Rule 5. The timer may ring a moment late, but a certificate that is later than that could
        // not reach the others within the flood's first round.
        let in_time = cx.now_ms <= round.at_ms(Flood::START) + round.delta_ms / 8;
        if let Some(certificate) =
            self.fast.certificate().filter(|_| in_time && !self.is_certified())
        {
            self.flood.enter(round, certificate.clone());
            if self.due == Due::Enter {
                round.broadcast(cx, Step::Certified);
            }
        }
    }

    fn is_certified(&self) -> bool {
        self.flood.best().is_some_and(|best| best.is_certificate())
    }

    /// Where the reports came late, so may the flood's last relay. It is worth waiting for as long
    /// as leaves time to sign. On a timely network this is nothing.
    fn lag_ms(&self, round: &Round) -> u64 {
        let delay_ms = self.quorum_delay_ms.filter(|delay_ms| *delay_ms > round.delta_ms);
        delay_ms.unwrap_or(0).min(4 * round.delta_ms)
    }

    fn due_at_ms(&self, round: &Round) -> u64 {
        match self.due {
            Due::Sample => round.tick_ms,
            Due::List => round.at_ms(2),
            Due::Supply => round.at_ms(3),
            Due::Bound => round.at_ms(4),
            Due::Enter => round.at_ms(Flood::START),
            // The flood's first rounds are its busiest.
            Due::Warn => round.at_ms(Flood::START + 2).min(Flood::end_ms(round)),
            Due::Close => Flood::end_ms(round) + self.lag_ms(round),
            Due::Nothing => u64::MAX,
        }
    }

    /// Does what is due, and returns what is due next.
    fn keep_appointment(&mut self, cx: &mut Cx, round: &Round) -> Due {
        let certified = self.is_certified();
        match self.due {
            Due::Sample => {
                cx.act(Action::Sample(round.epoch));
                Due::List
            }
            Due::List if certified => Due::Bound,
            Due::List => {
                self.survey.list(cx, round, &mut self.reports);
                Due::Supply
            }
            Due::Supply => Due::Bound,
            Due::Bound if certified => {
                round.broadcast(cx, Step::Certified);
                Due::Enter
            }
            Due::Bound => {
                self.survey.bound(cx, round, &mut self.reports);
                Due::Enter
            }
            Due::Enter if certified => Due::Close,
            Due::Enter => {
                self.enter_slowly(cx, round);
                Due::Warn
            }
            Due::Warn => {
                self.warning = (!certified).then_some(round.term.leader);
                Due::Close
            }
            Due::Close | Due::Nothing => Due::Nothing,
        }
    }

    fn complain(&mut self, cx: &mut Cx, round: &Round) {
        if !std::mem::replace(&mut self.slow, true) && round.term.is_established {
            Terms::call(cx, round.roster, round.epoch, round.term.joined.saturating_add(1));
        }
    }

    /// Rule 7, without a certificate.
    fn enter_slowly(&mut self, cx: &mut Cx, round: &Round) {
        cx.count("basin_uncertified_epochs_total");
        self.complain(cx, round);
        if let Some(warrant) = self.survey.warrant(round, &self.reports, &self.weights) {
            self.flood.enter(round, warrant);
        }
    }

    fn decision(&mut self, cx: &mut Cx, round: &Round) -> Option<(i32, Hints)> {
        let ripe = !self.decided && (self.is_certified() || self.due == Due::Nothing);
        let level_mm = self.flood.best().filter(|_| ripe)?.level_mm;
        self.decided = true;
        if self.due == Due::Nothing {
            cx.count("basin_slow_decisions_total");
        }
        // From the warning on, the leader has been named already.
        let failed_leader = (self.slow && self.due <= Due::Warn).then_some(round.term.leader);
        let suspects = self.flood.late_revealers().iter().chain(failed_leader).collect();
        Some((level_mm, Hints { slow: self.slow, suspects }))
    }
}
