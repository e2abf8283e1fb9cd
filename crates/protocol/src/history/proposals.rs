//! The first two levels that were proposed for each epoch without a reading or a signed page (A7).
//!
//! Every node saves them, so that a station which is asked to sign long afterwards is still warned.
//! One that is saved counts whatever rosters come later, since its level may have been signed.

use std::collections::BTreeMap;

use basin_reading::Epoch;

use crate::agreement::Proposal;
use crate::machine::{Action, Label, Saved};
use crate::statement::{load, put};

const PREFIX: &str = "proposals-";

pub struct Proposals(BTreeMap<Epoch, Vec<Proposal>>);

impl Proposals {
    pub(super) fn load(saved: &Saved) -> Self {
        let by_epoch = |held: Vec<Proposal>| Some((held.first()?.epoch, held));
        Self(load(saved, PREFIX).filter_map(by_epoch).collect())
    }

    /// At most two, of different levels.
    pub fn of(&self, epoch: Epoch) -> impl Iterator<Item = &Proposal> {
        self.0.get(&epoch).into_iter().flatten()
    }

    /// A proposal of another level than this one's.
    pub fn rival(&self, to: &Proposal) -> Option<&Proposal> {
        self.of(to.epoch).find(|held| held.level_mm != to.level_mm)
    }

    /// Whether the epoch has two, which takes more lying witnesses than are allowed.
    pub fn is_contested(&self, epoch: Epoch) -> bool {
        self.of(epoch).count() > 1
    }

    pub fn epochs(&self) -> impl Iterator<Item = &Epoch> {
        self.0.keys()
    }

    /// Whether it would keep this one. Of one level it keeps the newer roster's, which R3 allows longer.
    pub fn lacks(&self, new: &Proposal) -> bool {
        match self.of(new.epoch).find(|held| held.level_mm == new.level_mm) {
            Some(held) => held.generation < new.generation,
            None => !self.is_contested(new.epoch),
        }
    }

    /// The proposal must have been checked.
    pub fn add(&mut self, new: Proposal) -> Option<Action> {
        self.lacks(&new).then(|| {
            let (epoch, rival) = (new.epoch, self.rival(&new).cloned());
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
