//! The order in which the founders of a reach lead, told before the reach exists (A11).

use std::sync::Arc;

use anyhow::Result;
use basin_protocol::roster::{Rosters, check};
use basin_reading::{Member, NodeKey, ReachId, Roster, Schedule, Settings};

/// The order depends only on the reach and its size, so a roster of made-up members is enough.
pub fn names(reach: ReachId, stations: u8, witnesses: u8) -> Result<Vec<String>> {
    let member = |name: String| {
        let key = NodeKey(basin_protocol::statement::Digest::of("name", &name).0);
        Arc::new(Member { name, key, peer: "nowhere:1".into(), http: "nowhere:1".into() })
    };
    let charter = Roster {
        reach,
        schedule: Schedule { period_ms: 5000, phase_ms: 0 },
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings { delta_ms: 150, tolerance_mm: None, authority: NodeKey([9; 32]) },
        stations: (1..=stations).map(|number| member(format!("{reach}-s{number:02}"))).collect(),
        witnesses: (1..=witnesses).map(|number| member(format!("w{number}"))).collect(),
        annex: Default::default(),
    };
    check(&charter)?;
    let rosters = Rosters::new(charter, 0);
    let terms = 0..rosters.charter().witnesses.len() as u64;
    let leaders = terms.filter_map(|term| rosters.last_listing(&rosters.charter().leader(term)));
    Ok(leaders.map(|(_, leader)| leader.name.clone()).collect())
}
