//! Nodes that come back without their past, or with a copy of it.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, NodeId, Plan, Role, World};
use basin_protocol::agreement::{Bid, ClosedView, SignedBid, Step, Viewed};
use basin_protocol::consensus::{self, FIRST_ROUND, Value};
use basin_protocol::history::Outcomes;
use basin_protocol::machine::Label;
use basin_protocol::orders::Order;
use basin_protocol::signing::{Call, Topic};
use basin_protocol::statement::{Digest, Signatures, Statement, encode};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToStation, ToWitness, Welcome};
use basin_protocol::{Action, Event, Ledger, Machine, Node, Now, Setup, Status};
use basin_threshold::Commitment;
use rand::{CryptoRng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// The epoch and the level of a prevote in round 0.
fn prevoted(message: Message) -> Option<(u64, Digest)> {
    let Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(ballot, _))) = message
    else {
        return None;
    };
    let is_a_level = ballot.round == FIRST_ROUND && ballot.value != Verdict::Missed.digest();
    is_a_level.then_some((ballot.span.first, ballot.value))
}

/// Shows a witness all that it needs to prevote this level: every report, and the other witnesses' bids.
fn talk_into(world: &mut World, witness: NodeId, epoch: u64, level_mm: i32) {
    let reports = Vec::from_iter((0..5).map(|id| world.forge_report(id, epoch, level_mm)));
    for &(seat, report) in &reports {
        let report = ToWitness::Report { epoch, report, offers: Vec::new(), promised_ms: None };
        world.inject(seat.into(), witness, Message::ToWitness(report).encode());
    }
    let (scope, authors) = (world.roster().scope, (0..5).collect());
    let others = Vec::from_iter((0..).zip(world.founding_witnesses()).filter(|it| it.1 != witness));
    let views = Vec::from_iter(others.iter().map(|&(seat, id)| {
        let signature = Viewed { epoch, authors }.sign(scope, &world.node(id).identity);
        ClosedView { witness: seat, authors, signature }
    }));
    for (author, id) in others {
        let bid = Bid { epoch, turn: 1, author, level_mm };
        let signatures = Signatures([(author, bid.sign(scope, &world.node(id).identity))].into());
        let (views, reports) = (views.clone(), reports.clone().into());
        let step = Step::Bid(Box::new(SignedBid { bid, signatures, views, reports }));
        let message = Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step });
        world.inject(id, witness, message.encode());
    }
}

/// It prevotes, loses its disk, and starts with its clock almost a period behind. It is told the key
/// but nothing of that epoch, and is then sent reports and bids for another level.
fn levels_prevoted_in_one_epoch(witnesses: usize) -> usize {
    let mut world = World::signing(Plan::of(5, witnesses));
    let (witness, epoch) = (world.ids(Role::Witness)[0], world.run_epochs(2).end);
    let prevotes = Rc::new(RefCell::new(Vec::new()));
    let noted = Rc::clone(&prevotes);
    let watch = move |world: &mut World| {
        let noted = Rc::clone(&noted);
        world.crash_before(witness, move |action| {
            if let Action::Send { bytes, .. } = action {
                noted.borrow_mut().extend(Message::decode(bytes).ok().and_then(prevoted));
            }
            false
        });
    };
    watch(&mut world);
    world.run_for_ms(1000);
    let level_mm = world.level_mm(epoch).unwrap() + 1;

    world.crash(witness);
    world.set_clock(witness, 1 - world.plan.period_ms as i64);
    let welcomes = world.tap(move |letter, message| match message {
        Message::Welcome(welcome) if letter.to == witness => Some((letter.from, *welcome)),
        _ => None,
    });
    world.lose(move |letter, message| {
        letter.to == witness
            && matches!(message, Message::Welcome(_) | Message::History(_) | Message::ToWitness(_))
    });
    world.restart_on(witness, Disk::default());
    watch(&mut world);
    world.run_for_ms(100);
    for (from, welcome) in welcomes.take() {
        let blank = Welcome { outcomes: Outcomes::default(), epoch_locks: Vec::new(), ..welcome };
        world.inject(from, witness, Message::Welcome(Box::new(blank)).encode());
    }
    world.run_for_ms(world.plan.period_ms - 200);
    assert!(world.node(witness).takes_part());
    talk_into(&mut world, witness, epoch, level_mm);
    world.run_for_ms(1000);

    world.heal();
    watch(&mut world);
    let last = world.run_epochs(3).end - 1;
    let prevotes = BTreeSet::from_iter(prevotes.take());
    assert!(prevotes.iter().any(|(at, _)| *at == last), "it must come back");
    prevotes.iter().filter(|(at, _)| *at == epoch).count()
}

#[test]
fn c5_a_witness_with_no_disk_and_a_slow_clock_cannot_be_talked_into_a_second_prevote() {
    assert_eq!([4, 1].map(levels_prevoted_in_one_epoch), [1, 1]);
}

/// The system's random source, which no image of a process has a copy of.
struct System(Arc<AtomicU64>);

