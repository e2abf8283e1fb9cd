//! Keeps each turn of the bidding open to its last round (A4).
//!
//! In the final moment of each round the gang shows one more bid, as extreme as is valid, under as many
//! signatures as that round asks for. One honest witness gets it just in time, and the others just too
//! late, so that they would take different medians if the first did not relay it.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct LateBids {
    /// By turn.
    rounds_done: BTreeMap<u8, usize>,
}

impl Trick for LateBids {
    fn open(&mut self, _plot: &mut Plot) {
        self.rounds_done.clear();
    }

    fn act(&mut self, plot: &mut Plot) {
        let Some((turn, began_ms)) = newest_turn(plot).filter(|_| plot.is_ringleader()) else {
            return;
        };
        let last = plot.lying_witnesses().len().min(plot.roster().witness_quorum().one_working());
        let done = self.rounds_done.entry(turn).or_default();
        while *done < last {
            let end_ms = began_ms + (*done as u64 + 1) * plot.delta_ms();
            if !plot.has_come(plot.just_before(end_ms)) {
                return;
            }
            *done += 1;
            if reveal(plot, turn, *done, end_ms).is_some() {
                plot.count(if *done == last { "last_round_reveals" } else { "late_bids" });
            }
        }
    }
}

/// The newest turn, and when the honest witnesses' timers began, if they have.
fn newest_turn(plot: &Plot) -> Option<(u8, u64)> {
    let bids = &plot.dossier().bids;
    let &(turn, _) = bids.keys().next_back()?;
    let mut times_ms = Vec::from_iter(bids.range((turn, 0)..).map(|(_, bid)| bid.at_ms));
    times_ms.sort_unstable();
    let needed = plot.roster().witness_quorum().settling().min(plot.honest_witnesses().len());
    Some((turn, *times_ms.get(needed.checked_sub(1)?)?))
}

fn reveal(plot: &mut Plot, turn: u8, round: usize, end_ms: u64) -> Option<()> {
    let mut signers = Vec::from_iter(plot.lying_witnesses().iter().take(round));
    signers.reverse();
    let (mut dice, mut to) = (plot.dice("last"), plot.honest_witnesses());
    let grounds = plot.grounds(plot.honest(), *[Pull::Down, Pull::Up].choose(&mut dice)?)?;
    let step = plot.bid(turn, &signers, plot.fewest_views()?, grounds);
    to.shuffle(&mut dice);
    let late = to.split_off(to.len().min(1));
    plot.post_at(end_ms + 1, plot.tell(late, step.clone()));
    plot.post(plot.tell(to, step));
    Some(())
}
