//! Rival, replayed, expired and cancelled lists (O2, O3), and what a replaced key can offer (O10).

use basin_adversary::sim::Plan;
use basin_protocol::Identity;
use basin_protocol::orders::rehearsal::{enact, sign_old_format};
use basin_protocol::statement::encode;

use super::*;

fn tolerances(world: &World) -> Vec<u32> {
    world.rosters.since(1).iter().filter_map(|it| it.settings.tolerance_mm).collect()
}

/// Two lists have one number, as from a signer that was restored from its backup. Each list goes
/// to another witness, and then all come again.
#[test]
fn o2_lists_in_every_order_enact_one_rival_at_most_and_nothing_after_a_higher_list() {
    let orders = (0..256).map(|it| [0, 2, 4, 6].map(|shift| it >> shift & 3));
    let orders = orders.filter(|it: &[usize; 4]| BTreeSet::from(*it).len() == 4);
    for (order, apart_ms) in orders.flat_map(|it| [(it, 0), (it, 4000)]) {
        let mut world = World::signing(Plan::of(4, 4));
        let lists =
            [(1, u64::MAX, 11), (1, u64::MAX, 12), (2, u64::MAX, 20), (3, world.now_ms(), 30)];
        let lists = lists.map(|(number, expires_ms, mm)| {
            let steps = vec![Change::ToleranceMm(Some(1000 + mm)).into()];
            let list = List { number, expires_ms, steps, without: BTreeSet::new() };
            encode(&Order::List(list.signed(&world.rosters, &world.authority).unwrap()))
        });
        for _ in 0..2 {
            for (witness, list) in (4..).zip(order) {
                world.order(witness, lists[list].clone());
                world.run_for_ms(apart_ms);
            }
            world.run_epochs(4);
        }
        let made = tolerances(&world);
        assert!(matches!(made[..], [1020] | [1011 | 1012, 1020]), "{order:?}: {made:?}");
        assert_eq!((world.breaches(), world.history.fork), (vec![], None));
    }
}

#[test]
fn o3_a_cancellation_loses_to_one_locked_step_at_most() {
    let mut world = World::signing(Plan::of(4, 4));
    let steps = Step::sequence(world.roster(), [601, 602].map(|mm| Change::ToleranceMm(Some(mm))));
    lose_the_precommits_of_enactments(&mut world);
    send(&mut world, steps);
    world.run_epochs(1);
    let cancellation = world.sign_list(Vec::new(), BTreeSet::new(), 10 * MINUTE_MS);
    world.hand_in(&Order::List(cancellation));
    world.run_epochs(3);
    world.heal_network();
    world.run_epochs(8);
    assert_eq!((tolerances(&world), world.log().unwrap().orders.number), (vec![601], 2));
}

/// The thief also has the identity of one witness, and of three stations.
#[test]
fn o10_a_replaced_key_leads_no_sleeper_away_with_a_roster_of_either_format() {
    for sleeper in [6, 10] {
        let (liar, mut world) = (7, World::signing(Plan::of(7, 4)));
        world.crash(sleeper);
        let heir = Identity::from_seed(&[99; 32].into());
        send(&mut world, vec![Change::Authority(heir.key()).into()]);
        see_through(&mut world, MINUTE_MS);
        let stolen = std::mem::replace(&mut world.authority, heir);
        let (charter, date, change) = (world.rosters.charter(), world.epoch(), Change::DeltaMs(1));
        let rivals = [
            sign_old_format(charter, date, change.clone(), &stolen),
            enact(charter, date, change, &stolen, [&*world.node(liar).identity]),
        ];
        world.isolate(&[sleeper]);
        world.start(sleeper);
        for rival in rivals.map(Result::unwrap) {
            let shown = Message::Rosters(vec![rival.clone()]).encode();
            [0, 1, 2, liar].into_iter().for_each(|it| world.inject(it, sleeper, shown.clone()));
            assert!(world.order(sleeper, encode(&Order::Amend(rival))).unwrap().is_err());
        }
        assert_eq!(world.node(sleeper).key_report().unwrap().generation, 0);
        world.heal_network();
        let last = world.run_epochs(4).end - 1;
        assert!(world.node(sleeper).outcome(last).is_some());
        assert_eq!(world.node(sleeper).key_report().unwrap().generation, 1);
    }
}

/// The reach was upgraded after the authority had signed two rosters, which this station missed.
#[test]
fn o10_a_sleeper_crosses_the_bridge_on_the_witnesses_word() {
    let (sleeper, mut world) = (6, World::signing(Plan::of(7, 4)));
    world.crash(sleeper);
    for date in [world.epoch() + 2, world.epoch() + 3] {
        let change = Change::Settings(world.roster().settings);
        let old = sign_old_format(world.roster(), date, change, &world.authority).unwrap();
        world.rosters.restore(&old, 0).unwrap();
        for id in (0..11).filter(|it| *it != sleeper) {
            world.node_mut(id).amendments.push(encode(&old).into());
            world.restart(id);
        }
    }
    world.run_epochs(6);
    let steps = vec![swap(&mut world, 0).into()];
    send(&mut world, steps);
    see_through(&mut world, MINUTE_MS);
    world.start(sleeper);
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
    assert_eq!(world.node(sleeper).key_report().unwrap().generation, 3);
}

/// Its witnesses change the format of none of their other reaches before this one has the order.
#[test]
fn o11_a_dark_reach_takes_a_version_without_the_stations_that_are_excused() {
    let mut world = World::signing(Plan::of(6, 5));
    (0..4).for_each(|id| world.crash(id));
    let mut step = Step::from(Change::WireVersion(basin_protocol::wire::VERSIONS.1.into()));
    step.conditions.excused = (0..4).map(|id| world.node(id).member.key).collect();
    send(&mut world, vec![step]);
    world.run_epochs(6);
    assert!(matches!(world.steps()[..], [StepState::Waiting(_)]), "a short outage is no excuse");
    see_through(&mut world, 2 * MINUTE_MS);
}
