//! What the operator asks for, by names, before it is matched with any roster.

use basin_protocol::roster::{Change, Table};
use basin_reading::{Member, Position, ReachId};

/// One row of a list, or what the options of one command say.
#[derive(Clone, Debug)]
pub struct Request {
    /// Where it stands in its list.
    pub line: Option<usize>,
    /// `None` is every reach that the action can concern.
    pub reach: Option<ReachId>,
    pub action: Action,
    /// The members that the action does not wait for.
    pub without: Vec<String>,
    /// The operator's word that a leaving station's disk is locked away until its shares are erased (O6).
    pub is_guarded: bool,
    /// A leaving witness does not wait until the others hold the history (R4).
    pub despite_lacking_history: bool,
    /// The operator's word that a swap's leaver is lost, and that its newcomer is to inherit its share (K9).
    pub is_a_rebuild: bool,
    /// The operator's word that its list may leave the reach with fewer stations (O15).
    pub may_lower_threshold: bool,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Of a station or a witness.
    Swap {
        outgoing: String,
        incoming: Newcomer,
    },
    Vacate(String),
    AddStation(Newcomer),
    DropStation(String),
    AddWitness(Newcomer),
    RemoveWitness(String),
    Move {
        name: String,
        peer: String,
        http: String,
    },
    /// A change that names no member.
    Set(Change),
    Calibrate {
        station: String,
        table: Option<Table>,
    },
    Locate {
        station: String,
        position: Position,
    },
    Retire,
    /// Drops what is unfinished of the last list.
    Cancel,
}

#[derive(Clone, Debug)]
pub enum Newcomer {
    /// It has made its own identity.
    Entry(Member),
    /// The basin's directory has yet to provide its identity.
    Named(String),
}

impl Newcomer {
    pub fn name(&self) -> &str {
        match self {
            Self::Entry(Member { name, .. }) | Self::Named(name) => name,
        }
    }
}

impl Action {
    /// The member that it names, which must be in a roster already.
    pub fn member(&self) -> Option<&str> {
        match self {
            Self::Swap { outgoing: name, .. }
            | Self::Vacate(name)
            | Self::DropStation(name)
            | Self::RemoveWitness(name)
            | Self::Move { name, .. }
            | Self::Locate { station: name, .. }
            | Self::Calibrate { station: name, .. } => Some(name),
            Self::AddStation(_)
            | Self::AddWitness(_)
            | Self::Set(_)
            | Self::Retire
            | Self::Cancel => None,
        }
    }

    pub fn newcomer(&self) -> Option<&Newcomer> {
        let (Self::Swap { incoming, .. } | Self::AddStation(incoming) | Self::AddWitness(incoming)) =
            self
        else {
            return None;
        };
        Some(incoming)
    }
}

impl From<Action> for Request {
    fn from(action: Action) -> Self {
        Self {
            line: None,
            reach: None,
            action,
            without: Vec::new(),
            is_guarded: false,
            despite_lacking_history: false,
            is_a_rebuild: false,
            may_lower_threshold: false,
        }
    }
}

/// Says which line of the list an error is about.
pub fn at_line(line: Option<usize>, error: anyhow::Error) -> anyhow::Error {
    match line {
        Some(line) => error.context(format!("line {line} of the list")),
        None => error,
    }
}
