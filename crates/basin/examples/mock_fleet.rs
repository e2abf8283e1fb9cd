//! Four mock witnesses of any number of reaches, to try `basin fleet` at sizes that one machine
//! cannot run. They sign made-up reports, and serve them through the real HTTP server.
//!
//!     cargo run --release --example mock_fleet -- DIR REACHES
//!     basin fleet DIR

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_archive::{Archive, Status, now_ms};
use basin_node::CharterFile;
use basin_protocol::Identity;
use basin_protocol::health::{Cause, HealthReport, Spread, StationHealth, Text, Vitals, Word};
use basin_protocol::report::{KeyReport, SharingReport};
use basin_protocol::roster::{EntryId, Rosters};
use basin_protocol::seats::Seats;
use basin_protocol::statement::{Digest, Signed, encode};
use basin_reading::{Annex, Member, ReachId, Roster, Schedule, Settings};
use basin_server::{Limits, Server, listen};

const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 0 };

fn identity(name: &str) -> Identity {
    Identity::from_seed(&Digest::of("mock", &name).0.into())
}

fn member(name: String, address: String) -> Arc<Member> {
    Arc::new(Member { key: identity(&name).key(), name, peer: address.clone(), http: address })
}

fn charter(reach: ReachId, witnesses: Vec<Arc<Member>>) -> Roster {
    let authority = identity("authority").key();
    Roster {
        reach,
        schedule: SCHEDULE,
        stations: (1..=30).map(|seat| member(format!("{reach}-s{seat:02}"), "-".into())).collect(),
        witnesses,
        settings: Settings { delta_ms: 150, tolerance_mm: Some(500), authority },
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        annex: Annex::default(),
    }
}

fn station(reach: u16, seat: u16, began_ms: u64) -> StationHealth {
    let cause = match (reach % 100, seat) {
        (7, ..15) | (21, ..8) | (3, 11) => Cause::Unheard,
        (21, 10..16) | (30, 4) => Cause::GaugeFault,
        (12, 20..22) => Cause::Slow { delay_ms: 840 },
        (3, 28) => Cause::Unconfirmed,
        _ => Cause::Reporting,
    };
    let vitals = Vitals {
        is_disk_slow: false,
        link_ages_ms: Vec::new(),
        silences_ms: Vec::new(),
        version: Text::new(if reach % 16 == 5 { "0.2.1+77c01de" } else { "0.2.0+2a0b0f1" }),
        gauge_fault: (cause == Cause::GaugeFault).then(|| Text::new("Connection refused")),
        disk_free_mb: if (reach % 100, seat) == (18, 2) { 900 } else { 5200 + u32::from(seat) },
        disk_mb: 8000,
        data_kb: 1_400_000 + 3000 * u64::from(seat),
        up_s: 600_000,
        battery_mv: None,
        signal_dbm: None,
        warnings: Default::default(),
    };
    let since_ms = began_ms - if cause == Cause::Reporting { 600_000_000 } else { 1_500_000 };
    StationHealth { cause, since_ms, word: Some(Word { vitals, lacks_share: false }) }
}

fn report(ReachId(reach): ReachId, began_ms: u64) -> HealthReport {
    let (id, unconfirmed) = (EntryId { slot: 1, digest: Digest::default() }, Vec::new());
    let in_use = SharingReport { id, generation: 0, made_ms: 0, unconfirmed, has_complaint: false };
    let mm = if reach % 100 == 26 { 460 } else { 30 + u32::from(reach) * 7 % 60 };
    HealthReport {
        time_ms: now_ms(),
        votes: true,
        signed: (reach % 100 != 7).then(|| SCHEDULE.epoch_at(now_ms())),
        witnesses: Seats::all(4),
        current: Seats::all(30),
        stations: (0..30).map(|seat| station(reach, seat, began_ms)).collect(),
        spread: Some(Spread { blocks_signing: false, mm, lowest: 28, highest: 1 }),
        keys: KeyReport { sharings: vec![in_use], ..KeyReport::default() },
        ..HealthReport::default()
    }
}

fn main() -> Result<()> {
    let argument = |index| std::env::args().nth(index).context("usage: mock_fleet DIR REACHES");
    let (dir, reaches, began_ms) = (PathBuf::from(argument(1)?), argument(2)?.parse()?, now_ms());
    std::fs::create_dir_all(&dir)?;
    let (mut listeners, mut witnesses, mut charters) = (Vec::new(), Vec::new(), Vec::new());
    for number in 1..=4 {
        let listener = listen("127.0.0.1:0")?;
        witnesses.push(member(format!("w{number}"), listener.local_addr()?.to_string()));
        listeners.push(listener);
    }
    for reach in (1..=reaches).map(ReachId) {
        let charter = charter(reach, witnesses.clone());
        CharterFile::save(&charter, &dir.join(format!("{reach}.toml")))?;
        charters.push(Arc::clone(Rosters::new(charter, 0).charter()));
    }
    let mut servers = Vec::new();
    for (witness, listener) in witnesses.iter().zip(listeners) {
        let open =
            |reach| Archive::open(&dir.join(format!("{}/{reach}", witness.name)), reach, SCHEDULE);
        let archives = charters.iter().map(|it| open(it.reach)).collect::<Result<Vec<_>, _>>()?;
        let server = Server::new(archives.clone(), Limits::node(archives.len())).spawn(listener)?;
        servers.push((identity(&witness.name), archives, server));
    }
    loop {
        for (identity, archives, _) in &servers {
            for (archive, charter) in archives.iter().zip(&charters) {
                let signed = Signed::new(report(charter.reach, began_ms), charter.scope, identity);
                let health = Some(encode(&signed).into());
                archive.publish_status(Status { health, ..Status::default() });
            }
        }
        std::thread::sleep(Duration::from_millis(SCHEDULE.period_ms));
    }
}
