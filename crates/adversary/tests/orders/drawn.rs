//! Drawn lists of every sort of step, which meet second plans, cancellations, power cuts and dead stations.
//!
//! Whatever is drawn, the key still signs or can be rebuilt, no reading is on the wrong scale or taken back,
//! and no step is enacted once the desk could have called it cancelled.

use std::ops::Range;
use std::panic::catch_unwind;

use basin_adversary::sim::Plan;
use basin_protocol::machine::Status;
use basin_protocol::roster::{Calibration, Gauge, MIN_STATIONS, Resize};
use basin_reading::warning::Warning;
use basin_reading::{Datum, Member, Page, Roster};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::changed_world::{STAGE_MM, assert_nothing_follows_the_closing, sign_unchecked, table};
use super::*;

/// How far a corrected table lies from its datum's zero, at most.
const REFIT_MM: i32 = 10;

/// The datums are named after their zeros.
fn zero_mm(datum: Option<&Datum>) -> i32 {
    datum.map_or(0, |it| it.to_string().parse().unwrap())
}

#[derive(Clone, Copy, PartialEq)]
enum Wish {
    Swap,
    Resize,
    Shrink,
    Datum,
    Refit,
    Vacate,
    Tolerance,
    Witness,
    Close,
    Rebuild,
}

/// A scene draws from one of these. Most hazards take two or three rare things at once, which an even
/// draw from all would seldom bring together.
const THEMES: [&[Wish]; 4] = {
    use Wish::*;
    [
        &[Swap, Resize, Shrink, Datum, Refit, Vacate, Tolerance, Witness, Close, Rebuild],
        &[Datum, Datum, Refit, Refit, Resize, Vacate],
        &[Shrink, Shrink, Shrink, Resize, Rebuild],
        &[Close, Close, Swap, Datum],
    ]
};

struct Scene {
    theme: &'static [Wish],
    world: World,
    dice: ChaCha8Rng,
    /// The stations that are lost for good.
    lost: BTreeSet<NodeId>,
    /// The number of each list that the desk could have called cancelled, and the newest roster then.
    cancelled: Vec<(u64, u64)>,
}

/// The operator's plans.
impl Scene {
    fn newcomer(&mut self, roster: &Roster) -> (Member, Gauge) {
        let (id, datum) = (self.world.add_node(Role::Station), roster.annex.datum.clone());
        self.world.set_gauge(id, |_| Some(STAGE_MM));
        let gauge = Gauge { table: table(zero_mm(datum.as_ref())), datum, position: None };
        (self.world.node(id).member.clone(), gauge)
    }

    fn rebuild(&mut self, roster: &Roster, lost: NodeId) -> Change {
        let ((incoming, gauge), world) = (self.newcomer(roster), &self.world);
        let outgoing = world.node(lost).member.key;
        let heir = (&outgoing, &incoming.key);
        let blank = world.log().unwrap().blank_bequest();
        let bequest = blank.filled_in(&world.rosters, heir, &[&world.authority]);
        match world.rosters.is_dropped(&outgoing) {
            true => Change::Reseat { outgoing, incoming, gauge: gauge.into(), bequest },
            false => Change::SwapCalibrated { outgoing, incoming, gauge: gauge.into(), bequest },
        }
    }

    /// The stations of the newest roster's seats that are lost or vacated.
    fn empty_seats(&self) -> Vec<NodeId> {
        let is_empty = |id: &NodeId| {
            let (key, roster) = (self.world.node(*id).member.key, self.world.roster());
            roster.station_seat(&key.vacated()).is_some()
                || (self.lost.contains(id) && roster.station_seat(&key).is_some())
        };
        self.world.ids(Role::Station).into_iter().filter(is_empty).collect()
    }

