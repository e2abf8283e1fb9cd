//! What is checked of lists before they are signed, whichever command signs them.
//!
//! The witnesses judge whether a step is safe. These checks catch what they would carry out, or skip,
//! though the operator cannot have meant it.

use anyhow::{Context, Result, bail, ensure};
use basin_cluster::{Timing, parse_station_name};
use basin_protocol::orders::List;
use basin_reading::{Member, Roster};

use super::register::Register;
use super::{calibrations, resizing};

/// `others` are reaches that get no list. Returns warnings.
pub fn check(lists: &[(Register, List)], others: &[Register]) -> Result<Vec<String>> {
    let mut warnings = Vec::new();
    for (index, (register, list)) in lists.iter().enumerate() {
        let (reach, earlier) = (register.reach(), &lists[..index]);
        ensure!(
            earlier.iter().all(|(it, _)| it.reach() != reach),
            "there are two lists for {reach}"
        );
        let outcome = list.preview(register.rosters());
        let outcome = outcome.with_context(|| format!("the list for {reach} is refused"))?;
        warnings.extend(warn_of_delta(&register.newest(), &outcome));
        warnings.extend(warn_of_tolerance(Some(&register.newest()), &outcome));
        warnings.extend(calibrations::check(register.rosters(), list)?);
        warnings.extend(calibrations::warn_of_a_jump(register.rosters(), list, &outcome));
        warnings.extend(calibrations::warn_of_raw_newcomers(register.rosters(), list, &outcome));
        warnings.extend(resizing::warn_of_the_period(&register.newest(), &outcome));
        check_holders(list, &outcome)?;
        // A new key ends the list at once, and with it the word to erase without anybody.
        ensure!(
            list.without.is_empty()
                || outcome.settings.authority == register.newest().settings.authority,
            "a new authority's key would end the `retire` of {reach} before the old shares are erased. \
             Order the two one after the other. A `cancel` row drops a `retire` of an earlier list"
        );
        check_addresses(Some(&register.newest()), &outcome)?;
        for station in new_stations(list) {
            check_home(station, register, lists.iter().map(|(it, _)| it).chain(others))?;
            if let Some((other, _)) =
                earlier.iter().find(|(_, it)| new_stations(it).any(|it| it.key == station.key))
            {
                bail!("{} cannot join both {} and {reach}", station.name, other.reach());
            }
        }
    }
    Ok(warnings)
}

fn new_stations(list: &List) -> impl Iterator<Item = &Member> {
    list.steps.iter().flat_map(|it| it.change.new_stations())
}

/// A gauge stands in one reach.
fn check_home<'a>(
    station: &Member,
    own: &Register,
    mut all: impl Iterator<Item = &'a Register>,
) -> Result<()> {
    let (name, reach) = (&station.name, own.reach());
    if let Ok((named, _)) = parse_station_name(name) {
        ensure!(
            named == reach,
            "{name} and its leaver are not of one reach: the leaver is of {reach}"
        );
    }
    match all.find(|it| it.rosters().last_listing(&station.key).is_some()) {
        Some(other) => bail!(
            "{name} cannot join {reach}: its key is that of {}, of {}",
            other.name_of(&station.key),
            other.reach()
        ),
        None => Ok(()),
    }
}

/// Only one witness can answer at an address, so a second would be out from the start.
/// A pair that the roster `before` has already does not hold up other orders.
pub fn check_addresses(before: Option<&Roster>, after: &Roster) -> Result<()> {
    let is_old =
        |member: &Member| before.is_some_and(|it| it.witnesses.iter().any(|it| **it == *member));
    for (index, one) in after.witnesses.iter().enumerate() {
        for other in after.witnesses[..index].iter().filter(|it| !(is_old(it) && is_old(one))) {
            for (address, taken) in [(&one.peer, &other.peer), (&one.http, &other.http)] {
                ensure!(
                    !address.eq_ignore_ascii_case(taken),
                    "the witnesses {} and {} of {} would have the same address, {address}, where only one can answer",
                    other.name,
                    one.name,
                    after.reach
                );
            }
        }
    }
    Ok(())
}

/// O7: more names than this can only be a mistake, for the rest could not sign.
fn check_holders(list: &List, outcome: &Roster) -> Result<()> {
    let named = outcome.stations.iter().filter(|it| list.without.contains(&it.key)).count();
    let (reach, most) = (outcome.reach, outcome.quorum().max_faulty());
    ensure!(
        named <= most,
        "{reach} can erase old shares without {most} stations at most, not {named}"
    );
    Ok(())
}

fn warn_of_delta(before: &Roster, after: &Roster) -> Option<String> {
    /// What docs/sizing.md gives for the quickest links.
    const WIRED_DELTA_MS: u64 = 50;
    let (reach, delta_ms) = (after.reach, after.settings.delta_ms);
    let timing = Timing { witnesses: after.witness_quorum(), delta_ms };
    if delta_ms > before.settings.delta_ms
        && timing.safe_period_ms(after.quorum()) > after.schedule.period_ms
    {
        return Some(format!("with so long a delta_ms, liars can make an epoch late in {reach}"));
    }
    (delta_ms < before.settings.delta_ms.min(WIRED_DELTA_MS)).then(|| {
        format!(
            "a delta_ms of {delta_ms} is less than the {WIRED_DELTA_MS} ms that even wired links need. \
             Each station of {reach} that is slower counts against the same limit as a liar"
        )
    })
}

pub fn warn_of_tolerance(before: Option<&Roster>, after: &Roster) -> Option<String> {
    /// Waves and slope part good gauges by so much, so a smaller figure is likely in other units.
    const ORDINARY_SPREAD_MM: u32 = 100;
    /// An error of so much hides a flood, so a larger figure bounds nothing that matters.
    const FLOOD_MM: u32 = 5000;
    let before_mm = before.and_then(|it| it.settings.tolerance_mm);
    if let Some(mm) =
        after.settings.tolerance_mm.filter(|it| *it > FLOOD_MM && Some(*it) != before_mm)
    {
        return Some(format!(
            "with so large a tolerance_mm, {} can sign a level that is {} metres wrong while stations are out",
            after.reach,
            mm / 1000
        ));
    }
    let least_mm = before_mm.unwrap_or(u32::MAX).min(ORDINARY_SPREAD_MM);
    let mm = after.settings.tolerance_mm.filter(|it| *it < least_mm)?;
    Some(format!(
        "with so small a tolerance_mm, {} can stop signing whenever a station is out and its gauges \
         differ by over {mm} millimetres",
        after.reach
    ))
}
