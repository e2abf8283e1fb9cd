//! What a relay may have missed before its present settings, or before the reach's present datum.
//!
//! The feed goes by the present ones alone. But the agency must hear of a crest that came earlier, while the relay
//! was down or lacked the evidence. So each stretch of one datum and one edition of the settings has a walk of its own.

use std::ops::Range;

use basin_archive::Archive;
use basin_reading::Epoch;

use super::common::{Change, Common, outcomes};
use crate::evidence::Evidence;
use crate::notices::Teller;

/// The first epoch whose reading is taken at this time or later.
pub fn first_epoch_from(archive: &Archive, time_ms: u64) -> Epoch {
    time_ms.checked_sub(1).map_or(0, |it| archive.schedule().epoch_at(it).saturating_add(1))
}

/// Shows the teller the readings of these epochs. Returns their changes of the public stage, oldest first.
pub fn walk_the_past(
    archive: &Archive,
    epochs: Range<Epoch>,
    teller: &mut Teller,
) -> Vec<Change<'static>> {
    if epochs.is_empty() {
        return Vec::new();
    }
    let start = archive.first_on_the_datum_of(epochs.end - 1);
    let mut changes = walk_the_past(archive, epochs.start..start, teller);
    let datum = archive.roster_at(start).and_then(|it| it.annex.datum.clone());
    for (times, (settings, subject)) in Vec::from_iter(teller.editions().on(datum.as_ref())) {
        let first = first_epoch_from(archive, times.start).max(start).max(epochs.start);
        let end = first_epoch_from(archive, times.end).min(epochs.end);
        let mut newest_first = outcomes(archive, first, end.saturating_sub(1)).rev();
        let last = newest_first.find_map(|it| Evidence::of(it, archive, &settings.place));
        let Some(last) = last.filter(|_| first < end) else { continue };
        let mut common = Common::from_before(&settings, archive, start..=first, times.start);
        teller.by_former(subject, times.start, |it| {
            common.read_up_to(&settings, archive, last, Some(it));
        });
        let until_ms = archive.schedule().tick_ms(end);
        changes.extend(common.changes().map(|it| Change { until_ms, ..it }.into_owned()));
    }
    changes
}
