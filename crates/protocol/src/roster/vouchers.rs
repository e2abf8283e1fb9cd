//! How a node that has missed rosters of the old format gets them from its peers (O10).
//!
//! Such a roster has only the authority's signature, and the key may have been replaced and stolen
//! since. So the node takes it once an honest one of the witnesses that it knows must have shown it.

use std::collections::BTreeMap;

use basin_reading::NodeKey;

use super::{Amendment, BadRoster, Rosters};

/// The amendments of the old format that each witness has last shown.
#[derive(Default)]
pub struct Vouchers(BTreeMap<NodeKey, Vec<Amendment>>);

impl Vouchers {
    pub fn on_shown(&mut self, rosters: &Rosters, by: NodeKey, amendments: &[Amendment]) {
        let old = amendments.iter().filter(|it| it.is_old_format());
        self.0.insert(by, old.cloned().collect());
        self.0.retain(|key, _| rosters.newest().witness_seat(key).is_some());
    }

    /// [`Rosters::add`], for an amendment of either format.
    pub fn add(
        &self,
        rosters: &mut Rosters,
        amendment: &Amendment,
        now_ms: u64,
    ) -> Result<(), BadRoster> {
        let roster = rosters.newest();
        let shown = roster.witnesses.iter().filter_map(|it| self.0.get(&it.key));
        let vouchers = shown.filter(|it| it.contains(amendment)).count();
        let added = match vouchers >= roster.witness_quorum().one_honest() {
            true => rosters.restore(amendment, now_ms),
            false => rosters.add(amendment, now_ms),
        };
        added.map(|_| ())
    }
}
