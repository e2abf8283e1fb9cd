//! From one span's reports to its scores. This is the slow part, so it owns all that it needs, and
//! can run on any thread.

use basin_reading::{Page, Quorum, Score};

use super::curve::Curve;
use super::jury::{self, Finding};
use crate::Bounds;

/// A real stuck sensor still twitches by a step or two of its resolution.
const FLAT_MM: u32 = 10;
/// About half of a span, below which a gauge is silent. To ask for more would leave a bad gauge
/// unjudged, and take from the sound ones a neighbour that they need against liars.
const ENOUGH_REPORTS: usize = 31;

#[derive(Clone)]
pub struct Review {
    /// By seat: the last scores, with this span's `unheard_percent`.
    pub(crate) scores: Vec<Score>,
    /// The signed levels, the newest first.
    pub(crate) readings_mm: Vec<Option<i32>>,
    pub(crate) heard: Vec<Heard>,
}

#[derive(Clone)]
pub(crate) struct Heard {
    pub seat: usize,
    /// The newest first.
    pub reports_mm: Vec<Option<i32>>,
    pub low_water_mm: i32,
}

/// What is known of a gauge that reported for enough of the span.
struct Evidence {
    seat: usize,
    curve: Curve,
    is_flat: bool,
    /// Its mean distance from the span's readings.
    from_readings_mm: u64,
}

impl Review {
    /// A score for each seat.
    pub fn scores(&self) -> Vec<Score> {
        let evidence = Vec::from_iter(self.heard.iter().filter_map(|it| self.evidence(it)));
        let curves = Vec::from_iter(evidence.iter().map(|it| &it.curve));
        let findings = jury::findings(&curves, Quorum::of(self.scores.len()));
        let mut scores =
            Vec::from_iter(self.scores.iter().map(|it| Score { unjudged: true, ..*it }));
        for (evidence, finding) in evidence.iter().zip(findings) {
            let score = &mut scores[evidence.seat];
            let off_mm = if let Finding::Off { by_mm } = finding { by_mm } else { 0 };
            // A score falls only as far as the gauge has come back to the readings. Otherwise a
            // long steady rise, on which any offset looks like a lag, would clear every bad gauge.
            let lingering_mm = u64::from(score.off_mm).min(evidence.from_readings_mm);
            score.off_mm = u16::try_from(off_mm.max(lingering_mm)).unwrap_or(u16::MAX);
            score.flat = evidence.is_flat;
            score.unjudged = finding == Finding::NotJudged;
        }
        scores
    }

    fn evidence(&self, heard: &Heard) -> Option<Evidence> {
        let span = heard.reports_mm.iter().zip(&self.readings_mm).take(Page::EPOCHS as usize);
        let both = Vec::from_iter(span.filter_map(|(report, reading)| report.zip(*reading)));
        if both.len() < ENOUGH_REPORTS {
            return None;
        }
        let range = both.iter().map(|(report_mm, _)| Bounds::of(*report_mm)).reduce(Bounds::or)?;
        let total_mm: u64 = both.iter().map(|(a_mm, b_mm)| u64::from(a_mm.abs_diff(*b_mm))).sum();
        Some(Evidence {
            seat: heard.seat,
            curve: Curve::new(&heard.reports_mm, heard.low_water_mm)?,
            is_flat: range.width_mm() <= FLAT_MM,
            from_readings_mm: total_mm / both.len() as u64,
        })
    }
}
