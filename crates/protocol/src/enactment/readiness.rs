//! Members' words that they are ready: how a node gives its own, and how a witness keeps them (O5).

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_reading::NodeKey;

use crate::identity::Identity;
use crate::log::Log;
use crate::offence::{Offence, require};
use crate::orders::{Ready, bears_a_leavers_disk};
use crate::roster::{Change, KnownRoster, Rosters};
use crate::statement::Signed;

/// Whether a change to this roster may depend on this node's word.
pub(super) fn needs_word_of(change: &Change, roster: &KnownRoster, node: &NodeKey) -> bool {
    let is_witness = |key| roster.witness_seat(key).is_some();
    match change {
        Change::AddWitness(witness) => witness.key == *node || is_witness(node),
        Change::RemoveWitness(member) | Change::Readdress { member, .. } => {
            member != node && is_witness(member) && is_witness(node)
        }
        Change::WireVersion(_) => roster.members().any(|it| it.key == *node),
        Change::Resize(it) => {
            roster.station_seat(node).is_some() || it.joining.iter().any(|(it, _)| it.key == *node)
        }
        Change::Recalibrate(it) => {
            let may_silence = it.datum.is_some() || it.tables.values().any(Option::is_none);
            may_silence && roster.station_seat(node).is_some()
        }
        _ => change.swap().is_some_and(|(outgoing, incoming)| {
            incoming.key == *node || (outgoing == node && !bears_a_leavers_disk(roster))
        }),
    }
}

/// A witness's side: the last word of each peer.
#[derive(Default)]
pub struct Readiness(BTreeMap<NodeKey, Signed<Ready>>);

impl Readiness {
    pub fn on_ready(
        &mut self,
        rosters: &Rosters,
        from: NodeKey,
        ready: Signed<Ready>,
    ) -> Result<(), Offence> {
        require(ready.statement.author == from, Offence::Malformed)?;
        ready.check(rosters.charter().scope, &from)?;
        self.0.insert(from, ready);
        Ok(())
    }

    pub fn retain(&mut self, is_kept: impl Fn(&NodeKey) -> bool) {
        self.0.retain(|author, _| is_kept(author));
    }

    pub fn all(&self) -> Vec<Signed<Ready>> {
        self.0.values().copied().collect()
    }
}

/// Any node's side.
pub struct Announcer {
    identity: Arc<Identity>,
    last: Option<Ready>,
    /// The later wire version that the node could restart into (O11).
    pub installed: Option<u8>,
}

impl Announcer {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self { identity, last: None, installed: None }
    }

    /// Whether an unfinished step of the live list may be waiting for this node.
    pub fn is_awaited(&self, now_ms: u64, rosters: &Rosters, log: &Log) -> bool {
        let Some((list, adopted)) = log.live_list(rosters, now_ms).zip(log.state().orders.list)
        else {
            return false;
        };
        list.statement.steps.iter().zip(0..).any(|(step, index)| {
            !adopted.enacted.with(adopted.skipped).contains(index)
                && now_ms < list.statement.expiry_ms(step)
                && needs_word_of(&step.change, rosters.newest(), &self.identity.key())
        })
    }

    /// Signs the word unless it has just given the same, so it speaks about once an epoch.
    pub fn announce(&mut self, rosters: &Rosters, ready: Ready) -> Option<Signed<Ready>> {
        let is_news = self.last.replace(ready) != Some(ready);
        is_news.then(|| Signed::new(ready, rosters.charter().scope, &self.identity))
    }
}
