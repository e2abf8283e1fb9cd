//! A station echoes a level to every witness, and waits Δ before it may sign that level (A6).
//!
//! **Why that leaves one level.** Say that two timely stations echo different levels. An honest witness
//! gets both echoes within Δ/2, and answers whichever comes second with the other's proposal. That
//! answer is back within Δ of the echo, so its station never signs.
//!
//! The argument needs six things of this file:
//!
//! - The witness must hold the first proposal. If it asks for the prevotes, the wait begins again.
//! - Everybody must be able to check the proposal. So the echo waits until the station has known the
//!   proposal's roster for Δ, by when it has reached every timely node (R2).
//! - The whole Δ must pass after the echo has left. The wait therefore begins at the next wake, by
//!   when the driver has sent the echo, and it goes by the monotonic clock.
//! - The echo must not queue on the radio. Lying witnesses can keep hundreds of epochs open and then propose
//!   them all, so the echoes of past epochs go one at a time.
//! - The witness must not have parked the reach (L2). An echo counts only if a quorum has served from Δ before it, and
//!   is otherwise sent again. Without that Δ, two witnesses that wake together could each hear only one side.
//! - An answer that has arrived must be read. A wake follows the mail, but the process may stall between the
//!   two. The wait therefore ends only at the wake after the one that finds its time over.
//!
//! A unanimous permit spares the wait (`consent.rs`), and after a promise most of the echoes too (`promise.rs`).
//! None of this is saved. A station that restarts echoes and waits again.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey};

use super::is_signable;
use crate::agreement::{Echo, Grounded, Instance};
use crate::machine::Lane;
use crate::roster::Rosters;
use crate::view::{Effect, View};
use crate::wire::{Message, ToWitness};

/// Until so long after the last call there is time for a second wait. That ends sooner than a first one
/// would if the witness that asks had forced another turn of bids instead (A4).
const DELTAS_TO_SPARE: u64 = 2;
/// The time from one past epoch's echo to the next.
const DELTAS_BETWEEN_LATE_ECHOES: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The roster is too new, too few witnesses serve, or another past epoch has just been echoed.
    Unsent,
    /// The permit is unanimous, so most witnesses are sent the echo only if the signature does not come.
    Spared,
    /// The echo has been handed to the driver.
    Leaving,
    Waiting {
        until_monotonic_ms: u64,
    },
    /// The time is over, but the mail may not have been read since.
    Reading,
    Waited,
}

struct Echoed {
    checked: Grounded,
    instance: Instance,
    stage: Stage,
    /// When the echo was sent from which the wait counts.
    sent_ms: u64,
    has_sent_prevotes: bool,
    /// The witnesses that have been sent the echo.
    told: BTreeSet<NodeKey>,
    /// When the stage may be over. After the wait, when to ask for the signature.
    wake_at_ms: Option<u64>,
}

/// The times before which no echo is sent.
#[derive(Default)]
struct NotBefore {
    past_epoch_ms: u64,
    /// L2: Δ after a quorum of witnesses began to serve.
    served_ms: u64,
}

impl Echoed {
    /// A station's peers are the witnesses, of every roster that may still matter (B1).
    fn message(&self, view: View, with_prevotes: bool) -> Effect {
        let echo = Message::ToWitness(ToWitness::Echo(Echo::of(&self.checked, with_prevotes)));
        // After the wait no echo follows, so this one must arrive, however late.
        let lane = if self.stage == Stage::Waited { Lane::Resent } else { echo.lane() };
        Effect::SendOn(lane, view.known.peers.keys().copied().collect(), echo)
    }

    /// Sends the echo from which the wait counts, unless it is too soon.
    fn send(&mut self, view: View, not_before: &mut NotBefore) -> Option<Effect> {
        let (now_ms, roster) = (view.now.unix_ms, &self.instance.roster);
        let spread_ms = roster.known_since_ms.saturating_add(roster.delta_ms());
        let is_late = matches!(self.stage, Stage::Unsent | Stage::Spared)
            && self.instance.epoch < view.epoch();
        let turn_ms = if is_late { not_before.past_epoch_ms } else { 0 }.max(not_before.served_ms);
        self.wake_at_ms = Some(now_ms.max(spread_ms).max(turn_ms));
        if now_ms < spread_ms || now_ms < turn_ms {
            return None;
        }
        if is_late {
            not_before.past_epoch_ms =
                now_ms.saturating_add(DELTAS_BETWEEN_LATE_ECHOES * roster.delta_ms());
        }
        let spare_ms = DELTAS_TO_SPARE * roster.delta_ms();
        self.has_sent_prevotes |= now_ms >= self.instance.last_call_ms().saturating_add(spare_ms);
        self.stage = Stage::Leaving;
        self.sent_ms = now_ms;
        self.told.extend(view.known.peers.keys());
        Some(self.message(view, self.has_sent_prevotes))
    }

