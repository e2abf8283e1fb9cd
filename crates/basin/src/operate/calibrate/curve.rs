//! Fits one station's table to the reference.
//!
//! No other station's record enters, so a liar can spoil only its own table. Each point is a pair
//! of medians, which glitches do not move. A table describes steady flow: the station's lag is
//! taken out first, and a sample counts for less the faster the river moves.

use anyhow::{Context, Result, ensure};
use basin_protocol::roster::Table;

use super::series::Series;

const MIN_SAMPLES: usize = 10;
/// The range of levels is cut into so many bands at most, and each gives a point.
const BANDS: f64 = 200.0;
const MIN_BAND_MM: f64 = 100.0;
const MIN_BAND_SAMPLES: usize = 5;
/// The flow is steady while the reference moves no more than this in five minutes.
const STEADY_MM: f64 = 25.0;
/// Without a turn no lag can be found, and a table is off by what the river moves in that lag. So it may
/// move by only this much in the five minutes that a wave takes to cross a reach, which leaves room for noise.
const MAX_UNTURNED_MM: f64 = 35.0;
const MAX_LAG_S: i64 = 900;
const LAG_SEARCH_SAMPLES: usize = 4000;
/// A slope is measured over this much at least, before it is carried beyond the record.
const SLOPE_BASE_MM: i32 = 1000;
/// The scorecard calls two gauges close within 100 mm, so each may have half of that.
const MAX_STEADY_RESIDUAL_MM: f64 = 50.0;
const MAX_BAND_RESIDUAL_MM: f64 = 100.0;

#[derive(Clone, Copy)]
struct Pair {
    stage_mm: i32,
    level_mm: f64,
    movement_mm: f64,
}

impl Pair {
    fn residual_mm(&self, table: &Table) -> f64 {
        f64::from(table.level_mm(self.stage_mm)) - self.level_mm
    }
}

pub struct Fit {
    pub table: Table,
    /// At low water. It is positive downstream of the reference.
    pub lag_s: i64,
    /// The lowest and highest level that was compared.
    pub range_mm: [f64; 2],
    /// Nine in ten residuals at steady flow are within this. `None` if the flow was never steady.
    pub steady_mm: Option<f64>,
    pub bands: Vec<Band>,
    /// The river moved too fast, and one way only, in the time that was compared. A lag and a bend of the table
    /// then look alike.
    pub may_hide_a_lag: bool,
}

/// The residuals in one band of levels.
pub struct Band {
    pub level_mm: f64,
    pub samples: usize,
    /// The median, with its sign.
    pub bias_mm: f64,
    /// Three in four are within this.
    pub spread_mm: f64,
    movement_mm: f64,
}

impl Fit {
    /// Beyond the record the table keeps the shape of `in_force`, which may know of higher floods.
    /// Its levels must count from the same zero as the reference's.
    pub fn new(stages: &Series, reference: &Series, in_force: Option<&Table>) -> Result<Self> {
        let compared = reference.at_the_times_of(stages);
        let lag = best_lag(stages, reference, &compared);
        let pairs = pairs(stages, reference, lag, 1);
        let count = pairs.len();
        ensure!(count >= MIN_SAMPLES, "only {count} samples are from times that the reference has");
        let table = thinned(extended(points(&pairs), in_force))?;
        let steady = Vec::from_iter(pairs.iter().filter(|it| it.movement_mm <= STEADY_MM).copied());
        let size_mm = |pair: &Pair| pair.residual_mm(&table).abs();
        let band = |pairs: &[Pair]| Band {
            level_mm: quantile(pairs, 0.5, |it| it.level_mm),
            samples: pairs.len(),
            bias_mm: quantile(pairs, 0.5, |it| it.residual_mm(&table)),
            spread_mm: quantile(pairs, 0.75, size_mm),
            movement_mm: quantile(pairs, 0.75, |it| it.movement_mm),
        };
        let bands = Vec::from_iter(bands(&pairs).into_iter().map(band));
        Ok(Self {
            may_hide_a_lag: !has_a_turn(&compared)
                && bands.iter().any(|it| it.movement_mm > MAX_UNTURNED_MM),
            lag_s: lag.seconds,
            range_mm: [pairs[0].level_mm, pairs[count - 1].level_mm],
            steady_mm: (steady.len() >= MIN_SAMPLES).then(|| quantile(&steady, 0.9, size_mm)),
            bands,
            table,
        })
    }

