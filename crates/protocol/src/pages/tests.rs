//! A page, as a witness proposes and judges it, and as a station checks it.

use basin_reading::Outcome;

use super::*;
use crate::fixture::{PERIOD_MS, Reach, amend, station, witness};
use crate::history::PATIENCE_EPOCHS;
use crate::roster::Change;

fn scores(reach: &Reach, page: &Page, seat: u8, off_mm: u16) -> Signed<Scores> {
    let (author, scores) = (station(seat), vec![Score { off_mm, ..Score::default() }; 5]);
    let scores =
        Scores { author: author.key(), last_epoch: page.last_epoch, generation: 0, scores };
    Signed::new(scores, reach.known.rosters.charter().scope, &author)
}

/// Whether a page with just these opinions is prevoted.
fn passes(reach: &Reach, page: &Page, opinions: &[Signed<Scores>]) -> bool {
    let scorecard = scorecard(reach.known.rosters.charter(), &reach.known.log, opinions);
    approves(&reach.situation(), &Page { scorecard, ..page.clone() }, opinions)
}

#[test]
fn k7_a_page_that_hides_or_invents_an_epoch_passes_neither_a_station_nor_a_witness() {
    let mut reach = Reach::founded(4);
    let page = reach.fill_page();
    let verdicts = |page: &Page| {
        let Reach { known, archive, .. } = &reach;
        [is_true(page, known.rosters.charter(), &known.log, archive), passes(&reach, page, &[])]
    };
    assert_eq!((verdicts(&page), &page.missed), ([true; 2], &vec![page.first_epoch]));
    assert_eq!(verdicts(&Page { missed: vec![], ..page.clone() }), [false; 2]);
    assert_eq!(verdicts(&Page { readings: [0; 32], ..page.clone() }), [false; 2]);
    assert_eq!(verdicts(&Page { previous: [1; 32], ..page.clone() }), [false; 2]);
}

#[test]
fn k7_a_page_waits_for_every_outcome_and_for_the_signature_of_the_last() {
    let mut reach = Reach::founded(4);
    let first = reach.fill_page();
    reach.settle(Deed::Page(Box::new(first.clone()), vec![]));
    let epochs = first.last_epoch + 1..=first.last_epoch + Page::EPOCHS;
    reach.archive.outcomes.extend(epochs.map(|epoch| (epoch, Outcome::Missed)));
    assert_eq!(propose(&reach.situation()), None);
    reach.archive.pages.push(reach.signed(first.clone()));
    let second = propose(&reach.situation());
    assert!(matches!(second, Some(Deed::Page(it, _)) if it.previous == first.digest()));
    reach.archive.outcomes.remove(&(first.last_epoch + 2));
    assert_eq!(propose(&reach.situation()), None);
}

#[test]
fn k7_a_page_is_blank_only_if_every_epoch_is_missed_and_of_the_same_roster() {
    let mut reach = Reach::founded(4);
    let page = reach.fill_page();
    let start = |blank: u64| page.first_epoch + blank * Page::EPOCHS;
    reach.archive.outcomes.extend((start(1)..start(6) - 1).map(|epoch| (epoch, Outcome::Missed)));
    let blanks = |reach: &Reach| blanks_after(&reach.situation(), &page);
    assert_eq!(blanks(&reach), 4);
    let undecided = Page { undecided: vec![page.last_epoch], ..page.clone() };
    assert_eq!(blanks_after(&reach.situation(), &undecided), 0);
    amend(&mut reach.known.rosters, start(5) - 1, Change::RemoveWitness(witness(3).key()));
    assert_eq!(blanks(&reach), 3);
    let reading = reach.archive.outcomes[&page.last_epoch];
    reach.archive.outcomes.insert(start(3) + 9, reading);
    assert_eq!(blanks(&reach), 2);
}

#[test]
fn k7_a_blank_page_is_settled_only_within_its_record_and_after_the_page_before() {
    let mut reach = Reach::founded(4);
    let page = reach.fill_page();
    let next = page.last_epoch + 1;
    reach.settle(Deed::Pages(Box::new(page.clone()), vec![], 1));
    let from = |reach: &Reach, epoch| super::settled(epoch, &reach.known.log, &reach.archive);
    assert_eq!(from(&reach, next), None);
    reach.archive.pages.push(reach.signed(page.clone()));
    let blank = from(&reach, next).unwrap();
    assert_eq!((blank.previous, blank.missed.len()), (page.digest(), 72));
    assert_eq!(from(&reach, next - 1), None);
    reach.archive.pages.push(reach.signed(blank));
    assert_eq!(from(&reach, next + Page::EPOCHS), None);
    assert_eq!(unsigned(&reach.known.log, &reach.archive), None);
}

#[test]
fn k7_a_leader_can_neither_forge_nor_repeat_a_score_nor_leave_out_one_that_was_posted() {
    let mut reach = Reach::founded(4);
    let page = reach.fill_page();
    let [first, second] = [0, 1].map(|seat| scores(&reach, &page, seat, 9));
    let forged = Signed { signature: first.signature, ..second.clone() };
    assert!(passes(&reach, &page, &[first.clone(), second.clone()]));
    assert!(!passes(&reach, &page, &[first.clone(), forged]));
    assert!(!passes(&reach, &page, &[first.clone(), first.clone()]));
    reach.post(Post::Scores(second));
    assert!(passes(&reach, &page, std::slice::from_ref(&first)), "the leader may not have it yet");
    reach.now_ms += PERIOD_MS;
    assert!(!passes(&reach, &page, &[first]));
}

fn wait(reach: &mut Reach, now: Epoch) {
    let (first, known) = (reach.first_epoch(), &mut reach.known);
    known.wait.update((now, true), (first, 0), &known.rosters, &reach.archive);
}

#[test]
fn k8_a_witness_prevotes_an_undecided_epoch_only_after_its_own_wait_and_if_it_knows_nothing() {
    let mut reach = Reach::founded(4);
    let (first, epoch) = (reach.first_epoch(), reach.first_epoch() + 1);
    let page = reach.fill_page_but(epoch);
    let outcome = reach.archive.outcomes.remove(&epoch).unwrap();
    // Another epoch is open, so that the wait does not end with this one's outcome.
    reach.archive.outcomes.extend((page.last_epoch + 2..first + 200).map(|it| (it, outcome)));
    for now in first + 80..=first + 80 + PATIENCE_EPOCHS {
        assert!(!passes(&reach, &page, &[]));
        wait(&mut reach, now);
    }
    assert!(passes(&reach, &page, &[]));
    reach.archive.outcomes.insert(epoch, outcome);
    assert!(!passes(&reach, &page, &[]));
}
