//! Gauges that keep to what `docs/reputation.md` asks of them are not flagged.

use basin_reading::{NodeKey, Page, Score};
use basin_reputation::Logbook;

const MINUTE: i32 = 12;

/// How far off a gauge is after three spans, beside ten that show the `river`.
fn off_mm(gauge: impl Fn(i32) -> Option<i32>, river: impl Fn(i32) -> i32) -> Option<u16> {
    let stations: Vec<_> = (0..11).map(|seat| NodeKey([seat; 32])).collect();
    let (mut logbook, end) = (Logbook::default(), 3 * Page::EPOCHS);
    for (epoch, at) in (0..end).zip(0..) {
        let reports = std::iter::once(gauge(at)).chain(std::iter::repeat(Some(river(at))));
        logbook.note(epoch, river(at), stations.iter().copied().zip(reports));
    }
    Some(logbook.scores(end, &stations, None)?.first()?.off_mm)
}

// Known issue 175: a crossing and the age of a measurement make a longer lag than is searched for.
#[test]
#[should_panic(expected = "a sound gauge is flagged")]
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

// Known issue 175: no two of them stand out from the reports on both sides.
#[test]
#[should_panic(expected = "a sound gauge is flagged")]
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