    /// Why the table should not be ordered.
    pub fn objection(&self) -> Option<String> {
        if self.may_hide_a_lag {
            return Some("the river moves fast and does not turn in its record".into());
        }
        if self.steady_mm.is_some_and(|it| it > MAX_STEADY_RESIDUAL_MM) {
            return Some("it does not follow the reference at steady flow".into());
        }
        // A wave's speed varies, so one lag explains only a part of what moving water does.
        let is_wide = |it: &&Band| it.spread_mm > MAX_BAND_RESIDUAL_MM + it.movement_mm / 2.0;
        let band = self.bands.iter().find(is_wide)?;
        Some(format!("it does not follow the reference near {:.0} mm", band.level_mm))
    }
}

/// How much later than the reference a gauge sees a wave.
#[derive(Clone, Copy)]
struct Lag {
    /// At the record's lowest level, `low_mm`.
    seconds: i64,
    low_mm: f64,
    /// The river's depth at that level. If it is infinite, waves have one speed.
    depth_mm: f64,
}

impl Lag {
    /// By Manning's law a wave speeds up with the depth. Without that, the levels that a record has
    /// only on its rise would be biased.
    fn ms(self, level_mm: f64) -> i64 {
        let deepening = 1.0 + (level_mm - self.low_mm) / self.depth_mm;
        (1000.0 * self.seconds as f64 / deepening.powf(2.0 / 3.0)) as i64
    }
}

/// Of every `stride`th sample, by level.
fn pairs(stages: &Series, reference: &Series, lag: Lag, stride: usize) -> Vec<Pair> {
    let pair = |&(time_ms, stage_mm): &(i64, i32)| {
        let time_ms = time_ms - lag.ms(reference.at(time_ms)?);
        let level_mm = reference.at(time_ms)?;
        Some(Pair { stage_mm, level_mm, movement_mm: reference.movement_mm(time_ms, level_mm) })
    };
    let mut pairs = Vec::from_iter(stages.samples().iter().step_by(stride).filter_map(pair));
    pairs.sort_unstable_by(|a, b| a.level_mm.total_cmp(&b.level_mm));
    pairs
}

fn best_lag(stages: &Series, reference: &Series, compared: &Series) -> Lag {
    /// A glitch counts for no more than this.
    const CAP_MM: f64 = 300.0;
    /// Still water fits every lag, so a lag must gain this much for each second to be believed.
    const PRICE_MM: f64 = 0.0001;
    /// Noise alone makes some lag fit best, by up to so many times the mean residual's standard error.
    const BY_CHANCE: f64 = 3.0;
    let stride = stages.samples().len().div_ceil(LAG_SEARCH_SAMPLES).max(1);
    let low_mm = reference.samples().iter().map(|it| it.1).min().unwrap_or(0).into();
    let none = Lag { seconds: 0, low_mm, depth_mm: f64::INFINITY };
    // Unless the river turns, a table can take up any lag, and noise would choose one.
    if !has_a_turn(compared) {
        return none;
    }
    let enough = MIN_SAMPLES.max(pairs(stages, reference, none, stride).len() * 9 / 10);
    let cost = |lag: Lag| {
        let pairs = Some(pairs(stages, reference, lag, stride)).filter(|it| it.len() >= enough)?;
        let table = thinned(extended(points(&pairs), None)).ok()?;
        let sum_mm: f64 = pairs.iter().map(|it| it.residual_mm(&table).abs().min(CAP_MM)).sum();
        Some((sum_mm / pairs.len() as f64 + PRICE_MM * lag.seconds.abs() as f64, lag))
    };
    let cheapest = |lags: Vec<Lag>| {
        lags.into_iter().filter_map(cost).min_by(|a, b| a.0.total_cmp(&b.0)).map_or(none, |it| it.1)
    };
    let refine = |best: Lag, (width_s, step_s): (i64, usize)| {
        let near = (best.seconds - width_s..=best.seconds + width_s).step_by(step_s);
        cheapest(near.map(|seconds| Lag { seconds, ..best }).collect())
    };
    let best = cheapest(Vec::from([f64::INFINITY, 1000.0].map(|depth_mm| {
        [(MAX_LAG_S, 100), (75, 25), (15, 5)].into_iter().fold(Lag { depth_mm, ..none }, refine)
    })));
    let least_gain = 1.0 + BY_CHANCE / (enough as f64).sqrt();
    match cost(none).zip(cost(best)) {
        Some(((without_mm, _), (with_mm, _))) if without_mm <= with_mm * least_gain => none,
        _ => best,
    }
}

pub fn has_a_turn(levels: &Series) -> bool {
    f64::from(levels.turn_mm()) >= MIN_BAND_MM
}

