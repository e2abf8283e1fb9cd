//! What the thirty sound gauges of a reach show.

use std::ops::Range;

use anyhow::{Result, ensure};
use basin_cluster::River;
use basin_protocol::seats::Seat;
use basin_reading::{Epoch, Quorum, ReachId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const QUORUM: Quorum = Quorum::of(30);
/// The seat of the gauge in the middle of the reach.
pub const MIDDLE: Seat = 15;
const PERIOD_S: f64 = 5.0;
const CROSSING_S: f64 = 300.0;
const STEEPEST_S: f64 = 5.0 * 3600.0;
const DATUM_ERROR_MM: i32 = 12;
const NOISE_MM: i32 = 8;
const LOUD_NOISE_MM: i32 = 100;
const WANDER_MM: i32 = 30;
const WANDER_EPOCHS: u64 = 36;
/// How deep a quickening river is at its lowest.
const DEPTH_MM: f64 = 1000.0;

pub fn seats() -> Range<Seat> {
    0..QUORUM.stations() as Seat
}

/// How a recorded wave travels down the reach. It takes five minutes.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Shape {
    /// In straight lines from row to row.
    Smooth,
    /// In jumps from row to row, as a replay does.
    Stepped,
    /// Smooth, and seen with noise of up to 100 mm.
    Noisy,
    /// Smooth, and seen with an error that wanders by 30 mm either way every three minutes.
    Wandering,
    /// Smooth, and a hundredth lower at the foot of the reach.
    Fading,
    /// Smooth, and faster in deeper water by Manning's law: a minute at 10 m above low water.
    Quickening,
    /// Smooth, in a channel three times as deep, and as fast as the root of the depth.
    Deep,
    /// Quickening, fading and wandering at once.
    Everything,
}

/// Seconds and millimetres.
pub struct Trace(Vec<(f64, f64)>);

impl Trace {
    pub fn parse(csv: &str) -> Result<Self> {
        let row = |line: &str| {
            let (seconds, level_mm) = line.split_once(',')?;
            Some((seconds.parse().ok()?, level_mm.parse().ok()?))
        };
        let rows: Vec<_> = csv.lines().filter_map(row).collect();
        ensure!(!rows.is_empty(), "a trace has no rows");
        Ok(Self(rows))
    }

    /// Five hours, a row a minute: one of calm, then a rise of 3 to 12 m in one or two, and its fall.
    pub fn flash_flood(seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let (height_mm, rise_s) = (dice.gen_range(3000.0..12000.0), dice.gen_range(3600.0..7200.0));
        let peakedness = dice.gen_range(2.0..6.0);
        let row = |at_s: f64| {
            let x: f64 = (at_s - 3600.0).max(0.0) / rise_s;
            (at_s, DEPTH_MM + height_mm * (x * (1.0 - x).exp()).powf(peakedness))
        };
        Self((0..=STEEPEST_S as u32).step_by(60).map(|at_s| row(at_s.into())).collect())
    }

    /// Two and a half hours either side of the steepest rise.
    pub fn steepest(&self) -> Self {
        let slope = |rows: &[(f64, f64)]| (rows[1].1 - rows[0].1) / (rows[1].0 - rows[0].0);
        let steepest = self.0.windows(2).max_by(|a, b| slope(a).total_cmp(&slope(b)));
        let from_s = steepest.map_or(0.0, |rows| rows[0].0) - STEEPEST_S / 2.0;
        let rows = self.0.iter().map(|&(at_s, level_mm)| (at_s - from_s, level_mm));
        Self(rows.filter(|row| (0.0..=STEEPEST_S).contains(&row.0)).collect())
    }

    fn epochs(&self) -> Range<Epoch> {
        0..(self.0[self.0.len() - 1].0 / PERIOD_S) as u64
    }

    fn level_mm(&self, at_s: f64, shape: Shape) -> f64 {
        let at_s = at_s.max(self.0[0].0);
        let next = self.0.partition_point(|row| row.0 <= at_s);
        let (from_s, from_mm) = self.0[next - 1];
        let line = self.0.get(next).filter(|_| shape != Shape::Stepped);
        from_mm + line.map_or(0.0, |to| (to.1 - from_mm) * (at_s - from_s) / (to.0 - from_s))
    }

