use std::collections::BTreeSet;

use super::*;
use crate::fixture::{PERIOD_MS, Reach, amend, member, rosters, settled, station, witness};
use crate::roster::Change;

impl Recovery {
    pub(crate) fn lose(&mut self, lock: &Lock<Verdict>) {
        self.lacking.add(Run::of(lock));
    }
}

#[test]
fn c5_it_takes_a_quorum_of_answers_to_this_very_greeting() {
    let (rosters, mut greeting) = (rosters(5, 4), Greeting::new(witness(0).key(), 7));
    let [first, second] = [1, 2].map(|index| witness(index).key());
    greeting.set_peers(&BTreeSet::from([first, second]));
    assert!(greeting.awaits(&first, 7) && !greeting.awaits(&first, 6));
    greeting.on_whole(first);
    greeting.on_part(&second, 9);
    assert!(!greeting.has_heard_witnesses(rosters.charter()));
    assert_eq!(greeting.wake(0, rosters.charter()), [(second, 7, 9)]);
    greeting.on_whole(second);
    assert!(greeting.has_heard_witnesses(rosters.charter()));
}

#[test]
fn c5_an_older_lock_does_not_make_up_for_a_lost_one() {
    let reach = &mut Reach::founded(4);
    let span = Span::one(reach.first_epoch());
    let lost = Lock { round: 8, ..settled(reach.known.rosters.charter(), span, Verdict::Missed) };
    let recovery = &mut reach.known.recovery;
    recovery.lose(&lost);
    let lacks_it = [7, 8].map(|round| {
        recovery.hold((&[Lock { round, ..lost.clone() }], &[]));
        recovery.lacks_a_lock_on(span)
    });
    assert_eq!(lacks_it, [true, false]);
}

#[test]
fn c5_the_rest_of_an_answer_is_asked_for_once_the_clock_gets_there() {
    let (peer, mut greeting) = (witness(1).key(), Greeting::new(witness(0).key(), 7));
    greeting.put_off(peer, 100);
    let is_awaited =
        [99, 100].map(|horizon| greeting.take_up(horizon) && greeting.awaits(&peer, 7));
    assert_eq!(is_awaited, [false, true]);
}

/// Whether witness 0 votes on the log after a start, if the next witnesses answer so.
fn votes_after(witnesses: u8, has_lost_a_lock: bool, answers: &[Memory]) -> bool {
    let reach = &mut Reach::of(5, witnesses);
    reach.now_ms += 2 * PERIOD_MS;
    let (recovery, at) = reach.known.recovering(reach.view().now, &reach.archive);
    (recovery.sureness, recovery.has_a_pinned_key) = (Sureness::default(), true);
    recovery.lacking_slots_before = at.log.next_slot() + u64::from(has_lost_a_lock);
    for (index, answer) in (1..).zip(answers) {
        recovery.on_answer_about_the_log(witness(index).key(), *answer);
    }
    recovery.review(at);
    reach.view().may_vote(Slots::NextRecord)
}

#[test]
fn c7_it_takes_enough_sure_witnesses_or_all_the_others() {
    use Memory::{Lost, Sure, Unsure};
    for (witnesses, enough) in [(3, 2), (4, 3), (5, 3), (6, 4), (7, 5)] {
        for has_lost_a_lock in [false, true] {
            let votes = |answers: &[Memory]| votes_after(witnesses, has_lost_a_lock, answers);
            assert!(votes(&vec![Sure; enough]) && !votes(&vec![Sure; enough - 1]));
            let mut all = vec![Unsure; usize::from(witnesses) - 1];
            assert!(votes(&all) && !votes(&all[1..]));
            all[0] = Lost;
            assert_eq!(votes(&all), !has_lost_a_lock);
        }
    }
    assert!(!votes_after(5, false, &[Sure, Sure, Unsure]));
}

#[test]
fn c7_the_others_are_asked_only_when_every_round_from_before_the_start_is_over() {
    let reach = &mut Reach::of(5, 5);
    reach.known.started = reach.view().now;
    reach.known.recovery.sureness = Sureness::default();
    let asked = [2 * PERIOD_MS - 1, 1].map(|ms| {
        reach.now_ms += ms;
        let (recovery, at) = reach.known.recovering(reach.view().now, &reach.archive);
        recovery.ask_about_the_log(at).0.len()
    });
    assert_eq!(asked, [0, 4]);
}

#[test]
fn c5_a_recovery_makes_a_witness_whole_whatever_it_has_forgotten() {
    let reach = &mut Reach::founded(4);
    let slots = [Slots::NextRecord, Slots::Epochs(Span::one(reach.first_epoch()))];
    let recovery = &mut reach.known.recovery;
    (recovery.mark.standing, recovery.mark.log_before_ms) = (Standing::Unmarked, u64::MAX);
    (recovery.lacking, recovery.lacking_slots_before) = (LockRounds::any_before(u64::MAX), 99);
    assert_eq!(slots.map(|it| reach.view().may_vote(it)), [false; 2]);
    reach.known.recovery.make_whole();
    assert_eq!(slots.map(|it| reach.view().may_vote(it)), [true; 2]);
    assert!(reach.known.recovery.is_unsaved());
}

#[test]
fn c5_the_longest_mark_fits_its_copy() {
    // No time in milliseconds is so late, and so no epoch is.
    let late = 1 << 48;
    let mut mark = Mark {
        saves: late,
        standing: Standing::Undated { since_ms: late },
        slots_before: late,
        slot_round: u64::MAX,
        log_before_ms: late,
        ..Mark::default()
    };
    (0..99).for_each(|it| mark.epochs.add(Run::any(Span::one(late + 2 * it))));
    let Some(Action::Put(_, bytes)) = mark.writes().pop() else { panic!("no mark") };
    assert!(bytes.len() <= usize::from(u8::MAX));
}

#[test]
fn c5_each_field_of_a_mark_keeps_its_place() {
    let mut mark = Mark {
        saves: 1_799_061_725_937,
        standing: Standing::Undated { since_ms: 2 },
        epochs: LockRounds::default(),
        slots_before: 6,
        slot_round: 7,
        log_before_ms: 8,
        reported_before: 9,
        signed_before: 10,
        forgotten_reports_before: 11,
        forgotten_before: 12,
        sampled: Sampled::default(),
    };
    mark.epochs.add(Run { span: Span { first: 3, last: 4 }, round: 5, is_missed: true });
    let Some(Action::Put(_, bytes)) = mark.writes().pop() else { panic!("no mark") };
    let line = format!("format-6 mark {}\n", hex::encode(&*bytes));
    assert!(include_str!("../../tests/golden/saved.txt").contains(&line), "{line}");
}

/// Three of five stations have left, and could still sign by the founding's sharing.
#[test]
fn c5_the_signers_of_an_epoch_include_those_who_have_left_with_a_share() {
    let reach = &mut Reach::founded(4);
    let epoch = reach.first_epoch() + 9;
    for seat in 0..3 {
        let (outgoing, incoming) = (station(seat).key(), member(station(seat + 5).key()));
        let swap = Change::SwapStation { outgoing, incoming };
        amend(&mut reach.known.rosters, epoch - 3 + u64::from(seat), swap);
    }
    let is_enough = [3, 2].map(|first| {
        reach.act_as(witness(0).key(), (first..8).map(|seat| station(seat).key()));
        reach.known.recovery.has_heard_the_signers(reach.view().situation(), epoch)
    });
    assert_eq!(is_enough, [false, true]);
}
