//! The one roster that the log does not enact: a recovery (O12, O14).
//!
//! The authority signs it, and every witness that it lists countersigns. It may follow a roster that
//! is not a node's newest, or is of another branch. The node then drops the rosters that it has in
//! that place. Nothing else ever takes a roster back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use basin_reading::{Member, NodeKey, Recovered, Roster, Signature, WitnessQuorum};
use serde::{Deserialize, Serialize};

use super::{Amendment, BadRoster, Basis, Change, EntryId, KnownRoster, Rosters, digest};
use crate::statement::{Digest, Statement, decode};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// It counts as an empty list with this number.
    pub number: u64,
    /// Every witness that is not among these is stopped for good, on the operator's word.
    pub witnesses: Vec<Member>,
    /// Those of them that are stopped for good too. Their seats keep the quorum from shrinking.
    pub absent: BTreeSet<NodeKey>,
    pub delta_ms: u64,
    /// The encoded state from which the log resumes.
    pub state: Vec<u8>,
    /// The newest sharing of each record that the signer has seen, on whatever branch, and the
    /// [`id_of`](Self::id_of) each roster that it was shown the recovery to undo.
    pub seen: Vec<EntryId>,
    /// The encoded amendments of the last rosters before it, for a node that is on another branch.
    /// They stay encoded, so that no message can nest amendments without end.
    pub branch: Vec<Vec<u8>>,
}

/// The signatures of the authority, of any later key that the recovery undoes, and of each witness.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals(pub BTreeMap<NodeKey, Signature>);

/// What the authority and the witnesses sign, in the charter's scope: the hash of the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval(pub Digest);

impl Statement for Approval {
    const KIND: &'static str = "recovery";
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecovery {
    #[error("it is not a well-formed recovery")]
    Form,
    #[error(
        "it keeps {kept} of the witnesses, but a recovery needs {needed} of them. Restore a lost \
         one's identity.key from its backup"
    )]
    TooFewKept { kept: usize, needed: usize },
    #[error("it lists {given} witnesses, but needs {least} to {most}")]
    Size { given: usize, least: usize, most: usize },
    #[error("it leaves {present} witnesses, and a quorum is {needed}: name new ones with --in")]
    NoQuorum { present: usize, needed: usize },
    #[error("not every witness that it lists has countersigned it")]
    NotCountersigned,
    #[error("it has the number {given}, but list or recovery {last} is settled: sign a new one")]
    Outranked { given: u64, last: u64 },
    #[error("it undoes a change of the authority's key, so the key {0} must sign it too")]
    UndoesKey(NodeKey),
    #[error("it undoes the removal of witnesses, so it must list {0} of those that have stayed")]
    UndoesRemovals(usize),
}

impl Recovery {
    /// Each recovery begins a new range of 2³² slots, so its records outrank those of every branch.
    const SLOT_BITS: u32 = 32;
    pub const MAX_BRANCH: usize = 8;

    pub fn id_of(roster: &KnownRoster) -> EntryId {
        EntryId { slot: roster.generation, digest: roster.scope }
    }

    /// The slot of the record from which the log resumes after the recovery with this number.
    pub fn first_slot(number: u64) -> u64 {
        number << Self::SLOT_BITS
    }

    /// The number of the last recovery before this slot, or zero.
    pub fn number_at(slot: u64) -> u64 {
        slot >> Self::SLOT_BITS
    }

    /// `next` is a copy of `previous` with the next generation.
    pub(super) fn apply(&self, previous: &Roster, next: &mut Roster) -> Result<(), BadRecovery> {
        let common = previous.generation.checked_sub(self.branch.len() as u64);
        let fits = self.branch.len() <= Self::MAX_BRANCH && u32::try_from(self.number).is_ok();
        let common = common.filter(|_| fits).ok_or(BadRecovery::Form)?;
        // Earlier releases signed recoveries by these limits. The signer now keeps to `check_draft`.
        let (given, most) = (self.witnesses.len(), previous.witnesses.len());
        let least = 3 * previous.witness_quorum().max_faulty() + 1;
        if !(least..=most).contains(&given) {
            return Err(BadRecovery::Size { given, least, most });
        }
        let [old, new] = [most, given].map(|it| WitnessQuorum::of(it).former());
        self.check_counts(previous, old.one_working(), new.settling())?;
        next.witnesses = self.witnesses.iter().cloned().map(Arc::new).collect();
        next.settings.delta_ms = self.delta_ms;
        next.annex.recovered = Some(Recovered { number: self.number, common });
        Ok(())
    }

