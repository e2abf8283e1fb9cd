//! When old shares may be erased (K6, O7).
//!
//! It rests on signatures alone. A holder that has not confirmed may be honest and have no share,
//! whatever a witness hears of it. So each must be a proven liar, or be given up by the operator.

use std::collections::BTreeSet;

use basin_reading::NodeKey;

use super::record::State;
use super::{Log, label};
use crate::machine::Action;
use crate::roster::KnownRoster;
use crate::seats::Seats;

/// What the holders of one sharing have signed.
pub struct Support {
    /// The holders that have not confirmed it, and are not barred.
    pub missing: Vec<NodeKey>,
    /// Whether those that have confirmed, and are not barred, are enough to sign.
    pub can_sign: bool,
}

impl Support {
    /// Whether the earlier sharings may be erased, if the operator gives up these stations.
    pub fn is_enough(&self, without: &BTreeSet<NodeKey>) -> bool {
        self.can_sign && self.missing.iter().all(|station| without.contains(station))
    }
}

impl Log {
    /// O16: the reach has closed, so nobody may ever get a share back.
    pub fn erase_every_part(&mut self) -> Vec<Action> {
        let parts = Vec::from_iter(self.board.names().filter(|it| it.0.part().is_some()).copied());
        parts.iter().for_each(|it| self.board.remove(it));
        parts.iter().map(|it| Action::Erase(label(it))).collect()
    }
}

impl State {
    /// `confirmed` are the seats of `holders` whose confirmations the caller has checked.
    pub fn support(&self, holders: &KnownRoster, confirmed: Seats) -> Support {
        let seated = holders.stations.iter().zip(0..).filter(|(member, _)| !member.is_vacant());
        let unbarred = seated.filter(|(member, _)| !self.barred.contains(&member.key));
        let (sure, missing): (Vec<_>, Vec<_>) =
            unbarred.partition(|(_, seat)| confirmed.contains(*seat));
        Support {
            missing: missing.into_iter().map(|(member, _)| member.key).collect(),
            can_sign: sure.len() >= holders.quorum().honest_alone(),
        }
    }
}
