//! How long a swap of one of 30 stations takes, when all help and when 14 choke the links.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Envelope, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::Lane;
use basin_protocol::broadcast::{Chain, Session};
use basin_protocol::ceremony::{self, Agenda, Errand, Guest, Pace, Phase, Speech, Value};
use basin_protocol::keeper::{self, Plea, Timetable};
use basin_protocol::seats::{Seat, Seats, keys_of};
use basin_protocol::statement::Digest;
use basin_protocol::wire::Message;

const WILLING_MS: u64 = 10_000;
const OBSTRUCTED_MS: u64 = 60_000;
const STATIONS: usize = 30;
const LIARS: Range<NodeId> = 16..STATIONS;
const VICTIM: NodeId = 15;

fn signing(seed: u64, link: Link) -> World {
    let mut world = World::new(Plan::of(STATIONS, 4).seed(seed).link(link));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world
}

/// Runs until so long before an attempt at this pace starts.
fn run_to_before(world: &mut World, pace: Pace, lead_ms: u64) {
    let start_ms = Timetable::of(&world.charter).next_start_ms(pace, world.now_ms() + lead_ms);
    world.run_to_ms(start_ms - lead_ms);
}

/// Runs the epoch in which the new roster starts, and sees that none was missed from `first` on.
#[track_caller]
fn assert_none_missed(world: &mut World, first: u64) {
    let last = world.run_epochs(1).end;
    assert_eq!(world.latencies(first..last).missed, 0, "seed {}", world.plan.seed);
}

/// The newcomer is started only as the order is given, so long before a quick attempt.
fn willing_swaps_ms(seed: u64, link: Link, leads_ms: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut world = signing(seed, link);
    let swap = |(outgoing, lead_ms)| {
        run_to_before(&mut world, Pace::Quick, lead_ms);
        let (incoming, first) = (world.add_node(Role::Station), world.epoch());
        let took_ms = world.swap(outgoing, incoming, OBSTRUCTED_MS).unwrap();
        assert_none_missed(&mut world, first);
        world.crash(outgoing);
        took_ms
    };
    let times_ms = (0..).zip(leads_ms).map(swap).collect();
    world.assert_promises_kept();
    times_ms
}

#[test]
fn a_willing_swap_on_cellular_links_takes_under_ten_seconds_at_the_worst_moments() {
    let times_ms = in_parallel([&[0, 200, 400, 940][..], &[4800, 0, 100, 200, 940]], |leads_ms| {
        willing_swaps_ms(0, Link::CELLULAR, leads_ms.iter().copied())
    });
    assert!(times_ms.iter().flatten().all(|took_ms| *took_ms < WILLING_MS), "{times_ms:?}");
}

#[test]
fn every_station_knows_a_willing_successor_by_its_first_tick() {
    let mut world = signing(0, Link::CELLULAR);
    let incoming = world.add_node(Role::Station);
    world.swap(0, incoming, WILLING_MS).unwrap();
    let generation = |id| world.node(id).metric("basin_generation");
    assert!((1..STATIONS).chain([incoming]).all(|id| generation(id) == 2));
}

#[test]
fn an_order_that_has_just_missed_a_quick_attempt_still_joins_it() {
    let period_ms = Plan::of(STATIONS, 4).period_ms;
    let times_ms = willing_swaps_ms(0, Link::LOCAL, [period_ms - 200].into_iter());
    assert!(times_ms[0] < period_ms, "{times_ms:?}");
}

#[test]
#[ignore = "takes minutes"]
fn willing_swaps_ordered_at_any_moment() {
    let runs = [Link::LOCAL].into_iter().chain([Link::CELLULAR; 7]).zip(0..);
    let times_ms = in_parallel(runs, |(link, seed)| {
        let leads_ms = (0..500).chain(4500..5000).step_by(50).chain((500..4500).step_by(800));
        let times_ms = willing_swaps_ms(seed, link, leads_ms.map(|lead_ms| lead_ms + seed));
        println!("seed {seed}, {} kbit/s: {times_ms:?}", link.uplink_kbit_s);
        times_ms
    });
    assert!(times_ms.concat().iter().all(|took_ms| *took_ms < WILLING_MS));
}

fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let spawn = |item| scope.spawn(|| run(item));
        let threads: Vec<_> = items.into_iter().map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[derive(Clone, Copy, Default)]
