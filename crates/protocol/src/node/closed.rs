//! A reach that has closed comes to rest, and its key is destroyed (O16).
//!
//! No epoch from the roster's date on is reported or voted on. Once the last page and the closing roster's
//! voucher are signed, the key has nothing left to sign, and could only forge history. So each station erases
//! its shares, and each witness its parts. Both then drop their links and timers. They still show the rosters
//! to a node that has missed them.

use super::{Node, Turn};
use crate::log::DAY_MS;
use crate::machine::{Action, Event, Severity};
use crate::view::View;
use crate::wire::Message;

/// Nodes stay so long after the date, for those that still lack an outcome or the last page.
const LINGER_EPOCHS: u64 = 24;

/// A node that was away finds the others at rest, so it gives up on the last page after a day.
fn is_over(view @ View { known, now, ledger }: View) -> bool {
    let roster = known.rosters.newest();
    let Some(end) = roster.annex.closed_from else { return false };
    let is_all_signed =
        || ledger.page(end - 1).is_some() && known.voucher.of(roster.scope).is_some();
    view.epoch() >= end + LINGER_EPOCHS
        && (is_all_signed() || roster.schedule.tick_ms(end) + DAY_MS <= now.unix_ms)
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
                if let Ok(Message::Position(position)) = Message::decode(&bytes) {
                    self.on_position(turn, from, position).ok();
                }
            }
            Event::Order(_) => turn.actions.push(Action::Ruling(Err("the reach is closed".into()))),
            _ => {}
        }
        None
    }
}
