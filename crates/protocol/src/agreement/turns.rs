//! The bids that a witness has accepted, turn by turn, and the choice that comes of them (A4).
//!
//! Each turn is a broadcast by Dolev-Strong. Honest witnesses relay what they accept, so their timers
//! start within Δ/2 of each other. What one accepts with `r` signatures by `r`Δ reaches the others with
//! one more in time, and a bid with a signature for each round has been sent to all by an honest witness.
//!
//! **Why timely witnesses choose alike.** So a turn gives each the same bids. A level that a quorum has
//! bid is also the median of the authors with one bid each, and all bid that median in the next turn.
//!
//! **Why slow ones do not split.** If none lies, a level that a quorum has bid is the median of any
//! quorum's bids. So no other can be chosen later, on any network.
//!
//! **Why equal first bids need no relays.** A witness that keeps them back has either no timer yet, or has
//! chosen. Any other witness whose timer starts relays a differing bid, or the same quorum. A differing bid
//! releases all relays within Δ/2, so they still come within Δ on that timer, with two signatures.
//!
//! **Why they need no second turn.** A timely witness whose turn ends without a choice holds two levels, and has
//! relayed both. So the others know of that before its next bid, and end their turns as usual.

use std::collections::BTreeMap;

use super::{Bid, ClosedView, Instance, ReportList};
use crate::seats::Seat;

/// More than fit in an epoch at the default settings. It bounds what a liar can have a witness keep.
const MAX_TURNS: u8 = 32;
/// Time for slow witnesses to prevote. A second turn of equal bids helps only where the first ones were lost.
const DELTAS_OF_GRACE: u64 = 4;

/// A level, and the checked views and reports that make a bid of it valid (A3).
#[derive(Clone, Debug)]
pub(super) struct ValidLevel {
    pub level_mm: i32,
    pub views: Vec<ClosedView>,
    pub reports: ReportList,
}

#[derive(Default)]
struct Turn {
    /// By author: one, or two that convict it.
    bids: BTreeMap<Seat, Vec<ValidLevel>>,
    /// The monotonic time at which it had a quorum's.
    began_ms: Option<u64>,
    is_over: bool,
}

impl Turn {
    /// The lower median of the authors with one bid each.
    fn median(&self) -> Option<&ValidLevel> {
        let mut single = Vec::from_iter(self.bids.values().filter(|it| it.len() == 1).flatten());
        single.sort_by_key(|it| it.level_mm);
        single.get(single.len().saturating_sub(1) / 2).copied()
    }
}

/// Its times are by the monotonic clock.
pub(super) struct Turns {
    quorum: usize,
    rounds: usize,
    delta_ms: u64,
    turns: BTreeMap<u8, Turn>,
    choice: Option<ValidLevel>,
    pub chosen_ms: Option<u64>,
}

impl Turns {
    pub fn new(Instance { roster, .. }: &Instance) -> Self {
        Self {
            quorum: roster.witness_quorum().settling(),
            rounds: roster.witness_quorum().one_working(),
            delta_ms: roster.delta_ms(),
            turns: BTreeMap::new(),
            choice: None,
            chosen_ms: None,
        }
    }

    /// The first level that a quorum's bids have named in one turn.
    pub fn choice(&self) -> Option<&ValidLevel> {
        self.choice.as_ref()
    }

    /// Whether its first bids name two levels.
    pub fn is_split(&self) -> bool {
        let mut bids = self.turns.get(&1).into_iter().flat_map(|it| it.bids.values().flatten());
        bids.next().is_some_and(|first| bids.any(|it| it.level_mm != first.level_mm))
    }

    /// Whether this witness may keep its relays back: all bids are first ones of one level, and its own
    /// is among any quorum of them.
    pub fn are_alike(&self, own: Seat) -> bool {
        let is_plain = |(number, it): (&u8, &Turn)| {
            *number == 1 && (it.began_ms.is_none() || it.bids.contains_key(&own))
        };
        self.turns.iter().all(is_plain) && !self.is_split()
    }

    /// How much later the second turn may begin, since it holds only first bids of one level.
    pub fn grace_ms(&self) -> u64 {
        let is_plain = self.turns.keys().all(|number| *number == 1) && !self.is_split();
        if is_plain { DELTAS_OF_GRACE * self.delta_ms } else { 0 }
    }

    pub fn has_begun(&self, turn: u8) -> bool {
        self.turns.get(&turn).is_some_and(|it| it.began_ms.is_some())
    }

    /// Whether this bid is new, and in time for one with so many signatures.
    pub fn would_accept(&self, now_ms: u64, bid: &Bid, signatures: usize) -> bool {
        let Some(turn) = self.turns.get(&bid.turn) else {
            return (1..=MAX_TURNS).contains(&bid.turn);
        };
        let allowed_ms = signatures.min(self.rounds) as u64 * self.delta_ms;
        let is_in_time = turn.began_ms.is_none_or(|began_ms| now_ms <= began_ms + allowed_ms);
        let held = turn.bids.get(&bid.author).map_or(&[][..], Vec::as_slice);
        is_in_time && held.len() < 2 && held.iter().all(|it| it.level_mm != bid.level_mm)
    }

    pub fn accept(&mut self, now_ms: u64, bid: &Bid, level: ValidLevel) {
        let turn = self.turns.entry(bid.turn).or_default();
        turn.bids.entry(bid.author).or_default().push(level);
        if turn.bids.len() >= self.quorum {
            turn.began_ms.get_or_insert(now_ms);
        }
        let equal = || turn.bids.values().flatten().filter(|it| it.level_mm == bid.level_mm);
        if self.choice.is_none() && equal().count() >= self.quorum {
            // A liar's bid may cite as few reports as will do.
            self.choice = equal().max_by_key(|it| it.reports.len()).cloned();
            self.chosen_ms = Some(now_ms);
        }
    }

    /// When the first of the running turns ends, and its number.
    pub fn next_end(&self) -> Option<(u64, u8)> {
        let running = self.turns.iter().filter(|(number, it)| !it.is_over && **number < MAX_TURNS);
        let length_ms = self.rounds as u64 * self.delta_ms;
        running.filter_map(|(number, it)| Some((it.began_ms? + length_ms, *number))).min()
    }

    /// Ends a turn, and returns what to bid in the next.
    pub fn end(&mut self, number: u8) -> Option<ValidLevel> {
        let turn = self.turns.get_mut(&number)?;
        turn.is_over = true;
        turn.median().cloned()
    }
}
