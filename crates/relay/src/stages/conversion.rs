//! What a level on an earlier datum comes to under later tables.
//!
//! Tables do not say which gauges counted for a reading, nor whether a gauge was moved or its last table was
//! wrong. Where they leave a choice this takes the lower level, since a flood stage that is too high hides a flood.

use std::collections::BTreeMap;

use basin_protocol::roster::Rosters;
use basin_reading::{Datum, Epoch, NodeKey, Roster};

/// The levels that were signed just before and just after each change of datum, by its date.
pub type Crossings = BTreeMap<Epoch, [i32; 2]>;

/// The level that the reach would sign in epoch `to`, were the river as it was at this level in the earlier
/// epoch `from`. `None` if no tables lead there.
pub fn converted_mm(
    rosters: &Rosters,
    crossings: &Crossings,
    mut level_mm: i32,
    [from, to]: [Epoch; 2],
) -> Option<i32> {
    let mut gauges_mm = BTreeMap::new();
    let steps = rosters.since(rosters.at(from).generation).windows(2);
    for pair in steps.take_while(|it| it[1].from_epoch <= to) {
        let step = Step { rosters, before: &pair[0], after: &pair[1] };
        if !Datum::are_same(step.before.annex.datum.as_ref(), step.after.annex.datum.as_ref()) {
            level_mm = step.on_a_new_datum(level_mm, crossings.get(&step.after.from_epoch))?;
            gauges_mm.clear();
        } else if step.before.annex.tables != step.after.annex.tables {
            level_mm = step.on_the_same_datum(level_mm, &mut gauges_mm);
        }
    }
    Some(level_mm)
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
    /// may have moved those too, so they take no level above what that median can be, or below every gauge's.
    fn on_a_new_datum(&self, level_mm: i32, crossing: Option<&[i32; 2]>) -> Option<i32> {
        let error_mm = crossing.and_then(|&[before_mm, after_mm]| {
            Some(after_mm.saturating_sub(self.by_the_tables(before_mm)?))
        });
        let mended_mm = self.by_the_tables(level_mm)?.saturating_add(error_mm.unwrap_or(0));
        let levels_mm = self.at_each_gauge(level_mm);
        let possible_mm = || levels_mm.iter().flatten().take(levels_mm.len() / 2 + 1);
        Some(mended_mm.clamp(*possible_mm().min()?, *possible_mm().max()?))
    }

    /// Each gauge carries the level through its own tables, so it does not matter how those were put into lists.
    /// The level falls with the gauges' median. It rises only once it has risen at every gauge, as it does for a
    /// corrected zero and not for remounted gauges.
    fn on_the_same_datum(&self, level_mm: i32, gauges_mm: &mut BTreeMap<NodeKey, i32>) -> i32 {
        let carry =
            |it: &NodeKey| Some((*it, self.at_gauge(it, *gauges_mm.get(it).unwrap_or(&level_mm))?));
        *gauges_mm = self.stations().filter_map(carry).collect();
        let mut levels_mm = Vec::from_iter(gauges_mm.values().copied());
        levels_mm.sort_unstable();
        match levels_mm.get(levels_mm.len().saturating_sub(1) / 2) {
            Some(&median_mm) if median_mm < level_mm || level_mm < levels_mm[0] => median_mm,
            _ => level_mm,
        }
    }
}
