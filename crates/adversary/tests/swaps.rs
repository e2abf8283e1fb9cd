//! Rosters and shares that change under one key.
#![cfg(test)]

use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::ceremony::{Phase, Speech};
use basin_protocol::keeper::{self, Change, Charge, Order, REFRESH_MS, Refusal, SignedOrder};
use basin_protocol::motion::Topic;
use basin_protocol::wire::Message;
use basin_protocol::{Action, Event, Ledger, Machine, Station, Status};
use basin_reading::{Quorum, ReachId};

/// The limits on a swap, when all help and when liars obstruct it.
const WILLING_MS: u64 = 10_000;
const OBSTRUCTED_MS: u64 = 60_000;

fn signing(plan: Plan, liars: &[NodeId], strategy: Strategy) -> World {
    let mut world = World::new(plan);
    world.form_gang(liars, strategy);
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world
}

fn honest(plan: Plan) -> World {
    signing(plan, &[], Strategy::Silent)
}

/// Swaps in a new node, and sees that no epoch is missed meanwhile.
#[track_caller]
fn swap(world: &mut World, outgoing: NodeId, limit_ms: u64) -> NodeId {
    let (incoming, first) = (world.add_node(world.node(outgoing).role), world.epoch());
    assert!(world.swap(outgoing, incoming, limit_ms).is_some(), "seed {}", world.plan.seed);
    let last = world.run_epochs(1).end;
    assert_eq!(world.latencies(first..last).missed, 0, "seed {}", world.plan.seed);
    incoming
}

fn old_shares(world: &World) -> usize {
    let stations = world.honest(Role::Station).into_iter();
    stations.filter_map(|id| world.key_report(id)).map(|report| report.old_shares).sum()
}

fn holds_share(world: &World, id: NodeId) -> bool {
    world.key_report(id).is_some_and(|it| it.holds_share && it.generation == world.generation())
}

#[test]
fn a_swap_takes_under_ten_seconds_whenever_it_is_ordered() {
    let mut world = honest(Plan::of(7, 4));
    for (seat, offset_ms) in (0..7).cycle().zip((0..5000).step_by(250)) {
        world.run_for_ms(offset_ms);
        let outgoing = world.seated()[seat];
        let incoming = swap(&mut world, outgoing, WILLING_MS - 1);
        assert!(holds_share(&world, incoming));
        assert_eq!(old_shares(&world), 0, "all confirmed, so all erase, the outgoing station too");
        world.crash(outgoing);
    }
    assert_eq!(world.generation(), 21, "and nothing needed a repair");
    world.assert_promises_kept();
}

/// As on slow links, where a successor is seldom signed before its first tick.
#[test]
fn the_outgoing_station_erases_its_share_though_the_successor_is_signed_late() {
    for link in [Link::LOCAL, Link::CELLULAR] {
        let mut world = honest(Plan::of(7, 4).link(link));
        let (outgoing, schedule) = (world.leaders(0)[6], world.charter.schedule);
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Signing(hearing, _))
                if matches!(hearing.slot.topic, Topic::Succession(_))
                    && schedule.epoch_at(letter.sent_ms) == hearing.slot.epoch =>
            {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
        swap(&mut world, outgoing, OBSTRUCTED_MS);
        world.run_epochs(1);
        let report = world.key_report(outgoing).unwrap();
        assert_eq!((report.generation, report.old_shares), (2, 0));

        world.run_epochs(2);
        world.intercept(move |letter| {
            assert_ne!(letter.to, outgoing, "its peers must have hung up by now");
            Fate::Pass
        });
        world.restart(outgoing);
        world.run_epochs(1);
    }
}

#[test]
fn thirty_stations_swap_on_cellular_links() {
    let mut world = honest(Plan::of(30, 4).link(Link::CELLULAR));
    swap(&mut world, 3, OBSTRUCTED_MS);
    world.assert_promises_kept();
}

#[test]
fn liars_of_every_strategy_cannot_hold_a_swap_up() {
    for strategy in Strategy::ALL {
        let mut world = signing(Plan::of(8, 4), &[1, 4, 6], strategy);
        let incoming = swap(&mut world, 0, OBSTRUCTED_MS);
        assert!(holds_share(&world, incoming), "{strategy}");
        swap(&mut world, 4, OBSTRUCTED_MS);
        world.assert_promises_kept();
    }
}

