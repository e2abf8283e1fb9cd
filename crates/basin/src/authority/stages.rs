//! What a calibration does to the flood stages that the relays hold.
//!
//! A relay never converts a stage, and cannot warn on a datum for which it has none. So a change of datum
//! is refused until every relay has stages for it. Tables only suggest those stages: a person states them.

use std::path::Path;

use anyhow::{Result, ensure};
use basin_api::client::{Client, ClientError};
use basin_protocol::roster::{Calibration, Rosters};
use basin_reading::{Datum, Epoch, NodeKey, ReachId};
use basin_residents::{DatumStages, StagesByDatum};
use futures_util::future::join_all;

use super::draft::Draft;
use crate::shared::relays::Relay;
use crate::shared::show;
use crate::shared::source::REQUEST_TIMEOUT;
use crate::shared::system::note;

#[derive(clap::Args, Default)]
pub struct Excused {
    /// Change a datum though these relays, by name or address, have no flood stages for it or do not
    /// answer. They can raise no alert for that reach until they have the stages
    #[arg(long, value_name = "RELAYS", value_delimiter = ',')]
    without_relay: Vec<String>,
}

impl Relay {
    /// One that does not serve the reach, or has no settings for residents, has no stages.
    async fn stages(&self, reach: ReachId) -> Result<StagesByDatum, ClientError> {
        let (client, path) = (Client::new(REQUEST_TIMEOUT), format!("/v1/reaches/{reach}/stages"));
        match client.get_json(&self.address, &path).await {
            Err(ClientError::Refused { status: 404, .. }) => {
                Ok(StagesByDatum { reach, datums: Vec::new() })
            }
            answer => answer,
        }
    }
}

/// A calibration that is not in force yet.
pub struct Prospect<'a> {
    pub rosters: &'a Rosters,
    pub calibration: Calibration,
}

impl<'a> Prospect<'a> {
    /// `None` unless the draft newly asks for a datum, or for the table of a seated station.
    pub(super) fn of(rosters: &'a Rosters, Draft { list, fresh, .. }: &Draft) -> Option<Self> {
        let mut calibration = Calibration::default();
        let steps = fresh.iter().filter_map(|it| list.steps[*it].change.calibration());
        steps.for_each(|it| calibration.extend(it.into_owned()));
        let matters = calibration.datum.is_some() || !calibration.tables.is_empty();
        matters.then_some(Self { rosters, calibration })
    }

    /// Refuses a new datum for which a relay in `dir` is not ready.
    pub async fn check(&self, dir: &Path, excused: &Excused) -> Result<()> {
        let (reach, mut faults) = (self.rosters.charter().reach, Vec::new());
        for (Relay { name, address, .. }, fault) in self.survey(dir).await? {
            let is_named =
                |it: &String| [&name, &address].iter().any(|own| it.eq_ignore_ascii_case(own));
            match excused.without_relay.iter().any(is_named) {
                true => note(format_args!("warning: {reach}: {fault}")),
                false => faults.push(fault),
            }
        }
        ensure!(
            faults.is_empty(),
            "{reach} cannot change its datum yet, since a relay could not warn of a flood afterwards. \
             State the stages in each relay's residents.toml and reload it, or excuse a relay with \
             --without-relay NAME.\n{}",
            faults.join("\n")
        );
        Ok(())
    }

    /// Tells what [`Self::check`] would refuse.
    pub async fn suggest(&self, dir: &Path) -> Result<()> {
        self.survey(dir).await?.into_iter().for_each(|(_, fault)| note(fault));
        Ok(())
    }

    /// The relays that are not ready for a new datum, each with why. On the same datum it tells how the
    /// stages move instead.
    async fn survey(&self, dir: &Path) -> Result<Vec<(Relay, String)>> {
        let reach = self.rosters.charter().reach;
        let relays = Vec::from_iter(Relay::all(dir)?.into_iter().filter(|it| it.may_serve(reach)));
        let answers = join_all(relays.iter().map(|it| it.stages(reach))).await;
        let Some(datum) = self.new_datum() else {
            self.tell_of_moves(answers.iter().flatten());
            return Ok(Vec::new());
        };
        if relays.is_empty() {
            note(format_args!(
                "warning: {} names no relay of {reach}, so nothing shows that one has flood stages on {datum}",
                dir.display()
            ));
        }
        let fault = |(relay, answer): (Relay, Result<StagesByDatum, _>)| {
            let name = &relay.name;
            let fault = match answer {
                Ok(it) if it.datums.is_empty() || it.on(Some(datum)).is_some() => return None,
                Ok(it) => format!("{name} has no flood stages on {datum}{}", self.advice(&it)),
                Err(why) => format!("{name} does not show its flood stages: {why}"),
            };
            Some((relay, fault))
        };
        Ok(relays.into_iter().zip(answers).filter_map(fault).collect())
    }

