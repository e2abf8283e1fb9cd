//! Reports a high level to half of the honest stations, and a low one to the rest.

use basin_protocol::statement::Statement;
use basin_protocol::wire::{Message, Report, Step};
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Letter, Plot, Trick};

/// Inside the usual tolerance, and far outside it.
const APART_MM: [i32; 2] = [400, 3000];

pub struct TwoFaces;

impl Trick for TwoFaces {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let Message::Epoch { step: Step::Report { term, report }, .. } = letter.message else {
            return Some(letter);
        };
        let (honest, mut dice) = (plot.honest(), plot.dice("faces"));
        let by_mm = *APART_MM.choose(&mut dice)?;
        let high = honest.iter().choose_multiple(&mut dice, honest.len() / 2).into_iter().collect();
        for (side, by_mm) in [(high, by_mm), (honest.without(high), -by_mm)] {
            let level_mm = report.level_mm.saturating_add(by_mm);
            let signature = plot.sign(Statement::Report { epoch: plot.epoch(), level_mm });
            plot.post(
                plot.step(side, Step::Report { term, report: Report { level_mm, signature } }),
            );
        }
        Some(plot.keep_in_gang("reports_equivocated", letter))
    }
}
