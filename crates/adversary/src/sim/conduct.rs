//! The rules that keep a reading unique, checked at each honest node as it speaks (A5, A6).
//!
//! A second reading takes a broken rule, and also liars who are ready to use it. These checks find the
//! broken rule alone, in any run.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::agreement::{Echo, Proposal};
use basin_protocol::consensus::{
    Ballot, FIRST_ROUND, LOCK_PREFIX, Lock, Phase, Settled, Value, Vote,
};
use basin_protocol::machine::{Label, Ledger};
use basin_protocol::roster::Amendment;
use basin_protocol::statement::{Digest, decode, load};
use basin_protocol::verdict::Verdict;
use basin_reading::{Epoch, NodeKey};

use super::{NodeId, Promise, US_PER_MS, World};

/// The end of a wait that has not begun.
const NEVER: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct Conduct {
    /// By station, epoch and level.
    waits: BTreeMap<(NodeId, Epoch, i32), Wait>,
    /// What each witness has prevoted in each epoch's round 0.
    prevotes: BTreeMap<(NodeId, Epoch), Digest>,
    /// The epochs in which each honest witness has ever locked a level.
    locked: BTreeSet<(NodeId, Epoch)>,
    /// The epochs in whose round 0 each witness has precommitted a level. It may send that again.
    precommitted: BTreeSet<(NodeId, Epoch)>,
}

impl Conduct {
    pub(super) fn note_saved(&mut self, id: NodeId, label: &Label, value: &[u8]) {
        if label.0.strip_prefix(LOCK_PREFIX).is_some_and(|it| it.starts_with(Verdict::LINE)) {
            let lock: Lock<Verdict> = decode(value).expect("an honest witness saves whole locks");
            self.locked.extend(lock.value.level_mm().map(|_| (id, lock.span.first)));
        }
    }
}

/// The wait that follows a station's echo.
struct Wait {
    /// The run of the station's process, and the proposal's roster. Another of either waits afresh.
    under: (usize, u64),
    ends_us: u64,
    has_sent_prevotes: bool,
    is_warned: bool,
    /// The witnesses that were sent the echo.
    told: BTreeSet<NodeKey>,
}

impl World {
    pub(super) fn note_echo(
        &mut self,
        (station, to): (NodeId, &[NodeKey]),
        echo: &Echo,
        leaves_us: Option<u64>,
    ) {
        let (Proposal { epoch, generation, level_mm, .. }, node) =
            (&echo.proposal, self.node(station));
        let roster = self.rosters.get(*generation).map_or(self.roster_at(*epoch), |it| it);
        let new = Wait {
            under: (node.deaths_us.len(), *generation),
            ends_us: leaves_us.map_or(NEVER, |it| it + roster.delta_ms() * US_PER_MS),
            has_sent_prevotes: echo.has_prevotes(),
            is_warned: false,
            told: BTreeSet::new(),
        };
        let (waits, name) = (&mut self.wiretap.conduct.waits, (station, *epoch, *level_mm));
        match waits.get_mut(&name).filter(|it| it.under == new.under) {
            Some(wait) if wait.ends_us == NEVER => {
                *wait = Wait { is_warned: wait.is_warned, told: wait.told.clone(), ..new }
            }
            Some(wait) if wait.has_sent_prevotes || !new.has_sent_prevotes => {}
            Some(wait) if wait.ends_us <= self.now_us => {}
            Some(wait) => {
                *wait = Wait { is_warned: wait.is_warned, told: wait.told.clone(), ..new }
            }
            None => _ = waits.insert(name, new),
        }
        waits.entry(name).and_modify(|wait| wait.told.extend(to));
    }

    /// It counts if it follows the echo, and one of that roster's witnesses shows it under that roster.
    pub(super) fn note_warning(&mut self, station: NodeId, from: NodeKey, rival: Proposal) {
        let Some(roster) = self.rosters.get(rival.generation) else { return };
        if self.has_another_roster(station, rival.generation) {
            return;
        }
        let of_the_epoch = (station, rival.epoch, i32::MIN)..=(station, rival.epoch, i32::MAX);
        for ((.., level_mm), wait) in self.wiretap.conduct.waits.range_mut(of_the_epoch) {
            wait.is_warned |= *level_mm != rival.level_mm
                && wait.under.1 == rival.generation
                && roster.witness_seat(&from).is_some()
                && matches!(rival.check(&self.rosters), Ok(Some(_)));
        }
    }

    /// Whether the rosters have forked, and the node's roster of this number is not the world's.
    fn has_another_roster(&self, id: NodeId, generation: u64) -> bool {
        let own = self.node(id).amendments.iter().filter_map(|it| decode::<Amendment>(it).ok());
        let worlds = self.rosters.since(1).iter().filter_map(|it| it.amendment.as_ref());
        own.zip(worlds)
            .take(generation as usize)
            .any(|(a, b)| (a.from_epoch, &a.change) != (b.from_epoch, &b.change))
    }

