//! How a witness answers echoes, and what two proposals for one epoch change.

use basin_reading::{Outcome, Signature};

use super::*;
use crate::agreement::Grounded;
use crate::wire::Conflict;

fn level(reach: &Reach, level_mm: i32) -> Grounded {
    grounded(reach.known.rosters.charter(), reach.first_epoch(), level_mm)
}

/// What the witness sends when station 0 echoes. It saves what it should, and none of that comes first.
fn answers(reach: &mut Reach, conflicts: &mut Conflicts, echo: &Echo) -> Vec<Message> {
    let effects = conflicts.on_echo(reach.view(), station(0).key(), echo).unwrap();
    assert!(effects.is_sorted_by_key(|it| matches!(it, Effect::Proposed(_))));
    let carry_out = |effect| match effect {
        Effect::Proposed(it) => reach.known.history.proposals.add(it).and(None),
        Effect::Send(_, message) | Effect::SendOn(_, _, message) => Some(message),
        _ => panic!("an echo leads to nothing else"),
    };
    effects.into_iter().filter_map(carry_out).collect()
}

fn echo(reach: &mut Reach, level_mm: i32, with_prevotes: bool) -> Vec<Message> {
    let echo = Echo::of(&level(reach, level_mm), with_prevotes);
    answers(reach, &mut Conflicts::default(), &echo)
}

fn shown(conflict: Conflict) -> Message {
    Message::ToStation(ToStation::Conflict(conflict))
}

fn signed() -> Outcome {
    Outcome::Signed { level_mm: 100, signature: Signature::from_bytes(&[0; 64]) }
}

#[test]
fn a7_a_witness_asks_for_a_proposal_that_it_lacks_and_answers_every_other_levels_echo() {
    let reach = &mut Reach::founded(4);
    let ask = Message::ToStation(ToStation::AskPrevotes(reach.first_epoch()));
    let [first, second] = [100, 101].map(|level_mm| level(reach, level_mm).proposal);
    let both = Message::ToWitness(ToWitness::Rivals(vec![second.clone(), first.clone()]));
    let [first, second] = [first, second].map(|it| shown(Conflict::Rival(it)));
    reach.now_ms += DAY_MS;
    assert_eq!(echo(reach, 100, false), vec![ask.clone()]);
    assert_eq!(echo(reach, 100, true), vec![first.clone()], "all stations are shown it");
    assert_eq!(echo(reach, 100, false), []);
    assert_eq!(echo(reach, 101, false), [first.clone(), ask]);
    assert_eq!(echo(reach, 101, true), [first.clone(), second.clone(), both]);
    assert_eq!([echo(reach, 100, true), echo(reach, 102, true)], [[second], [first]]);
}

#[test]
fn a7_a_forged_proposal_or_one_of_a_far_epoch_is_not_saved() {
    let reach = &mut Reach::founded(4);
    let mut forged = Echo::of(&level(reach, 100), true);
    forged.proposal.level_mm += 1;
    let refusal = Conflicts::default().on_echo(reach.view(), station(0).key(), &forged).err();
    assert_eq!(refusal, Some(Offence::Forged));
    let epoch = reach.view().last_epoch_to_hear_of() + 1;
    let far = Echo::of(&grounded(reach.known.rosters.charter(), epoch, 100), true);
    assert_eq!(answers(reach, &mut Conflicts::default(), &far), []);
}

#[test]
fn a7_retired_witnesses_make_no_rival_unless_the_roster_that_retires_them_came_late() {
    let counts = [DELTA_MS, DELTA_MS - 1].map(|before_the_tick_ms| {
        let reach = &mut Reach::founded(4);
        let (epoch, rosters) = (reach.first_epoch(), &mut reach.known.rosters);
        let change = Change::Settings(rosters.charter().settings);
        let next = amend(rosters, epoch - 1, change.clone());
        let last = crate::fixture::enacted(&next, epoch, change, &crate::fixture::authority());
        rosters.add(&last, reach.now_ms - before_the_tick_ms).unwrap();
        !echo(reach, 100, true).is_empty()
    });
    assert_eq!(counts, [false, true]);
}

#[test]
fn a7_an_echo_is_answered_with_the_reading_or_once_an_epoch_with_the_record_of_its_page() {
    let reach = &mut Reach::founded(4);
    reach.archive.outcomes.insert(reach.first_epoch(), signed());
    let (epoch, signature) = (reach.first_epoch(), Signature::from_bytes(&[0; 64]));
    assert_eq!(
        echo(reach, 101, false),
        [shown(Conflict::Signed { epoch, level_mm: 100, signature })]
    );

    let page = reach.fill_page();
    reach.settle(Deed::Page(Box::new(page), Vec::new()));
    let record = shown(Conflict::Paged(Box::new(reach.known.log.head().unwrap().clone())));
    let (conflicts, echo) = (&mut Conflicts::default(), Echo::of(&level(reach, 101), true));
    let answered = [0, 0, PERIOD_MS].map(|later_ms| {
        reach.now_ms += later_ms;
        answers(reach, conflicts, &echo)
    });
    assert_eq!(answered, [vec![record.clone()], vec![], vec![record]]);
}

