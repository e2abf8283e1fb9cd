//! Which way the river is going. The plain table and the scripts both show what this rule finds.
//!
//! The trend is the river's last move of 20 mm, however long within a quarter of an hour that has taken. So a
//! slow rise is no steady river, and a rise is not hidden by a greater fall before it.

use basin_api::wire::OutcomeJson;
use basin_archive::Archive;

const MOVE_MM: i64 = 20;
const WINDOW_MS: u64 = 15 * 60_000;
/// Waves and the gauges' differences move the level within a shorter time than this.
const RIPPLE_MS: u64 = 60_000;
/// A move that has lasted so long is measured over this time.
const USUAL_MS: u64 = 5 * 60_000;
/// A river that rises 12 cm an hour needs so long to move.
const STEADY_AFTER_MS: u64 = 10 * 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

#[derive(Clone, Copy)]
struct Past<T> {
    age_ms: u64,
    /// From this reading to the latest.
    rise_mm: i64,
    at: T,
}

/// Takes the earlier readings, newest first.
fn last_move<T: Copy>(past: &[Past<T>]) -> Option<(Way, T)> {
    let past = &past[past.partition_point(|it| it.age_ms <= RIPPLE_MS).saturating_sub(1)..];
    let Some(moved) = past.iter().position(|it| it.rise_mm.abs() >= MOVE_MM) else {
        let usual = past.iter().find(|it| it.age_ms >= USUAL_MS)?;
        return (past.last()?.age_ms >= STEADY_AFTER_MS).then_some((Way::Steady, usual.at));
    };
    let (mut start, sign) = (past[moved], past[moved].rise_mm.signum());
    for earlier in past[moved..].iter().take_while(|it| it.age_ms <= USUAL_MS) {
        match sign * (earlier.rise_mm - start.rise_mm) {
            0.. => start = *earlier,
            back_mm if back_mm <= -MOVE_MM => break,
            _ => {}
        }
    }
    Some((if sign > 0 { Way::Rising } else { Way::Falling }, start.at))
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

    #[test]
    fn ripples_neither_turn_a_flood_nor_stir_a_still_river() {
        for second in (900..1000).step_by(5) {
            assert_eq!(way_at(second, |it| it / 3 + it % 35).unwrap().0, Way::Rising);
            assert_eq!(way_at(second, |it| it % 20).unwrap().0, Way::Steady);
        }
        assert_eq!(way_at(30, |_| 0), None);
    }
}
