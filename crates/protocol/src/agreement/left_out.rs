//! Whose view the witnesses leave out of their first bids (A3).
//!
//! **The rule.** After an epoch whose choice was slow, all the witnesses leave out the view of the next
//! witness in seat order. They keep to that one for as long as their choices are quick.
//!
//! **Why.** Witnesses that merge the same views bid the same level. A liar can show each another view, or
//! keep them waiting, and nothing proves who did it. But once the liar is the one left out, the other four
//! bid alike and are a quorum, so the choices are quick and it stays left out. Any quorum of views makes a
//! valid bid, so neither the range nor the uniqueness of a level rests on this rule.
//!
//! **How they keep in step.** Each tells the others how many moves it wishes for. It joins a wish that two
//! have, since one of those is honest, and moves when a quorum have it. The others then follow within an
//! epoch, so a witness blames no slow choice on a move until that is two epochs old. A liar could otherwise
//! have its own seat skipped. Nothing is saved: a witness that restarts learns the others' wishes.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

use crate::roster::KnownRoster;
use crate::seats::{Seat, Seats};

const SETTLING_EPOCHS: u8 = 2;
/// A wish is repeated so often, for a witness that has restarted.
const REPEAT_EPOCHS: u64 = 12;

#[derive(Clone, Default)]
pub struct LeftOut {
    /// The last wish of each witness, this one included.
    wishes: BTreeMap<NodeKey, u64>,
    /// The moves as of the last epoch, and how many epochs have ended since they changed.
    last: (u64, u8),
}

impl LeftOut {
    /// The witnesses whose views to wait for and merge, of those that have been heard lately.
    pub fn wanted(&self, roster: &KnownRoster, heard: Seats) -> Seats {
        let seats = roster.witnesses.len() as u64;
        let seat = self.moves(roster).checked_sub(1).map(|it| (it % seats) as Seat);
        let rest = heard.without(seat.into_iter().collect());
        if rest.len() >= roster.witness_quorum().settling() { rest } else { heard }
    }

    pub fn on_wish(&mut self, witness: NodeKey, moves: u64) {
        self.wishes.insert(witness, moves);
    }

    /// At an epoch's end. Returns the wish to tell the others, if any.
    pub fn review(
        &mut self,
        me: NodeKey,
        (epoch, roster): (Epoch, &KnownRoster),
        was_slow: bool,
    ) -> Option<u64> {
        self.wishes.retain(|witness, _| roster.witness_seat(witness).is_some());
        let moves = self.moves(roster);
        let age = if moves == self.last.0 { self.last.1.saturating_add(1) } else { 0 };
        self.last = (moves, age);
        let own = moves.saturating_add(u64::from(was_slow && age >= SETTLING_EPOCHS));
        let joined = self.wished_by(roster.witness_quorum().one_working(), roster);
        let before = self.wishes.get(&me).copied().unwrap_or(0);
        let wish = before.max(own).max(joined);
        self.wishes.insert(me, wish);
        let is_due = wish > before || epoch.is_multiple_of(REPEAT_EPOCHS);
        (wish > 0 && is_due).then_some(wish)
    }

    fn moves(&self, roster: &KnownRoster) -> u64 {
        self.wished_by(roster.witness_quorum().settling(), roster)
    }

    /// The most moves that so many witnesses wish for.
    fn wished_by(&self, count: usize, roster: &KnownRoster) -> u64 {
        let mut wishes =
            Vec::from_iter(roster.witnesses.iter().filter_map(|it| self.wishes.get(&it.key)));
        wishes.sort_unstable();
        wishes.into_iter().rev().nth(count.saturating_sub(1)).copied().unwrap_or(0)
    }
}

/// A model of the rule, with the last of five witnesses lying. It decides who finds an epoch slow, unless
/// all the honest leave it out. It wishes for anything, to anybody, and orders the ends of each epoch.
#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{entropy, rosters, witness};

    const LIAR: Seat = 4;

    /// Returns in how many epochs two honest witnesses were slow, and whether the liar is left out.
    fn play(roster: &KnownRoster, keys: &[NodeKey], seed: u64) -> (usize, bool) {
        let (mut dice, mut honest, mut slow_epochs) =
            (entropy(seed), vec![LeftOut::default(); 4], 0);
        let is_out = |it: &LeftOut| !it.wanted(roster, Seats::all(5)).contains(LIAR);
        for epoch in 0..100 {
            let mut lie = |honest: &mut [LeftOut]| {
                let wish = [0, u64::MAX][dice.next_u64() as usize % 2];
                honest[dice.next_u64() as usize % 4].on_wish(keys[4], wish);
                dice.next_u64()
            };
            let (slow, first) = (lie(&mut honest) % 16, lie(&mut honest) as usize % 4);
            let slow = if honest.iter().all(is_out) { 0 } else { slow };
            slow_epochs += usize::from(slow.count_ones() >= 2);
            for at in (first..first + 4).map(|it| it % 4) {
                lie(&mut honest);
                if let Some(wish) =
                    honest[at].review(keys[at], (epoch, roster), slow >> at & 1 == 1)
                {
                    honest.iter_mut().for_each(|it| it.on_wish(keys[at], wish));
                }
            }
        }
        (slow_epochs, honest.iter().all(|it| is_out(it) && it.moves(roster) == 5))
    }

    #[test]
    fn a3_a_liar_is_left_out_for_good_after_a_few_slow_epochs() {
        let (rosters, keys) = (rosters(8, 5), [0, 1, 2, 3, 4].map(|it| witness(it).key()));
        for seed in 0..2000 {
            let (slow_epochs, is_left_out) = play(rosters.charter(), &keys, seed);
            assert!(is_left_out && slow_epochs <= 20, "seed {seed}: {slow_epochs} slow epochs");
        }
    }

    #[test]
    fn a3_nobody_is_left_out_of_a_bare_quorum() {
        let (rosters, mut left_out) = (rosters(8, 5), LeftOut::default());
        assert_eq!(left_out.wanted(rosters.charter(), Seats::all(5)), Seats::all(5));
        (0..4).for_each(|it| left_out.on_wish(witness(it).key(), 2));
        assert_eq!(
            left_out.wanted(rosters.charter(), Seats::all(5)),
            [0, 2, 3, 4].into_iter().collect()
        );
        assert_eq!(left_out.wanted(rosters.charter(), Seats::all(4)), Seats::all(4));
    }
}
