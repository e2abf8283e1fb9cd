//! How many reaches a witness can serve at once (L3).
//!
//! It goes by delays of its own, which mean the same whether CPU, link or disk is short, and which the liars of
//! a reach cannot feign. It cuts its **places** at once while a delay is over its limit, and adds to them
//! slowly, since late epochs cost more than timely ones and so keep themselves late.

use basin_reading::warning::Means;

/// At this pressure a busy witness does not wait for epochs to be late.
pub const DIRE: f64 = 4.0;
/// With no more reaches than this, a delay says too little of the load.
const FEW_REACHES: usize = 4;
const LEAST_PLACES: f64 = 2.0;
/// Places are added only below this pressure, and while the threads have this much to spare.
const CALM: f64 = 0.5;
const BUSY: f64 = 0.88;
/// With this part of the epochs late, a delay does harm.
const LATE: f64 = 0.1;
/// A full link or disk makes most of them late, and one that is only slow a few.
const MOSTLY_LATE: f64 = 0.5;
/// Threads that are busier than this explain a delay.
const LOADED: f64 = 0.7;
/// The part of its measured supply of CPU that it means to use.
const USED: f64 = 0.88;
/// Parking takes time of its own, so a cut to the measured supply has so many reviews to show its effect.
const SETTLING_REVIEWS: u32 = 6;
/// A review adds this part, and twice as much after each [`PROBING_REVIEWS`] beyond the last limit.
const GROWTH: f64 = 0.02;
const PROBING_REVIEWS: u32 = 3;
/// A witness whose CPU has been enough for every reach gets so many reviews to work off a backlog.
const CATCHING_UP_REVIEWS: u32 = 8;
/// Waking every reach at once strains a witness for about so many reviews.
const WAKING_REVIEWS: u32 = 4;
/// If a link or a disk strains the least places for so many reviews, the load is not the cause, and it lets the delay be
/// for ten times as long.
const VAIN_REVIEWS: u32 = 12;
/// A trial that is strained within so many reviews has failed.
const TRIAL_REVIEWS: u32 = 10;
/// After a failed trial, only cuts to this part of the places are reason for another.
const DOUBTED: f64 = 0.3;

/// What a witness has measured since the last review, half a period ago.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The worst of its delays, over that delay's limit.
    pub pressure: f64,
    pub short_of: Means,
    /// The part of its threads' time that epochs took.
    pub busy: f64,
    /// The cores that the whole process has used.
    pub cores: f64,
    /// The part of the served reaches whose last epoch had no reading in time.
    pub late: f64,
}

#[derive(Default)]
pub struct Places {
    /// `None` while it has room for every reach.
    limit: Option<Limit>,
    /// The cores that a place has lately taken while all was well.
    cost: Option<f64>,
    /// In a row.
    strained_reviews: u32,
    /// The same, of those in which a link or a disk was the strain.
    vain_reviews: u32,
    /// It parks nothing for so many more.
    patient_reviews: u32,
    /// The limit that it has lifted on trial, and the reviews that are left of that.
    on_trial: Option<(Limit, u32)>,
    /// The most places that have been on time since a trial failed.
    proved: Option<f64>,
}

struct Limit {
    /// The cores that it got when it last needed more.
    supply: Option<f64>,
    settling_reviews: u32,
    places: f64,
    short_of: Means,
    /// The places at which it was last strained.
    too_many: f64,
    probes: u32,
    has_just_cut: bool,
    pressure: f64,
    /// How busy it was at each review since the last cut, the newest first.
    busy: [Option<f64>; 6],
}

impl Places {
    pub fn limit(&self) -> Option<(f64, Means)> {
        self.limit.as_ref().map(|it| (it.places, it.short_of))
    }

    /// A cut stops at the `precious` places, until it is clear that even those are too many.
    pub fn review(&mut self, mut load: Load, reaches: usize, precious: f64) {
        // Late epochs are dear, and can keep a witness busy and late with only short delays.
        if self.limit.is_some() && load.late > MOSTLY_LATE && load.busy > LOADED {
            load.pressure = load.pressure.max(1.5);
        }
        self.patient_reviews = self.patient_reviews.saturating_sub(1);
        self.strained_reviews = if load.pressure > 1.0 { self.strained_reviews + 1 } else { 0 };
        if load.pressure <= 1.0 && load.late <= LATE {
            let cost = load.cores / self.limit().map_or(reaches as f64, |it| it.0);
            self.cost = Some(self.cost.map_or(cost, |it| it + (cost - it) / 6.0));
        }
        self.review_the_trial(load);
        let Some(limit) = &mut self.limit else { return self.begin(load, reaches, precious) };
        if load.pressure > 1.0 {
            limit.cut(load, self.cost, precious);
        } else if limit.has_gone(load) {
            limit.places = f64::MAX;
        } else if load.pressure < CALM && load.busy < BUSY {
            limit.grow(load);
        }
        let is_vain = load.short_of != Means::Cpu && load.pressure > 1.0;
        self.vain_reviews = if is_vain { self.vain_reviews + 1 } else { 0 };
        if limit.places >= reaches as f64 {
            (self.limit, self.patient_reviews) = (None, WAKING_REVIEWS);
        } else if limit.places <= LEAST_PLACES && self.vain_reviews >= VAIN_REVIEWS {
            (self.limit, self.patient_reviews) = (None, 10 * VAIN_REVIEWS);
        }
    }

