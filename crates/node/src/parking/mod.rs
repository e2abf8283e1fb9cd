//! An overloaded witness parks whole reaches, so that the rest stay on time (L2, L3).
//!
//! An epoch that is begun and not signed costs as much as one that is signed, so serving every reach a little
//! would serve none. `places` says how many reaches the witness can serve, and `order` which. Neither owns a
//! clock. This module gathers what they go by, and each reach's `seat` acts on the result.

mod order;
mod places;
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

use self::order::{Claim, Service};
use self::places::{DIRE, Load, Places};
pub use self::seat::{Delays, Seat};
use crate::mail::Ringer;
use crate::pool::{Id, Scheduler};
use crate::{WitnessConfig, clock, lock};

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
    places: Places,
    reaches: BTreeMap<ReachId, Entry>,
    /// From the served reaches, since the last review.
    samples: Vec<Sample>,
    /// The last that were enough to judge by.
    judged: Vec<Sample>,
    /// Of the last reach to report. A witness's reaches have the same, as a rule.
    period: Duration,
    delta: Duration,
    reviewed_at: Option<Instant>,
    /// By the process, as of then.
    cpu_used: Duration,
    short_of: Option<Means>,
}

struct Entry {
    id: Id,
    is_in_flood: bool,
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

    /// Any turn calls this, and the first one in each half of a period does the work, or sooner if it is dire.
    pub fn review(&self, scheduler: &Scheduler) {
        let now_ms = self.started.elapsed().as_millis() as u64;
        let due_ms = self.review_at_ms.load(Relaxed);
        if now_ms < due_ms || self.review_at_ms.swap(u64::MAX, Relaxed) == u64::MAX {
            return;
        }
        let (state, now) = (&mut *lock(&self.state), Instant::now());
        let step = (state.period / 2).max(Duration::from_millis(100));
        self.review_at_ms.store(now_ms + step.as_millis() as u64 / 5, Relaxed);
        let passed = state.reviewed_at.map_or(step, |at| now - at);
        // Peers hang up on a witness that is four seconds behind, and dialling them again is dear.
        let is_dire = passed >= step / 3
            && scheduler.count_waiting_since(now - state.wait_limit().mul_f64(DIRE)) > 0;
        if passed < step && !is_dire {
            return;
        }
        state.reviewed_at = Some(now);
        let claim = |(reach, entry): (&ReachId, &Entry)| match entry.is_in_flood {
            true => (Claim::Flood, *reach),
            false if self.feeding_dams.contains(reach) => (Claim::Dam, *reach),
            false => (Claim::None, *reach),
        };
        let mut reaches = Vec::from_iter(state.reaches.iter().map(claim));
        let load = state.load(scheduler, passed);
        // A witness that was itself stopped has learned nothing of its load.
        if passed < 4 * step && !reaches.is_empty() {
            let first = reaches.iter().filter(|it| it.0 < Claim::None).count();
            state.places.review(load, reaches.len(), order::places_for(first));
        }
        let limits =
            state.places.limit().into_iter().chain(self.most_places.zip(Some(Means::Places)));
        let (places, short_of) =
            limits.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((f64::MAX, Means::Places));
        let (served, rest) = order::assign(places, &mut reaches);
        let claims = reaches.partition_point(|it| it.0 < Claim::None).min(served);
        // Those that are not always served are in a turn, or have still to say that they are parked.
        let ranked = [&reaches[..claims], &reaches[served..], &reaches[claims..served]];
        let is_behind = scheduler.count_waiting_since(now - state.period / 4) > 0;
        let favoured = if is_behind { reaches.len() } else { claims };
        scheduler.rank(ranked.into_iter().flatten().map(|it| state.reaches[&it.1].id), favoured);
        debug!(?load, places, served, ?rest, "reviewed the load");
        state.tell_the_operator((served < reaches.len()).then_some(short_of));
        for (at, (_, reach)) in reaches.iter().enumerate() {
            let (entry, service) =
                (&state.reaches[reach], if at < served { Service::Always } else { rest });
            let (before, _) = std::mem::replace(&mut *lock(&entry.ruling), (service, short_of));
            if (before == Service::Always) != (service == Service::Always) {
                entry.ringer.ring();
            }
        }
    }
}

impl State {
    /// The medians leave out a reach whose own files or peers are slow.
    fn load(&mut self, scheduler: &Scheduler, passed: Duration) -> Load {
        self.renew_the_samples();
        let (samples, usage) = (&self.judged, scheduler.take_usage());
        let median = |delay: fn(&Delays) -> Option<Duration>| {
            let mut all = Vec::from_iter(samples.iter().filter_map(|it| delay(&it.delays)));
            all.sort_unstable();
            all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or_default()
        };
        let delays = [
            (Means::Link, median(|it| it.link), self.wait_limit()),
            (Means::Disk, median(|it| it.disk), self.period / 10),
            (Means::Cpu, usage.mean_wait(), self.wait_limit()),
        ];
        let [link, disk, cpu] = delays
            .map(|(means, delay, limit)| (means, delay.div_duration_f64(limit.max(LEAST_LIMIT))));
        // A wait for a thread lengthens the other two delays, which say more only if they are far longer.
        let other = if link.1 > disk.1 { link } else { disk };
        let (short_of, pressure) = if other.1 > 4.0 * cpu.1 { other } else { cpu };
        let busy = usage.busy.div_duration_f64(passed * scheduler.threads);
        let cpu_before = std::mem::replace(&mut self.cpu_used, clock::process_time());
        let count = |kind| samples.iter().filter(|it| it.is_on_time == Some(kind)).count();
        let (late, on_time) = (count(false), count(true));
        Load {
            pressure,
            // So does a peer's, and witnesses of one size run short together.
            short_of: if busy > 0.5 && short_of == Means::Link { Means::Cpu } else { short_of },
            busy,
            cores: self.cpu_used.saturating_sub(cpu_before).div_duration_f64(passed),
            // A deep overload can cut every station off.
            late: match late + on_time {
                0 => u8::from(!samples.is_empty()).into(),
                all => late as f64 / all as f64,
            },
        }
    }

    fn wait_limit(&self) -> Duration {
        (self.delta / 2).max(LEAST_LIMIT)
    }

    /// Too few say nothing, and the last stand meanwhile: a delay has not ended because few reaches are served.
    fn renew_the_samples(&mut self) {
        const FEWEST: usize = 3;
        if self.samples.len() >= FEWEST {
            self.judged = std::mem::take(&mut self.samples);
        }
    }

    fn tell_the_operator(&mut self, short_of: Option<Means>) {
        match (std::mem::replace(&mut self.short_of, short_of), short_of) {
            (None, Some(means)) => warn!("this witness parks some reaches, for lack of {means}"),
            (Some(_), None) => info!("this witness serves every reach again"),
            _ => {}
        }
    }
}
