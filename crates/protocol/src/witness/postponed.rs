//! An epoch that a busy witness has not begun (L1).
//!
//! The messages that lead to a choice of a level wait here unchecked. So do leaders' proposals for past
//! epochs, since a busy witness would finish no such round, and pay for four in each period. To the other
//! rules that is a slow link, and if the epoch is never resumed, a link that has lost them. Nothing else
//! waits: the witness still answers each echo (A7), votes `missed` at the deadline, and has any permit
//! signed (S4).

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

use super::Witness;
use crate::agreement::Reports;
use crate::consensus;
use crate::statement::encode;
use crate::view::View;
use crate::wire::ToWitness;

/// Many times what an honest station or witness sends before a level is chosen.
const STATION_BYTES: usize = 4 * 1024;
const WITNESS_BYTES: usize = 128 * 1024;

pub(super) struct Postponed {
    epoch: Epoch,
    messages: Vec<(NodeKey, ToWitness)>,
    used_bytes: BTreeMap<NodeKey, usize>,
}

impl Witness {
    pub fn postpone(&mut self, epoch: Epoch) {
        self.postponed =
            Some(Postponed { epoch, messages: Vec::new(), used_bytes: BTreeMap::new() });
    }

    pub fn has_postponed(&self) -> bool {
        self.postponed.is_some()
    }

    /// The messages that have waited, in the order in which they came.
    pub fn resume(&mut self) -> Vec<(NodeKey, ToWitness)> {
        self.postponed.take().map(|it| it.messages).unwrap_or_default()
    }

    /// `None` unless the epoch is postponed. There is no time to check these just for the stations'
    /// health, so a station that forges its own report may seem well in an overload.
    pub fn unchecked_reports(&self, view: View, open: Epoch) -> Option<Reports> {
        let (roster, mut reports) = (view.known.rosters.at(open), Reports::default());
        for (from, message) in &self.postponed.as_ref().filter(|it| it.epoch == open)?.messages {
            if let ToWitness::Report { report, .. } = message {
                reports.extend(roster.station_seat(from).map(|seat| (seat, *report)).as_slice());
            }
        }
        Some(reports)
    }

    /// Gives the message back if it need not wait.
    pub(super) fn unless_postponed(
        &mut self,
        view: View,
        from: NodeKey,
        message: ToWitness,
    ) -> Option<ToWitness> {
        let waits = |postponed: &&mut Postponed| match message {
            ToWitness::Report { epoch, .. }
            | ToWitness::Ticked { epoch, .. }
            | ToWitness::Waited(epoch)
            | ToWitness::Choosing { epoch, .. } => epoch == postponed.epoch,
            ToWitness::Epochs(consensus::Message::Proposal(_) | consensus::Message::Locks(_)) => {
                true
            }
            _ => false,
        };
        let Some(postponed) = self.postponed.as_mut().filter(waits) else {
            return Some(message);
        };
        let is_witness = view.known.peers.get(&from).is_some_and(|it| it.is_witness);
        let used_bytes = postponed.used_bytes.entry(from).or_default();
        *used_bytes += size_of_val(&message) + encode(&message).len();
        if *used_bytes <= if is_witness { WITNESS_BYTES } else { STATION_BYTES } {
            postponed.messages.push((from, message));
        }
        None
    }
}
