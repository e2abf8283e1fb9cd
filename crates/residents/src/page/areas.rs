//! A basin that is too large for one page. It is shown in areas, so that what a phone polls and checks
//! does not grow with the basin. The first page lists the areas, under the most severe warnings.

use std::cmp::Reverse;
use std::sync::Arc;

use askama::Template;
use axum::extract::State;
use axum::response::Response;
use basin_reading::ReachId;
use basin_server::{Refusal, Sharing};

use super::{assets, html, readings_of, this_second};
use crate::{Basin, Place, Reach, Stage, words};

/// The readings of so many reaches are about 10 KB, compressed.
const AREA_REACHES: usize = 40;
const WARNINGS_SHOWN: usize = 8;

/// Each river's reaches, from source to mouth.
pub fn rivers<'a>(places: impl Iterator<Item = &'a Place>) -> Vec<Vec<&'a Place>> {
    let mut rivers: Vec<Vec<&Place>> = Vec::new();
    for place in places {
        match rivers.iter_mut().find(|it| it[0].river == place.river) {
            Some(river) => river.push(place),
            None => rivers.push(vec![place]),
        }
    }
    rivers
}

/// A small basin is one area. In a large one each river is an area, or several of about equal length.
pub fn divide(downstream: Vec<&Place>) -> Vec<Vec<ReachId>> {
    let names = |places: &[&Place]| places.iter().map(|it| it.reach).collect();
    if downstream.len() <= AREA_REACHES {
        return vec![names(&downstream)];
    }
    let length = |river: &[_]| river.len().div_ceil(river.len().div_ceil(AREA_REACHES));
    rivers(downstream.into_iter()).iter().flat_map(|it| it.chunks(length(it))).map(names).collect()
}

#[derive(Template)]
#[template(path = "summary.html")]
struct Summary<'a> {
    now_ms: u64,
    /// The most severe first.
    warnings: Vec<(&'a Place, Stage)>,
    /// Reaches of which nobody can say that they are below their stages now.
    in_doubt: usize,
}

impl<'a> Summary<'a> {
    fn of(basin: &'a Basin) -> Self {
        let warning = |it: &'a Reach| Some((&it.place, it.stage()?));
        let mut warnings = Vec::from_iter(basin.reaches.values().filter_map(warning));
        warnings.sort_by_key(|(_, stage)| Reverse(stage.severity));
        let now_ms = basin.present_ms();
        let is_in_doubt = |it: &&Reach| {
            !it.archive.has_closed()
                && it.archive.latest().is_none_or(|latest| {
                    it.is_stale(latest.time_ms)
                        || !it.place.stage_epochs(&it.archive).contains(&latest.epoch)
                })
        };
        Self {
            now_ms,
            warnings,
            in_doubt: basin.reaches.values().filter(is_in_doubt).count() + basin.unopened.len(),
        }
    }
}

#[derive(Template)]
#[template(path = "areas.html")]
struct AreasPage<'a> {
    basin: &'a Basin,
    summary: Summary<'a>,
}

pub async fn list(basin: &Basin, sharing: Sharing) -> Result<Response, Refusal> {
    let page = || html(&AreasPage { basin, summary: Summary::of(basin) });
    sharing.answer("areas", (basin.alerts_revision(), this_second()), page).await
}

pub async fn summary(
    State(basin): State<Arc<Basin>>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    let version = (basin.alerts_revision(), this_second());
    sharing.answer("summary", version, || html(&Summary::of(&basin))).await
}

/// The signed readings behind the summary's warnings.
pub async fn worst_readings(basin: &Basin, sharing: Sharing) -> Result<Response, Refusal> {
    let readings = || {
        let worst = Summary::of(basin).warnings.into_iter().take(WARNINGS_SHOWN);
        readings_of(worst.map(|(place, _)| &basin.reaches[&place.reach]))
    };
    sharing.answer("worst readings", (basin.alerts_revision(), this_second()), readings).await
}
