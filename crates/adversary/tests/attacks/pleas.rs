//! Liars who ask for new shares that they do not need, to lose the key or to keep old shares alive
//! (K2, K6).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::log::{self, Confirmation, Erasure, Place};
use basin_protocol::orders::Order;
use basin_protocol::roster::Keep;
use basin_protocol::wire::Message;

use crate::script::*;

fn sharings_made(world: &World) -> usize {
    let records = world.history.records.values();
    records.filter(|it| matches!(it.entry.deed, log::Deed::Result(_))).count()
}

#[test]
fn k2_pleaders_force_sharing_after_sharing_and_keep_no_station_from_its_share() {
    for link in [Link::LOCAL, Link::CELLULAR] {
        let plan = Plan::of(SMALL, 4).link(link);
        let (mut world, liars) = infested(plan, Strategy::Plead, 1);
        let (first, honest) = (world.epoch(), world.honest(Role::Station));
        for _ in 0..40 {
            let newest = world.sharings().last().expect("there is a key").id.slot;
            world.run_for_ms(world.plan.period_ms);
            let has_moved_on =
                |id: NodeId| world.node(id).disk.has_share(newest) || world.holds_share(id);
            assert!(honest.iter().copied().all(has_moved_on));
        }
        assert!(sharings_made(&world) > 8, "{} sharings", sharings_made(&world));
        for attack in
            ["false_pleas", "false_confirmations", "confirmations_withheld", "false_erasures"]
        {
            assert!(world.attacks(attack) >= 4, "{attack}");
        }
        liars.iter().for_each(|&id| world.crash(id));
        let epochs = first..world.run_epochs(3).end;
        assert_all_signed(&mut world, epochs);
    }
}

#[test]
fn k2_fourteen_pleaders_strip_nobody() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Plead, 1);
    let epochs = world.epoch()..world.run_epochs(8).end;
    assert!(sharings_made(&world) >= 4 && world.attacks("bad_pieces") >= 2);
    assert_on_time(&mut world, epochs);
    assert_eq!(world.end_without_liars(), []);
}

/// A fault of the liar, and not of the product: its next pleader has been convicted as a dealer, and pleads in
/// vain while the others wait for it. So tests among such liars can meet a weaker gang than they name.
#[test]
#[should_panic(expected = "the gang has stalled")]
fn known_issue_pleaders_go_on_forcing_sharings_after_one_is_convicted() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Plead, 0);
    let epochs = world.epoch()..world.run_epochs(16).end;
    assert_on_time(&mut world, epochs);
    let forced = sharings_made(&world) - 1;
    assert!(forced >= 1 && world.attacks("bad_pieces") >= 1, "the gang has not begun");
    assert!(forced >= 3, "the gang has stalled: {forced} forced");
}

#[test]
fn k2_k3_pleaders_who_cheat_in_every_plan_strip_nobody_and_hold_up_no_swap() {
    let mut world = World::new(Plan::of(15, 4).link(Link::CELLULAR));
    world.form_gang_of_rash_pleaders(&front(&world, 1));
    assert!(world.run_until_signing());
    let first = world.run_epochs(24).start;
    swap(&mut world, 14, MINUTE_MS);
    let barred = world.log().expect("it has a log").barred.len();
    assert!(barred >= 3, "only {barred} have cheated");
    let epochs = first..world.run_epochs(2).end;
    assert_on_time(&mut world, epochs);
    assert_eq!(world.end_without_liars(), []);
}

