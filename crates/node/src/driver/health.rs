//! A driver's part in a node's health: the vitals that go in, and the metrics that come out.

use std::sync::Arc;
use std::time::Duration;

use basin_api::Sample;
use basin_archive::{Archive, DiskSpace};
use basin_protocol::health::{HealthReport, State, Text, Vitals, safe_margin};
use basin_protocol::statement::{Signed, decode};
use basin_reading::warning::Warning;
use basin_reading::{Roster, Schedule};
use basin_server::metrics;
use basin_transport::Counters;

use crate::lock;
use crate::upkeep::{SITE_FIGURES, SiteFigures};

const MB: u32 = 1_000_000;

/// The middle of the next epoch to reach it. By then the reports have come, and the reading is
/// usually signed, so the work delays nothing.
pub fn next_vitals_ms(schedule: Schedule, now_ms: u64) -> u64 {
    let half_ms = schedule.period_ms / 2;
    schedule.deadline_ms(schedule.epoch_at(now_ms.saturating_sub(half_ms))) + half_ms
}

/// `counters` are of the links, which have been running for `up`.
pub fn vitals(
    archive: &Archive,
    gauge_fault: Option<String>,
    counters: &Counters,
    up: Duration,
) -> Vitals {
    let disk = archive.disk().unwrap_or(DiskSpace { free_bytes: 0, size_bytes: 0 });
    let [disk_free_mb, disk_mb] = [disk.free_bytes, disk.size_bytes]
        .map(|bytes| (bytes / u64::from(MB)).try_into().unwrap_or(u32::MAX));
    let SiteFigures { battery_mv, signal_dbm } = *lock(&SITE_FIGURES);
    Vitals {
        battery_mv,
        signal_dbm,
        version: Text::new(metrics::build()),
        gauge_fault: gauge_fault.map(Text::from),
        warnings: most_urgent(&archive.status().warnings),
        disk_free_mb,
        disk_mb,
        data_kb: (counters.sent_bytes + counters.received_bytes) / 1000,
        up_s: up.as_secs().try_into().unwrap_or(u32::MAX),
        ..Vitals::default()
    }
}

/// Vitals have room for a few warnings, so advice must not hide a command that the reach waits for.
fn most_urgent(warnings: &[Warning]) -> [Option<Warning>; 3] {
    let mut all = Vec::from_iter(warnings.iter().filter(|it| !matches!(it, Warning::NoLevel(_))));
    all.sort_by_key(|it| match it {
        Warning::Unsure { .. } | Warning::NoMark { .. } | Warning::ForgotRecord { .. } => 0,
        Warning::ForgotEpoch { .. }
        | Warning::FewShares { .. }
        | Warning::ClockJumped { .. }
        | Warning::ClockAhead
        | Warning::ClockBehind
        | Warning::Countersigned(_) => 1,
        Warning::EpochUnclosed { .. } | Warning::EpochUnsigned { .. } => 2,
        Warning::SlowReports { .. } | Warning::NotRebuildable => 4,
        _ => 3,
    });
    std::array::from_fn(|at| all.get(at).copied().cloned())
}

/// A witness's signed report, as metrics.
pub fn samples(signed: &[u8], roster: &Roster) -> Option<Arc<[Sample]>> {
    let report = decode::<Signed<HealthReport>>(signed).ok()?.statement;
    if report.stations.is_empty() || report.generation != roster.generation {
        return None;
    }
    let beyond = |count: usize, needed: usize| count as f64 - needed as f64;
    let margin = beyond(report.count(State::Ok), roster.quorum().honest_alone());
    let spare = beyond(report.witnesses.len() + 1, roster.witness_quorum().settling());
    let pending = report.keys.orders.steps.iter().filter(|it| it.is_pending()).count();
    let mut samples = vec![
        Sample::new("basin_margin", margin),
        Sample::new("basin_safe_margin", safe_margin(roster.quorum()) as f64),
        Sample::new("basin_witnesses_to_believe", roster.witness_quorum().one_honest() as f64),
        Sample::new("basin_spare_witnesses", spare),
        Sample::new("basin_witness_votes", report.votes),
        Sample::new("basin_pending_orders", pending as f64),
    ];
    samples.extend(report.spread.map(|it| Sample::new("basin_spread_mm", it.mm)));
    samples.extend(roster.settings.tolerance_mm.map(|mm| Sample::new("basin_tolerance_mm", mm)));
    samples.extend(State::ALL.map(|state| {
        Sample::new("basin_stations", report.count(state) as f64).of("state", state.name())
    }));
    for (member, health) in roster.stations.iter().zip(&report.stations) {
        let state = Sample::new("basin_station_state", 1).of("state", health.cause.state().name());
        let claims = health.word.iter().flat_map(|word| claims(&word.vitals));
        samples.extend(claims.chain([state]).map(|it| it.of("station", &member.name)));
    }
    Some(samples.into())
}

fn claims(vitals: &Vitals) -> impl Iterator<Item = Sample> + use<> {
    let volts = |mv| Sample::new("basin_station_claimed_battery_volts", f64::from(mv) / 1000.0);
    let signal = vitals.signal_dbm.map(|it| Sample::new("basin_station_claimed_signal_dbm", it));
    let bytes = |mb| f64::from(mb) * f64::from(MB);
    [
        Sample::new("basin_station_claimed_info", 1).of("version", &vitals.version),
        Sample::new("basin_station_claimed_disk_free_bytes", bytes(vitals.disk_free_mb)),
        Sample::new("basin_station_claimed_disk_size_bytes", bytes(vitals.disk_mb)),
        Sample::new("basin_station_claimed_data_bytes_total", vitals.data_kb as f64 * 1000.0),
    ]
    .into_iter()
    .chain(vitals.battery_mv.map(volts))
    .chain(signal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advice_hides_no_command_that_the_reach_waits_for() {
        let reach = "r01".parse().unwrap();
        let warnings = [
            Warning::NotRebuildable,
            Warning::Unreachable { name: "w5".into(), trouble: "its address".into() },
            Warning::EpochUnclosed { epoch: 7, absent: "w4, w5".into() },
            Warning::FewShares { heard: 9, needed: 16 },
            Warning::Unsure { reach, generation: 0, why: "".into() },
        ];
        for count in 1..=warnings.len() {
            let told = most_urgent(&warnings[..count]);
            assert!(told.iter().flatten().eq(warnings[..count].iter().rev().take(3)));
        }
    }
}
