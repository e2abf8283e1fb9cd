//! What a reach tells its operator, and its machine's vitals.
//!
//! A *summary* is what the server needs to know whether it is healthy. It is made once an epoch, and
//! more often until the node has caught up. The *details* cost a signature and much formatting, and are
//! made only for a client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_api::Sample;
use basin_archive::Archive;
use basin_protocol::health::HealthReport;
use basin_protocol::{Event, Role, Setup, Status};
use basin_reading::warning::Warning;

use super::Reach;
use crate::clock;
use crate::driver::health;
use crate::pool::Standing;

/// While a node catches up, a summary follows each turn within so long.
const CATCHING_UP_INTERVAL: Duration = Duration::from_millis(250);
/// A reach whose summary is so much overdue is stuck.
const SLACK: Duration = Duration::from_millis(1250);
/// A quicker commit shows no slow disk, however short the period is: the machine may only be busy.
const SLOW_COMMIT: Duration = Duration::from_secs(1);

pub struct Showing {
    copies_no_history: bool,
    /// Found once, since that reads every page.
    is_spent: Option<bool>,
    was_healthy: bool,
    pause: Pause,
    summary_at: Option<Instant>,
    vitals_at_ms: u64,
}

/// Whether parking keeps the reach from signing.
#[derive(Clone, Copy)]
enum Pause {
    Never,
    Lasting,
    EndedAt(Instant),
}

impl Pause {
    /// A reach wakes ahead of its turn, and has no new reading until the turn's first epoch is signed.
    fn explains_a_gap(&mut self, is_parked: bool, period: Duration, now: Instant) -> bool {
        *self = match *self {
            _ if is_parked => Self::Lasting,
            Self::Lasting => Self::EndedAt(now),
            pause => pause,
        };
        is_parked || matches!(*self, Self::EndedAt(at) if now < at + 2 * period)
    }
}

impl Showing {
    pub fn new(setup: &Setup) -> Self {
        Self {
            copies_no_history: setup.backfill_bytes_per_s == 0,
            is_spent: None,
            was_healthy: false,
            pause: Pause::Never,
            summary_at: Some(Instant::now()),
            vitals_at_ms: health::next_vitals_ms(setup.charter.schedule, setup.now.unix_ms),
        }
    }

    /// A summary keeps the last details, for a client that gets no newer in time.
    pub fn show(&mut self, archive: &Archive, mut status: basin_archive::Status) {
        if status.detailed_at.is_none() {
            let mut last = Arc::unwrap_or_clone(archive.status());
            last.documents.append(&mut status.documents);
            (status.metrics, status.samples, status.documents) =
                (last.metrics, last.samples, last.documents);
            (status.confirmations, status.evidence) = (last.confirmations, last.evidence);
            status.detailed_at = last.detailed_at;
        }
        archive.publish_status(status);
        self.was_healthy = archive.is_healthy();
    }

    /// This turn ends with a summary.
    pub fn hurry(&mut self) {
        self.summary_at = Some(Instant::now());
    }
}

impl Reach {
    pub fn vitals_at_ms(&self) -> u64 {
        self.showing.vitals_at_ms
    }

    pub fn summary_at(&self) -> Option<Instant> {
        self.showing.summary_at
    }

    /// Hands the machine its vitals, if they are due.
    pub fn give_vitals(&mut self) -> anyhow::Result<()> {
        let now_ms = clock::now_ms();
        if now_ms < self.showing.vitals_at_ms {
            return Ok(());
        }
        let parked = self.parking_warning();
        let rest = (self.epochs_between_summaries() - 1) * self.period();
        self.showing.vitals_at_ms =
            health::next_vitals_ms(self.archive.schedule(), now_ms + rest.as_millis() as u64);
        self.showing.hurry();
        let (counters, up) = self.links.usage();
        let mut vitals = health::vitals(&self.archive, self.gauge_fault(), &counters, up);
        let others = vitals.warnings().filter(|it| !matches!(it, Warning::Parked(_)));
        let told = Vec::from_iter(parked.iter().chain(others).cloned());
        vitals.warnings = std::array::from_fn(|at| told.get(at).cloned());
        // A reading waits for three of a witness's syncs in a row.
        vitals.is_disk_slow = self.role == Role::Witness
            && self.commits.often_take_over(SLOW_COMMIT.max(self.period() / 3));
        if self.role == Role::Witness {
            let age = |(peer, since): (_, Instant)| (peer, since.elapsed().as_millis() as u64);
            vitals.link_ages_ms = self.links.with(|it, _| it.connected_since().map(age).collect());
            vitals.silences_ms = self.links.with(|it, _| it.last_arrivals().map(age).collect());
        }
        self.handle(Event::Vitals(Box::new(vitals)))?;
        self.report_the_load();
        Ok(())
    }

    /// The reach has just been parked or woken, which `basin fleet` should show.
    pub(super) fn hurry_vitals(&mut self) {
        self.showing.vitals_at_ms = match self.standing() {
            Standing::Parked => 0,
            _ => health::next_vitals_ms(self.archive.schedule(), clock::now_ms()),
        };
    }

