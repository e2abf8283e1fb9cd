//! Shows each report to one honest witness, as it takes its view (A2).
//!
//! The aim is an objection to an honest leader's proposal (A4), or a noted author that the second
//! view's result leaves out (A7).

use basin_protocol::agreement::ToWitness;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Letter, Plot, Trick};

pub struct LateReports;

impl Trick for LateReports {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if !matches!(letter.step(), Some(ToWitness::Report(_))) {
            return Some(letter);
        }
        let mut witnesses = plot.honest_witnesses();
        witnesses.retain(|witness| *witness != plot.leader());
        let to = witnesses.choose(&mut plot.dice("confidant")).copied().into_iter().collect();
        let lead_ms = plot.hop_ms();
        let at_ms = plot.instance.view_ms() - plot.rng.gen_range(0..=lead_ms);
        plot.post_at(at_ms, Letter { to, ..letter.clone() });
        Some(plot.keep_in_gang("reports_revealed_late", letter))
    }
}
