//! The group key vouches for the roster in force (S6).
//!
//! A witness that lacks that roster's [`Voucher`] has it signed, as it would a page. A station makes
//! the text from its own roster, so a lying coordinator cannot have other members vouched for.
//! Nodes pass on only the signature, since each can make the text.

use std::collections::BTreeMap;

use basin_reading::{GroupKey, NodeKey, Signature, SignedVoucher, Voucher};
use serde::{Deserialize, Serialize};

use crate::machine::{Action, Label, Publication, Saved};
use crate::offence::Offence;
use crate::roster::{KnownRoster, Rosters};
use crate::signing::Subject;
use crate::statement::{Digest, load, put};

pub const VOUCHER_LABEL: &str = "voucher";

/// The group key's signature on the voucher of the roster with this digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherSignature {
    pub roster: Digest,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The sender lacks the voucher of the roster with this digest.
    Want(Digest),
    Signed(VoucherSignature),
    /// Members' signatures on this digest (S8). The sender's own alone asks for the others.
    Endorse(Digest, Vec<(NodeKey, Signature)>),
}

pub fn voucher_of(roster: &KnownRoster) -> Voucher {
    Voucher::new(roster, roster.scope.0, roster.charter_scope.0)
}

/// The one voucher that may be signed now.
pub fn subject(rosters: &Rosters, now_ms: u64) -> Subject {
    Subject::voucher(&voucher_of(rosters.in_force(now_ms)))
}

impl VoucherSignature {
    /// `None` if the node does not know the roster.
    fn with_text(&self, rosters: &Rosters) -> Option<SignedVoucher> {
        let roster = rosters.since(0).iter().rfind(|it| it.scope == self.roster)?;
        Some(SignedVoucher { voucher: voucher_of(roster), signature: self.signature })
    }
}

/// The newest voucher that a node has checked.
#[derive(Default)]
pub struct HeldVoucher {
    newest: Option<VoucherSignature>,
    /// Its members' checked words for the roster in force and any later one, by their digests (S8).
    pub endorsements: BTreeMap<Digest, BTreeMap<NodeKey, Signature>>,
}

impl HeldVoucher {
    pub fn load(saved: &Saved) -> Self {
        Self { newest: load(saved, VOUCHER_LABEL).next(), ..Self::default() }
    }

    pub fn text(&self, rosters: &Rosters) -> Option<Voucher> {
        Some(self.newest?.with_text(rosters)?.voucher)
    }

    /// Its signature, if it is for the roster with this digest.
    pub fn of(&self, roster: Digest) -> Option<VoucherSignature> {
        self.newest.filter(|held| held.roster == roster)
    }

    /// The digest of the roster in force, unless that or a later one is vouched for.
    pub fn wanted(&self, rosters: &Rosters, now_ms: u64) -> Option<Digest> {
        let in_force = rosters.in_force(now_ms);
        let mut current = rosters.since(in_force.generation).iter();
        current.all(|it| self.of(it.scope).is_none()).then_some(in_force.scope)
    }

    pub fn publish(&self, rosters: &Rosters) -> Option<Action> {
        Some(Action::Publish(Publication::Voucher(self.newest?.with_text(rosters)?.into())))
    }

    /// Saves and publishes a voucher that replaces the one held. Any other gives no action.
    pub fn take(
        &mut self,
        offered: VoucherSignature,
        rosters: &Rosters,
        key: &GroupKey,
    ) -> Result<Vec<Action>, Offence> {
        let held = self.newest.and_then(|held| held.with_text(rosters));
        let is_news = |it: &SignedVoucher| held.is_none_or(|old| it.voucher.replaces(&old.voucher));
        let Some(signed) = offered.with_text(rosters).filter(is_news) else {
            return Ok(Vec::new());
        };
        signed.verify(key).map_err(|_| Offence::Forged)?;
        self.newest = Some(offered);
        let save = put(Label(VOUCHER_LABEL.into()), &offered);
        Ok(vec![save, Action::Publish(Publication::Voucher(signed.into()))])
    }
}
