//! A station's side of the excerpts: it opens them, answers them, and adds its pieces up (K3, K5).
//!
//! **Why it need not see the dealings.** A witness counts a receipt only if its own copy of the dealing
//! gives the same, so a false excerpt acknowledges nothing. The sum is checked against the result's
//! sharing. A quorum of lying witnesses could make both up, so every witness must also say that the
//! result is sound. If one does not, the station checks its pieces against the commitments that their
//! dealers have signed. docs/cryptography.md has the argument.
//! At the founding there is no key to check against, so founders read the dealings whole.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use basin_threshold::{Excerpt, Piece, Receipt, Share, SignedCommitments};

use super::{Excerpts, Receipts, Vault};
use crate::log::{Log, PlanResult, SharingRef};
use crate::offence::{Offence, require};
use crate::roster::{EntryId, MAX_STATIONS, Rosters};
use crate::seats::{Seat, Seats};

/// A witness holds two dealings of each dealer at most (B2).
pub(super) const MAX_EXCERPTS: usize = 2 * MAX_STATIONS;

/// How long a station waits for the last witness's word on a result, before it asks for the commitments.
const DELTAS_FOR_A_WORD: u64 = 4;
/// How long it waits in all, before it fetches the whole dealings.
const DELTAS_FOR_A_SHARE: u64 = 16;

/// What one witness has given for the last plan that it has named.
#[derive(Default)]
struct Given {
    plan: u64,
    /// They may come before their plan does.
    unread: Vec<Excerpt>,
    /// `None` for one that was bad.
    read: BTreeMap<(Seat, Receipt), Option<Piece>>,
    sound: Option<EntryId>,
    /// Until they are checked.
    commitments: BTreeMap<Seat, SignedCommitments>,
}

/// The wait for what shows that a plan's result is sound.
#[derive(Clone, Copy)]
struct Wait {
    plan: u64,
    /// `None` once it has asked.
    ask_at_ms: Option<u64>,
    until_ms: u64,
}

/// It lives in memory. A station that has lost it fetches the result's dealings.
#[derive(Default)]
pub(super) struct Pieces {
    given: BTreeMap<NodeKey, Given>,
    wait: Option<Wait>,
}

impl Pieces {
    pub fn on_excerpts(&mut self, from: NodeKey, it: Excerpts) -> Result<(), Offence> {
        require(it.excerpts.len() <= MAX_EXCERPTS, Offence::Malformed)?;
        require(it.commitments.len() <= MAX_STATIONS, Offence::Malformed)?;
        let given = self.given.entry(from).or_default();
        if given.plan < it.plan {
            *given = Given { plan: it.plan, ..Given::default() };
        }
        if given.plan == it.plan {
            given.unread.retain(|unread| !it.excerpts.contains(unread));
            given.unread.extend(it.excerpts);
            given.unread.truncate(MAX_EXCERPTS);
            given.sound = it.sound.or(given.sound);
            if !it.commitments.is_empty() {
                given.commitments = it.commitments;
            }
        }
        Ok(())
    }

    /// Opens what is unread. Every witness is told of a new good piece. Only the giver is told again,
    /// or told of a bad one, so no witness can have more sent than it sends.
    pub fn answer(
        &mut self,
        me: &NodeKey,
        vault: &Vault,
        rosters: &Rosters,
        log: &Log,
    ) -> Vec<(NodeKey, Receipts)> {
        let witnesses = rosters.get(log.generation()).unwrap_or(rosters.newest());
        let mut answers: BTreeMap<(NodeKey, u64), (BTreeSet<Receipt>, Seats)> = BTreeMap::new();
        for (giver, given) in self.given.iter_mut().filter(|(_, it)| !it.unread.is_empty()) {
            let Some(plan) = log.plan_at(given.plan) else { continue };
            let unread = std::mem::take(&mut given.unread);
            let Some((seat, key)) = plan.key_of(me).filter(|_| plan.source.is_some()) else {
                continue;
            };
            let Some(secret) = vault.key(key) else { continue };
            let ceremony = plan.terms(rosters).ceremony;
            for excerpt @ Excerpt { dealer, receipt, .. } in unread {
                let has_room = given.read.len() < MAX_EXCERPTS;
                let (piece, told) = match given.read.entry((dealer, receipt)) {
                    Entry::Occupied(it) => (it.into_mut(), vec![*giver]),
                    Entry::Vacant(it) if has_room => {
                        (it.insert(excerpt.open(&ceremony, secret, seat)), witnesses.witness_keys())
                    }
                    Entry::Vacant(_) => continue,
                };
                if piece.is_none() {
                    answers.entry((*giver, plan.slot)).or_default().1.insert(dealer);
                    continue;
                }
                for witness in told {
                    answers.entry((witness, plan.slot)).or_default().0.insert(receipt);
                }
            }
        }
        let letter = |((to, plan), (good, doubted))| {
            (to, Receipts { plan, good: Vec::from_iter(good), doubted, wants_commitments: false })
        };
        answers.into_iter().map(letter).collect()
    }

