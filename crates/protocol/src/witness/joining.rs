//! When a witness joins in an open epoch's signing, and what it has collected by then (A1, A8).
//!
//! Only the first coordinator speaks to the stations in a healthy epoch. The others wait just long
//! enough for it to finish, so one that is dead or lies costs 3Δ, and only in its own epochs.
//! They then show the proposal to each station, unless its echo or its promise says that it holds it.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey};

use crate::agreement::{Echo, Grounded, Instance, Proposal};
use crate::consensus::FIRST_ROUND;
use crate::machine::Lane;
use crate::seats::Seats;
use crate::signing::{Memory, Reply};
use crate::verdict::Permit;
use crate::view::{Effect, View};
use crate::wire::{Message, ToStation};

/// A timely coordinator needs Δ/2 for the proposal, Δ for the stations' wait, Δ/2 for their shares,
/// and Δ/2 to show the signature. That leaves Δ/2 for witnesses that had the proposal sooner.
pub const DELTAS_BEFORE_JOINING: u64 = 3;

struct Echoed {
    level_mm: i32,
    /// When it came, unless the station has repeated it, and so will not ask again.
    only_at_ms: Option<u64>,
}

#[derive(Default)]
pub struct Joining {
    /// The nonce that came with each station's report.
    pub offers: BTreeMap<NodeKey, Reply>,
    /// The stations whose reports came after the last call.
    pub latecomers: BTreeSet<NodeKey>,
    echoes: BTreeMap<NodeKey, Echoed>,
    /// By when each station has promised to echo or to ask, unless it holds a unanimous permit.
    promises: BTreeMap<NodeKey, u64>,
    asked: BTreeSet<NodeKey>,
    /// The stations that it has sent no proposal because of their promises.
    left_out: BTreeSet<NodeKey>,
    /// The stations that have been sent the permit with the proposal, or have given this witness a share (S4).
    pub permitted: BTreeSet<NodeKey>,
    /// It is known once there is a proposal.
    begin_ms: Option<u64>,
    /// Until then it keeps its calls back, unless the permit is unanimous (A6).
    calls_by_ms: Option<u64>,
    /// It keeps the proposal back too, so that the permit and the calls share its packets.
    is_held_back: bool,
    /// By then every station must have been sent the proposal or the signature, or have them (A8).
    shows_by_ms: Option<u64>,
    grounded: Option<Grounded>,
    is_sent: bool,
}

impl Joining {
    pub fn on_echo(&mut self, now_ms: u64, station: NodeKey, level_mm: i32) {
        let only_at_ms = (!self.echoes.contains_key(&station)).then_some(now_ms);
        self.echoes.insert(station, Echoed { level_mm, only_at_ms });
    }

    /// The later time counts, since a report may be overtaken by the word that puts its promise off.
    pub fn on_promise(&mut self, view: View, station: NodeKey, (epoch, after_ms): (Epoch, u16)) {
        let at_ms = view.known.rosters.schedule().tick_ms(epoch) + u64::from(after_ms);
        let promised_ms = self.promises.entry(station).or_default();
        *promised_ms = at_ms.max(*promised_ms);
    }

    /// Once it holds a proposal or a reading, it may have relied on the earlier time. The word is then a question.
    pub fn on_put_off(
        &mut self,
        view: View,
        station: NodeKey,
        promise @ (epoch, _): (Epoch, u16),
    ) -> Option<Effect> {
        if self.grounded.is_some() || view.ledger.outcome(epoch).is_some() {
            return self.on_ask(station);
        }
        self.on_promise(view, station, promise);
        None
    }

    /// A station that has promised to has asked for the proposal.
    pub fn on_ask(&mut self, station: NodeKey) -> Option<Effect> {
        self.asked.insert(station);
        let grounded = self.left_out.take(&station).and(self.grounded.clone())?;
        Some(Effect::to_stations(vec![station], ToStation::Proposal(Box::new(grounded), None)))
    }

