//! Measures the scorecard on a recorded river.
//!
//! `cargo run --release -p basin-adversary --example gauges -- RIVER.csv [SENSOR.csv]`
//!
//! Thirty gauges see the trace's wave one after another over five minutes. The product's own
//! scoring and statistic run on their reports, without the messages: on a timely network all honest
//! stations score alike. `SENSOR.csv` is a real gauge of the same river that is to be judged.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_protocol::agreement::Weights;
use basin_protocol::reputation::Logbook;
use basin_protocol::seats::Seat;
use basin_protocol::statistic::statistic;
use basin_reading::{Epoch, Grade, Member, NodeKey, Quorum, ReachId, Scorecard};
use clap::Parser;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const QUORUM: Quorum = Quorum::of(30);
const TOLERANCE_MM: Option<u32> = Some(500);
const PERIOD_S: f64 = 5.0;
const CROSSING_S: f64 = 300.0;
const MINUTE_EPOCHS: u64 = 12;
/// From the end of a span until its scorecard is signed.
const REVIEW_EPOCHS: u64 = 31;
const DATUM_ERROR_MM: i32 = 12;
const NOISE_MM: i32 = 8;
/// The seat of the gauge in the middle of the reach.
const MIDDLE: Seat = 15;

#[derive(Parser)]
struct Args {
    river: PathBuf,
    sensor: Option<PathBuf>,
}

/// Seconds and millimetres.
#[derive(Clone)]
struct Trace {
    rows: Vec<(f64, f64)>,
    /// Whether it jumps from row to row, as a replay does, or moves in straight lines.
    stepped: bool,
}

impl Trace {
    fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let row = |line: &str| {
            let (seconds, level_mm) = line.split_once(',')?;
            Some((seconds.parse().ok()?, level_mm.parse().ok()?))
        };
        let rows: Vec<_> = text.lines().filter_map(row).collect();
        ensure!(!rows.is_empty(), "{} has no rows", path.display());
        Ok(Self { rows, stepped: false })
    }

    fn epochs(&self) -> Range<Epoch> {
        0..(self.rows[self.rows.len() - 1].0 / PERIOD_S) as u64
    }

    fn level_mm(&self, epoch: Epoch, seat: Seat) -> i32 {
        let lag_s = CROSSING_S * f64::from(seat) / (QUORUM.stations() - 1) as f64;
        let at_s = (epoch as f64 * PERIOD_S - lag_s).max(self.rows[0].0);
        let next = self.rows.partition_point(|row| row.0 <= at_s);
        let (from_s, from_mm) = self.rows[next - 1];
        let line = self.rows.get(next).filter(|_| !self.stepped);
        let rise_mm = line.map_or(0.0, |to| (to.1 - from_mm) * (at_s - from_s) / (to.0 - from_s));
        (from_mm + rise_mm) as i32
    }
}

#[derive(Default)]
struct Run {
    /// Each with the epoch from which it is in force.
    scorecards: Vec<(Epoch, Scorecard)>,
    /// The reading's distance from the level in the middle of the reach, with and without weights.
    errors_mm: Vec<[u32; 2]>,
}

/// `report` is given the epoch, the seat and what a sound gauge there shows.
fn run(
    river: &Trace,
    epochs: Range<Epoch>,
    report: impl Fn(Epoch, Seat, i32) -> Option<i32>,
) -> Run {
    let seats = || 0..QUORUM.stations() as Seat;
    let member = |seat| {
        let (name, key) = (format!("s{seat}"), NodeKey([seat; 32]));
        Member { name, key, peer: String::new(), http: String::new() }
    };
    let stations: Vec<_> = seats().map(member).collect();
    let mut dice = ChaCha8Rng::seed_from_u64(epochs.start);
    let datums_mm: Vec<_> =
        seats().map(|_| dice.gen_range(-DATUM_ERROR_MM..=DATUM_ERROR_MM)).collect();
    let (mut run, mut logbook, mut weights) =
        (Run::default(), Logbook::default(), Weights::default());
    for epoch in epochs {
        let last = run.scorecards.last().map(|(_, scorecard)| scorecard);
        if epoch % Scorecard::EPOCHS == REVIEW_EPOCHS {
            weights = Weights::of(&stations, last);
        }
        if epoch % Scorecard::EPOCHS == 0
            && let Some(scores) = std::mem::take(&mut logbook).scores(&stations, last)
        {
            let grade =
                |(it, score): (&Member, _)| Grade { name: it.name.clone(), key: it.key, score };
            let stations = stations.iter().zip(scores).map(grade).collect();
            run.scorecards
                .push((epoch + REVIEW_EPOCHS, Scorecard { reach: ReachId(1), epoch, stations }));
        }
        let mut sound = |seat| {
            let error_mm = datums_mm[usize::from(seat)] + dice.gen_range(-NOISE_MM..=NOISE_MM);
            river.level_mm(epoch, seat) + error_mm
        };
        let reports: Vec<_> = seats().map(|seat| report(epoch, seat, sound(seat))).collect();
        let levels: Vec<_> =
            seats().zip(&reports).filter_map(|(seat, it)| Some((seat, (*it)?))).collect();
        let reading = |weights: &Weights| statistic(weights.apply(&levels), TOLERANCE_MM, QUORUM);
        let Some((weighted_mm, plain_mm)) = reading(&weights).zip(reading(&Weights::default()))
        else {
            continue;
        };
        logbook.note(weighted_mm, stations.iter().map(|it| it.key).zip(reports));
        run.errors_mm
            .push([weighted_mm, plain_mm].map(|it| it.abs_diff(river.level_mm(epoch, MIDDLE))));
    }
    run
}

