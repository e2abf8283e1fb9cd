//! The schedule of `patient` liars: who reports late, and who spoils the signing, when and how.

use std::str::FromStr;

use basin_reading::Epoch;
use clap::{Parser, ValueEnum, value_parser};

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
#[derive(Parser, Clone, Copy, Debug, PartialEq, Eq)]
#[command(next_help_heading = "Habits of `patient` liars")]
pub struct Habits {
    /// They follow the rules in so many of the reach's first epochs, and so begin with clean records.
    #[arg(long, default_value_t = Self::USUAL.quiet_epochs)]
    pub quiet_epochs: u64,
    /// So many report on time, in turn, and so can be picked for the first attempt. The rest report
    /// once the wait is over, which keeps them awaited.
    #[arg(long, default_value_t = Self::USUAL.reporters)]
    pub reporters: usize,
    /// So many are late in every epoch and take no turn.
    #[arg(long, default_value_t = Self::USUAL.steadily_late)]
    pub steadily_late: usize,
    /// The turn moves on once in so many epochs.
    #[arg(long, default_value_t = Self::USUAL.turn_epochs, value_parser = value_parser!(u64).range(1..))]
    pub turn_epochs: u64,
    /// The turn moves on by so many liars.
    #[arg(long, default_value_t = Self::USUAL.stride)]
    pub stride: u64,
    /// A late report leaves so long after the tick, unless the proposal has come by then.
    #[arg(long)]
    pub report_at_ms: Option<u64>,
    /// They are late in so many epochs running, at the start of each cycle of waits. Turns move only then.
    #[arg(long, default_value_t = Self::USUAL.wait_epochs, value_parser = value_parser!(u64).range(1..))]
    pub wait_epochs: u64,
    #[arg(long, default_value_t = Self::USUAL.wait_cycle_epochs, value_parser = value_parser!(u64).range(1..))]
    pub wait_cycle_epochs: u64,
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
    /// A spoiler answers so many of each coordinator's calls well in an epoch, before it spoils one.
    #[arg(long, default_value_t = Self::USUAL.good_answers)]
    pub good_answers: usize,
    /// They stop spoiling at the deadline, so that the others' records stay clean for the next epoch.
    #[arg(long)]
    pub relent: bool,
    /// A lying witness votes as an honest one does, but sends its precommit so much later.
    #[arg(long)]
    pub precommit_after_ms: Option<u64>,
}

impl Habits {
    pub const USUAL: Self = Self {
        quiet_epochs: 0,
        reporters: 1,
        steadily_late: 0,
        turn_epochs: 1,
        stride: 1,
        report_at_ms: None,
        wait_epochs: 1,
        wait_cycle_epochs: 1,
        abstainers: 0,
        spoil_epochs: 1,
        cycle_epochs: 1,
        steady_spoilers: 0,
        hold: Hold::UntilSigned,
        good_answers: 0,
        relent: false,
        precommit_after_ms: None,
    };

    /// At least two are late, since the witnesses need not wait for the last report.
    pub fn reports_late(&self, epoch: Epoch, rank: usize, liars: usize) -> bool {
        let is_waiting = epoch % self.wait_cycle_epochs < self.wait_epochs;
        is_waiting && self.place(epoch, rank, liars) >= self.reporters.min(liars.saturating_sub(2))
    }

    pub fn abstains(&self, epoch: Epoch, rank: usize, liars: usize) -> bool {
        self.place(epoch, rank, liars) >= liars.saturating_sub(self.abstainers)
    }

    pub fn spoils(&self, epoch: Epoch, rank: usize) -> bool {
        rank < self.steady_spoilers || epoch % self.cycle_epochs < self.spoil_epochs
    }

    /// The liar's place in the order of turns. The last places are the late ones.
    fn place(&self, epoch: Epoch, rank: usize, liars: usize) -> usize {
        let taking_turns = liars.saturating_sub(self.steadily_late) as u64;
        if rank as u64 >= taking_turns {
            return rank;
        }
        let (cycles, rest) = (epoch / self.wait_cycle_epochs, epoch % self.wait_cycle_epochs);
        let turns = (cycles * self.wait_epochs + rest) / self.turn_epochs;
        ((rank as u64 + turns % taking_turns * self.stride) % taking_turns) as usize
    }
}

/// From options as on a command line.
impl FromStr for Habits {
    type Err = clap::Error;

    fn from_str(options: &str) -> Result<Self, clap::Error> {
        Self::try_parse_from(["habits"].into_iter().chain(options.split_whitespace()))
    }
}
