//! A leader that tries for two levels (A3-A6).
//!
//! - **Split.** It sorts the honest stations by the witnesses that hear them, and proposes the
//!   lowest sound level to one side and the highest to the other.
//! - **Ambush.** It proposes to as few as make a quorum with the gang. The others are left to agree
//!   on another level in the second view.

use basin_protocol::agreement::ToStation;
use basin_protocol::seats::Seats;
use rand::Rng;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct Split {
    has_proposed: bool,
}

impl Trick for Split {
    fn open(&mut self, _plot: &mut Plot) {
        self.has_proposed = false;
    }

    fn act(&mut self, plot: &mut Plot) {
        let views_are_in_ms = plot.instance.view_ms() + plot.hop_ms();
        if self.has_proposed || !plot.i_lead() || !plot.has_come(views_are_in_ms) {
            return;
        }
        self.has_proposed = true;
        let side = cut_off_side(plot);
        if side.is_none() && plot.dice("ambush").gen_bool(0.5) {
            ambush(plot);
        } else {
            let side = side.unwrap_or_else(|| plot.pick_honest("side", plot.honest().len() / 2));
            propose_twice(plot, side);
        }
    }
}

/// The honest stations that one witness hears, if that is not all that this one does.
fn cut_off_side(plot: &Plot) -> Option<Seats> {
    let views = plot.dossier().views.values().map(|view| view.without(plot.liars()));
    let side = views.filter(|view| !view.is_empty()).min_by_key(|view| view.len())?;
    (side.len() < plot.dossier().reports.len()).then_some(side)
}

fn ambush(plot: &mut Plot) -> Option<()> {
    let proposal = plot.proposal(plot.honest(), Pull::Up)?;
    plot.post(plot.show(plot.dupes(), ToStation::Proposal(proposal)));
    plot.count("ambushes");
    Some(())
}

/// The highest sound level to `side`, and the lowest to the other honest stations.
pub fn propose_twice(plot: &mut Plot, side: Seats) -> Option<()> {
    let honest = plot.honest();
    let high = plot.proposal(honest, Pull::Up)?;
    // Where all gauges agree, a report that is left out still makes another proposal.
    let choices = [honest, honest.iter().skip(1).collect()].into_iter();
    let mut lows = choices.filter_map(|authors| plot.proposal(authors, Pull::Down));
    let low = lows.find(|low| low.header.statement != high.header.statement)?;
    plot.post(plot.show(side, ToStation::Proposal(high)));
    plot.post(plot.show(honest.without(side), ToStation::Proposal(low)));
    plot.count("double_proposals");
    Some(())
}
