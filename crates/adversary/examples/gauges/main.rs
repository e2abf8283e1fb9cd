//! Measures the scorecard on recorded rivers, or on synthetic ones.
//!
//! `cargo run --release -p basin-adversary --example gauges -- [RIVER.csv...] [--synthetic N]`
//!
//! The product's own scoring and statistic run on the reports of thirty gauges, without the
//! messages: on a timely network all honest stations score alike.

mod reach;

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_protocol::agreement::statistic::{Weighted, statistic};
use basin_protocol::seats::Seat;
use basin_reading::{Epoch, Grade, NodeKey, Page, Score, Scorecard};
use basin_reputation::{Logbook, weight};
use clap::Parser;

use self::reach::{MIDDLE, QUORUM, Reach, Shape, Trace, seats};

const TOLERANCE_MM: Option<u32> = Some(500);
const MINUTE_EPOCHS: u64 = 12;
const HOUR_EPOCHS: u64 = 60 * MINUTE_EPOCHS;
/// The epochs of a span in which the last span's scores can be sent, and in which they can be signed.
const SCORING: Range<u64> = 0..2;
const SIGNING: Range<u64> = 2..6;

#[derive(Parser)]
struct Args {
    rivers: Vec<PathBuf>,
    #[arg(long, value_enum, default_value = "smooth")]
    shape: Shape,
    /// Also so many of the rivers that `basin traces` invents
    #[arg(long, default_value_t = 0)]
    synthetic: u64,
    /// Also so many invented flash floods, which are played like recorded ones
    #[arg(long, default_value_t = 0)]
    flash: u64,
    /// For the gauges' errors, and the first of the synthetic rivers and the flash floods
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// From the start of one trial's drift to the next
    #[arg(long, default_value_t = 37, value_parser = clap::value_parser!(u16).range(1..))]
    every_min: u16,
    // Gains the hours in which a drift is hardest to see. Off, since they are not typical. Turn it
    // on after a change to the lags. No gain was measured (journal/gauges/lags-and-liars.md).
    /// Play only the five hours around each recorded river's steepest rise
    #[arg(long)]
    steepest: bool,
    // Shows what the weights are worth: 2.4 mm of error for 4.6, with 6 gauges high and 8 dead
    // (journal/gauges/scoring-gauges.md). Off, since it replaces the verdicts. Turn it on after a
    // change
    // to the weights.
    /// Measure the readings' error instead of the verdicts
    #[arg(long)]
    errors: bool,
    /// Judge this real gauge of the same river instead
    #[arg(long)]
    sensor: Option<PathBuf>,
}

/// What 14 liars report. The first and the last gauge stay honest, being the furthest apart.
#[derive(Clone, Copy, Debug)]
enum Liars {
    None,
    Silent,
    /// Ten metres high, which drags the reading to one end of the honest range.
    Dragging,
    /// Ten metres low, and in the seats next to the first gauge, which is left with no neighbour.
    Isolating,
}

impl Liars {
    const ALL: [Self; 4] = [Self::None, Self::Silent, Self::Dragging, Self::Isolating];
    const LIE_MM: i32 = 10_000;

    fn hold(self, seat: Seat) -> bool {
        let (seat, liars) = (usize::from(seat), QUORUM.max_faulty());
        match self {
            Self::None => false,
            Self::Silent | Self::Dragging => seat % 2 == 1 && seat < 2 * liars,
            Self::Isolating => (1..=liars).contains(&seat),
        }
    }

    fn report(self, seat: Seat, level_mm: i32) -> Option<i32> {
        match self {
            Self::Silent if self.hold(seat) => None,
            Self::Dragging if self.hold(seat) => Some(level_mm + Self::LIE_MM),
            Self::Isolating if self.hold(seat) => Some(level_mm - Self::LIE_MM),
            _ => Some(level_mm),
        }
    }
}

#[derive(Default)]
struct Run {
    /// Each with the epoch from which it is in force.
    scorecards: Vec<(Epoch, Scorecard)>,
    /// The reading's distance from the level in the middle of the reach, with and without weights.
    errors_mm: Vec<[u32; 2]>,
}

fn scorecard(logbook: &Logbook, end: Epoch, last: Option<&Scorecard>) -> Option<Scorecard> {
    let keys: Vec<_> = seats().map(key).collect();
    let grade = |(key, score): (&NodeKey, _)| Grade { name: key.to_string(), key: *key, score };
    let stations = keys.iter().zip(logbook.review(end, &keys, last)?.scores()).map(grade).collect();
    Some(Scorecard { opinions: QUORUM.stations() as u8, stations })
}

