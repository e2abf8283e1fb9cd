//! A reach that has closed comes to rest, and its key is destroyed (O16).
//!
//! No epoch from the roster's date on is reported or voted on. Once the last page and the closing roster's
//! voucher are signed, the key has nothing left to sign, and could only forge history. So each station erases
//! its shares, and each witness its parts. Both then drop their links and timers. They still show the rosters
//! to a node that has missed them, give a member that was away the outcomes and the voucher, and take its record.

use basin_reading::{Epoch, NodeKey, ReachPhase};

use super::{Node, Turn};
use crate::history::Message::{Fetch, FetchOutcomes};
use crate::machine::{Action, Event, Severity};
use crate::offence::Offence;
use crate::view::View;
use crate::voucher::Message::Want;
use crate::wire::{LateReports, Message};

/// A node's way from the closing to its rest. Its times are since the node's start, so no clock can move them.
#[derive(Default)]
pub(super) struct Winding {
    /// When it learned of the closing.
    learned_ms: Option<u64>,
    /// When a witness last gained an outcome, since it may have a long history to copy.
    gained_ms: u64,
    /// The newest outcome that it lacks.
    owed: Option<Epoch>,
    has_erased: bool,
    pub is_at_rest: bool,
}

fn is_all_signed(View { known, ledger, .. }: View, end: Epoch) -> bool {
    ledger.page(end - 1).is_some() && known.voucher.of(known.rosters.newest().scope).is_some()
}

fn patience_ms(view: View) -> u64 {
    ReachPhase::LINGER_EPOCHS * view.known.rosters.schedule().period_ms
}

impl Winding {
    fn has_known_for(&self, view: View, span_ms: u64) -> bool {
        self.learned_ms.is_some_and(|it| it + span_ms <= view.up_ms())
    }

    /// Whether the key has nothing left to sign. It gives up on the last page after a day, since that may
    /// never have been signed. A wrong clock must not destroy the key, so the node needs proof that the
    /// closing has come (T1) and a clock that has not jumped (T2), or else it counts the day itself.
    fn is_key_spent(&self, view @ View { known, now, .. }: View, end: Epoch) -> bool {
        let is_borne_out = || {
            !known.clocks.own.has_jumped(now)
                && view.has_come(end)
                && self.has_known_for(view, patience_ms(view))
        };
        let has_given_up = || match known.rosters.newest().phase(now.unix_ms, None) {
            ReachPhase::Open | ReachPhase::Closing | ReachPhase::AwaitingLastPage => false,
            ReachPhase::Closed => {
                is_borne_out() || self.has_known_for(view, ReachPhase::LAST_PAGE_MS)
            }
        };
        view.epoch() >= end + ReachPhase::LINGER_EPOCHS
            && (is_all_signed(view, end) || has_given_up())
    }

    /// A node that was away, however long, stays until it has the history or has tried for a while.
    fn has_fetched(&mut self, view @ View { known, ledger, .. }: View, end: Epoch) -> bool {
        let founding = known.log.state().founding;
        let first = founding.map_or(0, |it| it.first_epoch).max(ledger.first_kept());
        let owed = ledger.newest_owed(first..=end - 1);
        let is_a_witness = known.rosters.newest().witness_seat(&known.me).is_some();
        if owed < std::mem::replace(&mut self.owed, owed) && is_a_witness {
            self.gained_ms = view.up_ms();
        }
        let has_tried = self.has_known_for(view, patience_ms(view))
            && self.gained_ms + patience_ms(view) <= view.up_ms();
        // A restore may have brought all but the proof of the key, without which the reach is not served.
        has_tried || (founding.is_some() && owed.is_none() && is_all_signed(view, end))
    }
}

impl Node {
    fn wind_down(&mut self, turn: &mut Turn) {
        let Some(end) = self.known.rosters.newest().annex.closed_from else { return };
        let view = turn.view(&self.known);
        self.winding.learned_ms.get_or_insert(view.up_ms());
        if !self.winding.is_key_spent(view, end) {
            return;
        }
        let has_fetched = self.winding.has_fetched(view, end);
        self.winding.is_at_rest = !self.is_giving_its_record(turn, end) && has_fetched;
        // The shares wait for nothing else. Parts that came meanwhile go at the rest.
        if !std::mem::replace(&mut self.winding.has_erased, true) || self.winding.is_at_rest {
            turn.actions.extend(self.known.log.erase_every_part());
            turn.actions.extend(self.station.iter_mut().flat_map(|it| it.erase_shares()));
        }
        if self.winding.is_at_rest {
            // The upkeep that would publish a record that has just come runs no more.
            self.publish_key(turn);
            self.known.peers.clear();
            // No waking reaches a node at rest, and a parked one would withhold its answers (L2).
            *self.parking = Default::default();
            let notice = Action::Notice(Severity::Info, "the reach has closed".into());
            turn.actions.extend([notice, Action::Peers(Vec::new())]);
            turn.actions.extend(self.station.iter_mut().flat_map(|it| it.release()));
        }
    }

    /// A9: a station's record may hold the only levels of a flood, and only its identity can sign them.
    /// It does not try for ever, since the witnesses may all have gone.
    fn is_giving_its_record(&mut self, turn: &mut Turn, end: Epoch) -> bool {
        let view = turn.view(&self.known);
        let may_try = !self.winding.has_known_for(view, LateReports::MAX_AGE_MS);
        let Some(station) = self.station.as_mut().filter(|it| it.record.has_any_before(end)) else {
            return false;
        };
        let effects = station.send_the_last_record(view);
        self.apply(turn, effects);
        may_try
    }

    /// Before each event. Returns `None` if that is all that the event needs.
    pub(super) fn unless_closed(&mut self, turn: &mut Turn, event: Event) -> Option<Event> {
        if !self.winding.is_at_rest {
            self.wind_down(turn);
        }
        match event {
            event if !self.winding.is_at_rest => return Some(event),
            Event::Message { from, bytes } => {
                Message::decode(&bytes).and_then(|it| self.answer_at_rest(turn, from, it)).ok();
            }
            Event::Order(_) => turn.actions.push(Action::Ruling(Err("the reach is closed".into()))),
            _ => {}
        }
        None
    }

    fn answer_at_rest(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        message: Message,
    ) -> Result<(), Offence> {
        let is_a_member = self.known.rosters.newest().members().any(|it| it.key == from);
        // It has no timer, but a station that awaits an answer tells its position in every epoch.
        self.answer_late_reports(turn);
        match message {
            Message::Position(position) => self.on_position(turn, from, position),
            Message::LateReports(_) | Message::IsIt(_) => self.on_caller(turn, from, message),
            _ if !is_a_member || self.is_beyond_its_ration(from, &message) => Ok(()),
            // A member with an empty disk learns from the answer where the history begins.
            Message::Hello(hello) => self.on_hello(turn, from, hello),
            Message::History(it @ (Fetch(_) | FetchOutcomes(_))) => self.on_history(turn, from, it),
            Message::Voucher(it @ Want(_)) => self.on_voucher_message(turn, from, it),
            _ => Ok(()),
        }
    }
}
