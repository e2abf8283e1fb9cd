//! An overloaded witness parks whole reaches, so that the rest stay on time (L2, L3).
//!
//! An epoch that is begun and not signed costs as much as one that is signed, so serving every reach a little
//! would serve none. `cpu` and `delays` say how many reaches the witness can serve, and `order` which. None owns a
//! clock. This module gathers what they go by, and each reach's `seat` acts on the result.

mod cpu;
mod delays;
mod order;
mod seat;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use basin_reading::ReachId;
use basin_reading::warning::Means;
use tracing::{debug, info, warn};

use self::cpu::{Cpu, Load};
use self::delays::{Delayed, Results};
use self::order::{Claim, Flood, Service};
pub use self::seat::{Delays, Seat};
use crate::mail::Ringer;
use crate::pool::{Id, Scheduler};
use crate::{WitnessConfig, clock, lock, process};

const REVIEWS_IN_A_PERIOD: u32 = 4;
/// With no more reaches than this, a delay says too little of the load.
const FEW_REACHES: usize = 4;
const LEAST_PLACES: f64 = 2.0;
/// A reach is stuck after so many late epochs in a row.
const STUCK_EPOCHS: u32 = 3;
/// Threads that are at work for this part of the time have no rest. Bulk work may take an eighth besides (L1).
const RESTLESS: f64 = 0.8;
/// Any machine has delays of this length, however small Δ is.
const LEAST_LIMIT: Duration = Duration::from_millis(75);

/// What all of a witness's reaches share.
pub struct Parking {
    feeding_dams: Vec<ReachId>,
    most_places: Option<f64>,
    started: Instant,
    /// Since the start. Each turn reads it.
    review_at_ms: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    cpu: Cpu,
    delayed: Delayed,
    reaches: BTreeMap<ReachId, Entry>,
    /// From the served reaches, since they were last judged.
    samples: Vec<Sample>,
    judged_at: Option<Instant>,
    /// Of the last reach to report. A witness's reaches have the same, as a rule.
    period: Duration,
    delta: Duration,
    /// When, and the CPU time that the process had used by then.
    reviewed: Option<(Instant, Duration)>,
    short_of: Option<Means>,
}

struct Entry {
    id: Id,
    flood: Option<Flood>,
    /// In a row, of those in which it was served.
    late_epochs: u32,
    is_parked: bool,
    ruling: Arc<Mutex<Ruling>>,
    ringer: Ringer,
}

/// What a reach gets, and why not more.
type Ruling = (Service, Means);

struct Sample {
    delays: Delays,
    /// `None` if it could have had no reading at any load.
    is_on_time: Option<bool>,
}

impl Parking {
    pub fn new(config: &WitnessConfig) -> Arc<Self> {
        Arc::new(Self {
            feeding_dams: config.reaches_feeding_dams.clone(),
            most_places: config.max_served_reaches.map(|it| it.get().into()),
            started: Instant::now(),
            review_at_ms: 0.into(),
            state: Mutex::default(),
        })
    }

    /// Any turn calls this, and the first one after a review is due does the work.
    pub fn review(&self, scheduler: &Scheduler) {
        let now_ms = self.started.elapsed().as_millis() as u64;
        let due_ms = self.review_at_ms.load(Relaxed);
        if now_ms < due_ms || self.review_at_ms.swap(u64::MAX, Relaxed) == u64::MAX {
            return;
        }
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        let step = (state.period / REVIEWS_IN_A_PERIOD).max(Duration::from_millis(100));
        let kept_waiting = scheduler.count_waiting_since(now - step);
        state.measure(scheduler, kept_waiting, now);
        // Stations hang up on a witness that is four seconds behind, and then cannot be told of a parking.
        let pause = if state.cpu.has_just_fallen_behind() { step / 3 } else { step };
        self.review_at_ms.store(now_ms + pause.as_millis() as u64, Relaxed);

        let claim = |(reach, entry): (&ReachId, &Entry)| match entry.flood {
            Some(flood) => (flood.claim(self.feeding_dams.contains(reach), now), *reach),
            None if self.feeding_dams.contains(reach) => (Claim::Dam, *reach),
            None if entry.late_epochs >= STUCK_EPOCHS => (Claim::Stuck(entry.late_epochs), *reach),
            None => (Claim::None, *reach),
        };
        let mut reaches = Vec::from_iter(state.reaches.iter().map(claim));
        let measured = [state.cpu.places().zip(Some(Means::Cpu)), state.delayed.places()];
        let measured = measured.into_iter().flatten().filter(|_| reaches.len() > FEW_REACHES);
        let limits = measured.chain(self.most_places.zip(Some(Means::Places)));
        let (places, short_of) =
            limits.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((f64::MAX, Means::Places));
        let (always, rest) = order::assign(places, &mut reaches);
        debug!(places, always, ?rest, "reviewed the places");
        state.tell_the_operator((always < reaches.len()).then_some(short_of));

        let claims = reaches.partition_point(|it| it.0 < Claim::None).min(always);
        let is_behind = kept_waiting > 0 || state.cpu.stays_behind();
        scheduler.rank(reaches.iter().enumerate().map(|(at, (_, reach))| {
            let Entry { id, late_epochs, .. } = state.reaches[reach];
            // Those that are not always served are in a turn, or have still to say that they are parked.
            let class = match at {
                _ if at < claims => 0,
                _ if at >= always => 1,
                _ => 2 + late_epochs as usize,
            };
            (id, class * reaches.len() + if is_behind || at < claims { at } else { 0 })
        }));
        for (at, (_, reach)) in reaches.iter().enumerate() {
            let (entry, service) =
                (&state.reaches[reach], if at < always { Service::Always } else { rest });
            let (before, _) = std::mem::replace(&mut *lock(&entry.ruling), (service, short_of));
            if (before == Service::Always) != (service == Service::Always) {
                entry.ringer.ring();
            }
        }
    }
}

