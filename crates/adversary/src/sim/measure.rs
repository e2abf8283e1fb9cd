//! What the benchmark measures of real processes, for many more epochs. Every epoch is judged.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Mutex;
use std::thread;

use basin_links::Profile;
use basin_reading::{Epoch, Reported};
use clap::{Args, value_parser};
use rand::{Rng, SeedableRng};

use super::figures::{Cost, FIRST_EPOCHS, Figures};
use super::{Content, Dice, Fate, Lie, NodeId, Plan, Prices, River, Role, US_PER_MS, World};
use crate::liar::{Habits, Strategy};

const STATIONS: usize = 30;
const KEY_WAIT_MS: u64 = 600_000;
/// What a swap costs is counted until so long after it is seen through.
const AFTER_SWAP_MS: u64 = 30_000;
/// How fast a steep flood rises: 600 mm a minute.
const FLOOD_MM_PER_S: u64 = 10;
/// A dam's default `max_bound_mm`.
const MAX_BOUND_MM: u32 = 100;

/// Reaches of the usual size. The first stations lie, and the next are the dead ones.
#[derive(Args, Clone, Copy, Debug)]
pub struct Survey {
    #[arg(long)]
    pub links: Profile,
    /// The percentage that a station's radio loses in bursts, which take a twelfth of its time.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    pub burst_loss: u32,
    /// Stations' radios stall so many times as often as the profile says.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(..=20))]
    pub stalls: u32,
    #[arg(long, default_value_t = 150)]
    pub delta_ms: u64,
    #[arg(long, default_value_t = 5000)]
    pub period_ms: u64,
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=16))]
    pub witnesses: u8,
    // Gains a river on which gauges differ. Off, so that a run measures the links alone. Turn it on
    // to count readings out of range. No gain was measured (journal/agreement/the-honest-end.md).
    /// The river rises by 180 mm a minute, and not every gauge sees that at once [default: calm].
    #[arg(long)]
    pub rising: bool,
    /// From the first measured epoch the river rises by 600 mm a minute. The honest gauges see that one
    /// after another, and so come to lie evenly over so many millimetres.
    #[arg(long, conflicts_with = "rising")]
    pub flood_spread_mm: Option<u16>,
    /// Half of the honest gauges lie at each end of that spread.
    #[arg(long, requires = "flood_spread_mm")]
    pub flood_gap: bool,

    /// Lying stations.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=14))]
    pub liars: u8,
    // Gains the worst case that is promised. Off, since the baseline has no fault. Turn it on to
    // check the deadline: among 14 `worst` liars on `field` links, p50 goes from 874 to 1,812 ms
    // (journal/bugs/agreement/bug-07-late-reports.md).
    /// The first witness lies too, or the first so many.
    #[arg(long, requires = "lie", num_args = 0..=1, default_value_t = 0, default_missing_value = "1")]
    pub lying_witness: usize,
    /// A strategy of basin-liar [default: liars follow the rules, and only their gauges lie].
    #[arg(long)]
    pub lie: Option<Strategy>,
    /// How much too high the liars' gauges read. The tolerance is 500.
    #[arg(long, default_value_t = 1000, allow_negative_numbers = true)]
    pub liar_error_mm: i32,
    // Gains liars that no scorecard flags. Off, since no real liar can foresee a stall. Turn it on
    // to test the choice of a level: it once showed 12 of 800 readings out of range
    // (journal/agreement/the-honest-end.md).
    /// Their gauges read true, but for epochs in which they foresee that two honest reports are late.
    #[arg(long)]
    pub sleepers: bool,

    /// Honest stations that die once there is a key.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=14))]
    pub dead: u8,
    /// The last so many witnesses die then too.
    #[arg(long, default_value_t = 0)]
    pub dead_witnesses: usize,
    /// So many honest stations keep rebooting: they take turns, and each is up for one epoch in three.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=14))]
    pub rebooting: u8,
    /// Once in so many epochs, at a random moment, the next honest witness restarts.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    pub restart_epochs: Option<u64>,
    // Gains the price of a coordinator's death. Off, since the baseline has no fault. Turn it on after
    // a change to A8 (journal/agreement/on-time-among-liars.md).
    /// The first coordinator of the middle epoch dies in that epoch's first 4Δ.
    #[arg(long)]
    pub kill_leader: bool,
    // Gains the price of a swap. Off, since its bytes would hide an epoch's. Turn it on after a
    // change to the ceremony. No gain was measured, and there is no journal entry.
    /// The last station is replaced from the middle epoch on.
    #[arg(long)]
    pub swap: bool,

    /// Each has the next seed.
    #[arg(long, default_value_t = 1)]
    pub reaches: u64,
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// Measured epochs of each reach.
    #[arg(long, default_value_t = 120, value_parser = value_parser!(u64).range(2..))]
    pub epochs: u64,
    /// So many of a reach's first epochs come before those.
    #[arg(long, default_value_t = 0)]
    pub warm_up: u64,
    /// [default: one for each core]
    #[arg(long)]
    pub threads: Option<usize>,

    #[command(flatten)]
    pub habits: Habits,
}