fn key(seat: Seat) -> NodeKey {
    NodeKey([seat; 32])
}

/// `phase` shifts the spans, and none that ends before `judged_from` is scored.
/// `report` is given the epoch, the seat and what a sound gauge there shows.
fn run(
    reach: &Reach,
    epochs: Range<Epoch>,
    (judged_from, phase): (Epoch, u64),
    report: impl Fn(Epoch, Seat, i32) -> Option<i32>,
) -> Run {
    let (mut run, mut logbook) = (Run::default(), Logbook::default());
    let mut scored: Option<(Epoch, Scorecard)> = None;
    for epoch in epochs {
        let reports: Vec<_> =
            seats().map(|seat| report(epoch, seat, reach.report_mm(epoch, seat))).collect();
        let levels: Vec<_> =
            seats().zip(&reports).filter_map(|(seat, it)| Some((seat, (*it)?))).collect();
        let reading = |scorecard: Option<&Scorecard>| {
            let score = |seat| scorecard.map_or(Score::default(), |it| it.score_of(&key(seat)));
            let weigh = |&(seat, level_mm)| Weighted { level_mm, weight: weight(score(seat)) };
            statistic(levels.iter().map(weigh).collect(), TOLERANCE_MM, QUORUM)
        };
        let last = run.scorecards.last().map(|(_, scorecard)| scorecard);
        let Some((weighted_mm, plain_mm)) = reading(last).zip(reading(None)) else { continue };
        let into_span = (epoch + phase) % Page::EPOCHS;
        let end = epoch.saturating_sub(into_span);
        scored.take_if(|(scored_end, _)| *scored_end != end);
        if SCORING.contains(&into_span) && scored.is_none() && end >= judged_from {
            scored = scorecard(&logbook, end, last).map(|scorecard| (end, scorecard));
        }
        if let Some((_, scorecard)) = scored.take_if(|_| SIGNING.contains(&into_span)) {
            run.scorecards.push((epoch + 1, scorecard));
        }
        logbook.note(epoch, weighted_mm, seats().map(key).zip(reports));
        let true_mm = reach.true_mm[epoch as usize];
        run.errors_mm.push([weighted_mm, plain_mm].map(|it| it.abs_diff(true_mm)));
    }
    run
}

fn false_flags(reaches: &[Reach], liars: Liars) -> String {
    let (mut scorecards, mut flags) = (0, 0);
    for reach in reaches {
        let report = |_, seat, level_mm| liars.report(seat, level_mm);
        for (_, scorecard) in run(reach, reach.epochs(), (0, 0), report).scorecards {
            let honest = (0..).zip(scorecard.stations).filter(|(seat, _)| !liars.hold(*seat));
            scorecards += 1;
            flags += honest.filter(|(_, grade)| grade.score.fault().is_some()).count();
        }
    }
    format!("{flags} false flags on {scorecards} scorecards")
}

/// The minutes until a drift that starts in the epoch `from` is flagged (120 stands for more), and
/// whether a sound gauge was flagged as well. Trials take turns at each place in the reach, each
/// direction and each moment of a span. The stations have run since the epoch `start`.
fn drift(reach: &Reach, liars: Liars, turn: usize, start: Epoch, from: Epoch) -> (u64, bool) {
    let honest: Vec<_> = seats().filter(|seat| !liars.hold(*seat)).collect();
    let (drifter, sign) = (honest[turn / 2 * 7 % honest.len()], [1, -1][turn % 2]);
    let drift_mm = |epoch: Epoch| sign * (10 * epoch.saturating_sub(from) / MINUTE_EPOCHS) as i32;
    let report = |epoch, seat, mm| {
        liars.report(seat, mm + if seat == drifter { drift_mm(epoch) } else { 0 })
    };
    let mut framed = false;
    for patience in [HOUR_EPOCHS, 2 * HOUR_EPOCHS] {
        let end = reach.epochs().end.min(from + patience);
        let scorecards = run(reach, start..end, (from, turn as u64 * 5), report).scorecards;
        let flagged_in = |seat: Seat| {
            let flags = |card: &Scorecard| card.stations[usize::from(seat)].score.fault().is_some();
            scorecards.iter().find(|(epoch, card)| *epoch > from && flags(card)).map(|it| it.0)
        };
        framed = honest.iter().any(|&seat| seat != drifter && flagged_in(seat).is_some());
        if let Some(epoch) = flagged_in(drifter) {
            return ((epoch - from).div_ceil(MINUTE_EPOCHS), framed);
        }
    }
    (2 * HOUR_EPOCHS / MINUTE_EPOCHS, framed)
}

