//! Which way the river is going. The plain table and the scripts both show what this rule finds.
//!
//! The trend is the river's last move of 20 mm, however long within a quarter of an hour that has taken. So a
//! rise is not hidden by a greater fall before it. The move is that of a line fitted to the readings, and must stand
//! out from the river's ripples. Without such a move, the slope of the whole quarter of an hour decides.

use basin_api::wire::OutcomeJson;
use basin_archive::Archive;
use serde::Serialize;

use crate::Place;
use crate::evidence::Evidence;

const MOVE_MM: i64 = 20;
/// Two readings that differ by this much need no line.
const LEAP_MM: i64 = 100;
/// The heights of ripples that it looks for, and how many swings up or down make a series of them.
const RIPPLES_MM: [i64; 8] = [160, 112, 80, 56, 40, 28, 20, 14];
const RIPPLE_SWINGS: i64 = 4;
/// A slower river is steady.
const SLOWEST_MM_AN_HOUR: f64 = 30.0;
/// Brackets show a move only if so much lies between them.
const BRACKETS_APART_MM: i32 = 50;
const WINDOW_MS: u64 = 15 * 60_000;
/// Waves and the gauges' differences move the level within a shorter time than this.
const RIPPLE_MS: u64 = 60_000;
/// A move that has lasted so long is measured over this time.
const USUAL_MS: u64 = 5 * 60_000;
/// Over a shorter time, noise can hide a slow rise.
const STEADY_AFTER_MS: u64 = 10 * 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    Rising,
    Falling,
    Steady,
}

impl Way {
    pub fn word(self) -> &'static str {
        match self {
            Self::Rising => "rising",
            Self::Falling => "falling",
            Self::Steady => "steady",
        }
    }
}

/// The way up to this reading, and the signed reading on the same datum that it is measured from.
pub fn of(archive: &Archive, latest: OutcomeJson) -> Option<(Way, OutcomeJson)> {
    let (schedule, level_mm) = (archive.schedule(), latest.signed_reading()?.reading.level_mm);
    let first = schedule.epoch_at(latest.time_ms.saturating_sub(WINDOW_MS));
    let epochs =
        first.max(archive.first_on_the_datum_of(latest.epoch))..=latest.epoch.checked_sub(1)?;
    let outcomes = Vec::from_iter(epochs.clone().zip(archive.outcomes(epochs)));
    let past = outcomes.into_iter().rev().filter_map(|(epoch, outcome)| {
        let rise_mm = i64::from(level_mm) - i64::from(outcome?.level_mm()?);
        Some(Past {
            age_ms: latest.time_ms - schedule.tick_ms(epoch),
            rise_mm,
            at: (epoch, outcome),
        })
    });
    let (way, (epoch, outcome)) = last_move(&Vec::from_iter(past))?;
    Some((way, OutcomeJson::new(archive.reach(), schedule, epoch, outcome)))
}

/// The way up to this bracket, if the evidence of an earlier time lies clear of it. It reads the disk.
pub fn of_bracket(archive: &Archive, place: &Place, latest: Evidence) -> Option<Way> {
    let ([low_mm, high_mm], first) =
        (latest.range_mm()?, archive.first_on_the_datum_of(latest.epoch));
    let back = |age_ms| archive.schedule().epoch_at(latest.time_ms.saturating_sub(age_ms));
    let signed = archive.store().newest_signed().map(|it| it.0).filter(|it| *it > back(WINDOW_MS));
    let mut epochs =
        Vec::from_iter([RIPPLE_MS, USUAL_MS, WINDOW_MS].map(back).into_iter().chain(signed));
    epochs.sort_unstable();
    epochs.into_iter().rev().filter(|it| (first..latest.epoch).contains(it)).find_map(|epoch| {
        let [was_low_mm, was_high_mm] =
            Evidence::at(epoch, archive, place)?.if_borne_out().range_mm()?;
        let rising =
            (low_mm.saturating_sub(was_high_mm) >= BRACKETS_APART_MM).then_some(Way::Rising);
        rising.or((was_low_mm.saturating_sub(high_mm) >= BRACKETS_APART_MM).then_some(Way::Falling))
    })
}

#[derive(Clone, Copy)]
struct Past<T> {
    age_ms: u64,
    /// From this reading to the latest.
    rise_mm: i64,
    at: T,
}

/// The line of least squares through the latest reading and earlier ones, as sums over their ages and rises.
#[derive(Clone, Copy, Default)]
struct Line {
    span_ms: f64,
    /// It leaves out the latest reading, which adds nothing to the sums.
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    xy: f64,
    yy: f64,
}

impl Line {
    fn with<T>(self, reading: &Past<T>) -> Self {
        let (Self { count, x, y, xx, xy, yy, .. }, age, rise) =
            (self, reading.age_ms as f64, reading.rise_mm as f64);
        let (xx, xy, yy) = (xx + age * age, xy + age * rise, yy + rise * rise);
        Self { span_ms: age, count: count + 1.0, x: x + age, y: y + rise, xx, xy, yy }
    }

