//! To which coordinators a signer turns, and when.
//!
//! First to the leader alone, then to four, then to so many that one is honest. Each coordinator
//! costs every signer a share, so the wider waves wait until the narrower have had their time.

use basin_reading::{Epoch, Roster};

use crate::Charter;

/// The next group of coordinators to turn to in one hearing.
#[derive(Clone, Copy, Debug)]
pub struct Wave {
    pub epoch: Epoch,
    pub number: usize,
    pub at_ms: u64,
    /// Another wave has gone out before it.
    pub follows: bool,
}

impl Wave {
    /// The wave that includes an honest coordinator for certain.
    pub const WIDEST: usize = 2;
    const WIDTHS: [usize; Self::WIDEST] = [1, 4];
    /// How long each wave has, in Δ. An honest coordinator needs four hops.
    const WAIT: u64 = 3;
    /// The wait is cut short so many Δ after the tick. Otherwise a leader could hold back its
    /// certificate and then its signature, each until the last moment, in every epoch.
    const PATIENCE: u64 = 6;

    /// When the narrow waves of an epoch's reading have had their time.
    pub fn cut_ms(epoch: Epoch, charter: &Charter) -> u64 {
        charter.schedule.tick_ms(epoch) + Self::PATIENCE * charter.delta_ms
    }

    pub fn is_widest(self) -> bool {
        self.number >= Self::WIDEST
    }

    /// The widest wave is repeated once, by a signer that lacks the permit, or had only that to go by.
    pub fn is_reminder(self) -> bool {
        self.number > Self::WIDEST
    }

    pub fn width(self, roster: &Roster) -> usize {
        let widest = roster.quorum().one_honest();
        Self::WIDTHS.get(self.number).map_or(widest, |width| widest.min(*width))
    }

    #[must_use]
    pub fn next(self, now_ms: u64, charter: &Charter) -> Self {
        let cut_ms = Self::cut_ms(self.epoch, charter);
        let due_ms = now_ms + Self::WAIT * charter.delta_ms;
        let due_ms = if now_ms < cut_ms { due_ms.min(cut_ms) } else { due_ms };
        let at_ms = if self.is_reminder() { u64::MAX } else { due_ms };
        Self { number: self.number + 1, at_ms, follows: true, ..self }
    }
}

/// The wave to start with. Slow signing is no ground to depose a leader, because liars can make any
/// coordinator slow. So a leader that has failed to coordinate stays, but is not waited for again.
#[derive(Clone, Copy, Debug, Default)]
pub struct FirstWave {
    term: u64,
    number: usize,
    until: Epoch,
}

impl FirstWave {
    /// A leader that alternates good and bad spells can slow no more than one epoch in so many.
    const EPOCHS: u64 = 256;

    pub fn at(self, term: u64, epoch: Epoch) -> usize {
        if term == self.term && epoch < self.until { self.number } else { 0 }
    }

    /// `epoch` was signed, under the leader of `term`, only once this wave had gone out.
    pub fn widen(&mut self, term: u64, epoch: Epoch, number: usize) {
        let number = number.min(Wave::WIDEST);
        if number > self.at(term, epoch) {
            *self = Self { term, number, until: epoch + Self::EPOCHS };
        }
    }
}
