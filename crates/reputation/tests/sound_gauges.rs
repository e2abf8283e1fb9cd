//! Gauges that keep to what `docs/reputation.md` asks of them are not flagged.
#![cfg(test)]

use basin_reading::{NodeKey, Page, Score};
use basin_reputation::Logbook;

const MINUTE: i32 = 12;

/// How far off a gauge is after three spans, beside ten that show the `river`.
fn off_mm(gauge: impl Fn(i32) -> Option<i32>, river: impl Fn(i32) -> i32) -> Option<u16> {
    off_after_mm(3, gauge, river)
}

fn off_after_mm(
    spans: u64,
    gauge: impl Fn(i32) -> Option<i32>,
    river: impl Fn(i32) -> i32,
) -> Option<u16> {
    let stations: Vec<_> = (0..11).map(|seat| NodeKey([seat; 32])).collect();
    let (mut logbook, end) = (Logbook::default(), spans * Page::EPOCHS);
    for (epoch, at) in (0..end).zip(0..) {
        let reports = std::iter::once(gauge(at)).chain(std::iter::repeat(Some(river(at))));
        logbook.note(epoch, river(at), stations.iter().copied().zip(reports));
    }
    Some(logbook.review(end, &stations, None)?.scores().first()?.off_mm)
}

#[test]
fn a_jump_does_not_count_against_the_last_gauge_though_it_measures_once_a_minute() {
    let river = |at: i32| if at < 121 { 3000 } else { 5000 };
    let foot = |at: i32| Some(river(at - at % MINUTE - Logbook::CROSSING_EPOCHS as i32));
    assert_eq!(off_mm(foot, river), Some(0), "a sound gauge is flagged");
}

#[test]
fn two_glitches_in_one_outage_are_no_fault() {
    let river = |at: i32| 3000 + 5 * at;
    for glitch_mm in [2000, -2000] {
        let gauge = |at| match at {
            121 | 126 => Some(river(at) + glitch_mm),
            120..=127 => None,
            _ => Some(river(at)),
        };
        assert_eq!(off_mm(gauge, river), Some(0), "a sound gauge is flagged");
    }
}

#[test]
fn three_glitches_in_one_outage_are_no_fault() {
    let river = |at: i32| 3000 + 5 * at;
    let gauge = |at| match at {
        121 | 125 | 128 => Some(river(at) + 2000),
        120..=129 => None,
        _ => Some(river(at)),
    };
    assert_eq!(off_mm(gauge, river), Some(0), "a sound gauge is flagged");
}

#[test]
fn a_gauge_that_is_wrong_in_most_of_its_lone_reports_is_not_excused_as_glitching() {
    let gauge = |at: i32| (at % 2 == 0).then_some(if at % 6 == 0 { 3000 } else { 5000 });
    assert!(off_mm(gauge, |_| 3000) > Some(Score::MAX_OFF_MM));
}

#[test]
fn two_small_glitches_in_one_outage_are_no_fault() {
    for (slope_mm, glitch_mm) in [(0, 290), (5, 350), (5, -350), (20, 500), (40, 700)] {
        let river = |at: i32| 3000 + slope_mm * at;
        for first in 118..130 {
            let gauge = |at| match at - first {
                0 | 11 => Some(river(at) + glitch_mm),
                -1..=12 => None,
                _ => Some(river(at)),
            };
            assert_eq!(off_mm(gauge, river), Some(0), "{glitch_mm} mm at {first}");
        }
    }
}

/// It measures once in so many epochs, and its measurement at `glitch_at` is a glitch.
fn held(river: impl Fn(i32) -> i32, every: i32, glitch_at: i32, glitch_mm: i32) -> Option<u16> {
    let glitch_mm = |at: i32| if at / every == glitch_at / every { glitch_mm } else { 0 };
    off_mm(|at| Some(river(at - at % every) + glitch_mm(at)), &river)
}

#[test]
fn one_glitch_is_no_fault_however_often_it_is_reported() {
    for (slope_mm, glitch_mm) in [(0, 7000), (0, 250), (5, -350), (20, 7000)] {
        for every in [2, 3, 6, MINUTE] {
            for at in (0..216).step_by(5) {
                let off_mm = held(|at| 3000 + slope_mm * at, every, at, glitch_mm);
                assert_eq!(off_mm, Some(0), "{glitch_mm} mm at {at}, {every} times");
            }
        }
    }
}

#[test]
fn a_small_glitch_on_a_steep_rise_is_no_fault_though_it_is_reported_for_a_minute() {
    assert_eq!(held(|at| 3000 + 30 * at, MINUTE, 120, 500), Some(0), "a sound gauge is flagged");
}

