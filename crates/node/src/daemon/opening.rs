//! Reading a reach's saved state, from which its machine is built.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use basin_protocol::statement::encode;
use basin_protocol::{Identity, Role, Setup};

use crate::saved_rosters::saved_amendments;
use crate::store::{Disk, SharedLog, Store};
use crate::{clock, keys};

/// It borrows nothing, so a disk thread can do the work.
pub struct Opening {
    pub role: Role,
    pub state_dir: PathBuf,
    pub pin_path: PathBuf,
    pub rosters: Arc<Rosters>,
    pub archive: Archive,
    pub identity: Arc<Identity>,
    pub backfill_bytes_per_s: u64,
    /// A witness's, for its saved values and for the copies of its marks.
    pub logs: Option<[SharedLog; 2]>,
}

impl Opening {
    pub fn open(self) -> Result<(Setup, Disk)> {
        let (mut store, mut saved) = match &self.logs {
            Some([log, _]) => Store::open_sharing(&self.state_dir, log, self.archive.reach())?,
            None => Store::open(&self.state_dir)?,
        };
        let pinned_mark = match &self.logs {
            Some([_, log]) => {
                store.pin_copies((log, self.archive.reach()), &self.pin_path, &mut saved)?
            }
            None => {
                store.pin_trial_record(&self.pin_path, &mut saved)?;
                store.pin_mark(&keys::mark_path(&self.pin_path))?
            }
        };
        let Self { role, state_dir, pin_path, rosters, archive, identity, .. } = self;
        basin_protocol::saved::check(&saved)
            .with_context(|| format!("cannot use {}", state_dir.display()))?;
        let learned = saved_amendments(&pin_path, archive.dir())?;
        let disk = Disk::open((store, &mut saved), archive, pin_path.clone())?;
        let amendments = rosters.since(1).iter().filter_map(|roster| roster.amendment.as_ref());
        let amendments = amendments.map(|amendment| encode(amendment).into());
        let setup = Setup {
            role,
            charter: Arc::unwrap_or_clone(rosters.charter().shared()),
            amendments: amendments.chain(learned).collect(),
            identity,
            pinned_key: keys::load_pin(&pin_path)?,
            pinned_mark,
            saved,
            entropy: Box::new(rand_core::OsRng),
            backfill_bytes_per_s: self.backfill_bytes_per_s,
            now: clock::now(),
            boot: clock::boot_id(),
        };
        Ok((setup, disk))
    }
}