impl RngCore for System {
    fn next_u32(&mut self) -> u32 {
        self.next_u64() as u32
    }

    /// Only the greeting's nonce is drawn so, and both images must be welcomed.
    fn next_u64(&mut self) -> u64 {
        0
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        ChaCha20Rng::seed_from_u64(self.0.fetch_add(1, Ordering::Relaxed)).fill_bytes(bytes);
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), rand::Error> {
        self.fill_bytes(bytes);
        Ok(())
    }
}

impl CryptoRng for System {}

/// Two images of one station's memory, which are handed the same events.
struct Images {
    nodes: [Node; 2],
    commitments: Rc<RefCell<Vec<Commitment>>>,
}

impl Machine for Images {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let [first, second] = self.nodes.each_mut().map(|it| it.handle(now, event.clone(), ledger));
        for action in first.iter().chain(&second) {
            if let Action::Send { bytes, .. } = action
                && let Ok(Message::ToWitness(ToWitness::Report { offers, .. })) =
                    Message::decode(bytes)
            {
                self.commitments.borrow_mut().extend(offers.iter().map(|it| it.commitment));
            }
        }
        second
    }

    fn wake_at_ms(&self) -> u64 {
        self.nodes[1].wake_at_ms()
    }

    fn status(&self) -> Status {
        self.nodes[1].status()
    }
}

#[test]
fn s3_two_images_of_one_memory_draw_different_nonces() {
    let mut world = World::signing(Plan::of(5, 1));
    let (commitments, draws) = (Rc::new(RefCell::new(Vec::new())), Arc::new(AtomicU64::new(0)));
    let drawn = commitments.clone();
    let program = move |setup: Setup| {
        let nodes = [(); 2].map(|()| {
            Node::new(Setup {
                charter: setup.charter.clone(),
                amendments: setup.amendments.clone(),
                identity: setup.identity.clone(),
                pinned_mark: setup.pinned_mark.clone(),
                saved: setup.saved.clone(),
                entropy: Box::new(System(Arc::clone(&draws))),
                ..setup
            })
        });
        Box::new(Images { nodes, commitments: drawn.clone() }) as Box<dyn Machine>
    };
    world.corrupt(1, Rc::new(program));
    world.run_epochs(4);
    let commitments = commitments.take();
    assert!(commitments.len() >= 4);
    assert_eq!(BTreeSet::from_iter(&commitments).len(), commitments.len());
}

/// Two stations of five are dead, so every signature needs the other three. The judge watches each nonce.
#[test]
fn a1_s3_no_restart_resharing_or_dead_sensor_leaves_a_coordinator_a_stale_nonce() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    [3, 4].into_iter().for_each(|id| world.crash(id));
    world.run_epochs(3);
    let attempts = world.tap(|letter, message| match message {
        Message::ToStation(ToStation::Signing {
            call: Call { topic: Topic::Reading(epoch), attempt: Some(attempt), sharing },
            ..
        }) => Some((epoch, sharing, letter.from, attempt.number)),
        _ => None,
    });
    type Fault = fn(&mut World);
    let faults: [(_, Fault); 4] = [
        ("a restart during the wait", |world| world.restart(0)),
        ("a restart between epochs", |world| {
            world.run_for_ms(2000);
            world.restart(1)
        }),
        ("a resharing", |world| {
            let (incoming, sharings) = (world.add_node(Role::Station), world.sharings().len());
            world.order_swap(4, incoming);
            assert!(world.run_until(60_000, |it| it.holds_share(incoming)
                && it.sharings().len() > sharings));
            world.run_for_ms(500);
        }),
        ("a dead sensor", |world| world.kill_sensor(2, world.epoch() + 2)),
    ];
    for (name, fault) in faults {
        world.run_for_ms(200);
        let first = world.epoch();
        fault(&mut world);
        let next = world.run_epochs(1).start;
        let made = BTreeSet::from_iter(attempts.take().into_iter().filter(|it| it.0 == next));
        let sharings = BTreeSet::from_iter(made.iter().map(|it| it.1));
        assert_eq!(made.len(), sharings.len(), "after {name}: {made:?}");
        assert!((first..=next).all(|epoch| world.level_mm(epoch).is_some()), "after {name}");
    }
    world.assert_promises_kept();
}

/// Every signature needs this station, and there is no other witness to ask it for a new nonce.
#[test]
fn s2_a_signer_that_restarts_as_it_is_called_may_offer_again() {
    let mut world = World::signing(Plan::of(5, 1));
    [3, 4].into_iter().for_each(|id| world.crash(id));
    world.run_epochs(3);
    let called_for = world.tap(|letter, message| match message {
        Message::ToStation(ToStation::Signing {
            call: Call { topic: Topic::Reading(epoch), attempt: Some(_), .. },
            ..
        }) if letter.to == 0 => Some(epoch),
        _ => None,
    });
    assert!(world.run_until(world.plan.period_ms, |_| !called_for.borrow().is_empty()));
    let epoch = called_for.take()[0];
    world.restart(0);
    world.run_to_ms(world.charter.schedule.deadline_ms(epoch) - 1);
    assert!(world.level_mm(epoch).is_some(), "the coordinator still waits for the lost share");
    assert!(!called_for.borrow().is_empty(), "the first attempt was enough");
    world.assert_promises_kept();
}

