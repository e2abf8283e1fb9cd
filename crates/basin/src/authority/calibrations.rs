//! The steps that set tables, positions and a datum (O11): how rows become them, and their words.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use basin_protocol::orders::{List, Step};
use basin_protocol::roster::{Calibration, Change, KnownRoster, Rosters, Table};
use basin_reading::{Datum, Epoch, NodeKey, Roster};

/// A step, and the line of the list that asked for it.
type Wish = (Option<usize>, Step);

/// Makes one step of all calibrations, so that they hold from one epoch. Only a newcomer's stays apart,
/// since it must wait for that swap.
pub fn joined(wishes: Vec<Wish>, roster: &KnownRoster) -> Vec<Wish> {
    let (mut others, mut calibrations) = (Vec::new(), BTreeMap::new());
    for (line, step) in wishes {
        if let Change::Recalibrate(calibration) = step.change {
            let newcomer =
                calibration.stations().find(|it| roster.station_seat(it).is_none()).copied();
            calibrations
                .entry(newcomer)
                .or_insert((line, Calibration::default()))
                .1
                .extend(*calibration);
        } else {
            others.push((line, step));
        }
    }
    others.extend(calibrations.into_values().map(|(line, it)| (line, Change::from(it).into())));
    others
}

/// The unfinished steps of an earlier list. If the new rows change the datum, that ends their tables too.
pub fn carried_over(mut steps: Vec<Step>, new: &[Change], roster: &Roster) -> Vec<Step> {
    let datum_of = |change: &Change| change.calibration()?.datum.clone();
    let theirs = steps.iter().rev().find_map(|it| datum_of(&it.change));
    let theirs = theirs.as_ref().or(roster.annex.datum.as_ref());
    if new.iter().rev().find_map(datum_of).is_some_and(|it| !Datum::are_same(Some(&it), theirs)) {
        steps.retain_mut(|step| match &mut step.change {
            Change::Recalibrate(it) => {
                it.tables.clear();
                **it != Calibration::default()
            }
            other => other.calibration().is_none(),
        });
    }
    steps
}

/// Whether `whole` is this change, or a calibration into which it was joined.
pub fn is_part_of(part: &Change, whole: &Change) -> bool {
    let (Change::Recalibrate(part), Change::Recalibrate(whole)) = (part, whole) else {
        return part == whole;
    };
    let mut both = whole.clone();
    both.extend(Calibration::clone(part));
    both == *whole
}

/// Refuses a list that stops a reach for want of tables, and warns of one that silences a station.
pub fn check(before: &Roster, after: &Roster) -> Result<Option<String>> {
    let seated = after.stations.iter().filter(|it| !it.is_vacant());
    let (silent, reporting): (Vec<_>, Vec<_>) =
        seated.partition(|it| after.annex.awaits_table(&it.key));
    let was_silent = |key: &NodeKey| {
        before.annex.awaits_table(key) && before.stations.iter().any(|it| it.key == *key)
    };
    if silent.iter().all(|it| was_silent(&it.key)) {
        return Ok(None);
    }
    let (reach, needed) = (after.reach, after.quorum().honest_alone());
    let names = Vec::from_iter(silent.iter().map(|it| it.name.as_str())).join(", ");
    let warning = format!("{reach} has a datum, so {names} will report nothing until calibrated");
    ensure!(reporting.len() >= needed, "{warning}, and fewer than {needed} stations would be left");
    Ok(Some(warning))
}

/// Dams and flood stages tell scales apart by the datum's name, so a jump under one name goes unnoticed.
pub fn warn_of_a_jump(rosters: &Rosters, list: &List, after: &Roster) -> Option<String> {
    const JUMP_MM: u32 = 1000;
    let jumps = |(station, table): (&NodeKey, &Option<Table>)| {
        let (stage_mm, level_mm) =
            table.as_ref().map_or((0, 0), |it| it.points()[it.points().len() / 2]);
        let before_mm = rosters.calibrated_mm(station, Epoch::MAX, stage_mm);
        before_mm.is_some_and(|it| it.abs_diff(level_mm) > JUMP_MM)
    };
    let calibrations = list.steps.iter().filter_map(|it| it.change.calibration());
    let moved: usize =
        calibrations.map(|it| it.tables.iter().filter(|it| jumps(*it)).count()).sum();
    let is_named =
        !Datum::are_same(rosters.newest().annex.datum.as_ref(), after.annex.datum.as_ref());
    (moved > after.quorum().max_faulty() && !is_named).then(|| {
        format!(
            "the levels of {moved} stations of {} move by over {JUMP_MM} mm, and its datum stays. Dams and \
             flood alerts will take that for the river's doing, unless the list sets a new datum",
            after.reach
        )
    })
}

/// As a verb phrase.
pub fn summary(calibration: &Calibration, name: impl Fn(&NodeKey) -> String) -> String {
    let of = |verb, stations: Vec<&NodeKey>| match stations[..] {
        [] => None,
        [only] => Some(format!("{verb} {}", name(only))),
        _ => Some(format!("{verb} {} stations", stations.len())),
    };
    let parts = [
        of("calibrate", calibration.tables.keys().collect()),
        of("locate", calibration.positions.keys().collect()),
        calibration.datum.as_ref().map(|it| format!("set the datum to {:?}", it.to_string())),
        calibration.reference.map(|it| format!("put the reference section at {it}")),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(", ")
}

/// A line for each table and position, by station.
pub fn particulars(
    calibration: &Calibration,
    name: impl Fn(&NodeKey) -> String,
) -> BTreeSet<String> {
    let tables = calibration.tables.iter().map(|(station, table)| match table {
        Some(table) => format!("at {}, {}", name(station), points(table)),
        None => format!("{} loses its table", name(station)),
    });
    let positions =
        calibration.positions.iter().map(|(key, it)| format!("{} is at {it}", name(key)));
    tables.chain(positions).collect()
}

pub fn points(table: &Table) -> String {
    let points = table
        .points()
        .iter()
        .map(|(raw_mm, level_mm)| format!("{raw_mm} mm stands for {level_mm} mm"));
    Vec::from_iter(points).join(", ")
}
