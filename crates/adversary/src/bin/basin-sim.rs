//! Runs the simulator's random scenarios. Exits 1 if a promise was broken.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{BufWriter, Write, stdout};
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use basin_adversary::sim::{Choices, Promise, Scenario, Survey, Tally, run_seeds};
use clap::{Args, Parser};

/// Basin's stations, witnesses and liars on a simulated network, judged by the five promises.
#[derive(Parser)]
enum Command {
    /// Run one seed after another.
    Run {
        #[command(flatten)]
        extent: Extent,
        #[command(flatten)]
        choices: Choices,
    },
    /// Run one seed again, with the same options as before, and print all that happens.
    Replay {
        seed: u64,
        #[command(flatten)]
        choices: Choices,
    },
    /// Say how often reaches are on time over radios, and what they send.
    Measure(Survey),
}

#[derive(Args)]
struct Extent {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many seeds [default: 100, or as many as fit in --seconds].
    #[arg(long)]
    seeds: Option<u64>,
    /// Start no seed after this long.
    #[arg(long)]
    seconds: Option<u64>,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Stop at the first breach of any of these promises.
    #[arg(long, value_delimiter = ',')]
    until: Vec<Promise>,
}

const DEFAULT_SEEDS: u64 = 100;

pub fn main() -> ExitCode {
    let tally = match Command::parse() {
        Command::Run { extent, choices } => run(&extent, &choices),
        Command::Replay { seed, choices } => replay(seed, &choices),
        Command::Measure(survey) => {
            let figures = survey.run();
            print(&figures);
            return ExitCode::from(u8::from(!figures.breaches.is_empty()));
        }
    };
    print(&tally);
    if tally.breaches.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(extent: &Extent, choices: &Choices) -> Tally {
    let started = Instant::now();
    let limit = extent.seconds.map_or(Duration::MAX, Duration::from_secs);
    let count = extent.seeds.unwrap_or(extent.seconds.map_or(DEFAULT_SEEDS, |_| u64::MAX));
    let seeds = extent.first_seed..extent.first_seed.saturating_add(count);
    let threads = extent.threads.unwrap_or(available_parallelism().map_or(1, usize::from));
    run_seeds(choices, seeds, threads, |tally| {
        print_breaches(tally, choices);
        let mut breaches = tally.breaches.values().flatten();
        started.elapsed() < limit && !breaches.any(|one| extent.until.contains(&one.promise))
    })
}

fn replay(seed: u64, choices: &Choices) -> Tally {
    let scenario = Scenario::draw(seed, choices);
    let mut world = scenario.world();
    world.trace_to(BufWriter::new(stdout()));
    let tally = scenario.run_in(&mut world);
    drop(world);
    print(format_args!("seed {seed}: {scenario}"));
    print_breaches(&tally, choices);
    tally
}

/// The first breach of each promise.
fn print_breaches(tally: &Tally, choices: &Choices) {
    for (&seed, breaches) in &tally.breaches {
        let firsts: BTreeMap<_, _> = breaches.iter().rev().map(|one| (one.promise, one)).collect();
        let lines: Vec<_> = firsts.values().map(|one| format!("\n  {one}")).collect();
        print(format_args!("seed {seed}: {}{}", Scenario::draw(seed, choices), lines.concat()));
    }
}

/// A reader that has seen enough, such as `head`, is no error.
fn print(line: impl Display) {
    writeln!(stdout(), "{line}").ok();
}
