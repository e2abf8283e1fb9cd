//! What a witness's connections have lost, by which it tells that its link is full (L3).
//!
//! Only a hole among the numbers of packets that have come counts. So a dead peer, a cut and a slow answer are no loss.

use std::iter::Sum;
use std::ops::AddAssign;

use basin_reading::NodeKey;

/// Of sealed packets, in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    pub packets: u32,
    /// Of those.
    pub lost: u32,
}

impl Loss {
    pub fn part(self) -> f64 {
        f64::from(self.lost) / f64::from(self.packets.max(1))
    }
}

impl AddAssign for Loss {
    fn add_assign(&mut self, other: Self) {
        self.packets = self.packets.saturating_add(other.packets);
        self.lost = self.lost.saturating_add(other.lost);
    }
}

impl Sum for Loss {
    fn sum<I: Iterator<Item = Self>>(losses: I) -> Self {
        let mut sum = Self::default();
        losses.for_each(|it| sum += it);
        sum
    }
}

#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// Of every kind.
    pub received_packets: u64,
    pub stations: Loss,
    /// Each of the other witnesses, be it heard or not.
    pub witnesses: Vec<(NodeKey, Loss)>,
}

impl Losses {
    pub(crate) fn add(&mut self, peer: NodeKey, is_witness: bool, loss: Loss) {
        match self.witnesses.iter_mut().find(|(key, _)| is_witness && *key == peer) {
            Some((_, sum)) => *sum += loss,
            None => self.stations += loss,
        }
    }

    pub(crate) fn take(&mut self) -> Self {
        let witnesses = self.witnesses.iter().map(|(key, _)| (*key, Loss::default())).collect();
        std::mem::replace(self, Self { witnesses, ..Self::default() })
    }
}
