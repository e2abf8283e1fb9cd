//! Permits and locks that liars hide, and networks that leave the witnesses split over an epoch.

use std::collections::BTreeSet;
use std::ops::Range;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::consensus::Message::Prevote;
use basin_protocol::consensus::{self, Ballot, FIRST_ROUND, Phase, Span, Value, Vote};
use basin_protocol::statement::{Digest, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Epoch;

use crate::script::*;

/// The contract: nothing is unknown so long after the last fault.
const SETTLED_MS: u64 = 30_000;

/// Every honest station has the same outcome, and if any signature exists it is that.
#[track_caller]
fn assert_ends_whole(world: &mut World, epochs: Range<Epoch>) {
    world.run_for_ms(SETTLED_MS);
    for epoch in epochs {
        let expected = Some(world.readings(epoch).into_keys().next());
        assert_eq!(answers(world, epoch), BTreeSet::from([expected]), "seed {}", world.plan.seed);
    }
    world.assert_promises_kept();
}

/// Stops as soon as the gang holds a signature that no honest node has.
fn hoard(world: &mut World, liars: &[NodeId]) -> Epoch {
    let is_hoarded = |world: &World| {
        let holds = |id: &NodeId| world.node(*id).outcome(world.epoch()).is_some();
        liars.iter().any(holds) && !everybody_honest(world).iter().any(holds)
    };
    assert!(world.run_until(MINUTE_MS, is_hoarded), "nothing was hoarded");
    world.epoch()
}

#[test]
fn s4_a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave() {
    let (mut world, liars) = infested(Plan::of(SMALL, 4), Strategy::Hoard, 1);
    let epoch = hoard(&mut world, &liars);
    assert!(world.attacks("signatures_hoarded") > 0);
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.run_epochs(2);
    everybody_honest(&world).into_iter().for_each(|id| world.start(id));
    assert_eq!(world.readings(epoch).len(), 1);
    assert_ends_whole(&mut world, epoch..epoch + 1);
}

/// No honest witness sees a quorum of precommits, and one sees nothing at all. The liars then
/// forget the epoch, pass over every lock when they lead, and vote for `missed` with anybody.
#[test]
fn c2_c4_a_permit_that_only_the_liars_hold_is_never_settled_as_missed() {
    for seed in 0..8 {
        let plan = Plan::of(SMALL, 4).seed(seed).link(Link::between_ms(1, 70));
        let (mut world, liars) = infested(plan, Strategy::Hoard, 1);
        world.run_epochs(0);
        let (witnesses, disk) = (world.honest(Role::Witness), world.node(liars[3]).disk.clone());
        world.isolate(&[witnesses[seed as usize % 3]]);
        let epoch = hoard(&mut world, &liars);
        liars.iter().for_each(|&id| world.crash(id));
        world.form_gang(&liars[3..], Strategy::Equivocate);
        world.restart_on(liars[3], disk);
        if seed % 2 == 1 {
            witnesses.iter().for_each(|&id| world.restart(id));
        }
        // The one that saw nothing comes back as another goes, so the liar is needed for a quorum.
        world.heal_network();
        world.isolate(&[witnesses[(seed as usize + 1) % 3]]);
        world.run_epochs(4);
        assert!(world.attacks("double_prevotes") > 0);
        assert!(!answers(&world, epoch).contains(&Some(None)), "seed {seed}");
        world.heal_network();
        assert_ends_whole(&mut world, epoch..epoch + 1);
    }
}

/// Of four witnesses, one was down, one is cut off and one has lost its disk.
#[test]
fn c5_an_empty_disk_does_not_deny_a_reading_during_a_partition() {
    for stations in [3, 4] {
        let mut world = signing(Plan::of(stations, 4));
        let acting = world.founding_witnesses();
        let (away, emptied, absent) = (acting[0], acting[1], acting[2]);
        world.crash(absent);
        let epochs = world.run_epochs(2);
        assert_on_time(&mut world, epochs.clone());
        world.isolate(&[away]);
        empty_disk(&mut world, emptied);
        world.start(absent);
        world.run_epochs(1);
        for epoch in epochs.clone() {
            assert!(!answers(&world, epoch).contains(&Some(None)), "{stations} stations");
        }
        world.heal_network();
        assert_ends_whole(&mut world, epochs);
    }
}

/// So many epochs have a level chosen, but round 0 leaves `locked` of the honest with a lock and the rest
/// with nothing. The liars vote with them, and then fall silent for good.
fn split(plan: Plan, epochs: u64) -> (World, Range<Epoch>) {
    let mut world = signing(plan);
    let liars = front(&world, 1);
    suborn(&mut world, &liars);
    let honest = world.honest_among(&world.roster().witnesses);
    let locked = honest[..honest.len() / 2].to_vec();
    world.run_epochs(0);
    drop_where(&mut world, move |_, to, message| match message {
        Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(ballot, _))) => {
            ballot.round != FIRST_ROUND || !locked.contains(&to)
        }
        Message::ToWitness(ToWitness::Epochs(_)) => true,
        _ => false,
    });
    let epochs = world.run_epochs(epochs);
    world.run_for_ms(4 * world.plan.delta_ms);
    assert!(epochs.clone().all(|epoch| answers(&world, epoch) == BTreeSet::from([None])));
    world.form_gang(&liars, Strategy::Silent);
    world.heal_network();
    (world, epochs)
}

