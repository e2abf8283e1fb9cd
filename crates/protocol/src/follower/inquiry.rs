//! Asking peers about past epochs until each has an outcome.
//!
//! The epoch that has just ended, and any that a client wants, are asked about at once. A sweep
//! from new to old finds the rest. It runs only while the open epoch needs no bandwidth, and takes
//! each window's readings from a different peer, so no one peer can stall it.
//!
//! Asking everybody costs as much as half a healthy epoch, and is done when peers are least able
//! to bear it. So within an epoch it is seldom repeated, and never to a peer that has yet to answer.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey, Outcome, Roster};

use super::Rank;
use super::case::Case;
use crate::Lane;
use crate::context::Cx;
use crate::seats::keys_of;
use crate::wire::{Ask, Claims, Mask, Message, Window};

/// What the answers about a window allow a node to do.
pub struct Finding {
    pub window: Window,
    /// Missed, whatever this node holds.
    pub missed: Mask,
    /// Missed, unless this node holds a permit, which would prove the witnesses liars.
    pub closed: Mask,
    /// To be refused, unless this node holds a permit or a stamp.
    pub unbacked: Mask,
    /// Like `unbacked`, whatever the witnesses say.
    pub unpermitted: Mask,
    /// What each witness has claimed, by seat.
    pub witnesses: Vec<Claims>,
}

#[derive(Default)]
pub struct Inquiry {
    cases: BTreeMap<Window, Case>,
    /// Windows with news since the last call of [`Inquiry::findings`].
    stirred: BTreeSet<Window>,
    /// The sweep goes on at or before this epoch. `None` until the next tick starts it again.
    cursor: Option<Epoch>,
    sweep_at_ms: u64,
    turn: usize,
}

impl Inquiry {
    /// The waits after each round of asking, in Δ. Then the case is dropped until it is next due.
    const WAITS: [u64; 7] = [1, 1, 1, 1, 2, 4, 8];
    /// The rounds that go to everybody: at once, again for clocks that are behind, and then twice
    /// for what has changed since.
    const POLLS: [u32; 4] = [1, 2, 5, 7];
    const MAX_SWEPT_CASES: usize = 4;
    const MAX_CASES: usize = 16;
    /// Up to so many readings are taken from everybody at once, which saves a round trip.
    pub const FEW_READINGS: u32 = 3;

    pub fn wake_at_ms(&self) -> u64 {
        let room = self.cursor.is_some() && self.cases.len() < Self::MAX_SWEPT_CASES;
        let sweep_at_ms = if room { self.sweep_at_ms } else { u64::MAX };
        self.cases.values().map(|case| case.ask_at_ms).fold(sweep_at_ms, u64::min)
    }

    /// Whether a recent gap has not yet been asked about long enough for an answer.
    pub fn is_catching_up(&self, epoch: Epoch) -> bool {
        let recent = Window::of(epoch).index.saturating_sub(1);
        self.cases.iter().any(|(window, case)| {
            window.index >= recent && case.wanted.count_ones() > 1 && case.rounds <= 3
        })
    }

    /// Asks about a past epoch now, if there is room.
    pub fn want(&mut self, cx: &Cx, epoch: Epoch) {
        if self.cases.len() < Self::MAX_CASES && !self.cases.contains_key(&Window::of(epoch)) {
            self.reopen(cx, epoch);
        }
    }

    /// An epoch has ended.
    pub fn tick(&mut self, cx: &Cx, roster: &Roster) {
        let ended = cx.epoch().saturating_sub(1);
        if roster.generation > 0 && ended >= roster.first_epoch {
            if let Some(gap) = cx.ledger.newest_gap(roster.first_epoch..=ended) {
                self.reopen(cx, gap);
            }
            self.cursor.get_or_insert(ended);
        }
    }

    fn reopen(&mut self, cx: &Cx, epoch: Epoch) {
        if epoch < cx.epoch() {
            let case = self.cases.entry(Window::of(epoch)).or_default();
            (case.rounds, case.ask_at_ms) = (0, cx.now_ms);
        }
    }

    pub fn take_claims(&mut self, from: NodeKey, window: Window, claims: Claims) {
        if let Some(case) = self.cases.get_mut(&window) {
            case.take_claims(from, claims);
            self.stirred.insert(window);
        }
    }

