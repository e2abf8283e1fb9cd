//! Where a reach stands, as far as a plan depends on it.
//!
//! Much of it is the witnesses' word. That is enough, since they judge every step again: a false
//! standing can make a plan wait or be refused, and can make no step unsafe.

use std::collections::BTreeSet;

use basin_protocol::orders::{List, Step};
use basin_reading::NodeKey;

#[derive(Clone, Default)]
pub struct Standing {
    /// By the witnesses' clocks, so that no clock of the operator's matters.
    pub time_ms: u64,
    pub has_key: bool,
    /// The highest number of any list that the witnesses have been given.
    pub last_number: u64,
    /// The live list, with only those of its steps that are still to be enacted.
    pub unfinished: Option<List>,
    /// The stations that may hold shares of one sharing with an earlier leaver (O6).
    pub with_old_shares: BTreeSet<NodeKey>,
    /// The stations that are not connected, or have not confirmed the newest sharing.
    pub absent: BTreeSet<NodeKey>,
    pub barred: BTreeSet<NodeKey>,
    /// How many stations gave no report in the last epoch. That shows a death before its link ends.
    pub unheard: usize,
    pub is_resharing: bool,
}

impl Standing {
    pub fn unfinished_steps(&self) -> &[Step] {
        self.unfinished.as_ref().map_or(&[], |list| &list.steps)
    }
}
