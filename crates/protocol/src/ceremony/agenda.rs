//! What every member of one attempt must agree on before it starts.

use basin_reading::{NodeKey, Quorum};
use basin_threshold::{Holder, Sharing, Terms};
use serde::{Deserialize, Serialize};

use crate::broadcast::Session;
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, digest};

/// How the members come to hold the same transcript.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    /// By sending it to each other. It outlasts silence, but one active liar spoils it.
    Quick,
    /// By Dolev-Strong broadcast, which liars cannot spoil.
    Certain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Keys,
    Dealings,
    Complaints,
}

#[derive(Clone, Debug, Serialize)]
pub struct Agenda {
    /// What the attempt is for. Members who differ on it, or on any other field, ignore each other.
    pub purpose: Digest,
    /// The present roster, by seat.
    pub stations: Vec<NodeKey>,
    /// The seat that changes hands, and its new holder, who is the member after the last station.
    pub incoming: Option<(Seat, NodeKey)>,
    /// Stations that may not deal.
    pub barred: Seats,
    /// The sharing that is dealt anew, or `None` to make the key.
    pub previous: Option<Sharing>,
    pub pace: Pace,
    pub start_ms: u64,
    pub round_ms: u64,
}

impl Agenda {
    pub fn tag(&self) -> Digest {
        digest("ceremony", self)
    }

    /// Both rosters have the same size, and quorums are counted within one of them.
    pub fn quorum(&self) -> Quorum {
        Quorum::of(self.stations.len())
    }

    pub fn terms(&self) -> Terms {
        Terms {
            ceremony: self.tag(),
            threshold: self.quorum().honest_alone(),
            holders: self.stations.len(),
            previous: self.previous.clone(),
        }
    }

    /// Both rosters together.
    pub fn members(&self) -> Vec<NodeKey> {
        self.stations.iter().copied().chain(self.incoming.map(|(_, key)| key)).collect()
    }

    pub fn member(&self, key: &NodeKey) -> Option<Seat> {
        self.members().iter().position(|member| member == key)?.try_into().ok()
    }

    /// A member's seat in the new roster. The outgoing station has none.
    pub fn new_seat(&self, member: Seat) -> Option<Holder> {
        match self.incoming {
            Some((seat, _)) if member == seat => None,
            Some((seat, _)) if usize::from(member) == self.stations.len() => Some(seat),
            _ => Some(member),
        }
    }

    pub fn may_deal(&self, member: Seat) -> bool {
        usize::from(member) < self.stations.len() && !self.barred.contains(member)
    }

    /// When the attempt has its result, unless it is quick and the network is slow.
    pub fn end_ms(&self) -> u64 {
        self.start_ms
            + self.pace.rounds(self.stations.len(), self.incoming.is_some()) * self.round_ms
    }

    /// The broadcast of one phase. Its origins speak one round before it starts.
    pub fn session(&self, phase: Phase) -> Session {
        let rounds = broadcast_rounds(self.stations.len(), self.incoming.is_some());
        let rounds_before = phase as u64 * (rounds as u64 + 1) + 1;
        Session {
            tag: phase.tag(&self.tag()),
            members: self.members(),
            start_ms: self.start_ms + rounds_before * self.round_ms,
            round_ms: self.round_ms,
            rounds,
        }
    }
}

/// The incoming station may lie too, and so adds a round.
fn broadcast_rounds(stations: usize, incoming: bool) -> usize {
    Quorum::of(stations).one_honest() + usize::from(incoming)
}

impl Pace {
    /// The rounds in a whole attempt.
    pub fn rounds(self, stations: usize, incoming: bool) -> u64 {
        let per_phase = match self {
            Self::Quick => 1,
            Self::Certain => 1 + broadcast_rounds(stations, incoming),
        };
        (Phase::ALL.len() * per_phase) as u64
    }
}

impl Phase {
    pub const ALL: [Self; 3] = [Self::Keys, Self::Dealings, Self::Complaints];

    pub fn tag(self, attempt: &Digest) -> Digest {
        digest("ceremony phase", &(attempt, self))
    }

    /// No honest member's value is longer, and nobody passes on one that is.
    pub fn max_value_bytes(self, stations: usize) -> usize {
        match self {
            Self::Keys => 256,
            Self::Dealings => 256 + 72 * stations,
            Self::Complaints => 8 + 100 * stations,
        }
    }
}
