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
fn worst_epoch(plan: Plan) -> (Option<u64>, u32) {
    worst_epoch_with_latecomers(plan, 0)
}

/// So many of the liars do not enlist during the slow agreement.
fn worst_epoch_with_latecomers(plan: Plan, latecomers: usize) -> (Option<u64>, u32) {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let liars: Vec<NodeId> = world.leaders(0)[..14].to_vec();
    let withheld = Rc::new(Cell::new(0));
    let (count, mut saboteurs) = (Rc::clone(&withheld), BTreeMap::new());
    world.intercept(move |envelope| {
        let lying = liars.contains(&envelope.from);
        match Message::decode(&envelope.bytes).unwrap() {
            Message::Epoch { step: Step::Proposal(_), .. } if lying => Fate::Drop,
            Message::Signing(_, Signing::Enlist(_))
                if liars[liars.len() - latecomers..].contains(&envelope.from) =>
            {
                Fate::Drop
            }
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
    let (latency_ms, withheld) = worst_epoch(Plan::of(30, 4).link(Link::CELLULAR));
    // The leader has given itself away, and is not asked.
    assert!(withheld >= 13, "only {withheld} attempts were spoiled");
    assert!(latency_ms.is_some_and(|ms| (3000..5000).contains(&ms)), "{latency_ms:?}");
}

#[test]
fn the_worst_epoch_meets_its_deadline_when_hops_take_up_to_half_of_delta() {
    let link = Link { delay_us: 75_000 - Link::CELLULAR.jitter_us, ..Link::CELLULAR };
    let (latency_ms, withheld) = worst_epoch(Plan::of(30, 4).link(link));
    assert!(withheld >= 13, "only {withheld} attempts were spoiled");
    assert!(latency_ms.is_some_and(|ms| (3000..5000).contains(&ms)), "{latency_ms:?}");
}

#[test]
fn liars_gain_no_time_by_staying_out_of_the_opening() {
    let plan = || Plan::of(30, 4).link(Link::CELLULAR);
    let (usual_ms, _) = worst_epoch(plan());
    let (latency_ms, withheld) = worst_epoch_with_latecomers(plan(), 5);
    assert!(withheld > 0 && latency_ms.unwrap() < usual_ms.unwrap(), "{latency_ms:?} {usual_ms:?}");
    assert_eq!(worst_epoch_with_latecomers(plan(), 13).1, 0);
}

/// Honest signers take a second over each share, so getting past 14 liars outlasts any one hearing.
#[test]
fn a_starved_reach_gets_past_its_liars_over_several_hearings() {
    let mut world = World::new(Plan::of(30, 4));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let liars: Vec<NodeId> = world.leaders(0)[1..15].to_vec();
    let (first, mut saboteurs) = (world.epoch() + 1, BTreeMap::new());
    world.intercept(move |envelope| match Message::decode(&envelope.bytes).unwrap() {
        // Later epochs, which could teach the coordinators too, are missed.
        Message::Decide { motion, .. } if motion.epoch > first => Fate::Drop,
        Message::Signing(_, Signing::Request { .. }) if liars.contains(&envelope.from) => {
            Fate::Drop
        }
        Message::Signing(hearing, Signing::Request { attempt, signers }) => {
            let mut ids = signers.iter().map(|(seat, _)| NodeId::from(*seat));
            saboteurs.insert((envelope.from, hearing, attempt), ids.find(|id| liars.contains(id)));
            Fate::Pass
        }
        Message::Signing(hearing, Signing::Share { attempt, .. }) => {
            match saboteurs.get(&(envelope.to, hearing, attempt)) {
                Some(saboteur) if *saboteur == Some(envelope.from) => Fate::Drop,
                _ if liars.contains(&envelope.from) => Fate::Pass,
                _ => Fate::DelayMs(1000),
            }
        }
        _ => Fate::Pass,
    });
    world.run_epochs(2);
    assert_eq!(world.level_mm(first), None, "the liars hardly hindered it");
    assert!(world.run_until(30_000, |world| world.level_mm(first).is_some()));
}

#[test]
#[ignore = "a measurement: prints twelve seeds' latencies for each kind of link"]
fn spread() {
    let lossy = |least_ms, most_ms, loss_ppm, uplink_kbit_s| Link {
        loss_ppm,
        uplink_kbit_s,
        repairs: Link::CELLULAR.repairs,
        ..Link::between_ms(least_ms, most_ms)
    };
    let kinds = [
        ("wired", lossy(5, 15, 1000, 20_000), 60, 2500),
        ("cellular", Link::CELLULAR, 150, 5000),
        ("weak cellular", lossy(100, 150, 20_000, 1000), 500, 20_000),
        ("satellite", lossy(300, 350, 10_000, 2000), 750, 30_000),
    ];
    for (kind, link, delta_ms, period_ms) in kinds {
        let plan = |seed| Plan { delta_ms, period_ms, ..Plan::of(30, 4).seed(seed).link(link) };
        let runs: Vec<_> =
            (0..12).map(plan).map(|it| std::thread::spawn(|| worst_epoch(it).0)).collect();
        let mut latencies_ms: Vec<_> = runs.into_iter().map(|run| run.join().unwrap()).collect();
        latencies_ms.sort_unstable();
        println!("{kind}, Δ {delta_ms} ms, period {period_ms} ms: {latencies_ms:?}");
    }
}

#[test]
fn the_deputy_spares_the_slow_agreement_when_the_leader_dies() {
    for dead in [1, 14] {
        let mut world = World::new(Plan::of(30, 4).link(Link::CELLULAR));
        assert!(world.run_until_signing());
        world.run_epochs(1);
        let leaders = world.leaders(0);
        leaders.iter().rev().take(dead - 1).chain(&leaders[..1]).for_each(|id| world.crash(*id));
        let epochs = world.run_epochs(2);
        let latencies_ms: Vec<_> = epochs.map(|epoch| world.latency_ms(epoch)).collect();
        println!("{dead} dead: {latencies_ms:?}");
        let deputy = world.node(leaders[1]);
        assert!(latencies_ms.iter().all(Option::is_some));
        assert_eq!(deputy.metric("basin_slow_decisions_total"), 0);
        assert_eq!(deputy.metric("basin_is_leader"), 1);
    }
}
