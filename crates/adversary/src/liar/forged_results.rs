//! Results of the second view that no Dolev-Strong has made (A8, A9).
//!
//! Two lying witnesses can endorse any result, and then only the stations' own checks are left: the
//! noted authors, the lock and the wait. One alone signs a false result for the honest witnesses,
//! and now and then shows it to the stations with a forged second signature.

use basin_protocol::agreement::{
    Endorsed, Grounds, Proposal, SecondProposal, Summary, ToStation, ToWitness,
};
use basin_protocol::seats::Seats;
use rand::Rng;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct ForgedResults {
    is_done: bool,
}

impl Trick for ForgedResults {
    fn open(&mut self, _plot: &mut Plot) {
        self.is_done = false;
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.is_ringleader()
            && !self.is_done
            && plot.has_come(plot.just_before(plot.instance.lock_ms()))
        {
            self.is_done = true;
            forge(plot);
        }
    }
}

fn forge(plot: &mut Plot) -> Option<()> {
    let (honest, mut dice) = (plot.honest(), plot.dice("results"));
    let low = result(plot, honest, Pull::Down)?;
    let signed = plot.sign(low.endorsed.summary);
    plot.post(plot.tell(plot.honest_witnesses(), ToWitness::Result(signed)));
    plot.count("forged_results");

    let can_endorse = plot.lying_witnesses().len() >= plot.roster().witness_quorum().one_honest();
    if !can_endorse && dice.gen_ratio(3, 4) {
        return None;
    }
    let show = |plot: &Plot, to, result| plot.show(to, ToStation::Result(Box::new(result)));
    match dice.gen_range(0..3) {
        // Against the lock of any station that has one.
        0 => plot.post(show(plot, honest, low)),
        // Without most of the noted authors, and so out of range.
        1 => plot.post(show(plot, honest, result(plot, plot.dupes(), Pull::Up)?)),
        // Two, the second at any moment of the wait that follows the first.
        _ => {
            let (side, high) =
                (plot.pick_honest("side", honest.len() / 2), result(plot, honest, Pull::Up)?);
            let at_ms = plot.now_ms + dice.gen_range(0..2 * plot.delta_ms());
            plot.post(show(plot, side, high));
            plot.post_at(at_ms, show(plot, honest.without(side), low));
        }
    }
    plot.count("forged_results_shown");
    Some(())
}

fn result(plot: &Plot, honest: Seats, pull: Pull) -> Option<SecondProposal> {
    let (Proposal { header, reports }, roster) = (plot.proposal(honest, pull)?, plot.roster());
    let (level_mm, authors) = (header.statement.level_mm, Some(header.statement.authors));
    let summary = Summary { epoch: plot.epoch(), level_mm, authors };
    let endorsers = (&roster.witnesses[..], roster.witness_quorum().one_honest());
    let endorsed = Endorsed { summary, signatures: plot.pad(endorsers, &summary) };
    Some(SecondProposal { endorsed, grounds: Grounds::Reports(reports) })
}