    fn draw_changes(&mut self, roster: &Roster) -> Vec<Change> {
        let seated = roster.stations.iter().filter(|it| !it.is_vacant());
        let mut keys = Vec::from_iter(seated.map(|it| it.key));
        keys.shuffle(&mut self.dice);
        let tables = |keys: &[_], zero_mm| keys.iter().map(|it| (*it, table(zero_mm))).collect();
        vec![match *self.theme.choose(&mut self.dice).unwrap() {
            Wish::Swap => {
                let (incoming, gauge) = self.newcomer(roster);
                let (outgoing, bequest) = (keys[0], Default::default());
                Change::SwapCalibrated { outgoing, incoming, gauge: gauge.into(), bequest }
            }
            wish @ (Wish::Resize | Wish::Shrink) => {
                let (is_deep, size) = (wish == Wish::Shrink, roster.stations.len());
                let added = if is_deep { 0 } else { self.dice.gen_range(0..3) * 2 };
                let most = (size + added - MIN_STATIONS).min(keys.len());
                let dropped = if is_deep { most } else { self.dice.gen_range(0..=most) };
                let joining = (0..added).map(|_| self.newcomer(roster)).collect();
                let leaving = keys[..dropped].iter().copied().collect();
                Change::Resize(Resize { leaving, joining, stations: size + added - dropped }.into())
            }
            Wish::Datum => {
                let datum = (100_000 * self.dice.gen_range(1..4)).to_string().try_into().ok();
                let tables = tables(&keys[self.dice.gen_range(0..2)..], zero_mm(datum.as_ref()));
                Calibration { datum, tables, ..Calibration::default() }.into()
            }
            Wish::Refit => {
                let zero_mm =
                    zero_mm(roster.annex.datum.as_ref()) + self.dice.gen_range(1..=REFIT_MM);
                Calibration { tables: tables(&keys, zero_mm), ..Calibration::default() }.into()
            }
            Wish::Vacate => Change::Vacate(keys[0]),
            Wish::Tolerance => Change::ToleranceMm(Some(self.dice.gen_range(300..800))),
            Wish::Witness => {
                let leaver = roster.witnesses.choose(&mut self.dice).unwrap().key;
                return vec![add_witness(&mut self.world), Change::RemoveWitness(leaver)];
            }
            Wish::Close => Change::Close,
            Wish::Rebuild => match self.empty_seats().choose(&mut self.dice) {
                Some(lost) => self.rebuild(roster, *lost),
                None => return Vec::new(),
            },
        }]
    }

    /// Up to three wishes, of which it leaves out those that the signer would refuse.
    fn draw_plan(&mut self) -> Vec<Step> {
        let (mut changes, mut roster) = (Vec::new(), Roster::clone(self.world.roster()));
        for _ in 0..self.dice.gen_range(1..=3) {
            let longer = [changes.clone(), self.draw_changes(&roster)].concat();
            let steps = Step::sequence(self.world.roster(), longer.clone());
            let list = List { number: 0, expires_ms: 0, steps, without: BTreeSet::new() };
            if let Ok(next) = list.preview(&self.world.rosters) {
                (changes, roster) = (longer, next);
            }
        }
        let mut steps = Step::sequence(self.world.roster(), changes);
        let is_guarded = self.dice.gen_ratio(3, 4);
        steps.iter_mut().for_each(|it| it.conditions.is_guarded = is_guarded);
        steps
    }
}

/// What happens to them.
impl Scene {
    fn is_closing(&self) -> bool {
        self.world.roster().annex.closed_from.is_some()
    }

    /// Returns the list's number and expiry.
    fn hand_in(&mut self, steps: Vec<Step>, lasts_ms: u64) -> (u64, u64) {
        let order = sign_unchecked(&mut self.world, steps, lasts_ms);
        self.world.hand_in(&order);
        let Order::List(Signed { statement: list, .. }) = order else { unreachable!() };
        (list.number, list.expires_ms)
    }

    /// The desk says "cancelled" once a later list is adopted, or a record is dated after the expiry.
    fn watch(&mut self, (number, expires_ms): (u64, u64), epochs: u64) {
        let is_over = |world: &World| {
            let newest = world.history.records.values().next_back().unwrap();
            newest.state.orders.number > number || newest.entry.time_ms >= expires_ms
        };
        if self.world.run_until(epochs * self.world.plan.period_ms, is_over) {
            self.cancelled.push((number, self.world.generation()));
        }
    }

