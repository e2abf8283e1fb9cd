//! What reports prove without a reading.

use basin_reading::{Quorum, Reported, Unconfirmed};

fn reported(groups: &[(usize, i32)], leavers: usize) -> Option<Reported> {
    let levels = groups.iter().flat_map(|&(count, level_mm)| vec![level_mm; count]);
    Reported::of(levels.enumerate(), Quorum::of(30), leavers)
}

fn ends(reported: Option<Reported>) -> Option<(i32, i32)> {
    reported?.bracket().map(|it| (it.low_mm(), it.high_mm()))
}

#[test]
fn the_ends_are_the_fifteenth_reports_and_each_leaver_takes_one_more() {
    assert_eq!(ends(reported(&[(14, 9000), (13, 1000)], 0)), Some((1000, 9000)));
    assert_eq!(ends(reported(&[(14, 9000), (15, 1000)], 0)), Some((1000, 1000)));
    assert_eq!(ends(reported(&[(15, 1010), (15, 1000)], 0)), Some((1000, 1010)));
    assert_eq!(ends(reported(&[(14, 9000), (15, 1000)], 1)), Some((1000, 9000)));
    assert_eq!(ends(reported(&[(15, 1000)], 1)), None);
    assert_eq!(ends(reported(&[(30, 1000)], usize::MAX)), None);
}

#[test]
fn fourteen_stations_give_only_a_summary_however_often_they_report() {
    let twice = (0..28).map(|it| (it % 14, it * 10));
    let summary = Unconfirmed { reports: 14, lowest_mm: 0, median_mm: 60, highest_mm: 130 };
    assert_eq!(Reported::of(twice, Quorum::of(30), 0), Some(Reported::Unconfirmed(summary)));
    assert_eq!(reported(&[], 0), None);
}

/// Each station reports one of three levels or none. The first ones lie, since the order does not matter.
#[test]
fn in_every_small_reach_a_level_moves_only_towards_the_honest_range() {
    for stations in 3..=8 {
        let quorum = Quorum::of(stations);
        for case in 0..4_u32.pow(stations as u32) {
            let said = (0..stations).map(|seat| (seat, ((case >> (2 * seat)) as i32 & 3) * 10));
            let said = said.filter(|(_, level_mm)| *level_mm > 0);
            let honest = said.clone().filter(|it| it.0 >= quorum.max_faulty()).map(|it| it.1);
            let bracket = Reported::of(said.clone(), quorum, 0).and_then(Reported::bracket);
            assert_eq!(bracket.is_some(), said.count() >= quorum.one_honest());
            let Some(bracket) = bracket else { continue };
            let (least, most) = (honest.clone().min().unwrap(), honest.clone().max().unwrap());
            let outside = |level_mm: i32| level_mm.clamp(least, most).abs_diff(level_mm);
            assert!(bracket.low_mm() <= most && least <= bracket.high_mm());
            for last_mm in [5, 10, 15, 20, 30, 35] {
                let moved_mm = bracket.nearest_mm(last_mm);
                assert!(outside(moved_mm) <= outside(last_mm).min(bracket.width_mm()));
                assert!(honest.clone().count() < quorum.one_honest() || outside(moved_mm) == 0);
            }
        }
    }
}
