//! Gives the agreement no help, so that it takes every honest node and runs out its timers.
//!
//! Just too few liars report for the reports to speak for themselves (A3). None gives its view, so
//! an honest leader waits until 2Δ (A2). None echoes, votes or carries anything. A decide is
//! sent only for the sake of an offer, which gets its author picked to sign (S2).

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
        let is_kept = would_help
            && match self {
                Self::Always => !(is_report && is_a_reporter(plot)),
                Self::WhenTheGangLeads => plot.gang_leads() && !is_report,
            };
        if is_kept {
            plot.count("steps_withheld");
        }
        (!is_kept).then_some(letter)
    }
}

/// A lying leader signs the gang's reports itself, and keeps a second one in hand for each round of
/// Dolev-Strong, which a report of the station's own would spoil (B2).
fn is_a_reporter(plot: &Plot) -> bool {
    if plot.gang_leads() {
        let rounds = plot.lying_witnesses().len();
        return plot.rank().is_some_and(|rank| rank >= rounds);
    }
    let enough = plot.roster().quorum().honest_majority();
    plot.rank().is_some_and(|rank| rank + 1 + plot.honest().len() < enough)
}
