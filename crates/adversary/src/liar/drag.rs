//! Gives the agreement no help, so that it takes every honest node and runs out its timers.
//!
//! Just too few liars report for the reports to speak for themselves (A3). None gives its view, so
//! an honest leader waits until 2Δ (A2). None echoes, votes or carries anything. Only the leader is
//! sent a decide, for the sake of the offer that gets its author picked to sign (S2).

use basin_protocol::agreement;
use basin_protocol::wire::{Message, ToStation, ToWitness};

use super::{Letter, Plot, Trick};

pub enum Drag {
    Always,
    /// The honest nodes inside the liars must not give a lying leader's game away.
    WhenTheGangLeads,
}

impl Trick for Drag {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let is_report = matches!(letter.step(), Some(agreement::ToWitness::Report(_)));
        let would_help = matches!(
            letter.message,
            Message::ToStation(ToStation::Agreement { .. })
                | Message::ToWitness(
                    ToWitness::Agreement { .. } | ToWitness::Decide { offer: None, .. }
                )
        );
        let is_kept = match (plot.gang_leads(), &self) {
            (true, _) => would_help && !is_report,
            (false, Self::Always) => would_help && !(is_report && is_a_reporter(plot)),
            (false, Self::WhenTheGangLeads) => false,
        };
        if is_kept {
            plot.count("steps_withheld");
        }
        (!is_kept).then_some(letter)
    }
}

fn is_a_reporter(plot: &Plot) -> bool {
    let enough = plot.roster().quorum().honest_majority();
    plot.rank().is_some_and(|rank| rank + 1 + plot.honest().len() < enough)
}
