//! Who has let a coordinator down, and so whom it calls last (S7).
//!
//! A coordinator cannot tell a liar from a station whose radio has stalled. So blame only orders
//! the choice of signers: it excludes nobody, and can always be lived down.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};

/// A share is due so many Δ after its call. That leaves a timely station time for its own waits.
pub(super) const DELTAS_TO_ANSWER: u64 = 4;
/// So many winning shares erase one strike.
const STRIKE: u8 = 4;
/// The same for a strike that falls while the subject is unsigned. Another attempt soon gets past one
/// stalled radio, so this marks the signings that liars have held up. An honest station is caught in one
/// of 16 of those, and with a higher price it could not keep up (journal/on-time-among-liars.md).
const HEAVY_STRIKE: u8 = 16;

/// What a coordinator remembers from one signature to the next, and saves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// How many winning shares each station must give to have a clean record.
    pub strikes: BTreeMap<NodeKey, u8>,
    /// The slot of the sharing that is tried at once, beside the newest (S5).
    pub last_signed_with: u64,
}

impl Memory {
    /// The lower, the sooner the station is called.
    pub fn record_of(&self, station: &NodeKey) -> u8 {
        self.strikes.get(station).copied().unwrap_or(0)
    }

    /// The shares of these stations have made a signature.
    pub fn reward(&mut self, winners: &[NodeKey]) {
        self.strikes.retain(|station, strikes| {
            *strikes = strikes.saturating_sub(winners.contains(station).into());
            *strikes > 0
        });
    }
}

/// The shares that stations owe one coordinator for one subject.
///
/// A debt outlasts the signature. Otherwise a liar could spoil one attempt, and keep a clean record
/// because another attempt won.
#[derive(Default)]
pub struct Debts {
    /// By station and sharing.
    due_ms: BTreeMap<(NodeKey, u64), u64>,
    /// One stall must not count twice.
    struck: BTreeSet<NodeKey>,
    /// Whether the coordinator holds the signature.
    pub is_signed: bool,
}

impl Debts {
    /// Returns when the shares are due.
    pub fn on_call(
        &mut self,
        now_ms: u64,
        delta_ms: u64,
        signers: &[NodeKey],
        sharing: u64,
    ) -> u64 {
        let due_ms = now_ms + DELTAS_TO_ANSWER * delta_ms;
        self.due_ms.extend(signers.iter().map(|station| ((*station, sharing), due_ms)));
        due_ms
    }

    pub fn on_share(&mut self, station: NodeKey, sharing: u64) {
        self.due_ms.remove(&(station, sharing));
    }

    /// A station that holds the signature gives no more shares, and answers with the signature.
    pub fn on_signature(&mut self, station: NodeKey) {
        if self.is_signed {
            self.due_ms.retain(|(debtor, _), _| *debtor != station);
        }
    }

    pub fn strike(&mut self, station: NodeKey, memory: &mut Memory) {
        if self.struck.insert(station) {
            let price = if self.is_signed { STRIKE } else { HEAVY_STRIKE };
            memory.strikes.insert(station, memory.record_of(&station).saturating_add(price));
        }
    }

    /// Gives a strike for each share that is overdue.
    pub fn wake(&mut self, now_ms: u64, memory: &mut Memory) {
        let overdue = Vec::from_iter(self.due_ms.extract_if(.., |_, due_ms| *due_ms <= now_ms));
        overdue.into_iter().for_each(|((station, _), _)| self.strike(station, memory));
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.due_ms.values().copied().min()
    }
}
