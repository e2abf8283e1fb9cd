//! A reach's past: thinned for the hydrograph, and whole as CSV.
//!
//! Thinning picks signed readings and never averages them, so the browser can check every point.
//! It keeps the highest of each stretch, so no crest is lost, and marks every stretch with a gap.
//! The hydrograph has one axis, so it begins where the present datum does.

use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::Response;
use basin_api::wire::OutcomeJson;
use basin_archive::Archive;
use basin_reading::{Epoch, Outcome};
use basin_server::{
    CSV_HEADER, Cache, Refusal, Segments, Sharing, in_parts, noting_gaps, write_csv_row,
};
use serde::Serialize;

use crate::Basin;

const MINUTE_MS: u64 = 60_000;

pub struct Span {
    pub id: &'static str,
    pub label: &'static str,
    ms: u64,
}

pub const SPANS: [Span; 5] = [
    Span { id: "10m", label: "10 min", ms: 10 * MINUTE_MS },
    Span { id: "1h", label: "1 hour", ms: 60 * MINUTE_MS },
    Span { id: "6h", label: "6 hours", ms: 6 * 60 * MINUTE_MS },
    Span { id: "24h", label: "24 hours", ms: 24 * 60 * MINUTE_MS },
    Span { id: "5d", label: "5 days", ms: 5 * 24 * 60 * MINUTE_MS },
];

/// What a phone downloads and checks for one hydrograph.
const MAX_POINTS: usize = 120;
/// Bounds the work of one request: five days at a period of one second.
const MAX_EPOCHS: u64 = 5 * 86_400;
const CSV_ROWS_A_CHUNK: u64 = 200;

/// The epochs that have ended within so long, as far back as the reach's first.
pub fn recent_epochs(archive: &Archive, span_ms: u64) -> RangeInclusive<Epoch> {
    let open = archive.open_epoch();
    let count = (span_ms / archive.schedule().period_ms.max(1)).clamp(1, MAX_EPOCHS);
    let first = archive.keyed().map_or(open, |keyed| keyed.first_epoch);
    first.max(open.saturating_sub(count))..=open.saturating_sub(1)
}

fn span_named(id: &str) -> Result<&'static Span, Refusal> {
    let span = SPANS.iter().find(|span| span.id == id);
    span.ok_or_else(|| Refusal::not_found("the spans are 10m, 1h, 6h, 24h and 5d"))
}

#[derive(Serialize)]
struct History {
    span_ms: u64,
    to_epoch: Epoch,
    /// Each point stands for so many epochs.
    stretch_epochs: u64,
    readings: Vec<OutcomeJson>,
    /// Epochs that were missed.
    gaps: Vec<Epoch>,
    /// Epochs whose outcomes this relay lacks.
    unknown: Vec<Epoch>,
}

pub async fn thinned(
    State(basin): State<Arc<Basin>>,
    Segments((reach, span)): Segments<(String, String)>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    let (archive, span_ms) = (&basin.reach(&reach)?.archive, span_named(&span)?.ms);
    let (name, version) = (format!("{} {span}", archive.reach()), version(archive));
    let build = || Ok(Cache::Polled.on(Json(history(archive, span_ms))));
    let answer = sharing.answer(&name, version, build).await?;
    Ok(noting_gaps(archive, recent_epochs(archive, span_ms), answer))
}

/// Changes whenever the outcomes of the recent epochs do.
pub fn version(archive: &Archive) -> (u64, Epoch) {
    (archive.revision(), archive.open_epoch())
}

fn history(archive: &Archive, span_ms: u64) -> History {
    let (first, last) = recent_epochs(archive, span_ms).into_inner();
    let datum_from = archive.latest().map_or(0, |it| archive.first_on_the_datum_of(it.epoch));
    let epochs = first.max(datum_from)..=last;
    let stretch_epochs = epochs.clone().count().div_ceil(MAX_POINTS) as u64;
    let mut history = History {
        stretch_epochs,
        span_ms,
        to_epoch: *epochs.end(),
        readings: vec![],
        gaps: vec![],
        unknown: vec![],
    };
    for stretch in chunks(epochs, stretch_epochs) {
        let outcomes: Vec<_> = stretch.clone().zip(archive.outcomes(stretch)).collect();
        let Thinned { highest, missed, unknown } = thin(&outcomes);
        history.readings.extend(highest.map(|(epoch, it)| archive.json(epoch, Some(it))));
        history.gaps.extend(missed);
        history.unknown.extend(unknown);
    }
    history
}

