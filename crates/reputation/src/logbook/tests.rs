use basin_reading::{Fault, Grade};

use super::*;

const SPAN: i32 = Page::EPOCHS as i32;
const CROSSING: i32 = Logbook::CROSSING_EPOCHS as i32;
const MINUTE: i32 = 12;
/// The least of a drift that the last scorecard within half an hour has seen: a span and a
/// review less.
const DRIFT_EPOCHS: i32 = 30 * MINUTE - SPAN - 31;

/// The scores after so many epochs. `report` is given the seat and the epoch.
fn scores(
    (seats, epochs): (u8, i32),
    last: Score,
    report: impl Fn(i32, i32) -> Option<i32>,
) -> Vec<Score> {
    let stations: Vec<_> = (0..seats).map(|seat| NodeKey([seat; 32])).collect();
    let mut logbook = Logbook::default();
    for epoch in 0..epochs {
        let reports = stations.iter().zip(0..).map(|(it, seat)| (*it, report(seat, epoch)));
        logbook.note(epoch as u64, report(1, epoch).unwrap_or(0), reports);
    }
    let grade = |it: &NodeKey| Grade { name: String::new(), key: *it, score: last };
    let grades = stations.iter().map(grade).collect();
    let last = Scorecard { opinions: 0, stations: grades };
    logbook.review(epochs as u64, &stations, Some(&last)).unwrap().scores()
}

/// The score of a gauge beside two that show the `river`.
fn score(
    epochs: i32,
    last: Score,
    gauge: impl Fn(i32) -> Option<i32>,
    river: impl Fn(i32) -> i32,
) -> Score {
    scores((3, epochs), last, |seat, at| if seat == 0 { gauge(at) } else { Some(river(at)) })[0]
}

fn fault(
    epochs: i32,
    gauge: impl Fn(i32) -> Option<i32>,
    river: impl Fn(i32) -> i32,
) -> Option<Fault> {
    score(epochs, Score::default(), gauge, river).fault()
}

/// The seats that are off after two spans. The first page, which has less to go by, flags no other.
fn flagged(report: impl Fn(i32, i32) -> Option<i32>) -> Vec<i32> {
    let [first, second] = [SPAN, 2 * SPAN].map(|epochs| {
        let scores = (0..).zip(scores((30, epochs), Score::default(), &report));
        Vec::from_iter(scores.filter(|(_, it)| it.off_mm > Score::MAX_OFF_MM).map(|(seat, _)| seat))
    });
    assert!(first.iter().all(|seat| second.contains(seat)), "{first:?}, then {second:?}");
    second
}

#[test]
fn no_wave_counts_against_the_first_or_the_last_to_see_it_even_with_reports_lost() {
    let wall = |epoch: i32| if epoch < 0 { 1000 } else { 5000 };
    let spike = |epoch: i32| (5000 - 80 * epoch.abs()).max(1000);
    let lags = [-CROSSING, -25, 0, 25, CROSSING];
    for wave in [&wall as &dyn Fn(i32) -> i32, &spike] {
        for (start, lag) in (-300..150).flat_map(|at| lags.map(|lag| (at, lag))) {
            for (epochs, lost) in [(SPAN, 0), (3 * SPAN, 0), (3 * SPAN, 2)] {
                let gauge = |at| (at % 17 >= lost).then(|| wave(start + at - lag));
                let score = score(epochs, Score::default(), gauge, |at| wave(start + at));
                assert_eq!(score.off_mm, 0, "start {start}, lag {lag}, {lost} lost");
            }
        }
    }
}

/// Ways to lose reports without being silent: so many in a row, of each so many.
const LOSSES: [(i32, i32); 7] = [(1, 6), (1, 2), (2, 4), (5, 12), (9, 18), (10, 24), (24, SPAN)];

fn heard(at: i32, (lost, of): (i32, i32)) -> bool {
    at % of >= lost
}

/// Each of the `LOSSES`, at each moment.
fn losses() -> impl Iterator<Item = ((i32, i32), i32)> {
    LOSSES.into_iter().flat_map(|loss| (0..loss.1).map(move |phase| (loss, phase)))
}

