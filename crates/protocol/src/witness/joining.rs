//! When a witness joins in an open epoch's signing, and what it has collected by then (A1, A8).
//!
//! Only the first coordinator speaks to the stations in a healthy epoch. The others wait just long
//! enough for it to finish, so one that is dead or lies costs 3Δ, and only in its own epochs.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey};

use crate::agreement::{Echo, Grounded, Instance};
use crate::machine::Lane;
use crate::seats::Seats;
use crate::signing::{Memory, Reply};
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
    echoes: BTreeMap<NodeKey, Echoed>,
    /// The stations that have given this witness a share, and so have saved the permit (S4).
    pub permitted: BTreeSet<NodeKey>,
    /// It is known once there is a proposal.
    begin_ms: Option<u64>,
    /// Until then the first coordinator keeps its calls back, unless the permit is unanimous (A6).
    calls_by_ms: Option<u64>,
    unsent: Option<Grounded>,
    sent_mm: Option<i32>,
}

impl Joining {
    pub fn on_echo(&mut self, now_ms: u64, station: NodeKey, level_mm: i32) {
        let only_at_ms = (!self.echoes.contains_key(&station)).then_some(now_ms);
        self.echoes.insert(station, Echoed { level_mm, only_at_ms });
    }

    /// Takes the epoch's first proposal. A witness that is not among the `viewers` loses its turn.
    pub fn on_proposal(&mut self, view: View, grounded: &Grounded, viewers: Seats) {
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
        self.calls_by_ms = (is_first && are_all_up).then(|| now_ms + roster.delta_ms() / 2);
        self.unsent = Some(grounded.clone());
    }

    pub fn awaits_precommits(&self) -> bool {
        self.calls_by_ms.is_some()
    }

    /// Ends the wait for the last precommits, if they are in or their time is over.
    pub fn review_the_permit(&mut self, view: View, epoch: Epoch) {
        let witnesses = view.known.rosters.at(epoch).witnesses.len();
        let votes = view.known.history.permit(epoch).map(|it| it.settled().votes.0.len());
        self.calls_by_ms.take_if(|by_ms| votes == Some(witnesses) || *by_ms <= view.now.unix_ms);
    }

    pub fn begin_ms(&self) -> Option<u64> {
        self.begin_ms
    }

    pub fn has_echoed(&self, station: &NodeKey, level_mm: i32) -> bool {
        self.echoes.get(station).is_some_and(|it| it.level_mm == level_mm)
    }

    /// Whether the station will yet ask for this reading if its maker hides it, and have the answer by
    /// the deadline (A8).
    pub fn will_ask(&self, view: View, station: &NodeKey, (epoch, level_mm): (Epoch, i32)) -> bool {
        let roster = view.known.rosters.at(epoch);
        let echoed = self.echoes.get(station).filter(|it| it.level_mm == level_mm);
        echoed.and_then(|it| it.only_at_ms).is_some_and(|echoed_ms| {
            let delta_ms = roster.delta_ms();
            let asks_ms = echoed_ms + Echo::DELTAS_BEFORE_ASKING * delta_ms;
            view.now.unix_ms + delta_ms <= asks_ms
                && asks_ms + delta_ms <= roster.schedule.deadline_ms(epoch)
        })
    }

    /// Whether every station has either echoed this level, or been sent its proposal.
    pub fn has_sent(&self, level_mm: i32) -> bool {
        self.sent_mm == Some(level_mm)
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.unsent.as_ref().and(self.begin_ms).or(self.calls_by_ms)
    }

    /// Sends the proposal to each station whose echo is missing. It does so even if the epoch is
    /// signed, since a coordinator may have kept the reports from a station, which scores by them (K7).
    /// While there are stations and time to spare, it repairs only the copies for its likely signers.
    pub fn wake(&mut self, view: View, memory: &Memory) -> Option<[Effect; 2]> {
        let grounded = self.unsent.take_if(|_| self.begin_ms <= Some(view.now.unix_ms))?;
        let level_mm = *self.sent_mm.insert(grounded.proposal.level_mm);
        let stations = view.known.peers.iter().filter(|(_, it)| !it.is_witness).map(|it| *it.0);
        let instance = Instance::new(grounded.proposal.epoch, &view.known.rosters);
        let is_calm = instance.has_reports_to_spare(grounded.authors())
            && view.now.unix_ms < instance.last_call_ms();
        let spares = if is_calm { self.spares(&instance, memory) } else { Vec::new() };
        let (spares, needed) = stations
            .filter(|it| !self.has_echoed(it, level_mm))
            .partition(|it| spares.contains(it));
        let proposal = Message::ToStation(ToStation::Proposal(Box::new(grounded)));
        Some([
            Effect::Send(needed, proposal.clone()),
            Effect::SendOn(Lane::Resent, spares, proposal),
        ])
    }

    /// The stations that have offered a nonce, but that a first attempt would not call (S7).
    fn spares(&self, Instance { roster, .. }: &Instance, memory: &Memory) -> Vec<NodeKey> {
        let stations = roster.stations.iter().map(|it| it.key);
        let mut offerers = Vec::from_iter(stations.filter(|it| self.offers.contains_key(it)));
        offerers.sort_by_key(|it| memory.record_of(it));
        offerers.into_iter().skip(roster.quorum().honest_alone()).collect()
    }
}
