//! A station that has left the reach gives its record, and then destroys its identity (A9, K6).
//!
//! It may have been swapped out because it was cut off, and then its record has the only levels of that time.
//! Only its identity can sign them. Its shares wait for nothing. It gives up only once no witness has taken any of
//! the record for so long, by the boot clock, that none would keep it.

use basin_reading::Epoch;

use super::Station;
use crate::machine::{Action, Severity};
use crate::view::{Effect, View};
use crate::wire::LateReports;

pub(super) struct Leaving {
    /// The oldest entry of its record, and since when that has been so.
    oldest: Epoch,
    since_ms: u64,
    /// A witness takes one message an epoch.
    sent_in: Epoch,
}

impl Station {
    /// Due at each upkeep, once no sharing that it held is left.
    pub(super) fn leave(&mut self, view: View) -> Vec<Effect> {
        let (rosters, up_ms) = (&view.known.rosters, view.up_ms());
        let seated = rosters.last_listing(&view.known.me).map(|(roster, _)| roster.generation);
        let end = seated.and_then(|it| rosters.get(it + 1)).map_or(0, |it| it.from_epoch);
        let is_news = self.leaving.is_none();
        let unsent = self.record.oldest().filter(|_| self.record.has_any_before(end));
        let leaving = unsent.map(|oldest| {
            let it = self.leaving.get_or_insert(Leaving { oldest, since_ms: up_ms, sent_in: 0 });
            if std::mem::replace(&mut it.oldest, oldest) != oldest {
                it.since_ms = up_ms;
            }
            it
        });
        let Some(leaving) = leaving.filter(|it| up_ms < it.since_ms + LateReports::MAX_AGE_MS)
        else {
            return self.release().into_iter().map(Effect::Act).collect();
        };
        let is_due = std::mem::replace(&mut leaving.sent_in, view.epoch()) != view.epoch();
        let mut effects = Vec::new();
        if is_news {
            let text = "has left the reach, and keeps its identity until it has sent its record";
            effects.push(Effect::Act(Action::Notice(Severity::Info, text.into())));
            effects.extend(self.erase_shares().into_iter().map(Effect::Act));
        }
        if is_due {
            effects.extend(self.send_the_record_before(view, end));
        }
        effects
    }
}