    /// K5: the witnesses of the sharing's roster that have said that its result is sound, and whether
    /// that is all of them.
    fn vouchers(&self, rosters: &Rosters, name: &SharingRef) -> (Vec<NodeKey>, bool) {
        let all = rosters.get(name.generation).map(|it| it.witness_keys()).unwrap_or_default();
        let has_said =
            |it: &NodeKey| self.given.get(it).is_some_and(|it| it.sound == Some(name.id));
        let vouchers = Vec::from_iter(all.iter().copied().filter(has_said));
        let are_all = vouchers.len() == all.len();
        (vouchers, are_all)
    }

    /// K5: `None` if its pieces will give it no share. Otherwise it waits for the witnesses' words or
    /// for the commitments, and this has the question for those when that is due.
    pub fn wait(
        &mut self,
        now_ms: u64,
        rosters: &Rosters,
        (name, result): (&SharingRef, &PlanResult),
        seat: Seat,
    ) -> Option<Option<(NodeKey, Receipts)>> {
        let (plan, (vouchers, are_all)) = (result.plan.slot, self.vouchers(rosters, name));
        if are_all || !self.given.values().any(|it| it.plan == plan && !it.read.is_empty()) {
            return None;
        }
        let after_ms = |deltas: u64| now_ms + deltas * rosters.newest().delta_ms();
        self.wait.take_if(|it| it.plan != plan);
        let (ask_at_ms, until_ms) =
            (Some(after_ms(DELTAS_FOR_A_WORD)), after_ms(DELTAS_FOR_A_SHARE));
        let wait = self.wait.get_or_insert(Wait { plan, ask_at_ms, until_ms });
        // The stations share the witnesses out.
        let asked = usize::from(seat).checked_rem(vouchers.len()).map(|it| vouchers[it]);
        let asked = asked.filter(|_| wait.ask_at_ms.take_if(|it| *it <= now_ms).is_some());
        let question = Receipts { plan, wants_commitments: true, ..Receipts::default() };
        (now_ms < wait.until_ms).then_some(asked.map(|it| (it, question)))
    }

    pub fn timers_ms(&self) -> impl Iterator<Item = u64> {
        self.wait.iter().flat_map(|it| it.ask_at_ms.into_iter().chain([it.until_ms]))
    }

    /// Its share of this result, if it has been given the pieces, and has been shown that it is sound.
    pub fn add_up(
        &mut self,
        rosters: &Rosters,
        (name, result): (&SharingRef, &PlanResult),
        seat: Seat,
    ) -> Option<Share> {
        if self.vouchers(rosters, name).1 {
            return self.add_up_vouched(rosters, result, seat);
        }
        let mut givers =
            Vec::from_iter(self.given.values_mut().filter(|it| it.plan == result.plan.slot));
        let lists = Vec::from_iter(givers.iter_mut().map(|it| std::mem::take(&mut it.commitments)));
        let read = givers.iter().flat_map(|it| &it.read);
        let pieces =
            Vec::from_iter(read.filter_map(|((dealer, _), it)| Some((*dealer, it.as_ref()?))));
        lists.iter().filter(|it| it.keys().eq(result.dealings.keys())).find_map(|signed| {
            result.plan.terms(rosters).combine_signed((&result.sharing, seat), signed, &pieces).ok()
        })
    }

    /// A lying witness may have given pieces of other dealings, so each in turn is the last to be believed.
    fn add_up_vouched(&self, rosters: &Rosters, result: &PlanResult, seat: Seat) -> Option<Share> {
        let givers = || self.given.iter().filter(|(_, it)| it.plan == result.plan.slot);
        givers().find_map(|suspect| {
            let others = givers().filter(|(giver, _)| *giver != suspect.0);
            let mut pieces = BTreeMap::new();
            for ((dealer, _), piece) in
                [suspect].into_iter().chain(others).flat_map(|it| &it.1.read)
            {
                pieces.extend(piece.iter().map(|it| (*dealer, it)));
            }
            pieces.retain(|dealer, _| result.dealings.contains_key(dealer));
            result.plan.terms(rosters).combine_pieces(&result.sharing, seat, &pieces).ok()
        })
    }

    /// Pieces are as secret as the share, so they go once their plan is over and they are not waited on (K1).
    pub fn forget_the_past(&mut self, is_waiting: bool, log: &Log) {
        self.wait.take_if(|_| !is_waiting);
        let kept = [log.state().plan.map(|(id, _)| id.slot), self.wait.map(|it| it.plan)];
        self.given.retain(|_, it| kept.contains(&Some(it.plan)) || it.plan >= log.next_slot());
    }
}