    fn cut_the_power(&mut self) {
        let witnesses = self.world.ids_of(&self.world.roster().witnesses);
        let late = self.dice.gen_range(0..=2);
        witnesses.iter().for_each(|id| self.world.crash(*id));
        self.world.run_for_ms(self.dice.gen_range(0..10_000));
        witnesses[late..].iter().for_each(|id| self.world.start(*id));
        self.world.run_epochs(*[2, 12, Page::EPOCHS].choose(&mut self.dice).unwrap());
        witnesses[..late].iter().for_each(|id| self.world.start(*id));
    }

    fn send(&mut self, steps: Vec<Step>) {
        let (is_locked, loses_power) = (self.dice.gen_ratio(1, 2), self.dice.gen_ratio(1, 3));
        if is_locked {
            lose_the_precommits_of_enactments(&mut self.world);
        }
        let lasts_ms = *[15_000, 60 * MINUTE_MS].choose(&mut self.dice).unwrap();
        let list = self.hand_in(steps, lasts_ms);
        self.world.run_for_ms(self.dice.gen_range(0..30_000));
        if loses_power {
            self.cut_the_power();
        }
        if self.dice.gen_ratio(1, 4) {
            self.hand_in(Vec::new(), 60 * MINUTE_MS);
        }
        self.watch(list, 2);
        self.world.heal_network();
        self.watch(list, 8);
    }

    /// Stations are lost only while no order is under way. `reseating.rs` loses them during a resize.
    fn lose_stations(&mut self, plan: &[Step]) {
        let is_shared = |world: &World| {
            let since = world.sharings().first().unwrap().generation + 1;
            !world.rosters.since(since).iter().any(|it| it.is_a_resize())
        };
        if self.cancel() && self.world.run_until(MINUTE_MS, is_shared) {
            let mut seated = self.world.seated();
            seated.shuffle(&mut self.dice);
            if self.dice.gen_ratio(1, 2) {
                let leavers =
                    Vec::from_iter(plan.iter().flat_map(|it| it.change.leaving_stations()));
                seated.sort_by_key(|id| !leavers.contains(&&self.world.node(*id).member.key));
            }
            let half = seated.len().div_ceil(2);
            let count = *[1, half - 1, half, half].choose(&mut self.dice).unwrap();
            self.lost.extend(&seated[..count]);
            self.lost.iter().for_each(|id| self.world.crash(*id));
        }
    }

    fn cancel(&mut self) -> bool {
        let (number, _) = self.hand_in(Vec::new(), 60 * MINUTE_MS);
        self.world.run_until(MINUTE_MS, |it| it.log().unwrap().orders.number == number)
    }

    /// The newcomers to the seats of stations that were lost before they could deal to them.
    fn left_without_a_share(&self) -> Vec<NodeId> {
        let (world, oldest) = (&self.world, self.world.sharings()[0].keep());
        let follows_the_lost = |id: &NodeId| {
            let holder = world.rosters.holder_of(oldest, &world.node(*id).member.key);
            let is_it =
                |lost: &NodeId| holder.is_some_and(|it| it.1 == world.node(*lost).member.key);
            let has_none = |it: Status| it.warnings.contains(&Warning::NoShare);
            !self.lost.contains(id)
                && self.lost.iter().any(is_it)
                && world.node(*id).status().is_some_and(has_none)
        };
        world.seated().into_iter().filter(follows_the_lost).collect()
    }

