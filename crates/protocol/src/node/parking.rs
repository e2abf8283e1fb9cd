//! A witness that is short of means **parks** a reach: it does nothing there, and tells its peers so (L2).
//!
//! A peer then sends that witness nothing. To the other rules the witness is paused and its links are cut,
//! so a station keeps its record (A9). A notice silences a peer only towards its sender, so a liar gains no
//! more by it than by not listening.
//!
//! A parked witness answers no echo (A7). So a station's echo counts only while a quorum serves, and a witness
//! that parks first shows the stations any proposal that it might yet have shown them (A8).

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey};

use super::flood::Flood;
use super::{Node, Turn};
use crate::agreement::Proposal;
use crate::machine::{Action, Event, Outlook, Saved};
use crate::wire::{Conflict, Message, ToStation};

/// No message is on its way for so many periods, so one that comes later shows that its sender is back.
const IN_FLIGHT_PERIODS: u64 = 4;

#[derive(Default)]
pub(super) struct Parking {
    /// This witness's own notice, once it has parked the reach since it started.
    own: Option<Notice>,
    /// The peers that it is due to, and the epoch in which each was last sent it.
    due: BTreeSet<NodeKey>,
    told: BTreeMap<NodeKey, Epoch>,
    /// The proposals that go out with the notice.
    unshown: Vec<Proposal>,
    /// Each witness's newest notice, and when it came by the monotonic clock.
    theirs: BTreeMap<NodeKey, (Notice, u64)>,
    /// Some witness has parked the reach since this node started.
    has_had_a_notice: bool,
    pub flood: Flood,
}

#[derive(Clone, Copy)]
struct Notice {
    is_parked: bool,
    /// Counts the sender's notices, which may overtake each other.
    number: u64,
}

impl Parking {
    pub fn load(saved: &Saved, open: Epoch) -> Box<Self> {
        Box::new(Self { flood: Flood::load(saved, open), ..Self::default() })
    }

    pub fn is_parked(&self) -> bool {
        self.own.is_some_and(|it| it.is_parked)
    }

    fn is_parked_at(&self, witness: &NodeKey) -> bool {
        self.theirs.get(witness).is_some_and(|(notice, _)| notice.is_parked)
    }
}

impl Node {
    pub(super) fn parking_outlook(&self) -> Outlook {
        let open = self.known.rosters.schedule().epoch_at(self.now_ms);
        let too_few_serve = self.lacks_a_serving_quorum();
        Outlook {
            is_parked: self.parking.is_parked() || self.station.is_some() && too_few_serve,
            is_in_flood: self.parking.flood.is_on(open),
            is_on_time: (!too_few_serve)
                .then(|| self.signed_in_time.is_some_and(|it| it + 1 >= open)),
        }
    }

    fn lacks_a_serving_quorum(&self) -> bool {
        if self.parking.theirs.is_empty() {
            return false;
        }
        let roster = self.known.rosters.in_force(self.now_ms);
        let serving = roster.witnesses.iter().filter(|it| !self.parking.is_parked_at(&it.key));
        serving.count() < roster.witness_quorum().settling()
    }

    /// Before each event. Returns `None` if that is all that the event needs.
    pub(super) fn unless_parked(&mut self, turn: &mut Turn, event: Event) -> Option<Event> {
        let (view, parking) = (turn.view(&self.known), &mut self.parking);
        match &event {
            Event::Sample { epoch, level_mm } => parking.flood.on_sample(view, *epoch, *level_mm),
            Event::Vitals(_) => self.witness.iter().for_each(|it| parking.flood.watch(view, it)),
            Event::Connected(peer) => parking.due.extend(parking.own.map(|_| *peer)),
            _ => {}
        }
        if matches!(event, Event::Sample { .. } | Event::Vitals(_)) {
            turn.actions.extend(parking.flood.save(view.epoch()));
        }
        match event {
            event if !parking.is_parked() => Some(event),
            Event::Message { from, bytes } => {
                match Message::decode(&bytes) {
                    Ok(Message::Parked { is_parked, number }) => {
                        self.on_parked(turn, from, is_parked, number)
                    }
                    Ok(Message::Rising) => parking.flood.on_rising(view, from),
                    other => {
                        if parking.told.get(&from) != Some(&view.epoch()) {
                            parking.due.insert(from);
                        }
                        other.iter().for_each(|it| self.note_serving(turn, from, it));
                    }
                }
                None
            }
            Event::Wake
            | Event::Connected(_)
            | Event::Wanted(_)
            | Event::Asked(_)
            | Event::Challenged(..) => None,
            event => Some(event),
        }
    }

