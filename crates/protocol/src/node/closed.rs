//! A reach that has closed comes to rest, and its key is destroyed (O16).
//!
//! No epoch from the roster's date on is reported or voted on. Once the last page and the closing roster's
//! voucher are signed, the key has nothing left to sign, and could only forge history. So each station erases
//! its shares, and each witness its parts. Both then drop their links and timers. They still show the rosters
//! to a node that has missed them, and give a member that was away the outcomes and the voucher.

use basin_reading::NodeKey;

use super::{Node, Turn};
use crate::history::Message::{Fetch, FetchOutcomes};
use crate::log::DAY_MS;
use crate::machine::{Action, Event, Severity};
use crate::offence::Offence;
use crate::view::View;
use crate::voucher::Message::Want;
use crate::wire::Message;

/// Nodes stay so long after the date, for those that still lack an outcome or the last page.
const LINGER_EPOCHS: u64 = 24;

/// A node that was away gets the last page first, so it stays as long again for the outcomes before that.
/// It gives up on the last page after a day, since that may never have been signed.
fn is_over(view @ View { known, now, ledger }: View) -> bool {
    let roster = known.rosters.newest();
    let Some(end) = roster.annex.closed_from else { return false };
    let is_all_signed =
        || ledger.page(end - 1).is_some() && known.voucher.of(roster.scope).is_some();
    let first = known.log.state().founding.map_or(0, |it| it.first_epoch).max(ledger.first_kept());
    let has_fetched = || {
        view.up_ms() >= LINGER_EPOCHS * roster.schedule.period_ms
            || ledger.newest_owed(first..=end - 1).is_none()
    };
    view.epoch() >= end + LINGER_EPOCHS
        && (is_all_signed() && has_fetched()
            || roster.schedule.tick_ms(end) + DAY_MS <= now.unix_ms)
}

impl Node {
    /// Before each event. Returns `None` if that is all that the event needs.
    pub(super) fn unless_closed(&mut self, turn: &mut Turn, event: Event) -> Option<Event> {
        if !self.is_at_rest && is_over(turn.view(&self.known)) {
            self.is_at_rest = true;
            self.known.peers.clear();
            let notice = Action::Notice(Severity::Info, "the reach has closed".into());
            turn.actions.extend([notice, Action::Peers(Vec::new())]);
            turn.actions.extend(self.known.log.erase_every_part());
            turn.actions.extend(self.station.iter_mut().flat_map(|it| it.release()));
        }
        match event {
            event if !self.is_at_rest => return Some(event),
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
            _ if self.asks_before_its_datum(from, &message) => Ok(()),
            Message::History(it @ (Fetch(_) | FetchOutcomes(_))) => self.on_history(turn, from, it),
            Message::Voucher(it @ Want(_)) => self.on_voucher_message(turn, from, it),
            _ => Ok(()),
        }
    }
}
