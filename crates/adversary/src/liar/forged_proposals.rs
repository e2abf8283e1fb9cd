//! Proposals that no honest witness has prevoted (A6, A7).
//!
//! A quorum of lying witnesses can propose any level, and then only the stations' own checks are left:
//! soundness, the echo and the wait. Fewer liars now and then try it with forged prevotes.

use basin_protocol::agreement::Grounded;
use basin_protocol::seats::Seats;
use basin_protocol::wire::ToStation;
use rand::Rng;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct ForgedProposals {
    is_done: bool,
}

impl Trick for ForgedProposals {
    fn open(&mut self, plot: &mut Plot) {
        self.is_done = !plot.gang_is_a_quorum() && !plot.i_lead();
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.is_ringleader() && !self.is_done && plot.has_all_reports() {
            self.is_done = true;
            forge(plot);
        }
    }
}

fn forge(plot: &mut Plot) -> Option<()> {
    let (honest, now_ms) = (plot.honest(), plot.now_ms);
    let (side, latest_deltas) = match plot.epoch() % 3 {
        // One level for all, on so few honest reports that only the tolerance bounds it.
        0 => return show(plot, now_ms, honest, plot.dupes(), Pull::Up),
        // Two, the second at any moment of the wait that follows the first.
        1 => (plot.pick_honest("side", honest.len() / 2), 1),
        // Two, the second perhaps when a few have already signed the first.
        _ => (plot.dupes(), 4),
    };
    let later_ms = now_ms + plot.dice("rival").gen_range(0..latest_deltas * plot.delta_ms());
    show(plot, now_ms, side, honest, Pull::Up)?;
    show(plot, later_ms, honest.without(side), honest, Pull::Down)?;
    plot.count("double_proposals");
    Some(())
}

fn show(plot: &mut Plot, at_ms: u64, to: Seats, authors: Seats, pull: Pull) -> Option<()> {
    let (level_mm, reports) = plot.grounds(authors, pull)?;
    plot.note_grounds(level_mm, &reports);
    let grounded =
        Grounded::new(plot.false_proposal(plot.epoch(), level_mm), &plot.instance.roster, &reports);
    plot.post_at(at_ms, plot.show(to, ToStation::Proposal(Box::new(grounded), None)));
    plot.count("proposals_forged");
    Some(())
}
