//! The steps that set tables, positions and a datum (O11): how rows become them, and their words.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use basin_protocol::orders::{Conditions, List, Step};
use basin_protocol::roster::{Bequest, Calibration, Change, Gauge, KnownRoster, Rosters, Table};
use basin_reading::{Datum, Epoch, Member, NodeKey, Roster};

/// A step, and the line of the list that asked for it.
type Wish = (Option<usize>, Step);

/// Makes one step of all calibrations, so that they hold from one epoch, and puts each newcomer's table
/// and position into its swap. A later wish prevails, and a step ends with the first of its wishes to expire.
///
/// The calibration comes before the swaps, so a leaver needs a table on a new datum as the others do,
/// unless it is `absent`. A reach's first datum can follow the swaps instead, since no table is needed before it.
/// The flag says that it must. A swap whose newcomer the calibration still names must come before it in any case.
pub fn joined(
    wishes: Vec<Wish>,
    roster: &KnownRoster,
    absent: &BTreeSet<NodeKey>,
) -> Result<(Vec<Wish>, bool)> {
    let (parts, mut others): (Vec<_>, Vec<_>) =
        wishes.into_iter().partition(|(_, it)| matches!(it.change, Change::Recalibrate(_)));
    let (mut whole, mut expiries) = (Calibration::default(), BTreeMap::new());
    for (_, Step { change, conditions }) in &parts {
        let Change::Recalibrate(part) = change else { continue };
        let newcomer = part.stations().find(|it| roster.station_seat(it).is_none()).copied();
        let expiry = expiries.entry(newcomer).or_insert(conditions.expires_ms);
        *expiry = conditions.expires_ms.min(*expiry);
        whole.extend(Calibration::clone(part));
    }
    let datum = whole.datum.clone().or(roster.annex.datum.clone());
    let is_silenced = |leaver: &NodeKey| {
        !Datum::are_same(datum.as_ref(), roster.annex.datum.as_ref())
            && !absent.contains(leaver)
            && !others.iter().any(|(_, it)| it.change == Change::Vacate(*leaver))
            && whole.tables.get(leaver).is_none_or(Option::is_none)
    };
    let leavers = others.iter().flat_map(|(_, it)| it.change.leaving_stations());
    let seated = leavers.filter_map(|key| roster.stations.iter().find(|it| it.key == *key));
    let silenced = Vec::from_iter(seated).into_iter().find(|it| is_silenced(&it.key));
    if let Some(leaver) = silenced {
        ensure!(
            roster.annex.datum.is_none(),
            "the new datum of {} would silence {} until it is swapped. Give it a table on that datum \
             too, or order the swap first, in a list of its own",
            roster.reach,
            leaver.name
        );
        // It follows the steps that take the leavers out, so it cannot name them.
        let leavers = others.iter().flat_map(|(_, it)| it.change.leaving_stations());
        leavers.for_each(|it| leave_out(&mut whole, it));
    } else {
        let early = gauges_to_replace_first(&whole, &others, roster, absent);
        early.iter().for_each(|it| leave_out(&mut whole, it));
        for (_, Step { change, conditions }) in &mut others {
            if change.swap().is_some_and(|(leaver, _)| early.contains(leaver)) {
                continue;
            }
            let mut take_gauge = |incoming: &Member| {
                let table = whole.tables.remove(&incoming.key).flatten();
                let position = whole.positions.remove(&incoming.key);
                if let Some(expiry) = expiries.remove(&Some(incoming.key)) {
                    conditions.expires_ms = conditions.expires_ms.min(expiry);
                }
                (table.is_some() || position.is_some()).then(|| Gauge {
                    datum: datum.clone(),
                    table,
                    position,
                })
            };
            if let Change::Resize(resize) = change {
                for (station, gauge) in &mut resize.joining {
                    *gauge = take_gauge(station).unwrap_or_default();
                }
            } else if let Change::Reseat { incoming, gauge, .. } = change {
                **gauge = take_gauge(incoming).unwrap_or_default();
            } else if let Some((&outgoing, incoming)) = change.swap()
                && let Some(gauge) = take_gauge(incoming)
            {
                let (incoming, bequest) =
                    (incoming.clone(), change.bequest().cloned().unwrap_or_default());
                *change =
                    Change::SwapCalibrated { outgoing, incoming, gauge: gauge.into(), bequest };
            }
        }
    }
    if whole != Calibration::default() {
        let expires_ms = expiries.into_values().min().flatten();
        let conditions = Conditions { expires_ms, ..Conditions::default() };
        others.insert(0, (parts[0].0, Step { change: whole.into(), conditions }));
    }
    Ok((others, silenced.is_some()))
}

