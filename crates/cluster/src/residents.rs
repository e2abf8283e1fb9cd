//! The first `residents.toml` of a basin, for its operator to edit.
//!
//! Only a synthetic river gets flood stages, and its alerts say that they are tests. The stages of
//! a real one are the flood authority's to set.

use std::path::PathBuf;

use basin_reading::ReachId;
use basin_residents::{AlertStatus, Config, Issuer, Place, ResponseType, Severity, Stage};

use crate::{Layout, Plan, River, Site, Traces};

/// Each with its height above the level between floods.
const SYNTHETIC_STAGES: [(&str, i32, Severity, &str); 3] = [
    ("Flood watch", 500, Severity::Minor, "Keep away from the banks."),
    ("Flood", 1100, Severity::Severe, "Keep off low crossings."),
    ("Major flood", 1800, Severity::Extreme, "Go to high ground now."),
];

/// A relay refuses a file that names a reach which it does not serve, so each group has its own.
pub(crate) fn path(layout: &Layout, plan: &Plan, relay: &Site) -> PathBuf {
    layout.residents(relay.reaches.first().copied().filter(|_| relay.reaches != plan.reaches()))
}

pub(crate) fn config(plan: &Plan, relay: &Site) -> Config {
    let reaches = relay.reaches.iter().copied();
    let Traces::Synthetic(river) = &plan.traces else {
        let reaches = reaches.map(Place::unnamed).collect();
        return Config { title: "River levels".into(), alerts: None, notify: None, reaches };
    };
    let issuer = Issuer {
        sender: "basin@example.org".into(),
        status: AlertStatus::Test,
        public_url: None,
        wording: None,
    };
    Config {
        title: "River levels (simulated)".into(),
        alerts: Some(issuer),
        notify: None,
        reaches: reaches.map(|reach| synthetic_place(river, reach)).collect(),
    }
}

fn synthetic_place(river: &River, reach: ReachId) -> Place {
    let round_base_mm = river.base_mm(reach) / 100 * 100;
    let stages = SYNTHETIC_STAGES.map(|(name, above_mm, severity, instruction)| Stage {
        name: name.into(),
        level_mm: round_base_mm + above_mm,
        severity,
        instruction: Some(instruction.into()),
        response: (severity == Severity::Extreme).then_some(ResponseType::Evacuate),
        notify_only: false,
    });
    let usual_mm = Some([round_base_mm - 100, round_base_mm + 300]);
    Place { stages: stages.into(), usual_mm, ..Place::unnamed(reach) }
}
