//! A witness wakes a parked reach ahead of the tick, so that the first epoch is like any other (L2).
//!
//! No level is prevoted while an earlier epoch is open (C6), and the stations would ask for everything that the
//! witnesses lack. So the witnesses first close the parked epochs among themselves. Only then does each tell
//! the stations, in one packet with the time (T1, T3) and the proofs.
//!
//! **Why that is safe.** A witness serves before it says so, and the stations count no echo from before its
//! notice (A6). It tells them at once when it has a proposal, a call or a warning for any of them, so nothing
//! that A7 and A8 demand is ever kept back.

use basin_reading::{Epoch, NodeKey, Schedule};

use super::{Node, Turn};
use crate::consensus::{round_at, round_ms};
use crate::history;
use crate::machine::Action;
use crate::offence::Offence;
use crate::roster::KnownRoster;
use crate::wire::{Message, Woken};

/// A waking within this part of a period after a tick is for the open epoch.
const LATE_PARTS: u64 = 4;
/// The stations are told so long before the tick. That leaves time for a repeat, or for a question and its answer.
const DELTAS_OF_NOTICE: u64 = 4;
/// What a round with a leader needs from its proposal on (C2, C4).
const DELTAS_TO_VOTE: u64 = 4;

/// The first epoch that is served if the reach wakes now.
pub(super) fn first_epoch_from(schedule: Schedule, now_ms: u64) -> Epoch {
    schedule.epoch_at(now_ms + schedule.period_ms - schedule.period_ms / LATE_PARTS)
}

/// The time between a witness's waking and its notice to the stations.
pub(super) struct Ahead {
    /// Its timers rest until then, or until a peer has work for it. Nothing would reach a witness whose notice
    /// is still on its way, and a round that is nearly over would settle nothing.
    rests_until_ms: Option<u64>,
    tells_at_ms: u64,
    /// The outcomes that the stations will be sent with the notice.
    news: Vec<Action>,
}

impl Ahead {
    /// The first epoch that a witness serves if it wakes now, and what it has to do until then.
    pub fn plan(roster: &KnownRoster, now_ms: u64) -> (Epoch, Option<Self>) {
        let (schedule, delta_ms) = (roster.schedule, roster.consensus_delta_ms);
        let open = schedule.epoch_at(now_ms);
        if first_epoch_from(schedule, now_ms) == open {
            return (open, None);
        }
        let heard_ms = now_ms + delta_ms;
        let next_round_ms = round_at(roster, heard_ms) + round_ms(roster);
        let has_time = heard_ms + DELTAS_TO_VOTE * delta_ms <= next_round_ms;
        let rests_until_ms = Some(if has_time { heard_ms } else { next_round_ms });
        let tells_at_ms =
            schedule.deadline_ms(open).saturating_sub(DELTAS_OF_NOTICE * roster.delta_ms());
        (open + 1, Some(Self { rests_until_ms, tells_at_ms, news: Vec::new() }))
    }

    pub fn end_the_rest(&mut self) {
        self.rests_until_ms = None;
    }

    /// When the node must wake, given when its other parts would.
    pub fn wake_at_ms(&self, others_ms: u64) -> u64 {
        others_ms.max(self.rests_until_ms.unwrap_or(0)).min(self.tells_at_ms)
    }

    pub fn is_resting(&self, now_ms: u64) -> bool {
        now_ms < self.wake_at_ms(0)
    }

    /// Takes the stations out of an event's messages, and returns `false`, unless they must be told now.
    /// Requests and offers are repeated in any case, so only the news is kept.
    pub fn must_tell(
        &mut self,
        now_ms: u64,
        actions: &mut [Action],
        is_a_station: impl Fn(&NodeKey) -> bool,
    ) -> bool {
        let message_of = |action: &Action| match action {
            Action::Send { to, bytes, .. } if to.iter().any(&is_a_station) => {
                Message::decode(bytes).ok()
            }
            _ => None,
        };
        let messages = Vec::from_iter(actions.iter().map(message_of));
        let is_pressing = |it: &Option<Message>| matches!(it, Some(Message::ToStation(_)));
        if self.tells_at_ms <= now_ms || messages.iter().any(is_pressing) {
            return true;
        }
        for (action, message) in actions.iter_mut().zip(messages) {
            let Action::Send { to, bytes, lane } = action else { continue };
            let to = Vec::from_iter(to.extract_if(.., |it| is_a_station(it)));
            if matches!(message, Some(Message::History(history::Message::News(_)))) {
                self.news.push(Action::Send { to, bytes: bytes.clone(), lane: *lane });
            }
        }
        false
    }

    pub fn into_news(self) -> Vec<Action> {
        self.news
    }
}

impl Node {
    /// One signature gives every station what it would otherwise ask for (T1).
    pub(super) fn notice_of_waking(&mut self, turn: &Turn, number: u64, first: Epoch) -> Message {
        let roster = self.known.rosters.in_force(self.now_ms);
        let clock_ms = self.known.clocks.latest_ms(turn.now, roster);
        Message::Woken(Woken { number, first_epoch: first, clock_ms, word: self.its_word(turn) })
    }

    pub(super) fn on_woken(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        Woken { number, first_epoch, clock_ms, word }: Woken,
    ) -> Result<(), Offence> {
        if !self.on_notice(turn, from, number, Some(first_epoch)) {
            return Ok(());
        }
        // A station pays for its bytes, so it follows up only one notice of each witness in an epoch.
        let view = turn.view(&self.known);
        let is_first = self.parking.followed_up.insert(from, view.epoch()) != Some(view.epoch());
        if let Some(station) = &self.station {
            let is_urgent = station.record_is_urgent(view);
            if (!self.on_unasked_time(turn, from, clock_ms) || is_urgent) && is_first {
                turn.send(vec![from], &Message::IsIt(self.now_ms));
            }
        }
        if is_first {
            // While it was parked it answered no greeting, and the repeats have grown rare.
            self.known.recovery.greeting.hurry(&from);
            self.stir();
        }
        word.map_or(Ok(()), |word| self.on_time(turn, from, word))
    }
}
