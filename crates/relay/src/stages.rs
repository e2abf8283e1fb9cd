//! Keeps each reach's flood stages on the datum of its readings, so that no calibration silences alerts.
//!
//! The stages are converted by the tables and the readings, which are signed, so all relays get the same.

mod conversion;
mod memory;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use basin_reading::{Annex, Datum, Epoch, Outcome};
use basin_residents::{Config, Place};
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use self::conversion::lower_median;
pub use self::conversion::{Crossings, converted_mm};
use self::memory::Memory;
use crate::reach::Reach;
use crate::seek::has_all_rosters;

/// Readings that are further from a change of scale may differ by the river's own doing.
const CROSSING_EPOCHS: u64 = 12;
/// New stages wait no longer for the disk to give those readings.
const CROSSING_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Stages {
    pub memory: Memory,
    /// Rings when some reach's stages must be converted again.
    pub outdated: Arc<Notify>,
}

/// What a reach's stages were converted for.
struct Fit {
    annex: Annex,
    /// They are written on another datum, and so follow the tables and the crossings too.
    is_converted: bool,
    /// Why they cannot be compared with a reading.
    fault: Option<String>,
}

impl Stages {
    pub fn open(pin_dir: &Path) -> Self {
        Self { memory: Memory::open(pin_dir), outdated: Arc::default() }
    }

    /// The settings to go by now. The tasks that it starts watch for the time to call it again.
    pub fn convert(
        &self,
        mut config: Option<Config>,
        reaches: &[Arc<Reach>],
        peers: &[String],
        tasks: &mut JoinSet<()>,
    ) -> Option<Config> {
        let places = config.iter_mut().flat_map(|it| &mut it.reaches);
        let mut places = BTreeMap::from_iter(places.map(|it| (it.reach, it)));
        for reach in reaches {
            let archive = &reach.archive;
            if let Some(place) = places.remove(&archive.reach()) {
                let fit = self.convert_place(place, archive, &reach.known_rosters());
                tasks.spawn(self.clone().ring_after(Arc::clone(reach), fit));
            } else if archive.doubts_scales() {
                // A reload has taken it out of the settings.
                archive.set_process_warnings("stages", Vec::new());
                archive.set_fault("stages", None);
            } else {
                continue;
            }
            let (asker, peers) = (Arc::clone(reach), peers.to_vec());
            tasks.spawn(
                archive.confirm_scales(move || has_all_rosters(asker.clone(), peers.clone())),
            );
        }
        config
    }

    /// Stages that were edited ahead of a calibration wait for it, and the earlier ones stay meanwhile.
    fn convert_place(&self, place: &mut Place, archive: &Archive, rosters: &Rosters) -> Fit {
        let (epoch, remembered) = (latest_epoch(archive), self.memory.of(place.reach));
        let convert = |place| converted(place, rosters, &remembered.crossings, epoch);
        let is_on = |annex: &Annex| Datum::are_same(place.datum.as_ref(), annex.datum.as_ref());
        let roster = rosters.at(epoch);
        let (is_converted, is_due) = (!is_on(&roster.annex), is_on(&rosters.newest().annex));
        let (written, mut warning) = (place.clone(), None);
        if let Some(converted) = convert(&written) {
            let usable = Some(written.clone()).filter(|it| !it.stages.is_empty());
            self.memory.edit(place.reach, |it| it.usable = usable);
            *place = converted;
        } else if let Some(earlier) = remembered.usable.as_ref().and_then(convert) {
            *place = earlier;
            warning = Some(format!(
                "{} has never had the `datum` of its flood stages: the earlier stages stay, and raise its flood alerts",
                place.reach
            ));
        }
        let fault = place.datum_fault(roster).filter(|_| !is_due);
        let warning = fault.clone().or(warning.filter(|_| !is_due));
        archive.set_process_warnings("stages", Vec::from_iter(warning));
        Fit { annex: roster.annex.clone(), is_converted, fault }
    }

