//! One reach's part in a witness's parking: what it measures, and when it parks and wakes.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_archive::Archive;
use basin_protocol::machine::Outlook;
use basin_reading::warning::Means;
use basin_reading::{Epoch, ReachId, Schedule};

use super::order::Service;
use super::{Entry, Parking, Ruling, Sample};
use crate::lock;
use crate::mail::Ringer;
use crate::pool::Id;

/// A parked reach looks so many epochs ahead for its turn. It then has a turn on a thread anyway.
const LOOK_AHEAD_EPOCHS: u64 = 12;

/// A served reach's own, as of the middle of an epoch.
#[derive(Clone, Copy)]
pub struct Delays {
    /// What its packets to the other witnesses take beyond the least, with their retries.
    pub link: Option<Duration>,
    /// What its last commit took.
    pub disk: Option<Duration>,
}

pub struct Seat {
    parking: Arc<Parking>,
    reach: ReachId,
    schedule: Schedule,
    id: Id,
    ringer: Ringer,
    ruling: Arc<Mutex<Ruling>>,
    /// As the witness was last told.
    is_in_flood: bool,
    /// Why, and from which epoch on.
    parked: Option<(Means, Epoch)>,
    parked_epochs: u64,
    /// Since its last report.
    has_woken: bool,
}

impl Seat {
    pub fn new(parking: &Arc<Parking>, archive: &Archive, id: Id, ringer: &Ringer) -> Self {
        let (reach, schedule) = (archive.reach(), archive.schedule());
        let (parking, ringer) = (Arc::clone(parking), ringer.clone());
        let ruling = Arc::new(Mutex::new((Service::Always, Means::Places)));
        let (is_in_flood, parked, parked_epochs, has_woken) = Default::default();
        Self {
            parking,
            reach,
            schedule,
            id,
            ringer,
            ruling,
            is_in_flood,
            parked,
            parked_epochs,
            has_woken,
        }
    }

    pub fn parked_for(&self) -> Option<Means> {
        self.parked.map(|it| it.0)
    }

    pub fn parked_epochs(&self, now_ms: u64) -> u64 {
        let open = self.schedule.epoch_at(now_ms);
        self.parked_epochs + self.parked.map_or(0, |(_, since)| open.saturating_sub(since))
    }

    /// Once an epoch. A reach that has no key yet never calls this, and so is never parked.
    pub fn report(&mut self, outlook: Outlook, is_dark: bool, delays: Delays, delta: Duration) {
        self.is_in_flood = outlook.is_in_flood;
        let (ruling, ringer) = (Arc::clone(&self.ruling), self.ringer.clone());
        let mut state = lock(&self.parking.state);
        (state.period, state.delta) = (Duration::from_millis(self.schedule.period_ms), delta);
        let entry = Entry { id: self.id, is_in_flood: self.is_in_flood, ruling, ringer };
        state.reaches.insert(self.reach, entry);
        if self.parked.is_none() {
            // The epoch before a waking was parked, and a dark reach is late at any load.
            let is_excused = std::mem::take(&mut self.has_woken) || is_dark;
            let is_on_time = Some(outlook.is_on_time).filter(|it| *it || !is_excused);
            state.samples.push(Sample { delays, is_on_time });
        }
    }

    /// A parked reach seldom reports, and news of a flood must not wait for that.
    pub fn note_flood(&mut self, is_in_flood: bool) {
        if std::mem::replace(&mut self.is_in_flood, is_in_flood) != is_in_flood
            && let Some(entry) = lock(&self.parking.state).reaches.get_mut(&self.reach)
        {
            entry.is_in_flood = is_in_flood;
        }
    }

    /// Returns whether the reach is parked from now on, if that is news, and when to ask again.
    ///
    /// It wakes only at a tick, since the rest of an epoch would be wasted. A turn ends a little before one, so
    /// that the stations hear of it before they report.
    pub fn review(&mut self, now_ms: u64) -> (Option<bool>, u64) {
        let ((service, short_of), Self { schedule, reach, .. }) = (*lock(&self.ruling), &*self);
        let (open, covers) = (schedule.epoch_at(now_ms), |epoch| service.covers(*reach, epoch));
        let ends_ms = match covers(open + 1) {
            true if service == Service::Always => u64::MAX,
            true => schedule.deadline_ms(open),
            false => schedule.deadline_ms(open) - schedule.period_ms / 8,
        };
        let may_wake = now_ms < schedule.tick_ms(open) + schedule.period_ms / 8;
        let is_parked = !(covers(open) && now_ms < ends_ms && (self.parked.is_none() || may_wake));
        let next = (open + 1..open + LOOK_AHEAD_EPOCHS).find(|it| covers(*it));
        let wakes_ms = schedule.tick_ms(next.unwrap_or(open + LOOK_AHEAD_EPOCHS));
        let is_news = self.parked.is_some() != is_parked;
        if is_news {
            self.has_woken = !is_parked;
            self.parked_epochs = self.parked_epochs(now_ms);
            self.parked = is_parked.then_some((short_of, open + 1));
        }
        (is_news.then_some(is_parked), if is_parked { wakes_ms } else { ends_ms })
    }
}

/// A reach that has stopped takes no place.
impl Drop for Seat {
    fn drop(&mut self) {
        lock(&self.parking.state).reaches.remove(&self.reach);
    }
}