#[test]
fn c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown() {
    for stations in [4, 7, 8, 30] {
        let (mut world, epochs) = split(Plan::of(stations, 4), 1);
        assert_ends_whole(&mut world, epochs.clone());
        assert_eq!(world.readings(epochs.start).len(), 1, "the lock wins");
    }
}

#[test]
fn c2_c5_a_split_outlasts_a_blackout_and_still_ends() {
    let (mut world, epochs) = split(Plan::of(SMALL, 4), 1);
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.run_epochs(20);
    world.heal();
    assert_ends_whole(&mut world, epochs.clone());
    assert_eq!(world.readings(epochs.start).len(), 1, "the lock was saved");
}

#[test]
fn c3_a_backlog_of_split_epochs_ends_in_time() {
    let (mut world, epochs) = split(Plan::of(SMALL, 4), 24);
    assert_ends_whole(&mut world, epochs);
}

#[test]
fn c5_a_clock_that_was_an_hour_ahead_does_not_hold_up_a_split_for_an_hour() {
    let (mut world, epochs) = split(Plan::of(SMALL, 4), 1);
    let hasty = *world.founding_witnesses().last().expect("somebody leads");
    world.set_clock(hasty, 3_600_000);
    world.run_epochs(2);
    world.set_clock(hasty, 0);
    assert_ends_whole(&mut world, epochs);
}

/// The honest bids reach some of the honest just before the deadline and the rest just after.
/// The gang votes with each side, hides what it can, and leads the rounds that follow.
#[test]
fn a5_c4_liars_gain_nothing_from_bids_that_straddle_the_deadline() {
    let plan = Plan::of(SMALL, 4).link(Link::between_ms(1, 70));
    let (mut world, _) = infested(plan, Strategy::Equivocate, 1);
    let first = world.run_epochs(0).end;
    let (honest, schedule) = (everybody_honest(&world), world.charter.schedule);
    let acting = world.honest_among(&world.roster().witnesses);
    world.intercept(move |it| {
        let is_a_bid = matches!(
            Message::decode(&it.bytes),
            Ok(Message::ToWitness(ToWitness::Choosing { step: Step::Bid(_), .. }))
        );
        if !is_a_bid || !honest.contains(&it.from) || !honest.contains(&it.to) {
            return Fate::Pass;
        }
        let epoch = schedule.epoch_at(it.sent_ms);
        // One of the first 15 epochs is seldom signed, so in the rest the bids come sooner, and to more.
        let (number, later) = ((epoch - first) as usize, (epoch - first).saturating_sub(14));
        let is_early = acting[..number % (acting.len() + usize::from(later > 0))].contains(&it.to);
        let early_ms = 80 + 80 * later;
        let at_ms = schedule.deadline_ms(epoch) - if is_early { early_ms } else { 0 };
        Fate::DelayMs(at_ms.saturating_sub(it.sent_ms))
    });
    let prevotes = world.tap(|letter, message| match message {
        Message::ToWitness(ToWitness::Epochs(Prevote(it, _))) if it.round == FIRST_ROUND => {
            (it.value != Verdict::Missed.digest()).then_some((it.span.first, letter.from))
        }
        _ => None,
    });
    let epochs = world.run_epochs(30);
    world.heal_network();
    assert!(world.attacks("double_prevotes") > 0);
    world.run_for_ms(SETTLED_MS);
    let (prevotes, honest) = (prevotes.take(), world.honest_among(&world.roster().witnesses));
    let splits = BTreeSet::from_iter(epochs.clone().map(|epoch| {
        let backers = honest.iter().filter(|id| prevotes.contains(&(epoch, **id)));
        (backers.count(), world.readings(epoch).len())
    }));
    assert!(splits.iter().all(|(_, readings)| *readings <= 1));
    assert!(splits.contains(&(1, 0)) && splits.contains(&(2, 1)), "no split each way: {splits:?}");
    assert_ends_whole(&mut world, epochs);
}