struct Tactics {
    /// In whose last moment the liars reveal their values.
    round: usize,
    /// They ask nobody for anything, so that none but the victim notices the flood.
    is_discreet: bool,
    /// One pleads for a share just before the order, so that a repair is under way.
    pleads: bool,
    /// How they attack the readings and the polls besides.
    besides: Option<Strategy>,
}

impl Tactics {
    fn in_round(round: usize) -> Self {
        Self { round, ..Self::default() }
    }
}

/// What the gang has seen and kept back.
#[derive(Default)]
struct Hoard {
    is_discreet: bool,
    /// When the victim started each attempt.
    starts_ms: BTreeMap<Digest, u64>,
    dealings: BTreeMap<(Digest, NodeId), Value>,
    /// For each phase of an attempt, the origins that have spoken to the victim in the open.
    spoken: BTreeMap<(Digest, Phase), BTreeSet<NodeId>>,
    /// Messages that every liar is about to send to an honest station.
    chorus: Vec<(NodeId, keeper::Message)>,
    /// For each phase of an attempt, the bytes of the liars' values that the victim passed on.
    relayed_bytes: BTreeMap<(Digest, Phase), usize>,
}

impl Hoard {
    /// The liars announce keys, and say nothing else that the script does not say for them.
    fn tap(&mut self, letter: &Envelope) -> Fate {
        let Ok(Message::Keeper(message)) = Message::decode(&letter.bytes) else {
            return Fate::Pass;
        };
        let is_liar = LIARS.contains(&letter.from);
        let keeper::Message::Ceremony(said) = message else {
            // Only a quick attempt's confirmations are urgent, and without the liars' it fails.
            let is_echoed = letter.to == LIARS.start && letter.lane == Lane::Bulk && !is_liar;
            if is_echoed && matches!(message, keeper::Message::Confirm(_)) {
                self.chorus.push((letter.from, message));
            }
            return if is_liar { Fate::Drop } else { Fate::Pass };
        };
        let ceremony::Message { tag, phase, speech } = said;
        match speech {
            Speech::Direct(_) if is_liar && phase == Phase::Keys => return Fate::Pass,
            Speech::Holdings(_) if letter.to == LIARS.start && !is_liar && !self.is_discreet => {
                let same = ceremony::Message { tag, phase, speech };
                self.chorus.push((letter.from, keeper::Message::Ceremony(same)));
            }
            Speech::Chain(chain, value) => {
                return self.tap_chain(letter, (tag, phase), &chain, value);
            }
            _ => {}
        }
        if is_liar { Fate::Drop } else { Fate::Pass }
    }

    fn tap_chain(
        &mut self,
        letter: &Envelope,
        at @ (tag, phase): (Digest, Phase),
        chain: &Chain<Digest>,
        value: Option<Value>,
    ) -> Fate {
        let (origin, is_own) = (NodeId::from(chain.signatures[0].0), chain.signatures.len() == 1);
        if LIARS.contains(&letter.from) && (phase != Phase::Keys || !is_own) {
            let dealing = value.filter(|_| is_own && phase == Phase::Dealings);
            self.dealings.extend(dealing.map(|value| ((tag, origin), value)));
            return Fate::Drop;
        }
        if is_own && [letter.from, letter.to].contains(&VICTIM) {
            self.spoken.entry(at).or_default().insert(origin);
        }
        if letter.from == VICTIM {
            self.starts_ms.entry(tag).or_insert(letter.sent_ms);
            let bytes = if LIARS.contains(&origin) { letter.bytes.len() } else { 0 };
            *self.relayed_bytes.entry(at).or_default() += bytes;
        }
        Fate::Pass
    }
}

/// Liars who ask every station for every value that it may yet get, and confirm to each whatever it confirms. In the
/// last moment of one round of each broadcast they show one station their dealings, or the longest
/// appraisals that it takes. The dealings have fewer rounds, and come in the last at the latest.
/// Half of them add a second value.
struct Flood {
    hoard: Rc<RefCell<Hoard>>,
    round: usize,
    incoming: NodeId,
    done: BTreeSet<(Digest, Phase)>,
}

impl Flood {
    fn new(world: &mut World, tactics: Tactics, incoming: NodeId) -> Self {
        let Tactics { round, is_discreet, .. } = tactics;
        let hoard = Rc::new(RefCell::new(Hoard { is_discreet, ..Hoard::default() }));
        let tapped = Rc::clone(&hoard);
        world.intercept(move |letter| tapped.borrow_mut().tap(letter));
        Self { hoard, round, incoming, done: BTreeSet::new() }
    }

