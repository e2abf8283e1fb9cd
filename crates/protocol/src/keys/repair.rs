//! Witnesses give each other lost parts back, so that none waits for a station that is away (K5).
//!
//! A witness that lacks a part asks the others. Each that holds a part of the same splitting answers
//! with the one point that the two have in common, and enough of those give the part.
//!
//! **Why nobody gains by it.** The helper picks the point, by the asker's seat in that set. A witness
//! never has a second seat there ([`Rosters::keeper_seat`]), so however often it asks, it learns only
//! its own part, or that of the leaver whose place it took. The answers need no secret but the parts.
//! So once those are erased, no later theft opens anything.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use basin_reading::NodeKey;
use basin_threshold::{Crossing, Part};
use serde::{Deserialize, Serialize};

use crate::log::{Log, PartPlace, Post};
use crate::offence::{Offence, require};
use crate::retry::Backoff;
use crate::roster::{EntryId, MAX_STATIONS, Rosters};
use crate::seats::{Seat, Seats};

/// In one question. A station that stays away leaves gaps in every later sharing and set, and those take turns.
const MAX_BATCHES: usize = 32;
/// And so many more, of parts that [can wait](Batch::can_wait).
const MAX_WAITING_BATCHES: usize = 8;
/// Saving a part takes two syncs, which an epoch must not wait for. So many are tried in each Δ.
const MAX_REPAIRS: usize = 8;

/// All holders' parts of one sharing, among one set of witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Batch {
    /// If the log has forked, a slot has two.
    pub result: EntryId,
    /// As in a [`PartPlace`]: the result's slot, or the founding plan's.
    pub sharing: u64,
    pub set: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repair {
    /// The sender lacks its parts of these holders.
    Ask(Vec<(Batch, Seats)>),
    Help(Batch, Vec<(Seat, Crossing)>),
}

impl Batch {
    /// Where this witness's part of the holder's belongs, if that is still to be kept.
    fn place(self, rosters: &Rosters, log: &Log, holder: Seat, keeper: Seat) -> Option<PartPlace> {
        let name = log.state().sharing(self.result.slot).filter(|it| it.id == self.result)?;
        let is_of_it = self.sharing == self.result.slot
            || log.result(name).is_some_and(|it| it.plan.slot == self.sharing);
        let place = PartPlace { sharing: self.sharing, holder, set: self.set, keeper };
        (is_of_it && log.part_matters(rosters, place)).then_some(place)
    }

    fn gap(self, rosters: &Rosters, log: &Log, holder: Seat, keeper: Seat) -> Option<PartPlace> {
        let place = self.place(rosters, log, holder, keeper)?;
        log.new_part(place).is_none().then_some(place)
    }

    /// With two newer parts here the holder is likely to be up, so those of absent stations go first.
    /// That is only an order: the other witnesses may have no newer one.
    fn can_wait(self, log: &Log, holder: Seat) -> bool {
        log.parts(self.sharing, holder).filter(|(it, _)| it.set > self.set).count() >= 2
    }

    fn needed(self, rosters: &Rosters) -> Option<usize> {
        Some(rosters.get(self.set)?.witness_quorum().parts())
    }
}

/// The answers to a question. A witness that has been removed gives help, and gets none.
pub fn help(
    (me, asker): (&NodeKey, &NodeKey),
    rosters: &Rosters,
    log: &Log,
    asked: &[(Batch, Seats)],
) -> Result<Vec<Repair>, Offence> {
    require(asked.len() <= MAX_BATCHES + MAX_WAITING_BATCHES, Offence::Malformed)?;
    let answer = |&(batch, holders): &(Batch, Seats)| {
        rosters.newest().witness_seat(asker)?;
        let (mine, theirs) =
            (rosters.keeper_seat(batch.set, me)?, rosters.keeper_seat(batch.set, asker)?);
        let crossing = |holder| {
            let part = log.new_part(batch.place(rosters, log, holder, mine)?)?;
            Some((holder, part.crossing(batch.needed(rosters)?, theirs)?))
        };
        let crossings = Vec::from_iter(holders.iter().filter_map(crossing));
        (!crossings.is_empty()).then_some(Repair::Help(batch, crossings))
    };
    Ok(asked.iter().filter_map(answer).collect())
}

/// The asker's side.
#[derive(Default)]
pub struct Repairer {
    /// What each helper last gave, for each holder's part that it still lacks.
    given: BTreeMap<(Batch, Seat), BTreeMap<NodeKey, Crossing>>,
    /// Those that have changed since they were last tried, longest ago first.
    untried: VecDeque<(Batch, Seat)>,
    tried_ms: u64,
    ask: Backoff,
    /// The newest set of witnesses and the oldest sharing, when it last asked.
    asked_under: (u64, Option<EntryId>),
    /// Of the parts that cannot wait, and of those that can.
    last_asked: [Option<Batch>; 2],
    is_lacking: bool,
}