    /// An epoch has an outcome now.
    pub fn settle(&mut self, epoch: Epoch) {
        let window = Window::of(epoch);
        let Some(case) = self.cases.get_mut(&window) else { return };
        case.wanted &= !Window::bit(epoch);
        if case.wanted == 0 && case.rounds > 0 {
            self.cases.remove(&window);
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, roster: &Roster, newest_generation: u64) {
        if cx.now_ms < self.wake_at_ms() {
            return;
        }
        self.sweep(cx, roster);
        let due = self.cases.iter().filter(|(_, case)| case.ask_at_ms <= cx.now_ms);
        for window in due.map(|(window, _)| *window).collect::<Vec<_>>() {
            let wanted = window.mask(|epoch| {
                (roster.first_epoch..cx.epoch()).contains(&epoch) && cx.outcome(epoch).is_none()
            });
            let ask = Ask { generation: newest_generation, window, wanted, with_readings: true };
            self.ask(cx, roster, ask);
        }
    }

    fn sweep(&mut self, cx: &Cx, roster: &Roster) {
        let Some(cursor) = self.cursor else { return };
        if cx.now_ms < self.sweep_at_ms || self.cases.len() >= Self::MAX_SWEPT_CASES {
            return;
        }
        let Some(gap) = cx.ledger.newest_gap(roster.first_epoch..=cursor) else {
            self.cursor = None;
            return;
        };
        if link_is_needed(cx) {
            self.sweep_at_ms = cx.now_ms + cx.charter.delta_ms;
            return;
        }
        self.sweep_at_ms = cx.now_ms + cx.charter.delta_ms / 8;
        self.want(cx, gap);
        let before = Window::of(gap).first_epoch().checked_sub(1);
        self.cursor = before.filter(|epoch| *epoch >= roster.first_epoch);
    }

    fn ask(&mut self, cx: &mut Cx, roster: &Roster, ask: Ask) {
        let Some(case) = self.cases.get_mut(&ask.window) else { return };
        let Some(wait) = Self::WAITS.get(case.rounds as usize).filter(|_| ask.wanted != 0) else {
            self.cases.remove(&ask.window);
            return;
        };
        (case.wanted, case.ask_at_ms) = (ask.wanted, cx.now_ms + cx.deltas_ms(*wait));
        case.rounds += 1;
        self.stirred.insert(ask.window);
        let mut everybody = keys_of(roster.members());
        let with_readings = ask.wanted.count_ones() <= Self::FEW_READINGS;
        if !with_readings {
            self.turn += 1;
            let sources = Some(case.sources()).filter(|some| !some.is_empty());
            let sources = sources.as_ref().unwrap_or(&everybody);
            let source = sources[self.turn % sources.len()];
            cx.send(Lane::Bulk, [source], Message::Ask(ask));
            everybody.retain(|peer| *peer != source);
        }
        // A whole window is history, which its first source usually has.
        let is_history = case.rounds == 1 && ask.wanted == Mask::MAX;
        if Self::POLLS.contains(&case.rounds) && !is_history {
            let to = case.poll(cx.now_ms, roster, everybody);
            cx.send(Lane::Urgent, to, Message::Ask(Ask { with_readings, ..ask }));
        }
    }

    pub fn findings(&mut self, cx: &Cx, rank: Rank, roster: &Roster) -> Vec<Finding> {
        let finding = |window: Window| {
            let case = self.cases.get(&window)?;
            let waited = case.asked_by(cx.now_ms.saturating_sub(cx.deltas_ms(2)));
            Some(Finding {
                window,
                missed: case.missed_by_stations(roster),
                closed: case.closed_by_witnesses(roster),
                unbacked: case.unbacked(rank, roster) & waited,
                unpermitted: case.without_permit(roster) & waited,
                witnesses: case.of_witnesses(roster),
            })
        };
        std::mem::take(&mut self.stirred).into_iter().filter_map(finding).collect()
    }
}

/// Whether the reach is signing, and an epoch is under way or about to start.
fn link_is_needed(cx: &Cx) -> bool {
    let epoch = cx.epoch();
    let is_signed = |epoch| matches!(cx.outcome(epoch), Some(Outcome::Signed { .. }));
    if is_signed(epoch) {
        cx.now_ms + cx.charter.delta_ms >= cx.charter.schedule.deadline_ms(epoch)
    } else {
        is_signed(epoch.saturating_sub(1))
    }
}
