//! Attacks on the consensus. Most are on three witnesses, of which the first lies. That is more than
//! three bear, so that the liar and either honest one are a quorum, and only the waits keep a slot whole.

use basin_protocol::consensus::{self, Backed, Ballot, Motion, Phase, Span, Value, Vote};
use basin_protocol::keys::Acknowledgement;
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

/// As one witness precommits a level, the liars give the other a roster that is dated for that very
/// epoch. Then they propose `missed` under it.
#[test]
fn c2_a_late_roster_unlocks_nobody() {
    let world = World::new(5, 3, Some(500));
    let first_led_round = |epoch| {
        consensus::round_at(world.rosters.charter(), tick_ms(epoch + 1) + 3 * DELTA_MS) + ROUND_MS
    };
    let is_led_by_a_liar = |round| world.leader_of(round) == 5;
    let epoch = (EPOCH..).find(|epoch| is_led_by_a_liar(first_led_round(*epoch))).unwrap();
    let (round, span) = (first_led_round(epoch), Span::one(epoch));

    let mut world = world.turn_before(epoch, Some(5));
    world.snatch_permit(6, epoch);
    let member = world.identities[4].key();
    let change = Change::Readdress { member, peer: "b:1".into(), http: "b:2".into() };
    let late_roster = world.amend(epoch, change);
    world.say(5, [7], &late_roster);

    world.run_to(round + 1);
    let (leader, scope) = (world.leader_of(round), world.rosters.newest().scope);
    let motions = vec![Motion::Fresh(span, Verdict::Missed)];
    let proposal = consensus::Proposal { round, generation: 1, motions };
    let proposal = Signed::new(proposal, scope, &world.identities[leader]);
    world.say(leader, [7], &on_epochs(consensus::Message::Proposal(proposal)));
    world.run_to(round + 2 * DELTA_MS);
    let ballot = Ballot { span, round, generation: 1, value: Verdict::Missed.digest() };
    let prevote =
        Signed::new(Vote(Phase::Prevote, ballot), scope, &world.identities[leader]).signature;
    world.say(leader, [7], &on_epochs(consensus::Message::Prevote(ballot, prevote)));
    world.run_to(round + 5 * DELTA_MS);
    assert!(!world.levels(epoch).contains(&Some(None)), "missed, while the liars hold a permit");
}

