//! Asking again: when, and whom.

use basin_reading::{NodeKey, Roster};

/// A wait that doubles from 2Δ up to a period. A new one is due at once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    due_ms: u64,
    tries: u32,
}

impl Backoff {
    /// First due at this time.
    pub fn from(due_ms: u64) -> Self {
        Self { due_ms, tries: 0 }
    }

    pub fn due_ms(self) -> u64 {
        self.due_ms
    }

    /// There is something new to try: the waits begin again.
    pub fn hasten(&mut self, now_ms: u64, roster: &Roster) {
        *self = Self::from(self.due_ms.min(now_ms + 2 * roster.settings.delta_ms));
    }

    /// Whether to try now. If so, the next wait begins.
    pub fn fire(&mut self, now_ms: u64, roster: &Roster) -> bool {
        if now_ms < self.due_ms {
            return false;
        }
        let wait_ms = (2 * roster.settings.delta_ms) << self.tries.min(16);
        self.due_ms = now_ms + wait_ms.min(roster.schedule.period_ms);
        self.tries = self.tries.saturating_add(1);
        true
    }
}

/// Asks twice as many at each try, so that liars who keep silent cost only a few tries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rotation {
    helpful: Option<NodeKey>,
    asked: usize,
}

impl Rotation {
    /// Whom to ask next. Nobody once all have been asked, and then it begins again.
    pub fn next(&mut self, candidates: &[NodeKey]) -> Vec<NodeKey> {
        let mut order = candidates.to_vec();
        order.sort_by_key(|key| Some(*key) != self.helpful);
        let batch: Vec<_> = order.into_iter().skip(self.asked).take(self.asked + 1).collect();
        self.asked = if batch.is_empty() { 0 } else { self.asked + batch.len() };
        batch
    }

    /// For another question.
    pub fn restart(&mut self) {
        self.asked = 0;
    }

    /// This one gave something new, and is asked first from now on.
    pub fn helped(&mut self, peer: NodeKey) {
        *self = Self { helpful: Some(peer), asked: 0 };
    }
}
