//! Who has let a coordinator down, and so whom it calls last (S7).
//!
//! A coordinator cannot tell a liar from a station whose radio has stalled. So blame only orders
//! the choice of signers: it excludes nobody, and can always be lived down.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use basin_reading::NodeKey;
use serde::{Deserialize, Serialize};

/// A share is due so many Δ after its call. That leaves a timely station time for its own waits.
pub(super) const DELTAS_TO_ANSWER: u64 = 4;
/// So many winning shares erase one strike.
const STRIKE: u8 = 4;
/// The same for a bad share, and in a signing that takes over 4Δ. Another attempt soon gets past one
/// stalled radio, so those are the signings that liars have held up. An honest station is caught in one
/// of 16 of those, and with a higher price it could not keep up
/// (journal/agreement/on-time-among-liars.md).
const HEAVY_STRIKE: u8 = 16;

/// What a coordinator remembers from one signature to the next, and saves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// How many winning shares each station must give to have a clean record.
    pub strikes: BTreeMap<NodeKey, u8>,
    /// The slot of the sharing that is tried at once, beside the newest (S5).
    pub last_signed_with: u64,
    /// The signers of the last signature that it made. A liar that has not been tried yet has as clean a record.
    #[serde(skip)]
    pub last_winners: Vec<NodeKey>,
}

impl Memory {
    /// The lower, the sooner the station is called.
    pub fn record_of(&self, station: &NodeKey) -> u8 {
        self.strikes.get(station).copied().unwrap_or(0)
    }

    /// The shares of these stations have made a signature.
    pub fn reward(&mut self, winners: &[NodeKey]) {
        self.last_winners = winners.to_vec();
        self.strikes.retain(|station, strikes| {
            *strikes = strikes.saturating_sub(winners.contains(station).into());
            *strikes > 0
        });
    }
}

/// The offers and shares that stations owe one coordinator for one subject.
///
/// A share stays owed after the signature. Otherwise a liar could spoil one attempt, and keep a clean
/// record because another attempt won.
#[derive(Default)]
pub struct Debts {
    /// Those that have offered no nonce. Unless they were blamed too, liars could take turns to spoil
    /// while the rest stay away, and each would look no worse than an honest station.
    absent: BTreeSet<NodeKey>,
    /// When the offers are due, until that time has come. The signing is then slow.
    offers_due_ms: Option<u64>,
    /// From each call until its share is due, by station and sharing.
    shares_ms: BTreeMap<(NodeKey, u64), Range<u64>>,
    /// One stall must not count twice.
    struck: BTreeSet<NodeKey>,
    is_signed: bool,
}

impl Debts {
    /// The coordinator begins, among these holders. Returns when their offers are due.
    pub fn on_begin(&mut self, now_ms: u64, delta_ms: u64, holders: Vec<NodeKey>) -> u64 {
        self.absent.extend(holders);
        *self.offers_due_ms.insert(now_ms + DELTAS_TO_ANSWER * delta_ms)
    }

    pub fn on_offer(&mut self, station: NodeKey) {
        self.absent.remove(&station);
    }

    /// Returns when the shares are due.
    pub fn on_call(
        &mut self,
        now_ms: u64,
        delta_ms: u64,
        signers: &[NodeKey],
        sharing: u64,
    ) -> u64 {
        let due_ms = now_ms + DELTAS_TO_ANSWER * delta_ms;
        self.shares_ms.extend(signers.iter().map(|station| ((*station, sharing), now_ms..due_ms)));
        due_ms
    }

    pub fn on_share(&mut self, station: NodeKey, sharing: u64) {
        self.shares_ms.remove(&(station, sharing));
    }

    /// The coordinator holds the signature. A spoiler would hand its share in now, and so each share
    /// that has used up half its time is a strike already.
    pub fn on_signed(&mut self, now_ms: u64, memory: &mut Memory) {
        if !std::mem::replace(&mut self.is_signed, true) {
            let price = if self.offers_due_ms.take().is_some() { STRIKE } else { HEAVY_STRIKE };
            self.strike_late(|it| it.start.midpoint(it.end) <= now_ms, price, memory);
        }
    }

    pub fn is_signed(&self) -> bool {
        self.is_signed
    }

    /// A station that holds the signature gives no more shares, and answers with the signature.
    pub fn on_signature_from(&mut self, station: NodeKey) {
        if self.is_signed {
            self.shares_ms.retain(|(debtor, _), _| *debtor != station);
        }
    }

    pub fn forgive_shares(&mut self) {
        self.shares_ms.clear();
    }

    pub fn on_bad_share(&mut self, station: NodeKey, memory: &mut Memory) {
        self.strike(station, HEAVY_STRIKE, memory);
    }

    /// Gives a strike for each offer and share that is overdue.
    pub fn wake(&mut self, now_ms: u64, memory: &mut Memory) {
        if self.offers_due_ms.take_if(|due_ms| *due_ms <= now_ms).is_some() {
            for station in std::mem::take(&mut self.absent) {
                self.strike(station, HEAVY_STRIKE, memory);
            }
        }
        let price = if self.is_signed { STRIKE } else { HEAVY_STRIKE };
        self.strike_late(|it| it.end <= now_ms, price, memory);
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.shares_ms.values().map(|it| it.end).chain(self.offers_due_ms).min()
    }

    fn strike_late(
        &mut self,
        is_late: impl Fn(&Range<u64>) -> bool,
        price: u8,
        memory: &mut Memory,
    ) {
        let late = Vec::from_iter(self.shares_ms.extract_if(.., |_, it| is_late(it)));
        late.into_iter().for_each(|((station, _), _)| self.strike(station, price, memory));
    }

    fn strike(&mut self, station: NodeKey, price: u8, memory: &mut Memory) {
        if self.struck.insert(station) {
            memory.strikes.insert(station, memory.record_of(&station).saturating_add(price));
        }
    }
}