/// The liars alone hold the record of slot 2. They give it to one witness, and settle slot 3 with it
/// while the other still asks for slot 2. Then they offer that one another record for slot 3.
#[test]
fn c2_a_lock_that_comes_before_the_previous_record_keeps_the_log_whole() {
    let mut world = World::outwitnessed(7);
    let founding = world.found_in_secret();
    world.silence_honest_leaders();
    world.cut_off_posts(9);
    world.post(7, [8], founding.clone());
    world.run_to_turn_of(7);
    let first = world.propose(8..9, plan_for_a_plea(&world, 8, 0));
    world.run_for(DELTA_MS + LINK_MS);
    assert!(world.head(&first).is_some() && world.log(9).next_slot() == 2);

    world.post(7, [9], founding);
    world.run_to_turn_of(7);
    let rival = world.propose(9..10, plan_for_a_plea(&world, 9, 1));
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

/// The liars settle a plan and its result with one witness, of which the other sees only the votes.
/// Then they offer the other another plan, and later another result.
#[test]
fn c2_witnesses_that_are_records_behind_found_no_second_key() {
    let mut world = World::outwitnessed(5);
    world.run_to_turn_of(5);
    world.post_keys();
    world.cut_off_posts(6);
    world.cut_off_posts(7);
    world.silence_honest_leaders();
    let plan = world.first_plan(6);
    let planned = world.settle_in_secret(6, Deed::Plan(plan.clone()));
    world.run_to_turn_of(5);
    let rival = world.propose(7..8, Deed::Plan(plan.clone()));
    world.run_for(ROUND_MS / 2);
    assert!(world.head(&rival).is_none(), "two plans are settled in one slot");

    // Each gets the plan, and enough dealings, which all have acknowledged.
    let result_on = |world: &mut World, side: std::ops::Range<usize>| {
        world.post(5, side.clone(), planned.clone());
        let mut dealings = Vec::new();
        for dealer in 0..3 {
            let dealing = Post::Dealing(world.deal(dealer, &plan, &world.recipients(&plan)));
            dealings.push(dealing.name().1);
            world.post(dealer, side.clone(), dealing);
        }
        let acknowledgement =
            ToWitness::Acknowledgement(Acknowledgement { plan: plan.slot, dealings });
        for station in 0..5 {
            world.say(station, side.clone(), &Message::ToWitness(acknowledgement.clone()));
        }
        world.run_to_turn_of(5);
        let result = Deed::Result(Box::new(world.result(side.start)));
        let proposed = world.propose(side, result);
        world.run_for(ROUND_MS);
        assert_eq!(proposed.ballot.span, Span::one(1));
        world.head(&proposed)
    };
    let founding = result_on(&mut world, 6..7).unwrap();
    world.post(5, [6], founding);
    assert!(world.log(6).state().sharings.len() == 1 && world.log(7).next_slot() == 0);
    assert!(result_on(&mut world, 7..8).is_none(), "a second key is founded");
}

/// The liars give one witness a new roster just before it prevotes a record that names it. Its precommit
/// overtakes the roster on the way to the other, which is then offered another record.
#[test]
fn c2_a_lock_counts_before_the_roster_that_its_record_names() {
    for roster_delay_ms in [LINK_MS, 100] {
        let mut world = World::outwitnessed(5);
        world.run_to_turn_of(5);
        world.post_keys();
        world.network = Box::new(move |_, _, message| {
            Some(if matches!(message, Message::Rosters(_)) { roster_delay_ms } else { LINK_MS })
        });
        world.cut_off_posts(6);
        world.silence_honest_leaders();
        let roster = world.amend_delta(DELTA_MS + 1);
        let plan = Deed::Plan(world.first_plan(6));
        world.run_for(LAST_MOMENT_MS);
        let first = world.propose(6..7, plan.clone());
        world.run_for(DELTA_MS - 1);
        world.say(5, [6], &roster);

        world.run_to_turn_of(5);
        let rival = world.propose(7..8, plan);
        assert!(world.head(&first).is_some() && rival.ballot.span == first.ballot.span);
        world.run_for(ROUND_MS);
        assert!(world.head(&rival).is_none(), "two records are settled in one slot");
    }
}

/// Nobody attacks. The authority sets a Δ that is shorter than a hop, and then sets it back.
#[test]
fn c3_a_delta_that_is_too_short_can_be_taken_back() {
    for delta_ms in [100, 9, 2] {
        let mut world = World::unfounded(5, 4);
        world.found();
        world.run_for(4 * PERIOD_MS);
        let mistake = world.amend_delta(delta_ms);
        world.say(0, 5..9, &mistake);
        world.run_for(6 * PERIOD_MS);
        assert_eq!(world.rosters.newest().consensus_delta_ms, DELTA_MS);
        let correction = world.amend_delta(DELTA_MS);
        world.say(0, 5..9, &correction);
        assert!(world.run_until(90 * PERIOD_MS, |world| world.log(5).generation() == 2));
    }
}

/// A lying leader pads a proposal with junk votes to the largest size that a message may have, for the
/// honest to pass on to each other.
#[test]
fn c4_a_fat_proposal_is_passed_on_as_its_heading_alone() {
    let mut world = World::unfounded(5, 4);
    world.corrupt([5]);
    world.run_to_turn_of(5);
    let junk = Signatures((0..=243).map(|seat| (seat, Signature::from_bytes(&[1; 64]))).collect());
    let entry = Entry { slot: 0, generation: 0, time_ms: 0, deed: Deed::Failure };
    let record = Record { entry, state: State::default() };
    let motion = |slot| {
        let (span, value, votes) = (Span::one(slot), record.clone(), junk.clone());
        Motion::Cited(span, Backed { span, round: 1, generation: 0, value, votes })
    };
    let motions = (0..consensus::MAX_MOTIONS as u64).map(motion).collect();
    let proposal = consensus::Proposal { round: world.round(), generation: 0, motions };
    let fat = on_records(consensus::Message::Proposal(world.signed(5, proposal)));
    assert!((MAX_MESSAGE_BYTES * 9 / 10..=MAX_MESSAGE_BYTES).contains(&fat.encode().len()));

    world.sent.clear();
    world.say(5, 6..9, &fat);
    world.run_for(ROUND_MS);
    let bytes: usize = world.sent.iter().map(|it| it.to.len() * it.message.encode().len()).sum();
    assert!(bytes < MAX_MESSAGE_BYTES / 10, "the honest sent {bytes} bytes");
    let headings = world.sent.iter().filter(|sent| match &sent.message {
        Message::ToWitness(ToWitness::Records(it)) => matches!(**it, consensus::Message::Seen(_)),
        _ => false,
    });
    assert_eq!(headings.count(), 3, "each has taken the proposal in");
}