fn band_width_mm(pairs: &[Pair]) -> f64 {
    // A glitch of the reference must not widen every band.
    let glitches = pairs.len() / 1000;
    let range_mm = pairs[pairs.len() - 1 - glitches].level_mm - pairs[glitches].level_mm;
    MIN_BAND_MM.max(range_mm / BANDS)
}

fn bands(mut pairs: &[Pair]) -> Vec<&[Pair]> {
    let (width_mm, mut bands) = (band_width_mm(pairs), Vec::new());
    while let Some(first) = pairs.first() {
        let within = pairs.partition_point(|it| it.level_mm < first.level_mm + width_mm);
        let end = within.max(MIN_BAND_SAMPLES);
        let is_last = end + MIN_BAND_SAMPLES > pairs.len();
        let (band, rest) = pairs.split_at(if is_last { pairs.len() } else { end });
        bands.push(band);
        pairs = rest;
    }
    bands
}

/// At least one, rising in both columns.
fn points(pairs: &[Pair]) -> Vec<(i32, i32)> {
    let mut points = Vec::<(i32, i32)>::new();
    for band in bands(pairs) {
        let stage_mm = quantile(band, 0.5, |it| it.stage_mm.into());
        let offset_mm = quantile(band, 0.5, |it| it.level_mm - f64::from(it.stage_mm));
        let level_mm = (stage_mm + offset_mm).round();
        // Noise spreads still water over two bands, whose points say nothing of the slope.
        let rises = |last: &(i32, i32)| {
            stage_mm > last.0.into() && level_mm > f64::from(last.1) + MIN_BAND_MM / 2.0
        };
        if points.last().is_none_or(rises) {
            points.push((stage_mm as i32, level_mm as i32));
        }
    }
    points
}

/// Adds the points that decide what the table says beyond the record.
fn extended(points: Vec<(i32, i32)>, in_force: Option<&Table>) -> Vec<(i32, i32)> {
    let beyond = |inward: Vec<(i32, i32)>, sign: i32| {
        let (stage_mm, level_mm) = inward[0];
        let further = |mm: i32| mm.saturating_add(sign * SLOPE_BASE_MM);
        let Some(old) = in_force else {
            let base = inward.iter().find(|it| it.1.abs_diff(level_mm) >= SLOPE_BASE_MM as u32);
            let slope = base.map_or(1.0, |it| {
                f64::from(it.1.abs_diff(level_mm)) / f64::from(it.0.abs_diff(stage_mm))
            });
            let rise_mm = (slope * f64::from(sign * SLOPE_BASE_MM)).round() as i32;
            return vec![(further(stage_mm), level_mm.saturating_add(rise_mm))];
        };
        // A gauge that is mounted anew shows other stages, and the banks stay at their levels.
        let shift_mm = stage_mm.saturating_sub(old.stage_mm(level_mm).unwrap_or(stage_mm));
        let stages = old.points().iter().map(|it| it.0.saturating_add(shift_mm));
        let mut stages = Vec::from_iter(stages.filter(|it| it.cmp(&stage_mm) == sign.cmp(&0)));
        let outermost = stages.iter().copied().max_by_key(|it| it.abs_diff(stage_mm));
        stages.push(further(outermost.unwrap_or(stage_mm)));
        let old_mm = |mm: i32| old.level_mm(mm.saturating_sub(shift_mm));
        let rise_mm = level_mm.saturating_sub(old_mm(stage_mm));
        stages.into_iter().map(|it| (it, old_mm(it).saturating_add(rise_mm))).collect()
    };
    let (below, above) = (points.clone(), points.iter().rev().copied().collect());
    let mut all = [beyond(below, -1), points, beyond(above, 1)].concat();
    all.sort_unstable();
    all
}

/// Leaves out the points that say nothing, and as many more as it must.
fn thinned(points: Vec<(i32, i32)>) -> Result<Table> {
    const NEGLIGIBLE_MM: u32 = 5;
    /// Thirty such tables fit in one step, however high the datum puts the levels.
    const MAX_POINTS: usize = 48;
    let mut kept = vec![points[0], points[points.len() - 1]];
    loop {
        let table = Table::try_from(kept.clone()).context("its stages make no table")?;
        let error_mm = |point: &&(i32, i32)| table.level_mm(point.0).abs_diff(point.1);
        match points.iter().max_by_key(error_mm).filter(|it| error_mm(it) > NEGLIGIBLE_MM) {
            Some(worst) if kept.len() < MAX_POINTS => {
                kept.insert(kept.partition_point(|it| it < worst), *worst);
            }
            _ => return Ok(table),
        }
    }
}

