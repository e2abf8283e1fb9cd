//! A relay misses a flood, and its settings are edited before it starts.

use super::notices::{Agency, config};
use super::*;
use crate::notices::notice::Kind;

/// The stages of this kind that are told of a missed flood with these levels. An earlier flood was told live.
fn told_after(edits: &[(&str, &str)], levels_mm: [i32; 2], kind: Kind) -> Vec<Option<String>> {
    let mut agency = Agency::with(&config());
    for (minutes, level_mm) in [(0..5, CALM_MM), (5..10, MAJOR_MM), (10..200, CALM_MM)] {
        agency.flow(minutes, level_mm);
    }
    agency.take();
    agency.relay.learn(200..205, levels_mm[0]);
    agency.relay.learn(205..210, levels_mm[1]);
    agency.relay.learn(210..400, CALM_MM);
    for (old, new) in edits {
        assert!(agency.settings.contains(old), "{old}");
        agency.settings = agency.settings.replace(old, new);
        agency.restart(400);
    }
    agency.flow(400..401, CALM_MM);
    agency.restart(401);
    agency.flow(401..402, CALM_MM);
    agency.told().into_iter().filter(|it| it.0 == kind).map(|it| it.1).collect()
}

#[test]
fn a_missed_flood_is_told_once_whatever_is_edited() {
    let (reword, raise, lower) =
        (("Mill Bridge", "Mill Lane"), ("= 3000", "= 3200"), ("= 3000", "= 2000"));
    for edits in [&[][..], &[reword], &[raise], &[lower], &[reword, raise], &[("= 4000", "= 4400")]]
    {
        let told = told_after(edits, [MAJOR_MM; 2], Kind::Alert);
        assert_eq!(told, [Some("Flood".into()), None], "{edits:?}");
    }
}

#[test]
fn a_lowered_stage_makes_no_flood_of_a_missed_time() {
    assert_eq!(told_after(&[("= 3000", "= 2000")], [2500; 2], Kind::Alert), []);
}

#[test]
fn a_missed_flood_is_told_from_where_it_passes_a_former_stage() {
    let told = told_after(&[("= 3000", "= 2000")], [2500, 4500], Kind::Alert);
    assert!(told.contains(&Some("Flood".into())) && told.last() == Some(&None), "{told:?}");
}

#[test]
fn a_missed_flood_is_told_though_the_lowest_public_stage_is_moved() {
    let is_told = |edit| !told_after(&[edit], [2500, 3100], Kind::Alert).is_empty();
    assert!(is_told(("= 3000", "= 2000")) && is_told(("= 3000", "= 3200")), "it is untold");
}

#[test]
fn a_missed_flood_is_told_under_the_id_that_a_relay_which_was_up_gave_it() {
    let ids = [false, true].map(|is_down| {
        let mut agency = Agency::with(&config());
        agency.flow(0..5, CALM_MM);
        for (minute, level_mm) in (5..).zip([4500, MAJOR_MM, CALM_MM]) {
            agency.relay.learn(minute..minute + 1, level_mm);
            if !is_down {
                agency.run(minute);
            }
        }
        agency.settings = config().replace("Mill Bridge", "Mill Lane").replace("= 4000", "= 5000");
        agency.restart(8);
        agency.flow(8..9, CALM_MM);
        Vec::from_iter(agency.take().into_iter().map(|it| (it.id, it.text)))
    });
    assert!(ids[0].len() == 4 && ids[0] == ids[1], "{ids:#?}");
}

#[test]
fn a_stage_that_is_lowered_as_the_notices_begin_makes_no_flood_of_the_past() {
    let mut agency = Agency::with(&config());
    for (minutes, level_mm) in [(0..5, CALM_MM), (5..10, 2500), (10..15, CALM_MM)] {
        agency.flow(minutes, level_mm);
    }
    (agency.outbox, agency.settings) = (Default::default(), config().replace("= 3000", "= 2000"));
    agency.restart(15);
    agency.flow(15..16, CALM_MM);
    assert_eq!(agency.told(), []);
}

#[test]
fn settings_that_were_loaded_under_a_fast_clock_hold_once_it_is_put_right() {
    let mut agency = Agency::with(&config());
    agency.flow(0..5, CALM_MM);
    agency.settings = config().replace("= 6000", "= 5000");
    agency.restart(100_000);
    for (minute, level_mm) in (5..).zip([CALM_MM, CALM_MM, 5500, CALM_MM, 5500]) {
        agency.flow(minute..minute + 1, level_mm);
    }
    let major = Some("Major flood".into());
    assert_eq!(agency.stages_told(), [major.clone(), None, major]);
}

#[test]
fn a_missed_flood_is_told_though_an_earlier_crest_holds_its_new_stage() {
    let mut agency = Agency::with(&config());
    for (minutes, level_mm) in [(0..5, CALM_MM), (5..6, 2950), (6..10, 2800)] {
        agency.flow(minutes, level_mm);
    }
    agency.settings = config().replace("= 3000", "= 2850");
    agency.restart(10);
    agency.flow(10..11, 2800);
    assert_eq!(agency.told(), []);
    agency.relay.learn(11..15, 3500);
    agency.restart(20);
    agency.flow(15..21, CALM_MM);
    let stages = agency.told().into_iter().map(|it| it.1);
    assert_eq!(Vec::from_iter(stages), [Some("Flood watch".into()), None]);
}