impl Survey {
    pub fn run(&self) -> Figures {
        let seeds = Mutex::new(self.first_seed..self.first_seed + self.reaches);
        let next_seed = || seeds.lock().expect("counting never panics").next();
        let work = || {
            let runs = std::iter::from_fn(next_seed).map(|seed| Run::new(self, seed).measure());
            runs.fold(Figures::default(), Figures::plus)
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..self.threads.unwrap_or(cores)).map(|_| scope.spawn(work)));
            let sums = threads.into_iter().map(|thread| thread.join().expect("a reach panicked"));
            sums.fold(Figures::default(), Figures::plus)
        })
    }
}

/// One reach of a survey.
struct Run<'a> {
    survey: &'a Survey,
    world: World,
    /// The epochs in which sleepers lie.
    awake: Rc<RefCell<BTreeSet<Epoch>>>,
    swap: Option<Swap>,
    content: Rc<RefCell<Content>>,
    figures: Figures,
}

/// A swap whose cost is still being counted.
struct Swap {
    ordered: Epoch,
    /// What the stations had spent in the measured epochs before.
    before: Cost,
    seen_through_ms: Option<u64>,
}

impl<'a> Run<'a> {
    fn new(survey: &'a Survey, seed: u64) -> Self {
        let mut world = World::new(Plan {
            delta_ms: survey.delta_ms,
            period_ms: survey.period_ms,
            river: if survey.rising { River::FLASH_FLOOD } else { River::CALM },
            burst_loss_percent: survey.burst_loss,
            stalls: survey.stalls,
            prices: Some(Prices::MEASURED),
            ..Plan::of(STATIONS, survey.witnesses.into()).seed(seed).radios(survey.links)
        });
        let awake = Rc::new(RefCell::new(BTreeSet::new()));
        let mut liars = Vec::from_iter(0..usize::from(survey.liars));
        for &id in &liars {
            let (gauge, awake) = (world.node(id).gauge.clone(), awake.clone());
            let Survey { sleepers, liar_error_mm, .. } = *survey;
            world.set_gauge(id, move |epoch| {
                let lies = !sleepers || awake.borrow().contains(&epoch);
                Some(gauge(epoch)? + if lies { liar_error_mm } else { 0 })
            });
        }
        liars.extend(world.ids(Role::Witness).into_iter().take(survey.lying_witness));
        match survey.lie {
            Some(strategy) => world.form_gang_with(&liars, strategy, survey.habits),
            // One that is never doubled runs the honest code.
            None => world.enlist(&liars, Lie::Twins),
        }
        Self {
            survey,
            world,
            awake,
            swap: None,
            content: Rc::default(),
            figures: Figures::default(),
        }
    }

    fn measure(mut self) -> Figures {
        let Some(first) = self.found() else {
            self.figures.keyless += 1;
            self.figures.latencies.missed += self.survey.epochs;
            return self.figures;
        };
        let start = first + self.survey.warm_up;
        let epochs = start..start + self.survey.epochs;
        let middle = start + self.survey.epochs / 2;
        self.plan_flood(start);
        for epoch in first..epochs.end {
            self.wake_sleepers(epoch);
            self.world.run_to_ms(self.tick_ms(epoch));
            if epoch == start {
                self.world.forget_traffic();
                self.count_content();
            }
            if epoch == middle && self.survey.swap {
                self.order_swap(start);
            }
            if epoch == middle && self.survey.kill_leader {
                self.kill_leader();
            }
            self.restart_a_witness(epoch);
            self.reboot_stations(epoch);
            self.run_epoch(epoch, start);
        }
        self.sum_up(epochs, middle)
    }

    fn count_content(&mut self) {
        let (stations, content) = (self.steady_stations(), self.content.clone());
        self.world.intercept(move |it| {
            if stations.contains(&it.from) || stations.contains(&it.to) {
                content.borrow_mut().add(&it.bytes);
            }
            Fate::Pass
        });
    }

    /// Runs until the reach knows its first epoch.
    fn found(&mut self) -> Option<Epoch> {
        let (began_ms, world) = (self.world.now_ms(), &mut self.world);
        if !world.run_until(KEY_WAIT_MS, |world| world.first_epoch().is_some()) {
            return None;
        }
        self.figures.foundings.add(Some(world.now_ms() - began_ms));
        let liars = usize::from(self.survey.liars);
        (liars..liars + usize::from(self.survey.dead)).for_each(|id| world.crash(id));
        let witnesses = world.ids(Role::Witness).into_iter().rev();
        witnesses.take(self.survey.dead_witnesses).for_each(|id| world.crash(id));
        world.first_epoch()
    }