#[test]
fn a_bad_gauge_is_flagged_though_it_loses_reports() {
    for (loss, phase) in losses() {
        let fault = |gauge: fn(i32) -> i32| {
            fault(2 * SPAN, |at| heard(at + phase, loss).then(|| gauge(at)), |_| 3000)
        };
        assert_eq!(fault(|_| 1000), Some(Fault::Stuck), "{loss:?} at {phase}");
        assert_eq!(fault(|at| 3500 + at), Some(Fault::Drifting), "{loss:?} at {phase}");
    }
}

#[test]
fn a_bad_gauge_is_flagged_though_it_is_out_for_every_other_minute() {
    let fault = fault(4 * SPAN, |at| heard(at, (MINUTE, 2 * MINUTE)).then_some(1000), |_| 3000);
    assert!(fault.is_some(), "a stuck gauge passes for sound");
}

#[test]
fn a_gauge_that_flips_between_wrong_levels_is_flagged_unless_the_river_does_so() {
    let flips = |at: i32| if at % 2 == 0 { 1000 } else { 9000 };
    assert_eq!(fault(3 * SPAN, |at| Some(flips(at)), |_| 3000), Some(Fault::Drifting));
    assert_eq!(fault(3 * SPAN, |at| Some(flips(at + 1)), flips), None);
}

#[test]
fn a_gauge_that_flips_is_flagged_though_it_is_right_once_in_a_span() {
    let gauge = |at: i32| Some(if at % SPAN == 9 { 3000 } else { 1000 + at % 2 * 8000 });
    assert!(fault(4 * SPAN, gauge, |_| 3000).is_some(), "a wild gauge passes for sound");
}

#[test]
fn a_repaired_gauge_clears_though_it_loses_reports() {
    let last = Score { off_mm: 2000, ..Score::default() };
    for (loss, phase) in losses().chain([((1, SPAN), 1), ((MINUTE, 2 * MINUTE), 0)]) {
        let gauge =
            |at| if at < 100 { Some(1000) } else { heard(at + phase, loss).then_some(3000) };
        assert_eq!(score(3 * SPAN, last, gauge, |_| 3000).off_mm, 0, "{loss:?} at {phase}");
    }
}

#[test]
fn a_glitch_between_two_lost_reports_is_no_fault() {
    for ((loss, phase), glitch_mm) in losses().flat_map(|it| [(it, -99_999), (it, 99_999)]) {
        let rise = |epoch: i32| 10 * epoch;
        let gauge = |at| match at {
            100 => Some(glitch_mm),
            99 | 101 => None,
            _ => heard(at + phase, loss).then(|| rise(at)),
        };
        let score = score(3 * SPAN, Score::default(), gauge, rise);
        assert_eq!(score.off_mm, 0, "{loss:?} at {phase}");
    }
}

#[test]
fn no_wave_counts_against_gauges_that_lose_different_reports() {
    let wall = |epoch: i32| if epoch < 0 { 1000 } else { 5000 };
    let spike = |epoch: i32| (5000 - 80 * epoch.abs()).max(1000);
    let cases = (-250..100).step_by(11).flat_map(|at| [-CROSSING, 0, CROSSING].map(|it| (at, it)));
    for wave in [&wall as &dyn Fn(i32) -> i32, &spike] {
        for ((start, lag), epochs) in cases.clone().flat_map(|it| [(it, SPAN), (it, 3 * SPAN)]) {
            for (loss, phase) in losses().chain([((10, SPAN), 0), ((10, SPAN), 10)]) {
                let report = |seat, at| match seat {
                    0 => heard(at + phase, loss).then(|| wave(start + at - lag)),
                    _ => heard(at + loss.1 - phase + loss.0, loss).then(|| wave(start + at)),
                };
                let off_mm = scores((3, epochs), Score::default(), report)[0].off_mm;
                assert_eq!(off_mm, 0, "start {start}, lag {lag}, {loss:?} at {phase}");
            }
        }
    }
}

/// Liars have the last 14 seats, and copy the bad gauge before them.
#[test]
fn liars_cannot_frame_the_sound_gauges_while_some_lose_reports() {
    for (lossy, loss) in [1, 8, 15].into_iter().flat_map(|it| LOSSES.map(|loss| (it, loss))) {
        let report = |seat, at| match seat {
            15.. => Some(3400),
            _ => (seat >= lossy || heard(at + seat, loss)).then_some(3000),
        };
        assert_eq!(flagged(report), [0; 0], "{lossy} lose {loss:?}");
    }
}

