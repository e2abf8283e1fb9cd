//! What stations sign for the log. All but a confirmation name no roster, and so are signed in the
//! charter's scope.

use basin_reading::{Epoch, NodeKey, Score};
use basin_threshold::{Dealing, EncryptionKey, Recipient};
use serde::{Deserialize, Serialize};

use crate::offence::Offence;
use crate::roster::{Keep, KnownRoster, Rosters};
use crate::seats::Seat;
use crate::statement::{Digest, Signatures, Signed, Statement, encode};

/// K1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPost {
    pub author: NodeKey,
    pub epoch: Epoch,
    pub key: EncryptionKey,
}

impl Statement for KeyPost {
    const KIND: &'static str = "encryption key";
}

impl KeyPost {
    /// What the key's proof of knowledge is bound to.
    pub fn owner(charter_scope: Digest, author: &NodeKey) -> Vec<u8> {
        encode(&(charter_scope, author))
    }
}

impl Signed<KeyPost> {
    /// Checks the signature and the proof.
    pub fn recipient(&self, charter_scope: Digest, seat: Seat) -> Result<Recipient, Offence> {
        let KeyPost { author, key, .. } = &self.statement;
        self.check(charter_scope, author)?;
        key.check(&KeyPost::owner(charter_scope, author), seat).map_err(|_| Offence::BadProof)
    }
}

/// K2: the author has no share of the sharing in this slot, and asks for one under this key or a
/// newer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plea {
    pub author: NodeKey,
    pub sharing: u64,
    pub key_epoch: Epoch,
}

impl Statement for Plea {
    const KIND: &'static str = "plea";
}

/// K3.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealt {
    /// The plan's slot.
    pub plan: u64,
    /// The plan's [`Terms::ceremony`](basin_threshold::Terms), so that no other can be meant.
    pub ceremony: [u8; 32],
    pub dealer: Seat,
    pub dealing: Dealing,
}

impl Statement for Dealt {
    const KIND: &'static str = "dealing";
}

/// K5: the station has saved its share of this sharing, and every witness has its part or will get it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation(pub Keep);

impl Statement for Confirmation {
    const KIND: &'static str = "confirmation";
}

/// K7: one station's score for each seat of a roster, for the page that ends with this epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scores {
    pub author: NodeKey,
    pub last_epoch: Epoch,
    pub generation: u64,
    pub scores: Vec<Score>,
}

impl Scores {
    /// They are posted in a page's last epoch but one, so that the page need not wait for them.
    pub const BEFORE_END: u64 = 1;

    /// The roster whose stations score the page that ends with this epoch, and are scored in it.
    pub fn roster(rosters: &Rosters, last_epoch: Epoch) -> &KnownRoster {
        rosters.at(last_epoch - Self::BEFORE_END)
    }
}

impl Statement for Scores {
    const KIND: &'static str = "scores";
}

/// K6: why every sharing before one may be erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Erasure {
    /// By all of the sharing's holders. This proves itself, whoever brings it.
    Confirmed(Keep, Signatures),
    /// By the authority's order, in a record of format 5 or before.
    Ordered(Signed<Keep>),
    /// By the holders that are not excused (O7). Sixteen confirmations may be 14 lies, so this counts
    /// only with a record that shows it settled.
    Retired(Keep, Signatures),
}

impl Erasure {
    pub fn keep(&self) -> Keep {
        match self {
            Self::Confirmed(keep, _)
            | Self::Retired(keep, _)
            | Self::Ordered(Signed { statement: keep, .. }) => *keep,
        }
    }

    /// `false` if its roster is not known yet.
    pub fn check(&self, rosters: &Rosters) -> Result<bool, Offence> {
        let Some(roster) = rosters.get(self.keep().generation) else { return Ok(false) };
        match self {
            Self::Confirmed(keep, all) => {
                let everybody = roster.stations.len();
                all.check(&Confirmation(*keep), roster.scope, &roster.stations, everybody)?;
            }
            Self::Retired(keep, some) => {
                let signers = roster.quorum().honest_alone();
                some.check(&Confirmation(*keep), roster.scope, &roster.stations, signers)?;
            }
            Self::Ordered(order) => order.check(roster.scope, &roster.settings.authority)?,
        }
        Ok(true)
    }

    /// Whether the sharing in this slot, of this roster, is to be erased. Members and authorities
    /// of long ago may have been robbed since, so their word does not reach later rosters' sharings.
    pub fn covers(&self, slot: u64, generation: u64) -> bool {
        slot < self.keep().sharing.slot && generation <= self.keep().generation
    }
}
