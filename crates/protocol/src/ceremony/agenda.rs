//! What every member of one attempt must agree on before it starts.

use basin_reading::{NodeKey, Quorum};
use basin_threshold::{Holder, Sharing, Terms};
use serde::{Deserialize, Serialize};

use super::stoppage::Stoppage;
use crate::broadcast::Session;
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, digest};

/// How the members come to hold the same transcript.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    /// By sending it to each other. It outlasts silence, but one active liar spoils it.
    Quick,
    /// With Dolev-Strong broadcasts, which liars can spoil only by choking a link.
    Certain,
    /// The same with [`Stoppage`] time for all that liars can make a member send.
    Steady,
    /// The broadcasts in far longer rounds, for links that are slower than was planned.
    Dogged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Keys,
    Dealings,
    Complaints,
    Appraisals,
}

/// A member from outside the present roster, who shares a seat with one of its stations.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Guest {
    pub seat: Seat,
    pub key: NodeKey,
    pub errand: Errand,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Errand {
    /// It is coming in: it gets the seat's new share, and the station there only deals.
    Receive,
    /// It has left, and is recalled in case its old share of the seat is needed.
    Deal,
}

#[derive(Clone, Debug, Serialize)]
pub struct Agenda {
    /// What the attempt is for. Members who differ on it, or on any other field, ignore each other.
    pub purpose: Digest,
    /// The present roster, by seat.
    pub stations: Vec<NodeKey>,
    /// The members after the last station.
    pub guests: Vec<Guest>,
    /// Stations that may not deal.
    pub barred: Seats,
    /// The sharings that may be dealt anew, newest first. With none, the key is made.
    pub sources: Vec<Sharing>,
    /// Counts the attempts, so that the sources get their turns.
    pub turn: u64,
    pub pace: Pace,
    pub start_ms: u64,
    pub round_ms: u64,
    /// When a quick attempt goes on without the members that it has not heard. Members may differ.
    #[serde(skip)]
    pub roll_call_ms: u64,
}

impl Agenda {
    pub fn tag(&self) -> Digest {
        digest("ceremony", self)
    }

    /// Both rosters have the same size, and quorums are counted within one of them.
    pub fn quorum(&self) -> Quorum {
        Quorum::of(self.stations.len())
    }

    pub fn is_founding(&self) -> bool {
        self.sources.is_empty()
    }

    /// The terms for keys. Those for dealings name a source too, which the phase of keys chooses.
    pub fn terms(&self) -> Terms {
        Terms {
            ceremony: self.tag(),
            threshold: self.quorum().honest_alone(),
            holders: self.stations.len(),
            previous: None,
        }
    }

    /// Both rosters together.
    pub fn members(&self) -> Vec<NodeKey> {
        self.stations.iter().copied().chain(self.guests.iter().map(|guest| guest.key)).collect()
    }

    pub fn member(&self, key: &NodeKey) -> Option<Seat> {
        self.members().iter().position(|member| member == key)?.try_into().ok()
    }

    pub fn incoming(&self) -> Option<&Guest> {
        self.guests.iter().find(|guest| guest.errand == Errand::Receive)
    }

    pub fn is_station(&self, member: Seat) -> bool {
        usize::from(member) < self.stations.len()
    }

    /// The seat that a member gets a share for.
    pub fn new_seat(&self, member: Seat) -> Option<Holder> {
        let is_outgoing = self.incoming().is_some_and(|guest| guest.seat == member);
        self.seat_for(Errand::Receive, member).filter(|_| !is_outgoing)
    }

    /// The seat that a member may deal for.
    pub fn old_seat(&self, member: Seat) -> Option<Holder> {
        self.seat_for(Errand::Deal, member).filter(|_| !self.barred.contains(member))
    }

    fn seat_for(&self, errand: Errand, member: Seat) -> Option<Holder> {
        let Some(rank) = usize::from(member).checked_sub(self.stations.len()) else {
            return Some(member);
        };
        self.guests.get(rank).filter(|guest| guest.errand == errand).map(|guest| guest.seat)
    }

