//! Chooses each reach's flood stages: those that `residents.toml` states for the datum of its readings.
//!
//! If the file states none, the stages last in force on that datum stay, so that an edit silences no alert.
//! Without those too the relay cannot warn, and is unhealthy.

mod format9;
mod memory;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use basin_archive::Archive;
use basin_reading::warning::Warning;
use basin_reading::{Datum, Epoch, ReachId};
use basin_residents::{Config, DatumStages, Place, StagesByDatum};
use basin_server::{Cache, Refusal, Segments, UnstagedAtPeers};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use self::memory::{Memory, Remembered};
use crate::notices::change_or_beat;
use crate::reach::Reach;
use crate::seek::has_all_rosters;

/// Reports may change the datum, though no outcome comes.
const LOOK_EVERY: Duration = Duration::from_secs(1);

type Listed = BTreeMap<ReachId, StagesByDatum>;

#[derive(Clone)]
pub struct Stages {
    pub memory: Memory,
    /// Rings when some reach's readings have moved to another datum, or the remembered stages have been read late.
    pub outdated: Arc<Notify>,
    pub unstaged_at_peers: UnstagedAtPeers,
}

impl Stages {
    pub fn open(pin_dir: &Path) -> Self {
        let outdated = Arc::<Notify>::default();
        Self {
            memory: Memory::open(pin_dir, outdated.clone()),
            outdated,
            unstaged_at_peers: Arc::default(),
        }
    }

    /// The settings to go by now, with each reach's stages on one datum, and the route that lists them all.
    /// The tasks that it starts watch for the time to call it again.
    pub fn choose(
        &self,
        mut config: Option<Config>,
        reaches: &[Arc<Reach>],
        peers: &[String],
        tasks: &mut JoinSet<()>,
    ) -> Option<(Config, Router)> {
        let places = config.iter_mut().flat_map(|it| &mut it.reaches);
        let mut places = BTreeMap::from_iter(places.map(|it| (it.reach, it)));
        let mut listed =
            Listed::from_iter(places.values().map(|it| (it.reach, it.stages_by_datum())));
        for reach in reaches {
            let (archive, id) = (&reach.archive, reach.archive.reach());
            let stated =
                listed.entry(id).or_insert(StagesByDatum { reach: id, datums: Vec::new() });
            if let Some(place) = places.remove(&id) {
                let (datum, fault) = self.choose_for(reach, place, stated);
                tasks.spawn(self.clone().ring_after(archive.clone(), datum, fault));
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
        let route = Router::new().route("/v1/reaches/{reach}/stages", get(list));
        Some((config?, route.with_state(Arc::new(listed))))
    }

    /// Returns the datum that it has chosen for, and why no warning can be raised on it.
    fn choose_for(
        &self,
        reach: &Reach,
        place: &mut Place,
        stated: &mut StagesByDatum,
    ) -> (Option<Datum>, Option<Warning>) {
        let (rosters, epoch) = (reach.known_rosters(), self.newest_epoch(&reach.archive));
        let (roster, mut warning) = (rosters.at(epoch), None);
        let datum = roster.annex.datum.as_ref();
        let Remembered { usable, earlier, crossings } = self.memory.of(place.reach);
        let last = match crossings {
            None => usable,
            Some(crossings) => {
                usable.and_then(|it| format9::converted(&it, &rosters, &crossings, epoch))
            }
        };
        let last = last.filter(|_| !place.stages.is_empty());
        if let Some(last) = last.as_ref().map(Place::own_stages)
            && Datum::are_same(last.datum.as_ref(), datum)
            && stated.on(datum).is_none()
        {
            let advice = last.setting().map(|it| format!(". Check them, and state them: {it}"));
            warning = Some(Warning::StagesUnstated {
                reach: place.reach,
                advice: advice.unwrap_or_default().into(),
            });
            stated.datums.push(last);
        }
        let is_of_another_datum = |it: &DatumStages| !Datum::are_same(it.datum.as_ref(), datum);
        let earlier = last.iter().map(Place::own_stages).chain(earlier).find(is_of_another_datum);
        let chosen = stated.on(datum).cloned();
        let usable = chosen.clone().map(|it| place.with_only(it)).or(last);
        *place = place.on_one_of(chosen.unwrap_or_else(|| place.own_stages()), stated);
        let is_dropped =
            |it: &DatumStages| !place.stages.is_empty() && stated.on(it.datum.as_ref()).is_none();
        place.other_datums.extend(earlier.clone().filter(is_dropped));
        let usable = usable.filter(|it| !it.stages.is_empty());
        self.memory.set(place.reach, Remembered { usable, earlier, crossings: None });
        let fault = place.datum_fault(roster);
        reach.archive.set_process_warnings("stages", Vec::from_iter(fault.clone().or(warning)));
        (datum.cloned(), fault)
    }

    async fn ring_after(self, archive: Archive, datum: Option<Datum>, fault: Option<Warning>) {
        let mut changes = archive.changes();
        while archive
            .roster_at(self.newest_epoch(&archive))
            .is_none_or(|it| it.annex.datum == datum)
        {
            archive.set_fault("stages", fault.clone().filter(|_| archive.latest().is_some()));
            change_or_beat(&mut changes, LOOK_EVERY).await;
        }
        self.outdated.notify_one();
    }

    /// The epoch of the newest reading or bracket. A bracket is soon forgotten, so it is also no earlier than
    /// the start of the datum whose stages were last in force.
    fn newest_epoch(&self, archive: &Archive) -> Epoch {
        // The alerts take no bracket before its epoch's deadline.
        let ended = archive.schedule().epoch_at(archive.present_ms()).checked_sub(1);
        let signed = archive.store().newest_signed().map(|it| it.0);
        let bracketed = ended.filter(|it| {
            Some(*it) > signed
                && archive.has_reports_in_memory(*it)
                && archive.bracket(*it).is_some()
        });
        let Some(newest) = bracketed.max(signed) else {
            return Epoch::MAX;
        };
        let in_force =
            self.memory.of(archive.reach()).usable.map(|it| it.stage_epochs(archive).start);
        newest.max(in_force.filter(|it| *it <= archive.open_epoch()).unwrap_or(0))
    }
}

async fn list(
    State(listed): State<Arc<Listed>>,
    Segments(reach): Segments<String>,
) -> Result<Response, Refusal> {
    let stages = reach.parse().ok().and_then(|it: ReachId| listed.get(&it));
    let stages = stages.ok_or_else(Refusal::no_reach)?;
    Ok(Cache::Polled.on(Json(stages)))
}