impl Repairer {
    pub fn on_help(
        &mut self,
        (me, from): (&NodeKey, NodeKey),
        rosters: &Rosters,
        log: &Log,
        (batch, crossings): (Batch, Vec<(Seat, Crossing)>),
    ) -> Result<(), Offence> {
        require(crossings.len() <= MAX_STATIONS, Offence::Malformed)?;
        let (Some(set), Some(mine)) = (rosters.get(batch.set), rosters.keeper_seat(batch.set, me))
        else {
            return Ok(());
        };
        for (holder, crossing) in crossings {
            require(crossing.fits(set.witnesses.len()), Offence::Malformed)?;
            if batch.gap(rosters, log, holder, mine).is_none() {
                continue;
            }
            let given = self.given.entry((batch, holder)).or_default();
            let is_new = given.insert(from, crossing.clone()) != Some(crossing);
            if is_new && !self.untried.contains(&(batch, holder)) {
                self.untried.push_back((batch, holder));
            }
        }
        Ok(())
    }

    /// The parts that it has got back.
    pub fn repair(&mut self, now_ms: u64, me: &NodeKey, rosters: &Rosters, log: &Log) -> Vec<Post> {
        let gap = |&(batch, holder): &(Batch, Seat)| {
            batch.gap(rosters, log, holder, rosters.keeper_seat(batch.set, me)?)
        };
        self.given.retain(|it, _| gap(it).is_some());
        self.untried.retain(|it| self.given.contains_key(it));
        if self.untried.is_empty() || now_ms < self.tried_ms + rosters.newest().delta_ms() {
            return Vec::new();
        }
        self.tried_ms = now_ms;
        // The first keeps its turn, so that a liar's help can hold none back for ever.
        let mut chosen = Vec::from_iter(self.untried.iter().copied());
        chosen[1..].sort_by_cached_key(|(batch, holder)| batch.can_wait(log, *holder));
        chosen.truncate(MAX_REPAIRS);
        self.untried.retain(|it| !chosen.contains(it));
        let repair = |it @ (batch, _): (Batch, Seat)| {
            let seated = |(key, crossing)| Some((rosters.keeper_seat(batch.set, key)?, crossing));
            let (place, given) =
                (gap(&it)?, Vec::from_iter(self.given.get(&it)?.iter().filter_map(seated)));
            Some(Post::Part(place, Part::repair(batch.needed(rosters)?, place.keeper, &given)?))
        };
        chosen.into_iter().filter_map(repair).collect()
    }

    /// What to ask of the other witnesses, if it is time.
    pub fn ask(
        &mut self,
        now_ms: u64,
        me: &NodeKey,
        rosters: &Rosters,
        log: &Log,
    ) -> Option<Repair> {
        let roster = rosters.newest();
        let under = (roster.witnesses_since, log.state().sharings.first().map(|it| it.id));
        if std::mem::replace(&mut self.asked_under, under) != under {
            // The oldest go first: a leaver is soon gone, and a station that is away had only those.
            (self.ask, self.last_asked) = (Backoff::default(), [None; 2]);
        }
        if !self.ask.fire(now_ms, roster) {
            return None;
        }
        let lacking = |batch: Batch, can_wait: bool| {
            let mine = rosters.keeper_seat(batch.set, me)?;
            let is_lacking = |holder: &Seat| {
                batch.gap(rosters, log, *holder, mine).is_some()
                    && batch.can_wait(log, *holder) == can_wait
            };
            let sharing = log.state().sharing(batch.result.slot)?;
            let seats = Seats::all(rosters.get(sharing.generation)?.stations.len());
            let holders = Seats::from_iter(seats.iter().filter(is_lacking));
            (!holders.is_empty()).then_some((batch, holders))
        };
        let batches = roster.witness_seat(me).map(|_| batches(now_ms, rosters, log));
        let mut asked = Vec::new();
        for (can_wait, most) in [(false, MAX_BATCHES), (true, MAX_WAITING_BATCHES)] {
            let last = &mut self.last_asked[usize::from(can_wait)];
            let (later, earlier): (Vec<_>, Vec<_>) =
                batches.iter().flatten().copied().partition(|it| Some(*it) > *last);
            let in_turn = later.into_iter().chain(earlier).filter_map(|it| lacking(it, can_wait));
            let in_turn = Vec::from_iter(in_turn.take(most));
            *last = in_turn.last().map(|(batch, _)| *batch);
            asked.extend(in_turn);
        }
        self.is_lacking = !asked.is_empty();
        self.is_lacking.then_some(Repair::Ask(asked))
    }

    pub fn wake_at_ms(&self, delta_ms: u64) -> Option<u64> {
        let repair_ms = (!self.untried.is_empty()).then_some(self.tried_ms + delta_ms);
        repair_ms.into_iter().chain(self.is_lacking.then(|| self.ask.due_ms())).min()
    }
}

/// Every batch that there may be, but for a sharing whose holders are only now posting their parts.
fn batches(now_ms: u64, rosters: &Rosters, log: &Log) -> BTreeSet<Batch> {
    let mut batches = BTreeSet::new();
    for (name, result) in log.results() {
        if now_ms.abs_diff(name.made_ms) < rosters.schedule().period_ms {
            continue;
        }
        let sets = rosters.since(name.generation).iter().map(|it| it.witnesses_since);
        let batch = |sharing, set| Batch { result: name.id, sharing, set };
        batches.extend(sets.clone().map(|set| batch(name.id.slot, set)));
        if result.plan.source.is_none() {
            batches.extend(sets.take(1).map(|set| batch(result.plan.slot, set)));
        }
    }
    batches
}
