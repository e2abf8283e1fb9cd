//! A reach that has closed comes to rest, and its key is destroyed (O16).
//!
//! No epoch from the roster's date on is reported or voted on. Once the last page and the closing roster's
//! voucher are signed, the key has nothing left to sign, and could only forge history. So each station erases
//! its shares, and each witness its parts. Both then drop their links and timers. They still show the rosters
//! to a node that has missed them, and give a member that was away the outcomes and the voucher.

use basin_reading::{Epoch, NodeKey, ReachPhase};

use super::{Node, Turn};
use crate::history::Message::{Fetch, FetchOutcomes};
use crate::machine::{Action, Event, Severity};
use crate::offence::Offence;
use crate::view::View;
use crate::voucher::Message::Want;
use crate::wire::Message;

/// A node's way from the closing to its rest.
#[derive(Default)]
pub(super) struct Winding {
    /// When it learned of the closing, by the time since its start. A witness moves this on while it
    /// gains outcomes, since it may have a long history to copy.
    fetching_since_ms: Option<u64>,
    /// The newest outcome that it lacked then.
    owed: Option<Epoch>,
    has_erased: bool,
    pub is_at_rest: bool,
}

/// Whether the key has nothing left to sign. It gives up on the last page after a day, since that may
/// never have been signed.
fn is_key_spent(view @ View { known, now, .. }: View, end: Epoch) -> bool {
    let has_lingered = view.epoch() >= end + ReachPhase::LINGER_EPOCHS;
    match known.rosters.newest().phase(now.unix_ms, None) {
        ReachPhase::Open | ReachPhase::Closing => false,
        ReachPhase::AwaitingLastPage => has_lingered && is_all_signed(view, end),
        ReachPhase::Closed => has_lingered,
    }
}

fn is_all_signed(View { known, ledger, .. }: View, end: Epoch) -> bool {
    ledger.page(end - 1).is_some() && known.voucher.of(known.rosters.newest().scope).is_some()
}

impl Winding {
    /// A node that was away, however long, stays until it has the history or has tried for a while.
    fn has_fetched(&mut self, view @ View { known, ledger, .. }: View, end: Epoch) -> bool {
        let founding = known.log.state().founding;
        let first = founding.map_or(0, |it| it.first_epoch).max(ledger.first_kept());
        let (owed, roster) = (ledger.newest_owed(first..=end - 1), known.rosters.newest());
        let before = std::mem::replace(&mut self.owed, owed);
        if before.is_some() && owed < before && roster.witness_seat(&known.me).is_some() {
            self.fetching_since_ms = Some(view.up_ms());
        }
        let patience_ms = ReachPhase::LINGER_EPOCHS * roster.schedule.period_ms;
        (owed.is_none() && is_all_signed(view, end))
            || self.fetching_since_ms.is_some_and(|it| it + patience_ms <= view.up_ms())
    }
}

impl Node {
    fn wind_down(&mut self, turn: &mut Turn) {
        let Some(end) = self.known.rosters.newest().annex.closed_from else { return };
        let view = turn.view(&self.known);
        self.winding.fetching_since_ms.get_or_insert(view.up_ms());
        if !is_key_spent(view, end) {
            return;
        }
        self.winding.is_at_rest = self.winding.has_fetched(view, end);
        // The secrets wait for no fetching. Parts that came meanwhile go at the rest.
        if !std::mem::replace(&mut self.winding.has_erased, true) || self.winding.is_at_rest {
            turn.actions.extend(self.known.log.erase_every_part());
            turn.actions.extend(self.station.iter_mut().flat_map(|it| it.erase_shares()));
        }
        if self.winding.is_at_rest {
            self.known.peers.clear();
            let notice = Action::Notice(Severity::Info, "the reach has closed".into());
            turn.actions.extend([notice, Action::Peers(Vec::new())]);
            turn.actions.extend(self.station.iter_mut().flat_map(|it| it.release()));
        }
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
        match message {
            Message::Position(position) => self.on_position(turn, from, position),
            _ if !is_a_member || self.is_beyond_its_ration(from, &message) => Ok(()),
            // A member with an empty disk learns from the answer where the history begins.
            Message::Hello(hello) => self.on_hello(turn, from, hello),
            Message::History(it @ (Fetch(_) | FetchOutcomes(_))) => self.on_history(turn, from, it),
            Message::Voucher(it @ Want(_)) => self.on_voucher_message(turn, from, it),
            _ => Ok(()),
        }
    }
}
