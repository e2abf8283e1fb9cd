//! Witnesses are lost in the middle of a list, or crash as the recovery takes hold (O14).

use basin_adversary::sim::{Link, Loss, SignedRecovery};
use basin_protocol::orders::{Order, Step};
use basin_protocol::roster::Change;
use basin_protocol::statement::encode;

use super::*;

/// One seat stays empty, so every epoch needs the witness that was reinstalled. That may have saved the
/// roster and not its mark.
#[test]
fn o14_a_reinstalled_witness_that_crashes_as_the_recovery_takes_hold_needs_no_second_one() {
    for (actions, seed) in (0..10).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let [lost, reinstalled, other, _] = WITNESSES;
        let mut world = World::signing(Plan::of(STATIONS, 4).seed(seed));
        world.switch_off(lost);
        world.restart_after(reinstalled, Loss::Reinstalled, Default::default());
        world.run_epochs(4);
        let evidence = world.collect_evidence();
        let mut recovery = world.sign_recovery(&evidence, &[(lost, None)]).unwrap();
        WITNESSES[1..].iter().for_each(|&id| world.countersign(id, &mut recovery).unwrap());
        let order = encode(&Order::Amend(recovery.amendment));
        world.crash_after_actions(reinstalled, actions);
        [reinstalled, other].into_iter().for_each(|id| _ = world.order(id, order.clone()));
        assert!(world.run_until(1000, |it| !it.node(reinstalled).is_up()));
        world.start(reinstalled);
        let signs = world.run_until(MINUTE_MS, |it| it.level_mm(it.epoch()).is_some());
        assert!(signs, "after {actions} actions, with seed {seed}");
        assert_signs(&mut world);
    }
}

/// Two witnesses are lost, and a recovery that seats two new ones is signed. Returns those four.
fn recovery_with_newcomers(world: &mut World) -> (SignedRecovery, [NodeId; 4]) {
    let [a, b, c, d] = WITNESSES;
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    let [x, y] = [(); 2].map(|()| world.add_node(Role::Witness));
    let evidence = world.collect_evidence();
    (world.sign_recovery(&evidence, &[(a, Some(x)), (b, Some(y))]).unwrap(), [x, y, c, d])
}

/// Returns the new witnesses, which are down, and have the recovery in their files of rosters.
fn newcomers_miss_the_order(world: &mut World) -> [NodeId; 2] {
    let (mut recovery, listed @ [x, y, c, d]) = recovery_with_newcomers(world);
    listed.into_iter().for_each(|id| world.countersign(id, &mut recovery).unwrap());
    world.run_epochs(1);
    for id in [x, y] {
        world.crash(id);
        world.node_mut(id).amendments.push(encode(&recovery.amendment).into());
    }
    let order = encode(&Order::Amend(recovery.amendment));
    [c, d].into_iter().for_each(|id| _ = world.order(id, order.clone()));
    [x, y]
}

#[test]
fn o14_new_witnesses_that_find_the_recovery_at_a_restart_vote() {
    let mut world = signing();
    newcomers_miss_the_order(&mut world).into_iter().for_each(|id| world.start(id));
    world.run_for_ms(MINUTE_MS);
    assert_signs(&mut world);
}

#[test]
fn o14_no_restart_makes_a_witness_whole_that_has_lost_its_mark_since_the_recovery() {
    let mut world = signing();
    let [id, _] = newcomers_miss_the_order(&mut world);
    world.node_mut(id).pinned_mark = None;
    for _start in 0..2 {
        world.restart(id);
        world.run_epochs(5);
        assert!(world.warns(id, "has no mark"));
    }
}

#[test]
fn o14_new_witnesses_that_start_late_and_without_the_pinned_key_vote() {
    let mut world = signing();
    let (mut recovery, [x, y, ..]) = recovery_with_newcomers(&mut world);
    world.run_epochs(6);
    for id in [x, y] {
        world.node_mut(id).pinned_key = None;
        world.restart_after(id, Loss::Reinstalled, Default::default());
    }
    world.run_epochs(1);
    world.carry_out(&mut recovery).unwrap();
}

/// Nobody can tell its silence from an honest refusal of stale evidence.
#[test]
#[should_panic(expected = "the reach signs no more")]
fn known_issue_a_survivor_that_withholds_its_countersignature_costs_no_second_recovery() {
    let mut world = signing();
    let (mut recovery, [willing @ .., _]) = recovery_with_newcomers(&mut world);
    willing.into_iter().for_each(|id| world.countersign(id, &mut recovery).unwrap());
    let order = encode(&Order::Amend(recovery.amendment));
    willing.into_iter().for_each(|id| _ = world.order(id, order.clone()));
    world.run_for_ms(MINUTE_MS);
    assert_signs(&mut world);
}

/// Its countersignature lay on that disk. It has heard every witness that can have voted since.
#[test]
fn o14_a_reinstalled_witness_that_is_emptied_after_it_countersigns_needs_no_second_recovery() {
    let ([lost, emptied, ..], mut world) = (WITNESSES, signing());
    world.switch_off(lost);
    world.restart_after(emptied, Loss::Reinstalled, Default::default());
    world.run_epochs(4);
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &[(lost, None)]).unwrap();
    WITNESSES[1..].iter().for_each(|&id| world.countersign(id, &mut recovery).unwrap());
    world.restart_on(emptied, Default::default());
    let order = encode(&Order::Amend(recovery.amendment));
    WITNESSES[1..].iter().for_each(|&id| _ = world.order(id, order.clone()));
    world.run_for_ms(MINUTE_MS);
    assert_signs(&mut world);
}

/// Two witnesses are destroyed so long into a list that swaps two stations and a third witness.
fn recover_in_a_days_orders(after_ms: u64) {
    let [leaver, a, b, _] = WITNESSES;
    let mut world = World::signing(Plan::of(STATIONS, 4).link(Link::CELLULAR).seed(after_ms));
    let [first, second, witness] = [Role::Station, Role::Station, Role::Witness].map(|role| {
        let id = world.add_node(role);
        world.node(id).member.clone()
    });
    let key = |id| world.node(id).member.key;
    let changes = [
        Change::SwapStation { outgoing: key(0), incoming: first },
        Change::AddWitness(witness),
        Change::RemoveWitness(key(leaver)),
        Change::SwapStation { outgoing: key(1), incoming: second },
    ];
    let steps = Step::sequence(world.roster(), changes);
    let list = world.sign_list(steps, Default::default(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list));
    world.run_for_ms(after_ms);
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    world.run_epochs(2);
    println!("two witnesses are lost after {after_ms} ms, at roster {}", world.generation());
    world.run_recovery(&[a, b]);
    assert_history_is_whole(&mut world);
    assert_one_sharing(&world);
    assert_eq!(world.history.breaches, []);
}

#[test]
fn o14_a_reach_is_recovered_in_the_middle_of_a_list() {
    (2000..40_000).step_by(8700).for_each(recover_in_a_days_orders);
}

#[test]
#[ignore = "slow: a hundred recoveries"]
fn o14_a_reach_is_recovered_at_any_moment_of_a_list() {
    std::thread::scope(|scope| {
        for first_ms in (0..4000).step_by(400) {
            scope
                .spawn(move || (first_ms..40_000).step_by(4000).for_each(recover_in_a_days_orders));
        }
    });
}
