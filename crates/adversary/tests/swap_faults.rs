//! Ceremonies under faults: after healing, the honest stations alone sign under the same key, and
//! the shares that fell into bad hands never give it up.
#![cfg(test)]

use std::cell::Cell;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, NodeId, Plan, Role, Storm, World};
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{Action, Lane};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

const STATIONS: usize = 6;
const LIARS: usize = 2;
/// Long enough for a swap, a rescue, and a repair that has to wait its turn.
const RECOVERY_MS: u64 = 600_000;

fn members(world: &World) -> Vec<NodeId> {
    world.roster().members().map(|member| world.id_of(&member.key).unwrap()).collect()
}

fn honest_seated(world: &World) -> Vec<NodeId> {
    world.seated().into_iter().filter(|id| world.node(*id).honest).collect()
}

/// Unlike [`World::heal`], it leaves those who have left switched off.
fn heal(world: &mut World, ids: &[NodeId]) {
    world.heal_network();
    for &id in ids {
        world.crash_before(id, |_| false);
        world.set_clock(id, 0);
        world.resume(id);
        world.start(id);
    }
}

/// Waits until every honest station holds a share of the newest sharing, which is of the newest roster.
#[track_caller]
fn await_shares(world: &mut World) {
    let limit_ms = world.now_ms() + RECOVERY_MS;
    loop {
        world.run_epochs(1);
        let is_current = world.sharings().last().unwrap().generation == world.generation();
        if is_current && honest_seated(world).into_iter().all(|id| world.holds_share(id)) {
            return;
        }
        assert!(
            world.now_ms() < limit_ms,
            "seed {}: no repair: {:#?}",
            world.plan.seed,
            world.log()
        );
    }
}

#[track_caller]
fn assert_honest_alone_sign(world: &mut World) {
    await_shares(world);
    let liars = (0..world.nodes().len()).filter(|id| !world.node(*id).honest).collect::<Vec<_>>();
    liars.into_iter().for_each(|liar| world.crash(liar));
    assert!(world.run_until_signing(), "seed {}", world.plan.seed);
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    assert_eq!(world.breaches(), [], "seed {}", world.plan.seed);
}