    /// Echoes to the coordinator alone. If the proposal lacks reports, those on duty must know which (A8).
    fn spare(&mut self, view: View, coordinator: NodeKey) -> Effect {
        let (now_ms, roster) = (view.now.unix_ms, &self.instance.roster);
        let is_whole = self.checked.authors().len() == roster.stations.len();
        let on_duty = self.instance.turns().filter(|it| !is_whole && self.instance.has_on_duty(it));
        self.told = on_duty.chain([coordinator]).collect();
        let asks_ms = now_ms + Echo::DELTAS_BEFORE_ASKING * roster.delta_ms();
        (self.stage, self.sent_ms, self.wake_at_ms) = (Stage::Spared, now_ms, Some(asks_ms));
        let echo = Message::ToWitness(ToWitness::Echo(Echo::of(&self.checked, false)));
        Effect::SendOn(Lane::Once, self.told.iter().copied().collect(), echo)
    }

    fn wake(&mut self, view: View, not_before: &mut NotBefore) -> Option<Effect> {
        let (now, delta_ms) = (view.now, self.instance.roster.delta_ms());
        self.wake_at_ms.take_if(|at_ms| *at_ms <= now.unix_ms)?;
        let (stage, in_ms) = match self.stage {
            Stage::Spared if !is_signable(view, self.instance.epoch) => return None,
            Stage::Unsent | Stage::Spared => return self.send(view, not_before),
            Stage::Leaving => {
                let until_monotonic_ms = now.monotonic_ms + delta_ms;
                (Stage::Waiting { until_monotonic_ms }, until_monotonic_ms - now.monotonic_ms)
            }
            Stage::Waiting { until_monotonic_ms } if now.monotonic_ms < until_monotonic_ms => {
                (self.stage, until_monotonic_ms - now.monotonic_ms)
            }
            // The clock counts whole milliseconds, and most of the first may have been gone.
            Stage::Waiting { .. } => (Stage::Reading, 1),
            Stage::Reading => (Stage::Waited, (Echo::DELTAS_BEFORE_ASKING - 1) * delta_ms),
            // A witness answers any echo with the reading (A7).
            Stage::Waited => {
                return is_signable(view, self.instance.epoch).then(|| self.message(view, false));
            }
        };
        (self.stage, self.wake_at_ms) = (stage, Some(now.unix_ms.saturating_add(in_ms)));
        None
    }
}

/// The one level that the station has echoed in each epoch, since it started.
#[derive(Default)]
pub struct Echoes {
    by_epoch: BTreeMap<Epoch, Echoed>,
    not_before: NotBefore,
    /// When each witness that has ever parked the reach woke it. That is never while it is parked.
    woke_ms: BTreeMap<NodeKey, u64>,
}

impl Echoes {
    pub fn of(&self, epoch: Epoch) -> Option<&Grounded> {
        self.by_epoch.get(&epoch).map(|it| &it.checked)
    }

    fn of_level(&self, epoch: Epoch, level_mm: i32) -> Option<&Echoed> {
        self.by_epoch.get(&epoch).filter(|it| it.checked.proposal.level_mm == level_mm)
    }

    /// The witnesses whose answers it would wait for, if it has echoed this level.
    pub fn told(&self, epoch: Epoch, level_mm: i32) -> Option<&BTreeSet<NodeKey>> {
        self.of_level(epoch, level_mm).filter(|it| it.stage != Stage::Unsent).map(|it| &it.told)
    }

    /// Whether it has echoed this level, and then waited for Δ.
    pub fn has_waited(&self, epoch: Epoch, level_mm: i32) -> bool {
        self.of_level(epoch, level_mm).is_some_and(|it| it.stage == Stage::Waited)
    }

