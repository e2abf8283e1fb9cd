//! The reaches of a basin's directory or a directory of charters, without asking any server.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use basin_cluster::Layout;
use basin_node::CharterFile;
use basin_protocol::roster::Rosters;
use basin_reading::ReachId;
use rayon::prelude::*;

use crate::shared::source::load_at_site;

pub struct Found {
    pub reaches: Vec<Rosters>,
    /// A bad charter hides no other reach. But its own goes unwatched, so each must be told.
    pub faults: Vec<String>,
}

impl Found {
    pub fn in_dir(dir: &Path, only: Option<ReachId>) -> Result<Self> {
        let mut paths = match Layout::open(dir) {
            Ok(layout) => CharterFile::find_in(&layout.charters())?,
            Err(error) => {
                CharterFile::find_in(dir).ok().filter(|it| !it.is_empty()).ok_or(error)?
            }
        };
        let is_wanted = |reach| only.is_none_or(|it| it == reach);
        paths.retain(|path| CharterFile::named_for(path).is_none_or(is_wanted));
        let (mut reaches, mut faults) = (BTreeMap::<_, Rosters>::new(), Vec::new());
        let loaded: Vec<_> = paths.par_iter().map(|path| load_at_site(dir, path)).collect();
        for (path, loaded) in paths.iter().zip(loaded) {
            let loaded = loaded.map_err(|it| faults.push(format!("{it:#}")));
            let Some(rosters) = loaded.ok().filter(|it| is_wanted(it.charter().reach)) else {
                continue;
            };
            let reach = rosters.charter().reach;
            let known = reaches.entry(reach).or_insert_with(|| rosters.clone());
            if known.charter().scope != rosters.charter().scope {
                faults
                    .push(format!("{} is a second, different charter for {reach}", path.display()));
            }
        }
        let found = Self { reaches: reaches.into_values().collect(), faults };
        if found.reaches.is_empty() {
            found.check()?;
        }
        let wanted = only.map_or(String::new(), |reach| format!(" {reach}"));
        ensure!(!found.reaches.is_empty(), "{} has no reach{wanted}", dir.display());
        Ok(found)
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.faults.is_empty(), "{}", self.faults.join("\n"));
        Ok(())
    }
}
