//! The group key vouches for the roster in force (S6).
//!
//! A witness that lacks that roster's [`Voucher`] has it signed, as it would a page. A station makes
//! the text from its own roster, so a lying coordinator cannot have other members vouched for.
//! Nodes pass on only the signature, since each can make the text.
//!
//! Most rosters of a rebuild are replaced before the reach can sign again. Nothing else proves who wrote
//! their heirs' reports, so those rosters are vouched for afterwards.

use std::collections::BTreeMap;

use basin_reading::{GroupKey, NodeKey, Signature, SignedVoucher, Voucher};
use serde::{Deserialize, Serialize};

use crate::machine::{Action, Label, Publication, Saved};
use crate::offence::Offence;
use crate::roster::{KnownRoster, Rosters};
use crate::signing::Subject;
use crate::statement::{Digest, load, put};

pub const VOUCHER_LABEL: &str = "voucher";
const UNVOUCHED_LABEL: &str = "unvouched";
/// Two whole lists of steps. It bounds what a witness that was long away has signed a second time.
const MAX_UNVOUCHED: usize = 128;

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

/// The voucher of the roster with this digest, if that is in force, or is an earlier one that seated a station.
pub fn subject(rosters: &Rosters, now_ms: u64, roster: Digest) -> Option<Subject> {
    let (roster, in_force) = (named(rosters, roster)?, rosters.in_force(now_ms).generation);
    (roster.generation == in_force || roster.generation < in_force && seats_a_station(roster))
        .then(|| Subject::voucher(&voucher_of(roster)))
}

fn named(rosters: &Rosters, digest: Digest) -> Option<&KnownRoster> {
    rosters.since(0).iter().rfind(|it| it.scope == digest).map(|it| &**it)
}

/// Only such a roster has reports by a station that no earlier voucher names.
pub fn seats_a_station(roster: &KnownRoster) -> bool {
    roster.amendment.as_ref().is_some_and(|it| it.change.new_stations().next().is_some())
}

impl VoucherSignature {
    /// `None` if the node does not know the roster.
    fn with_text(&self, rosters: &Rosters) -> Option<SignedVoucher> {
        let roster = named(rosters, self.roster)?;
        Some(SignedVoucher { voucher: voucher_of(roster), signature: self.signature })
    }
}

/// The newest voucher that a node has checked.
#[derive(Default)]
pub struct HeldVoucher {
    newest: Option<VoucherSignature>,
    /// At a witness: the rosters before that one which seated a station, and of which it has seen no voucher.
    unvouched: Vec<Digest>,
    /// Its members' checked words for the roster in force and any later one, by their digests (S8).
    pub endorsements: BTreeMap<Digest, BTreeMap<NodeKey, Signature>>,
}

impl HeldVoucher {
    pub fn load(saved: &Saved) -> Self {
        let unvouched = load(saved, UNVOUCHED_LABEL).next().unwrap_or_default();
        Self { newest: load(saved, VOUCHER_LABEL).next(), unvouched, ..Self::default() }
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

    /// The one voucher that a witness has signed now. That of the roster in force comes first.
    pub fn unsigned(&self, rosters: &Rosters, now_ms: u64) -> Option<Subject> {
        let mut wanted = self.wanted(rosters, now_ms).into_iter().chain(self.unvouched.clone());
        wanted.find_map(|it| subject(rosters, now_ms, it))
    }

    pub fn publish(&self, rosters: &Rosters) -> Option<Action> {
        Some(Action::Publish(Publication::Voucher(self.newest?.with_text(rosters)?.into())))
    }

    /// Saves and publishes a voucher that replaces the one held, or that is of an unvouched roster.
    /// Any other gives no action.
    pub fn take(
        &mut self,
        offered: VoucherSignature,
        rosters: &Rosters,
        key: &GroupKey,
        is_witness: bool,
    ) -> Result<Vec<Action>, Offence> {
        let is_late = self.unvouched.contains(&offered.roster);
        let held = self.newest.and_then(|held| held.with_text(rosters));
        let is_news = |it: &SignedVoucher| {
            is_late || held.as_ref().is_none_or(|old| it.voucher.replaces(&old.voucher))
        };
        let Some(signed) = offered.with_text(rosters).filter(is_news) else {
            return Ok(Vec::new());
        };
        signed.verify(key).map_err(|_| Offence::Forged)?;
        if is_late {
            self.unvouched.retain(|it| *it != offered.roster);
            let publication = Publication::EarlierVoucher(signed.into());
            return Ok(vec![Action::Publish(publication), self.save_the_unvouched()]);
        }
        self.newest = Some(offered);
        let passed = held.filter(|_| is_witness).map(|old| self.pass_over(rosters, &old, &signed));
        let save = put(Label(VOUCHER_LABEL.into()), &offered);
        let publish = Action::Publish(Publication::Voucher(signed.into()));
        Ok(passed.flatten().into_iter().chain([save, publish]).collect())
    }

    /// Notes the rosters between these two. It goes by their dates, since a recovery may use a generation again.
    fn pass_over(
        &mut self,
        rosters: &Rosters,
        old: &SignedVoucher,
        new: &SignedVoucher,
    ) -> Option<Action> {
        let dates = old.voucher.from_epoch.saturating_add(1)..new.voucher.from_epoch;
        let passed = rosters.since(0).iter().filter(|it| dates.contains(&it.from_epoch));
        self.unvouched.retain(|it| named(rosters, *it).is_some());
        let before = self.unvouched.len();
        self.unvouched.extend(passed.filter(|it| seats_a_station(it)).map(|it| it.scope));
        let has_grown = self.unvouched.len() > before;
        self.unvouched.drain(..self.unvouched.len().saturating_sub(MAX_UNVOUCHED));
        has_grown.then(|| self.save_the_unvouched())
    }

    fn save_the_unvouched(&self) -> Action {
        put(Label(UNVOUCHED_LABEL.into()), &self.unvouched)
    }
}
