//! Reading an archive's files without opening it, while its owner may be writing them.
//!
//! A record that is half written fails its checksum, and is left out like any that is damaged.

use std::path::Path;

use basin_reading::{Epoch, Outcome, ReachId, SignedPage};

use super::files::{self, at};
use super::segment::{self, Segment};
use super::{StoreError, pages};

type Batch<T> = Result<Vec<T>, StoreError>;

/// The pages in this directory, in order, a file at a time.
pub fn pages_on_disk(
    dir: &Path,
    reach: ReachId,
) -> Result<impl Iterator<Item = Batch<SignedPage>>, StoreError> {
    Ok(files::list(dir, pages::EXTENSION)?.into_iter().map(move |volume| {
        let path = files::path(dir, volume, pages::EXTENSION);
        pages::read_volume(&path, reach, |_| true).map_err(at(&path))
    }))
}

/// Likewise the outcomes.
pub fn outcomes_on_disk(
    dir: &Path,
    reach: ReachId,
) -> Result<impl Iterator<Item = Batch<(Epoch, Outcome)>>, StoreError> {
    Ok(files::list(dir, segment::EXTENSION)?.into_iter().map(move |number| {
        let (segment, epochs) = (Segment::new(dir, reach, number), segment::epochs_of(number));
        let slots = segment.read(epochs.clone()).map_err(at(&segment.path))?;
        Ok(epochs.zip(slots).filter_map(|(epoch, slot)| Some((epoch, slot?))).collect())
    }))
}