    /// Echoes a checked proposal if it is the epoch's first, and only then saves it. It may be `spared_by`
    /// a coordinator's unanimous permit.
    pub fn begin(
        &mut self,
        view: View,
        checked: &Grounded,
        spared_by: Option<NodeKey>,
    ) -> Vec<Effect> {
        let proposal = &checked.proposal;
        let save = view.lacks_proposal(proposal).then(|| Effect::Proposed(proposal.clone()));
        let mut effects = Vec::from_iter(save);
        if let Entry::Vacant(first) = self.by_epoch.entry(proposal.epoch)
            && let Some(instance) = proposal.instance(&view.known.rosters)
        {
            let (checked, stage, told) = (checked.clone(), Stage::Unsent, BTreeSet::new());
            let new = Echoed {
                checked,
                instance,
                stage,
                sent_ms: 0,
                has_sent_prevotes: false,
                told,
                wake_at_ms: None,
            };
            let new = first.insert(new);
            match spared_by.filter(|_| self.not_before.served_ms <= view.now.unix_ms) {
                // After the save, it shares the packet of a share that waits for that.
                Some(coordinator) => effects.push(new.spare(view, coordinator)),
                None => _ = effects.splice(..0, new.send(view, &mut self.not_before)),
            }
        }
        effects
    }

    /// Sends the prevotes to all witnesses, so one that lies can make it wait again only once.
    pub fn on_ask(&mut self, view: View, epoch: Epoch) -> Option<Effect> {
        let echoed = self.by_epoch.get_mut(&epoch).filter(|it| !it.has_sent_prevotes)?;
        echoed.has_sent_prevotes = true;
        match echoed.stage {
            Stage::Waited => Some(echoed.message(view, true)),
            _ => echoed.send(view, &mut self.not_before),
        }
    }

    /// L2: takes the witnesses that have the reach parked now. One alone can put no echo off.
    pub fn note_parked(&mut self, view: View, parked: impl Iterator<Item = NodeKey>) {
        let now_ms = view.now.unix_ms;
        self.woke_ms.values_mut().filter(|it| **it == u64::MAX).for_each(|it| *it = now_ms);
        self.woke_ms.extend(parked.map(|witness| (witness, u64::MAX)));
        if self.woke_ms.is_empty() {
            return;
        }
        let roster = view.known.rosters.in_force(now_ms);
        let from_ms =
            |key| self.woke_ms.get(key).map_or(0, |it| it.saturating_add(roster.delta_ms()));
        let mut times_ms = Vec::from_iter(roster.witnesses.iter().map(|it| from_ms(&it.key)));
        let served_ms = *times_ms.select_nth_unstable(roster.witness_quorum().settling() - 1).1;
        if std::mem::replace(&mut self.not_before.served_ms, served_ms) == served_ms {
            return;
        }
        for (epoch, it) in self
            .by_epoch
            .iter_mut()
            .filter(|(_, it)| it.sent_ms < served_ms || it.stage == Stage::Unsent)
        {
            it.stage = Stage::Unsent;
            it.wake_at_ms = view.ledger.outcome(*epoch).is_none().then_some(served_ms.max(now_ms));
        }
    }

    /// Drops the proposals that R3 no longer allows, and those of a roster that a recovery has dropped.
    pub fn on_roster(&mut self, rosters: &Rosters) {
        self.by_epoch.retain(|_, it| {
            let allowed = it.checked.proposal.instance(rosters);
            allowed.is_some_and(|now| now.roster.scope == it.instance.roster.scope)
        });
    }

    /// At each tick, it drops the past epochs that it would sign no more.
    pub fn forget(&mut self, view: View) {
        self.by_epoch.retain(|epoch, _| *epoch >= view.epoch() || is_signable(view, *epoch));
    }

    /// It need not wake to end its wait, or to ask for a signature that it holds.
    pub fn on_signed(&mut self, epoch: Epoch) {
        if let Some(echoed) = self.by_epoch.get_mut(&epoch).filter(|it| it.stage != Stage::Unsent) {
            echoed.wake_at_ms = None;
        }
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.by_epoch.values().filter_map(|it| it.wake_at_ms).min()
    }

    pub fn wake(&mut self, view: View) -> Vec<Effect> {
        self.by_epoch.values_mut().filter_map(|it| it.wake(view, &mut self.not_before)).collect()
    }
}