/// What witness 0 does when a precommit of round 0 shows it the prevotes for level 100.
fn on_prevotes(reach: &Reach, has_opened_the_epoch: bool) -> Vec<&'static str> {
    use consensus::{Message::Precommit, Phase, Vote};
    let (roster, mut own) =
        (reach.known.rosters.charter(), Witness::new(witness(0), &Saved::new(), 0));
    if has_opened_the_epoch {
        own.wake(reach.view());
    }
    let mut lock = settled(roster, Span::one(reach.first_epoch()), first_level(reach));
    let precommit = lock.votes.0[&0];
    lock.votes = signatures(&Vote(Phase::Prevote, lock.ballot()), roster.scope, witness, 0..3);
    let message = ToWitness::Epochs(Precommit(lock, precommit));
    let effects = own.receive(reach.view(), witness(0).key(), message).unwrap();
    let name = |effect| match effect {
        Effect::Proposed(_) => Some("save"),
        Effect::Send(_, Message::ToStation(ToStation::Conflict(_))) => Some("show"),
        Effect::Send(_, Message::ToWitness(ToWitness::Epochs(Precommit(..)))) => Some("precommit"),
        _ => None,
    };
    effects.into_iter().filter_map(name).collect()
}

#[test]
fn c2_a_precommit_of_round_0_follows_its_saved_proposal_even_in_an_epoch_that_is_shed() {
    let reach = &Reach::founded(4);
    assert_eq!(on_prevotes(reach, true), ["save", "precommit"]);
    assert_eq!(on_prevotes(reach, false), ["show", "save", "precommit"]);
}

#[test]
fn c2_a_witness_that_knows_a_rival_makes_no_precommit_in_round_0() {
    let reach = &mut Reach::founded(4);
    echo(reach, 101, true);
    assert_eq!(on_prevotes(reach, true), ["save"]);
}

fn with_a_permit() -> (Reach, Epoch) {
    let mut reach = Reach::founded(4);
    let first = reach.first_epoch();
    let permit = settled(reach.known.rosters.charter(), Span::one(first), first_level(&reach));
    let permit = Learned::Settled(Proof::of_checked(permit, &reach.known.rosters));
    reach.known.history.keep(vec![permit], &reach.archive);
    (reach, first)
}

#[test]
fn c6_a_permit_that_later_rosters_disallow_holds_up_no_level() {
    let (mut reach, first) = with_a_permit();
    let allows_a_level = [first - 1, first].map(|from_epoch| {
        let change = Change::Settings(reach.known.rosters.charter().settings);
        amend(&mut reach.known.rosters, from_epoch, change);
        awaited_by(reach.view(), first + 1).is_none()
    });
    assert_eq!(allows_a_level, [false, true]);
}

#[test]
fn c6_an_unsigned_permit_holds_up_levels_unless_it_has_two_proposals() {
    let (ref mut reach, first) = with_a_permit();
    let awaited = [100, 101].map(|level_mm| {
        echo(reach, level_mm, true);
        awaited_by(reach.view(), first + 1)
    });
    assert_eq!(awaited, [Some(first), None]);
}

#[test]
fn c6_an_open_epoch_holds_up_levels_however_old_it_is_unless_a_later_one_is_signed() {
    let mut reach = Reach::founded(4);
    let (first, now) = (reach.first_epoch(), reach.first_epoch() + 1000);
    reach.archive.outcomes.extend((first + 1..now).map(|it| (it, Outcome::Missed)));
    assert_eq!(awaited_by(reach.view(), now), Some(first));
    reach.archive.outcomes.insert(now - 2, signed());
    assert_eq!(awaited_by(reach.view(), now), None);
}

/// That takes too many faults. Liars may have shown its reading to a client, so it is still signed (S4).
#[test]
fn c6_a_permit_of_an_undecided_epoch_holds_up_no_level() {
    let (mut reach, first) = with_a_permit();
    let proof = settled(reach.known.rosters.charter(), Span::one(first), Verdict::Undecided);
    reach.known.history.keep(vec![Learned::Settled(Proof::Undecided(proof))], &reach.archive);
    assert_eq!(awaited_by(reach.view(), first + 1), None);
}