/// One honest station is given no dealing while sharing follows sharing. The liars confirm them
/// all, and a lying witness shows round the confirmations of everybody else.
#[test]
fn k6_the_last_sharing_that_the_honest_hold_outlasts_any_number_that_they_do_not() {
    let mut world = signing(Plan::of(SMALL, 4));
    let (liars, victim) = (front(&world, 1), SMALL - 1);
    let (founding, carrier) = (world.sharings()[0].id.slot, world.founding_witnesses()[0]);
    drop_where(&mut world, move |_, to, message| match message {
        Message::Log(log::Message::Post(post)) if to == victim => {
            matches!(post.place(), Place::Dealing { .. })
        }
        Message::Excerpts(_) => to == victim,
        _ => false,
    });
    world.form_gang(&liars, Strategy::Plead);
    assert!(world.run_until(5 * MINUTE_MS, |world| world.sharings().len() > 6));

    let keep = Keep { generation: 0, sharing: world.sharings()[5].id };
    let (stations, others) = ((world.roster(), Role::Station), Vec::from_iter(0..victim));
    let all_but_one = signatures(&world, stations, &others, &Confirmation(keep));
    let (honest, erasure) = (everybody_honest(&world), Erasure::Confirmed(keep, all_but_one));
    show(&mut world, carrier, &honest, &Message::Erasure(erasure));
    liars.iter().for_each(|&id| world.crash(id));
    let epochs = world.run_epochs(4);
    assert!(!world.holds_share(victim));
    assert!((3..SMALL).all(|id| world.node(id).disk.has_share(founding)));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn k2_liars_who_take_turns_to_plead_get_a_sharing_ever_more_seldom() {
    let (mut world, _) = infested(Plan::of(4, 4), Strategy::Plead, 0);
    let mut made_in = |minutes: u64| {
        let before = sharings_made(&world);
        world.run_for_ms(minutes * MINUTE_MS);
        sharings_made(&world) - before
    };
    let made = [made_in(6), made_in(6), made_in(6)];
    assert!(made[0] >= 5 && made[1] <= 2 && made[2] <= 1, "{made:?}");
    swap(&mut world, 3, 30_000);
    world.assert_promises_kept();
}

/// Of so many lying stations the first confirms nothing, and the others plead.
fn piling_up(plan: Plan, liars: usize) -> World {
    let mut world = World::new(plan);
    world.form_gang(&[0], Strategy::Silent);
    world.form_gang(&Vec::from_iter(1..liars), Strategy::Plead);
    assert!(world.run_until_signing());
    world
}

/// More sharings are made while the order travels.
#[test]
fn k6_an_order_to_retire_outlives_the_sharings_that_come_after_it() {
    let mut world = piling_up(Plan::of(SMALL, 4), 3);
    let first = world.epoch();
    assert!(world.run_until(5 * MINUTE_MS, |world| world.sharings().len() >= 3));
    world.run_epochs(1);
    let (old, liars) =
        (world.sharings()[0].id, (0..3).map(|id| world.node(id).member.key).collect());
    let order = Order::List(world.sign_list(Vec::new(), liars, 10 * MINUTE_MS));
    let made = sharings_made(&world);
    assert!(world.run_until(5 * MINUTE_MS, |world| sharings_made(world) > made));
    world.hand_in(&order);
    world.run_epochs(3);
    assert!((3..SMALL).all(|id| !world.node(id).disk.has_share(old.slot)));
    let epochs = first..world.epoch();
    assert_all_signed(&mut world, epochs);
}

/// Two stations lie throughout. Each station that is robbed is swapped out before
/// the next is. Without the retirements, the same thief gets the key.
#[test]
fn k6_a_thief_who_takes_one_station_at_a_time_gets_no_key_if_each_swap_is_followed_by_a_retirement()
{
    let gets_the_key = |retires: bool| {
        let mut world = piling_up(Plan::of(SMALL, 4), 2);
        for robbed in 3..SMALL {
            world.seize_disk(robbed);
            swap(&mut world, robbed, MINUTE_MS);
            assert!(!retires || world.retire_without(&[0, 1], 3 * MINUTE_MS));
        }
        assert!(world.history.loot.shares() > SMALL);
        world.history.loot.key().is_some()
    };
    assert_eq!([true, false].map(gets_the_key), [false, true]);
}