#[test]
fn s4_a_reading_that_one_station_has_served_outlives_a_blackout_and_its_disk() {
    for witnesses in [3, 4] {
        let mut world = World::signing(Plan::of(5, witnesses));
        let (epoch, everybody) = (world.epoch(), Vec::<NodeId>::from_iter(0..5 + witnesses));
        world.intercept(|letter| match Message::decode(&letter.bytes) {
            Ok(Message::History(_)) if letter.to != 0 => Fate::Drop,
            _ => Fate::Pass,
        });
        assert!(world.run_until(5000, |world| world.level_mm(epoch).is_some()));
        let level_mm = world.level_mm(epoch);
        everybody.iter().for_each(|&id| world.crash(id));
        for id in everybody {
            world.node_mut(id).disk.outcomes.remove(&epoch);
        }
        world.restart_on(0, Disk::default());
        world.assert_promises_kept();
        assert!((0..5).all(|id| world.node(id).outcome(epoch).unwrap().level_mm() == level_mm));
    }
}

#[test]
fn a_saved_value_of_a_kind_that_is_no_longer_used_stops_no_start() {
    let mut world = World::signing(Plan::of(5, 4));
    for id in 0..world.nodes().len() {
        let saved = &mut world.node_mut(id).disk.values;
        saved.insert(Label("term".into()), vec![0xff; 40].into());
        assert!(basin_protocol::saved::check(saved).is_ok());
        world.restart(id);
    }
    let last = world.run_epochs(3).end - 1;
    assert!(world.level_mm(last).is_some());
}

#[test]
fn h2_two_lying_witnesses_do_not_keep_a_restarted_station_from_reporting() {
    let mut world = World::signing(Plan::of(5, 4));
    let liars = world.ids(Role::Witness).split_off(2);
    world.partition(&[0], &liars);
    world.restart(0);
    let last = world.run_epochs(4).end - 1;
    assert!(world.history.epochs[&last].samples.contains_key(&0), "it is still out");
}

/// Nobody copies the rosters to any site.
fn replace_every_honest_witness(world: &mut World) {
    for outgoing in world.honest(Role::Witness) {
        let incoming = world.add_node(Role::Witness);
        assert!(world.swap(outgoing, incoming, 60_000).is_some());
        world.run_epochs(2);
        world.switch_off(outgoing);
    }
}

#[test]
fn h3_a_station_whose_disk_is_emptied_finds_the_witnesses_that_it_knew() {
    let mut world = World::signing(Plan::of(5, 4));
    replace_every_honest_witness(&mut world);
    world.restart_on(0, Disk::default());
    world.run_for_ms(2 * world.plan.period_ms);
    assert!(world.node(0).takes_part(), "two epochs after its start");
}

/// Without a relay it knows no address that still answers, and nobody can dial a station.
#[test]
#[should_panic(expected = "the station stays out")]
fn known_issue_a_station_that_was_off_while_every_witness_was_replaced_needs_no_relay() {
    let mut world = World::signing(Plan::of(5, 4));
    world.crash(0);
    replace_every_honest_witness(&mut world);
    world.start(0);
    world.run_for_ms(2 * world.plan.period_ms);
    assert_signs_with_station_0(&world);
}

fn assert_signs_with_station_0(world: &World) {
    assert!(world.level_mm(world.epoch() - 1).is_some());
    assert!(world.node(0).takes_part(), "the station stays out");
}

/// Of the witnesses that station 0 knows, only one is left, and that one withholds the rosters.
fn with_a_station_that_knows_only_a_liar() -> World {
    let mut world = World::signing(Plan::of(5, 4));
    world.form_gang(&[5], Strategy::FalseHistory);
    world.crash(0);
    replace_every_honest_witness(&mut world);
    world.start(0);
    world.run_for_ms(2 * world.plan.period_ms);
    world
}

/// Without a relay, only the liar could tell it where the others are.
#[test]
#[should_panic(expected = "the station stays out")]
fn known_issue_a_station_that_was_off_while_every_honest_witness_was_replaced_needs_no_relay() {
    assert_signs_with_station_0(&with_a_station_that_knows_only_a_liar());
}

/// The daemon hands in what a relay shows it in this way.
#[test]
fn b1_a_station_that_knows_only_a_liar_needs_nothing_but_the_rosters() {
    let mut world = with_a_station_that_knows_only_a_liar();
    let later = world.rosters.since(1).iter().filter_map(|it| it.amendment.clone());
    for amendment in Vec::from_iter(later) {
        assert_eq!(world.order(0, encode(&Order::Amend(amendment))), Some(Ok(())));
    }
    world.run_for_ms(2 * world.plan.period_ms);
    assert!(world.node(0).takes_part(), "two epochs after it is given the rosters");
    world.assert_promises_kept();
}
