//! Shows each report to one honest witness, as the wait for it ends (A2).
//!
//! The liars stay awaited, so every epoch has the whole wait. Then the witnesses close on different
//! authors, and bid different levels.

use basin_protocol::wire::{Message, ToWitness};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{Letter, Plot, Trick};

pub struct LateReports;

impl Trick for LateReports {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if !matches!(letter.message, Message::ToWitness(ToWitness::Report { .. })) {
            return Some(letter);
        }
        let confidant = plot.honest_witnesses().choose(&mut plot.dice("confidant")).copied();
        let to = confidant.into_iter().filter(|it| letter.to.contains(it)).collect();
        let lead_ms = plot.hop_ms();
        let at_ms = plot.instance.last_call_ms() - plot.rng.gen_range(0..=lead_ms);
        plot.post_at(at_ms, Letter { to, ..letter.clone() });
        Some(plot.keep_in_gang("reports_revealed_late", letter))
    }
}
