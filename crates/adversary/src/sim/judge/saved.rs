//! What a node must hold once it is no longer out, whatever its disk held when it came back.

use std::collections::BTreeSet;

use basin_protocol::machine::Ledger;
use basin_reading::{Epoch, Page};

use super::Case;
use super::cell::GRACE_EPOCHS;
use crate::sim::{NodeId, World};

/// A recent reading that, at some tick, not every honest node held.
#[derive(Clone, Debug)]
pub struct Lack {
    epoch: Epoch,
    lacking: BTreeSet<NodeId>,
    holders: BTreeSet<NodeId>,
}

impl World {
    /// At a tick: those of the last page's worth of epochs, but for the one that has just ended.
    pub(in crate::sim) fn lacks(&self) -> Vec<Lack> {
        let (Some(first), open) = (self.first_epoch(), self.epoch()) else { return Vec::new() };
        let roster = self.roster_at(open);
        let members = [&roster.stations, &roster.witnesses].map(|it| self.honest_among(it));
        let lack = |epoch| {
            let (holders, lacking): (BTreeSet<_>, BTreeSet<_>) = (members.iter().flatten())
                .partition(|&&id| self.node(id).disk.signed_mm(epoch).is_some());
            (!holders.is_empty() && !lacking.is_empty()).then_some(Lack { epoch, lacking, holders })
        };
        (first.max(open - Page::EPOCHS)..open - 1).filter_map(lack).collect()
    }
}

impl Case<'_> {
    /// A node that is not out lacks a reading, which another that is not out has held for two epochs.
    pub(super) fn not_fetched(&self) -> Option<String> {
        let (world, lacks) = (self.world, &self.record.lacks);
        let in_touch = lacks.first().and_then(|_| world.in_touch(self.epoch - 1))?;
        let since_ms = world.charter.schedule.tick_ms(self.epoch - GRACE_EPOCHS);
        lacks.iter().find_map(|Lack { epoch, lacking, holders }| {
            let served = &world.history.epochs.get(epoch)?.served;
            let has_long_held = |id: &NodeId| {
                let last = served.iter().rfind(|it| it.node == *id && it.at_ms <= self.tick_ms());
                holders.contains(id) && last.is_some_and(|it| it.at_ms <= since_ms)
            };
            let holder = in_touch.iter().copied().find(has_long_held)?;
            // Its disk may have gone at this very tick.
            let has_its_disk = |id| world.lost_disk_since(id, self.epoch) != Some(self.epoch);
            let id = in_touch.iter().find(|&id| lacking.contains(id) && has_its_disk(*id))?;
            // A false `missed` is judged by itself.
            let has_missed = served.iter().any(|it| it.node == *id && it.level_mm().is_none());
            (!has_missed).then(|| format!("node {id} lacks reading {epoch}, which {holder} holds"))
        })
    }

    /// K5: a station that is not out has no share, though witnesses that are not out hold its parts.
    pub(super) fn not_refilled(&self) -> Option<String> {
        let (world, unfilled) = (self.world, &self.record.unfilled);
        let in_touch = unfilled.keys().next().and_then(|_| world.in_touch(self.epoch - 1))?;
        let parts = world.roster_at(self.epoch).witness_quorum().parts();
        let id = unfilled.keys().find(|id| {
            let could_be_refilled = |(_, record): (_, &super::EpochRecord)| {
                let keepers = record.unfilled.get(id).into_iter().flatten();
                keepers.filter(|keeper| in_touch.contains(keeper)).count() >= parts
            };
            let mut lately = world.history.epochs.range(self.epoch - GRACE_EPOCHS..=self.epoch);
            in_touch.contains(id) && lately.all(could_be_refilled)
        })?;
        Some(format!("node {id} has no share, though the witnesses hold its parts"))
    }

    /// Too few stations could report, and yet a node that is not out has not marked the epoch missed.
    pub(super) fn not_marked_missed(&self) -> Option<String> {
        let due_ms = self.world.charter.schedule.deadline_ms(self.epoch) + super::SAVED_BY_MS;
        let reports = self.record.samples.len() + self.cell.liars;
        if reports >= self.cell.quorum.honest_alone() || due_ms >= self.world.now_ms() {
            return None;
        }
        let witnesses = self.world.working_witnesses(self.epoch..=self.epoch + 1)?;
        let knows = |id| self.record.served.iter().any(|it| it.node == id && it.at_ms <= due_ms);
        let id = witnesses.into_iter().find(|&id| !knows(id))?;
        Some(format!("witness {id} has not marked it missed, though only {reports} could report"))
    }

    fn tick_ms(&self) -> u64 {
        self.world.charter.schedule.tick_ms(self.epoch)
    }
}