#[test]
fn fourteen_bad_dealers_stop_neither_the_key_nor_a_swap() {
    let liars: Vec<_> = (0..Quorum::of(30).max_faulty()).map(|rank| 2 * rank).collect();
    let mut world = signing(Plan::of(30, 4).link(Link::CELLULAR), &liars, Strategy::BadDealer);
    let incoming = swap(&mut world, 1, OBSTRUCTED_MS);
    for attack in [
        "quick_attempts_spoiled",
        "second_dealings",
        "bad_pieces",
        "short_polynomials",
        "false_complaints",
        "false_confirmations",
        "confirmations_withheld",
    ] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    let report = world.key_report(3).unwrap();
    assert_eq!(report.barred, ["r01-s03", "r01-s11", "r01-s19", "r01-s27"], "those of bad pieces");
    assert!(holds_share(&world, incoming) && report.old_shares == 1);
    world.retire();
    assert_eq!(old_shares(&world), 0);
    world.assert_promises_kept();
}

#[test]
fn the_outgoing_or_the_incoming_station_may_be_dead_or_hostile() {
    let mut world = honest(Plan::of(7, 4));
    world.crash(2);
    swap(&mut world, 2, WILLING_MS);
    assert_eq!(old_shares(&world), 0, "the outgoing station need not confirm");

    let dead = world.add_node(Role::Station);
    world.crash(dead);
    assert!(world.swap(3, dead, OBSTRUCTED_MS).is_some());
    world.run_epochs(1);
    assert_eq!(world.key_report(0).unwrap().unconfirmed, [world.node(dead).member.name.clone()]);
    world.start(dead);
    world.run_epochs(3);
    assert!(holds_share(&world, dead) && world.key_report(0).unwrap().old_shares == 0);

    let hostile = world.add_node(Role::Station);
    world.form_gang(&[0, 1, hostile], Strategy::BadDealer);
    assert!(world.swap(4, hostile, OBSTRUCTED_MS).is_some());
    swap(&mut world, hostile, OBSTRUCTED_MS);
    world.assert_promises_kept();
}

