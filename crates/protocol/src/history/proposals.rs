//! The first two levels that were proposed for each epoch without a reading or a page (A7).
//!
//! Every node saves them, so that a station which is asked to sign long afterwards is still warned.
//! Only rosters that R3 allows count, or the keys of retired witnesses could block signing.

use std::collections::BTreeMap;

use basin_reading::Epoch;

use crate::agreement::Proposal;
use crate::machine::{Action, Label, Saved};
use crate::roster::Rosters;
use crate::statement::{load, put};

const PREFIX: &str = "proposals-";

pub struct Proposals(BTreeMap<Epoch, Vec<Proposal>>);

impl Proposals {
    pub(super) fn load(saved: &Saved) -> Self {
        let by_epoch = |held: Vec<Proposal>| Some((held.first()?.epoch, held));
        Self(load(saved, PREFIX).filter_map(by_epoch).collect())
    }

    /// At most two, of different levels.
    pub fn of<'a>(&'a self, epoch: Epoch, rosters: &Rosters) -> impl Iterator<Item = &'a Proposal> {
        self.0.get(&epoch).into_iter().flatten().filter(|it| it.instance(rosters).is_some())
    }

    /// A proposal of another level than this one's.
    pub fn rival(&self, to: &Proposal, rosters: &Rosters) -> Option<&Proposal> {
        self.of(to.epoch, rosters).find(|held| held.level_mm != to.level_mm)
    }

    /// Whether the epoch has two, which takes more lying witnesses than are allowed.
    pub fn is_contested(&self, epoch: Epoch, rosters: &Rosters) -> bool {
        self.of(epoch, rosters).count() > 1
    }

    pub(super) fn contested(&self, rosters: &Rosters) -> impl Iterator<Item = Epoch> {
        self.0.keys().copied().filter(|epoch| self.is_contested(*epoch, rosters))
    }

    /// Whether it would keep this one. Of one level it keeps the newer roster's, which R3 allows longer.
    pub fn lacks(&self, new: &Proposal, rosters: &Rosters) -> bool {
        match self.of(new.epoch, rosters).find(|held| held.level_mm == new.level_mm) {
            Some(held) => held.generation < new.generation,
            None => !self.is_contested(new.epoch, rosters),
        }
    }

    /// The proposal must have been checked.
    pub fn add(&mut self, new: Proposal, rosters: &Rosters) -> Option<Action> {
        self.lacks(&new, rosters).then(|| {
            let (epoch, rival) = (new.epoch, self.rival(&new, rosters).cloned());
            self.0.insert(epoch, rival.into_iter().chain([new]).collect());
            put(label(epoch), &self.0[&epoch])
        })
    }

    /// Drops those that it need keep no longer.
    pub(super) fn retain(&mut self, is_needed: impl Fn(&Proposal) -> bool) -> Vec<Action> {
        self.0.values_mut().for_each(|held| held.retain(&is_needed));
        let emptied = self.0.extract_if(.., |_, held| held.is_empty());
        emptied.map(|(epoch, _)| Action::Erase(label(epoch))).collect()
    }
}

fn label(epoch: Epoch) -> Label {
    Label(format!("{PREFIX}{epoch}"))
}
