//! The reasons that a station has to hold a ceremony, and since when it has known each.
//!
//! A ceremony that only some honest stations joined could be completed by the liars, and would
//! leave the others without shares. So a cause is something that can be shown to others, and whoever
//! learns one passes it on. A station joins attempts for any cause that it knows, but stands behind
//! the result only if it knew the cause a round sooner, by when every honest station had it too.

use std::collections::BTreeMap;

use basin_reading::Signature;
use serde::{Deserialize, Serialize};

use super::order::{Refusal, SignedOrder};
use super::{Charge, Reign};
use crate::Identity;
use crate::identity::verify;
use crate::seats::Seat;
use crate::statement::Digest;

/// Shares are renewed when they are this old, even if nothing else has happened.
pub const REFRESH_MS: u64 = 24 * 60 * 60 * 1000;

/// A station's word that it has no share of one generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plea {
    pub seat: Seat,
    /// How the generation's digest begins, so that a plea for another is not taken for a forgery.
    generation: [u8; 8],
    pub signature: Signature,
}

impl Plea {
    pub fn new(identity: &Identity, seat: Seat, generation: &Digest) -> Self {
        let signature = identity.sign(&Self::signed_bytes(generation));
        Self { seat, generation: std::array::from_fn(|at| generation[at]), signature }
    }

    pub(super) fn is_for(&self, reign: &Reign) -> bool {
        reign.sharing.is_some() && reign.digest.starts_with(&self.generation)
    }

    pub(super) fn is_genuine(&self, reign: &Reign) -> bool {
        let station = reign.roster.stations.get(usize::from(self.seat));
        station
            .is_some_and(|it| verify(&it.key, &Self::signed_bytes(&reign.digest), &self.signature))
    }

    fn signed_bytes(generation: &Digest) -> Vec<u8> {
        [b"basin plea v1\n".as_slice(), generation].concat()
    }
}

/// A reason to hold a ceremony.
pub struct Cause<'a> {
    /// Without one the roster stays as it is: a founding, a refresh or a repair.
    pub order: Option<&'a SignedOrder>,
    pub since_ms: u64,
}

#[derive(Default)]
pub struct Causes {
    swap: Option<(SignedOrder, u64)>,
    pleas: BTreeMap<Seat, Heard>,
}

struct Heard {
    plea: Plea,
    heard_ms: u64,
    /// Until when its seat must wait.
    paused_ms: u64,
}

impl Heard {
    /// With the time from which it is heeded, by an attempt that has this head start on the pause.
    fn dated(&self, head_start_ms: u64) -> (Plea, u64) {
        (self.plea, self.heard_ms.max(self.paused_ms.saturating_sub(head_start_ms)))
    }
}

impl Causes {
    pub fn swap(&self) -> Option<&SignedOrder> {
        self.swap.as_ref().map(|(order, _)| order)
    }

    /// Takes a checked order, and says whether it is news. Of two rivals every station comes to
    /// prefer the same one, the earlier.
    pub fn take_swap(&mut self, order: &SignedOrder, now_ms: u64) -> Result<bool, Refusal> {
        let rank = |it: &SignedOrder| (it.order.issued_ms, it.signature);
        match self.swap() {
            Some(held) if held == order => Ok(false),
            Some(held) if rank(held) < rank(order) => {
                Err(Refusal::Conflict(held.order.change.to_string()))
            }
            _ => {
                self.swap = Some((order.clone(), now_ms));
                Ok(true)
            }
        }
    }

    pub fn drop_swap(&mut self) {
        self.swap = None;
    }

    pub fn has_plea(&self, seat: Seat) -> bool {
        self.pleas.contains_key(&seat)
    }

    pub fn plea_of(&self, seat: Seat) -> Option<Plea> {
        self.pleas.get(&seat).map(|it| it.plea)
    }

    /// Takes a genuine plea.
    pub fn take_plea(&mut self, plea: Plea, reign: &Reign, now_ms: u64) {
        let is_debtor = reign.charge.debtors(reign.from_ms).contains(plea.seat);
        let pause_ms =
            if is_debtor || reign.charge.is_crowded() { Charge::REPAIR_PAUSE_MS } else { 0 };
        let (heard_ms, paused_ms) = (now_ms.max(reign.from_ms), reign.from_ms + pause_ms);
        self.pleas.insert(plea.seat, Heard { plea, heard_ms, paused_ms });
    }

    pub fn drop_pleas(&mut self) {
        self.pleas.clear();
    }

    /// The plea that has been heeded longest, and since when.
    pub fn first_plea(&self, head_start_ms: u64) -> Option<(Plea, u64)> {
        self.pleas.values().map(|it| it.dated(head_start_ms)).min_by_key(|(_, since_ms)| *since_ms)
    }

    /// The plea that this station names in an attempt, and that its seat is billed for.
    pub fn plea_to_bill(&self, me: Option<Seat>, now_ms: u64, head_start_ms: u64) -> Option<Plea> {
        let own = me.and_then(|me| Some(self.pleas.get(&me)?.dated(head_start_ms)));
        let mut pleas = own.into_iter().chain(self.first_plea(head_start_ms));
        pleas.find(|(_, since_ms)| *since_ms <= now_ms).map(|(plea, _)| plea)
    }

    /// The most pressing first. The last may lie in the future.
    pub fn all(&self, reign: &Reign, head_start_ms: u64) -> impl Iterator<Item = Cause<'_>> {
        let due_ms = reign.from_ms + if reign.sharing.is_some() { REFRESH_MS } else { 0 };
        let since_ms =
            self.first_plea(head_start_ms).map_or(due_ms, |(_, since_ms)| since_ms.min(due_ms));
        let swap =
            self.swap.iter().map(|(it, since_ms)| Cause { order: Some(it), since_ms: *since_ms });
        swap.chain([Cause { order: None, since_ms }])
    }
}