    /// An honest witness of `previous` must be among those that countersign, and they must make a quorum.
    pub fn check_draft(&self, previous: &Roster) -> Result<(), BadRecovery> {
        let quorum = WitnessQuorum::of(self.witnesses.len()).settling();
        self.check_counts(previous, previous.witness_quorum().one_honest(), quorum)
    }

    fn check_counts(
        &self,
        previous: &Roster,
        needed: usize,
        quorum: usize,
    ) -> Result<(), BadRecovery> {
        let stays = |it: &&Arc<Member>| self.countersigners().any(|new| new.key == it.key);
        let kept = previous.witnesses.iter().filter(stays).count();
        if kept < needed {
            return Err(BadRecovery::TooFewKept { kept, needed });
        }
        let present = self.countersigners().count();
        if present < quorum {
            return Err(BadRecovery::NoQuorum { present, needed: quorum });
        }
        Ok(())
    }

    pub fn countersigners(&self) -> impl Iterator<Item = &Member> {
        self.witnesses.iter().filter(|it| !self.absent.contains(&it.key))
    }

    /// The fewest seats that bear as many liars as this roster's do.
    pub fn fewest_seats(previous: &Roster) -> usize {
        let limits = |it: WitnessQuorum| (it.max_faulty(), it.max_lying());
        let bears_as_many =
            |seats: &usize| limits(WitnessQuorum::of(*seats)) == limits(previous.witness_quorum());
        (1..).find(bears_as_many).expect("the roster's own size does")
    }

    /// `roster` is the one that it makes.
    pub fn approval(&self, roster: &Roster) -> Approval {
        Approval(Digest::of(Approval::KIND, &(digest(roster), self)))
    }
}

impl Approvals {
    pub(super) fn check(
        &self,
        recovery: &Recovery,
        previous: &KnownRoster,
        roster: &Roster,
    ) -> Result<(), BadRoster> {
        let (approval, scope) = (recovery.approval(roster), previous.charter_scope);
        if !self.is_by(&previous.settings.authority, approval, scope) {
            return Err(BadRoster::Signature);
        }
        if !recovery.countersigners().all(|it| self.is_by(&it.key, approval, scope)) {
            return Err(BadRecovery::NotCountersigned.into());
        }
        // Nobody may pad a recovery until it fits in no message.
        let is_bounded = self.0.len() <= recovery.witnesses.len() + Recovery::MAX_BRANCH;
        if is_bounded { Ok(()) } else { Err(BadRecovery::Form.into()) }
    }

    fn is_by(&self, signer: &NodeKey, approval: Approval, scope: Digest) -> bool {
        self.0.get(signer).is_some_and(|it| approval.check(scope, signer, it).is_ok())
    }
}

impl Amendment {
    /// Adds a witness's signature, if this is a recovery.
    pub fn countersign(&mut self, witness: &NodeKey, signature: Signature) {
        if let Basis::Recovered(approvals) = &mut self.basis {
            approvals.0.insert(*witness, signature);
        }
    }

    pub fn recovery(&self) -> Option<(&Recovery, &Approvals)> {
        match (&self.change, &self.basis) {
            (Change::Recover(recovery), Basis::Recovered(approvals)) => Some((recovery, approvals)),
            _ => None,
        }
    }
}

/// A recovery that lacks nothing but its countersignatures.
pub struct Authorized {
    /// The chain that it continues.
    pub before: Rosters,
    pub roster: Roster,
    pub approval: Approval,
}

impl Rosters {
    /// Makes every check of O14 but that of the countersignatures.
    pub fn authorize(&self, amendment: &Amendment, now_ms: u64) -> Result<Authorized, BadRoster> {
        let (recovery, approvals) = amendment.recovery().ok_or(BadRecovery::Form)?;
        let before = self.with_branch(amendment.generation, &recovery.branch, now_ms)?;
        let (given, last) = (recovery.number, self.last_list().max(before.last_list()));
        if given <= last {
            return Err(BadRecovery::Outranked { given, last }.into());
        }
        let roster = amendment.change.apply(before.newest(), amendment.from_epoch)?;
        let (approval, scope) = (recovery.approval(&roster), self.charter().scope);
        if !approvals.is_by(&roster.settings.authority, approval, scope) {
            return Err(BadRoster::Signature);
        }
        self.check_undone_removals(&before, recovery)?;
        match self.key_undone_by(&before) {
            Some(key) if !approvals.is_by(&key, approval, scope) => {
                Err(BadRecovery::UndoesKey(key).into())
            }
            _ => Ok(Authorized { before, roster, approval }),
        }
    }

