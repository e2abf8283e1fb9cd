//! Putting liars into a world.

use std::fmt;
use std::str::FromStr;

use basin_reading::Epoch;

use super::{Fate, NodeId, World};
use crate::liar::Strategy;

/// How the liars of a run behave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// Each runs the honest code twice, on gauges that differ.
    Twins,
    Strategy(Strategy),
}

impl Lie {
    pub fn all() -> Vec<Self> {
        Strategy::ALL.into_iter().map(Self::Strategy).chain([Self::Twins]).collect()
    }
}

impl fmt::Display for Lie {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Twins => f.write_str("twins"),
            Self::Strategy(strategy) => strategy.fmt(f),
        }
    }
}

impl FromStr for Lie {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let named = Self::all().into_iter().find(|lie| lie.to_string() == name);
        named.ok_or_else(|| format!("no liar is called {name}"))
    }
}

impl World {
    /// Makes these stations and witnesses one coalition.
    pub fn enlist(&mut self, ids: &[NodeId], lie: Lie) {
        match lie {
            Lie::Twins => ids.iter().for_each(|&id| self.nodes[id].honest = false),
            Lie::Strategy(strategy) => self.form_gang(ids, strategy),
        }
    }

    /// Gives each of these nodes a twin whose gauge reads `apart_mm` more. The elders talk with
    /// each other and with one side of the honest nodes, and the younger with the other side.
    /// `sides` gives each epoch's younger side, one bit for each node.
    pub fn double(
        &mut self,
        ids: &[NodeId],
        apart_mm: i32,
        sides: impl Fn(Epoch) -> u128 + 'static,
    ) {
        let elders = ids.to_vec();
        let younger: Vec<_> = ids.iter().map(|&id| self.twin(id)).collect();
        younger.iter().for_each(|&id| self.shift_gauge(id, apart_mm));
        let schedule = self.charter.schedule;
        self.intercept(move |message| {
            let twin = |id| elders.contains(&id) || younger.contains(&id);
            let side = |id: NodeId| match twin(id) {
                true => younger.contains(&id),
                false => sides(schedule.epoch_at(message.sent_ms)) >> id & 1 == 1,
            };
            let apart = side(message.from) != side(message.to);
            if apart && (twin(message.from) || twin(message.to)) { Fate::Drop } else { Fate::Pass }
        });
    }
}
