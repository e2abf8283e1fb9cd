//! The other liars' identities, read from their own configurations.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use basin_cluster::parse_station_name;
use basin_node::{StationConfig, WitnessConfig, keys};
use basin_protocol::{Identity, Setup};
use basin_reading::ReachId;
use serde::Deserialize;

use crate::liar::Gang;

#[derive(Deserialize)]
struct Entry {
    config: PathBuf,
}

/// Each with its reach, if it is a station.
pub struct Fellows(Vec<(Option<ReachId>, Arc<Identity>)>);

impl Fellows {
    /// The lying witnesses, and the lying stations of one reach or of all.
    pub fn load(path: &Path, only: Option<ReachId>) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        let entries: BTreeMap<String, Entry> =
            read().with_context(|| format!("cannot read {}", path.display()))?;
        Self::of(entries.into_iter().map(|(name, it)| (name, it.config)), only)
    }

    /// The same, from each liar's name and configuration.
    pub fn of(
        liars: impl Iterator<Item = (String, PathBuf)>,
        only: Option<ReachId>,
    ) -> Result<Self> {
        let mut fellows = Vec::new();
        for (name, config) in liars {
            let reach = parse_station_name(&name).ok().map(|(reach, _)| reach);
            let identity = match reach {
                Some(_) if only.is_some() && reach != only => continue,
                Some(_) => StationConfig::load(&config)?.identity,
                None if name.starts_with("relay") => continue,
                None => WitnessConfig::load(&config)?.identity,
            };
            fellows.push((reach, Arc::new(keys::load_identity(&identity)?)));
        }
        Ok(Self(fellows))
    }

    pub fn gang(&self, setup: &Setup) -> Gang {
        let here = |reach: &Option<ReachId>| reach.is_none_or(|reach| reach == setup.charter.reach);
        let fellows = self.0.iter().filter(|(reach, _)| here(reach)).map(|(_, it)| it.clone());
        Gang::new(fellows.chain([setup.identity.clone()]))
    }
}
