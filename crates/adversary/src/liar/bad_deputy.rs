//! A deputy that proposes though the leader has not failed.
//!
//! Under an honest leader it shows everybody a rival level, so that a late echo gets no vote. Under
//! a lying one the two sometimes try for a certificate each: the deputy proposes to a few at once,
//! and the leader to a few others just before the deputy's turn, or just before those would vote.

use basin_protocol::seats::{Seat, Seats};
use basin_protocol::signing::leaders;
use basin_protocol::statement::Statement;
use basin_protocol::wire::{Proposal, Step};
use rand::Rng;

use super::forgery::Pull;
use super::{Plot, Trick};

#[derive(Default)]
pub struct BadDeputy {
    proposed: bool,
    /// It leaves a lying leader's epochs to other tricks.
    only_spoils: bool,
}

impl BadDeputy {
    pub fn spoiler() -> Self {
        Self { proposed: false, only_spoils: true }
    }

    /// Whether the leader and its deputy play together in this epoch.
    pub fn is_duet(plot: &Plot) -> bool {
        plot.gang_leads()
            && deputy(plot).is_some_and(|seat| plot.liars().contains(seat))
            && plot.dice("duet").gen_ratio(1, 3)
    }

    fn deputise(plot: &mut Plot, to: Seats, attack: &'static str) -> Option<()> {
        let proposal = plot.proposal(plot.honest(), Pull::Up)?;
        let term = proposal.term.saturating_add(1);
        let signature = plot.sign(Statement::Propose(plot.ballot(), term, proposal.level_mm));
        plot.post(plot.step(to, Step::Proposal(Proposal { term, signature, ..proposal })));
        plot.count(attack);
        Some(())
    }

    fn lead(plot: &mut Plot) -> Option<()> {
        let (proposal, taken) = (plot.proposal(plot.honest(), Pull::Down)?, plot.dupes());
        let others = plot.honest().without(taken).iter().take(taken.len()).collect();
        plot.post(plot.step(others, Step::Proposal(proposal)));
        plot.count("proposals_after_the_deputy");
        Some(())
    }
}

impl Trick for BadDeputy {
    fn open(&mut self, _plot: &mut Plot) {
        self.proposed = false;
    }

    fn act(&mut self, plot: &mut Plot) {
        if self.proposed || plot.me().is_none() || !plot.has_all_reports() {
            return;
        }
        if deputy(plot) == plot.me() {
            self.proposed = true;
            if !plot.gang_leads() {
                Self::deputise(plot, plot.honest(), "rivals_to_honest_leaders");
            } else if !self.only_spoils && Self::is_duet(plot) {
                Self::deputise(plot, plot.dupes(), "proposals_before_the_leader");
            }
        } else if plot.i_lead() && !self.only_spoils && Self::is_duet(plot) {
            let deltas = plot.dice("cue").gen_range(3..=4);
            self.proposed = plot.has_come(plot.last_moment_ms(deltas));
            if self.proposed {
                Self::lead(plot);
            }
        }
    }
}

fn deputy(plot: &Plot) -> Option<Seat> {
    let (term, _) = plot.dossier().term?;
    leaders(&plot.roster(), term.saturating_add(1)).first().copied()
}