/// The absent stations that are swapped before a new datum, since the datum would wait for their gauges
/// while their swaps waited for the datum. Their newcomers get their tables with the datum, and report
/// nothing until then, as the leavers do. A reach that is dark needs a rebuild, which no datum holds up.
fn gauges_to_replace_first(
    calibration: &Calibration,
    others: &[Wish],
    roster: &KnownRoster,
    absent: &BTreeSet<NodeKey>,
) -> BTreeSet<NodeKey> {
    let has_a_table = |key: &NodeKey| calibration.tables.get(key).is_some_and(Option::is_some);
    let is_out = |key: &NodeKey| key.is_vacant() || absent.contains(key);
    let running = || roster.stations.iter().filter(|it| !is_out(&it.key));
    let needed = roster.quorum().honest_alone();
    let is_new = calibration.datum.is_some()
        && !Datum::are_same(calibration.datum.as_ref(), roster.annex.datum.as_ref());
    let would_wait = is_new
        && running().count() >= needed
        && running().filter(|it| has_a_table(&it.key)).count() < needed;
    let changes = others.iter().map(|(_, it)| &it.change).filter(|it| it.bequest().is_none());
    let swaps = changes.filter_map(Change::swap);
    let early = swaps.filter(|(leaver, it)| would_wait && is_out(leaver) && has_a_table(&it.key));
    early.map(|(leaver, _)| *leaver).collect()
}

fn leave_out(calibration: &mut Calibration, station: &NodeKey) {
    calibration.tables.remove(station);
    calibration.positions.remove(station);
}

/// What is left of a change once these have vacated their seats. A `vacate` goes first, so a calibration
/// that still named its station would be skipped whole.
pub fn after_vacating<'a>(change: &Change, others: impl IntoIterator<Item = &'a Change>) -> Change {
    let mut left = change.clone();
    for other in others {
        if let (Change::Recalibrate(calibration), Change::Vacate(station)) = (&mut left, other) {
            leave_out(calibration, station);
        }
    }
    left
}

/// Whether the tables of this step are for a reach that has this datum before it.
fn fits(Step { change, conditions }: &Step, datum: Option<&Datum>) -> bool {
    let fits = |it: &Gauge| it.table.is_none() || Datum::are_same(it.datum.as_ref(), datum);
    match change {
        Change::Recalibrate(it) => conditions.premise.iter().all(|premise| premise.fits(it, datum)),
        Change::SwapCalibrated { gauge, .. } | Change::Reseat { gauge, .. } => fits(gauge),
        Change::Resize(resize) => resize.joining.iter().all(|(_, it)| fits(it)),
        _ => true,
    }
}