    /// How far the line rises, and how far a typical reading lies off it.
    fn rise_and_scatter_mm(self) -> (f64, f64) {
        let n = self.count + 1.0;
        let xy = self.xy - self.x * self.y / n;
        let slope = xy / (self.xx - self.x * self.x / n);
        (slope * self.span_ms, ((self.yy - self.y * self.y / n - slope * xy).max(0.0) / n).sqrt())
    }

    fn slowest_mm(self) -> f64 {
        SLOWEST_MM_AN_HOUR * self.span_ms / 3_600_000.0
    }
}

/// How often the river has gone up or down by this much, in turn.
fn swings<T>(past: &[Past<T>], height_mm: i64) -> i64 {
    let (mut count, mut sign, mut low_mm, mut high_mm) = (0, 0, 0, 0);
    for &Past { rise_mm, .. } in past {
        (low_mm, high_mm) = (rise_mm.min(low_mm), rise_mm.max(high_mm));
        let is_turn = |way, from_mm: i64| sign != way && (rise_mm - from_mm).abs() >= height_mm;
        if let Some((way, _)) =
            [(1, low_mm), (-1, high_mm)].into_iter().find(|it| is_turn(it.0, it.1))
        {
            (count, sign, low_mm, high_mm) = (count + 1, way, rise_mm, rise_mm);
        }
    }
    count
}

/// Takes the earlier readings, newest first.
fn last_move<T: Copy>(past: &[Past<T>]) -> Option<(Way, T)> {
    let mut ripples = RIPPLES_MM.into_iter().map(|it| (it, swings(past, it)));
    let (ripple_mm, swings) = ripples.find(|it| it.1 >= RIPPLE_SWINGS).unwrap_or((0, 1));
    let (mut line, mut usual) = (Line::default(), Line::default());
    let shortest = past.partition_point(|it| it.age_ms <= RIPPLE_MS).saturating_sub(1);
    for (at, reading) in past.iter().enumerate() {
        line = line.with(reading);
        if reading.age_ms <= USUAL_MS {
            usual = line;
        }
        let (rise_mm, scatter_mm) = line.rise_and_scatter_mm();
        if at >= shortest && reading.rise_mm.abs() >= LEAP_MM.max(2 * ripple_mm) {
            return Some(whole_move(past, at));
        }
        let least_mm = (MOVE_MM.max(2 * ripple_mm) as f64).max(3.0 * scatter_mm);
        if reading.age_ms >= RIPPLE_MS && rise_mm.abs() >= least_mm {
            return Some(whole_move(past, best_witness(&past[..=at], rise_mm)?));
        }
    }
    let (span_ms, (rise_mm, scatter_mm)) = (past.last()?.age_ms, line.rise_and_scatter_mm());
    // The more ripples there are, the less they can tilt the line.
    let tilt_mm = (3 * ripple_mm / swings) as f64;
    if rise_mm.abs() >= line.slowest_mm() + tilt_mm {
        let is_clear = span_ms >= USUAL_MS && rise_mm.abs() >= scatter_mm.max(MOVE_MM as f64 / 3.0);
        return Some(whole_move(past, best_witness(past, rise_mm).filter(|_| is_clear)?));
    }
    let is_still =
        |it: Line, slack_mm| it.rise_and_scatter_mm().0.abs() < it.slowest_mm() + slack_mm;
    let is_steady = is_still(line, f64::min(0.0, line.slowest_mm() / 2.0 - tilt_mm))
        && (usual.count == 0.0 || is_still(usual, 1.0 + 2.0 * scatter_mm));
    let start = past.iter().find(|it| it.age_ms >= USUAL_MS)?;
    (is_steady && span_ms >= STEADY_AFTER_MS).then_some((Way::Steady, start.at))
}

/// A browser shows the difference of two readings that it has checked. This is the older one that comes nearest the line.
fn best_witness<T>(past: &[Past<T>], rise_mm: f64) -> Option<usize> {
    let older =
        (past.len() / 2..past.len()).rev().filter(|it| past[*it].rise_mm as f64 * rise_mm > 0.0);
    older.min_by_key(|it| past[*it].rise_mm.abs_diff(rise_mm.round() as i64))
}

