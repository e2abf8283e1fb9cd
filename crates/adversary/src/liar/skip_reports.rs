//! Stations take turns to skip their reports, so all stay awaited and every epoch has the whole wait (A2).

use basin_protocol::wire::{Message, ToWitness};

use super::{Letter, Plot, Trick};

pub struct SkipReports;

impl Trick for SkipReports {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if let Message::ToWitness(ToWitness::Report { epoch, .. }) = letter.message
            && let Some(rank) = plot.rank()
            && (epoch + rank as u64).is_multiple_of(2)
        {
            plot.count("reports_skipped");
            return None;
        }
        Some(letter)
    }
}
