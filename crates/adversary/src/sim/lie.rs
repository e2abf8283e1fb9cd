//! Putting liars into a world.

use std::fmt;
use std::str::FromStr;

use basin_reading::Epoch;
use rand::{Rng, SeedableRng};

use super::wiretap::kind;
use super::{Dice, Fate, NodeId, World};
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
        let mut lies = Self::all().into_iter().chain([Self::Strategy(Strategy::Hush)]);
        let named = lies.find(|lie| lie.to_string() == name);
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
                false => sides(schedule.epoch_at(message.sent_ms)) >> (id % 128) & 1 == 1,
            };
            let apart = side(message.from) != side(message.to);
            if apart && (twin(message.from) || twin(message.to)) { Fate::Drop } else { Fate::Pass }
        });
    }

    /// Loses or delays, at random, what the liars send to honest nodes. That is no fault of the
    /// network, so it reaches the protocol's corners with every promise still owed.
    pub fn meddle(&mut self, seed: u64) {
        let honest: Vec<bool> = self.nodes.iter().map(|node| node.honest).collect();
        let (schedule, delta_ms) = (self.charter.schedule, self.plan.delta_ms);
        self.intercept(move |message| {
            let is_honest = |id: NodeId| honest.get(id).copied().unwrap_or(true);
            if is_honest(message.from) || !is_honest(message.to) {
                return Fate::Pass;
            }
            // The liars agree, for each epoch, on which kinds of message to hold, and for whom.
            let mut dice = Dice::seed_from_u64(seed ^ schedule.epoch_at(message.sent_ms));
            let one_in = dice.gen_range(1..=6);
            dice.set_stream(kind(&message.bytes).into());
            if !dice.gen_ratio(1, one_in) {
                return Fate::Pass;
            }
            dice.set_word_pos(16 * (1 + message.to as u128));
            match dice.gen_range(0..4) {
                0 => Fate::Pass,
                1 => Fate::Drop,
                2 => Fate::DelayMs(dice.gen_range(0..2 * delta_ms)),
                _ => Fate::DelayMs(dice.gen_range(0..8 * delta_ms)),
            }
        });
    }
}
