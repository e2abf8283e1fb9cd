//! From when an edit applies, beside wrong clocks, old disks, outages and the upgrade.

use super::notices::{Agency, config};
use super::*;
use crate::notices::notice::Kind;

fn alerts_told(agency: &mut Agency) -> Vec<Option<String>> {
    agency.told().into_iter().filter(|it| it.0 == Kind::Alert).map(|it| it.1).collect()
}

fn calm_for_ten_minutes(config: &str) -> Agency {
    let mut agency = Agency::with(config);
    agency.flow(0..10, CALM_MM);
    agency
}

/// It starts at minute 30, and then fetches a crest of minutes 20 to 24.
fn start_after_a_crest(
    agency: &mut Agency,
    crest_mm: i32,
    former: Option<crate::Place>,
) -> Vec<Option<String>> {
    agency.relay.learn(10..20, CALM_MM);
    agency.relay.learn(20..25, crest_mm);
    agency.relay.learn(25..30, CALM_MM);
    agency.start(30, former);
    agency.flow(30..31, CALM_MM);
    alerts_told(agency)
}

fn after_an_edit([old, new]: [&str; 2], crest_mm: i32) -> Vec<Option<String>> {
    let mut agency = calm_for_ten_minutes(&config().replace("= 3000", old));
    agency.settings = config().replace("= 3000", new);
    start_after_a_crest(&mut agency, crest_mm, None)
}

fn a_flood() -> [Option<String>; 2] {
    [Some("Flood watch".into()), None]
}

#[test]
fn after_an_absence_an_edit_applies_from_the_start() {
    assert_eq!(after_an_edit(["= 2000", "= 3000"], 2500), a_flood());
    assert_eq!(after_an_edit(["= 3000", "= 2000"], 2500), []);
}

#[test]
fn a_file_that_was_not_loaded_bears_on_no_reading_that_the_relay_has_had() {
    let mut agency = calm_for_ten_minutes(&config());
    agency.flow(10..15, 2500);
    agency.flow(15..20, CALM_MM);
    agency.settings = config().replace("= 3000", "= 2000");
    agency.start(20, None);
    agency.flow(20..21, CALM_MM);
    assert_eq!(agency.told(), []);
}

#[test]
fn an_edit_at_the_upgrade_neither_hides_a_missed_flood_nor_makes_one() {
    let exercise = config().replacen("Actual", "Exercise", 1);
    for (old, (from, to), crest_mm, told) in [
        (config(), ("hysteresis_mm = 100", "hysteresis_mm = 90"), 3500, &a_flood()[..]),
        (config(), ("= 3000", "= 3600"), 3500, &a_flood()),
        (config(), ("= 3000", "= 2000"), 2500, &[]),
        (exercise, ("Exercise", "Actual"), 3500, &a_flood()),
    ] {
        let mut agency = calm_for_ten_minutes(&old);
        // That release saved this time only with a notice.
        let judged_ms = Some(time_ms(9)).filter(|_| from != "hysteresis_mm = 100");
        let ledger = serde_json::json!({"waiting": [], "seen": [], "judged_ms": judged_ms});
        agency.outbox = serde_json::from_value(ledger).unwrap();
        let former = Some(agency.place());
        agency.settings = old.replace(from, to);
        assert_eq!(start_after_a_crest(&mut agency, crest_mm, former), told, "{to}");
    }
}

#[test]
fn a_slow_clock_at_a_later_start_moves_no_edit() {
    let mut agency = calm_for_ten_minutes(&config());
    agency.settings = config().replace("= 3000", "= 2000");
    agency.restart(30);
    agency.relay.watcher.date_the_start(time_ms(30), true);
    agency.run(30);
    agency.restart(9);
    agency.run(9);
    agency.relay.learn(10..25, 2500);
    agency.flow(25..41, CALM_MM);
    assert_eq!(alerts_told(&mut agency), []);
}

/// The relay hears nothing after a level of 5,500 mm. Meanwhile the duty officer's stage is lowered below that.
fn lower_a_stage_in_an_outage() -> Agency {
    let mut agency = Agency::with(&config());
    agency.flow(0..10, 5500);
    (10..20).for_each(|minute| agency.run(minute));
    agency.settings = config().replace("= 6000", "= 5000");
    agency.reload(20);
    agency.run(20);
    agency
}

#[test]
fn a_relay_that_is_cut_off_tells_no_lowered_stage_by_a_level_that_has_passed() {
    let mut agency = lower_a_stage_in_an_outage();
    agency.flow(10..22, CALM_MM);
    assert_eq!(agency.stages_told(), []);
}

#[test]
fn a_stage_that_is_lowered_in_an_outage_is_told_when_that_ends() {
    for level_mm in [5500, CALM_MM] {
        let mut agency = lower_a_stage_in_an_outage();
        let missed = Vec::from_iter((10..21).map(|it| (FIRST + it, Outcome::Missed)));
        agency.relay.archive.record(&missed).unwrap();
        agency.flow(21..22, level_mm);
        assert_eq!(agency.stages_told().first(), Some(&Some("Major flood".into())));
    }
}
