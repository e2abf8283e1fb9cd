//! One reach's part in a witness's parking: what it measures, and when it parks and wakes.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use basin_archive::Archive;
use basin_protocol::machine::Outlook;
use basin_reading::warning::Means;
use basin_reading::{Epoch, ReachId, Schedule};

use super::order::{Flood, Service};
use super::{Entry, Parking, Ruling, STUCK_EPOCHS, Sample};
use crate::lock;
use crate::mail::Ringer;
use crate::pool::Id;

/// A parked reach looks so many epochs ahead for its turn. It then has a turn on a thread anyway.
const LOOK_AHEAD_EPOCHS: u64 = 12;

/// Stuck reaches that went on counting would take each other's places without end.
const MOST_LATE_EPOCHS: u32 = 2 * STUCK_EPOCHS;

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
    flood: Option<Flood>,
    /// Why, and from which epoch on.
    parked: Option<(Means, Epoch)>,
    parked_epochs: u64,
    /// As of its last report.
    pub received_packets: u64,
    /// It is parked until the next tick.
    pub is_about_to_wake: bool,
    /// Since its last report, it has been parked here or at too many others.
    has_woken: bool,
    /// In a row, of those in which it was served.
    late_epochs: u32,
}

impl Seat {
    pub fn new(parking: &Arc<Parking>, archive: &Archive, id: Id, ringer: &Ringer) -> Self {
        let (reach, schedule) = (archive.reach(), archive.schedule());
        let (parking, ringer) = (Arc::clone(parking), ringer.clone());
        let ruling = Arc::new(Mutex::new((Service::Always, Means::Places)));
        let (flood, parked, parked_epochs, has_woken, late_epochs) = Default::default();
        Self {
            parking,
            reach,
            schedule,
            id,
            ringer,
            ruling,
            flood,
            parked,
            parked_epochs,
            has_woken,
            late_epochs,
            received_packets: 0,
            is_about_to_wake: false,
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
        self.note_flood(outlook.is_in_flood);
        let is_parked = self.parked.is_some();
        let is_on_time = outlook.is_on_time.filter(|_| !is_parked);
        // The epoch before a waking was parked.
        let has_woken = std::mem::replace(&mut self.has_woken, is_on_time.is_none());
        let is_on_time = is_on_time.filter(|it| *it || !has_woken);
        self.late_epochs = match is_on_time {
            Some(true) => 0,
            Some(false) => MOST_LATE_EPOCHS.min(self.late_epochs + 1),
            None => self.late_epochs,
        };
        let (id, late_epochs) = (self.id, self.late_epochs);
        let (ruling, ringer) = (Arc::clone(&self.ruling), self.ringer.clone());
        self.flood.iter_mut().filter(|_| is_on_time == Some(true)).for_each(Flood::on_reading);
        let mut state = lock(&self.parking.state);
        (state.period, state.delta) = (Duration::from_millis(self.schedule.period_ms), delta);
        let entry = Entry { id, flood: self.flood, late_epochs, is_parked, ruling, ringer };
        state.reaches.insert(self.reach, entry);
        if !is_parked {
            // A stuck reach, or a dark one, would be late at any load.
            let is_on_time = is_on_time.filter(|it| *it || late_epochs < STUCK_EPOCHS && !is_dark);
            state.samples.push(Sample { delays, is_on_time });
        }
    }

    /// A parked reach seldom reports, and news of a flood must not wait for that.
    pub fn note_flood(&mut self, is_in_flood: bool) {
        if self.flood.is_some() != is_in_flood {
            let period = Duration::from_millis(self.schedule.period_ms);
            self.flood = is_in_flood
                .then(|| Flood::first_seen(Instant::now(), self.parking.started, period));
            lock(&self.parking.state)
                .reaches
                .entry(self.reach)
                .and_modify(|it| it.flood = self.flood);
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
        let may_wake = now_ms < schedule.tick_ms(open) + schedule.period_ms / 4;
        let is_parked = !(covers(open) && now_ms < ends_ms && (self.parked.is_none() || may_wake));
        let next = (open + 1..open + LOOK_AHEAD_EPOCHS).find(|it| covers(*it));
        let wakes_ms = schedule.tick_ms(next.unwrap_or(open + LOOK_AHEAD_EPOCHS));
        let is_about_to_wake = is_parked && covers(open + 1);
        // A turn on a thread in the epoch before lets it see that.
        let wakes_ms = wakes_ms - if is_about_to_wake { 0 } else { schedule.period_ms / 2 };
        self.is_about_to_wake = is_about_to_wake;
        let is_news = self.parked.is_some() != is_parked;
        if is_news {
            self.has_woken = true;
            self.parked_epochs = self.parked_epochs(now_ms);
            self.parked = is_parked.then_some((short_of, open + 1));
            let mut state = lock(&self.parking.state);
            state.reaches.entry(self.reach).and_modify(|it| it.is_parked = is_parked);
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
