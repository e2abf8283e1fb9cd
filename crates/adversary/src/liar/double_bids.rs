//! A witness that agrees with everybody (A4).
//!
//! It answers each honest witness's bid with a bid of the same level, to that witness alone, so that
//! those who differ each seem to have a quorum. It adds a bid as far from that level as is valid.

use std::collections::BTreeSet;

use basin_protocol::seats::Seat;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct DoubleBids {
    /// By turn and author.
    answered: BTreeSet<(u8, Seat)>,
}

impl Trick for DoubleBids {
    fn open(&mut self, _plot: &mut Plot) {
        self.answered.clear();
    }

    fn act(&mut self, plot: &mut Plot) {
        let new = plot.dossier().bids.keys().copied().filter(|it| self.answered.insert(*it));
        for (turn, witness) in Vec::from_iter(new) {
            answer(plot, turn, witness);
        }
    }
}

fn answer(plot: &mut Plot, turn: u8, witness: Seat) -> Option<()> {
    let (heard, me) = (plot.dossier().bids.get(&(turn, witness))?, [plot.witness_seat()?]);
    let grounds = (heard.level_mm, plot.reports(&heard.reports)?);
    let same = plot.bid(turn, &me, heard.views.clone(), grounds);
    let others = [Pull::Up, Pull::Down].map(|pull| plot.grounds(plot.honest(), pull));
    let other = others.into_iter().flatten().find(|(level_mm, _)| *level_mm != heard.level_mm);
    plot.post(plot.tell(vec![plot.witness_key(witness)], same));
    let other = plot.bid(turn, &me, plot.fewest_views()?, other?);
    plot.post(plot.tell(vec![plot.witness_key(witness)], other));
    plot.count("double_bids");
    Some(())
}
