//! What time it is at the latest, on the word of a reach's witnesses.
//!
//! A reading proves that a time has come, never that it has not passed, and freshness needs the
//! second. A witness that signs the dam's nonce has read its clock after the nonce left. So that
//! clock, plus all the time since the nonce left, is an upper *bound*. A source can loosen a bound by
//! delay, and cannot lower it. Of five witnesses, the dam goes by the third lowest bound: two liars
//! cannot lower that, and three honest answers keep it tight.
//!
//! Three liars can lower it. So the dam also keeps a *floor*: the tick of a reading that it has accepted, or of the
//! epoch in which its `challenge` was answered, plus the time that its own clock has counted since. No witness can
//! lower that: only another answer does.

use std::collections::BTreeMap;

use basin_reading::{NodeKey, WitnessQuorum};

use crate::clock::Clocks;

/// This machine's clock may lose 1 ms in so many against a witness's: 0.02%.
const DRIFT_ONE_IN: u64 = 5000;
/// A wall clock that gains more between two looks has jumped. Slewing gains far less.
const JUMP_MS: u64 = 250;
/// While a quorum of witnesses answers, one that has not answered for so long no longer counts.
const SILENT_AFTER_MS: u64 = 150_000;

/// What a witness's clock showed, at some moment after this machine had been up for `asked_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Bound {
    clock_ms: u64,
    asked_ms: u64,
}

impl Bound {
    fn at(self, up_ms: u64) -> u64 {
        let since_ms = up_ms.saturating_sub(self.asked_ms);
        self.clock_ms.saturating_add(since_ms + since_ms.div_ceil(DRIFT_ONE_IN))
    }
}

/// A time that had come when this machine had been up for `up_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Floor {
    time_ms: u64,
    up_ms: u64,
}

impl Floor {
    fn at(self, up_ms: u64) -> u64 {
        let since_ms = up_ms.saturating_sub(self.up_ms);
        self.time_ms.saturating_add(since_ms - since_ms.div_ceil(DRIFT_ONE_IN))
    }
}

/// The bound that the dam goes by, which tells the time at any later moment too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Time {
    bound: Option<Bound>,
    floor: Option<Floor>,
    last_look: Clocks,
}

impl Time {
    /// Unix time, at the latest. `None` while it is unverified.
    pub fn now_ms(&self, clocks: Clocks) -> Option<u64> {
        let bound = self.bound.filter(|_| jump_ms(self.last_look, clocks).is_none())?;
        Some(bound.at(clocks.up_ms))
    }

    /// The same floor, but no time.
    #[must_use]
    pub fn unverified(self) -> Self {
        Self { bound: None, ..self }
    }

    /// Unix time, at the earliest. Before the first answer that is 0.
    pub fn floor_ms(&self, clocks: Clocks) -> u64 {
        self.floor.map_or(0, |floor| floor.at(clocks.up_ms))
    }
}

/// A machine that was paused with all its clocks stopped shows it only when its wall clock is set forward.
fn jump_ms(before: Clocks, after: Clocks) -> Option<u64> {
    let passed_ms = after.up_ms.saturating_sub(before.up_ms);
    after.wall_ms.saturating_sub(before.wall_ms).checked_sub(passed_ms).filter(|it| *it > JUMP_MS)
}

/// The checked answers to one nonce.
pub struct Answers {
    /// How long this machine had been up when it drew the nonce.
    pub asked_ms: u64,
    pub clocks_ms: BTreeMap<NodeKey, u64>,
}

#[derive(Clone, Copy)]
struct Heard {
    tightest: Bound,
    last_asked_ms: u64,
}

/// Each witness's bound.
pub struct Bounds {
    witnesses: BTreeMap<NodeKey, Option<Heard>>,
    floor: Option<Floor>,
    /// Answers to earlier nonces do not count.
    voided_ms: u64,
    last_look: Clocks,
}

impl Bounds {
    pub fn new(clocks: Clocks) -> Self {
        Self { witnesses: BTreeMap::new(), floor: None, voided_ms: 0, last_look: clocks }
    }

    /// The witnesses that stay keep their bounds.
    pub fn set_witnesses(&mut self, keys: impl IntoIterator<Item = NodeKey>) {
        let kept = |key| (key, self.witnesses.get(&key).copied().flatten());
        self.witnesses = keys.into_iter().map(kept).collect();
    }

