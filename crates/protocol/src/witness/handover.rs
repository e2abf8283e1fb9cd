//! A witness hands each report that it has checked to its driver, which serves it to the relays.
//!
//! It does so at once, and not when the epoch is signed. So a relay has checked the reports by the time
//! that the reading comes, even if a lying witness is the first to bring the reading.

use basin_reading::SignedReport;

use crate::agreement::{Instance, Report, Reports};
use crate::machine::Action;
use crate::seats::Seats;

/// The authors whose reports of one epoch have been handed over.
#[derive(Default)]
pub struct Handover(Seats);

impl Handover {
    /// Hands over the first report of each author that is new since the last call.
    pub fn news(&mut self, instance: &Instance, reports: &Reports) -> Option<Action> {
        let authors = reports.authors().without(self.0);
        self.0 = self.0.with(authors);
        let with_key = |(seat, Report { level_mm, signature, .. })| {
            Some(SignedReport { station: instance.roster.station_key(seat)?, level_mm, signature })
        };
        let news = Vec::from_iter(reports.first_of(authors).into_iter().filter_map(with_key));
        (!news.is_empty()).then_some(Action::Reports(instance.epoch, news))
    }
}
