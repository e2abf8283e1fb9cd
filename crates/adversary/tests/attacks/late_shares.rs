//! A station that has never held a share gets one within a minute, whatever rosters are signed (K2).

use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::roster::{Change, Order};

use crate::ceremony::*;

const VICTIM: NodeId = 6;

/// The victim is down for a new sharing, and will lose the key that opens its pieces.
fn pass_the_victim_over(world: &mut World) {
    let before = newest_sharing(world);
    world.crash(VICTIM);
    plead(world, 0);
    assert!(world.run_until(MINUTE_MS, |world| newest_sharing(world) != before));
    world.run_epochs(2);
}

#[test]
fn k2_a_plea_is_heard_while_a_swap_waits_for_its_date_and_its_newcomer() {
    let mut world = World::signing(Plan::of(7, 4));
    pass_the_victim_over(&mut world);
    let incoming = world.add_node(Role::Station);
    world.crash(incoming);
    let (outgoing, member) = (world.node(5).member.key, world.node(incoming).member.clone());
    let date = world.epoch() + 36;
    let amendment = world.sign_roster(Change::SwapStation { outgoing, incoming: member }, date);
    world.hand_in(&Order::Amend(amendment));
    world.restart_on(VICTIM, Disk::default());
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(VICTIM)), "no share in a minute");

    world.start(incoming);
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(incoming)));
    assert!(world.run_until(5 * MINUTE_MS, |it| it.sharings().len() == 1));
    assert!(world.epoch() >= date);
    world.assert_promises_kept();
}

/// Three liars fall silent, so the newest sharing cannot deal. Each roster waits only for that plan's failure.
#[test]
fn k2_a_run_of_witness_swaps_does_not_keep_the_oldest_sharing_from_dealing() {
    let mut world = World::signing(Plan::of(7, 4));
    pass_the_victim_over(&mut world);
    take_over(&mut world, 0..3);
    world.restart_on(VICTIM, Disk::default());
    world.run_epochs(2);
    for outgoing in world.ids(Role::Witness) {
        let incoming = world.add_node(Role::Witness);
        world.order_swap(outgoing, incoming);
    }
    let began_ms = world.now_ms();
    _ = world.run_until(10 * MINUTE_MS, |it| it.holds_share(VICTIM));
    let took_ms = world.now_ms() - began_ms;
    assert!(took_ms <= 50_000, "its share takes another {took_ms} ms");
}
