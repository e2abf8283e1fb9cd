//! Finding out, after a start, what time it is and who is in the roster.
//!
//! A node cannot tell an old disk from a long sleep. So it never speaks in an epoch that began
//! before enough peers had welcomed it, and an old or empty disk cannot make it speak twice. For
//! the same reason reports and decides need not be saved. A station's clock must be right for that,
//! if liars answer first; a witness needs only one honest answer.

use std::collections::BTreeMap;

use basin_reading::{Epoch, Member, NodeKey, Roster};

use super::Rank;
use crate::context::Cx;
use crate::seats::seat_of;

#[derive(Default)]
pub struct Greeting {
    /// The epoch that was open at each peer when it answered.
    welcomes: BTreeMap<NodeKey, Epoch>,
    /// The first epoch in which this node may speak.
    floor: Option<Epoch>,
}

impl Greeting {
    pub fn floor(&self) -> Option<Epoch> {
        self.floor
    }

    pub fn has_heard(&self, peer: &NodeKey) -> bool {
        self.welcomes.contains_key(peer)
    }

    /// `roster` is the newest known, after taking in what the welcome brought.
    pub fn welcome(&mut self, cx: &Cx, rank: Rank, roster: &Roster, from: NodeKey, epoch: Epoch) {
        if self.floor.is_some() || from == cx.me() {
            return;
        }
        // A witness that others join in a majority can work, even with most stations down. But only
        // the stations talk to an incoming one, which must be ready however late it is seated.
        let is_fellow = rank == Rank::Witness && seat_of(&roster.witnesses, &cx.me()).is_some();
        let fellows = if is_fellow { roster.witness_quorum().majority() - 1 } else { 0 };
        // In a reach of odd size a bare quorum has one station too few besides this one, and this
        // station's own clock must stand in for it.
        let (quorum, seated) = (roster.quorum(), seat_of(&roster.stations, &cx.me()).is_some());
        let stations = quorum.one_honest().min(quorum.honest_alone() - usize::from(seated));
        // Liars must not be able to silence it for ever, where their word alone sets the floor.
        if (is_fellow || stations < quorum.one_honest()) && epoch > cx.epoch() + 1 {
            return;
        }
        self.welcomes.insert(from, epoch);
        let (members, needed) =
            if fellows == 0 { (&roster.stations, stations) } else { (&roster.witnesses, fellows) };
        let epochs = self.epochs_told_by(members);
        // Any one of these may be the only honest answer. A second stamp would make a witness a liar,
        // so it takes the latest, though liars can then keep it out for one epoch more.
        let believed = if is_fellow { 0 } else { needed - 1 };
        let vouched = (epochs.len() >= needed).then(|| epochs[believed]);
        let past = |vouched: Epoch| vouched.max(cx.epoch()).max(cx.ledger.newest().unwrap_or(0));
        self.floor = vouched.map(|vouched| past(vouched).saturating_add(1));
    }

    /// The latest first.
    fn epochs_told_by(&self, members: &[Member]) -> Vec<Epoch> {
        let mut epochs: Vec<_> = members.iter().filter_map(|m| self.welcomes.get(&m.key)).collect();
        epochs.sort_unstable();
        epochs.into_iter().rev().copied().collect()
    }
}
