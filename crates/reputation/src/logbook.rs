//! What one station remembers of the gauges of its reach, and the scores that it gives them.
//!
//! Gauges are [compared with each other](super::jury), never with the signed readings, which liars
//! can push from one end of a flood wave to the other.

use std::collections::{BTreeMap, VecDeque};

use basin_reading::{Epoch, NodeKey, Page, Quorum, Score, Scorecard};

use super::review::{Heard, Review};
use super::{curve, lag};

const SPAN_EPOCHS: usize = Page::EPOCHS as usize;
/// Low water is forgotten by so much a span, 2.4 m a day, in case a bed or a datum has moved.
const FORGETS_MM: i32 = 10;

/// The recent signed epochs that this station took part in.
#[derive(Default)]
pub struct Logbook {
    readings: Tape,
    /// Those of the roster, each with the first epoch in which it was seated.
    gauges: BTreeMap<NodeKey, (Epoch, Tape)>,
    /// The hash of each calibration table under which the tapes were made.
    tables: BTreeMap<NodeKey, [u8; 32]>,
}

/// A level or a hole for each of the last epochs before `end`, the newest first.
struct Tape {
    end: Epoch,
    levels_mm: VecDeque<Option<i32>>,
    /// The lowest level that it has stayed under for a whole span, so that no glitch can set it.
    low_water_mm: i32,
}

impl Default for Tape {
    fn default() -> Self {
        Self {
            end: 0,
            levels_mm: VecDeque::with_capacity(curve::MEMORY_EPOCHS),
            low_water_mm: i32::MAX,
        }
    }
}

impl Tape {
    /// An epoch that is not the newest stays a hole.
    fn push(&mut self, epoch: Epoch, level_mm: Option<i32>) {
        let Some(skipped) = epoch.checked_sub(self.end) else { return };
        let holes = (0..skipped).take(curve::MEMORY_EPOCHS).map(|_| None);
        for level_mm in holes.chain([level_mm]) {
            self.levels_mm.truncate(curve::MEMORY_EPOCHS - 1);
            self.levels_mm.push_front(level_mm);
        }
        self.end = epoch.saturating_add(1);
        if epoch.is_multiple_of(Page::EPOCHS) {
            self.low_water_mm =
                self.low_water_mm.saturating_add(FORGETS_MM).min(self.span_high_mm());
        }
    }

    fn span_high_mm(&self) -> i32 {
        let levels_mm = || self.levels_mm.iter().take(SPAN_EPOCHS).flatten().copied();
        let enough = levels_mm().count() >= Logbook::ENOUGH_EPOCHS;
        levels_mm().max().filter(|_| enough).unwrap_or(i32::MAX)
    }

    /// One entry for each remembered epoch before `end`, the newest first.
    fn before(&self, end: Epoch) -> Vec<Option<i32>> {
        let at = |age: u64| {
            let index = self.end.checked_add(age)?.checked_sub(end)?;
            *self.levels_mm.get(usize::try_from(index).ok()?)?
        };
        (0..).take(curve::MEMORY_EPOCHS).map(at).collect()
    }
}

impl Logbook {
    /// The most epochs that a wave may take to cross the reach: five minutes at the default period.
    pub const CROSSING_EPOCHS: u64 = lag::CROSSING_EPOCHS as u64;
    /// Any so many epochs of a span stretch over a whole crossing. Fewer prove nothing.
    const ENOUGH_EPOCHS: usize = lag::CROSSING_EPOCHS + 2;

    /// Forgets the reports of each gauge whose calibration table has changed. They are on another
    /// scale, and would get a sound gauge flagged for as long as they were remembered.
    pub fn use_tables(&mut self, tables: &BTreeMap<NodeKey, [u8; 32]>) {
        if self.tables != *tables {
            self.gauges.retain(|key, _| self.tables.get(key) == tables.get(key));
            self.tables.clone_from(tables);
        }
    }

    /// Notes an epoch's signed level, and what each station of its roster reported.
    pub fn note(
        &mut self,
        epoch: Epoch,
        signed_mm: i32,
        reports: impl Iterator<Item = (NodeKey, Option<i32>)>,
    ) {
        self.readings.push(epoch, Some(signed_mm));
        for (key, level_mm) in reports {
            let (_, tape) = self.gauges.entry(key).or_insert_with(|| (epoch, Tape::default()));
            tape.push(epoch, level_mm);
        }
        self.gauges.retain(|_, (_, tape)| tape.end > epoch);
    }

    /// What it takes to score each of `stations` for the span before `end`, or `None` if this
    /// station saw too little of it.
    pub fn review(
        &self,
        end: Epoch,
        stations: &[NodeKey],
        last: Option<&Scorecard>,
    ) -> Option<Review> {
        let readings_mm = self.readings.before(end);
        if count(&readings_mm, Page::EPOCHS) < Self::ENOUGH_EPOCHS {
            return None;
        }
        let (mut scores, mut heard) = (Vec::new(), Vec::new());
        for key in stations {
            let mut score = last.map_or(Score::UNJUDGED, |last| last.score_of(key));
            if let Some((since, tape)) = self.gauges.get(key) {
                let reports_mm = tape.before(end);
                let seated = count(&readings_mm, end.saturating_sub(*since));
                if seated >= Self::ENOUGH_EPOCHS {
                    let unheard = seated.saturating_sub(count(&reports_mm, Page::EPOCHS));
                    score.unheard_percent = (100 * unheard / seated) as u8;
                }
                let (seat, low_water_mm) = (scores.len(), tape.low_water_mm);
                heard.push(Heard { seat, reports_mm, low_water_mm });
            }
            scores.push(score);
        }
        Some(Review { scores, readings_mm, heard })
    }
}

/// How many of the span's last so many epochs have a level.
fn count(levels_mm: &[Option<i32>], epochs: u64) -> usize {
    levels_mm.iter().take(epochs.min(Page::EPOCHS) as usize).flatten().count()
}

/// The median of several stations' scores, field by field. `None` if they are too few.
///
/// It counts from the worst, so that however few are there, an honest station has given a score at
/// least as bad. Where every honest station's is there, one has also given a score at least as good.
pub fn median(opinions: &[&[Score]], quorum: Quorum) -> Option<Vec<Score>> {
    fn vouched<T: Ord>(values: impl Iterator<Item = T>, quorum: Quorum) -> Option<T> {
        let mut values: Vec<T> = values.collect();
        values.sort_unstable();
        values.into_iter().nth_back(quorum.max_faulty())
    }
    let of_seat = |seat: usize| {
        let scores = || opinions.iter().filter_map(move |scores| scores.get(seat));
        Some(Score {
            off_mm: vouched(scores().map(|score| score.off_mm), quorum)?,
            unheard_percent: vouched(scores().map(|score| score.unheard_percent), quorum)?,
            flat: vouched(scores().map(|score| score.flat), quorum)?,
            // A station that finds a fault does not call the gauge sound either.
            unjudged: vouched(scores().map(|it| it.unjudged || it.fault().is_some()), quorum)?,
            equivocated: vouched(scores().map(|score| score.equivocated), quorum)?,
        })
    };
    let quorate = opinions.len() >= quorum.honest_alone();
    quorate.then(|| (0..quorum.stations()).map(of_seat).collect())?
}

#[cfg(test)]
mod tests;