    /// What the runbooks say: rebuild the empty seats and the lost stations that a resize has dropped
    /// before its sharing, and calibrate the stations that have no table. If that has failed, switch off
    /// and rebuild the newcomers that got no share.
    fn mend(&mut self, has_failed: bool) {
        let roster = Roster::clone(self.world.roster());
        let mut empty = self.empty_seats();
        empty.extend(self.left_without_a_share().into_iter().filter(|_| has_failed));
        empty.iter().for_each(|id| self.world.crash(*id));
        let mut changes = Vec::from_iter(empty.iter().map(|id| self.rebuild(&roster, *id)));
        let is_dropped =
            |id: &NodeId| self.world.rosters.is_dropped(&self.world.node(*id).member.key);
        let dropped = Vec::from_iter(self.lost.iter().copied().filter(is_dropped));
        let reseats = dropped.into_iter().map(|id| self.rebuild(&roster, id));
        changes.extend(reseats.filter(|it| it.bequest().is_some()));
        let living = self.world.seated().into_iter().filter(|id| !empty.contains(id));
        let keys = living.map(|id| self.world.node(id).member.key);
        let tables = keys.map(|it| (it, table(zero_mm(roster.annex.datum.as_ref())))).collect();
        changes.push(Calibration { tables, ..Calibration::default() }.into());
        let mut steps = Step::sequence(&roster, changes);
        steps.iter_mut().for_each(|it| it.conditions.is_guarded = true);
        self.hand_in(steps, 60 * MINUTE_MS);
    }

    fn assert_signs_or_is_mended(&mut self) {
        self.cancel();
        // A step that was locked may take hold first, and outdate the first plan.
        for has_failed in [false, true] {
            if self.is_closing() || rebuilding::signs_within(&mut self.world, 20_000) {
                return;
            }
            self.mend(has_failed);
            rebuilding::signs_within(&mut self.world, 5 * MINUTE_MS);
        }
        let signs = self.is_closing() || rebuilding::signs_within(&mut self.world, 20_000);
        assert!(signs, "the key is lost: {:?}", self.world.steps());
    }

    fn assert_history_stands(&self) {
        let world = &self.world;
        assert_eq!(world.history.keys.len(), 1);
        for epoch in world.first_epoch().unwrap() + 1..world.epoch() {
            let true_mm = STAGE_MM + zero_mm(world.roster_at(epoch).annex.datum.as_ref());
            let levels = Vec::from_iter(world.readings(epoch).into_keys());
            let is_true = |it: &i32| (true_mm..=true_mm + REFIT_MM).contains(it);
            assert!(levels.len() <= 1 && levels.iter().all(is_true), "{levels:?} for {true_mm}");
        }
        if self.is_closing() {
            assert_nothing_follows_the_closing(world);
        }
        for (number, generation) in &self.cancelled {
            let later = world.rosters.since(generation + 1).iter().flat_map(|it| &it.amendment);
            let mut origins = later.filter_map(|it| it.origin());
            assert!(origins.all(|it| it.0 != *number), "list {number} was called cancelled");
        }
    }
}

fn play(seed: u64) {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::signing(Plan::of(dice.gen_range(4..=7), 5).seed(seed));
    world.seated().into_iter().for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
    let theme = THEMES[seed as usize % THEMES.len()];
    world.run_epochs(if theme.contains(&Wish::Close) { Page::EPOCHS - 8 } else { 4 });
    let mut scene = Scene { theme, world, dice, lost: BTreeSet::new(), cancelled: Vec::new() };
    for _ in 0..2 {
        if scene.is_closing() {
            break;
        }
        let plans = [scene.draw_plan(), scene.draw_plan()];
        if scene.dice.gen_ratio(if theme[0] == Wish::Shrink { 3 } else { 1 }, 4) {
            scene.lose_stations(&plans[0]);
        }
        plans.into_iter().for_each(|it| scene.send(it));
    }
    scene.assert_signs_or_is_mended();
    scene.assert_history_stands();
}

fn play_all(seeds: Range<u64>) {
    let failed = Vec::from_iter(seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()));
    assert_eq!(failed, [0; 0], "these seeds fail");
}

#[test]
fn o3_drawn_orders_lose_no_key_and_falsify_no_reading() {
    play_all(0..8);
}

/// `SEED=1000 SEEDS=500` plays 1000 to 1499.
#[test]
#[ignore = "slow: 60 scenes"]
fn o3_many_drawn_orders_lose_no_key_and_falsify_no_reading() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = number("SEED", 8);
    play_all(first..first + number("SEEDS", 60));
}
