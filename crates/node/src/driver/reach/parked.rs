//! Joins a witness's reach to its [`Seat`](crate::parking::Seat).

use std::sync::Arc;

use anyhow::Result;
use basin_api::Sample;
use basin_protocol::Event;
use basin_reading::Quorum;
use basin_reading::warning::Warning;

use super::Reach;
use crate::clock;
use crate::parking::LEAST_LIMIT;
use crate::pool::Standing;

/// After a start, a reach has so long to hear the other witnesses before it may be parked.
const GREETING_PERIODS: u32 = 2;

impl Reach {
    /// As each turn starts. Returns whether it has parked just now, and when this is next due.
    pub fn park_or_wake(&mut self) -> Result<(bool, u64)> {
        let Some(seat) = &mut self.seat else { return Ok((false, u64::MAX)) };
        let (news, due_ms) = seat.review(clock::now_ms());
        if let Some(is_parked) = news {
            // The transport must know before the notices come, which it spreads on a full link.
            self.links.with(|transport, now| transport.park(is_parked, now));
            self.handle(Event::Park(is_parked))?;
            self.hurry_vitals();
            self.showing.hurry();
        }
        Ok((news == Some(true), due_ms))
    }

    pub fn standing(&self) -> Standing {
        match &self.seat {
            Some(seat) if seat.parked_for().is_some() => Standing::Parked,
            _ => Standing::Served,
        }
    }

    /// It must then not wait behind the parked reaches, or it would miss its tick.
    pub fn is_about_to_wake(&self) -> bool {
        self.seat.as_ref().is_some_and(|it| it.is_about_to_wake)
    }

    pub(super) fn report_the_load(&mut self) {
        // A reach that has closed needs no place. But only its seat can wake it, to take the last records (O16).
        self.seat.take_if(|it| it.parked_for().is_none() && self.archive.is_final());
        // A longer commit shows a stall, which no parking shortens. A dark reach is late on any disk.
        let slow = LEAST_LIMIT.max(self.period() / 10)..self.period();
        let is_disk_slow = self.seat.is_some()
            && self.commits.last_took().is_some_and(|it| slow.contains(&it))
            && !self.hears_too_few_stations();
        self.seat
            .iter_mut()
            .for_each(|it| it.last_commit = self.commits.last_took().unwrap_or_default());
        // A parked reach greets nobody, so it could not catch up before its turn (C5).
        let is_greeting = self.links.usage().1 < GREETING_PERIODS * self.period()
            && !self.archive.status().caught_up;
        let may_park = self.archive.earliest_epoch().is_some() && !is_greeting;
        if let Some(seat) = self.seat.as_mut().filter(|_| may_park) {
            seat.report(self.machine.outlook(), is_disk_slow, self.delta, &self.links);
        }
    }

    fn hears_too_few_stations(&self) -> bool {
        let Some(roster) = self.archive.roster_in_force() else { return false };
        let is_a_station = |key| roster.stations.iter().any(|it| it.key == key);
        let heard = self.links.with(|transport, now| {
            let recent = transport.last_arrivals().filter(|(_, at)| now < *at + 2 * self.period());
            recent.filter(|(key, _)| is_a_station(*key)).count()
        });
        heard < Quorum::of(roster.stations.len()).honest_alone()
    }

    pub(super) fn parking_warning(&self) -> Option<Warning> {
        self.seat.as_ref()?.parked_for().map(Warning::Parked)
    }

    pub(super) fn parking_metrics(&self) -> Arc<[Sample]> {
        let Some(seat) = &self.seat else { return Arc::default() };
        let parked =
            seat.parked_for().map(|it| Sample::new("basin_parked", 1).of("lacks", it.name()));
        let epochs = seat.parked_epochs(clock::now_ms()) as f64;
        parked.into_iter().chain([Sample::new("basin_parked_epochs_total", epochs)]).collect()
    }
}