    pub fn time(&self) -> Time {
        let mut bounds = Vec::from_iter(self.witnesses.values().flatten().map(|it| it.tightest));
        bounds.sort_by_key(|bound| bound.at(self.last_look.up_ms));
        let lowest_honest = self.quorum().one_honest().saturating_sub(1);
        Time {
            bound: bounds.get(lowest_honest).copied(),
            floor: self.floor,
            last_look: self.last_look,
        }
    }

    /// The dam has accepted a reading of this tick, which came at `came_ms` since the boot. A reading
    /// may be a period early, so it proves no more than the witnesses have said too.
    pub fn raise_the_floor(&mut self, tick_ms: u64, came_ms: u64) {
        let up_ms = self.last_look.up_ms;
        let told = Floor { time_ms: self.time().now_ms(self.last_look).unwrap_or(0), up_ms };
        let proved = Floor { time_ms: tick_ms, up_ms: came_ms };
        let new = std::cmp::min_by_key(proved, told, |it| it.at(up_ms));
        self.floor = self.floor.into_iter().chain([new]).max_by_key(|it| it.at(up_ms));
    }

    /// The time by a quorum of witnesses, if that is over `slack_ms` below the floor. Either they lie, or
    /// the reach's clocks have been set back.
    pub fn told_below_the_floor(&self, slack_ms: u64) -> Option<u64> {
        let up_ms = self.last_look.up_ms;
        let mut bounds =
            Vec::from_iter(self.witnesses.values().flatten().map(|it| it.tightest.at(up_ms)));
        bounds.sort_unstable();
        let told_ms = *bounds.get(self.quorum().settling().saturating_sub(1))?;
        (told_ms.saturating_add(slack_ms) < self.floor?.at(up_ms)).then_some(told_ms)
    }

    /// The stations have just signed that this tick has come. The floor goes down only as far as
    /// both they and a quorum of witnesses put the time.
    pub fn set_the_floor(&mut self, tick_ms: u64) {
        let up_ms = self.last_look.up_ms;
        let floor_ms = self.floor.map_or(0, |it| it.at(up_ms));
        let time_ms = self.told_below_the_floor(0).unwrap_or(floor_ms).max(tick_ms);
        self.floor = Some(Floor { time_ms, up_ms });
    }

    /// The owner calls this before anything else, and several times a second. Returns how far the wall clock
    /// has jumped ahead, if it has.
    pub fn look(&mut self, clocks: Clocks) -> Option<u64> {
        jump_ms(std::mem::replace(&mut self.last_look, clocks), clocks).inspect(|_| self.void())
    }

    /// More time may have passed than this machine has counted.
    pub fn void(&mut self) {
        self.witnesses.values_mut().for_each(|heard| *heard = None);
        self.voided_ms = self.last_look.up_ms;
    }

    pub fn hear(&mut self, Answers { asked_ms, clocks_ms }: Answers) {
        if asked_ms < self.voided_ms {
            return;
        }
        let up_ms = self.last_look.up_ms;
        for (witness, clock_ms) in clocks_ms {
            let Some(heard) = self.witnesses.get_mut(&witness) else { continue };
            let new = Bound { clock_ms, asked_ms };
            let heard = heard.get_or_insert(Heard { tightest: new, last_asked_ms: asked_ms });
            heard.last_asked_ms = heard.last_asked_ms.max(asked_ms);
            // A looser bound counts only if it disproves the old one, or a slow source could age every level.
            let old_ms = heard.tightest.at(up_ms);
            let is_better = new.at(up_ms) < old_ms || old_ms < clock_ms;
            if is_better && asked_ms >= heard.tightest.asked_ms {
                heard.tightest = new;
            }
        }
        self.forget_the_silent();
    }

    /// A witness whose clock was slow when it last answered would otherwise count as a liar for ever.
    fn forget_the_silent(&mut self) {
        let since_ms = self.last_look.up_ms.saturating_sub(SILENT_AFTER_MS);
        let answering = self.witnesses.values().flatten().filter(|it| it.last_asked_ms >= since_ms);
        if answering.count() >= self.quorum().settling() {
            for heard in self.witnesses.values_mut() {
                heard.take_if(|it| it.last_asked_ms < since_ms);
            }
        }
    }

    fn quorum(&self) -> WitnessQuorum {
        WitnessQuorum::of(self.witnesses.len())
    }
}

#[cfg(test)]
mod tests;