/// Each swap is ordered in a storm. The liars change strategy, and take over a new station
/// whenever one of them is swapped out. They get the disk of every station that leaves.
fn swap_through_storms(seed: u64, swaps: usize) -> World {
    let dice = &mut ChaCha20Rng::seed_from_u64(seed);
    let mut world = World::new(Plan::of(STATIONS, 4).seed(seed));
    assert!(world.run_until_signing());
    let mut liars = Vec::new();
    for turn in 0..swaps {
        let recruits = honest_seated(&world);
        liars.extend(recruits.choose_multiple(dice, LIARS - liars.len()));
        let any = *Strategy::ALL.choose(dice).unwrap();
        world.form_gang(&liars, if dice.gen_ratio(1, 3) { Strategy::BadDealer } else { any });
        world.run_epochs(2);

        let outgoing = world.seated()[turn % STATIONS];
        let incoming = world.add_node(Role::Station);
        let nodes = [members(&world), vec![incoming]].concat();
        let victims = nodes.iter().copied().filter(|id| world.node(*id).honest).collect();
        world.order_swap(outgoing, incoming);
        Storm::new(dice.r#gen(), victims, &[]).rage(&mut world, dice.gen_range(0..5));
        heal(&mut world, &nodes);
        let is_swapped = world.run_until(RECOVERY_MS, World::is_at_rest);
        assert!(is_swapped, "seed {seed}: swap {turn} is never done");

        await_shares(&mut world);
        assert!(
            world.retire_without(&liars, RECOVERY_MS),
            "seed {seed}: swap {turn} is never retired"
        );
        world.seize_disk(outgoing);
        world.switch_off(outgoing);
        liars.retain(|liar| *liar != outgoing);
    }
    assert_honest_alone_sign(&mut world);
    assert!(world.history.loot.shares() >= swaps, "the liars did get shares");
    world
}

#[test]
fn k6_a_fortnight_of_swaps_in_storms() {
    swap_through_storms(1, 28);
}

#[test]
#[ignore = "takes minutes"]
fn k6_a_year_of_swaps_in_storms() {
    let seed = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    let world = swap_through_storms(seed, 730);
    let (loot, epochs) = (&world.history.loot, world.history.epochs.len());
    let (generations, shares, most) =
        (world.generation(), loot.shares(), loot.most_of_one_sharing());
    println!("{generations} rosters, {epochs} epochs; {shares} shares pooled, {most} of one");
}

/// Whether an action belongs to a swap: its roster, its records, its dealings or its shares.
fn is_a_step(action: &Action) -> bool {
    match action {
        Action::Put(label, _) | Action::Erase(label) => {
            label.is_secret()
                || ["roster", "post", "lock-log", "erasure"]
                    .iter()
                    .any(|it| label.0.starts_with(it))
        }
        Action::Send { bytes, lane, .. } => matches!(
            (Message::decode(bytes).unwrap(), lane),
            (Message::Rosters(_) | Message::ToWitness(ToWitness::Records(_)), _) | (_, Lane::Bulk)
        ),
        _ => false,
    }
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Crash,
    Blackout,
    Partition,
    OldDisk,
}

/// Harms a swap at the victim's `step`th action in it. False if it has fewer.
fn harm_a_swap(strategy: Option<Strategy>, victim: NodeId, step: usize, harm: Harm) -> bool {
    let mut world = World::new(Plan::of(STATIONS, 4).seed(step as u64));
    assert!(world.run_until_signing());
    let incoming = world.add_node(Role::Station);
    if let Some(strategy) = strategy {
        world.form_gang(&[4, 5], strategy);
    }
    world.run_epochs(2);
    let old_disk: Disk = world.node(victim).disk.clone();
    let everybody = Vec::from_iter(0..=incoming);

    let steps = Rc::new(Cell::new(0));
    let counted = steps.clone();
    world.crash_before(victim, move |action| {
        counted.set(counted.get() + usize::from(is_a_step(action)));
        counted.get() > step && !matches!(harm, Harm::Partition)
    });
    world.order_swap(0, incoming);
    let mut done_ms = u64::MAX;
    let reached = world.run_until(RECOVERY_MS, |world| {
        if world.is_at_rest() {
            done_ms = done_ms.min(world.now_ms() + world.plan.period_ms);
        }
        steps.get() > step || world.now_ms() > done_ms
    });
    assert!(reached);
    match harm {
        Harm::Crash => {}
        Harm::Blackout => everybody.iter().for_each(|id| world.crash(*id)),
        Harm::Partition => world.isolate(&[victim, 2, STATIONS + 1]),
        Harm::OldDisk => world.restart_on(victim, old_disk),
    }
    world.run_epochs(3);
    heal(&mut world, &everybody);
    let case = format!("{harm:?} of node {victim} at step {step}, under {strategy:?}");
    assert!(world.run_until(RECOVERY_MS, World::is_at_rest), "{case}");
    println!("trying {case}");
    assert_honest_alone_sign(&mut world);
    steps.get() > step
}

/// Does each harm at every `stride`th step, starting from a different one for each.
fn harm_steps(strategy: Option<Strategy>, victims: &[NodeId], stride: usize) {
    let harms = [Harm::Crash, Harm::Blackout, Harm::Partition, Harm::OldDisk];
    let harm_one = |victim| {
        let mut cases = 0;
        for (first, harm) in harms.into_iter().enumerate() {
            let steps = (first * stride / harms.len()..).step_by(stride);
            cases += steps.take_while(|&step| harm_a_swap(strategy, victim, step, harm)).count();
        }
        assert!(cases >= 3, "node {victim} took only {cases} steps");
        println!("node {victim} under {strategy:?}: {cases} cases");
    };
    std::thread::scope(|scope| {
        for &victim in victims {
            scope.spawn(move || harm_one(victim));
        }
    });
}

/// The outgoing station, one that stays, a witness and the incoming station.
const VICTIMS: [NodeId; 4] = [0, 1, STATIONS, STATIONS + 4];

#[test]
fn k5_a_willing_swap_survives_harm_at_a_quarter_of_its_steps() {
    harm_steps(None, &VICTIMS, 4);
}

#[test]
fn k5_an_obstructed_swap_survives_harm_at_an_eighth_of_its_steps() {
    harm_steps(Some(Strategy::BadDealer), &[1], 8);
}

#[test]
#[ignore = "takes minutes"]
fn k5_a_willing_swap_survives_every_harm_at_every_step() {
    harm_steps(None, &VICTIMS, 1);
}

#[test]
#[ignore = "takes minutes"]
fn k5_an_obstructed_swap_survives_every_harm_at_every_step() {
    harm_steps(Some(Strategy::BadDealer), &VICTIMS, 1);
}
