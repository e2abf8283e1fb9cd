//! The rosters that a server has saved: beside its pinned key, and beside its history.
//!
//! Either copy may be the only one, so whoever needs the datums of a history reads both, here.

use std::convert::Infallible;
use std::path::Path;

use anyhow::Result;
use basin_archive::{Archive, KeptRosters, rosters_on_disk, saved};
use basin_protocol::consensus::Settled;
use basin_protocol::log::Record;
use basin_protocol::roster::Rosters;
use basin_protocol::statement::decode;
use bytes::Bytes;

use crate::store::Store;
use crate::{Home, keys};

/// The amendments of both copies, not yet checked. The server may be running.
pub(crate) fn saved_amendments(pin_path: &Path, archive_dir: &Path) -> Result<Vec<Bytes>> {
    Ok([keys::load_rosters(pin_path)?, rosters_on_disk(archive_dir)?].concat())
}

/// Adds both copies as a server starts. If the history may need still others, the archive serves none of it
/// until the server has heard from its peers.
///
/// A history of an earlier format has no copy of its own. `generation_seen` then gives the newest generation
/// that the server's other files name.
pub fn add_saved_rosters(
    rosters: &mut Rosters,
    archive: &Archive,
    pin_path: &Path,
    generation_seen: impl FnOnce() -> Result<u64>,
) -> Result<()> {
    let pinned = keys::load_rosters(pin_path)?;
    let are_pins_genuine = keys::add_amendments(rosters, &pinned);
    let has_all = match archive.kept_rosters()? {
        KeptRosters::Found(amendments) => keys::add_amendments(rosters, &amendments),
        KeptRosters::BesideThePin => {
            are_pins_genuine
                && saved::exists(pin_path)?
                && has_no_more_lines(pin_path, pinned.len())
                && generation_seen()? <= rosters.newest().generation
        }
        KeptRosters::Lost => false,
    };
    if !has_all || archive.has_an_unproved_restore()? {
        archive.doubt_its_rosters();
    }
    Ok(())
}

/// The amendments beside a pin end at any damage, which leaves lines over.
fn has_no_more_lines(pin_path: &Path, amendments: usize) -> bool {
    let count = |text: &[u8]| {
        Ok::<_, Infallible>(text.split(|it| *it == b'\n').filter(|it| !it.is_empty()).count())
    };
    let lines = saved::read(&pin_path.with_extension("rosters"), count).whole();
    lines.is_ok_and(|it| it.unwrap_or(0) == amendments)
}

impl Home<'_> {
    /// Adds both copies, for a program beside the server.
    pub fn add_saved_rosters(&self, rosters: &mut Rosters) -> Result<()> {
        let reach = rosters.charter().reach;
        let saved =
            saved_amendments(&keys::pin_path(self.identity, reach), &self.archive_dir(reach));
        keys::add_amendments(rosters, &saved?);
        Ok(())
    }

    /// The generation of the newest record of the log that a witness keeps apart, or has been restored with.
    pub fn generation_seen(&self, rosters: &Rosters) -> Result<u64> {
        let seen = generation_of(self.proof_of_key(rosters.charter().reach)?);
        Ok(seen.max(self.generation_restored(rosters)?))
    }

    /// A backup may have no rosters, and be restored beside those of an earlier start.
    pub(crate) fn generation_restored(&self, rosters: &Rosters) -> Result<u64> {
        Ok(generation_of(self.restored_proof(rosters.charter().reach)?))
    }
}

/// The newest generation in a station's saved state. Before data format 11, a station that had seen no amendment
/// had no file of rosters, so only the state tells it from one that has lost the file. Without a state it may be any.
pub(crate) fn generation_in_state(dir: &Path) -> u64 {
    let state = saved::exists(dir).is_ok_and(|it| it).then(|| Store::open(dir).ok()).flatten();
    let Some((_, state)) = state.filter(|(_, it)| !it.is_empty()) else { return u64::MAX };
    let generations = state.keys().filter_map(|it| it.0.strip_prefix("roster-")?.parse().ok());
    generations.max().unwrap_or(0)
}

pub(crate) fn generation_of(proof: Option<Vec<u8>>) -> u64 {
    let head = proof.and_then(|it| decode::<Settled<Record>>(&it).ok());
    head.map_or(0, |it| it.value.entry.generation)
}
