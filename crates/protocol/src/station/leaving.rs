//! A station that has left the reach gives its record, and then destroys its identity (A9, K6).
//!
//! It may have been swapped out because it was cut off, and then its record has the only levels of that time.
//! Only its identity can sign them. Its shares wait for nothing. It gives up only once no witness has taken any of
//! the record for so long, by the boot clock, that none would keep it.

use basin_reading::Epoch;

use super::Station;
use crate::machine::{Action, Now, Severity};
use crate::restart::Told;
use crate::view::{Effect, View};
use crate::wire::{LateReports, Message};

pub(super) struct Leaving {
    /// The oldest entry of its record, and since when that has been so.
    oldest: Epoch,
    since_ms: u64,
}

/// The first epoch for which it has no seat, since it has been swapped out or the reach has closed (O16).
fn end_of_its_seat(View { known, .. }: View) -> Option<Epoch> {
    let (last, _) = known.rosters.last_listing(&known.me)?;
    last.annex.closed_from.or_else(|| Some(known.rosters.get(last.generation + 1)?.from_epoch))
}

/// The witnesses' time, if they find its clock slow. A closed reach has no outcome to show after its last.
fn time_if_slow(view @ View { known, now, .. }: View) -> Option<u64> {
    let roster = known.rosters.newest();
    let last = roster.annex.closed_from.map_or(Epoch::MAX, |it| it.saturating_sub(1));
    known.clocks.time_if_long_past(now, roster, view.epoch().min(last))
}

/// Whether its seat has ended, which a slow clock may not show for years.
pub(super) fn has_left_unawares(view: View) -> bool {
    let end_ms = end_of_its_seat(view).map(|it| view.known.rosters.schedule().tick_ms(it));
    end_ms.is_some_and(|end_ms| time_if_slow(view) >= Some(end_ms))
}

impl Station {
    /// Due at each upkeep, once no sharing that it held is left.
    pub(super) fn leave(&mut self, view: View) -> Vec<Effect> {
        let (end, up_ms) = (end_of_its_seat(view).unwrap_or(0), view.up_ms());
        let is_news = self.leaving.is_none();
        let unsent = self.record.oldest().filter(|_| self.record.has_any_before(end));
        let leaving = unsent.map(|oldest| {
            let it = self.leaving.get_or_insert(Leaving { oldest, since_ms: up_ms });
            if std::mem::replace(&mut it.oldest, oldest) != oldest {
                it.since_ms = up_ms;
            }
            it
        });
        if leaving.is_none_or(|it| it.since_ms + LateReports::MAX_AGE_MS <= up_ms) {
            return self.release().into_iter().map(Effect::Act).collect();
        }
        let mut effects = Vec::new();
        if is_news {
            let text = "has left the reach, and keeps its identity until it has sent its record";
            effects.push(Effect::Act(Action::Notice(Severity::Info, text.into())));
            effects.extend(self.erase_shares().into_iter().map(Effect::Act));
        }
        effects.extend(self.send_the_last_record(view));
        effects
    }

    /// For a station that will never report again. A witness takes one message an epoch.
    pub fn send_the_last_record(&mut self, view @ View { known, now, .. }: View) -> Vec<Effect> {
        let (roster, slow_ms) = (known.rosters.newest(), time_if_slow(view));
        let savers = roster.witness_quorum().one_honest();
        // Witnesses give a member its last report back. Those of a closed reach are never replaced.
        let is_reminded = roster.station_seat(&known.me).is_none()
            || known.recovery.greeting.count(&roster.witnesses, Told::ThePast) >= savers;
        let Some(end) = end_of_its_seat(view).filter(|_| is_reminded) else { return Vec::new() };
        if std::mem::replace(&mut self.last_record_sent_in, view.epoch()) == view.epoch() {
            return Vec::new();
        }
        let at = |unix_ms| View { now: Now { unix_ms, ..now }, ..view };
        let mut saves = Vec::new();
        // A slow clock would leave the entries too early, and a fast one would move them past the end.
        if self.record.has_undated() {
            let agreed_ms = known.clocks.agreed_ms(now, roster).or(slow_ms);
            let Some(unix_ms) = agreed_ms.filter(|it| roster.schedule.tick_ms(end) <= *it) else {
                return vec![Effect::Send(roster.witness_keys(), Message::IsIt(now.unix_ms))];
            };
            saves = self.record.date(at(unix_ms));
        }
        saves.extend(self.record.end_before(end));
        // Nobody tells it of a parked reach's turns, and a longer pause could miss every one (L2).
        self.record.hurry();
        // By a slow clock, the entries would seem to be from the future.
        let view = slow_ms.map_or(view, at);
        let sent = self.record.send(view, &self.identity, self.doubts(view), savers, 0);
        saves.into_iter().map(Effect::Act).chain(sent).collect()
    }
}