    /// A6: the station gives a share for this level.
    pub(super) fn audit_vote(&mut self, station: NodeId, epoch: Epoch, level_mm: i32) {
        let node = self.node(station);
        let wait = self.wiretap.conduct.waits.get(&(station, epoch, level_mm));
        let saved = load::<Vec<Proposal>>(&node.disk.values, "proposals-").flatten();
        let saved_mm = saved.filter(|it| it.epoch == epoch).map(|it| it.level_mm);
        let knows_another = saved_mm.chain(node.disk.signed_mm(epoch)).any(|it| it != level_mm);
        let fault = match wait.filter(|it| it.under.0 == node.deaths_us.len()) {
            None => "without having echoed it",
            Some(wait)
                if self.now_us < wait.ends_us
                    && !self.may_sign_at_once(station, (epoch, level_mm), wait) =>
            {
                "less than Δ after its echo"
            }
            Some(wait) if wait.is_warned || knows_another => "though it knows of another level",
            Some(_) => return,
        };
        let detail = format!("node {station} signs {level_mm} for epoch {epoch} {fault}");
        self.note_breach(Promise::CarefulVotes, detail);
    }

    /// A6: it has saved a permit of the open epoch's first round, with the precommit of every witness of
    /// the roster in force, and of every witness that its echo would have waited for.
    fn may_sign_at_once(
        &self,
        station: NodeId,
        (epoch, level_mm): (Epoch, i32),
        wait: &Wait,
    ) -> bool {
        let node = self.node(station);
        let known = self.rosters.since(0).iter().take(node.amendments.len() + 1);
        let Some(roster) = known.clone().rfind(|it| it.from_epoch <= epoch) else { return false };
        let coming = known.filter(|it| it.from_epoch > epoch).flat_map(|it| it.witness_keys());
        let is_unanimous = |permit: Settled<Verdict>| {
            let (vote, all) = (Vote(Phase::Precommit, permit.ballot()), &roster.witnesses);
            (permit.span.first, permit.value.level_mm()) == (epoch, Some(level_mm))
                && (permit.round, permit.generation) == (FIRST_ROUND, roster.generation)
                && permit.votes.check(&vote, roster.vote_scope(), all, all.len()).is_ok()
        };
        let known_ms = self.history.known_ms.get(&(roster.generation, station));
        let by_ms = roster.schedule.tick_ms(epoch) - roster.delta_ms();
        roster.schedule.epoch_at(node.machine_ms(self.now_us)) == epoch
            && known_ms.is_some_and(|it| it.saturating_add_signed(node.clock_offset_ms) <= by_ms)
            && coming.chain(wait.told.iter().copied()).all(|it| roster.witness_seat(&it).is_some())
            && load(&node.disk.values, &format!("permit-{epoch}")).any(is_unanimous)
    }

    /// How many levels honest witnesses have prevoted, each of which the liars' prevotes make a proposal.
    pub(super) fn proposals(&self, epoch: Epoch) -> usize {
        let roster = self.roster_at(epoch);
        let honest = self.honest_among(&roster.witnesses);
        let mut voters = BTreeMap::new();
        for value in honest.iter().filter_map(|&id| self.wiretap.conduct.prevotes.get(&(id, epoch)))
        {
            *voters.entry(*value).or_insert(roster.witnesses.len() - honest.len()) += 1;
        }
        voters.remove(&Verdict::Missed.digest());
        voters.values().filter(|it| **it >= roster.witness_quorum().settling()).count()
    }

    pub(super) fn has_locked_a_level(&self, witness: NodeId, epoch: Epoch) -> bool {
        self.wiretap.conduct.locked.contains(&(witness, epoch))
    }

    /// A6: a unanimous permit stands for the stations' wait only because of what its precommits promise.
    pub(super) fn audit_precommit(&mut self, witness: NodeId, lock: &Lock<Verdict>) {
        let (epoch, Some(level_mm)) = (lock.span.first, lock.value.level_mm()) else { return };
        if lock.round != FIRST_ROUND || !self.wiretap.conduct.precommitted.insert((witness, epoch))
        {
            return;
        }
        let saved = load::<Vec<Proposal>>(&self.node(witness).disk.values, "proposals-").flatten();
        let held_mm =
            BTreeSet::from_iter(saved.filter(|it| it.epoch == epoch).map(|it| it.level_mm));
        if held_mm != BTreeSet::from([level_mm]) {
            let detail = format!(
                "node {witness} precommits {level_mm} for epoch {epoch}, having saved {held_mm:?}"
            );
            self.note_breach(Promise::CarefulVotes, detail);
        }
    }

    /// A5. A witness whose clock is wrong by a period counts as lying, since it cannot know its epoch.
    pub(super) fn audit_prevote(&mut self, witness: NodeId, ballot: Ballot) {
        let is_misled = self.node(witness).clock_offset_ms.unsigned_abs() >= self.plan.period_ms;
        if ballot.round != FIRST_ROUND || is_misled {
            return;
        }
        let (epoch, prevotes) = (ballot.span.first, &mut self.wiretap.conduct.prevotes);
        if *prevotes.entry((witness, epoch)).or_insert(ballot.value) != ballot.value {
            let detail = format!("node {witness} prevotes twice in epoch {epoch}");
            self.note_breach(Promise::CarefulVotes, detail);
        }
    }
}
