//! Reports a high level to half of the honest witnesses, and a low one to the rest (A1, B2).

use basin_protocol::wire::{Message, ToWitness};
use rand::seq::SliceRandom;

use super::{Letter, Plot, Trick};

/// Inside the usual tolerance, and far outside it.
const APART_MM: [i32; 2] = [400, 3000];

pub struct TwoFaces;

impl Trick for TwoFaces {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if !matches!(letter.message, Message::ToWitness(ToWitness::Report { .. })) {
            return Some(letter);
        }
        let (mut high, mut dice) = (plot.honest_witnesses(), plot.dice("faces"));
        let by_mm = *APART_MM.choose(&mut dice)?;
        high.shuffle(&mut dice);
        let low = high.split_off(high.len() / 2);
        for (mut to, by_mm) in [(high, by_mm), (low, -by_mm)] {
            to.retain(|it| letter.to.contains(it));
            let mut message = letter.message.clone();
            if let Message::ToWitness(ToWitness::Report { report, .. }) = &mut message
                && !to.is_empty()
            {
                *report = plot.report_of(&plot.identity, report.level_mm.saturating_add(by_mm));
                plot.post(Letter { to, message });
            }
        }
        Some(plot.keep_in_gang("reports_equivocated", letter))
    }
}
