//! Attacks on the consensus. Most are among stations, where the liars and any one honest node are a quorum.

use basin_protocol::consensus::{self, Backed, Ballot, Motion, Phase, Span, Value, Vote};
use basin_protocol::log::{Deed, Entry, Plan, Plea, Post, Record, State};
use basin_protocol::machine::MAX_MESSAGE_BYTES;
use basin_protocol::roster::Change;
use basin_protocol::statement::{Signatures, Signed};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Signature;

use crate::epoch_moves::{EPOCH, on_epochs, tick_ms};
use crate::log_moves::{LAST_MOMENT_MS, on_records};
use crate::world::{DELTA_MS, LINK_MS, PERIOD_MS, ROUND_MS, World};

/// As one station precommits a level, the liars give the others a roster that is dated for that very
/// epoch. Then they propose `missed` under it.
#[test]
fn c2_a_late_roster_unlocks_nobody_among_stations() {
    let world = World::new(5, 0, Some(500));
    let first_led_round = |epoch| {
        consensus::round_at(world.rosters.charter(), tick_ms(epoch + 1) + 3 * DELTA_MS) + ROUND_MS
    };
    let is_led_by_a_liar = |round| world.lying_stations().contains(&world.leader_of(round));
    let epoch = (EPOCH..).find(|epoch| is_led_by_a_liar(first_led_round(*epoch))).unwrap();
    let (round, span) = (first_led_round(epoch), Span::one(epoch));

    let mut world = world.turn_before(epoch, None);
    world.snatch_permit(2, epoch);
    let member = world.identities[4].key();
    let change = Change::Readdress { member, peer: "b:1".into(), http: "b:2".into() };
    let late_roster = world.amend(epoch, change);
    world.say(0, 3..5, &late_roster);

    world.run_to(round + 1);
    let (leader, scope) = (world.leader_of(round), world.rosters.newest().scope);
    let motions = vec![Motion::Fresh(span, Verdict::Missed)];
    let proposal = consensus::Proposal { round, generation: 1, motions };
    let proposal = Signed::new(proposal, scope, &world.identities[leader]);
    world.say(leader, [3], &on_epochs(consensus::Message::Proposal(proposal)));
    world.run_to(round + 2 * DELTA_MS);
    let ballot = Ballot { span, round, generation: 1, value: Verdict::Missed.digest() };
    for (liar, prevote) in world.liars_sign(&Vote(Phase::Prevote, ballot), scope).0 {
        world.say(liar.into(), [3], &on_epochs(consensus::Message::Prevote(ballot, prevote)));
    }
    world.run_to(round + 5 * DELTA_MS);
    assert!(!world.levels(epoch).contains(&Some(None)), "missed, while the liars hold a permit");
}

/// The liars alone hold the record of slot 1. They give it to one station, and settle slot 2 with it
/// while the others still ask for slot 1. Then they offer those another record for slot 2.
#[test]
fn c2_a_lock_that_comes_before_the_previous_record_keeps_the_log_whole() {
    let mut world = World::unfounded(7, 0);
    let founding = world.found_in_secret();
    world.run_for(70);
    world.offer_junk(4..7, 1);
    world.post(0, [3], founding);
    let first = world.propose(3..4, plan_for_a_plea(&world, 3, 0));
    world.run_for(DELTA_MS + LINK_MS);
    assert!(world.head(&first).is_some() && world.log(4).next_slot() == 1);

    world.run_to_turn_of(2);
    let rival = world.propose(4..7, plan_for_a_plea(&world, 4, 1));
    assert_eq!(rival.ballot.span, first.ballot.span);
    world.run_for(ROUND_MS);
    assert!(world.head(&rival).is_none(), "two records are settled in one slot");
}

/// A sound plan to reshare the key, whose cause is this liar's plea.
fn plan_for_a_plea(world: &World, at: usize, liar: usize) -> Deed {
    let (sharing, result) = world.log(at).results().next().unwrap();
    let author = world.identities[liar].key();
    let plea = world.signed(liar, Plea { author, sharing: sharing.id.slot, key_epoch: 0 });
    let source = Some((*sharing, result.sharing.clone()));
    Deed::Plan(Plan { source, pleas: vec![plea], ..world.first_plan(at) })
}

