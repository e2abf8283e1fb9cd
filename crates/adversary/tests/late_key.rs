//! A first epoch whose key lying witnesses keep back. One witness is honest and up.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::sim::{Fate, NodeId, Plan, World};
use basin_protocol::agreement::{
    self, Endorsed, Grounds, Measured, Report, SecondProposal, Summary,
};
use basin_protocol::board;
use basin_protocol::log::Post;
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::time::Vouched;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::Quorum;

/// By level, the honest stations that decide it. Only the liars' messages are ever dropped.
fn decides(n: usize) -> BTreeMap<i32, Vec<NodeId>> {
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
    let decides = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Decide { decide, .. })
            if letter.to == honest_witness
                && letter.from >= f
                && decide.statement.epoch == epoch =>
        {
            Some((decide.statement.level_mm, letter.from))
        }
        _ => None,
    });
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

    // All n reports, so conclusive. The liars' own are all low, or all high.
    let result = |world: &World, lie_mm: i32| {
        let report = |id: NodeId| {
            let level_mm = if id < f { lie_mm } else { level(id) };
            let signature = Measured { epoch, level_mm }
                .sign(world.roster().charter_scope, &world.node(id).identity);
            (id as Seat, Report { level_mm, signature })
        };
        let reports = Vec::from_iter((0..n).map(report));
        let mut levels = Vec::from_iter(reports.iter().map(|it| it.1.level_mm));
        levels.sort();
        let authors = Some(reports.iter().map(|it| it.0).collect());
        let summary = Summary { epoch, level_mm: levels[n / 2], authors };
        let sign = |id: NodeId| {
            let (roster, node) = (world.roster(), world.node(id));
            (
                roster.witness_seat(&node.member.key).unwrap(),
                summary.sign(roster.scope, &node.identity),
            )
        };
        let signatures = Signatures(lying[..2].iter().copied().map(sign).collect());
        SecondProposal {
            endorsed: Endorsed { summary, signatures },
            grounds: Grounds::Reports(reports),
        }
    };
    let results = [result(&world, 2900), result(&world, 3400)];
    world.inject(lying[0], honest_witness, head);
    // This uses up its warning of two results, while no station listens.
    for it in &results {
        let step = agreement::ToWitness::Accepted(it.endorsed.clone());
        let message = Message::ToWitness(ToWitness::Agreement { epoch, generation: 0, step });
        world.inject(0, honest_witness, message.encode());
    }
    world.run_for_ms(500);
    for id in f..n {
        let step = agreement::ToStation::Result(Box::new(results[id % 2].clone()));
        let message = Message::ToStation(ToStation::Agreement { epoch, generation: 0, step });
        world.inject(lying[0], id, message.encode());
    }
    world.run_to_ms(tick_ms + 5000);
    let mut by_level = BTreeMap::<_, Vec<_>>::new();
    decides.take().into_iter().for_each(|(mm, id)| by_level.entry(mm).or_default().push(id));
    by_level
}

#[test]
fn k4_a_key_that_comes_late_gives_no_two_levels() {
    for stations in [8, 30] {
        let by_level = decides(stations);
        assert!(by_level.len() < 2, "two levels are decided: {by_level:?}");
    }
}