    /// The members that have never had a share: every founder, or an incoming station.
    pub fn newcomers(&self) -> impl Iterator<Item = Seat> {
        let veterans = if self.is_founding() { 0 } else { self.stations.len() };
        let members = (0..).take(self.members().len()).skip(veterans);
        members.filter(|member| self.new_seat(*member).is_some())
    }

    /// When the attempt has its result, unless it is quick and the network is slow.
    pub fn end_ms(&self) -> u64 {
        self.start_ms + self.format().length_ms()
    }

    pub fn format(&self) -> Format {
        let (stations, guests) = (self.stations.len(), self.guests.len());
        Format { pace: self.pace, stations, guests, round_ms: self.round_ms }
    }

    /// When a phase that goes by the clock ends.
    pub fn phase_end_ms(&self, phase: Phase) -> u64 {
        let phases = Phase::ALL.into_iter().filter(|it| *it <= phase);
        self.start_ms + phases.map(|it| self.format().phase_ms(it)).sum::<u64>()
    }

    /// The broadcast of one phase. Its origins speak one round before it starts.
    pub fn session(&self, phase: Phase) -> Session {
        let format = self.format();
        Session {
            tag: phase.tag(&self.tag()),
            members: self.members(),
            start_ms: self.phase_end_ms(phase) - format.phase_ms(phase) + self.round_ms,
            round_ms: self.round_ms,
            rounds: format.relaying_rounds(phase),
        }
    }
}

/// All that an attempt's length depends on.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub pace: Pace,
    pub stations: usize,
    pub guests: usize,
    pub round_ms: u64,
}

impl Format {
    /// One for a complaint, and as much again for the work of finding the piece bad.
    const COMPLAINING_ROUNDS: u64 = 2;
    /// A dealing is vouched for if it comes in the first, and passed on if it comes in either.
    const DEALING_ROUNDS: usize = 2;

    pub fn length_ms(&self) -> u64 {
        Phase::ALL.into_iter().map(|phase| self.phase_ms(phase)).sum()
    }

    pub fn phase_ms(&self, phase: Phase) -> u64 {
        let rounds = match (self.pace, phase) {
            (Pace::Quick, Phase::Appraisals) => 0,
            (Pace::Quick, _) => 1,
            (_, Phase::Complaints) => Self::COMPLAINING_ROUNDS,
            _ => 1 + self.relaying_rounds(phase) as u64,
        };
        rounds * self.round_ms + self.stoppage(phase).most_ms
    }

    /// Whether the members pass each other's values on.
    pub fn is_relayed(&self, phase: Phase) -> bool {
        self.pace != Pace::Quick && phase != Phase::Complaints
    }

    fn relaying_rounds(&self, phase: Phase) -> usize {
        if phase == Phase::Dealings { Self::DEALING_ROUNDS } else { self.most_liars() + 1 }
    }

    /// A guest may lie too.
    pub fn most_liars(&self) -> usize {
        Quorum::of(self.stations).max_faulty() + self.guests
    }

    /// No honest member's value is longer, and nobody passes on one that is. An honest holder
    /// complains of none but liars.
    pub fn max_value_bytes(&self, phase: Phase) -> usize {
        let is_about_liars = phase == Phase::Complaints;
        phase.max_value_bytes(if is_about_liars { self.most_liars() } else { self.stations })
    }

    pub fn stoppage(&self, phase: Phase) -> Stoppage {
        if self.pace != Pace::Steady || !self.is_relayed(phase) {
            return Stoppage::default();
        }
        Stoppage::new(self, self.max_value_bytes(phase), self.relaying_rounds(phase))
    }
}

impl Pace {
    pub const SLOWEST_FIRST: [Self; 4] = [Self::Dogged, Self::Steady, Self::Certain, Self::Quick];
}

impl Phase {
    pub const ALL: [Self; 4] = [Self::Keys, Self::Dealings, Self::Complaints, Self::Appraisals];

    pub fn tag(self, attempt: &Digest) -> Digest {
        digest("ceremony phase", &(attempt, self))
    }

    /// The size of a value that has something for, or against, so many stations.
    pub fn max_value_bytes(self, stations: usize) -> usize {
        match self {
            Self::Keys => 256,
            Self::Dealings => 256 + 72 * stations,
            Self::Complaints => 8 + 100 * stations,
            Self::Appraisals => 16 + stations,
        }
    }
}