/// The first and the last gauge stay honest, because they are the furthest from any reading.
fn false_flags(river: &Trace) {
    let lies = |seat: Seat| seat % 2 == 1 && seat < 28;
    for (stepped, shape) in [(false, "smooth"), (true, "stepped")] {
        let river = Trace { stepped, ..river.clone() };
        let (mut scorecards, mut flags, mut worst_mm) = (0, 0, 0);
        for lie_mm in [0, -10_000, 10_000] {
            let report = |_, seat, level_mm| Some(level_mm + if lies(seat) { lie_mm } else { 0 });
            for (_, scorecard) in run(&river, river.epochs(), report).scorecards {
                let honest = (0..).zip(scorecard.stations).filter(|(seat, _)| !lies(*seat));
                let scores: Vec<_> = honest.map(|(_, grade)| grade.score).collect();
                scorecards += 1;
                flags += scores.iter().filter(|score| score.fault().is_some()).count();
                worst_mm = scores.iter().map(|score| score.off_mm).fold(worst_mm, u16::max);
            }
        }
        println!(
            "{shape} wave, with and without 14 liars: {flags} honest gauges flagged on \
             {scorecards} scorecards, worst score {worst_mm} mm"
        );
    }
}

/// A drift starts every 37 minutes, at each place in the reach in turn, upwards and downwards.
fn drifts(river: &Trace) {
    const LIMIT_EPOCHS: u64 = 240 * MINUTE_EPOCHS;
    let starts = river.epochs().step_by(37 * MINUTE_EPOCHS as usize).enumerate();
    let minutes_to_flag = |(turn, from): (usize, Epoch)| {
        let (drifter, sign) = ((turn * 7 % QUORUM.stations()) as Seat, [1, -1][turn % 2]);
        let drift_mm = |epoch: Epoch| sign * (10 * (epoch - from) / MINUTE_EPOCHS) as i32;
        let report = |epoch, seat, mm| Some(mm + if seat == drifter { drift_mm(epoch) } else { 0 });
        let scorecards = run(river, from..from + LIMIT_EPOCHS, report).scorecards;
        let first = scorecards.iter().find(|(_, it)| it.flagged().count() > 0);
        first.map_or(LIMIT_EPOCHS, |(epoch, _)| epoch - from).div_ceil(MINUTE_EPOCHS)
    };
    let mut minutes: Vec<_> = starts.map(minutes_to_flag).collect();
    minutes.sort_unstable();
    let (all, in_time) = (minutes.len(), minutes.partition_point(|minutes| *minutes <= 30));
    let (median, most) = (minutes[all / 2], minutes[all - 1]);
    println!(
        "10 mm a minute: {in_time} of {all} flagged within 30 min, median {median}, slowest {most}"
    );
}

/// Some gauges read high and some are dead, both scattered along the reach.
fn errors(river: &Trace) {
    let cases = [(0, 0), (6, 0), (6, 3), (6, 8), (10, 4), (14, 0)];
    for (high, dead) in cases {
        let report = |_, seat: Seat, level_mm| match usize::from(seat) * 11 % QUORUM.stations() {
            turn if turn < high => Some(level_mm + 1000),
            turn => (turn >= high + dead).then_some(level_mm),
        };
        let errors_mm = run(river, river.epochs(), report).errors_mm;
        let [weighted, plain] = [0, 1].map(|column| {
            let mut all: Vec<_> = errors_mm.iter().map(|both| both[column]).collect();
            all.sort_unstable();
            let mean = all.iter().map(|mm| f64::from(*mm)).sum::<f64>() / all.len() as f64;
            format!("mean {mean:.1} p99 {}", all[all.len() * 99 / 100])
        });
        println!(
            "{high} a metre high, {dead} dead: error {weighted} with weights, {plain} without"
        );
    }
}

fn judge(river: &Trace, sensor: &Trace) {
    let report =
        |epoch, seat, mm| Some(if seat == MIDDLE { sensor.level_mm(epoch, seat) } else { mm });
    let mut last_verdict = "";
    for (epoch, scorecard) in run(river, river.epochs(), report).scorecards {
        let verdict = scorecard.stations[usize::from(MIDDLE)].score.verdict();
        if std::mem::replace(&mut last_verdict, verdict) != verdict {
            let off_mm = sensor.level_mm(epoch, MIDDLE) - river.level_mm(epoch, MIDDLE);
            let (minute, flagged) = (epoch / MINUTE_EPOCHS, scorecard.flagged().count());
            println!("minute {minute}: {verdict}, truly {off_mm} mm off; {flagged} flagged in all");
        }
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let river = Trace::load(&args.river)?;
    match &args.sensor {
        Some(sensor) => judge(&river, &Trace::load(sensor)?),
        None => [false_flags, drifts, errors].iter().for_each(|measure| measure(&river)),
    }
    Ok(())
}