/// The liars settle a plan and its result with one station, of which the others see only the votes.
/// Then they offer the others another plan, and later another result.
#[test]
fn c2_stations_that_are_records_behind_found_no_second_key() {
    let mut world = World::unfounded(5, 0);
    world.run_to_turn_of(0);
    world.post_keys();
    world.cut_off_posts(2);
    let plan = world.first_plan(2);
    let planned = world.settle_in_secret(2, Deed::Plan(plan.clone()));
    let rival = world.propose(3..5, Deed::Plan(plan.clone()));
    world.run_for(ROUND_MS / 2);
    assert!(world.head(&rival).is_none(), "two plans are settled in one slot");

    // Each side gets the plan, and the dealings that it lacks for a quorum. They ripen by age (K4).
    let result_on = |world: &mut World, side: std::ops::Range<usize>| {
        world.post(0, side.clone(), planned.clone());
        for liar in 0..3 - side.len() {
            let dealt = world.deal(liar, &plan, &world.recipients(&plan));
            world.post(liar, side.clone(), Post::Dealing(dealt));
        }
        world.run_for(State::default().complaint_wait_ms() + ROUND_MS);
        world.run_to_turn_of(0);
        let result = Deed::Result(Box::new(world.result(side.start)));
        let proposed = world.propose(side, result);
        world.run_for(ROUND_MS);
        assert_eq!(proposed.ballot.span, Span::one(1));
        world.head(&proposed)
    };
    let founding = result_on(&mut world, 2..3).unwrap();
    world.post(0, [2], founding);
    assert!(world.log(2).key().is_some() && world.log(3).next_slot() == 0);
    assert!(result_on(&mut world, 3..5).is_none(), "a second key is founded");
}

/// The liars give one station a new roster just before it prevotes a record that names it. Its precommit
/// overtakes the roster on the way to the others, which are then offered another record.
#[test]
fn c2_a_lock_counts_before_the_roster_that_its_record_names() {
    for roster_delay_ms in [LINK_MS, 100] {
        let mut world = World::unfounded(5, 0);
        world.run_to_turn_of(0);
        world.post_keys();
        world.network = Box::new(move |_, _, message| {
            Some(if matches!(message, Message::Rosters(_)) { roster_delay_ms } else { LINK_MS })
        });
        world.cut_off_posts(2);
        let roster = world.amend_delta(DELTA_MS + 1);
        let plan = Deed::Plan(world.first_plan(2));
        world.run_for(LAST_MOMENT_MS);
        let first = world.propose(2..3, plan.clone());
        world.run_for(DELTA_MS - 1);
        world.say(0, [2], &roster);

        world.run_to_turn_of(1);
        let rival = world.propose(3..5, plan);
        assert!(world.head(&first).is_some() && rival.ballot.span == first.ballot.span);
        world.run_for(ROUND_MS);
        assert!(world.head(&rival).is_none(), "two records are settled in one slot");
    }
}

/// Nobody attacks. The authority sets a Δ that is shorter than a hop, and then sets it back.
#[test]
fn c3_a_delta_that_is_too_short_can_be_taken_back() {
    for delta_ms in [100, 9] {
        let mut world = World::unfounded(5, 4);
        world.found();
        world.run_for(4 * PERIOD_MS);
        let mistake = world.amend_delta(delta_ms);
        world.say(0, 5..9, &mistake);
        world.run_for(6 * PERIOD_MS);
        let correction = world.amend_delta(DELTA_MS);
        world.say(0, 5..9, &correction);
        assert!(world.run_until(90 * PERIOD_MS, |world| world.log(5).generation() == 2));
    }
}

/// A lying leader pads a proposal with junk votes to the largest size that a message may have, for the
/// honest to pass on to each other.
#[test]
fn c4_a_fat_proposal_is_passed_on_as_its_heading_alone() {
    let mut world = World::unfounded(5, 0);
    world.run_to_turn_of(0);
    let junk = Signatures((0..=243).map(|seat| (seat, Signature::from_bytes(&[1; 64]))).collect());
    let entry = Entry { slot: 0, generation: 0, time_ms: 0, deed: Deed::Failure };
    let record = Record { entry, state: State::default() };
    let motion = |slot| {
        let (span, value, votes) = (Span::one(slot), record.clone(), junk.clone());
        Motion::Cited(span, Backed { span, round: 1, generation: 0, value, votes })
    };
    let motions = (0..consensus::MAX_MOTIONS as u64).map(motion).collect();
    let proposal = consensus::Proposal { round: world.round(), generation: 0, motions };
    let fat = on_records(consensus::Message::Proposal(world.signed(0, proposal)));
    assert!((MAX_MESSAGE_BYTES * 9 / 10..=MAX_MESSAGE_BYTES).contains(&fat.encode().len()));

    world.sent.clear();
    world.say(0, 2..5, &fat);
    world.run_for(ROUND_MS);
    let bytes: usize = world.sent.iter().map(|it| it.to.len() * it.message.encode().len()).sum();
    assert!(bytes < MAX_MESSAGE_BYTES / 10, "the honest sent {bytes} bytes");
    let headings = world.sent.iter().filter(|sent| match &sent.message {
        Message::ToWitness(ToWitness::Records(it)) => matches!(**it, consensus::Message::Seen(_)),
        _ => false,
    });
    assert_eq!(headings.count(), 3, "each has taken the proposal in");
}