    fn epochs_between_summaries(&self) -> u32 {
        if self.standing() == Standing::Parked { HealthReport::PARKED_EPOCHS } else { 1 }
    }

    fn gauge_fault(&self) -> Option<String> {
        self.gauge.as_ref()?.fault(self.unanswered)
    }

    /// At the end of each turn.
    pub(super) fn publish_summary(&mut self) {
        let now = Instant::now();
        if self.showing.summary_at.take_if(|at| *at <= now).is_some() {
            let status = self.summary(&self.machine.summary());
            self.show_status(status);
        } else if !self.showing.was_healthy && self.standing() != Standing::Parked {
            self.showing.summary_at.get_or_insert(now + CATCHING_UP_INTERVAL);
        }
    }

    fn summary(&mut self, told: &Status) -> basin_archive::Status {
        let mut warnings = told.warnings.clone();
        if self.role == Role::Witness && self.archive.lacks_old_history() {
            // The desk is told only the first warning, and to overlook this one loses readings.
            warnings.insert(0, Warning::LacksHistory);
        }
        warnings.extend(self.gauge_fault().map(|cause| Warning::NoLevel(cause.into())));
        // The witnesses are told only the first warning, and a broken spare must hide no other.
        let [on_second_link, broken_second_link] = self.links.second_link_warnings();
        warnings.extend(on_second_link);
        warnings.extend(self.links.with(|transport, now| transport.warnings(now)));
        warnings.extend(self.disk_warning.clone());
        warnings.splice(0..0, self.parking_warning());
        warnings.extend(broken_second_link);
        let is_outside = self.archive.roster_in_force().is_none_or(|roster| {
            roster.stations.iter().chain(&roster.witnesses).all(|it| it.key != self.own_key)
        });
        // A reading that a page has passed over may be here alone, and peers can still fetch it.
        if let (Some(end), None) = (told.spent_from, self.showing.is_spent) {
            self.showing.is_spent = self.archive.is_all_decided_by_pages(end);
        }
        let (outlook, period) = (self.machine.outlook(), self.period());
        let is_parked = self.seat.is_some() && (outlook.is_parked || outlook.is_on_time.is_none());
        basin_archive::Status {
            caught_up: told.caught_up,
            parked_from: (self.showing.pause.explains_a_gap(is_parked, period, Instant::now()))
                .then_some(told.no_level_from),
            good_until: Some(
                Instant::now() + self.epochs_between_summaries() * self.period() + SLACK,
            ),
            is_outside,
            was_never_seated: is_outside
                && self.role == Role::Witness
                && !self.archive.has_listed_witness(&self.own_key),
            // A witness may still serve other reaches.
            is_off_duty: is_outside && self.role == Role::Station,
            is_spent: told.spent_from.is_some() && self.showing.is_spent == Some(true),
            copies_no_history: self.showing.copies_no_history,
            stations_heard: told.stations_heard,
            warnings,
            health: told.health.clone(),
            documents: told.documents.clone(),
            ..Default::default()
        }
    }

    pub fn publish_details(&mut self) {
        let told = self.machine.status();
        let summary = self.summary(&told);
        let Status { mut metrics, mut documents, confirmations, evidence, health, .. } = told;
        if self.gauge.is_some() {
            metrics.insert("basin_sensor_ok".into(), self.gauge_fault().is_none().into());
        }
        if self.role == Role::Witness {
            let quoted = |key| format!("\"{key}\"");
            let callers = self.links.with(|it, _| Vec::from_iter(it.caller_keys().map(quoted)));
            documents.insert("callers", format!("[{}]", callers.join(",")));
            let peers = self.links.with(|it, _| Vec::from_iter(it.peer_keys().map(quoted)));
            documents.insert("up_s", self.links.usage().1.as_secs().to_string());
            documents.insert("peers", format!("[{}]", peers.join(",")));
        }
        // A parked witness hears no station, and so can say nothing of them.
        let signed = health.filter(|_| self.standing() != Standing::Parked);
        let signed = signed.zip(self.archive.roster_in_force());
        let of_stations = signed.and_then(|(signed, roster)| health::samples(&signed, &roster));
        let blames: Arc<[Sample]> = self.offences.metrics().collect();
        self.show_status(basin_archive::Status {
            detailed_at: Some(Instant::now()),
            samples: of_stations.into_iter().chain([blames, self.parking_metrics()]).collect(),
            metrics,
            documents,
            confirmations,
            evidence,
            ..summary
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn l2_parking_explains_a_gap_until_two_periods_after_the_waking() {
        let (mut pause, start, period) = (Pause::Never, Instant::now(), Duration::from_secs(5));
        let sights = [(0, false), (1, true), (12, false), (13, false), (14, false)];
        let explains = |(at, is_parked): (u32, bool)| {
            pause.explains_a_gap(is_parked, period, start + at * period)
        };
        assert_eq!(sights.map(explains), [false, true, true, true, false]);
    }
}