    /// Takes the epoch's first proposal. A witness that is not among the `viewers` loses its turn.
    pub fn on_proposal(
        &mut self,
        view: View,
        grounded: &Grounded,
        viewers: Seats,
        expects_unanimity: bool,
    ) {
        let instance = Instance::new(grounded.proposal.epoch, &view.known.rosters);
        let (roster, now_ms) = (&instance.roster, view.now.unix_ms);
        let is_viewer =
            |it: &NodeKey| roster.witness_seat(it).is_some_and(|it| viewers.contains(it));
        let is_first = instance.turns().find(is_viewer) == Some(view.known.me);
        let wait_ms = DELTAS_BEFORE_JOINING * roster.delta_ms();
        // A late proposal leaves less time to wait, and least to those on whom the deadline rests.
        let is_on_duty = instance.has_on_duty(&view.known.me);
        let late_ms = instance.last_call_ms() + if is_on_duty { 0 } else { wait_ms };
        let join_ms = now_ms.min(late_ms) + wait_ms;
        self.begin_ms = Some(if is_first { now_ms } else { join_ms });
        // Without the last precommit the stations must wait for Δ anyway, so this delays no share.
        let are_all_up = viewers.len() == roster.witnesses.len();
        // After the overtime all begin at once, so any may be the first whose permit a station gets and keeps.
        let by_ms = now_ms + roster.delta_ms() / 2;
        let is_first = self.begin_ms < Some(by_ms);
        self.calls_by_ms = (is_first && are_all_up).then_some(by_ms);
        // If the last precommit stays away, that delays the stations' wait. A proposal that follows the last
        // call at once has saved that time, and a later one has none to spare.
        self.is_held_back =
            expects_unanimity && now_ms < instance.last_call_ms() + roster.delta_ms();
        (self.shows_by_ms, self.grounded) = (Some(join_ms), Some(grounded.clone()));
    }

    pub fn awaits_precommits(&self) -> bool {
        self.calls_by_ms.is_some()
    }

    /// Ends the wait for the last precommits, if they are in or their time is over, and says which.
    pub fn review_the_permit(&mut self, view: View, epoch: Epoch) -> Option<bool> {
        let are_in = unanimous_permit(view, epoch).is_some();
        self.calls_by_ms.take_if(|by_ms| are_in || *by_ms <= view.now.unix_ms).map(|_| are_in)
    }

    pub fn begin_ms(&self) -> Option<u64> {
        self.begin_ms
    }

    /// Whether the station holds this level's proposal, or will say that it does not.
    pub fn is_informed(&self, station: &NodeKey, level_mm: i32) -> bool {
        self.has_echoed(station, level_mm) || self.promised_ms(station).is_some()
    }

    /// The time of its promise, unless it has spoken since.
    fn promised_ms(&self, station: &NodeKey) -> Option<u64> {
        let is_silent = !self.asked.contains(station) && !self.echoes.contains_key(station);
        self.promises.get(station).copied().filter(|_| is_silent)
    }

    /// The same, if a timely station that speaks up then can still be answered within the 3Δ.
    fn promised_in_time_ms(&self, view: View, station: &NodeKey, delta_ms: u64) -> Option<u64> {
        let by_ms = self.shows_by_ms.unwrap_or(view.now.unix_ms + DELTAS_BEFORE_JOINING * delta_ms);
        self.promised_ms(station).filter(|at_ms| at_ms + delta_ms / 2 < by_ms)
    }

    fn has_echoed(&self, station: &NodeKey, level_mm: i32) -> bool {
        self.echoes.get(station).is_some_and(|it| it.level_mm == level_mm)
    }

    /// Whether the station will yet ask for this reading if its maker hides it, and have the answer by
    /// the deadline (A8).
    pub fn will_ask(&self, view: View, station: &NodeKey, (epoch, level_mm): (Epoch, i32)) -> bool {
        let roster = view.known.rosters.at(epoch);
        let echoed = self.echoes.get(station).filter(|it| it.level_mm == level_mm);
        let promised_ms = self.promised_in_time_ms(view, station, roster.delta_ms());
        echoed.and_then(|it| it.only_at_ms).or(promised_ms).is_some_and(|echoed_ms| {
            let delta_ms = roster.delta_ms();
            let asks_ms = echoed_ms + Echo::DELTAS_BEFORE_ASKING * delta_ms;
            view.now.unix_ms + delta_ms <= asks_ms
                && asks_ms + delta_ms <= roster.schedule.deadline_ms(epoch)
        })
    }

