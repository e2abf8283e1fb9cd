//! Keeps each reach's flood stages on the datum of its readings, so that no calibration silences alerts.
//!
//! The stages are converted through the tables that the authority has signed, so all relays get the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use basin_reading::{Annex, Datum, Epoch, ReachId, Scale};
use basin_residents::{Config, Place};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::reach::Reach;
use crate::seek::has_all_rosters;

#[derive(Default)]
pub struct Stages {
    /// The last settings of each reach whose datum its rosters knew.
    usable: BTreeMap<ReachId, Place>,
    /// Rings when a reach's readings have moved to another datum.
    pub outdated: Arc<Notify>,
}

impl Stages {
    /// The settings to go by now. The tasks that it starts watch for the time to call it again.
    pub fn convert(
        &mut self,
        mut config: Config,
        reaches: &[Arc<Reach>],
        peers: &[String],
        tasks: &mut JoinSet<()>,
    ) -> Config {
        let reaches = BTreeMap::from_iter(reaches.iter().map(|it| (it.archive.reach(), it)));
        for place in &mut config.reaches {
            let Some(reach) = reaches.get(&place.reach) else { continue };
            let (epoch, rosters) = (latest_epoch(&reach.archive), reach.known_rosters());
            let roster = rosters.at(epoch);
            let is_converted = !Datum::are_same(place.datum.as_ref(), roster.annex.datum.as_ref());
            let warning = self.convert_place(place, &rosters, epoch);
            reach.archive.set_process_warnings("stages", Vec::from_iter(warning));
            let fitted = (roster.annex.datum.clone(), is_converted.then_some(roster.annex.scale));
            let (asker, peers) = (Arc::clone(reach), peers.to_vec());
            tasks.spawn(
                reach.archive.confirm_scales(move || has_all_rosters(asker.clone(), peers.clone())),
            );
            tasks.spawn(ring_after(reach.archive.clone(), fitted, self.outdated.clone()));
        }
        config
    }

    /// Stages that were edited ahead of a calibration wait for it. Returns the warning that says so.
    fn convert_place(
        &mut self,
        place: &mut Place,
        rosters: &Rosters,
        epoch: Epoch,
    ) -> Option<String> {
        if let Some(converted) = converted(place, rosters, epoch) {
            self.usable.insert(place.reach, std::mem::replace(place, converted));
            return None;
        }
        *place = converted(self.usable.get(&place.reach)?, rosters, epoch)?;
        Some(format!(
            "{} has never had the `datum` of its flood stages: the earlier stages stay",
            place.reach
        ))
    }
}

fn latest_epoch(archive: &Archive) -> Epoch {
    archive.latest().map_or(Epoch::MAX, |it| it.epoch)
}

/// Rings once the newest reading is on another datum. Stages that were converted also follow the tables.
async fn ring_after(
    archive: Archive,
    (datum, scale): (Option<Datum>, Option<Scale>),
    outdated: Arc<Notify>,
) {
    let mut changes = archive.changes();
    let fits = |it: &Annex| it.datum == datum && scale.is_none_or(|scale| it.scale == scale);
    while archive.roster_at(latest_epoch(&archive)).is_none_or(|it| fits(&it.annex)) {
        changes.changed().await.ok();
    }
    outdated.notify_one();
}

/// The place with its levels on this epoch's datum. `None` if no tables lead there from its own.
fn converted(place: &Place, rosters: &Rosters, epoch: Epoch) -> Option<Place> {
    let (mut place, datum) = (place.clone(), &rosters.at(epoch).annex.datum);
    if Datum::are_same(place.datum.as_ref(), datum.as_ref()) {
        return Some(place);
    }
    let mut all = rosters.since(0).iter();
    let own = all.rfind(|it| Datum::are_same(place.datum.as_ref(), it.annex.datum.as_ref()))?;
    let convert = |mm| rosters.converted_mm(mm, own.from_epoch, epoch);
    // A flat table could make two stages one.
    let mut lowest_mm = i32::MIN;
    for stage in &mut place.stages {
        stage.level_mm = convert(stage.level_mm)?.max(lowest_mm);
        lowest_mm = stage.level_mm.checked_add(1)?;
    }
    for mm in place.usual_mm.iter_mut().flatten() {
        *mm = convert(*mm)?;
    }
    Some(Place { datum: datum.clone(), ..place })
}
