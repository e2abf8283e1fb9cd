//! The relays that a basin or a desk knows of.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use basin_cluster::{Layout, Plan, Role};
use basin_node::config::read_toml;
use basin_reading::ReachId;

use crate::shared::desk_files::Enrolment;

/// A server that takes longer to say how it is counts as silent.
pub const PATIENCE: Duration = Duration::from_secs(2);

pub struct Relay {
    pub name: String,
    pub address: String,
    /// The reaches that it is meant to serve. A desk does not know them.
    pub reaches: Option<Vec<ReachId>>,
}

impl Relay {
    /// Those of a basin that lies in `dir`, or those that the desk in `dir` has enrolled.
    pub fn all(dir: &Path) -> Result<Vec<Self>> {
        if let Ok(layout) = Layout::open(dir) {
            let sites = Plan::load(&layout)?.sites.into_iter().filter(|it| it.role == Role::Relay);
            return Ok(sites
                .map(|it| Self { address: it.address(), name: it.name, reaches: Some(it.reaches) })
                .collect());
        }
        let path = Enrolment::path_in(dir);
        let enrolment = path.exists().then(|| read_toml::<Enrolment>(&path)).transpose()?;
        let addresses = enrolment.into_iter().flat_map(|it| it.relays);
        Ok(addresses
            .map(|address| Self { name: address.clone(), address, reaches: None })
            .collect())
    }

    pub fn may_serve(&self, reach: ReachId) -> bool {
        self.reaches.as_ref().is_none_or(|it| it.contains(&reach))
    }
}
