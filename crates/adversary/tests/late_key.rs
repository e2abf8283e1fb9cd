//! A first epoch whose key lying witnesses keep back. One witness is honest and up.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use basin_adversary::sim::{Fate, NodeId, Plan, World};
use basin_protocol::board;
use basin_protocol::log::Post;
use basin_protocol::statement::Signed;
use basin_protocol::time::Vouched;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Quorum;

/// The levels that honest stations give a share for, of so many. Only the liars' messages are ever dropped.
fn signed_levels(n: usize, levels: usize) -> BTreeSet<i32> {
    let mut world = World::new(Plan::of(n, 4));
    let f = Quorum::of(n).max_faulty();
    let level = |id: NodeId| 3000 + 10 * id as i32;
    (0..n).for_each(|id| world.set_gauge(id, move |_| Some(level(id))));
    let (lying, honest_witness) = ([n, n + 1, n + 2], n + 3);
    let liars = Vec::from_iter((0..f).chain(lying));
    // The lying witnesses settle the founding among themselves, and then all liars fall silent.
    let founding = Rc::new(RefCell::new(None));
    let kept = Rc::clone(&founding);
    world.intercept(move |it| {
        if !liars.contains(&it.from) || liars.contains(&it.to) {
            return Fate::Pass;
        }
        match Message::decode(&it.bytes) {
            Ok(Message::Log(board::Message::Post(post))) => {
                if let Post::Head(head) = *post
                    && let Some(made) = head.value.state.founding
                {
                    kept.borrow_mut().get_or_insert((made.first_epoch, it.bytes.clone()));
                }
            }
            Ok(Message::ToWitness(ToWitness::Records(_))) => return Fate::Drop,
            _ => {}
        }
        if kept.borrow().is_some() { Fate::Drop } else { Fate::Pass }
    });
    assert!(world.run_until(120_000, |_| founding.borrow().is_some()));
    let (epoch, head) = founding.borrow().clone().unwrap();
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    // Everybody is told the time well ahead, so T1 plays no part.
    world.run_to_ms(tick_ms - 1000);
    for (w, to) in
        lying.into_iter().flat_map(|w| (f..n).chain([honest_witness]).map(move |to| (w, to)))
    {
        let word = Signed::new(
            Vouched(world.now_ms()),
            world.roster().charter_scope,
            &world.node(w).identity,
        );
        world.inject(w, to, Message::Time(word).encode());
    }
    world.run_to_ms(tick_ms + 1000);
    assert!((f..n).chain([honest_witness]).all(|id| world.node(id).pinned_key.is_none()));

    // All n reports. The liars' own are all low, or all high.
    let permits = [2900, 3400].map(|lie_mm| {
        let report = |id| world.forge_report(id, epoch, if id < f { lie_mm } else { level(id) });
        let reports = Vec::from_iter((0..n).map(report));
        let mut sorted = Vec::from_iter(reports.iter().map(|it| it.1.level_mm));
        sorted.sort();
        world.forge_permit((&lying, 0), (epoch, sorted[n / 2]), reports)
    });
    // The honest witness warns of these while no station has the key.
    let shown = permits[..levels].iter().map(|it| it.value.grounded().unwrap().proposal.clone());
    world.inject(
        0,
        honest_witness,
        Message::ToWitness(ToWitness::Rivals(shown.collect())).encode(),
    );
    world.run_for_ms(100);
    world.inject(lying[0], honest_witness, head);
    assert!(world.run_until(3000, |world| (f..n).all(|id| world.holds_share(id))));
    let asked = Vec::from_iter((f..n).map(|id| (id, &permits[id % levels])));
    world.levels_given_a_share(lying[0], &asked)
}

#[test]
fn k4_a_key_that_comes_late_gives_no_two_levels() {
    for stations in [8, 30] {
        assert_eq!(signed_levels(stations, 1).len(), 1, "one level alone is signed");
        let signed = signed_levels(stations, 2);
        assert!(signed.len() < 2, "two levels are signed: {signed:?}");
    }
}
