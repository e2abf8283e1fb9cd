//! What a witness signs for `basin fleet` once an epoch.

use basin_reading::{Epoch, Roster};
use serde::{Deserialize, Serialize};

use super::{Cause, State};
use crate::agreement::statistic::{Weighted, statistic};
use crate::orders::List;
use crate::report::KeyReport;
use crate::seats::{Seat, Seats};
use crate::statement::{Signed, Statement};
use crate::vitals::{Vitals, Word};

/// One witness's view of one reach. It is signed in the scope of the roster in force, whose seats
/// it names, because the tools ask for it over plain HTTP.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    pub generation: u64,
    pub time_ms: u64,
    /// The witness's own.
    pub vitals: Vitals,
    /// Whether it may vote on the open epoch (C5), with the others' time and at its listed address.
    pub votes: bool,
    /// The newest epoch that it holds a signed reading of.
    pub signed: Option<Epoch>,
    /// The other witnesses that it hears.
    pub witnesses: Seats,
    /// The stations whose signed report for the open epoch it has.
    pub current: Seats,
    /// By seat. Empty until the witness has run for long enough to tell.
    pub stations: Vec<StationHealth>,
    pub spread: Option<Spread>,
    pub keys: KeyReport,
    /// The adopted list of orders, while any of its steps is pending.
    pub list: Option<Signed<List>>,
}

impl Statement for HealthReport {
    const KIND: &'static str = "health report";
}

impl HealthReport {
    /// A witness that has parked the reach signs a report only once in so many epochs (L2).
    pub const PARKED_EPOCHS: u32 = 12;

    pub fn count(&self, state: State) -> usize {
        self.stations.iter().filter(|it| it.cause.state() == state).count()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationHealth {
    pub cause: Cause,
    /// When its state began, or when this witness began to watch it if that is later.
    pub since_ms: u64,
    /// The last that it has told this witness.
    pub word: Option<Word>,
}

/// How far apart the gauges were in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spread {
    /// There were enough reports, but the tolerance rule left no level to sign.
    pub blocks_signing: bool,
    pub mm: u32,
    pub lowest: Seat,
    pub highest: Seat,
}

impl Spread {
    /// The tolerance must cover the sound gauges but for the outermost at each end. So those two are
    /// left out, with the `flagged`.
    pub fn of(mut levels: Vec<(i32, Seat)>, flagged: Seats, roster: &Roster) -> Option<Self> {
        let (quorum, tolerance_mm) = (roster.quorum(), roster.settings.tolerance_mm);
        let equal = levels.iter().map(|&(level_mm, _)| Weighted { level_mm, weight: 1 }).collect();
        let blocks_signing = levels.len() >= quorum.honest_alone()
            && statistic(equal, tolerance_mm, quorum).is_none();
        levels.retain(|(_, seat)| blocks_signing || !flagged.contains(*seat));
        levels.sort_unstable();
        let inner = if levels.len() > 3 { &levels[1..levels.len() - 1] } else { &levels[..] };
        let (&(low_mm, lowest), &(high_mm, highest)) = (inner.first()?, inner.last()?);
        Some(Self { blocks_signing, mm: high_mm.abs_diff(low_mm), lowest, highest })
    }
}
