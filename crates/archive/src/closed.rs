//! A closed reach has no further epochs, so a server awaits none, and needs no witness to serve the rest (O16).

use basin_reading::{Epoch, ReachPhase};

use crate::Archive;
use crate::present::Confirmed;

impl Archive {
    /// The first epoch that the reach never has, once its closing is enacted.
    pub fn closed_from(&self) -> Option<Epoch> {
        self.roster_at(Epoch::MAX)?.annex.closed_from
    }

    /// The epoch of this time, which stops at the closing.
    pub fn epoch_at(&self, time_ms: u64) -> Epoch {
        self.schedule().epoch_at(time_ms).min(self.closed_from().unwrap_or(Epoch::MAX))
    }

    pub fn phase(&self) -> ReachPhase {
        let Some(closing) = self.roster_at(Epoch::MAX).filter(|it| !it.is_open()) else {
            return ReachPhase::Open;
        };
        closing.phase(self.present_ms(), self.newest_page().map(|it| it.page.last_epoch))
    }

    /// Whether the reach has no further readings.
    pub fn has_closed(&self) -> bool {
        self.phase().has_ended()
    }

    /// Whether it holds every outcome from its newest reading to the closing. No witness can then have
    /// news for it, and none may be awake to say so.
    pub fn holds_the_end(&self) -> bool {
        self.closed_from().is_some_and(|end| self.holds_all_between_latest_and(end))
    }

    /// Whether it holds the last page. That proves that there is no news, whatever any clock says.
    pub fn is_final(&self) -> bool {
        self.closed_from()
            .is_some_and(|end| self.newest_page().is_some_and(|it| it.page.last_epoch + 1 >= end))
    }

    /// Whether it need put no more questions about the present. For a while after the last page, a
    /// witness still passes on those of the relays, which get that page later.
    pub(crate) fn is_past_questions(&self) -> bool {
        let now = self.schedule().epoch_at(self.present_ms());
        self.is_final()
            && self.closed_from().is_some_and(|end| now >= end + ReachPhase::LINGER_EPOCHS)
    }

    /// What the witnesses would confirm for ever.
    pub(crate) fn confirmed_for_good(&self) -> Option<Confirmed> {
        let first_open = match self.phase() {
            ReachPhase::Open | ReachPhase::Closing | ReachPhase::AwaitingLastPage => return None,
            // The clock alone, which may be wrong, confirms nothing.
            ReachPhase::Closed => {
                self.closed_from().filter(|_| self.is_final() || self.holds_the_end())?
            }
        };
        let roster = self.roster_at(Epoch::MAX)?;
        let time_ms = self.present_ms();
        Some(Confirmed { roster, time_ms, clocks_ms: Vec::new(), first_open, is_complete: true })
    }
}