/// The unfinished steps of an earlier list, with each newcomer's table apart from its swap, as rows give
/// them. If the new rows change the datum, that ends those tables too.
///
/// [`joined`] gives all tables the new list's datum. So a step whose tables are for a datum that the reach
/// will not have is left out, as the witnesses would skip it. And while a datum waits, new tables could be
/// for that one or for the one in force, so the rows must say which.
pub fn carried_over(mut steps: Vec<Step>, new: &[Change], roster: &Roster) -> Result<Vec<Step>> {
    steps.iter_mut().for_each(|it| it.change = after_vacating(&it.change, new));
    let (ours, theirs) = (new.iter().rev().find_map(datum_of), keep_fitting(&mut steps, roster));
    if ours.is_none() {
        if let Some(waiting) = &theirs {
            let mut calibrations = new.iter().filter_map(Change::calibration);
            ensure!(
                Datum::are_same(Some(waiting), roster.annex.datum.as_ref())
                    || calibrations.all(|it| it.tables.values().all(Option::is_none)),
                "an unfinished order sets the datum of {} to {:?}, and these rows do not say which \
                 datum their tables are for. Add a row that sets that datum, or a `cancel` row",
                roster.reach,
                waiting.to_string()
            );
        }
        // Nothing may hold up a `vacate`, so a calibration gives way if it then has too few tables.
        let vacates = new.iter().filter(|it| matches!(it, Change::Vacate(_)));
        let all = Vec::from_iter(vacates.chain(steps.iter().map(|it| &it.change)));
        if all.len() > steps.len() && check_changes(roster, &all).is_err() {
            steps.retain(|it| !matches!(it.change, Change::Recalibrate(_)));
            keep_fitting(&mut steps, roster);
        }
    }
    let apart = |Step { change, conditions }| {
        let parts = parts(&change).into_iter();
        parts.map(move |change| Step { change, conditions: Conditions::clone(&conditions) })
    };
    let mut steps = Vec::from_iter(steps.into_iter().flat_map(apart));
    if ours.is_some_and(|it| !Datum::are_same(Some(&it), theirs.as_ref())) {
        steps.retain_mut(|step| match &mut step.change {
            Change::Recalibrate(it) => {
                it.tables.clear();
                **it != Calibration::default()
            }
            other => other.calibration().is_none(),
        });
    }
    Ok(steps)
}

fn datum_of(change: &Change) -> Option<Datum> {
    change.calibration()?.datum.clone()
}

/// Returns the datum that the reach has after the steps that are kept.
fn keep_fitting(steps: &mut Vec<Step>, roster: &Roster) -> Option<Datum> {
    let mut datum = roster.annex.datum.clone();
    steps.retain(|step| {
        let is_kept = fits(step, datum.as_ref()) && step.change != Calibration::default().into();
        datum = datum_of(&step.change).filter(|_| is_kept).or(datum.take());
        is_kept
    });
    datum
}

/// What [`joined`] and the signer made this change of.
fn parts(change: &Change) -> Vec<Change> {
    match change.clone() {
        Change::SwapCalibrated { outgoing, incoming, gauge, bequest } => {
            let calibration = (*gauge != Gauge::default()).then(|| gauge.of(incoming.key).into());
            let (gauge, bequest) = (Box::default(), Bequest::blank(bequest.sharings()));
            let swap = match bequest.is_empty() {
                true => Change::SwapStation { outgoing, incoming },
                false => Change::SwapCalibrated { outgoing, incoming, gauge, bequest },
            };
            [swap].into_iter().chain(calibration).collect()
        }
        Change::Reseat { outgoing, incoming, gauge, bequest } => {
            let calibration = (*gauge != Gauge::default()).then(|| gauge.of(incoming.key).into());
            let (gauge, bequest) = (Box::default(), Bequest::blank(bequest.sharings()));
            [Change::Reseat { outgoing, incoming, gauge, bequest }]
                .into_iter()
                .chain(calibration)
                .collect()
        }
        Change::Resize(mut resize) => {
            let gauges =
                resize.joining.iter_mut().map(|(station, it)| std::mem::take(it).of(station.key));
            let gauges =
                Vec::from_iter(gauges.filter(|it| *it != Calibration::default()).map(Change::from));
            [Change::Resize(resize)].into_iter().chain(gauges).collect()
        }
        other => vec![other],
    }
}