    /// A thief of a replaced key and of former witnesses' identities could recover from an old roster.
    /// So where those witnesses would be enough, it takes some of the present ones.
    fn check_undone_removals(&self, before: &Self, recovery: &Recovery) -> Result<(), BadRecovery> {
        let Some(shared) = self.last_shared_with(before) else { return Ok(()) };
        let is_seated = |it: &Member| self.newest().witness_seat(&it.key).is_some();
        let former = shared.witnesses.iter().filter(|it| !is_seated(it)).count();
        let needed = self.newest().witness_quorum().one_honest();
        let is_trusted = former < shared.witness_quorum().one_honest()
            || recovery.countersigners().filter(|it| is_seated(it)).count() >= needed;
        if is_trusted { Ok(()) } else { Err(BadRecovery::UndoesRemovals(needed)) }
    }

    /// [`Self::add`] for a recovery.
    pub(super) fn recover(
        &mut self,
        amendment: &Amendment,
        now_ms: u64,
    ) -> Result<bool, BadRoster> {
        let held = self.get(amendment.generation).and_then(|it| it.amendment.as_ref());
        if held.is_some_and(|it| it.change == amendment.change) {
            return Ok(false);
        }
        let mut rosters = self.authorize(amendment, now_ms)?.before;
        rosters.push(amendment.verify(rosters.newest())?, amendment, now_ms);
        *self = rosters;
        Ok(true)
    }

    /// The chain whose last amendments are `branch`, and whose next generation is `given`.
    fn with_branch(&self, given: u64, branch: &[Vec<u8>], now_ms: u64) -> Result<Self, BadRoster> {
        let common = given.checked_sub(1 + branch.len() as u64);
        // Only the authority's word stands behind a roster of the old format, so none is ever dropped.
        let is_allowed =
            |it: &u64| *it >= self.bridge().generation && branch.len() <= Recovery::MAX_BRANCH;
        let common = common.filter(is_allowed).ok_or(BadRecovery::Form)?;
        if self.get(common).is_none() {
            return Err(BadRoster::Generation { given, next: self.newest().generation + 1 });
        }
        let mut rosters = self.up_to(common);
        for bytes in branch {
            let link = decode::<Amendment>(bytes).ok().filter(|it| !it.is_old_format());
            let link = link.ok_or(BadRecovery::Form)?;
            rosters.push(link.verify(rosters.newest())?, &link, now_ms);
        }
        Ok(rosters)
    }

    /// Without the rosters after this generation.
    #[must_use]
    pub fn up_to(&self, generation: u64) -> Self {
        Self(self.0.iter().take_while(|it| it.generation <= generation).cloned().collect())
    }

    /// Its last rosters, from the first that the other chain lacks.
    pub fn beyond(&self, other: &Self) -> &[Arc<KnownRoster>] {
        let is_shared =
            |it: &Arc<KnownRoster>| other.get(it.generation).is_some_and(|o| o.scope == it.scope);
        &self.0[self.0.partition_point(is_shared)..]
    }

    /// The roster after which it parts from the other chain. `None` if the other has all of its rosters.
    fn last_shared_with(&self, other: &Self) -> Option<&Arc<KnownRoster>> {
        self.get(self.beyond(other).first()?.generation.checked_sub(1)?)
    }

    /// The authority's key, if a roster that the other chain lacks has set it.
    pub fn key_undone_by(&self, other: &Self) -> Option<NodeKey> {
        let shared = self.last_shared_with(other)?;
        Some(self.newest().settings.authority).filter(|key| *key != shared.settings.authority)
    }

    /// The newest recovery, and the roster that it made.
    pub fn last_recovery(&self) -> Option<(&Arc<KnownRoster>, &Recovery)> {
        let number = self.newest().recovery();
        let roster = &self.0[self.0.partition_point(|it| it.recovery() < number)];
        Some((roster, roster.amendment.as_ref()?.recovery()?.0))
    }
}
