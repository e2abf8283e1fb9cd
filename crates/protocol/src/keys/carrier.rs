//! A witness's side of the excerpts: it gives each station its own piece of each dealing (K3).
//!
//! The witnesses share the stations out. The others send only what has brought no receipt a while
//! later, so an excerpt crosses a radio once, and no witness can keep one from a station.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::NodeKey;
use basin_threshold::{Excerpt, Receipt};

use super::pieces::MAX_EXCERPTS;
use super::{Acknowledgement, Excerpts, Receipts};
use crate::log::{Log, Name};
use crate::offence::{Offence, require};
use crate::roster::{MAX_WITNESSES, Rosters};

/// A station that was away must still hear in time to complain.
const DELTAS_TO_REPEAT: u64 = 16;
/// Each witness may show a station other dealings.
const MAX_RECEIPTS: usize = MAX_EXCERPTS * MAX_WITNESSES;

/// An excerpt for which the station has given no receipt.
struct Owed {
    dealing: Name,
    excerpt: Excerpt,
    /// It is due so many milliseconds after this time.
    wait: (u64, u64),
}

/// What the witness must do.
#[derive(Default)]
pub struct Deliveries {
    pub excerpts: Vec<(NodeKey, Excerpts)>,
    /// What the stations' receipts amount to, for the [`Planner`](super::Planner).
    pub acknowledgements: Vec<(NodeKey, Acknowledgement)>,
}

#[derive(Default)]
pub struct Carrier {
    /// For each station: the last plan that it has answered in, and its receipts. They may come before
    /// the dealings do.
    receipts: BTreeMap<NodeKey, (u64, BTreeSet<Receipt>)>,
    /// The present plan's dealings of which it has made the excerpts.
    excerpted: BTreeSet<Name>,
    owed: BTreeMap<NodeKey, Vec<Owed>>,
    sent_ms: u64,
    gave_way_ms: u64,
    wake_at_ms: Option<u64>,
}

impl Carrier {
    pub fn on_receipts(
        &mut self,
        rosters: &Rosters,
        from: NodeKey,
        it: &Receipts,
    ) -> Result<(), Offence> {
        require(it.good.len() <= MAX_RECEIPTS, Offence::Malformed)?;
        self.receipts.retain(|station, _| rosters.newest().station_seat(station).is_some());
        let (plan, receipts) = self.receipts.entry(from).or_default();
        if std::mem::replace(plan, it.plan) != it.plan || receipts.len() > MAX_RECEIPTS {
            receipts.clear();
        }
        receipts.extend(&it.good);
        Ok(())
    }

    /// Whether the station has answered in this plan, and so holds it. It says so only once, since the
    /// station may have lost the plan since.
    pub fn take_answer(&mut self, station: &NodeKey, plan: u64) -> bool {
        self.receipts.get(station).is_some_and(|it| it.0 == plan)
            && self.receipts.remove(station).is_some()
    }

    /// No receipt is read while a ceremony gives way to the open epoch (B4), so the waits begin again.
    pub fn on_giving_way(&mut self, now_ms: u64) {
        self.gave_way_ms = now_ms;
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.wake_at_ms
    }

