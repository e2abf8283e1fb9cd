//! The recovery that the authority makes of the evidence and of the operator's wishes (O12).

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Member, NodeKey, Roster};

use super::countersigning::MAX_LEAD_EPOCHS;
use super::{Evidence, Finding};
use crate::identity::Identity;
use crate::log::{Entry, State};
use crate::orders::{List, Step, check_workable};
use crate::roster::{Amendment, Approval, Approvals, BadRoster, Basis, Change, Recovery, Rosters};
use crate::seats::keys_of;
use crate::statement::{Signed, Statement, encode};

/// With the rest of the recovery, the branch must fit in the message of a caller that is no peer.
const MAX_BRANCH_BYTES: usize = 16 * 1024;

#[derive(Clone, Default)]
pub struct Wishes {
    /// The least number that the signer has not used.
    pub number: u64,
    /// The witnesses that are lost or have moved, each with the entry that takes its place, if any.
    pub successors: BTreeMap<NodeKey, Option<Member>>,
    pub delta_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadDraft {
    #[error(transparent)]
    Roster(#[from] BadRoster),
    #[error("it must be signed by the authority's key {0}")]
    Key(NodeKey),
    #[error("the rosters have forked, and the operator must name the true branch")]
    Rivals,
}

pub struct Draft {
    pub finding: Finding,
    /// The roster that it makes.
    pub roster: Roster,
    /// Those that its state names, as far as the evidence has them.
    pub entries: Vec<Entry>,
    pub recovery: Recovery,
    pub takes_a_page_back: bool,
}

impl Draft {
    pub fn new(evidence: &Evidence, finding: Finding, wishes: Wishes) -> Result<Self, BadDraft> {
        if !finding.rivals.is_empty() {
            return Err(BadDraft::Rivals);
        }
        let (rosters, previous) = (&finding.rosters, finding.rosters.newest());
        let (witnesses, absent) = seat(previous, &wishes);
        let mut new = witnesses.iter().filter(|it| previous.witness_seat(&it.key).is_none());
        if let Some(former) = new.find(|it| rosters.last_listing(&it.key).is_some()) {
            return Err(BadRoster::FormerMember(former.name.clone()).into());
        }
        let number = wishes.number.max(finding.last_number + 1);
        let mut state = state_of(&finding, number);
        let last_page = evidence.drop_withheld(&mut state, rosters);
        let is_named = |it: &&Entry| state.entries().any(|id| id == it.id());
        let mut entries = Vec::from_iter(evidence.shown_entries().filter(is_named).cloned());
        let page = entries.iter_mut().find(|it| state.page.is_some_and(|(id, _)| id == it.id()));
        let takes_a_page_back = page.is_some_and(|entry| {
            evidence.refutations.iter().any(|it| it.apply(&mut state, entry, rosters))
        });
        entries.extend(last_page);
        let undone = finding.dropped.iter().flat_map(|it| it.beyond(rosters));
        let recovery = Recovery {
            number,
            witnesses,
            absent,
            delta_ms: wishes.delta_ms.unwrap_or(previous.delta_ms()),
            state: encode(&state),
            seen: finding
                .seen
                .iter()
                .copied()
                .chain(undone.map(|it| Recovery::id_of(it)))
                .collect(),
            branch: branch_of(rosters),
        };
        // Dams rank rosters by their dates (S6). Only wrong clocks date one further ahead than this.
        let dates = finding.dropped.iter().map(|it| it.newest().from_epoch);
        let dates = dates.filter(|it| *it < finding.epoch.saturating_add(MAX_LEAD_EPOCHS));
        let from_epoch =
            dates.fold(finding.epoch.max(previous.from_epoch), u64::max).saturating_add(1);
        let roster = Change::Recover(Box::new(recovery.clone())).apply(previous, from_epoch)?;
        recovery.check_draft(previous).map_err(BadRoster::from)?;
        check_workable(previous, &roster)?;
        Ok(Self { finding, roster, entries, recovery, takes_a_page_back })
    }

    pub fn approval(&self) -> Approval {
        self.recovery.approval(&self.roster)
    }

    /// The list that follows the recovery, and vacates again each seat that a dropped branch has vacated.
    /// An eviction does not go stale, so only a later list ends this one before its adoption.
    pub fn evictions(&self, authority: &Identity) -> Option<Signed<List>> {
        let Finding { rosters, dropped, .. } = &self.finding;
        let undone = dropped.iter().flat_map(|it| it.beyond(rosters)).flat_map(|it| &it.amendment);
        let evicted = BTreeSet::from_iter(undone.filter_map(|it| match it.change {
            Change::Vacate(key) => rosters.newest().station_seat(&key).map(|_| key),
            _ => None,
        }));
        let steps = Vec::from_iter(evicted.into_iter().map(|it| Step::from(Change::Vacate(it))));
        let (number, without) = (self.recovery.number + 1, BTreeSet::new());
        let list = List { number, expires_ms: u64::MAX, steps, without };
        (!list.steps.is_empty()).then(|| Signed::new(list, rosters.charter().scope, authority))
    }

    /// The recovery without its countersignatures. `keys` must have the authority of its own branch,
    /// and any key that a dropped branch has set. All of them sign, since a liar may hide such a branch.
    pub fn sign(&self, keys: &[&Identity]) -> Result<Amendment, BadDraft> {
        let Finding { rosters, dropped, .. } = &self.finding;
        let undone = dropped.iter().filter_map(|it| it.key_undone_by(rosters));
        let sign =
            |key: &&Identity| (key.key(), self.approval().sign(rosters.charter().scope, key));
        let approvals = Approvals(keys.iter().map(sign).collect());
        let mut needed = undone.chain([self.roster.settings.authority]);
        if let Some(lacking) = needed.find(|it| !approvals.0.contains_key(it)) {
            return Err(BadDraft::Key(lacking));
        }
        Ok(Amendment {
            generation: self.roster.generation,
            from_epoch: self.roster.from_epoch,
            change: Change::Recover(Box::new(self.recovery.clone())),
            basis: Basis::Recovered(approvals),
        })
    }
}

/// The new roster's witnesses, and the absent among them. A lost witness that nobody replaces keeps its
/// seat, if the reach would otherwise bear fewer liars.
fn seat(previous: &Roster, wishes: &Wishes) -> (Vec<Member>, BTreeSet<NodeKey>) {
    let (mut witnesses, mut absent) = (Vec::new(), BTreeSet::new());
    let mut spare_seats = previous.witnesses.len() - Recovery::fewest_seats(previous);
    for old in &previous.witnesses {
        match wishes.successors.get(&old.key) {
            Some(Some(successor)) => witnesses.push(successor.clone()),
            Some(None) if spare_seats > 0 => spare_seats -= 1,
            lost => {
                absent.extend(lost.map(|_| old.key));
                witnesses.push(Member::clone(old));
            }
        }
    }
    (witnesses, absent)
}

fn state_of(Finding { rosters, record, epoch, .. }: &Finding, number: u64) -> State {
    let (mut state, previous) =
        (record.state.for_recovery(number, rosters.schedule().tick_ms(*epoch)), rosters.newest());
    // The records of the last rosters are lost, and with them whether a leaver was guarded (O6).
    let recorded = rosters.get(record.entry.generation).map(|it| keys_of(&it.stations));
    if recorded != Some(keys_of(&previous.stations)) {
        state.orders.exposed_before = previous.generation;
    }
    state
}

fn branch_of(rosters: &Rosters) -> Vec<Vec<u8>> {
    let links = rosters.since(rosters.bridge().generation + 1).iter().rev();
    let mut bytes = 0;
    let last = links.flat_map(|it| &it.amendment).map(encode).take_while(|link| {
        bytes += link.len();
        bytes <= MAX_BRANCH_BYTES
    });
    let mut branch = Vec::from_iter(last.take(Recovery::MAX_BRANCH));
    branch.reverse();
    branch
}