/// A drift of 10 mm a minute starts every so many minutes. The stations start `warm_epochs`
/// before it, if the trace is old enough.
fn drifts(reaches: &[Reach], liars: Liars, every_min: u16, warm_epochs: u64) -> String {
    let starts = reaches.iter().flat_map(|reach| {
        let epochs = 0..reach.epochs().end.saturating_sub(HOUR_EPOCHS);
        epochs
            .step_by(usize::from(every_min) * MINUTE_EPOCHS as usize)
            .map(move |from| (reach, from))
    });
    let trials = starts.enumerate().map(|(turn, (reach, from))| {
        drift(reach, liars, turn, from.saturating_sub(warm_epochs), from)
    });
    let (mut minutes, framed): (Vec<_>, Vec<_>) = trials.unzip();
    minutes.sort_unstable();
    let all = minutes.len();
    let [in_time, late, later] = [30, 45, 60].map(|by| minutes.partition_point(|it| *it <= by));
    let [median, most] = [all / 2, all.saturating_sub(1)].map(|at| minutes.get(at).unwrap_or(&0));
    let framed = framed.into_iter().filter(|framed| *framed).count();
    format!(
        "{in_time} of {all} drifts flagged in 30 min, {late} in 45, {later} in 60, \
         median {median}, slowest {most}, {framed} with a sound gauge"
    )
}

fn verdicts(reaches: &[Reach], liars: Liars, every_min: u16) -> String {
    let [running, started] =
        [3 * HOUR_EPOCHS, 0].map(|warm| drifts(reaches, liars, every_min, warm));
    let false_flags = false_flags(reaches, liars);
    format!("{liars:?}: {false_flags}\n  running: {running}\n  just started: {started}")
}

/// Some gauges read high and some are dead, both scattered along the reach.
fn errors(reach: &Reach) {
    let cases = [(0, 0), (6, 0), (6, 3), (6, 8), (10, 4), (14, 0)];
    for (high, dead) in cases {
        let report = |_, seat: Seat, level_mm| match usize::from(seat) * 11 % QUORUM.stations() {
            turn if turn < high => Some(level_mm + 1000),
            turn => (turn >= high + dead).then_some(level_mm),
        };
        let errors_mm = run(reach, reach.epochs(), (0, 0), report).errors_mm;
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

fn judge(reach: &Reach, sensor: &Reach) {
    let sensed_mm = |epoch: Epoch| sensor.true_mm.get(epoch as usize).copied();
    let report = |epoch, seat, mm| if seat == MIDDLE { sensed_mm(epoch) } else { Some(mm) };
    let mut last_verdict = "";
    for (epoch, scorecard) in run(reach, reach.epochs(), (0, 0), report).scorecards {
        let verdict = scorecard.stations[usize::from(MIDDLE)].score.verdict();
        if std::mem::replace(&mut last_verdict, verdict) != verdict {
            let true_mm = reach.true_mm[epoch as usize - 1];
            let off_mm = sensed_mm(epoch - 1).map_or(0, |mm| mm - true_mm);
            let (minute, flagged) = (epoch / MINUTE_EPOCHS, scorecard.flagged().count());
            println!("minute {minute}: {verdict}, truly {off_mm} mm off; {flagged} flagged in all");
        }
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let load = |path: &Path| {
        let csv = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let trace = Trace::parse(&csv)?;
        let trace = if args.steepest { trace.steepest() } else { trace };
        Ok(Reach::recorded(&trace, args.shape, args.seed))
    };
    let recorded = args.rivers.iter().map(|path| load(path));
    let synthetic = (args.seed..).take(args.synthetic as usize).map(Reach::synthetic);
    let flash = |seed| Ok(Reach::recorded(&Trace::flash_flood(seed), args.shape, seed));
    let flashes = (args.seed..).take(args.flash as usize).map(flash);
    let reaches: Vec<_> = recorded.chain(synthetic).chain(flashes).collect::<Result<_>>()?;
    ensure!(!reaches.is_empty(), "name a river, or ask for synthetic ones");
    if let Some(sensor) = &args.sensor {
        judge(&reaches[0], &load(sensor)?);
    } else if args.errors {
        reaches.iter().for_each(errors);
    } else {
        let verdicts = |liars| verdicts(&reaches, liars, args.every_min);
        std::thread::scope(|scope| {
            for thread in Liars::ALL.map(|liars| scope.spawn(move || verdicts(liars))) {
                println!("{}", thread.join().expect("a trial panicked"));
            }
        });
    }
    Ok(())
}