    pub fn step(&mut self, now_ms: u64, me: &NodeKey, rosters: &Rosters, log: &Log) -> Deliveries {
        let mut out = Deliveries::default();
        self.wake_at_ms = None;
        let Some(plan) = self.make_excerpts(me, rosters, log) else { return out };
        let (delta_ms, gave_way_ms) = (rosters.newest().delta_ms(), self.gave_way_ms);
        // Dealings come one by one. What falls due within Δ shares a packet, and so do the receipts.
        let rested_ms = self.sent_ms + delta_ms;
        let due_ms = |&Owed { wait: (wait_ms, since_ms), .. }: &Owed| {
            rested_ms.max(since_ms.max(gave_way_ms) + wait_ms)
        };
        for (station, owed) in &mut self.owed {
            let receipts = self.receipts.get(station).filter(|it| it.0 == plan);
            let is_good =
                |it: &mut Owed| receipts.is_some_and(|(_, all)| all.contains(&it.excerpt.receipt));
            let dealings = Vec::from_iter(owed.extract_if(.., is_good).map(|it| it.dealing.1));
            if !dealings.is_empty() {
                out.acknowledgements.push((*station, Acknowledgement { plan, dealings }));
            }
            let mut excerpts = Vec::new();
            for it in owed.iter_mut().filter(|it| due_ms(it) <= now_ms) {
                (it.wait, self.sent_ms) = ((DELTAS_TO_REPEAT * delta_ms, now_ms), now_ms);
                excerpts.push(it.excerpt);
            }
            if !excerpts.is_empty() {
                out.excerpts.push((*station, Excerpts { plan, excerpts, ..Excerpts::default() }));
            }
        }
        self.wake_at_ms = self.owed.values().flatten().map(due_ms).min();
        out
    }

    /// K5: what the dealers of this plan's result have signed.
    pub fn commitments(log: &Log, plan: u64) -> Option<Excerpts> {
        let (_, result) = log.results().rfind(|(_, it)| it.plan.slot == plan)?;
        let dealings = log.dealings_of(result)?.into_iter().map(|it| &it.statement);
        let commitments =
            dealings.map(|it| (it.dealer, it.dealing.commitments().clone())).collect();
        Some(Excerpts { plan, commitments, ..Excerpts::default() })
    }

    /// Brings what it owes into line with the dealings that it holds. Returns the plan's slot.
    fn make_excerpts(&mut self, me: &NodeKey, rosters: &Rosters, log: &Log) -> Option<u64> {
        let plan = log.plan().map(|it| it.0).filter(|it| it.source.is_some());
        let held =
            BTreeSet::from_iter(plan.iter().flat_map(|it| log.dealings(it.slot)).map(|it| it.0));
        self.excerpted.retain(|name| held.contains(name));
        self.owed.retain(|_, owed| {
            owed.retain(|it| held.contains(&it.dealing));
            !owed.is_empty()
        });
        let (plan, roster) = (plan?, rosters.get(log.generation())?);
        let own_seat = roster.witness_seat(me)?;
        for (name, dealt, since_ms) in
            log.dealings(plan.slot).filter(|it| self.excerpted.insert(*it.0))
        {
            let dealt = &dealt.statement;
            for (seat, excerpt) in dealt.dealing.excerpts(&dealt.ceremony, dealt.dealer) {
                let Some(key) = plan.keys.get(&seat) else { continue };
                let wait = (roster.turn_ms(own_seat, seat), since_ms);
                let owed = Owed { dealing: *name, excerpt, wait };
                self.owed.entry(key.statement.author).or_default().push(owed);
            }
        }
        Some(plan.slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Reach, station};
    use crate::view::Knowledge;

    #[test]
    fn k3_a_receipt_acknowledges_its_own_dealing_and_no_other() {
        let mut reach = Reach::founded(4);
        // A sharing that is a day old is renewed (K2).
        reach.now_ms += 24 * 3_600_000;
        reach.run(0..5);
        reach.settle(reach.proposed().unwrap());
        reach.run([0, 1]);
        let (Knowledge { me, rosters, log, .. }, member) = (&reach.known, station(4).key());
        let mut carrier = Carrier::default();
        let plan = carrier.make_excerpts(me, rosters, log).unwrap();
        let [first, _] = &carrier.owed[&member][..] else { panic!("there are two dealings") };
        let (good, dealings) = (vec![first.excerpt.receipt], vec![first.dealing.1]);
        carrier
            .on_receipts(rosters, member, &Receipts { plan, good, ..Receipts::default() })
            .unwrap();
        let Deliveries { acknowledgements, .. } = carrier.step(reach.now_ms, me, rosters, log);
        assert_eq!(acknowledgements, [(member, Acknowledgement { plan, dealings })]);
    }
}
