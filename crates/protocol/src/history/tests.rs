//! What a node believes of the past, and when it has heard enough to take part.

use super::*;
use crate::fixture::{Reach, grounded, proposed, settled, witness};

fn check(reach: &Reach, outcomes: Outcomes) -> Result<Vec<Learned>, Offence> {
    let known = &reach.known;
    known.history.check(outcomes, (&known.rosters, known.log.key().unwrap()), &reach.archive)
}

fn permit(reach: &Reach) -> Outcomes {
    let (roster, epoch) = (reach.known.rosters.charter(), reach.first_epoch());
    let permit = settled(roster, Span::one(epoch), proposed(roster, epoch, 100));
    Outcomes { settled: vec![permit], ..Outcomes::default() }
}

#[test]
fn a_reading_or_a_page_is_believed_only_with_the_groups_signature() {
    let mut reach = Reach::founded(4);
    let (page, charter) = (reach.fill_page(), reach.known.rosters.charter());
    let signature =
        reach.sign(Reading::new(charter.reach, charter.schedule, 7, 100).message().as_bytes());
    let learns = |it: Learned| check(&reach, it.into()).map(|learned| learned.len());
    assert_eq!(learns(Learned::Signed { epoch: 7, level_mm: 100, signature }), Ok(1));
    assert_eq!(learns(Learned::Signed { epoch: 7, level_mm: 9, signature }), Err(Offence::Forged));
    assert_eq!(learns(Learned::Page(reach.signed(page.clone()).into())), Ok(1));
    assert_eq!(learns(Learned::Page(SignedPage { page, signature }.into())), Err(Offence::Forged));
}

#[test]
fn k7_under_a_signed_page_no_word_of_the_witnesses_counts() {
    let mut reach = Reach::founded(4);
    let page = reach.fill_page();
    reach.archive.outcomes.clear();
    assert_eq!(check(&reach, permit(&reach)).unwrap().len(), 1);
    reach.archive.pages.push(reach.signed(page));
    assert_eq!(check(&reach, permit(&reach)), Ok(vec![]));
}

#[test]
fn s4_a_witness_keeps_a_permit_across_a_restart_until_it_is_signed() {
    let mut reach = Reach::founded(4);
    let (learned, epoch) = (check(&reach, permit(&reach)).unwrap(), reach.first_epoch());
    let [Action::Put(label, value)] = &reach.known.history.keep(learned, &reach.archive)[..] else {
        panic!("it is not saved")
    };
    let saved = Saved::from([(label.clone(), value.clone())]);
    let mut restarted = History::new(true, &saved, &reach.known.rosters);
    assert!(restarted.forget(&reach.archive).is_empty() && restarted.permit(epoch).is_some());
    let signature = Signature::from_bytes(&[0; 64]);
    reach.archive.outcomes.insert(epoch, Outcome::Signed { level_mm: 100, signature });
    assert!(matches!(&restarted.forget(&reach.archive)[..], [Action::Erase(it)] if it == label));
}

#[test]
fn c2_a_proof_of_missed_replaces_no_reading_and_raises_the_alarm() {
    let mut reach = Reach::founded(4);
    let signature = Signature::from_bytes(&[0; 64]);
    reach.archive.outcomes.insert(7, Outcome::Signed { level_mm: 100, signature });
    let missed =
        settled(reach.known.rosters.charter(), Span { first: 7, last: 8 }, Verdict::Missed);
    let learned = vec![Learned::Settled(Proof::Missed(missed))];
    let actions = reach.known.history.keep(learned, &reach.archive);
    assert!(actions.iter().any(|it| matches!(it, Action::Notice(Severity::Alarm, _))));
    assert!(matches!(actions.last(), Some(Action::Record(it)) if *it == [(8, Outcome::Missed)]));
}

#[test]
fn a_saved_permit_whose_span_is_damaged_counts_as_lost() {
    let reach = Reach::founded(4);
    let (mut settled, epoch) = (permit(&reach).settled.remove(0), reach.first_epoch());
    settled.span.last = u64::MAX;
    let saved = Saved::from([(label(epoch), encode(&settled).into())]);
    assert!(History::new(true, &saved, &reach.known.rosters).permit(epoch).is_none());
}

#[test]
fn a_proof_of_missed_goes_to_the_archive_before_its_outcome_and_is_answered_from_there() {
    let (mut reach, span) = (Reach::founded(4), Span { first: 7, last: 8 });
    let missed = settled(reach.known.rosters.charter(), span, Verdict::Missed);
    let learned = vec![Learned::Settled(Proof::Missed(missed.clone()))];
    let actions = reach.known.history.keep(learned, &reach.archive);
    let [Action::RecordMissed(proofs), Action::Record(_)] = &actions[..] else {
        panic!("an outage would grow the node's own state")
    };
    let answer = |reach: &Reach| reach.known.history.answer(span, &reach.archive).unwrap().settled;
    assert_eq!(answer(&reach), []);
    reach.archive.missed.clone_from(proofs);
    assert_eq!(answer(&reach), [missed]);
}

#[test]
fn h1_a_gap_under_a_page_that_nobody_has_signed_is_asked_for_at_once() {
    let mut reach = Reach::founded(4);
    let page = reach.fill_page();
    let (gap, first_unpaged) = (page.first_epoch + 3, page.first_epoch + Page::EPOCHS);
    reach.archive.outcomes.remove(&gap);
    let (roster, peers) = (reach.known.rosters.charter(), [0, 1, 2, 3].map(|it| witness(it).key()));
    let horizon = Horizon {
        first_epoch: page.first_epoch,
        first_unpaged,
        resumed_from: 0,
        being_signed: None,
    };
    let (mut searches, began_ms) = (Searches::new(0), roster.schedule.tick_ms(first_unpaged + 1));
    let mut times_ms = (began_ms..began_ms + roster.schedule.period_ms).step_by(10);
    assert!(times_ms.any(|now_ms| {
        let asks = searches.wake(now_ms, roster, (horizon, None), (&peers, &[]), &reach.archive);
        asks.iter().any(|(_, span)| span.overlaps(Span::one(gap)))
    }));
}

#[test]
fn a7_the_first_two_levels_proposals_are_kept_across_a_restart_until_the_epoch_is_signed() {
    let mut reach = Reach::founded(4);
    let (roster, epoch) = (reach.known.rosters.charter(), reach.first_epoch());
    let saves = [100, 100, 101, 102].map(|level_mm| {
        reach.known.history.proposals.add(grounded(roster, epoch, level_mm).proposal)
    });
    let [Some(_), None, Some(Action::Put(label, value)), None] = saves else {
        panic!("other saves")
    };
    let mut restarted = History::new(true, &Saved::from([(label, value)]), &reach.known.rosters);
    let signed = Outcome::Signed { level_mm: 100, signature: Signature::from_bytes(&[0; 64]) };
    let kept = [Outcome::Missed, signed].map(|outcome| {
        reach.archive.outcomes.insert(epoch, outcome);
        restarted.forget_proposals(&reach.known.log, &reach.archive);
        Vec::from_iter(restarted.proposals.of(epoch).map(|it| it.level_mm))
    });
    assert_eq!(kept, [vec![100, 101], vec![]]);
}