#[test]
fn every_witness_can_be_replaced() {
    let mut world = honest(Plan::of(5, 4));
    for witness in world.ids(Role::Witness) {
        swap(&mut world, witness, WILLING_MS);
        world.crash(witness);
    }
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn bad_orders_are_refused_with_the_reason() {
    let mut world = honest(Plan::of(5, 1));
    let [first, second] = [(); 2].map(|()| world.add_node(Role::Station));
    let (good, rival) = (world.swap_order(0, first), world.swap_order(1, second));
    let refuses = |world: &mut World, order: &SignedOrder, why: Refusal| {
        assert_eq!(world.order(2, order.to_bytes()), Some(Err(why.to_string())));
    };
    let Order { issued_ms, .. } = good.order;
    let swap_of = |outgoing: &str, incoming: NodeId| Change::Swap {
        outgoing: outgoing.into(),
        incoming: world.node(incoming).member.clone(),
    };
    let base = || good.order.clone();
    let cases = [
        (Order { reach: ReachId(2), ..base() }, Refusal::OtherReach(ReachId(2))),
        (Order { generation: 2, ..base() }, Refusal::Early { named: 2, known: 1 }),
        (Order { expires_ms: issued_ms - 1, ..base() }, Refusal::Expired),
        (Order { change: swap_of("x", first), ..base() }, Refusal::NoSuchMember("x".into())),
        (
            Order { change: swap_of("r01-s01", 1), ..base() },
            Refusal::AlreadySeated("r01-s02".into()),
        ),
    ];
    for (order, why) in cases {
        let signed = order.sign(&world.authority);
        refuses(&mut world, &signed, why);
    }
    let forged = good.order.clone().sign(&world.node(0).identity);
    refuses(&mut world, &forged, Refusal::Forged);
    assert_eq!(world.order(2, &b"swap"[..]), Some(Err(Refusal::Malformed.to_string())));
    world.run_epochs(3);
    assert_eq!(world.generation(), 1);

    assert_eq!(world.order(4, good.to_bytes()), Some(Ok(())), "one station is enough");
    world.run_for_ms(100);
    let rival = Order { issued_ms: issued_ms + 1, ..rival.order }.sign(&world.authority);
    refuses(&mut world, &rival, Refusal::Conflict("swap r01-s01 for r01-s06".into()));
    assert!(world.run_until(WILLING_MS, |world| world.is_in_force(first)));
    refuses(&mut world, &good, Refusal::Stale { named: 1, since: 2 });
    refuses(&mut world, &rival, Refusal::Stale { named: 1, since: 2 });
}

#[test]
fn a_station_that_has_left_is_no_longer_heard() {
    let mut world = honest(Plan::of(4, 1));
    let before = world.node(0).disk.clone();
    swap(&mut world, 0, WILLING_MS);
    world.restart_on(0, before);
    let epoch = world.run_epochs(3).start;
    assert!(world.level_mm(epoch).is_some() && world.node(0).outcome(epoch).is_none());
}

#[test]
fn shares_are_refreshed_every_day() {
    let period_ms = REFRESH_MS / 24;
    let mut world = World::new(Plan { period_ms, ..Plan::of(4, 1) });
    assert!(world.run_until(4 * period_ms, |world| world.generation() == 1));
    let epochs = world.run_epochs(3 * 24 + 6);
    assert_eq!((world.generation(), old_shares(&world)), (4, 0));
    assert_eq!(world.latencies(epochs).missed, 0);
}

#[test]
fn fourteen_emptied_disks_get_new_shares_within_two_epochs() {
    let mut world = honest(Plan::of(30, 4));
    world.run_for_ms(2300);
    (0..14).for_each(|id| world.restart_on(id, Disk::default()));
    world.run_for_ms(2 * world.plan.period_ms);
    (16..30).for_each(|id| world.crash(id));
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn a_station_that_slept_through_generations_is_repaired_though_liars_obstruct() {
    let mut world = signing(Plan::of(8, 4), &[6, 7], Strategy::BadDealer);
    world.crash(0);
    (1..4).for_each(|outgoing| _ = swap(&mut world, outgoing, OBSTRUCTED_MS));
    world.retire();
    world.start(0);
    assert!(world.run_until(OBSTRUCTED_MS, |world| holds_share(world, 0)));
    world.run_epochs(2);
    assert_eq!(world.key_report(0).unwrap().old_shares, 0, "it obeyed the order that it missed");
    world.assert_promises_kept();
}

#[test]
fn stations_that_keep_asking_for_shares_cannot_keep_the_reach_busy() {
    let mut world = honest(Plan::of(4, 1));
    for repairs in 0..6 * Charge::FREE_REPAIRS {
        let asked_ms = world.now_ms();
        world.restart_on(0, Disk::default());
        world.run_epochs(1);
        while !holds_share(&world, 0) {
            assert!(world.now_ms() < asked_ms + OBSTRUCTED_MS);
            world.run_epochs(1);
        }
        let pause_ms = if repairs < Charge::FREE_REPAIRS { 0 } else { Charge::REPAIR_PAUSE_MS };
        let took_ms = world.now_ms() - asked_ms;
        assert!((pause_ms..=pause_ms + WILLING_MS).contains(&took_ms), "{repairs}: {took_ms} ms");
    }
    assert_eq!(world.key_report(1).unwrap().debtors, ["r01-s01"]);

    world.restart_on(1, Disk::default());
    world.run_for_ms(WILLING_MS);
    assert!(holds_share(&world, 1), "another station's plea does not wait");
}

#[test]
fn a_generation_held_hostage_is_rescued_from_the_old_shares() {
    let (liars, cut_off) = ([0, 1, 2], [6, 7]);
    let mut world = honest(Plan::of(8, 4));
    // With two honest stations away, the liars help to make a generation...
    world.isolate(&cut_off);
    world.restart_on(0, Disk::default());
    assert!(world.run_until(OBSTRUCTED_MS, |world| world.generation() == 2));
    world.run_epochs(1);
    // ...and then will neither sign nor deal.
    world.form_gang(&liars, Strategy::Silent);
    world.heal_network();
    let held = world.run_epochs(2).start;
    assert_eq!(world.level_mm(held), None);
    assert!(world.run_until_signing());
    assert!(cut_off.iter().all(|id| holds_share(&world, *id)));
}

#[test]
fn a_rescue_recalls_the_outgoing_station_if_its_old_share_is_needed() {
    let mut world = honest(Plan::of(6, 4));
    let incoming = world.add_node(Role::Station);
    world.crash(1);
    assert!(world.swap(0, incoming, OBSTRUCTED_MS).is_some());
    world.form_gang(&[4, 5], Strategy::Silent);
    world.crash(0);
    world.start(1);
    assert!(!world.run_until(2 * OBSTRUCTED_MS, |world| holds_share(world, 1)));
    world.start(0);
    assert!(world.run_until(2 * OBSTRUCTED_MS, |world| holds_share(world, 1)));
    assert!(world.run_until_signing() && !holds_share(&world, 0));
}

/// A station that tells the driver to erase no secret.
struct Hoarder(Station);

impl Machine for Hoarder {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let mut actions = self.0.handle(now_ms, event, ledger);
        actions.retain(|action| !matches!(action, Action::Erase(label) if label.is_secret()));
        actions
    }

    fn wake_at_ms(&self) -> u64 {
        self.0.wake_at_ms()
    }

    fn status(&self) -> Status {
        self.0.status()
    }
}

#[test]
fn the_pooled_shares_show_a_ceremony_that_skips_the_erasure() {
    let replace_all = |mut world: World| {
        assert!(world.run_until_signing());
        for outgoing in 0..5 {
            swap(&mut world, outgoing, WILLING_MS);
            world.seize_disk(outgoing);
        }
        world.history.loot.breach()
    };
    assert_eq!(replace_all(World::new(Plan::of(5, 0))), None);
    let hoarder = Rc::new(|setup| Box::new(Hoarder(Station::new(setup))) as Box<dyn Machine>);
    let breach = replace_all(World::running(Plan::of(5, 0), hoarder.clone(), hoarder));
    assert_eq!(breach.unwrap(), "5 shares of one generation give the key");
}

/// False confirmations let a generation be signed before the slowest honest station has its share.
#[test]
fn a_station_that_falls_behind_in_the_last_phase_still_gets_its_share() {
    let mut overtaken = 0;
    for behind_ms in [400, 3000, 3300, 3600, 3900, 4200] {
        let mut world = signing(Plan::of(9, 4), &[0, 1, 2, 3], Strategy::BadDealer);
        let incoming = world.add_node(Role::Station);
        world.hand_in(&world.swap_order(4, incoming));
        let is_last_phase = |world: &World| {
            let step = world.key_report(8).unwrap().ceremony.unwrap_or_default();
            step.starts_with("choosing the dealings")
        };
        assert!(world.run_until(OBSTRUCTED_MS, is_last_phase));
        world.set_clock(8, -behind_ms);
        let has_heard = |world: &World| world.node(8).metric("basin_generation") == 2;
        assert!(world.run_until(OBSTRUCTED_MS, has_heard));
        overtaken += usize::from(!holds_share(&world, 8));
        world.run_for_ms(behind_ms.unsigned_abs() + 100);
        assert!(holds_share(&world, 8), "{behind_ms} ms behind");
    }
    assert!(overtaken > 0, "it must hear of the generation before its attempt is over");
}

/// Prints how long each of ten swaps takes, ordered at every half second of an epoch.
fn time_swaps_on_cellular_links(liars: &[NodeId]) {
    let mut world = signing(Plan::of(30, 4).link(Link::CELLULAR), liars, Strategy::BadDealer);
    let time = |outgoing: NodeId| {
        world.run_for_ms(outgoing as u64 * 500);
        let incoming = world.add_node(Role::Station);
        world.forget_traffic();
        let took_ms = world.swap(outgoing, incoming, OBSTRUCTED_MS).unwrap();
        let bytes = world.node(15).traffic().bytes;
        world.run_epochs(1);
        world.retire();
        (took_ms, bytes / 1000)
    };
    let times: Vec<_> = (0..10).map(time).collect();
    println!("{} liars; ms, and KB from one station: {times:?}", liars.len());
    world.assert_promises_kept();
}

#[test]
#[ignore = "takes minutes"]
fn willing_swaps_on_cellular_links() {
    time_swaps_on_cellular_links(&[]);
}

#[test]
#[ignore = "takes minutes"]
fn obstructed_swaps_on_cellular_links() {
    time_swaps_on_cellular_links(&Vec::from_iter(16..30));
}

/// The liars show their values to one honest station only, which must pass them all on.
fn flooded_swap_ms(link: Link) -> u64 {
    let mut world = honest(Plan::of(30, 4).link(link));
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Keeper(said)) if (16..30).contains(&letter.from) => match said {
            keeper::Message::Ceremony(said) if said.phase == Phase::Keys => Fate::Pass,
            keeper::Message::Ceremony(_) if letter.to == 15 => Fate::Pass,
            _ => Fate::Drop,
        },
        _ => Fate::Pass,
    });
    let incoming = world.add_node(Role::Station);
    let took_ms = world.swap(0, incoming, 6 * OBSTRUCTED_MS).unwrap();
    assert!((1..16).chain([incoming]).all(|id| holds_share(&world, id)));
    took_ms
}