    /// The liars' gauges are spread like the honest ones.
    fn plan_flood(&mut self, start: Epoch) {
        let Survey { flood_spread_mm: Some(spread_mm), flood_gap, liars, period_ms, .. } =
            *self.survey
        else {
            return;
        };
        let last = (STATIONS - usize::from(liars) - 1) as u64;
        for id in 0..STATIONS {
            let place = (STATIONS - 1 - id) as u64 % (last + 1);
            let place = if flood_gap { place % 2 * last } else { place };
            let behind_mm = u64::from(spread_mm) * place / last;
            let calm = self.world.node(id).gauge.clone();
            self.world.set_gauge(id, move |epoch| {
                let risen_mm =
                    (epoch + 1).saturating_sub(start) * period_ms * FLOOD_MM_PER_S / 1000;
                Some(calm(epoch)? + risen_mm.saturating_sub(behind_mm) as i32)
            });
        }
    }

    /// They are never away for long enough to be no longer awaited (A2).
    fn reboot_stations(&mut self, epoch: Epoch) {
        let first = usize::from(self.survey.liars + self.survey.dead);
        for id in (first..STATIONS).take(self.survey.rebooting.into()) {
            self.world.run_to_ms(self.tick_ms(epoch + 1) - self.survey.period_ms / 5);
            match (epoch + id as u64) % 3 {
                0 => self.world.start(id),
                1 => self.world.crash(id),
                _ => {}
            }
        }
    }

    /// What a dam could make, at the deadline, of the reports that honest witnesses have served.
    fn count_gate_level(&mut self, epoch: Epoch) {
        let reports = self.world.history.epochs[&epoch].served_reports.clone();
        let bracket = Reported::of(reports, self.world.roster().quorum(), 0);
        let Some(bracket) = bracket.and_then(Reported::bracket) else { return };
        let signed_mm = self.latency_ms(epoch).and(self.world.readings(epoch).into_keys().next());
        if signed_mm.is_some_and(|it| bracket.bound_mm(it) <= MAX_BOUND_MM) {
            self.figures.of_quality_1 += 1;
        } else if self.world.plan.tolerance_mm.is_none_or(|it| bracket.width_mm() <= it) {
            self.figures.of_quality_6 += 1;
        }
    }

    /// No real liar knows as much. With one report late, trimming still removes all 14 lies.
    fn wake_sleepers(&mut self, epoch: Epoch) {
        let (world, tick_us) = (&self.world, self.tick_ms(epoch) * US_PER_MS);
        let due_us = tick_us + world.plan.delta_ms * US_PER_MS * 2 / 3;
        let is_late = |id: &&NodeId| {
            let node = world.node(**id);
            !node.is_up() || node.radio.as_ref().is_some_and(|it| it.earliest_us(tick_us) > due_us)
        };
        if world.honest_among(&world.roster().stations).iter().filter(is_late).count() >= 2 {
            self.awake.borrow_mut().insert(epoch);
        }
    }

    fn kill_leader(&mut self) {
        let world = &mut self.world;
        let mut dice = Dice::seed_from_u64(world.plan.seed);
        world.run_for_ms(dice.gen_range(0..4 * world.plan.delta_ms));
        world.crash(world.coordinator(world.epoch()));
    }

    fn restart_a_witness(&mut self, epoch: Epoch) -> Option<()> {
        let every = self.survey.restart_epochs.filter(|every| epoch.is_multiple_of(*every))?;
        let left_ms = self.tick_ms(epoch + 1).checked_sub(self.world.now_ms())?;
        let world = &mut self.world;
        world.run_for_ms(Dice::seed_from_u64(world.plan.seed ^ epoch).gen_range(0..=left_ms));
        let mut live = world.honest(Role::Witness);
        live.retain(|&id| world.node(id).is_up());
        world.restart(live[((epoch / every) as usize).checked_rem(live.len())?]);
        Some(())
    }

    fn order_swap(&mut self, start: Epoch) {
        let ordered = self.world.epoch();
        let before = self.cost(&self.steady_stations(), ordered - start);
        let incoming = self.world.add_node(Role::Station);
        self.world.order_swap(STATIONS - 1, incoming);
        self.swap = Some(Swap { ordered, before, seen_through_ms: None });
    }