    fn act(&mut self, world: &mut World) {
        let chorus = std::mem::take(&mut self.hoard.borrow_mut().chorus);
        for (to, message) in chorus {
            LIARS
                .for_each(|liar| world.inject(liar, to, Message::Keeper(message.clone()).encode()));
        }
        let starts_ms = self.hoard.borrow().starts_ms.clone();
        for (tag, start_ms) in starts_ms {
            for at in [Phase::Dealings, Phase::Appraisals].map(|phase| (tag, phase)) {
                if !self.done.contains(&at) {
                    self.reveal_if_due(world, start_ms, at);
                }
            }
        }
    }

    /// As far as it bears on the times.
    fn agenda(&self, world: &World, start_ms: u64) -> Agenda {
        let timetable = Timetable::of(&world.charter);
        let starts_then = |pace: &Pace| timetable.next_start_ms(*pace, start_ms) == start_ms;
        let pace = Pace::SLOWEST_FIRST.into_iter().find(starts_then).unwrap_or(Pace::Certain);
        let key = world.node(self.incoming).member.key;
        Agenda {
            purpose: Digest::default(),
            stations: keys_of(&world.charter.founders),
            guests: vec![Guest { seat: 0, key, errand: Errand::Receive }],
            barred: Seats::default(),
            sources: Vec::new(),
            turn: 0,
            pace,
            start_ms,
            round_ms: timetable.round_ms_at(pace),
            roll_call_ms: start_ms,
        }
    }

    fn reveal_if_due(
        &mut self,
        world: &mut World,
        start_ms: u64,
        at @ (tag, phase): (Digest, Phase),
    ) {
        let agenda = self.agenda(world, start_ms);
        let (session, format) = (agenda.session(phase), agenda.format());
        let held = self.hoard.borrow().spoken.get(&at).map_or(0, BTreeSet::len) as u64;
        let stoppage = format.stoppage(phase);
        let stopped_ms = stoppage.opening_ms + held * stoppage.per_value_ms[0];
        if world.now_ms() + STEP_MS
            < session.round_end_ms(self.round.min(session.rounds)) + stopped_ms
        {
            return;
        }
        self.done.insert(at);
        let session = Session { tag: phase.tag(&tag), ..session };
        let junk = |filler: u8| vec![filler; format.max_value_bytes(phase)];
        for origin in LIARS {
            let kept = self.hoard.borrow_mut().dealings.remove(&(tag, origin));
            let second = origin.is_multiple_of(2).then(|| junk(2));
            for value in [kept.unwrap_or_else(|| junk(1))].into_iter().chain(second) {
                let speech = self.chain(world, &session, origin, value);
                let said = keeper::Message::Ceremony(ceremony::Message { tag, phase, speech });
                let bytes = Message::Keeper(said).encode();
                LIARS.chain([VICTIM]).for_each(|to| world.inject(origin, to, bytes.clone()));
            }
        }
    }

    fn chain(&self, world: &World, session: &Session, origin: NodeId, value: Value) -> Speech {
        let digest = ceremony::value_digest(&value);
        let signed = session.signed_bytes(origin as Seat, &digest);
        let signers = (origin..LIARS.end).chain(LIARS).take(self.round);
        let signatures = signers.map(|id| (id as Seat, world.node(id).identity.sign(&signed)));
        Speech::Chain(Chain { value: digest, signatures: signatures.collect() }, Some(value))
    }
}

const STEP_MS: u64 = 5;

