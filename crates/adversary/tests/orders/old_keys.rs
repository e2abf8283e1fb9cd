//! The lists and the erasures that the thief of a replaced key can sign (O2, O7).

use basin_adversary::sim::Plan;
use basin_protocol::Identity;
use basin_protocol::log::{self, Confirmation, Erasure, Post};
use basin_protocol::roster::Keep;
use basin_protocol::statement::{Signatures, Statement, encode};

use super::*;

const LIAR: NodeId = 7;

/// Returns the old key.
fn replace_the_key(world: &mut World) -> Identity {
    let heir = Identity::from_seed(&[99; 32].into());
    send(world, vec![Change::Authority(heir.key()).into()]);
    see_through(world, MINUTE_MS);
    std::mem::replace(&mut world.authority, heir)
}

/// The sleeper takes the list, whose number is higher than any that the heir will use.
#[test]
fn o2_a_replaced_keys_list_at_a_sleeper_is_not_adopted_and_holds_up_no_other() {
    let (sleeper, mut world) = (10, World::signing(Plan::of(7, 4)));
    world.crash(sleeper);
    let stolen = replace_the_key(&mut world);
    let steps = vec![Change::Vacate(world.node(6).member.key).into()];
    let list = List { number: 1000, expires_ms: u64::MAX, steps, without: BTreeSet::new() };
    let list = list.signed(&world.rosters.up_to(0), &stolen).unwrap();
    world.start(sleeper);
    assert_eq!(world.order(sleeper, encode(&Order::List(list.clone()))), Some(Ok(())));
    let post = Message::Log(log::Message::Post(Post::List(list).into())).encode();
    (8..10).for_each(|id| world.inject(LIAR, id, post.clone()));
    world.run_epochs(3);

    world.crash(LIAR);
    send(&mut world, vec![Change::ToleranceMm(None).into()]);
    see_through(&mut world, MINUTE_MS);
    assert_eq!((world.generation(), world.log().unwrap().orders.number), (2, 2));
}

/// Station 6 has no share of the newer sharings, so without the three liars only the oldest can sign.
/// The liar has every other confirmation, and genuine records.
#[test]
fn o7_no_station_erases_for_a_replaced_key_or_for_confirmations_that_no_record_has_settled() {
    let (sleeper, mut world) = (5, World::signing(Plan::of(7, 4)));
    world.crash(6);
    let heads = world.tap(|letter, message| match message {
        Message::Log(log::Message::Post(post)) if letter.to == 0 => match *post {
            Post::Head(head) => Some(head),
            _ => None,
        },
        _ => None,
    });
    send(&mut world, vec![Change::ToleranceMm(None).into()]);
    world.await_enactment();
    world.plead(0);
    world.run_epochs(6);
    world.crash(sleeper);
    let ([oldest, newer], scope) = (world.sharings().try_into().unwrap(), world.roster().scope);
    let stolen = replace_the_key(&mut world);
    world.isolate(&[sleeper]);
    world.start(sleeper);

    let keep = newer.keep();
    let confirm = |id: u8| (id, Confirmation(keep).sign(scope, &world.node(id.into()).identity));
    let confirmations = Signatures((0..6).map(confirm).collect());
    let mut heads = heads.take();
    // A result travels without its plan.
    heads.iter_mut().for_each(|it| it.value = world.history.records[&it.span.first].clone());
    let mut altered = heads.iter().find(|it| it.value.entry.id() == newer.id).unwrap().clone();
    altered.value.state.sharings.remove(0);
    heads.push(altered);
    for erasure in [
        Erasure::Ordered(Signed::new(Keep { sharing: oldest.id, ..keep }, scope, &stolen)),
        Erasure::Ordered(Signed::new(keep, scope, &stolen)),
        Erasure::Retired(keep, confirmations.clone()),
        Erasure::Confirmed(keep, confirmations),
    ] {
        let with_records = heads.iter().map(|it| Message::Retirement(erasure.clone(), it.clone()));
        for message in with_records.chain([Message::Erasure(erasure.clone())]) {
            (3..=sleeper).for_each(|id| world.inject(LIAR, id, message.encode()));
        }
    }
    world.run_epochs(2);
    assert!((3..=sleeper).all(|id| world.node(id).disk.has_share(oldest.id.slot)));
    world.heal();
    assert!(world.run_until(MINUTE_MS, |it| it.sharings().len() == 1));
    world.run_epochs(2);
    assert!((0..7).all(|id| !world.node(id).disk.has_share(oldest.id.slot)));
    assert!(world.seated().into_iter().all(|id| world.holds_share(id)));
}