    fn run_epoch(&mut self, epoch: Epoch, start: Epoch) {
        let end_ms = self.tick_ms(epoch + 1);
        let judged_ms = end_ms - self.hop_ms();
        if let Some(swap) = self.swap.as_mut().filter(|swap| swap.seen_through_ms.is_none()) {
            let left_ms = judged_ms.saturating_sub(self.world.now_ms());
            let is_done = self.world.run_until(left_ms, World::is_at_rest);
            swap.seen_through_ms = is_done.then(|| self.world.now_ms());
        }
        self.world.run_to_ms(judged_ms);
        if epoch >= start {
            self.count_gate_level(epoch);
        }
        self.world.run_to_ms(end_ms);
        let is_over =
            |swap: &mut Swap| swap.seen_through_ms.is_some_and(|ms| ms + AFTER_SWAP_MS <= end_ms);
        if let Some(swap) = self.swap.take_if(is_over) {
            let epochs = epoch + 1 - start;
            let spent = self.cost(&self.steady_stations(), epochs);
            let extra_bytes = spent.bytes_each().saturating_sub(swap.before.bytes_each()) * epochs;
            let took_ms = swap.seen_through_ms.map(|ms| ms - self.tick_ms(swap.ordered));
            self.figures.swaps.add(took_ms);
            self.figures.swap_bytes += extra_bytes;
        }
    }

    fn sum_up(mut self, epochs: Range<Epoch>, middle: Epoch) -> Figures {
        for epoch in epochs.clone() {
            let latency_ms = self.latency_ms(epoch);
            self.figures.latencies.add(latency_ms);
            for (first, latencies) in FIRST_EPOCHS.iter().zip(&mut self.figures.early) {
                if epoch - epochs.start < *first && *first < self.survey.epochs {
                    latencies.add(latency_ms);
                }
            }
            if latency_ms.is_none() {
                self.figures.missed.insert((self.world.plan.seed, epoch - epochs.start));
            }
            if self.survey.kill_leader && (middle..middle + 3).contains(&epoch) {
                self.figures.after_death[(epoch - middle) as usize].add(latency_ms);
            }
            self.figures.errors_mm.extend(self.error_mm(epoch));
            let is_awake = self.survey.sleepers && self.awake.borrow().contains(&epoch);
            self.figures.sleepers_awake += u64::from(is_awake);
        }
        let world = &self.world;
        let witnesses = world.honest(Role::Witness).into_iter();
        let witnesses = Vec::from_iter(witnesses.filter(|&id| world.node(id).is_up()));
        let pages = || world.history.pages.values();
        let flagged = pages().flat_map(|page| page.scorecard.flagged());
        let flagged = flagged.filter_map(|grade| world.id_of(&grade.key));
        self.figures.swaps.missed += u64::from(self.swap.is_some());
        let seed = world.plan.seed;
        Figures {
            breaches: world.breaches().iter().map(|it| format!("seed {seed}: {it}")).collect(),
            fingerprints: BTreeMap::from([(seed, world.fingerprint())]),
            stations: self.cost(&self.steady_stations(), self.survey.epochs),
            content: self.content.take(),
            witnesses: self.cost(&witnesses, self.survey.epochs),
            liars_graded: pages().count() as u64 * u64::from(self.survey.liars),
            liars_flagged: flagged.filter(|&id| !world.node(id).honest).count() as u64,
            ..self.figures
        }
    }

    /// Until a relay has it, over the slowest wire from the first honest witness to serve it.
    fn latency_ms(&self, epoch: Epoch) -> Option<u64> {
        let world = &self.world;
        let served = world.history.epochs.get(&epoch)?.served.iter().filter(|it| {
            let node = world.node(it.node);
            node.honest && node.role == Role::Witness && it.level_mm().is_some()
        });
        let latency_ms = served.map(|it| it.at_ms).min()? + self.hop_ms() - self.tick_ms(epoch);
        (latency_ms < world.plan.period_ms).then_some(latency_ms)
    }

    fn hop_ms(&self) -> u64 {
        2 * self.survey.links.server().delay.longest_us() / US_PER_MS
    }

    /// How far a reading, on time or not, lay outside what the honest gauges read.
    fn error_mm(&self, epoch: Epoch) -> Option<u32> {
        let (low_mm, high_mm) = self.world.history.epochs.get(&epoch)?.honest_range_mm()?;
        let levels_mm = self.world.readings(epoch).into_keys();
        levels_mm.map(|mm| mm.abs_diff(mm.clamp(low_mm, high_mm))).max().filter(|mm| *mm > 0)
    }

    /// The honest stations that run throughout.
    fn steady_stations(&self) -> Vec<NodeId> {
        let first = usize::from(self.survey.liars + self.survey.dead + self.survey.rebooting);
        Vec::from_iter(first..STATIONS - usize::from(self.survey.swap))
    }

    fn cost(&self, ids: &[NodeId], epochs: u64) -> Cost {
        let costs = ids.iter().map(|&id| Cost::of(self.world.node(id).traffic(), epochs));
        costs.fold(Cost::default(), Cost::plus)
    }

    fn tick_ms(&self, epoch: Epoch) -> u64 {
        self.world.charter.schedule.tick_ms(epoch)
    }
}