#[test]
#[ignore = "takes minutes"]
fn liars_who_flood_one_station_with_dealings_do_not_hold_a_swap_up() {
    assert!(flooded_swap_ms(Link::LOCAL) <= OBSTRUCTED_MS);
    assert!(flooded_swap_ms(Link::CELLULAR) <= OBSTRUCTED_MS);
}

#[test]
fn a_certain_attempt_that_fails_costs_one_epoch() {
    let took_ms = |spoiled: bool| {
        let mut world = signing(Plan::of(16, 4), &[14, 15], Strategy::BadDealer);
        // A steady attempt begins to deal within the same epoch, and would hide the cost.
        let (mut first_ms, mut doomed, period_ms) = (None, BTreeMap::new(), world.plan.period_ms);
        let mut is_doomed = move |tag, now_ms| {
            *doomed.entry(tag).or_insert(now_ms < *first_ms.get_or_insert(now_ms) + period_ms)
        };
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Keeper(keeper::Message::Ceremony(said)))
                if spoiled
                    && said.phase == Phase::Dealings
                    && matches!(said.speech, Speech::Chain(..))
                    && is_doomed(said.tag, letter.sent_ms) =>
            {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
        let incoming = world.add_node(Role::Station);
        world.swap(0, incoming, OBSTRUCTED_MS).unwrap()
    };
    assert_eq!(took_ms(true), took_ms(false) + 5000);
}

