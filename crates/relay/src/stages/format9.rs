//! The stages that a relay of data format 9 or before was going by. It converted them to each new datum
//! and saved only its inputs. So this repeats its arithmetic once, at the first start, and the result is saved.
//!
//! Tables do not say which gauges counted for a reading, nor whether a gauge was moved or its last table was
//! wrong. Where they leave a choice this takes the lower level, since a flood stage that is too high hides a flood.

use std::collections::BTreeMap;

use basin_protocol::roster::Rosters;
use basin_reading::{Datum, Epoch, NodeKey, Roster};
use basin_residents::Place;

/// A reading cannot tell tables apart that differ by less at its level.
const ALIKE_MM: u32 = 50;

/// The levels that were signed just before and just after each change of scale, by its date.
pub type Crossings = BTreeMap<Epoch, [i32; 2]>;

/// The place with its levels on this epoch's datum. `None` if no tables lead there from its own.
pub fn converted(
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

/// The level that the reach would sign in epoch `to`, were the river as it was at this level in the earlier
/// epoch `from`. `None` if no tables lead there.
fn converted_mm(
    rosters: &Rosters,
    crossings: &Crossings,
    level_mm: i32,
    [from, to]: [Epoch; 2],
) -> Option<i32> {
    let mut level = Level::at(level_mm);
    let steps = rosters.since(rosters.at(from).generation).windows(2);
    for pair in steps.take_while(|it| it[1].from_epoch <= to) {
        let step = Step { rosters, before: &pair[0], after: &pair[1] };
        let crossing = crossings.get(&step.after.from_epoch);
        if !Datum::are_same(step.before.annex.datum.as_ref(), step.after.annex.datum.as_ref()) {
            level = Level::at(step.on_a_new_datum(level.mm(), crossing)?);
        } else if step.before.annex.tables != step.after.annex.tables {
            step.on_the_same_datum(&mut level, crossing);
        }
    }
    Some(level.mm())
}

/// A level on one datum, and where later tables may have taken it.
struct Level {
    first_mm: i32,
    /// Each gauge carries it through its own tables, so it does not matter how those were put into lists.
    gauges_mm: BTreeMap<NodeKey, i32>,
    /// This falls with the gauges' median, and rises to that only once it has risen at every gauge.
    by_tables_mm: i32,
    /// This jumps with the readings, which a corrected zero moves, and a few remounted gauges do not.
    by_readings_mm: i32,
}

impl Level {
    fn at(mm: i32) -> Self {
        Self { first_mm: mm, gauges_mm: BTreeMap::new(), by_tables_mm: mm, by_readings_mm: mm }
    }

    /// A rise takes the tables' word too, since the readings also jump if most gauges are remounted at once.
    fn mm(&self) -> i32 {
        self.by_readings_mm.min(self.by_tables_mm.max(self.first_mm))
    }
}

/// From one roster to the next.
struct Step<'a> {
    rosters: &'a Rosters,
    before: &'a Roster,
    after: &'a Roster,
}

impl Step<'_> {
    /// The stations that could report before.
    fn stations(&self) -> impl Iterator<Item = &NodeKey> {
        let seated = self.before.stations.iter().map(|it| &it.key);
        seated.filter(|it| !it.is_vacant() && !self.before.annex.awaits_table(it))
    }

    /// What the station reports after the step, where it reported this level before.
    fn at_gauge(&self, station: &NodeKey, level_mm: i32) -> Option<i32> {
        let [before, after] = [self.before, self.after].map(|it| it.annex.tables.get(station));
        let is_same_datum = self.before.annex.datum == self.after.annex.datum;
        // There and back through one table could be a millimetre off.
        if before == after && is_same_datum {
            return Some(level_mm);
        }
        let table = self.rosters.table(station, self.before.from_epoch);
        let stage_mm = table.map_or(Some(level_mm), |it| it.stage_mm(level_mm))?;
        self.rosters.calibrated_mm(station, self.after.from_epoch, stage_mm)
    }

    /// Lowest first, after those that have no new table.
    fn at_each_gauge(&self, level_mm: i32) -> Vec<Option<i32>> {
        let mut levels_mm = Vec::from_iter(self.stations().map(|it| self.at_gauge(it, level_mm)));
        levels_mm.sort_unstable();
        levels_mm
    }

    /// The gauges agree under the new tables, and the old level was the lower median of their reports. The gauge
    /// that reported most got there at the lowest water, so this is the upper median.
    fn by_the_tables(&self, level_mm: i32) -> Option<i32> {
        let levels_mm = self.at_each_gauge(level_mm);
        levels_mm.iter().skip(levels_mm.len() / 2).flatten().next().copied()
    }

    /// The readings on both sides show how far gauges that did not count have put the tables' median off. Liars
    /// may have moved those too, so they only lower a level, and not below every gauge's.
    fn on_a_new_datum(&self, level_mm: i32, crossing: Option<&[i32; 2]>) -> Option<i32> {
        let error_mm = crossing.and_then(|&[before_mm, after_mm]| {
            Some(after_mm.saturating_sub(self.by_the_tables(before_mm)?).min(0))
        });
        let mended_mm = self.by_the_tables(level_mm)?.saturating_add(error_mm.unwrap_or(0));
        Some(mended_mm.max(self.at_each_gauge(level_mm).into_iter().flatten().next()?))
    }

    fn on_the_same_datum(&self, level: &mut Level, crossing: Option<&[i32; 2]>) {
        let (earlier, tables_mm) = (std::mem::take(&mut level.gauges_mm), level.by_tables_mm);
        let mut shifts_mm = Vec::new();
        for station in self.stations() {
            let before_mm = *earlier.get(station).unwrap_or(&tables_mm);
            if let Some(after_mm) = self.at_gauge(station, before_mm) {
                level.gauges_mm.insert(*station, after_mm);
                shifts_mm.push(after_mm.saturating_sub(before_mm));
            }
        }
        let mut levels_mm = Vec::from_iter(level.gauges_mm.values().copied());
        if let Some(median_mm) = lower_median(&mut levels_mm)
            && (median_mm < tables_mm || tables_mm < levels_mm[0])
        {
            level.by_tables_mm = median_mm;
        }
        // It moves with the gauges whose tables best explain the readings. The rest is the river's doing.
        let jump_mm = crossing.and_then(|&[before_mm, after_mm]| {
            let off_mm = |station| Some(self.at_gauge(station, before_mm)?.abs_diff(after_mm));
            let stations = self.stations().filter(|it| level.gauges_mm.contains_key(it));
            let offs = Vec::from_iter(
                stations.zip(shifts_mm).filter_map(|(it, mm)| Some((off_mm(it)?, mm))),
            );
            let near_mm = offs.iter().min()?.0.saturating_add(ALIKE_MM);
            let mut alike_mm =
                Vec::from_iter(offs.iter().filter(|it| it.0 <= near_mm).map(|it| it.1));
            lower_median(&mut alike_mm)
        });
        let jump_mm = jump_mm.unwrap_or(level.by_tables_mm.saturating_sub(tables_mm));
        level.by_readings_mm = level.by_readings_mm.saturating_add(jump_mm);
    }
}

/// Sorts them too.
fn lower_median(levels_mm: &mut [i32]) -> Option<i32> {
    levels_mm.sort_unstable();
    levels_mm.get(levels_mm.len().saturating_sub(1) / 2).copied()
}