    pub(super) fn park(&mut self, turn: &mut Turn, is_parked: bool) {
        if self.witness.is_none() || self.parking.is_parked() == is_parked {
            return;
        }
        let number = self.parking.own.map_or(0, |it| it.number + 1);
        self.parking.own = Some(Notice { is_parked, number });
        self.parking.due.extend(self.known.peers.keys());
        self.parking.told.clear();
        let open = turn.view(&self.known).epoch();
        let near = (open.saturating_sub(1)..=open + 1).filter(|_| is_parked);
        let (unsigned, signed): (Vec<_>, Vec<_>) =
            near.partition(|it| turn.ledger.signed_mm(*it).is_none());
        let unsigned = unsigned.into_iter().flat_map(|it| self.known.history.proposals.of(it));
        // It has passed a signature on to no station that has promised to ask (A8).
        let signed = signed.into_iter().filter_map(|it| self.witness.as_ref()?.unshown(it));
        self.parking.unshown.extend(unsigned.chain(signed).cloned());
        // T1: one signature gives every station what it would otherwise ask for.
        if let Some(word) = (!is_parked).then(|| self.give_its_word(turn)).flatten() {
            turn.send(self.peers_but(None), &word);
        }
    }

    pub(super) fn on_parked(&mut self, turn: &Turn, from: NodeKey, is_parked: bool, number: u64) {
        let theirs = &mut self.parking.theirs;
        theirs.retain(|key, _| self.known.peers.contains_key(key));
        if self.known.peers.get(&from).is_some_and(|it| it.is_witness)
            && theirs.get(&from).is_none_or(|(held, _)| held.number <= number)
        {
            theirs.insert(from, (Notice { is_parked, number }, turn.now.monotonic_ms));
            self.parking.has_had_a_notice = true;
        }
    }

    /// A witness that has started afresh knows of no notice, and the one that ends a parking may be lost.
    pub(super) fn note_serving(&mut self, turn: &Turn, from: NodeKey, message: &Message) {
        let Some((_, came_ms)) = self.parking.theirs.get(&from) else { return };
        let old_ms = came_ms + IN_FLIGHT_PERIODS * self.known.rosters.schedule().period_ms;
        let is_back = match message {
            Message::Parked { .. } => false,
            Message::Hello(_) => true,
            _ => old_ms < turn.now.monotonic_ms,
        };
        if is_back {
            self.parking.theirs.remove(&from);
        }
    }

    /// After each event: drops what nobody would read, and adds the only messages that parking lets through.
    pub(super) fn withhold(&mut self, turn: &mut Turn) {
        if let Some(station) = &mut self.station {
            let parked = self.parking.theirs.iter().filter(|(_, it)| it.0.is_parked);
            station.note_parked(turn.view(&self.known), parked.map(|it| *it.0));
        }
        if self.parking.own.is_none() && !self.parking.has_had_a_notice {
            return;
        }
        // C6: the witnesses whose votes are lacking run, and their own warnings say what they need.
        if self.parking.is_parked() || self.lacks_a_serving_quorum() {
            self.observations.held_up = None;
        }
        let parking = &mut self.parking;
        turn.actions.retain_mut(|action| {
            let Action::Send { to, .. } = action else { return true };
            to.retain(|it| {
                *it == self.known.me || !parking.is_parked() && !parking.is_parked_at(it)
            });
            !to.is_empty()
        });
        for proposal in std::mem::take(&mut parking.unshown) {
            let stations = self.known.peers.iter().filter(|it| !it.1.is_witness).map(|it| *it.0);
            let shown = ToStation::Conflict(Conflict::Rival(proposal));
            turn.send(stations.collect(), &Message::ToStation(shown));
        }
        let open = turn.view(&self.known).epoch();
        // Two witnesses whose notices of waking were both lost would otherwise never speak again.
        if parking.own.is_some_and(|it| !it.is_parked) {
            let is_overdue = |key| parking.told.get(key).is_none_or(|it| *it < open);
            let parked =
                parking.theirs.iter().filter(|(key, it)| it.0.is_parked && is_overdue(key));
            parking.due.extend(parked.map(|it| *it.0));
        }
        let mut due = Vec::from_iter(std::mem::take(&mut parking.due));
        due.retain(|it| self.known.peers.contains_key(it));
        if let Some(Notice { is_parked, number }) = parking.own {
            parking.told.extend(due.iter().map(|it| (*it, open)));
            turn.send(due, &Message::Parked { is_parked, number });
        }
        // Those that serve the reach are told too. One that lacks the old base sees no flood in the readings.
        if self.station.is_some() && parking.flood.must_tell(open) {
            let witnesses = self.known.peers.iter().filter(|it| it.1.is_witness).map(|it| *it.0);
            turn.send(witnesses.collect(), &Message::Rising);
        }
    }
}
