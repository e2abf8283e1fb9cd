//! When a reach's epochs begin and end.

/// The number of an epoch: periods since 1970.
pub type Epoch = u64;

/// A reach's beat. All times are Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "roster", derive(serde::Serialize, serde::Deserialize))]
pub struct Schedule {
    pub period_ms: u64,
    pub phase_ms: u64,
}

impl Schedule {
    /// When the epoch starts. Saturates, because hostile peers name any epoch they like.
    pub fn tick_ms(self, epoch: Epoch) -> u64 {
        epoch.saturating_mul(self.period_ms).saturating_add(self.phase_ms)
    }

    /// When the epoch ends: the next tick.
    pub fn deadline_ms(self, epoch: Epoch) -> u64 {
        self.tick_ms(epoch.saturating_add(1))
    }

    /// The epoch that is open at this time.
    pub fn epoch_at(self, time_ms: u64) -> Epoch {
        time_ms.saturating_sub(self.phase_ms) / self.period_ms.max(1)
    }
}