    /// Rings once the newest reading is on another datum, or anything else that the stages rest on has changed.
    async fn ring_after(self, reach: Arc<Reach>, Fit { annex, is_converted, fault }: Fit) {
        let (archive, mut changes) = (&reach.archive, reach.archive.changes());
        let dates = scale_dates(&reach.known_rosters());
        let fits =
            |it: &Annex| it.datum == annex.datum && (!is_converted || it.scale == annex.scale);
        let newest_datum = || archive.roster_at(Epoch::MAX).and_then(|it| it.annex.datum.clone());
        let known_datum = newest_datum();
        loop {
            archive.set_fault("stages", fault.clone().filter(|_| archive.latest().is_some()));
            if archive.roster_at(latest_epoch(archive)).is_some_and(|it| !fits(&it.annex)) {
                let dates = scale_dates(&reach.known_rosters());
                timeout(CROSSING_PATIENCE, self.learns_a_crossing(archive, &dates)).await.ok();
                break;
            }
            if is_converted
                && (newest_datum() != known_datum || self.learns_a_crossing(archive, &dates).await)
            {
                break;
            }
            changes.changed().await.ok();
        }
        self.outdated.notify_one();
    }

    async fn learns_a_crossing(&self, archive: &Archive, dates: &[Epoch]) -> bool {
        let known = self.memory.of(archive.reach()).crossings;
        let unknown = dates.windows(3).filter(|it| !known.contains_key(&it[1]));
        let dates = Vec::from_iter(unknown.map(|it| [it[0], it[1], it[2]]));
        if dates.is_empty() {
            return false;
        }
        let reader = archive.clone();
        let found = dates.into_iter().filter_map(move |it| Some((it[1], crossing(&reader, it)?)));
        let found = spawn_blocking(|| Crossings::from_iter(found)).await.unwrap_or_default();
        self.memory.edit(archive.reach(), |it| it.crossings.extend(found))
    }
}

/// Where each scale begins, and where the last ends.
fn scale_dates(rosters: &Rosters) -> Vec<Epoch> {
    let changes = rosters.since(0).windows(2).filter(|it| {
        it[0].annex.scale != it[1].annex.scale || it[0].annex.datum != it[1].annex.datum
    });
    [0].into_iter().chain(changes.map(|it| it[1].from_epoch)).chain([Epoch::MAX]).collect()
}

/// Between the scales that these dates bound. `None` while an outcome that matters is lacking.
///
/// Where gauges differ, so do the readings before the date, by whose reports came first. So it takes their median,
/// unless the river has fallen since.
fn crossing(archive: &Archive, [start, date, end]: [Epoch; 3]) -> Option<[i32; 2]> {
    let first = date.saturating_sub(CROSSING_EPOCHS).max(start).max(archive.earliest_epoch()?);
    let before: Vec<_> = (first..date).map(|it| archive.outcome(it)).collect::<Option<_>>()?;
    let mut levels_mm = Vec::from_iter(before.into_iter().filter_map(Outcome::level_mm));
    let before_mm = levels_mm.last().copied().min(lower_median(&mut levels_mm))?;
    let end = date.saturating_add(CROSSING_EPOCHS).min(end);
    Some([before_mm, (date..end).map_while(|it| archive.outcome(it)).find_map(Outcome::level_mm)?])
}

fn latest_epoch(archive: &Archive) -> Epoch {
    archive.latest().map_or(Epoch::MAX, |it| it.epoch)
}

/// The place with its levels on this epoch's datum. `None` if no tables lead there from its own.
fn converted(
    place: &Place,
    rosters: &Rosters,
    crossings: &Crossings,
    epoch: Epoch,
) -> Option<Place> {
    let (mut place, datum) = (place.clone(), &rosters.at(epoch).annex.datum);
    if Datum::are_same(place.datum.as_ref(), datum.as_ref()) {
        return Some(place);
    }
    let mut so_far = rosters.since(0).iter().filter(|it| it.from_epoch <= epoch);
    let own = so_far.rfind(|it| Datum::are_same(place.datum.as_ref(), it.annex.datum.as_ref()))?;
    let convert = |mm| converted_mm(rosters, crossings, mm, [own.from_epoch, epoch]);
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