/// Weighted by steadiness.
fn quantile(pairs: &[Pair], share: f64, value: impl Fn(&Pair) -> f64) -> f64 {
    let weight = |pair: &Pair| (1.0 + pair.movement_mm / STEADY_MM).powi(-2);
    let mut values = Vec::from_iter(pairs.iter().map(|it| (value(it), weight(it))));
    values.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    let mut left = share * values.iter().map(|(_, weight)| weight).sum::<f64>();
    let reached = values.iter().find(|(_, weight)| {
        left -= weight;
        left <= 0.0
    });
    reached.map_or(0.0, |(value, _)| *value)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Of two gauges on one zero, with noise: the lag that is found, the table's worst error, and whether the
    /// record is refused.
    fn fit(river_mm: fn(f64) -> f64, hours: i64, lag_s: i64, seed: u64) -> (i64, u32, bool) {
        let mut random = StdRng::seed_from_u64(seed);
        let [reference, stages] = [0, lag_s].map(|lag_s| {
            Series::from_iter((0..hours * 3600).step_by(60).map(|second| {
                let mm = river_mm((second - lag_s) as f64) + random.gen_range(-7.0..7.0);
                (1000 * second, mm.round() as i32)
            }))
        });
        let reference = reference.without_glitches();
        let fit = Fit::new(&stages, &reference, None).unwrap();
        let error_mm = fit.table.points().iter().map(|it| it.0.abs_diff(it.1)).max().unwrap();
        (fit.lag_s, error_mm, fit.may_hide_a_lag)
    }

    fn recession_mm(second: f64) -> f64 {
        1500.0 + 2500.0 * (-second / 30_000.0).exp()
    }

    #[test]
    fn noise_is_no_lag_on_a_river_that_never_turns() {
        let rise_mm = |second| 1000.0 + second / 3.6;
        for seed in 0..20 {
            for (river_mm, hours) in [(recession_mm as fn(_) -> _, 6), (rise_mm, 3), (rise_mm, 12)]
            {
                let (lag_s, error_mm, _) = fit(river_mm, hours, 0, seed);
                assert!(error_mm <= 25, "{error_mm} mm at {lag_s} s: {hours} hours, seed {seed}");
            }
        }
    }

    #[test]
    fn a_steep_rise_is_refused_and_a_slow_fall_hides_little_of_a_lag() {
        for (seed, true_s) in (0..100).zip([-600, -300, 0, 300, 600].into_iter().cycle()) {
            assert!(fit(rise_mm, 6, true_s, seed).2, "a table for {true_s} s, seed {seed}");
            let (_, error_mm, is_refused) = fit(recession_mm, 6, true_s, seed);
            assert!(!is_refused && error_mm <= 100, "{error_mm} mm for {true_s} s, seed {seed}");
        }
    }

    fn rise_mm(second: f64) -> f64 {
        2000.0 - 1000.0 * (std::f64::consts::PI * (second / 7200.0 - 1.0).clamp(0.0, 1.0)).cos()
    }

    #[test]
    fn a_turn_counts_only_within_the_stations_record() {
        let series = |hours: i64, lag_s: i64| {
            let mm = |second: i64| rise_mm(second.min(12 * 3600 - second) as f64) as i32;
            Series::from_iter((0..hours * 3600).step_by(60).map(|it| (1000 * it, mm(it - lag_s))))
        };
        let objection =
            |hours| Fit::new(&series(hours, 600), &series(12, 0), None).unwrap().objection();
        assert!(objection(6).is_some() && objection(12).is_none());
    }

    #[test]
    #[should_panic(expected = "the table is off")]
    fn known_issue_a_small_turn_gives_the_true_table() {
        let river_mm = |second: f64| rise_mm(second) - (second - 14_400.0).max(0.0) / 50.0;
        for (seed, true_s) in (0..25).zip([-600, -300, 0, 300, 600].into_iter().cycle()) {
            let (_, error_mm, is_refused) = fit(river_mm, 10, true_s, seed);
            assert!(error_mm <= 100, "{error_mm} mm at {true_s} s");
            assert!(is_refused || error_mm <= 25, "the table is off by {error_mm} mm");
        }
    }

    #[test]
    fn a_crest_shows_a_true_lag() {
        for (seed, true_s) in (0..).zip([-600, -120, 120, 300, 600]) {
            let (lag_s, error_mm, is_refused) =
                fit(|second| recession_mm(2.0 * (second - 10_800.0).abs()), 6, true_s, seed);
            assert!(!is_refused);
            assert!(lag_s.abs_diff(true_s) <= 60 && error_mm <= 25, "{lag_s} s, {error_mm} mm");
        }
    }
}
