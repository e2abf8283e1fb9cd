//! The reports that a witness shows the stations for scoring alone (A8, K7).
//!
//! A proposal may leave honest reports out, and has one report of an author that has signed two. Each
//! witness on duty makes up the difference, so that a lying coordinator cannot steer the scores.

use std::collections::BTreeMap;

use super::{Instance, ReportList, Reports};
use crate::seats::{Seat, Seats};

pub struct Leftovers {
    /// The authors whose reports each station holds, going by its echo.
    echoed: BTreeMap<Seat, Seats>,
    /// When to show them, and the authors of the proposal that a station without an echo is sent.
    due: Option<(u64, Seats)>,
    /// Those authors, once that time has come.
    assumed: Seats,
    /// The authors whose reports are worth their bytes.
    scored: Seats,
    /// The stations have been shown two reports of these authors lately.
    pub exposed: Seats,
}

impl Leftovers {
    pub fn new(exposed: Seats) -> Self {
        let (assumed, scored) = Default::default();
        Self { echoed: BTreeMap::new(), due: None, assumed, scored, exposed }
    }

    /// Returns the authors whose reports it has wrongly taken the station to hold. One with a late promise
    /// is sent no proposal, and a coordinator may show it a thinner one before it asks (A8).
    pub fn on_echo(&mut self, station: Seat, authors: Seats) -> Seats {
        let is_first = self.echoed.insert(station, authors).is_none();
        if is_first { self.assumed.without(authors) } else { Seats::default() }
    }

    /// The echoes are in 3Δ later. A report that comes by 5Δ is scored however quick the proposal was.
    /// But where many have missed the close, liars could have all theirs sent in every epoch. Then only
    /// those that are `held` by now are scored, and after the last call only the proposal's.
    pub fn on_proposal(&mut self, instance: &Instance, now_ms: u64, authors: Seats, held: Seats) {
        let at_ms = (now_ms + instance.hops_ms(6)).max(instance.tick_ms() + instance.hops_ms(10));
        self.due = Some((at_ms, authors));
        let all = Seats::all(instance.roster.stations.len());
        let timely = if instance.has_reports_to_spare(held) { all } else { held };
        self.scored = if now_ms < instance.last_call_ms() { timely } else { authors };
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.due.map(|(at_ms, _)| at_ms)
    }

    /// Which stations to show which of the held reports, once it is time.
    pub fn wake(
        &mut self,
        instance: &Instance,
        now_ms: u64,
        held: &Reports,
    ) -> Vec<(Seats, ReportList)> {
        let Some((_, proposed)) = self.due.take_if(|it| it.0 <= now_ms) else { return Vec::new() };
        self.assumed = proposed;
        let convicted = held.convicted().without(self.exposed);
        self.exposed = self.exposed.with(convicted);
        let unscored = held.authors().without(self.scored);
        let mut by_what_they_lack = BTreeMap::<Seats, Seats>::new();
        for station in Seats::all(instance.roster.stations.len()).iter() {
            let has = self.echoed.get(&station).copied().unwrap_or(proposed);
            let lacking = held.authors().without(has).without(convicted).without(unscored);
            by_what_they_lack.entry(lacking).or_default().insert(station);
        }
        let lists = by_what_they_lack.into_iter().map(|(lacking, stations)| {
            (stations, [held.first_of(lacking), held.all_of(convicted)].concat())
        });
        lists.filter(|(_, reports)| !reports.is_empty()).collect()
    }
}
