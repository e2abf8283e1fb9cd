//! A reading that leaps by more than a river can may be on a datum whose roster this server lacks.
//!
//! No signature covers a datum. An honest sender names it, but a lying witness can hand the reading alone to a
//! server that has missed the calibration. So after a leap the server [gives no level](Archive::lacks_rosters)
//! until a roster explains the leap, the stations' reports bear the level out, or a quorum of witnesses confirms
//! that no roster is lacking. A smaller step costs no such question, since a flood must pass on one witness's word.

use basin_reading::{Epoch, Outcome, Scale};

use crate::durable::{self, PUBLIC_MODE};
use crate::{Archive, StoreError, lock, saved};

const LEAP_MM: u32 = 10_000;
/// The leap that is not explained yet, so that a restart opens no gate.
const NAME: &str = "unproved-leap";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Leap {
    /// The epoch of the last reading before it.
    from: Epoch,
    /// That of the newest reading since.
    to: Epoch,
    level_mm: i32,
}

impl Archive {
    /// Called before these outcomes are served.
    pub(crate) fn watch_for_a_leap(&self, outcomes: &[(Epoch, Outcome)]) {
        let signed = |&(epoch, outcome): &(Epoch, Outcome)| Some((epoch, outcome.level_mm()?));
        let Some(mut last) = self.store().newest_signed().as_ref().and_then(signed) else { return };
        let mut news =
            Vec::from_iter(outcomes.iter().filter_map(signed).filter(|it| it.0 > last.0));
        news.sort_unstable();
        let mut leap = self.unexplained_leap();
        for (to, level_mm) in news {
            let has_leapt = level_mm.abs_diff(last.1) > LEAP_MM;
            let from = if has_leapt && !self.knows_a_calibration(last.0, to) {
                Some(last.0)
            } else {
                leap.map(|it| it.from)
            };
            (leap, last) = (from.map(|from| Leap { from, to, level_mm }), (to, level_mm));
        }
        // Without rosters a server names no datum at all.
        if let Some(new @ Leap { from, to, level_mm }) =
            leap.filter(|it| self.roster_at(it.to).is_some())
        {
            let mut held = lock(self.leap());
            if held.replace(new).is_none_or(|it| it.from != from) {
                let text = serde_json::json!((from, to, level_mm)).to_string();
                if let Err(error) =
                    durable::replace(&self.dir().join(NAME), text.as_bytes(), PUBLIC_MODE)
                {
                    tracing::warn!(%error, "cannot note that the level has leapt");
                }
                tracing::warn!(reach = %self.reach(), "the level has leapt by over 10 m, and is served once its datum is confirmed");
            }
            drop(held);
            self.ask_the_witnesses();
        }
    }

    /// Called at a start, before anything is served.
    pub(crate) fn recall_a_leap(&self) -> Result<(), StoreError> {
        let path = self.dir().join(NAME);
        let noted = saved::read_json(&path).unless_damaged()?;
        let newest =
            || self.store().newest_signed().and_then(|(to, it)| Some((to, to, it.level_mm()?)));
        let leap = if saved::exists(&path)? { noted.or_else(newest) } else { None };
        *lock(self.leap()) = leap.map(|(from, to, level_mm)| Leap { from, to, level_mm });
        Ok(())
    }

    pub(crate) fn unexplained_leap(&self) -> Option<Leap> {
        let leap @ Leap { from, to, level_mm } = (*lock(self.leap()))?;
        let bound_mm = || Some(self.bracket(to)?.bound_mm(level_mm));
        self.roster_at(to)?;
        let is_explained = self.knows_a_calibration(from, to) || Scale::is_borne_out_by(bound_mm());
        if is_explained {
            self.accept_the_leap(leap);
        }
        (!is_explained).then_some(leap)
    }

    fn knows_a_calibration(&self, from: Epoch, to: Epoch) -> bool {
        let [before, after] = [from, to].map(|it| (self.scale_at(it), self.datum_at(it)));
        before != after
    }

    /// Unless a later reading has come since.
    pub(crate) fn accept_the_leap(&self, leap: Leap) {
        let mut held = lock(self.leap());
        if held.take_if(|it| *it == leap).is_some() {
            // If it stays, the next start only asks the witnesses again.
            durable::remove_if_present(&self.dir().join(NAME)).ok();
            drop(held);
            self.signal_change();
        }
    }
}