    fn new_datum(&self) -> Option<&Datum> {
        let present = self.rosters.newest().annex.datum.as_ref();
        self.calibration.datum.as_ref().filter(|it| !Datum::are_same(Some(it), present))
    }

    fn present<'b>(&self, stages: &'b StagesByDatum) -> Option<&'b DatumStages> {
        stages.on(self.rosters.newest().annex.datum.as_ref())
    }

    /// What each gauge will report of water that it now reports as this level, the lowest first.
    fn at_each_gauge(&self, level_mm: i32) -> Vec<i32> {
        let roster = self.rosters.newest();
        let at_gauge = |station: &NodeKey| {
            let Some(new) = self.calibration.tables.get(station) else {
                return self.new_datum().is_none().then_some(level_mm);
            };
            let old = self.rosters.table(station, Epoch::MAX);
            if old == new.as_ref() {
                return Some(level_mm);
            }
            let raw_mm = old.map_or(Some(level_mm), |it| it.stage_mm(level_mm))?;
            let is_raw = self.new_datum().or(roster.annex.datum.as_ref()).is_none();
            new.as_ref().map(|it| it.level_mm(raw_mm)).or(is_raw.then_some(raw_mm))
        };
        let stations = roster.stations.iter().map(|it| &it.key);
        let reporting = stations.filter(|it| !it.is_vacant() && !roster.annex.awaits_table(it));
        let mut levels_mm = Vec::from_iter(reporting.filter_map(at_gauge));
        levels_mm.sort_unstable();
        levels_mm
    }

    /// The lower median, since a stage that is too high hides a flood.
    fn converted_mm(&self, level_mm: i32) -> Option<i32> {
        let levels_mm = self.at_each_gauge(level_mm);
        levels_mm.get(levels_mm.len().checked_sub(1)? / 2).copied()
    }

    /// The end of a sentence, with a line for `residents.toml`. It is empty if the tables give none.
    fn advice(&self, stages: &StagesByDatum) -> String {
        let setting = self.present(stages).and_then(|it| {
            let mut new = DatumStages { datum: self.new_datum().cloned(), ..it.clone() };
            for stage in &mut new.stages {
                stage.level_mm = self.converted_mm(stage.level_mm)?;
            }
            new.usual_mm = (it.usual_mm)
                .and_then(|[low, high]| Some([self.converted_mm(low)?, self.converted_mm(high)?]));
            new.setting()
        });
        let advice =
            |it| format!(". The tables suggest this line, under the reach's `name`:\n  {it}");
        setting.map(advice).unwrap_or_default()
    }

    fn tell_of_moves<'b>(&self, answers: impl Iterator<Item = &'b StagesByDatum>) {
        let mut told = Vec::new();
        for line in answers.filter_map(|it| self.present(it)).flat_map(|it| self.moves(it)) {
            if !told.contains(&line) {
                note(&line);
                told.push(line);
            }
        }
    }

    /// A line for each stage. It foretells no level if only a few gauges move, since earlier lists may have
    /// moved others, and this one then tips the median.
    fn moves(&self, stages: &DatumStages) -> Vec<String> {
        let reach = self.rosters.charter().reach;
        let line = |stage: &basin_residents::Stage| {
            let (name, mm) = (show::hearsay(&stage.name), stage.level_mm);
            let levels_mm = self.at_each_gauge(mm);
            let moved = levels_mm.iter().filter(|it| **it != mm).count();
            let shift = |it: &i32| i64::from(*it) - i64::from(mm);
            let outlook = match 2 * moved > levels_mm.len() {
                true => format!("and water at that stage will read {} mm", self.converted_mm(mm)?),
                false => {
                    "but the readings move once half of the gauges have, in this list and others"
                        .into()
                }
            };
            (moved > 0).then_some(format!(
                "{reach}: the stage {name:?} stays at {mm} mm, {outlook}. It moves at {moved} of {} gauges, by \
                 {:+} to {:+} mm",
                levels_mm.len(),
                shift(levels_mm.first()?),
                shift(levels_mm.last()?)
            ))
        };
        stages.stages.iter().filter_map(line).collect()
    }
}
