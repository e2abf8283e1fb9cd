//! Which of a node's writes each message must wait for, and how long a write may stay unsynced (D1, D2).
//!
//! A message waits for every earlier write, unless it is listed here. One may be listed only if a node
//! that sends it, and then loses the other writes in a power cut, has broken no rule.

use crate::consensus;
use crate::history::{self, Outcomes};
use crate::machine::{Label, Lane, Role};
use crate::signing::{Call, Topic};
use crate::wire::{Conflict, Message, ToStation, ToWitness};

/// The earlier writes that must be durable before a message leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Needs {
    Nothing,
    /// Each value whose label begins so, with all that its event and earlier ones wrote.
    Only(&'static str),
    All,
}

impl Needs {
    pub fn of(bytes: &[u8], lane: Lane) -> Self {
        let message = lane.is_urgent().then(|| Message::decode(bytes).ok()).flatten();
        match message {
            // This echo begins no wait, and can as well leave in the share's packet (A6).
            Some(Message::ToWitness(ToWitness::Echo(_))) if lane == Lane::Once => Self::All,
            message => message.as_ref().map_or(Self::All, Self::of_message),
        }
    }

    pub fn includes(self, Label(label): &Label) -> bool {
        match self {
            Self::Nothing => false,
            Self::Only(prefix) => label.starts_with(prefix),
            Self::All => true,
        }
    }

    fn of_message(message: &Message) -> Self {
        match message {
            Message::ToStation(message) => Self::to_station(message),
            Message::ToWitness(message) => Self::to_witness(message),
            Message::IsIt(_) | Message::Only { .. } | Message::Parked { .. } => Self::Nothing,
            Message::Woken(_) => Self::Nothing,
            // The signers of a reading have saved its permit (S4).
            Message::History(history::Message::News(Outcomes { settled, pages, .. }))
                if settled.is_empty() && pages.is_empty() =>
            {
                Self::Nothing
            }
            // These say which roster the node holds.
            Message::Position(_) | Message::Present(..) => Self::Only("roster-"),
            Message::AskPresent(_) | Message::AskReports { .. } | Message::Reports { .. } => {
                Self::Nothing
            }
            // An echo follows Δ after its roster, whatever the disk does, and must not overtake it (A6).
            // But a roster's proof may carry the witness's own precommit (C2).
            Message::Rosters(_) => Self::Only("lock-log-"),
            _ => Self::All,
        }
    }

    fn to_station(message: &ToStation) -> Self {
        match message {
            // A record or a permit may carry the witness's own precommit, which needs its lock (C2).
            ToStation::Conflict(Conflict::Paged(_)) => Self::Only("lock-log-"),
            ToStation::Signing { call: Call { topic: Topic::Reading(_), .. }, .. }
            | ToStation::Proposal(_, Some(_)) => Self::Only("lock-epochs-"),
            // These prove themselves, and commit the witness to nothing (A7, A8).
            ToStation::Begun { .. }
            | ToStation::Proposal(_, None)
            | ToStation::AskPrevotes(_)
            | ToStation::AskWaited(_)
            | ToStation::Conflict(_)
            | ToStation::Leftovers { .. } => Self::Nothing,
            _ => Self::All,
        }
    }

    fn to_witness(message: &ToWitness) -> Self {
        match message {
            ToWitness::Report { .. } => Self::Only("reported-"),
            // A witness that restarts sits out every round that has begun, so it saves no prevote (C5).
            ToWitness::Epochs(consensus::Message::Prevote(..)) => Self::Only("roster-"),
            // The waits of A2, A4 and A6 allow these no time for a disk.
            ToWitness::Ticked { .. }
            | ToWitness::Waited(_)
            | ToWitness::Choosing { .. }
            | ToWitness::Echo(_)
            | ToWitness::AskProposal(_)
            | ToWitness::PutOff { .. }
            | ToWitness::Rivals(_) => Self::Nothing,
            _ => Self::All,
        }
    }
}

/// How long a saved value that no message needs may wait for another write to share its sync.
pub fn patience_ms(role: Role, Label(label): &Label, delta_ms: u64) -> u64 {
    let is_a_permit = label.starts_with("permit-");
    match role {
        // The share will need it, so the sync should run during the wait for a rival (A6).
        Role::Station if is_a_permit => 0,
        // The lock stays on the disk until the permit is there, and the reading usually follows soon.
        Role::Witness if is_a_permit || label == Label::MARK => 8 * delta_ms,
        _ => delta_ms,
    }
}