    /// A link or a disk that has stalled, or is always slow, looks like a full one. Only a trial tells them apart:
    /// once the served reaches are on time again, it serves all.
    fn review_the_trial(&mut self, load: Load) {
        self.on_trial =
            self.on_trial.take().and_then(|(it, left)| Some((it, left.checked_sub(1)?)));
        let Some(Limit { places, short_of, .. }) = self.limit else { return self.proved = None };
        if short_of == Means::Cpu || load.late > LATE {
            return;
        }
        if self.proved.is_none_or(|it| places < DOUBTED * it) {
            self.on_trial = self.limit.take().map(|it| (it, TRIAL_REVIEWS));
            self.patient_reviews = WAKING_REVIEWS;
        }
        self.proved = self.proved.map(|it| it.max(places));
    }

    /// It parks nothing while epochs are on time, or for a wait that its own work does not explain.
    fn begin(&mut self, load: Load, reaches: usize, precious: f64) {
        let is_its_own = load.short_of != Means::Cpu || load.busy > LOADED;
        let has_lasted = self.strained_reviews >= 2 && self.patient_reviews == 0;
        let dire = if self.patient_reviews == 0 { DIRE } else { 4.0 * DIRE };
        let is_dire = load.short_of == Means::Cpu && load.pressure > dire;
        // After a pause, a witness with room for every reach is only catching up.
        let has_room = self.cost.is_some_and(|it| it * (reaches as f64) < USED * load.cores);
        let is_catching_up =
            load.short_of == Means::Cpu && has_room && self.strained_reviews < CATCHING_UP_REVIEWS;
        let late = if load.short_of == Means::Cpu { LATE } else { MOSTLY_LATE };
        let is_harmful = is_dire || has_lasted && load.late > late;
        if is_harmful && is_its_own && !is_catching_up && reaches > FEW_REACHES {
            (self.strained_reviews, self.vain_reviews) = (0, 0);
            if let Some((limit, _)) = self.on_trial.take().filter(|_| load.short_of != Means::Cpu) {
                self.proved = Some(limit.places);
                self.limit = Some(Limit { settling_reviews: SETTLING_REVIEWS, ..limit });
                return;
            }
            let (places, Load { short_of, .. }) = (reaches as f64, load);
            let (supply, settling_reviews, probes, has_just_cut, pressure, busy) =
                Default::default();
            let too_many = places;
            let limit = Limit {
                supply,
                settling_reviews,
                places,
                short_of,
                too_many,
                probes,
                has_just_cut,
                pressure,
                busy,
            };
            self.limit.insert(limit).cut(load, self.cost, precious.min(places - 1.0));
        }
    }
}

impl Limit {
    /// The places that its supply of CPU would carry.
    fn fitting(&self, cost: Option<f64>) -> Option<f64> {
        Some((USED * self.supply? / cost?).max(LEAST_PLACES))
            .filter(|_| self.short_of == Means::Cpu)
    }

    fn cut(&mut self, load: Load, cost: Option<f64>, precious: f64) {
        let Load { pressure, short_of, late, .. } = load;
        // Witnesses that run short of CPU together slow each other's acknowledgements.
        let is_the_peers = short_of == Means::Link && self.supply.is_some();
        self.short_of = if is_the_peers { Means::Cpu } else { short_of };
        (self.probes, self.busy) = (0, [None; _]);
        // Threads that are far behind use all the CPU that there is, which measures it.
        if pressure > 2.0 && load.busy > LOADED {
            self.supply = Some(load.cores);
            if let Some(places) = self.fitting(cost).filter(|it| *it < 0.9 * self.places) {
                (self.too_many, self.places) = (self.places, places);
                self.settling_reviews = SETTLING_REVIEWS;
            }
        }
        if self.settling_reviews > 0 {
            self.settling_reviews -= 1;
            return;
        }
        // The queue that the last cut has left may still be emptying.
        let last = std::mem::replace(&mut self.pressure, pressure);
        // The link's and the disk's delays also come in up to a period late.
        let is_stale = std::mem::take(&mut self.has_just_cut) && short_of != Means::Cpu;
        if pressure < 0.7 * last || is_stale {
            return;
        }
        self.has_just_cut = true;
        // One bad moment is no reason to halve the service.
        let kept = (1.0 - 0.1 * pressure).max(if late > LATE || last > 1.0 || pressure > DIRE {
            0.5
        } else {
            0.9
        });
        let stops = self.places > precious || last <= 1.0;
        let least = if stops { precious.min(self.places) } else { 0.0 };
        self.too_many = self.places;
        self.places = (self.places * kept).max(least).max(LEAST_PLACES);
    }

    /// Whether the machine has its cores back: it gets far more CPU, or the same places take far less time.
    fn has_gone(&mut self, load: Load) -> bool {
        (self.pressure, self.has_just_cut, self.settling_reviews) = (load.pressure, false, 0);
        self.busy.rotate_right(1);
        self.busy[0] = Some(load.busy);
        let before = self.busy[2..].iter().map(|it| it.unwrap_or(0.0)).fold(f64::MAX, f64::min);
        let gets_more = self.supply.is_some_and(|it| load.cores > 1.5 * it);
        let is_idler = before > LOADED / 4.0 && load.busy < 0.5 * before;
        self.short_of == Means::Cpu && (gets_more || is_idler)
    }

    /// It returns quickly to what it knows to fit, and probes beyond that, since a link or a disk gives no sign
    /// until it is full.
    fn grow(&mut self, load: Load) {
        let supply = self.supply.filter(|_| self.short_of == Means::Cpu);
        let room = supply.map_or(self.too_many / self.places, |it| USED * it / load.cores);
        self.probes += u32::from(room < 1.0);
        let doublings = if room > 1.25 { 2 } else { self.probes / PROBING_REVIEWS };
        let probing = 1.0 + GROWTH * f64::from(1 << doublings.min(4));
        // New places show in the load only two or three reviews later.
        self.places *= supply.map_or(probing, |_| room.powf(0.4).clamp(probing, 2.0));
    }
}