/// The highest reading of a stretch, and its first epoch of each other kind.
#[derive(Debug, Default, PartialEq)]
struct Thinned {
    highest: Option<(Epoch, Outcome)>,
    missed: Option<Epoch>,
    unknown: Option<Epoch>,
}

fn thin(stretch: &[(Epoch, Option<Outcome>)]) -> Thinned {
    let mut thinned = Thinned::default();
    for &(epoch, outcome) in stretch.iter().rev() {
        match outcome {
            Some(signed @ Outcome::Signed { level_mm, .. }) => {
                thinned.highest.take_if(|(_, it)| it.level_mm() < Some(level_mm));
                thinned.highest.get_or_insert((epoch, signed));
            }
            Some(Outcome::Missed) => thinned.missed = Some(epoch),
            None => thinned.unknown = Some(epoch),
        }
    }
    thinned
}

fn chunks(epochs: RangeInclusive<Epoch>, size: u64) -> impl Iterator<Item = RangeInclusive<Epoch>> {
    let (last, size) = (*epochs.end(), size.max(1));
    epochs.step_by(size as usize).map(move |first| first..=last.min(first.saturating_add(size - 1)))
}

/// Written as the client reads it, so a stalled download holds little memory.
pub async fn csv(
    State(basin): State<Arc<Basin>>,
    Segments((reach, span)): Segments<(String, String)>,
) -> Result<Response, Refusal> {
    let archive = &basin.reach(&reach)?.archive;
    let epochs = recent_epochs(archive, span_named(&span)?.ms);
    let rows = csv_rows(archive.clone(), epochs.clone());
    let heading = String::from(CSV_HEADER);
    let headers = [
        (CONTENT_TYPE, "text/csv".to_owned()),
        (CONTENT_DISPOSITION, format!("attachment; filename=\"{reach}-{span}.csv\"")),
    ];
    let answer = Cache::Never.on((headers, in_parts([heading].into_iter().chain(rows))));
    Ok(noting_gaps(archive, epochs, answer))
}

fn csv_rows(archive: Archive, epochs: RangeInclusive<Epoch>) -> impl Iterator<Item = String> {
    chunks(epochs, CSV_ROWS_A_CHUNK).map(move |chunk| {
        let outcomes = chunk.clone().zip(archive.outcomes(chunk));
        let mut rows = String::new();
        outcomes.for_each(|(epoch, it)| write_csv_row(&mut rows, archive.json(epoch, it)));
        rows
    })
}

#[cfg(test)]
mod tests {
    use basin_reading::Signature;

    use super::*;

    #[test]
    fn thinning_keeps_the_crest_and_the_gap() {
        let signature = Signature::from_bytes(&[0; 64]);
        let signed = |level_mm| Some(Outcome::Signed { level_mm, signature });
        let stretch = [(1, signed(5)), (2, signed(9)), (3, Some(Outcome::Missed)), (4, signed(7))];
        let thinned = |epoch, outcome: Option<_>, missed, unknown| Thinned {
            highest: outcome.map(|it| (epoch, it)),
            missed,
            unknown,
        };
        assert_eq!(thin(&stretch), thinned(2, signed(9), Some(3), None));
        assert_eq!(thin(&stretch[..1]), thinned(1, signed(5), None, None));
        assert_eq!(thin(&[stretch[2], (5, None)]), thinned(0, None, Some(3), Some(5)));
    }

    #[test]
    fn chunks_cover_every_epoch_once() {
        assert_eq!(chunks(3..=9, 3).collect::<Vec<_>>(), [3..=5, 6..=8, 9..=9]);
    }
}
