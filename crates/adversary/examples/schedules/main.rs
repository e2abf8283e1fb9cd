//! Searches for the habits with which 14 `patient` liars make the most epochs late on `field` links.
//!
//! A late epoch is too rare for the simulator to rank a hundred schedules. So the search runs a
//! [`model`] of the signing alone, and prints options with which `basin-sim measure` can check it.
//! Each round keeps the worst quarter of the schedules, and gives them four times as many epochs,
//! on new seeds.

mod model;

use std::cmp::Reverse;
use std::ops::Range;
use std::thread;

use basin_adversary::liar::{Habits, Hold};
use clap::{Parser, ValueEnum, value_parser};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::model::{EPOCHS_A_REACH, late_epochs};

#[derive(Parser)]
struct Search {
    /// Schedules in the first round.
    #[arg(long, default_value_t = 128)]
    schedules: usize,
    /// Reaches in the first round, each of 5,000 epochs. Every round runs on so many threads.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u64).range(1..=1024))]
    reaches: u64,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
}

fn main() {
    let search = Search::parse();
    let mut dice = ChaCha8Rng::seed_from_u64(search.first_seed);
    let mut schedules = Vec::from_iter((0..search.schedules).map(|_| draw(&mut dice)));
    let mut seeds = search.first_seed..search.first_seed;
    for round in 0..search.rounds {
        if !schedules.contains(&Habits::USUAL) {
            schedules.push(Habits::USUAL);
        }
        seeds = seeds.end..seeds.end + search.reaches * 4_u64.pow(round);
        let ranked = rank(&schedules, &seeds, search.reaches);
        println!("Late epochs of {}:", (seeds.end - seeds.start) * EPOCHS_A_REACH);
        for (place, (late, habits)) in ranked.iter().enumerate() {
            if place < 8 || *habits == Habits::USUAL {
                println!("{late:6}  {}", options(habits));
            }
        }
        schedules = ranked.iter().map(|(_, it)| *it).take(ranked.len() / 4).collect();
    }
}

fn draw(dice: &mut impl Rng) -> Habits {
    fn one_of<T: Copy>(dice: &mut impl Rng, values: &[T]) -> T {
        *values.choose(dice).expect("there are values")
    }
    let spoil_epochs = one_of(dice, &[1, 1, 1, 4, 16]);
    Habits {
        reporters: one_of(dice, &[0, 1, 7, 12, 12]),
        abstainers: one_of(dice, &[0, 0, 0, 0, 7, 12, 13, 14]),
        spoil_epochs,
        cycle_epochs: spoil_epochs * one_of(dice, &[1, 1, 2, 4, 7, 17, 31, 47, 67, 131, 257]),
        steady_spoilers: one_of(dice, &[0, 0, 7, 12, 13]),
        hold: one_of(dice, &[&[Hold::UntilSigned; 3], Hold::value_variants()].concat()),
    }
}

/// The schedules with their late epochs, the worst first.
fn rank(schedules: &[Habits], seeds: &Range<u64>, threads: u64) -> Vec<(u64, Habits)> {
    let mut ranked = Vec::from_iter(schedules.iter().map(|it| (0, *it)));
    thread::scope(|scope| {
        let spawn = |thread| {
            let own = seeds.clone().filter(move |seed| seed % threads == thread);
            scope.spawn(|| Vec::from_iter(own.map(|seed| late_epochs(schedules, seed))))
        };
        for thread in Vec::from_iter((0..threads).map(spawn)) {
            for counts in thread.join().expect("the model panicked") {
                ranked.iter_mut().zip(counts).for_each(|((sum, _), late)| *sum += late);
            }
        }
    });
    ranked.sort_by_key(|(late, _)| Reverse(*late));
    ranked
}

fn options(habits: &Habits) -> String {
    let Habits { reporters, abstainers, spoil_epochs, cycle_epochs, steady_spoilers, hold } =
        habits;
    let hold = hold.to_possible_value().expect("every way to hold a share has a name");
    format!(
        "--reporters {reporters} --abstainers {abstainers} --spoil-epochs {spoil_epochs} \
         --cycle-epochs {cycle_epochs} --steady-spoilers {steady_spoilers} --hold {}",
        hold.get_name()
    )
}
