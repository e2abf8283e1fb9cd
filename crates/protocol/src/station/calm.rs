//! Whether a station may save bytes on its next report (A1).
//!
//! An epoch is *calm* if it has reports to spare, and its reading comes before anybody has to wait. The
//! next one then most likely survives a lost packet, and needs no coordinator but its first. A wrong
//! guess costs that epoch a round trip at most, and no promise rests on the guess.

use basin_reading::Epoch;

use crate::agreement::Instance;
use crate::machine::Lane;
use crate::seats::Seats;

#[derive(Clone, Copy, Default)]
pub struct Calm {
    /// The last epoch whose reading came over Δ before the last call.
    quick: Option<Epoch>,
    /// The last epoch whose reading did not.
    waited: Option<Epoch>,
    /// The last epoch that had reports to spare.
    ample: Option<Epoch>,
    /// Whether the witnesses would have closed it at once even with one report fewer (A2).
    was_overfull: bool,
}

impl Calm {
    pub fn on_quick_reading(&mut self, epoch: Epoch) {
        self.quick = Some(epoch);
    }

    pub fn on_waited(&mut self, epoch: Epoch) {
        self.waited = Some(epoch);
    }

    pub fn has_waited(&self, epoch: Epoch) -> bool {
        self.waited == Some(epoch)
    }

    /// A repair gains no time where the witnesses need no one report, or wait for the last call anyway.
    pub fn lane_of_report(&self, epoch: Epoch) -> Lane {
        let has_time = self.waited.is_some_and(|slow| slow + 1 == epoch);
        let is_spare = self.was_overfull && self.precedes(epoch);
        if has_time || is_spare { Lane::Resent } else { Lane::Urgent }
    }

    pub fn on_reports(&mut self, instance: &Instance, authors: Seats) {
        self.ample = instance.has_reports_to_spare(authors).then_some(instance.epoch);
        self.was_overfull = authors.len() > instance.roster.quorum().honest_majority();
    }

    /// As if all had happened so many epochs later.
    pub fn later_by(self, epochs: u64) -> Self {
        let [quick, waited, ample] =
            [self.quick, self.waited, self.ample].map(|it| it.map(|epoch| epoch + epochs));
        Self { quick, waited, ample, ..self }
    }

    pub fn precedes(&self, epoch: Epoch) -> bool {
        self.quick == self.ample && self.quick.is_some_and(|calm| calm + 1 == epoch)
    }
}
