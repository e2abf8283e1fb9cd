//! The schedule of `patient` liars: who reports late, and who spoils the signing, when and how.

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
    /// So many report on time, in turn, and so can be picked for the first attempt. The rest report
    /// once the wait is over, which keeps them awaited.
    #[arg(long, default_value_t = Self::USUAL.reporters)]
    pub reporters: usize,
    /// So many offer no nonce. They take turns too, and the late reporters abstain first.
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
        reporters: 1,
        abstainers: 0,
        spoil_epochs: 1,
        cycle_epochs: 1,
        steady_spoilers: 0,
        hold: Hold::UntilSigned,
    };

    /// At least two are late, since the witnesses need not wait for the last report.
    pub fn reports_late(&self, epoch: Epoch, rank: usize, liars: usize) -> bool {
        place(epoch, rank, liars) >= self.reporters.min(liars.saturating_sub(2))
    }

    pub fn abstains(&self, epoch: Epoch, rank: usize, liars: usize) -> bool {
        place(epoch, rank, liars) >= liars.saturating_sub(self.abstainers)
    }

    pub fn spoils(&self, epoch: Epoch, rank: usize) -> bool {
        rank < self.steady_spoilers || epoch % self.cycle_epochs < self.spoil_epochs
    }
}

/// The liar's place in an order that moves on by one in each epoch.
fn place(epoch: Epoch, rank: usize, liars: usize) -> usize {
    (rank + (epoch % liars as u64) as usize) % liars
}
