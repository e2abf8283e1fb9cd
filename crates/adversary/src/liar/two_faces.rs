//! Reports a high level to half of the honest witnesses, and a low one to the rest (A1, B2).

use basin_protocol::agreement::{Measured, Report, ToWitness};
use basin_protocol::statement::Statement;
use rand::seq::SliceRandom;

use super::{Letter, Plot, Trick};

/// Inside the usual tolerance, and far outside it.
const APART_MM: [i32; 2] = [400, 3000];

pub struct TwoFaces;

impl Trick for TwoFaces {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let Some(&ToWitness::Report(report)) = letter.step() else { return Some(letter) };
        let (mut high, mut dice) = (plot.honest_witnesses(), plot.dice("faces"));
        let by_mm = *APART_MM.choose(&mut dice)?;
        high.shuffle(&mut dice);
        let low = high.split_off(high.len() / 2);
        for (side, by_mm) in [(high, by_mm), (low, -by_mm)] {
            let level_mm = report.level_mm.saturating_add(by_mm);
            let measured = Measured { epoch: plot.epoch(), level_mm };
            let signature = measured.sign(plot.roster().charter_scope, &plot.identity);
            plot.post(plot.tell(side, ToWitness::Report(Report { level_mm, signature })));
        }
        Some(plot.keep_in_gang("reports_equivocated", letter))
    }
}