#[test]
fn an_expired_order_to_erase_is_not_obeyed_though_a_peer_brings_it() {
    let mut world = honest(Plan::of(5, 1));
    world.crash(4);
    swap(&mut world, 0, WILLING_MS);
    let order = Order { expires_ms: world.now_ms() - 1, ..world.draft_order(Change::Retire) };
    let order = keeper::Message::Order(Box::new(order.sign(&world.authority)));
    // Nor is the word of as many stations as may lie.
    for (liar, said) in [(2, order), (2, keeper::Message::Ended(2)), (3, keeper::Message::Ended(2))]
    {
        world.inject(liar, 1, Message::Keeper(said).encode());
    }
    world.run_epochs(2);
    assert_eq!(world.key_report(1).unwrap().old_shares, 1);
}

#[test]
fn a_station_that_was_cut_off_from_an_order_to_erase_takes_the_word_of_the_others() {
    let mut world = honest(Plan::of(7, 1));
    world.crash(6);
    swap(&mut world, 0, WILLING_MS);
    world.isolate(&[1]);
    let order = world.draft_order(Change::Retire).sign(&world.authority);
    assert_eq!(world.order(2, order.to_bytes()), Some(Ok(())));
    world.run_epochs(4);
    world.heal_network();
    assert_eq!(world.key_report(1).unwrap().old_shares, 1);
    world.run_epochs(13);
    assert_eq!(world.key_report(1).unwrap().old_shares, 0);
}

#[test]
fn quick_results_that_only_some_see_confirmed_do_not_split_the_poll_of_a_certain_one() {
    let mut world = honest(Plan::of(6, 4));
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        _ if ![4, 5].contains(&letter.from) => Fate::Pass,
        Ok(Message::Keeper(keeper::Message::Confirm(_))) if letter.to < 2 => Fate::Drop,
        Ok(Message::Election(_)) => Fate::Drop,
        _ => Fate::Pass,
    });
    swap(&mut world, 3, WILLING_MS);
}
