//! The authority's orders, which alone change who is in a roster.
//!
//! An order names the generation whose roster its signer saw. A swap is good only while no other
//! has been carried out since, so it cannot be replayed, and of two rivals only one can ever take
//! effect. Refreshes and repairs in between do not spoil it. Nothing but its expiry spoils an order
//! to retire: it leaves the generation that it names and all later ones, however often it is obeyed.

use basin_reading::{Member, ReachId, Roster, Signature};
use serde::{Deserialize, Serialize};

use super::Charge;
use crate::identity::verify;
use crate::seats::{Seat, seat_of};
use crate::statement::encode;
use crate::{Charter, Identity};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub reach: ReachId,
    pub generation: u64,
    pub issued_ms: u64,
    /// No ceremony starts for it after this.
    pub expires_ms: u64,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Give the place of the named station or witness to another.
    Swap { outgoing: String, incoming: Member },
    /// Erase the shares of every generation before the order's.
    Retire,
}

/// An order with a signature, which is worth nothing until [`SignedOrder::verify`] passes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this is not an order")]
    Malformed,
    #[error("the order is forged: the authority did not sign it")]
    Forged,
    #[error("the order is for reach {0}")]
    OtherReach(ReachId),
    #[error("this station does not know the reach's key and roster yet")]
    NoKey,
    #[error("the order names generation {named}, but this station knows only {known} so far")]
    Early { named: u64, known: u64 },
    #[error("the order is stale or replayed: it names generation {named}, superseded by {since}")]
    Stale { named: u64, since: u64 },
    #[error("the order is stale: it has expired")]
    Expired,
    #[error("{0} is not in the roster")]
    NoSuchMember(String),
    #[error("the name, key or address of {0} is already in the roster")]
    AlreadySeated(String),
    #[error("the incoming member's name or address is not one short word")]
    BadMember,
    #[error("the order conflicts with one that is being carried out, to {0}")]
    Conflict(String),
}

impl Order {
    pub fn sign(self, authority: &Identity) -> SignedOrder {
        SignedOrder { signature: authority.sign(&self.signed_bytes()), order: self }
    }

    fn signed_bytes(&self) -> Vec<u8> {
        [b"basin order v1\n".as_slice(), &encode(self)].concat()
    }

    /// Whether the order can be carried out now, by the generation of this roster and charge.
    pub fn check(&self, roster: &Roster, charge: &Charge, now_ms: u64) -> Result<(), Refusal> {
        let (named, known) = (self.generation, roster.generation);
        let since = if self.change == Change::Retire { 0 } else { charge.seated_since };
        match () {
            () if known == 0 => Err(Refusal::NoKey),
            () if named > known => Err(Refusal::Early { named, known }),
            () if named < since => Err(Refusal::Stale { named, since }),
            () if now_ms > self.expires_ms => Err(Refusal::Expired),
            () => self.change.apply(&mut roster.clone()).map(drop),
        }
    }
}

impl Change {
    /// Changes the roster's members, and returns the station's seat that changed hands, if any.
    pub fn apply(&self, roster: &mut Roster) -> Result<Option<Seat>, Refusal> {
        let Self::Swap { outgoing, incoming } = self else { return Ok(None) };
        if !incoming.is_well_formed() {
            return Err(Refusal::BadMember);
        }
        // A successor may take over the outgoing member's address, but never its name or key.
        let clashes = |member: &Member| {
            let same_address = member.peer == incoming.peer && member.name != *outgoing;
            same_address || member.name == incoming.name || member.key == incoming.key
        };
        if roster.members().any(clashes) {
            return Err(Refusal::AlreadySeated(incoming.name.clone()));
        }
        let mut members = roster.stations.iter_mut().chain(&mut roster.witnesses);
        let place = members.find(|member| member.name == *outgoing);
        *place.ok_or_else(|| Refusal::NoSuchMember(outgoing.clone()))? = incoming.clone();
        Ok(seat_of(&roster.stations, &incoming.key))
    }
}

impl std::fmt::Display for Change {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Swap { outgoing, incoming } => write!(f, "swap {outgoing} for {}", incoming.name),
            Self::Retire => f.write_str("erase old shares"),
        }
    }
}

impl SignedOrder {
    const MAX_BYTES: usize = 2048;

    /// The body of `POST /v1/reaches/{reach}/orders`.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Refusal> {
        match postcard::take_from_bytes(bytes) {
            Ok((order, [])) if bytes.len() <= Self::MAX_BYTES => Ok(order),
            _ => Err(Refusal::Malformed),
        }
    }

    pub fn verify(&self, charter: &Charter) -> Result<(), Refusal> {
        if !verify(&charter.authority, &self.order.signed_bytes(), &self.signature) {
            return Err(Refusal::Forged);
        }
        if self.order.reach != charter.reach {
            return Err(Refusal::OtherReach(self.order.reach));
        }
        Ok(())
    }
}
