//! The schedule of `patient` liars: who skips its report, and who spoils the signing, when and how.

use basin_reading::Epoch;
use clap::{Args, ValueEnum, value_parser};

/// What a spoiler does with its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Hold {
    /// Hands it in as soon as the reading is signed.
    UntilSigned,
    /// Hands it in at the last moment that earns no strike.
    JustInTime,
    /// Never hands it in.
    ForGood,
    /// Hands in a bad one at once.
    Corrupt,
}

/// A liar's rank is its place among the lying stations.
#[derive(Args, Clone, Copy, Debug, PartialEq, Eq)]
#[command(next_help_heading = "Habits of `patient` liars")]
pub struct Habits {
    /// So many skip their report in each epoch. They take turns, so that all stay awaited.
    #[arg(long, default_value_t = Self::USUAL.skippers)]
    pub skippers: usize,
    /// So many offer no nonce. They take turns too, and are the skippers as far as those go.
    #[arg(long, default_value_t = Self::USUAL.abstainers)]
    pub abstainers: usize,
    /// All of them spoil in so many epochs running, at the start of each cycle.
    #[arg(long, default_value_t = Self::USUAL.spoil_epochs)]
    pub spoil_epochs: u64,
    #[arg(long, default_value_t = Self::USUAL.cycle_epochs, value_parser = value_parser!(u64).range(1..))]
    pub cycle_epochs: u64,
    /// So many spoil in the rest of the cycle too, while the others earn a good record.
    #[arg(long, default_value_t = Self::USUAL.steady_spoilers)]
    pub steady_spoilers: usize,
    #[arg(long, value_enum, default_value_t = Self::USUAL.hold)]
    pub hold: Hold,
}

impl Habits {
    pub const USUAL: Self = Self {
        skippers: 7,
        abstainers: 0,
        spoil_epochs: 1,
        cycle_epochs: 1,
        steady_spoilers: 0,
        hold: Hold::UntilSigned,
    };

    /// A station that is unheard for two epochs is no longer awaited, so a third always report.
    pub fn skips(&self, epoch: Epoch, rank: usize, liars: usize) -> bool {
        self.turn(epoch, rank, liars) < self.skippers_among(liars)
    }

    pub fn abstains(&self, epoch: Epoch, rank: usize, liars: usize) -> bool {
        self.turn(epoch, rank, liars) < self.abstainers
    }

    pub fn spoils(&self, epoch: Epoch, rank: usize) -> bool {
        rank < self.steady_spoilers || epoch % self.cycle_epochs < self.spoil_epochs
    }

    fn skippers_among(&self, liars: usize) -> usize {
        self.skippers.min(liars * 2 / 3)
    }

    /// The liar's place in a line whose skippers go to the back after each epoch.
    fn turn(&self, epoch: Epoch, rank: usize, liars: usize) -> usize {
        let step = liars - self.skippers_among(liars).max(1);
        (rank + step * (epoch % liars as u64) as usize) % liars
    }
}