/// Whether `whole` is this change, or a calibration or a swap into which it was joined.
pub fn is_part_of(part: &Change, whole: &Change) -> bool {
    let holds = |whole: &Change, part: &Change| {
        let (Change::Recalibrate(part), Change::Recalibrate(whole)) = (part, whole) else {
            return part == whole;
        };
        let mut both = whole.clone();
        both.extend(Calibration::clone(part));
        both == *whole
    };
    let wholes = parts(whole);
    parts(part).iter().all(|part| wholes.iter().any(|it| holds(it, part)))
}

/// Refuses a list that stops a reach for want of tables, if only between two steps, and warns of one that
/// silences a station.
pub fn check(rosters: &Rosters, list: &List) -> Result<BTreeSet<String>> {
    check_changes(rosters.newest(), &Vec::from_iter(list.steps.iter().map(|it| &it.change)))
}

fn check_changes(before: &Roster, changes: &[&Change]) -> Result<BTreeSet<String>> {
    let (mut roster, mut warnings) = (before.clone(), BTreeSet::new());
    for (index, change) in changes.iter().enumerate() {
        // A list with a step that does not apply is refused elsewhere.
        let Ok(next) = change.apply(&roster, roster.from_epoch.saturating_add(1)) else { continue };
        roster = next;
        warnings.extend(check_roster(before, &roster, &changes[index + 1..])?);
    }
    Ok(warnings)
}

/// A seat that a `later` step fills counts as reporting. [`joined`] lets its leaver lack a table only if it
/// is absent, and so reports nothing as it is. The same goes for a newcomer that awaits a later step's table.
fn check_roster(before: &Roster, after: &Roster, later: &[&Change]) -> Result<Option<String>> {
    let is_replaced = |key| later.iter().filter_map(|it| it.swap()).any(|(it, _)| *it == key);
    let is_calibrated_later = |key: NodeKey| {
        let mut calibrations = later.iter().filter_map(|it| it.calibration());
        before.stations.iter().all(|it| it.key != key)
            && calibrations.any(|it| it.tables.get(&key).is_some_and(Option::is_some))
    };
    let seated = after.stations.iter().filter(|it| !it.is_vacant());
    let (silent, reporting): (Vec<_>, Vec<_>) = seated.partition(|it| {
        after.annex.awaits_table(&it.key) && !is_replaced(it.key) && !is_calibrated_later(it.key)
    });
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

/// Without a datum, a newcomer that has no table reports its own stage among calibrated levels.
pub fn warn_of_raw_newcomers(rosters: &Rosters, list: &List, after: &Roster) -> Vec<String> {
    let before = rosters.newest();
    // The table leaves the roster with its station, however that left. A vacancy's key is made from the station's.
    let had_a_table = |leaver: &NodeKey| {
        let vacancy_of = |key| basin_reading::Member::vacancy(0, key).key;
        let is_it = |key: &NodeKey| !key.is_vacant() && [*key, vacancy_of(*key)].contains(leaver);
        let last = rosters.since(0).iter().rev().find_map(|roster| {
            let station = roster.stations.iter().find(|it| is_it(&it.key))?;
            Some(roster.annex.tables.contains_key(&station.key))
        });
        last.unwrap_or(false)
    };
    let swaps = list.steps.iter().filter_map(|it| it.change.swap());
    let raw = swaps.filter(|(outgoing, incoming)| {
        had_a_table(outgoing) && !after.annex.tables.contains_key(&incoming.key)
    });
    let added = list.steps.iter().filter_map(|it| it.change.resize()).flat_map(|it| &it.joining);
    let swaps = list.steps.iter().filter_map(|it| it.change.swap());
    let reseated = swaps.filter(|(it, _)| rosters.is_dropped(it) && !had_a_table(it));
    let added = added
        .map(|(it, _)| it)
        .chain(reseated.map(|(_, it)| it))
        .filter(|it| !before.annex.tables.is_empty() && !after.annex.tables.contains_key(&it.key));
    raw.map(|(_, it)| {
        format!("{} gets no table, though the station that it replaces has one", it.name)
    })
    .chain(
        added.map(|it| {
            format!("{} gets no table, though others of {} have one", it.name, after.reach)
        }),
    )
    .collect()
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
