//! A lying witness collects prevotes for an enactment, and keeps the lock that they make (O3).

use basin_adversary::sim::Plan;
use basin_protocol::log::Deed;

use super::*;

/// Until the list has lapsed, only the liar hears the votes on records, and it sends none of its own.
#[test]
fn o3_a_slot_with_a_hidden_lock_on_an_enactment_is_closed_within_a_turn_of_the_leaders() {
    const LIAR: NodeId = 8;
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(3);
    world.node_mut(LIAR).honest = false;
    let list = world.sign_list(vec![Change::ToleranceMm(None).into()], BTreeSet::new(), 15_000);
    world.hand_in(&Order::List(list));
    let newest = |world: &World| world.history.records.values().next_back().unwrap().entry.clone();
    assert!(world.run_until(5000, |it| matches!(newest(it).deed, Deed::Adoption(_))));
    let is_of_the_log = |it: &Message| matches!(it, Message::ToWitness(ToWitness::Records(_)));
    let until_ms = world.now_ms() + 20_000;
    world.lose(move |letter, message| match &message {
        _ if letter.to == LIAR => false,
        _ if letter.from == LIAR => is_of_the_log(&message),
        Message::ToWitness(ToWitness::Records(it)) => {
            letter.sent_ms < until_ms && matches!(**it, consensus::Message::Prevote(..))
        }
        _ => false,
    });
    world.run_to_ms(until_ms);
    assert!(world.node(LIAR).disk.values.keys().any(|it| it.0.starts_with("lock-log-")));
    world.run_for_ms(5000);
    world.heal_network();
    world.run_epochs(6);
    assert_eq!(world.generation(), 0, "the lapsed order is enacted");
    let passes = world.history.records.values().filter(|it| it.entry.deed == Deed::Pass);
    assert_eq!(passes.count(), 1);
}