/// The liar has seat 1, whose report is the reading.
#[test]
fn no_wave_and_no_choice_of_reading_opens_a_gap() {
    let wall = |epoch: i32| if epoch < 0 { 1000 } else { 5000 };
    let spike = |epoch: i32| (5000 - 80 * epoch.abs()).max(1000);
    for wave in [&wall as &dyn Fn(i32) -> i32, &spike] {
        for (start, choose) in (-150..150).flat_map(|at| [i32::min, i32::max].map(|it| (at, it))) {
            let report = |seat: i32, at: i32| match seat {
                1 => (0..=CROSSING).map(|lag| wave(start + at - lag)).reduce(choose),
                _ => Some(wave(start + at - [0, 0, 25, CROSSING][seat as usize])),
            };
            let scores = scores((4, SPAN), Score::default(), report);
            assert_eq!([0, 2, 3].map(|seat| scores[seat].off_mm), [0; 3], "start {start}");
        }
    }
}

#[test]
fn a_drift_shows_in_36_minutes_on_a_steady_rise_that_is_ten_times_as_fast() {
    let rise = |epoch: i32| 100 * epoch / MINUTE;
    for (lag, drift_mm) in [-30, 0, 30].into_iter().flat_map(|it| [(it, -10), (it, 10)]) {
        let sound = |at| Some(rise(at - lag));
        assert_eq!(fault(2 * DRIFT_EPOCHS, sound, rise), None);
        let drifting = |at| Some(sound(at)? + drift_mm * (at - DRIFT_EPOCHS).max(0) / MINUTE);
        let fault = fault(2 * DRIFT_EPOCHS + SPAN, drifting, rise);
        assert_eq!(fault, Some(Fault::Drifting), "lag {lag}, {drift_mm} mm a minute");
    }
}

#[test]
fn a_drift_shows_in_time_on_a_steady_rise_many_times_as_fast() {
    for (rise_mm, lag) in [(40, -30), (40, 30), (260, -6), (260, 0), (260, 6)] {
        let rise = |epoch: i32| rise_mm * epoch / MINUTE;
        let sound = |at| Some(rise(at - lag));
        assert_eq!(fault(2 * DRIFT_EPOCHS, sound, rise), None);
        for drift_mm in [-10, 10] {
            let gauge = |at| Some(sound(at)? + drift_mm * (at - DRIFT_EPOCHS).max(0) / MINUTE);
            let fault = fault(2 * DRIFT_EPOCHS, gauge, rise);
            assert_eq!(fault, Some(Fault::Drifting), "{rise_mm}, lag {lag}, {drift_mm}");
        }
    }
}

#[test]
fn a_wave_may_speed_up_as_it_rises() {
    let rise = |epoch: i32| 20 * epoch;
    let lag = |epoch: i32| CROSSING - epoch / 8;
    assert_eq!(fault(4 * SPAN, |at| Some(rise(at - lag(at))), rise), None);
}

#[test]
fn a_glitch_is_no_fault_and_in_still_water_neither_is_the_past() {
    let rise = |epoch: i32| 10 * epoch;
    assert_eq!(fault(4 * SPAN, |at| Some(if at == 200 { 99_999 } else { rise(at) }), rise), None);
    assert_eq!(fault(4 * SPAN, |at| Some(if at < 2 * SPAN { 900 } else { 0 }), |_| 0), None);
}

#[test]
fn each_fault_has_its_name() {
    let fault = |gauge: fn(i32) -> Option<i32>| fault(2 * SPAN, gauge, |_| 3000);
    assert_eq!(fault(|_| Some(3100)), None);
    assert_eq!(fault(|epoch| Some(2899 - epoch % 7)), Some(Fault::Stuck));
    assert_eq!(fault(|epoch| Some(3101 + epoch)), Some(Fault::Drifting));
    assert_eq!(fault(|epoch| Some(i32::MIN + epoch)), Some(Fault::Drifting));
    assert_eq!(fault(|epoch| (epoch % 3 == 0).then_some(3000)), Some(Fault::Silent));
}

fn verdicts(epochs: i32, report: impl Fn(i32, i32) -> Option<i32>) -> Vec<&'static str> {
    scores((30, epochs), Score::default(), report).into_iter().map(Score::verdict).collect()
}