/// With two lying witnesses and a bad network there can be permits for two levels. Each station is
/// shown its own first, and then perhaps the other. Returns the levels that get a signature.
fn signed_among_rivals(levels_mm: [i32; 4], shown: usize) -> Vec<i32> {
    let mut world = signing(Plan::of(4, 4));
    let (liar, all) = (4, Vec::from_iter(0..8));
    suborn(&mut world, &[liar, liar + 1]);
    world.run_epochs(0);
    drop_where(&mut world, |_, _, message| {
        matches!(message, Message::ToWitness(ToWitness::Choosing { .. }))
    });
    let epoch = world.epoch();
    world.run_for_ms(1000);
    let [low, high] = [3000, 3001].map(|level_mm| news_of(permit(&world, &all, epoch, level_mm)));
    for (station, level_mm) in levels_mm.into_iter().enumerate() {
        let order = if level_mm == 3000 { [&low, &high] } else { [&high, &low] };
        order.into_iter().take(shown).for_each(|permit| show(&mut world, liar, &[station], permit));
    }
    show(&mut world, liar, &[4, 6], if shown > 1 { &low } else { &high });
    show(&mut world, liar, &[5, 7], &high);
    world.run_for_ms(SETTLED_MS);
    let served = world.nodes().iter().filter_map(|node| node.outcome(epoch)?.level_mm());
    BTreeSet::from_iter(served).into_iter().collect()
}

#[test]
fn s1_nobody_signs_against_its_own_permit() {
    assert_eq!(signed_among_rivals([3000, 3000, 3001, 3001], 2), [0; 0]);
}

#[test]
fn a6_a_rival_stops_even_a_permit_that_all_hold() {
    assert_eq!(signed_among_rivals([3001; 4], 1), [3001]);
    assert_eq!(signed_among_rivals([3001; 4], 2), [0; 0]);
}

/// The epoch needs all three honest witnesses, and each is first sent as many votes as it will take:
/// for that epoch, for every past one, and for the last epoch of all.
#[test]
fn c2_a_lying_witness_cannot_crowd_out_the_votes_of_an_unfinished_epoch() {
    let mut world = signing(Plan::of(SMALL, 4));
    let (liar, honest) = (world.ids(Role::Witness)[3], &world.ids(Role::Witness)[..3]);
    suborn(&mut world, &[liar]);
    gag(&mut world, &[liar]);
    let epoch = world.run_epochs(2).end;
    let slots = (epoch - 100..epoch).chain([epoch; 100]).chain(Epoch::MAX - 2..=Epoch::MAX);
    for (slot, number) in slots.zip(0u64..) {
        for round in [FIRST_ROUND, consensus::round_at(world.roster(), world.now_ms()), u64::MAX] {
            let value = Digest::of("anything", &number);
            let ballot = Ballot { span: Span::one(slot), round, generation: 0, value };
            let signature =
                Vote(Phase::Prevote, ballot).sign(world.roster().scope, &world.node(liar).identity);
            let prevote = ToWitness::Epochs(consensus::Message::Prevote(ballot, signature));
            show(&mut world, liar, honest, &Message::ToWitness(prevote));
        }
    }
    assert_all_signed(&mut world, epoch..epoch + 2);
}
