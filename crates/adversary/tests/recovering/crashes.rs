//! Witnesses are lost in the middle of a list, or crash as the recovery takes hold (O14).

use basin_adversary::sim::{Link, Loss};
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

/// Its countersignature lies on that disk, and it cannot tell what it has voted on since.
#[test]
#[should_panic(expected = "the reach signs no more")]
fn known_issue_a_reinstalled_witness_that_is_emptied_after_it_countersigns_needs_no_second_recovery()
 {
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
