//! A reach's settings, as the commands that choose them read and check them.

use std::fmt;
use std::str::FromStr;

use basin_cluster::Timing;
use basin_node::measurement::parse_whole_mm;
use basin_reading::Quorum;

use crate::shared::system::note;

#[derive(Clone, Copy)]
pub struct Tolerance(pub Option<u32>);

impl FromStr for Tolerance {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "off" => Ok(Self(None)),
            mm => {
                let whole = || parse_whole_mm(mm).ok()?.try_into().ok();
                let mm = mm.parse().ok().or_else(whole);
                mm.map(|mm| Self(Some(mm))).ok_or("it takes whole millimetres, or \"off\"")
            }
        }
    }
}

impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.map_or("off".to_owned(), |mm| mm.to_string()).fmt(f)
    }
}

/// Warns of sizes and timings at which liars can delay or block an epoch.
pub fn warn_of_weak_settings(period_ms: u64, stations: usize, timing: Timing) {
    let safe_ms = timing.safe_period_ms(Quorum::of(stations));
    if period_ms < safe_ms {
        note(format_args!(
            "warning: liars can make an epoch late unless --period-ms is at least {safe_ms}, or \
             --delta-ms is smaller"
        ));
    }
    if !stations.is_multiple_of(2) {
        note(format_args!(
            "warning: with an odd number of stations, one gauge that is over the tolerance from the \
             rest stops a reach while {} others are out, and the disk of one leaver can give the liars \
             the key. One more station prevents both",
            stations / 2
        ));
    }
}