#[test]
fn two_glitches_are_no_fault_though_each_is_reported_twice() {
    let gauge = |at| Some(if matches!(at / 2, 60 | 75) { 9000 } else { 3000 });
    assert_eq!(off_mm(gauge, |_| 3000), Some(0), "a sound gauge is flagged");
}

#[test]
fn a_gauge_that_is_often_wrong_for_a_measurement_is_not_excused_as_glitching() {
    for (wrong, of) in [(2, 10), (MINUTE, 2 * MINUTE), (MINUTE, 4 * MINUTE)] {
        let gauge = |at| Some(if at % of < wrong { 5000 } else { 3000 });
        assert!(off_after_mm(7, gauge, |_| 3000) > Some(Score::MAX_OFF_MM), "{wrong} of {of}");
    }
}

#[test]
fn a_stuck_gauge_cannot_hide_behind_a_right_measurement_now_and_then() {
    for (right, of) in [2, MINUTE].into_iter().flat_map(|it| (24..=72).map(move |of| (it, of))) {
        for first in (0..of).step_by(5) {
            let gauge = |at| Some(if (at + first) % of < right { 3000 } else { 5000 });
            assert!(off_mm(gauge, |_| 3000) > Some(Score::MAX_OFF_MM), "{right} of {of}, {first}");
        }
    }
}

#[test]
fn what_a_gauge_reported_before_it_was_calibrated_does_not_count_against_it() {
    assert_eq!(calibrated_for(3 * Page::EPOCHS).verdict(), "sound");
    assert!((1..3 * Page::EPOCHS).step_by(10).all(|it| calibrated_for(it).fault().is_none()));
}

fn calibrated_for(epochs: u64) -> Score {
    let stations: Vec<_> = (0..11).map(|seat| NodeKey([seat; 32])).collect();
    let (mut logbook, end) = (Logbook::default(), 6 * Page::EPOCHS);
    for epoch in 0..end {
        let is_calibrated = epoch >= end - epochs;
        logbook.use_tables(&is_calibrated.then_some((stations[0], [1; 32])).into_iter().collect());
        let levels_mm = [if is_calibrated { 3000 } else { 4500 }].into_iter().chain([3000; 10]);
        logbook.note(epoch, 3000, stations.iter().copied().zip(levels_mm.map(Some)));
    }
    logbook.review(end, &stations, None).unwrap().scores()[0]
}

#[test]
fn outages_over_a_crest_and_a_trough_count_against_nobody() {
    let stations: Vec<_> = (0..30).map(|seat| NodeKey([seat; 32])).collect();
    let mut logbook = Logbook::default();
    for (epoch, at) in (0..8 * Page::EPOCHS).zip(0_i32..) {
        let river_mm = 3500 - 16 * i32::abs((at + 110) % 120 - 60);
        let is_out = |seat: usize| [70, 130].get(seat / 8).is_some_and(|it| at.abs_diff(*it) < 24);
        let reports = (0..30).map(|seat| (!is_out(seat)).then_some(river_mm));
        logbook.note(epoch, river_mm, stations.iter().copied().zip(reports));
        if (epoch + 1) % Page::EPOCHS == 0
            && let Some(review) = logbook.review(epoch + 1, &stations, None)
        {
            assert!(review.scores().iter().all(|it| it.off_mm == 0), "at {epoch}");
        }
    }
}

/// The river rises by t² mm in t minutes. The gauge is five minutes downstream, and drifts by 10 mm a minute.
#[test]
#[should_panic(expected = "the drift is not flagged")]
fn known_issue_a_drift_that_makes_up_for_a_lag_is_flagged_within_an_hour() {
    let river = |at: i32| 3000 + at.max(0).pow(2) / MINUTE.pow(2);
    let gauge = |at| Some(river(at - 5 * MINUTE) + 10 * at / MINUTE);
    assert!(off_after_mm(10, gauge, river) > Some(Score::MAX_OFF_MM), "the drift is not flagged");
}

/// A crest of 25 m has faded by 1% at this gauge, and the liars side with the others.
#[test]
#[should_panic(expected = "a sound gauge is flagged")]
fn known_issue_a_gauge_at_which_a_crest_has_faded_is_not_flagged() {
    let off_mm = off_mm(|_| Some(24_750), |_| 25_000);
    assert!(off_mm <= Some(250), "{off_mm:?} is more than the gauges differ");
    assert!(off_mm <= Some(Score::MAX_OFF_MM), "a sound gauge is flagged");
}
