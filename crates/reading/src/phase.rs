//! How far a reach has come on its way to being closed for good (O16).

use crate::{Epoch, Roster, Schedule};

/// Match on this with no wildcard, so that a forgotten case fails to compile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReachPhase {
    Open,
    /// The closing is enacted, and readings go on until its date. The reach takes no further order.
    Closing,
    /// The readings have ended, but the stations are still needed to sign the last page.
    AwaitingLastPage,
    /// The last page is signed, or the time for that is over. Nothing more will come.
    Closed,
}

impl ReachPhase {
    /// Nodes stay so long after the closing's date, for those that still lack an outcome or the last page.
    pub const LINGER_EPOCHS: u64 = 24;
    /// After the closing's date, the nodes keep the key so long for the last page.
    pub const LAST_PAGE_MS: u64 = 86_400_000;

    /// `last_paged` ends the newest page that is known. The last page proves the end, whatever the
    /// clock says.
    pub fn of(
        closed_from: Option<Epoch>,
        schedule: Schedule,
        now_ms: u64,
        last_paged: Option<Epoch>,
    ) -> Self {
        let Some(end) = closed_from else { return Self::Open };
        match now_ms.checked_sub(schedule.tick_ms(end)) {
            _ if last_paged.is_some_and(|last| last.saturating_add(1) >= end) => Self::Closed,
            None => Self::Closing,
            Some(..Self::LAST_PAGE_MS) => Self::AwaitingLastPage,
            Some(Self::LAST_PAGE_MS..) => Self::Closed,
        }
    }

    /// Whether the reach has no further readings.
    pub fn has_ended(self) -> bool {
        match self {
            Self::Open | Self::Closing => false,
            Self::AwaitingLastPage | Self::Closed => true,
        }
    }
}

impl Roster {
    /// Whether no closing is enacted, if this is the newest roster. Only such a reach takes orders, so
    /// only its authority and its witnesses are the basin's present ones.
    pub fn is_open(&self) -> bool {
        self.annex.closed_from.is_none()
    }

    /// The reach's phase, if this is its newest roster.
    pub fn phase(&self, now_ms: u64, last_paged: Option<Epoch>) -> ReachPhase {
        ReachPhase::of(self.annex.closed_from, self.schedule, now_ms, last_paged)
    }
}