/// Follows the move that this reading shows back to its start.
fn whole_move<T: Copy>(past: &[Past<T>], moved: usize) -> (Way, T) {
    let (mut start, sign) = (past[moved], past[moved].rise_mm.signum());
    for earlier in past[moved..].iter().take_while(|it| it.age_ms <= USUAL_MS) {
        match sign * (earlier.rise_mm - start.rise_mm) {
            0.. => start = *earlier,
            back_mm if back_mm <= -MOVE_MM => break,
            _ => {}
        }
    }
    (if sign > 0 { Way::Rising } else { Way::Falling }, start.at)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The way at this second of a river that began at second 0, and the seconds that it is measured over.
    fn way_at(second: i64, level_mm: impl Fn(i64) -> i64) -> Option<(Way, i64)> {
        let past = (5..=second.min(900)).step_by(5).map(|age| Past {
            age_ms: age as u64 * 1000,
            rise_mm: level_mm(second) - level_mm(second - age),
            at: age,
        });
        last_move(&Vec::from_iter(past))
    }

    #[test]
    fn a_rise_after_a_greater_fall_is_a_rise() {
        let river =
            |second| if second < 1000 { 3700 } else { 3300 + (second - 1000) * 1100 / 3600 };
        assert_eq!(way_at(1010, river), Some((Way::Falling, 300)));
        for second in (1070..2000).step_by(5) {
            assert_eq!(way_at(second, river), Some((Way::Rising, (second - 1000).min(300))));
        }
    }

    #[test]
    fn a_slow_rise_is_never_steady() {
        for second in (0..2000).step_by(5) {
            let way = way_at(second, |it| it * 200 / 3600).map(|it| it.0);
            assert!(way == Some(Way::Rising) || (second < 365 && way.is_none()), "{second}");
        }
    }

    /// With up to 7 mm of noise, which is 4 mm at a typical reading.
    fn rippling(mm_an_hour: f64, height_mm: f64, period_s: f64) -> impl Fn(i64) -> i64 {
        move |second| {
            let ripple_mm = height_mm * (std::f64::consts::TAU * second as f64 / period_s).sin();
            let noise_mm =
                i64::from(crc32fast::hash(format!("{}", second * second).as_bytes()) % 15) - 7;
            (mm_an_hour * second as f64 / 3600.0 + ripple_mm).round() as i64 + noise_mm
        }
    }

    #[test]
    fn a_rippling_river_is_never_given_the_wrong_way_nor_called_steady_while_it_moves() {
        let ripples = [
            (0.0, 1.0),
            (15.0, 37.0),
            (15.0, 61.0),
            (8.0, 23.0),
            (30.0, 90.0),
            (20.0, 140.0),
            (60.0, 47.0),
        ];
        for (height_mm, period_s) in ripples {
            for (mm_an_hour, truth) in [
                (200.0, Way::Rising),
                (60.0, Way::Rising),
                (-200.0, Way::Falling),
                (0.0, Way::Steady),
            ] {
                let first = if height_mm <= 15.0 && period_s < 60.0 { 0 } else { 900 };
                for second in (first..3600).step_by(5) {
                    let way =
                        way_at(second, rippling(mm_an_hour, height_mm, period_s)).map(|it| it.0);
                    let is_due = second >= 900 && height_mm <= 20.0 && f64::abs(mm_an_hour) > 100.0;
                    assert!(
                        way == Some(truth) || (way.is_none() && !is_due),
                        "{way:?} at {second} s of {mm_an_hour} mm an hour, with {height_mm} mm every {period_s} s"
                    );
                }
            }
        }
    }

    #[test]
    fn the_recorded_floods_are_never_given_the_wrong_way() {
        for csv in [
            include_str!("../../../basin/tests/floods/llano-2018.csv"),
            include_str!("../../../basin/tests/floods/onion-creek-2013.csv"),
            include_str!("../../../basin/tests/floods/guadalupe-comfort-2025.csv"),
        ] {
            let rows = csv.lines().skip(1).filter_map(|it| it.split_once(','));
            let rows: Vec<(i64, i64)> =
                rows.map(|(at, mm)| (at.parse().unwrap(), mm.parse().unwrap())).collect();
            let river = |second| {
                let next = rows.partition_point(|it| it.0 <= second);
                let [(from, was_mm), (to, mm)] = [rows[next - 1], rows[next]];
                was_mm + (mm - was_mm) * (second - from) / (to - from)
            };
            let ripples = rippling(0.0, 15.0, 37.0);
            for second in (900..rows[rows.len() - 1].0).step_by(185) {
                let moves_mm =
                    [0, 300, 600].map(|age| river(second - age) - river(second - age - 300));
                for (sign, truth) in [(1, Way::Rising), (-1, Way::Falling)] {
                    let way =
                        |level_mm: &dyn Fn(i64) -> i64| way_at(second, level_mm).map(|it| it.0);
                    if moves_mm.iter().all(|it| sign * it >= 20)
                        && sign * (river(second) - river(second - 60)) > 0
                    {
                        assert_eq!(way(&river), Some(truth), "{second}");
                        assert_eq!(
                            way(&|it| river(it) + ripples(it)),
                            Some(truth),
                            "{second}, rippling"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn ripples_neither_turn_a_flood_nor_stir_a_still_river() {
        for second in (900..1000).step_by(5) {
            assert_eq!(way_at(second, |it| it / 3 + it % 35).unwrap().0, Way::Rising);
            assert_eq!(way_at(second, |it| it % 20).unwrap().0, Way::Steady);
        }
        assert_eq!(way_at(30, |_| 0), None);
    }
}