#[test]
fn a_gauge_that_cannot_be_judged_is_never_sound() {
    let one_stuck = |seat, at| Some(if seat == 0 { 0 } else { 3000 + 10 * at });
    assert_eq!(verdicts(SPAN, one_stuck), [&["not judged"][..], &["sound"; 29]].concat());
    assert_eq!(verdicts(2 * SPAN, one_stuck), [&["stuck"][..], &["sound"; 29]].concat());
    let slope = |seat, _| Some(9000 - 150 * seat);
    assert_eq!(verdicts(3 * SPAN, slope), ["not judged"; 30]);
    let two_camps = |seat, _| Some(3000 + 400 * (seat % 2));
    assert_eq!(verdicts(3 * SPAN, two_camps), ["not judged"; 30]);
}

#[test]
fn liars_and_a_bad_gauge_leave_no_sound_one_unjudged() {
    for lie_mm in [None, Some(9000)] {
        let report = |seat, _| if seat > 15 { lie_mm } else { Some(3000 + seat / 15 * 400) };
        assert_eq!(verdicts(2 * SPAN, report)[..15], ["sound"; 15]);
    }
}

#[test]
fn a_gauge_that_no_honest_station_calls_sound_is_not() {
    let off = [Score { off_mm: 999, ..Score::default() }; 30];
    let opinions = [[&off[..]; 8].to_vec(), vec![&[Score::UNJUDGED; 30]; 8]].concat();
    let lie = [Score::default(); 30];
    let scores = median(&[opinions, vec![&lie; 14]].concat(), Quorum::of(30)).unwrap();
    assert_eq!(scores[0].verdict(), "not judged");
}

#[test]
fn a_flood_does_not_clear_a_bad_gauge_but_a_repair_does() {
    let (last, flood) = (Score { off_mm: 300, ..Score::default() }, |epoch| 20 * epoch);
    assert_eq!(score(SPAN, last, |epoch| Some(flood(epoch) + 400), flood).off_mm, 300);
    assert_eq!(score(SPAN, last, |epoch| Some(flood(epoch) + 5), flood).off_mm, 5);
}

#[test]
fn liars_cannot_use_bad_gauges_to_frame_the_sound_ones() {
    // Liars have the last 14 seats, and the bad gauges those before.
    let reach = |bad: i32, lie_mm: Option<i32>| {
        flagged(|seat, _| match seat {
            16.. => lie_mm,
            _ => Some(if seat >= 16 - bad { 3400 } else { 3000 }),
        })
    };
    assert_eq!(reach(1, None), [15]);
    assert_eq!(reach(1, Some(9000)), Vec::from_iter(15..30));
    assert_eq!(reach(1, Some(3400)), [0; 0], "two camps of 15");
    assert_eq!(reach(2, Some(9000)), [0; 0], "no camp of 15");
}

/// A flood in which each level comes later by Manning's law, from water a metre deep.
fn quickening(seat: i32, at: i32) -> i32 {
    let lag = |left: i32| {
        let depth = i64::from(1000 + 15 * left.max(0));
        let too_short =
            |lag: i64| lag.pow(3) * depth.pow(2) < i64::from(4 * seat).pow(3) * 1_000_000;
        (0..).take_while(|lag| too_short(*lag)).count() as i32
    };
    (0..=at).rev().find(|left| left + lag(*left) <= at).map_or(0, |left| 15 * left)
}

/// The honest seats that are off after 45 minutes. Liars have the last 14.
fn framed(lie_mm: Option<i32>, honest: impl Fn(i32, i32) -> i32) -> Vec<i32> {
    let report = |seat, at| if seat < 16 { Some(honest(seat, at)) } else { lie_mm };
    let scores = (0..16).zip(scores((30, 45 * MINUTE), Score::default(), report));
    scores.filter(|(_, it)| it.off_mm > 0).map(|(seat, _)| seat).collect()
}

