//! The states of a station, and what puts it in each.

use basin_reading::Score;
use serde::{Deserialize, Serialize};

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    Ok,
    Flagged,
    NoShare,
    Late,
    NoGauge,
    Offline,
}

impl State {
    pub const ALL: [Self; 6] =
        [Self::Ok, Self::Flagged, Self::NoShare, Self::Late, Self::NoGauge, Self::Offline];

    pub fn name(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::Flagged => "flagged",
            Self::NoShare => "no-share",
            Self::Late => "late",
            Self::NoGauge => "no-gauge",
            Self::Offline => "offline",
        }
    }
}

/// One witness's finding. It holds no text, so a lying witness cannot write on the operator's screen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Reporting,
    /// The newest page's scorecard finds fault with its levels.
    Flagged(Score),
    /// The reach has not begun to sign.
    NoKey,
    /// It has not confirmed a share of the newest sharing.
    Unconfirmed,
    /// By its own word, it has no share.
    LostShare,
    /// Most of its recent reports came about so long after the tick.
    Slow {
        delay_ms: u32,
    },
    /// Its reports keep stopping and starting.
    Unsteady,
    /// Its reports are for epochs that are over or still far off, or are not signed by it.
    Unusable,
    /// It is connected and sends no report, and does not blame its gauge.
    Unreported,
    /// It is connected and sends no report, and blames its gauge.
    GaugeFault,
    /// Its reach has a datum, and it has no table by which to convert to that.
    Uncalibrated,
    Unheard,
    Vacant,
    /// It has lately given a signature share that does not verify.
    BadShare,
    /// It has left several calls for a signature share in a row unanswered.
    GivesNoShares,
}

impl Cause {
    pub fn state(self) -> State {
        match self {
            Self::Reporting => State::Ok,
            Self::Flagged(_) | Self::BadShare | Self::GivesNoShares => State::Flagged,
            Self::NoKey | Self::Unconfirmed | Self::LostShare => State::NoShare,
            Self::Slow { .. } | Self::Unsteady | Self::Unusable | Self::Unreported => State::Late,
            Self::GaugeFault | Self::Uncalibrated => State::NoGauge,
            Self::Unheard | Self::Vacant => State::Offline,
        }
    }
}
