//! A station's side of the excerpts: it opens them, answers them, and adds its pieces up (K3, K5).
//!
//! **Why it need not see the dealings.** A witness counts a receipt only if its own copy of the dealing
//! gives the same, so a false excerpt acknowledges nothing. Lying witnesses could make up both the pieces
//! and the result's sharing, so the station checks them against the commitments that their dealers have
//! signed. docs/cryptography.md has the argument.
//! At the founding there is no key to check against, so founders read the dealings whole.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use basin_threshold::{Excerpt, Piece, Receipt, Share, SignedCommitments};

use super::{Excerpts, Receipts, Vault};
use crate::log::{Log, PlanResult, SharingRef};
use crate::offence::{Offence, require};
use crate::roster::{MAX_STATIONS, Rosters};
use crate::seats::{Seat, Seats};

/// A witness holds two dealings of each dealer at most (B2).
pub(super) const MAX_EXCERPTS: usize = 2 * MAX_STATIONS;

/// How long a station waits for the commitments from one witness, before it asks the next.
const DELTAS_FOR_AN_ANSWER: u64 = 4;
/// How many it asks, before it fetches the whole dealings.
const MAX_QUESTIONS: usize = 4;

/// What one witness has given for the last plan that it has named.
#[derive(Default)]
struct Given {
    plan: u64,
    /// They may come before their plan does.
    unread: Vec<Excerpt>,
    /// `None` for one that was bad.
    read: BTreeMap<(Seat, Receipt), Option<Piece>>,
    /// Until they are checked.
    commitments: BTreeMap<Seat, SignedCommitments>,
}

/// The wait for the commitments of a plan's result.
#[derive(Clone, Copy)]
struct Wait {
    plan: u64,
    questions: usize,
    /// When the last question has had its time.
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

    /// The good pieces of this plan: who gave each, and who dealt it.
    fn of_plan(&self, plan: u64) -> impl Iterator<Item = (NodeKey, Seat, &Piece)> {
        self.given.iter().filter(move |(_, it)| it.plan == plan).flat_map(|(giver, given)| {
            given.read.iter().filter_map(|((dealer, _), it)| Some((*giver, *dealer, it.as_ref()?)))
        })
    }

    /// K5: `None` if its pieces will give it no share. Otherwise it waits for the commitments, and this
    /// has the question for those when one is due.
    pub fn wait(
        &mut self,
        now_ms: u64,
        rosters: &Rosters,
        (name, result): (&SharingRef, &PlanResult),
    ) -> Option<Option<(NodeKey, Receipts)>> {
        let plan = result.plan.slot;
        let (givers, dealers): (Vec<_>, BTreeSet<_>) =
            self.of_plan(plan).map(|(giver, dealer, _)| (giver, dealer)).unzip();
        if !result.dealings.keys().all(|it| dealers.contains(it)) {
            return None;
        }
        self.wait.take_if(|it| it.plan != plan);
        let wait = self.wait.get_or_insert(Wait { plan, questions: 0, until_ms: now_ms });
        if now_ms < wait.until_ms {
            return Some(None);
        }
        // Whoever gave it the most pieces is up, and has this station as its part of the work (K3).
        let mut witnesses = rosters.get(name.generation)?.witness_keys();
        witnesses.sort_by_key(|key| Reverse(givers.iter().filter(|it| *it == key).count()));
        let asked = *witnesses.iter().cycle().take(MAX_QUESTIONS).nth(wait.questions)?;
        wait.questions += 1;
        wait.until_ms = now_ms + DELTAS_FOR_AN_ANSWER * rosters.newest().delta_ms();
        Some(Some((asked, Receipts { plan, wants_commitments: true, ..Receipts::default() })))
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.wait.map(|it| it.until_ms)
    }

    /// Its share of this result, if it has been given the pieces, and the commitments that they fit.
    pub fn add_up(&mut self, rosters: &Rosters, result: &PlanResult, seat: Seat) -> Option<Share> {
        let plan = result.plan.slot;
        let givers = self.given.values_mut().filter(|it| it.plan == plan);
        let lists = Vec::from_iter(givers.map(|it| std::mem::take(&mut it.commitments)));
        let pieces = Vec::from_iter(self.of_plan(plan).map(|(_, dealer, it)| (dealer, it)));
        lists.iter().filter(|it| it.keys().eq(result.dealings.keys())).find_map(|signed| {
            result.plan.terms(rosters).combine_signed((&result.sharing, seat), signed, &pieces).ok()
        })
    }

    /// Pieces are as secret as the share, so they go once their plan is over and they are not waited on (K1).
    pub fn forget_the_past(&mut self, is_waiting: bool, log: &Log) {
        self.wait.take_if(|_| !is_waiting);
        let kept = [log.state().plan.map(|(id, _)| id.slot), self.wait.map(|it| it.plan)];
        self.given.retain(|_, it| kept.contains(&Some(it.plan)) || it.plan >= log.next_slot());
    }
}
