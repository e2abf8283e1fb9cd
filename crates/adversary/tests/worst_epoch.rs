//! The slowest epoch that liars can force on cellular links, in virtual time.
//!
//! The liars are the next 14 leaders, so one coordinator in the widest wave is honest. They sit on
//! the same links as everybody and behave until this epoch, so nobody suspects them. Then the leader
//! proposes nothing, and every signing attempt that has a liar in it is spoiled by one of them.
#![cfg(test)]

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::sim::{Fate, Link, NodeId, Plan, World};
use basin_protocol::wire::{Message, Signing, Step};

/// The epoch's latency, and how many shares the liars withheld in it.
fn worst_epoch(seed: u64) -> (Option<u64>, u32) {
    let mut world = World::new(Plan::of(30, 4).seed(seed).link(Link::CELLULAR));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let liars: Vec<NodeId> = world.leaders(0)[..14].to_vec();
    let withheld = Rc::new(Cell::new(0));
    let (count, mut saboteurs) = (Rc::clone(&withheld), BTreeMap::new());
    world.intercept(move |envelope| {
        let lying = liars.contains(&envelope.from);
        match Message::decode(&envelope.bytes).unwrap() {
            Message::Epoch { step: Step::Proposal(_), .. } if lying => Fate::Drop,
            Message::Signing(_, Signing::Request { .. }) if lying => Fate::Drop,
            Message::Signing(_, Signing::Request { attempt, signers }) => {
                let mut ids = signers.iter().map(|(seat, _)| NodeId::from(*seat));
                saboteurs.insert((envelope.from, attempt), ids.find(|id| liars.contains(id)));
                Fate::Pass
            }
            Message::Signing(_, Signing::Share { attempt, .. })
                if saboteurs.get(&(envelope.to, attempt)) == Some(&Some(envelope.from)) =>
            {
                count.set(count.get() + 1);
                Fate::Drop
            }
            _ => Fate::Pass,
        }
    });
    let epoch = world.run_epochs(2).start;
    (world.latency_ms(epoch), withheld.get())
}

#[test]
fn the_worst_epoch_meets_its_deadline() {
    let (latency_ms, withheld) = worst_epoch(0);
    // The leader has given itself away, and is not asked.
    assert!(withheld >= 13, "only {withheld} attempts were spoiled");
    assert!(latency_ms.is_some_and(|ms| (3000..5000).contains(&ms)), "{latency_ms:?}");
}

#[test]
#[ignore = "a measurement: prints the latency of twelve seeds"]
fn spread() {
    let runs = (0..12).map(|seed| std::thread::spawn(move || worst_epoch(seed).0));
    let mut latencies_ms: Vec<_> =
        runs.collect::<Vec<_>>().into_iter().map(|it| it.join().unwrap()).collect();
    latencies_ms.sort_unstable();
    println!("{latencies_ms:?}");
}
