//! Where a reach stands, as far as a plan depends on it.
//!
//! Much of it is the witnesses' word. That is enough, since they judge every step again: a false
//! standing can make a plan wait or be refused, and can make no step unsafe.

use std::collections::BTreeSet;

use basin_protocol::health::State;
use basin_protocol::log;
use basin_protocol::orders::{List, Step};
use basin_protocol::roster::EntryId;
use basin_reading::NodeKey;

use super::changes::leavers;
use super::register::Register;
use crate::operate::fleet;

#[derive(Clone, Default)]
pub struct Standing {
    /// By the witnesses' clocks, so that no clock of the operator's matters.
    pub time_ms: u64,
    pub has_key: bool,
    /// The highest number of any list that the witnesses have been given.
    pub last_number: u64,
    /// The live list, or a higher one that waits to be adopted, with only those of its steps that are
    /// still to be enacted.
    pub unfinished: Option<List>,
    /// The stations that may hold shares of one sharing with an earlier leaver (O6).
    pub with_old_shares: BTreeSet<NodeKey>,
    /// The stations that are not connected, or have not confirmed the newest sharing.
    pub absent: BTreeSet<NodeKey>,
    pub barred: BTreeSet<NodeKey>,
    /// How many stations gave no report in the last epoch. That shows a death before its link ends.
    pub unheard: usize,
    pub is_resharing: bool,
    /// The oldest sharing, if that is to be erased.
    pub old_sharing: Option<EntryId>,
    /// That of the newest record.
    pub state: log::State,
    /// The present stations and the holders of unerased sharings that are connected.
    pub linked: BTreeSet<NodeKey>,
}

impl Standing {
    /// Asks the witnesses why stations are unheard. One that says nothing at all will confirm nothing,
    /// though it may keep its link. One that only lacks its gauge will.
    pub async fn name_the_unheard(&mut self, register: &Register) {
        let views = fleet::survey(&mut [register.rosters().clone()]).await;
        for station in views.iter().filter(|it| it.epoch.is_some()).flat_map(|it| &it.stations) {
            let member = register.member(&station.name).filter(|it| !it.is_vacant());
            match station.state {
                State::Offline => self.absent.extend(member.map(|it| it.key)),
                State::NoGauge => self.unheard = self.unheard.saturating_sub(1),
                _ => {}
            }
        }
    }

    /// The stations that an unfinished `retire` goes without. A step may yet make the sharing old.
    pub fn unfinished_erasure(&self) -> Option<&BTreeSet<NodeKey>> {
        let list = self.unfinished.as_ref().filter(|it| !it.without.is_empty())?;
        let has_a_leaver = list.steps.iter().any(|it| leavers(&it.change).next().is_some());
        (self.old_sharing.is_some() || has_a_leaver).then_some(&list.without)
    }

    pub fn unfinished_steps(&self) -> &[Step] {
        self.unfinished.as_ref().map_or(&[], |list| &list.steps)
    }
}