/// The order comes just after a steady attempt has started, which is the worst moment.
fn flooded_swap_ms(seed: u64, tactics: Tactics) -> u64 {
    // Several times what the link carries in a round.
    const FLOOD_BYTES: usize = 600_000;
    const PLEA_LEAD_MS: u64 = 500;
    let Tactics { round, pleads, besides, .. } = tactics;
    let mut world = signing(seed, Link::CELLULAR);
    let incoming = world.add_node(Role::Station);
    if let Some(strategy) = besides {
        world.form_gang(&Vec::from_iter(LIARS), strategy);
        world.run_epochs(2);
    }
    let mut flood = Flood::new(&mut world, tactics, incoming);
    run_to_before(&mut world, Pace::Steady, PLEA_LEAD_MS);
    if pleads {
        let generation = keeper::generation_digest(world.roster().unwrap());
        let plea = Plea::new(&world.node(LIARS.start).identity, LIARS.start as Seat, &generation);
        world.inject(LIARS.start, VICTIM, Message::Keeper(keeper::Message::Plea(plea)).encode());
    }
    world.run_for_ms(PLEA_LEAD_MS + STEP_MS);
    assert_eq!(world.key_report(1).unwrap().ceremony.is_some(), pleads);
    let (ordered_ms, first) = (world.now_ms(), world.epoch());
    world.hand_in(&world.swap_order(0, incoming));
    while !world.is_in_force(incoming) {
        assert!(world.now_ms() < ordered_ms + OBSTRUCTED_MS, "seed {seed}, round {round}");
        world.run_for_ms(STEP_MS);
        flood.act(&mut world);
    }
    let took_ms = world.now_ms() - ordered_ms;
    let relayed_bytes = flood.hoard.borrow().relayed_bytes.values().copied().max().unwrap();
    println!("seed {seed}, round {round}: {took_ms} ms, {relayed_bytes} bytes passed on at once");
    assert!(relayed_bytes > FLOOD_BYTES, "the victim was not flooded");
    assert!(world.node(VICTIM).metric("basin_ceremony_objections_total") > 0);
    assert_none_missed(&mut world, first);
    // A repair would have made a third generation.
    for id in (1..LIARS.start).chain([incoming]) {
        let report = world.key_report(id).unwrap();
        assert!(report.holds_share && report.generation == 2, "seed {seed}, {id}: {report:?}");
    }
    took_ms
}

#[test]
fn dealings_revealed_late_to_one_station_do_not_hold_a_swap_up_for_a_minute() {
    in_parallel([1, LIARS.len()], |round| flooded_swap_ms(0, Tactics::in_round(round)));
}

#[test]
fn nor_does_a_repair_that_would_end_in_the_middle_of_the_steady_attempt() {
    flooded_swap_ms(1, Tactics { pleads: true, ..Tactics::in_round(LIARS.len() / 2) });
}

#[test]
fn a_flood_that_only_its_victim_notices_does_not_cost_it_its_share() {
    flooded_swap_ms(2, Tactics { is_discreet: true, ..Tactics::in_round(LIARS.len()) });
}

#[test]
#[ignore = "takes minutes"]
fn dealings_revealed_late_in_any_round() {
    in_parallel(1..=LIARS.len(), |round| {
        [0, 1].map(|seed| {
            flooded_swap_ms(
                2 * round as u64 + seed,
                Tactics { pleads: seed == 1, ..Tactics::in_round(round) },
            )
        })
    });
}

#[test]
#[ignore = "takes minutes"]
fn dealings_revealed_late_by_liars_who_load_the_links_in_other_ways_too() {
    let strategies = [Strategy::Worst, Strategy::LateReveal, Strategy::Flood];
    in_parallel(strategies.into_iter().zip(0..), |(strategy, seed)| {
        [1, LIARS.len()].map(|round| {
            flooded_swap_ms(seed, Tactics { besides: Some(strategy), ..Tactics::in_round(round) })
        })
    });
}

/// Three swaps among a full gang: of a liar for a liar, of a dead liar for an honest station, and
/// of a liar for a station that is dead.
fn obstructed_swaps_ms(strategy: Strategy, link: Link, seed: u64) -> [u64; 3] {
    let mut world = World::new(Plan::of(STATIONS, 4).seed(seed).link(link));
    assert!(world.run_until_signing());
    let incoming = [(); 3].map(|()| world.add_node(Role::Station));
    world.form_gang(&Vec::from_iter(LIARS.chain([incoming[0]])), strategy);
    world.crash(incoming[2]);
    world.run_epochs(2);
    let times_ms = [0, 1, 2].map(|case| {
        let (outgoing, first) = (LIARS.start + case, world.epoch());
        if case == 1 {
            world.crash(outgoing);
        }
        run_to_before(&mut world, Pace::Steady, 250);
        let took_ms = world.swap(outgoing, incoming[case], OBSTRUCTED_MS);
        assert_none_missed(&mut world, first);
        took_ms.unwrap_or_else(|| panic!("{strategy}, swap {case}"))
    });
    println!("{strategy}, {} kbit/s: {times_ms:?}", link.uplink_kbit_s);
    world.assert_promises_kept();
    times_ms
}

#[test]
#[ignore = "takes minutes"]
fn swaps_among_fourteen_liars_of_every_strategy() {
    in_parallel(Strategy::ALL.into_iter().zip(0..), |(strategy, seed)| {
        [Link::LOCAL, Link::CELLULAR].map(|link| obstructed_swaps_ms(strategy, link, seed))
    });
}