    /// Whether every station has either been sent this level's proposal, or [is informed](Self::is_informed).
    pub fn has_sent(&self, level_mm: i32) -> bool {
        self.is_sent && self.grounded.as_ref().is_some_and(|it| it.proposal.level_mm == level_mm)
    }

    /// The proposal, until it has joined. Stations may lack that and the signature alike (L2).
    pub fn unshown(&self) -> Option<&Proposal> {
        self.grounded.as_ref().filter(|_| !self.is_sent).map(|it| &it.proposal)
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.sends_at_ms().or(self.calls_by_ms)
    }

    fn sends_at_ms(&self) -> Option<u64> {
        let waits = self.is_held_back && self.awaits_precommits();
        self.begin_ms.filter(|_| !self.is_sent && !waits)
    }

    /// Sends the proposal to each station whose echo is missing. It does so even if the epoch is
    /// signed, since a coordinator may have kept the reports from a station, which scores by them (K7).
    /// While there are stations and time to spare, it repairs only the copies for its likely signers.
    pub fn wake(&mut self, view: View, memory: &Memory) -> Option<[Effect; 2]> {
        self.sends_at_ms().filter(|at_ms| *at_ms <= view.now.unix_ms)?;
        let mut grounded = self.grounded.clone()?;
        let Proposal { epoch, level_mm, .. } = grounded.proposal;
        let instance = Instance::new(epoch, &view.known.rosters);
        let stations = view.known.peers.iter().filter(|(_, it)| !it.is_witness).map(|it| *it.0);
        // A station whose promise is too late has been sent the signature, if there is one.
        let (is_first, is_signed) =
            (self.begin_ms < self.shows_by_ms, view.ledger.signed_mm(epoch).is_some());
        let can_wait = |it: &NodeKey| match is_signed {
            true => self.promised_ms(it).is_some(),
            false => self.promised_in_time_ms(view, it, instance.roster.delta_ms()).is_some(),
        };
        let (left_out, to): (BTreeSet<_>, _) = stations
            .filter(|it| !self.has_echoed(it, level_mm))
            .partition(|it| !is_first && can_wait(it));
        (self.is_sent, self.left_out) = (true, left_out);
        let permit = unanimous_permit(view, epoch).filter(|it| it.reading().level_mm == level_mm);
        self.permitted.extend(permit.iter().flat_map(|_| &to));
        let is_calm = instance.has_reports_to_spare(grounded.authors())
            && view.now.unix_ms < instance.last_call_ms();
        let spares = if is_calm { self.spares(&instance, memory) } else { Vec::new() };
        let (spares, needed) = to.into_iter().partition(|it| spares.contains(it));
        let precommits = permit.map(Permit::precommits);
        // They stand for the prevotes (A5).
        let first_round = (FIRST_ROUND, grounded.proposal.generation);
        if precommits.as_ref().is_some_and(|it| (it.round, it.generation) == first_round) {
            grounded.proposal.prevotes.0.clear();
        }
        let proposal = ToStation::Proposal(Box::new(grounded), precommits);
        let proposal = Message::ToStation(proposal);
        Some([
            Effect::Send(needed, proposal.clone()),
            Effect::SendOn(Lane::Resent, spares, proposal),
        ])
    }

    /// The stations that have offered a nonce, but that a first attempt would not call (S7).
    fn spares(&self, Instance { roster, .. }: &Instance, memory: &Memory) -> Vec<NodeKey> {
        let stations = roster.stations.iter().map(|it| it.key);
        let mut offerers = Vec::from_iter(stations.filter(|it| self.offers.contains_key(it)));
        offerers.sort_by_key(|it| (memory.record_of(it), !memory.last_winners.contains(it)));
        offerers.into_iter().skip(roster.quorum().honest_alone()).collect()
    }
}

fn unanimous_permit(view: View<'_>, epoch: Epoch) -> Option<&Permit> {
    view.known.history.permit(epoch).filter(|it| it.has_every_vote_of(view.known.rosters.at(epoch)))
}
