//! Which processes run as `basin-liar`. Only the strategies' names are known here.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::layout::read_json;
use crate::{Plan, Role};

/// Strategies by process name.
pub type Liars = BTreeMap<String, String>;

/// Those of stations and witnesses.
pub const STRATEGIES: &[&str] = &[
    "silent",
    "equivocate",
    "selective",
    "late-reveal",
    "bad-leader",
    "stall-signing",
    "hoard",
    "false-history",
    "flood",
    "bad-dealer",
    "plead",
    "mixed",
    "worst",
    "slander",
    "patient",
];

/// Reads a file like `{"r01-s03": "equivocate"}`.
pub fn read(path: &Path, plan: &Plan) -> Result<Liars> {
    let liars = read_json(path)?;
    check(&liars, plan).with_context(|| format!("in {}", path.display()))?;
    Ok(liars)
}

pub fn check(liars: &Liars, plan: &Plan) -> Result<()> {
    for (name, strategy) in liars {
        let role = plan.site(name)?.role;
        let known = match role {
            Role::Station | Role::Witness => STRATEGIES,
            Role::Relay => &["false-history"],
        };
        ensure!(
            known.contains(&strategy.as_str()),
            "{name} cannot lie by {strategy:?}: a {role} knows {}",
            known.join(", ")
        );
    }
    Ok(())
}
