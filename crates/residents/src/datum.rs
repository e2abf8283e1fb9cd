//! A flood stage says something of a reading only if both are measured from the same datum.
//!
//! An order can move a reach's levels by hundreds of metres in one epoch, and no table says where a stage
//! then lies. So the authority states its stages for each datum. A reading on a datum without stages is like
//! silence: it neither raises a warning nor ends one.

use std::ops::Range;

use basin_api::wire::text;
use basin_archive::Archive;
use basin_reading::warning::Warning;
use basin_reading::{Datum, Epoch, ReachId, Roster};
use serde::{Deserialize, Serialize};

use crate::{Place, Stage};

/// A reach's levels on a further datum, as `residents.toml` states them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Levels {
    /// One for each of the reach's stages, in their order.
    pub stages_mm: Vec<i32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usual_mm: Option<[i32; 2]>,
}

/// A relay's answer for `/v1/reaches/{reach}/stages`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagesByDatum {
    #[serde(with = "text")]
    pub reach: ReachId,
    /// Empty if the reach has no stages at this relay.
    pub datums: Vec<DatumStages>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatumStages {
    /// `None` is the gauges' own zero.
    pub datum: Option<Datum>,
    pub stages: Vec<Stage>,
    pub usual_mm: Option<[i32; 2]>,
}

impl StagesByDatum {
    pub fn on(&self, datum: Option<&Datum>) -> Option<&DatumStages> {
        self.datums.iter().find(|it| Datum::are_same(it.datum.as_ref(), datum))
    }
}

impl DatumStages {
    /// The line of `residents.toml` that states them, for a reach whose own `stages` are on another datum.
    pub fn setting(&self) -> Option<String> {
        let name = toml::Value::String(self.datum.as_ref()?.to_string());
        let stages_mm = Vec::from_iter(self.stages.iter().map(|it| it.level_mm));
        let usual = self.usual_mm.map(|it| format!(", usual_mm = {it:?}")).unwrap_or_default();
        Some(format!("datums.{name} = {{ stages_mm = {stages_mm:?}{usual} }}"))
    }
}

impl Place {
    /// The stages on the place's own `datum`.
    pub fn own_stages(&self) -> DatumStages {
        let Self { datum, stages, usual_mm, .. } = self.clone();
        DatumStages { datum, stages, usual_mm }
    }

    /// All that the settings state, beginning with the place's own `datum`.
    pub fn stages_by_datum(&self) -> StagesByDatum {
        let further = self.datums.iter().filter_map(|(name, levels)| {
            let stages = self.stages.iter().zip(&levels.stages_mm);
            let stages = stages.map(|(it, &level_mm)| Stage { level_mm, ..it.clone() }).collect();
            let datum = Some(name.clone().try_into().ok()?);
            Some(DatumStages { datum, stages, usual_mm: levels.usual_mm })
        });
        let all = [self.own_stages()].into_iter().chain(further);
        let datums = all.filter(|it| !it.stages.is_empty() || it.usual_mm.is_some()).collect();
        StagesByDatum { reach: self.reach, datums }
    }

    /// The place with these stages and no others.
    pub fn with_only(&self, DatumStages { datum, stages, usual_mm }: DatumStages) -> Self {
        let (datums, other_datums) = Default::default();
        Self { datum, stages, usual_mm, datums, other_datums, ..self.clone() }
    }

    /// The place with the stages that are chosen, which keeps the others for readings on their datums.
    pub fn on_one_of(&self, chosen: DatumStages, stated: &StagesByDatum) -> Self {
        let other_datums =
            stated.datums.iter().filter(|it| it.datum != chosen.datum).cloned().collect();
        Self { other_datums, ..self.with_only(chosen) }
    }

    /// Where a stage that stood on that datum lies on the place's own. It may have been edited or taken out since, so
    /// it keeps its distance from its namesake, or else from the nearest stage that is stated on both datums.
    /// If none is, it is its namesake.
    pub(crate) fn carry(&self, stage: &Stage, datum: Option<&Datum>) -> Option<Stage> {
        if Datum::are_same(datum, self.datum.as_ref()) {
            return Some(stage.clone());
        }
        let stated =
            self.other_datums.iter().filter(|it| Datum::are_same(it.datum.as_ref(), datum));
        let old = stated.flat_map(|it| &it.stages).filter(|it| it.notify_only == stage.notify_only);
        // Public stages may share a name.
        let pairs = old.enumerate().filter_map(|(at, old)| {
            let mut new = self.stages.get(at).into_iter().chain(&self.stages);
            Some((old, new.find(|it| it.name == old.name)?))
        });
        let distance =
            |old: &Stage| (old.name != stage.name, old.level_mm.abs_diff(stage.level_mm));
        let Some((old, new)) = pairs.min_by_key(|(old, _)| distance(old)) else {
            return self.stages.iter().find(|it| it.name == stage.name).cloned();
        };
        let level_mm = new.level_mm.saturating_add(stage.level_mm.saturating_sub(old.level_mm));
        Some(Stage { level_mm, ..stage.clone() })
    }

    pub(crate) fn check_datums(&self) -> Result<(), String> {
        let mut named = vec![self.datum.clone()];
        for (name, levels) in &self.datums {
            let wrong = |problem: &str| Err(format!("datums.{name:?}: {problem}"));
            let datum = match Datum::try_from(name.clone()) {
                Ok(datum) => Some(datum),
                Err(error) => return wrong(&error.to_string()),
            };
            if named.iter().any(|it| Datum::are_same(it.as_ref(), datum.as_ref())) {
                return wrong("that datum has stages already, since case and spaces do not count");
            }
            if levels.stages_mm.len() != self.stages.len() {
                let count = self.stages.len();
                return wrong(&format!(
                    "`stages_mm` needs one level for each of the {count} `stages`"
                ));
            }
            if !levels.stages_mm.is_sorted_by(|a, b| a < b) {
                return wrong("each of `stages_mm` must be higher than the last");
            }
            if levels.usual_mm.is_some_and(|[low, high]| low >= high) {
                return wrong("usual_mm must be [lowest, highest]");
            }
            named.push(datum);
        }
        Ok(())
    }

    /// The epochs whose readings may be compared with the stages on the place's own `datum`.
    pub fn stage_epochs(&self, archive: &Archive) -> Range<Epoch> {
        // A place that states no level has no datum of its own, and goes with the reach's.
        if self.stages.is_empty() && self.usual_mm.is_none() {
            return archive.first_on_the_datum_of(archive.open_epoch())..Epoch::MAX;
        }
        archive
            .last_run_of_rosters(|it| Datum::are_same(self.datum.as_ref(), it.annex.datum.as_ref()))
    }

    /// What to tell the operator, if the stages can warn nobody under this roster.
    pub fn datum_fault(&self, roster: &Roster) -> Option<Warning> {
        let (reach, datum) = (self.reach, roster.annex.datum.as_ref());
        let lack: String = datum.map_or_else(
            || "has no datum, but all its flood stages have one".into(),
            |it| {
                format!("has the datum {it}, but no flood stages for it. State them under `datums`")
            },
        );
        (!self.stages.is_empty() && self.stages_by_datum().on(datum).is_none())
            .then(|| Warning::NoStages { reach, lack: lack.into() })
    }
}