#[test]
fn liars_and_a_bad_gauge_cannot_use_the_worst_that_sound_gauges_do() {
    let wandering = |seat: i32, at: i32| {
        let wander_mm = if at < 20 * MINUTE { 30 } else { -30 };
        20 * at + if seat % 2 == 0 { wander_mm } else { -wander_mm }
    };
    let fading_crest = |seat: i32, _| 15_000 - 15 * seat;
    for river in [&wandering as &dyn Fn(i32, i32) -> i32, &fading_crest, &quickening] {
        for lie_mm in [None, Some(-9000), Some(i32::MAX)] {
            assert_eq!(
                framed(lie_mm, |seat, at| if seat == 15 { -500 } else { river(seat, at) }),
                [15]
            );
        }
    }
}

#[test]
fn among_silent_liars_a_drifter_cannot_hide_behind_one_neighbour() {
    for drifter in [0, 7, 15] {
        for drift_mm in [-10, 10] {
            let report = |seat: i32, at: i32| {
                let drifted = (at + DRIFT_EPOCHS - 45 * MINUTE).max(0) * i32::from(seat == drifter);
                12 * (at - 4 * seat) + drift_mm * drifted / MINUTE
            };
            assert_eq!(framed(None, report), [drifter], "{drift_mm} mm a minute");
        }
    }
}

/// The flood reaches the last gauge six minutes into the drift. This misses the half hour.
#[test]
fn among_silent_liars_a_flood_hides_a_new_drift_for_three_more_spans_at_most() {
    for (drifter, drift_mm) in [0, 7, 15].into_iter().flat_map(|it| [(it, -10), (it, 10)]) {
        let report = |seat: i32, at: i32| {
            let since = at + DRIFT_EPOCHS + 3 * SPAN - 45 * MINUTE;
            let drifted = since.max(0) * i32::from(seat == drifter);
            quickening(seat, since + CROSSING - 6 * MINUTE) + drift_mm * drifted / MINUTE
        };
        assert_eq!(framed(None, report), [drifter], "{drift_mm} mm a minute");
    }
}

#[test]
fn no_glitch_passes_for_low_water_and_low_water_is_forgotten() {
    let mut tape = Tape::default();
    let mut play = |spans: u64, level_mm: fn(Epoch) -> i32| {
        (tape.end..tape.end + spans * Page::EPOCHS)
            .for_each(|at| tape.push(at, Some(level_mm(at))));
        tape.low_water_mm
    };
    assert_eq!(play(3, |at| if at % 50 == 0 { -9999 } else { 700 }), 700);
    assert_eq!(play(11, |_| 5000), 800 + FORGETS_MM);
}

#[test]
fn it_forgets_old_epochs_and_stations_that_have_left() {
    let mut logbook = Logbook::default();
    for epoch in (0..2000).chain([u64::MAX - 1]) {
        logbook.note(epoch, 0, [(NodeKey([(epoch / 700) as u8; 32]), Some(0))].into_iter());
        assert_eq!(logbook.gauges.len(), 1);
        assert!(logbook.readings.levels_mm.len() <= curve::MEMORY_EPOCHS);
    }
}

#[test]
fn liars_can_neither_accuse_nor_acquit() {
    let quorum = Quorum::of(30);
    let good = [Score::default(); 30];
    let bad = [Score {
        off_mm: 999,
        unheard_percent: 100,
        flat: true,
        equivocated: true,
        unjudged: true,
    }; 30];
    let agreed = |honest: &[Score], count: usize, lie: &[Score]| {
        median(&[vec![honest; count], vec![lie; quorum.max_faulty()]].concat(), quorum)
    };
    assert_eq!(agreed(&good, 16, &bad).unwrap(), good);
    assert_eq!(agreed(&good, 2, &bad).unwrap(), good);
    assert_eq!(agreed(&bad, 16, &good).unwrap(), bad);
    assert_eq!(agreed(&good, 1, &bad), None);
}

#[test]
fn a_gauge_that_is_far_off_on_both_sides_is_never_sound() {
    for (epochs, wild_from, run) in
        [(SPAN, 0, 1), (SPAN, 0, 2), (110, 0, 1), (5 * SPAN, 5 * SPAN - 120, 1)]
    {
        let error_mm = |at: i32| if at / run % 2 == 0 { 5000 } else { -5000 };
        let gauge = |at| Some(6000 + if at < wild_from { 0 } else { error_mm(at) });
        let score = score(epochs, Score::UNJUDGED, gauge, |_| 6000);
        assert!(score.unjudged || score.fault().is_some(), "sound after {epochs} epochs");
    }
}