impl State {
    fn measure(&mut self, scheduler: &Scheduler, kept_waiting: usize, now: Instant) {
        let (usage, used) = (scheduler.take_usage(), clock::process_time());
        let before = self.reviewed.replace((now, used));
        let Some((then, used_before)) = before.filter(|_| !self.reaches.is_empty()) else { return };
        let passed = now - then;
        let served = self.reaches.values().filter(|it| !it.is_parked).count();
        let busy = usage.busy.div_duration_f64(passed) / f64::from(scheduler.threads);
        let cores = used.saturating_sub(used_before).div_duration_f64(passed);
        let allowed_cores = process::allowed_cores();
        let is_restless = busy > RESTLESS;
        let load = Load {
            is_behind: kept_waiting > 0 || is_restless && usage.mean_wait() > self.wait_limit(),
            cores,
            allowed_cores,
            busy,
            kept_up: served.saturating_sub(kept_waiting) as f64,
            kept_waiting,
        };
        debug!(?load, wait = ?usage.mean_wait(), "measured the load");
        // A witness that was itself stopped has learned nothing of its load.
        if passed < self.period.max(Duration::from_secs(1)) {
            self.cpu.review(load, self.reaches.len());
        }
        // A wait for a thread lengthens the other delays, and witnesses of one size run short together.
        if is_restless || self.cpu.was_lately_behind() || self.cpu.places().is_some() {
            self.samples.clear();
            self.delayed = Delayed::default();
        } else if self.judged_at.is_none_or(|at| at + self.period <= now) && self.samples.len() > 1
        {
            self.judged_at = Some(now);
            let results = self.take_results(served);
            debug!(?results, "judged the link and the disk");
            self.delayed.review(results, self.reaches.len());
        }
    }

    /// The medians leave out a reach whose own files or peers are slow.
    fn take_results(&mut self, served: usize) -> Results {
        let samples = std::mem::take(&mut self.samples);
        let median = |delay: fn(&Delays) -> Option<Duration>| {
            let mut all = Vec::from_iter(samples.iter().filter_map(|it| delay(&it.delays)));
            all.sort_unstable();
            all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or_default()
        };
        let (disk, link) = (median(|it| it.disk), median(|it| it.link));
        debug!(?disk, ?link, "measured the delays");
        let is_disk_slow = disk > LEAST_LIMIT.max(self.period / 10);
        let count = |kind| samples.iter().filter(|it| it.is_on_time == Some(kind)).count();
        let (late, on_time) = (count(false), count(true));
        Results {
            slow: is_disk_slow
                .then_some(Means::Disk)
                .or((link > self.wait_limit()).then_some(Means::Link)),
            served: served as f64,
            // A deep overload can cut every station off.
            late: if late + on_time == 0 { 1.0 } else { late as f64 / (late + on_time) as f64 },
        }
    }

    fn wait_limit(&self) -> Duration {
        (self.delta / 2).max(LEAST_LIMIT)
    }

    fn tell_the_operator(&mut self, short_of: Option<Means>) {
        match (std::mem::replace(&mut self.short_of, short_of), short_of) {
            (None, Some(means)) => warn!("this witness parks some reaches, for lack of {means}"),
            (Some(_), None) => info!("this witness serves every reach again"),
            _ => {}
        }
    }
}
