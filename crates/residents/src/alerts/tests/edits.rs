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