    /// The level at `place`, which is 0 at the head of the reach and 1 at its foot.
    fn downstream_mm(&self, epoch: Epoch, place: f64, shape: Shape, low_mm: f64) -> f64 {
        let seen_mm = |lag_s| self.level_mm(epoch as f64 * PERIOD_S - lag_s, shape);
        let lag_s = CROSSING_S * place;
        let speed = |mm: f64| match shape {
            Shape::Quickening | Shape::Everything => {
                (1.0 + (mm - low_mm) / DEPTH_MM).powf(2.0 / 3.0)
            }
            Shape::Deep => (1.0 + (mm - low_mm) / (3.0 * DEPTH_MM)).sqrt(),
            _ => 1.0,
        };
        let level_mm = seen_mm((0..8).fold(lag_s, |guess_s, _| lag_s / speed(seen_mm(guess_s))));
        let fades = matches!(shape, Shape::Fading | Shape::Everything);
        level_mm - if fades { (level_mm - low_mm) * place / 100.0 } else { 0.0 }
    }
}

pub struct Reach {
    /// By epoch and seat.
    reports_mm: Vec<Vec<i32>>,
    /// The level in the middle of the reach, by epoch.
    pub true_mm: Vec<i32>,
}

impl Reach {
    /// One trace, seen by one imperfect gauge after another.
    pub fn recorded(river: &Trace, shape: Shape, seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let datums_mm: Vec<_> =
            seats().map(|_| dice.gen_range(-DATUM_ERROR_MM..=DATUM_ERROR_MM)).collect();
        let noise_mm = if shape == Shape::Noisy { LOUD_NOISE_MM } else { NOISE_MM };
        let wanders = matches!(shape, Shape::Wandering | Shape::Everything);
        let wander_mm = if wanders { WANDER_MM } else { 0 };
        let wanders: Vec<_> = seats().map(|_| wander(river, wander_mm, &mut dice)).collect();
        let low_mm = river.0.iter().map(|row| row.1).fold(f64::INFINITY, f64::min);
        let level_mm = |epoch, seat: Seat| {
            let place = f64::from(seat) / (QUORUM.stations() - 1) as f64;
            river.downstream_mm(epoch, place, shape, low_mm) as i32
        };
        let mut report = |epoch, seat| {
            let error_mm = datums_mm[usize::from(seat)] + dice.gen_range(-noise_mm..=noise_mm);
            let wander_mm = wanders[usize::from(seat)].level_mm(epoch as f64 * PERIOD_S, shape);
            level_mm(epoch, seat) + error_mm + wander_mm as i32
        };
        let reports = |epoch| seats().map(|seat| report(epoch, seat)).collect();
        Self {
            reports_mm: river.epochs().map(reports).collect(),
            true_mm: river.epochs().map(|epoch| level_mm(epoch, MIDDLE)).collect(),
        }
    }

    /// The thirty traces that `basin traces --seed` writes. Their median stands for the truth.
    pub fn synthetic(seed: u64) -> Result<Self> {
        let river = River { seed, duration_s: River::DEFAULT_DURATION_S, dead_sensors: 0 };
        let trace = |seat| Trace::parse(&river.trace(ReachId(1), u32::from(seat) + 1, None));
        let traces: Vec<_> = seats().map(trace).collect::<Result<_>>()?;
        let reports = |epoch| traces.iter().map(|trace| replay(trace, epoch)).collect();
        let reports_mm: Vec<Vec<i32>> = traces[0].epochs().map(reports).collect();
        let median = |mut levels: Vec<i32>| *levels.select_nth_unstable(usize::from(MIDDLE)).1;
        Ok(Self { true_mm: reports_mm.iter().cloned().map(median).collect(), reports_mm })
    }

    pub fn epochs(&self) -> Range<Epoch> {
        0..self.reports_mm.len() as u64
    }

    pub fn report_mm(&self, epoch: Epoch, seat: Seat) -> i32 {
        self.reports_mm[epoch as usize][usize::from(seat)]
    }
}

fn wander(river: &Trace, most_mm: i32, dice: &mut impl Rng) -> Trace {
    let row = |epoch| (epoch as f64 * PERIOD_S, dice.gen_range(-most_mm..=most_mm).into());
    Trace((0..=river.epochs().end).step_by(WANDER_EPOCHS as usize).map(row).collect())
}

fn replay(trace: &Trace, epoch: Epoch) -> i32 {
    trace.level_mm(epoch as f64 * PERIOD_S, Shape::Stepped) as i32
}
