//! What the authority fixes for a reach when it is commissioned.

use basin_reading::{Member, NodeKey, ReachId, Schedule};

/// The same at every station and witness of a reach, for the reach's whole life.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charter {
    pub reach: ReachId,
    pub schedule: Schedule,
    /// Δ: the bound on delivery, processing and clock skew between honest stations.
    pub delta_ms: u64,
    /// `None` turns the tolerance rule off.
    pub tolerance_mm: Option<u32>,
    /// Only orders signed by this key change the roster.
    pub authority: NodeKey,
    /// Generation 0, who make the key.
    pub founders: Vec<Member>,
    pub founding_witnesses: Vec<Member>,
}

impl Charter {
    /// The largest reach: a set of seats is one 64-bit word.
    pub const MAX_STATIONS: usize = 64;
    /// Below this, no station may be faulty.
    pub const MIN_STATIONS: usize = 3;
    pub const MAX_WITNESSES: usize = 16;
}
