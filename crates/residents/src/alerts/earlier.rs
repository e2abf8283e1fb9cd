//! What a relay has missed on the datums that its reach had before the present one.
//!
//! The feed goes by the present datum alone. But the agency must hear of a crest that came before the change,
//! while the relay was down or lacked the evidence.

use basin_archive::Archive;
use basin_reading::Epoch;

use super::common::{Common, outcomes};
use super::given::Given;
use super::message::{Alert, Settings};
use crate::evidence::Evidence;
use crate::notices::Teller;

/// Shows the teller those readings from this epoch on. Returns the changes of stage that were due, oldest first.
pub fn walk_earlier_datums(
    present: &Settings,
    archive: &Archive,
    from: Epoch,
    given: &Given,
    teller: &mut Teller,
) -> Vec<Alert> {
    let (end, mut changes) = (present.place.stage_epochs(archive).start, Vec::new());
    let mut places = teller.other_datums();
    places.sort_by_cached_key(|[public, _]| public.stage_epochs(archive).start);
    for [public, duty] in places {
        let (epochs, settings) = (
            public.stage_epochs(archive),
            Settings::new(&present.title, present.issuer.clone(), &public),
        );
        let first = from.max(epochs.start);
        if first >= epochs.end || epochs.end > end {
            continue;
        }
        let mut newest_first = outcomes(archive, first, epochs.end - 1).rev();
        let Some(last) = newest_first.find_map(|it| Evidence::of(it, archive, &public)) else {
            continue;
        };
        let mut common = Common::from_before(&settings, archive, first);
        teller.on_another_datum(duty, |it| common.read_up_to(&settings, archive, last, Some(it)));
        changes.extend(given.due_changes_on(&public.datum, &common).cloned());
    }
    changes
}
