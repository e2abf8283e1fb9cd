//! When a whole station gives its share of a reading, and what it saves first.

mod bench;

use basin_reading::{Outcome, Reading};

use self::bench::Bench;
use self::bench::Did::{self, *};
use crate::Event;
use crate::agreement::Grounded;
use crate::consensus::{Phase, Vote};
use crate::fixture::{DELTA_MS, PERIOD_MS, Reach, amend, decided, signatures, witness};
use crate::log::Deed;
use crate::machine::Label;
use crate::offence::Offence;
use crate::roster::Change;
use crate::statement::encode;
use crate::time::MAX_LEAD_EPOCHS;
use crate::verdict::{Precommits, Verdict};
use crate::wire::{Conflict, Message, ShownPermit, ToStation};

#[test]
fn a6_a_share_follows_the_echo_by_delta_and_the_saved_permit() {
    let mut bench = Bench::new().called();
    assert_eq!(bench.run(DELTA_MS), []);
    assert_eq!(bench.run(1), [Share]);
}

#[test]
fn a5_only_every_witnesss_precommit_in_round_0_stands_for_the_prevotes() {
    let show = |round, voters| {
        let mut bench = Bench::new();
        let (mut shown, scope) = (bench.grounded(7), bench.roster().scope);
        let Vote(_, mut ballot) = shown.proposal.prevote();
        (ballot.round, shown.proposal.prevotes) = (round, Default::default());
        let votes = signatures(&Vote(Phase::Precommit, ballot), scope, witness, 0..voters);
        let precommits = Precommits { level_mm: 7, round, generation: 0, votes };
        bench.show(ToStation::Proposal(shown, Some(precommits)))
    };
    assert_eq!(show(0, 4), [Echo(7), SaveProposals, SavePermit]);
    assert_eq!([show(0, 3), show(1, 4)], [[Blame(Offence::Forged)], [Blame(Offence::Forged)]]);
}

#[test]
fn a6_only_every_witnesss_precommit_in_round_0_of_the_open_epoch_spares_the_wait() {
    assert!(Bench::new().signs_at_once(|_| {}));
    assert!(!Bench::new().signs_at_once(|it| it.round = 8 * DELTA_MS));
    let mut bench = Bench::new();
    bench.run(PERIOD_MS);
    assert!(!bench.signs_at_once(|_| {}));
}

#[test]
fn a6_a_permit_spares_the_wait_only_under_the_epochs_roster_if_that_was_known_before_the_tick() {
    let signs_at_once = |before_the_tick_ms, generation| {
        let mut bench = Bench::new();
        bench.epoch += 1;
        bench.run(PERIOD_MS - before_the_tick_ms);
        let roster = bench.amend(bench.epoch);
        bench.hear(roster);
        bench.run(before_the_tick_ms + DELTA_MS);
        bench.signs_at_once(|it| it.generation = generation)
    };
    assert!(signs_at_once(DELTA_MS, 1));
    assert!(!signs_at_once(DELTA_MS - 1, 1) && !signs_at_once(DELTA_MS, 0));
}

#[test]
fn a6_a_witness_that_the_station_dials_and_the_permit_lacks_keeps_the_wait() {
    let mut bench = Bench::new();
    let change = Change::AddWitness(crate::fixture::member(witness(4).key()));
    let coming = amend(&mut bench.reach.known.rosters, bench.epoch + 9, change);
    bench.hear(Message::Rosters(Vec::from_iter(coming.amendment.clone())));
    bench.witnesses = 5;
    assert!(!bench.signs_at_once(|_| {}));
}

#[test]
fn a6_the_wait_counts_from_when_the_echo_has_left() {
    let mut bench = Bench::new().called();
    // The driver syncs for so long before it sends the echo, and wakes the station.
    bench.reach.now_ms += 50;
    assert_eq!(bench.run(DELTA_MS), []);
    assert_eq!(bench.run(1), [Share]);
}

#[test]
fn a6_a_wall_clock_that_steps_ahead_does_not_shorten_the_wait() {
    let mut bench = Bench::new().called();
    bench.run(0);
    bench.step_ms = 2 * DELTA_MS;
    assert_eq!(bench.run(DELTA_MS), []);
    assert_eq!(bench.run(1), [Share]);
}

#[test]
fn a6_a_rival_stops_the_share_and_is_shown_to_the_caller() {
    let mut bench = Bench::new().called();
    bench.run(DELTA_MS);
    assert_eq!(bench.show(bench.rival(8)), [SaveProposals, ShowRivals(vec![7, 8])]);
    assert_eq!(bench.wait(), []);
    assert_eq!(bench.call(bench.precommits(7)), [ShowRivals(vec![7, 8])]);
}

#[test]
fn a6_a_station_that_was_paused_reads_all_its_mail_before_it_signs() {
    let mut bench = Bench::new().called();
    bench.run(0);
    bench.reach.now_ms += 3 * DELTA_MS;
    assert_eq!(bench.call(bench.precommits(7)), []);
    bench.show(bench.rival(8));
    assert_eq!(bench.wait(), []);
}

/// The driver has read the socket for another timer's sake, and stalls before it reads the clock.
#[test]
fn a6_a_stall_between_the_mail_and_the_wake_leaves_no_rival_unread() {
    let mut bench = Bench::new().called();
    bench.run(0);
    bench.reach.now_ms += 3 * DELTA_MS;
    assert_eq!(bench.handle(Event::Wake), []);
    bench.show(bench.rival(8));
    assert_eq!(bench.wait(), []);
}

#[test]
fn a6_only_a_genuine_and_sound_proposal_is_echoed_and_only_the_first() {
    let mut bench = Bench::new();
    let with = |level_mm, seats: &[_]| {
        let reports = crate::fixture::grounds(bench.roster(), (bench.epoch, level_mm), seats);
        Box::new(Grounded { reports, ..*bench.grounded(7) })
    };
    let mut unproposed = bench.grounded(7);
    unproposed.proposal.prevotes.0.pop_last();
    let spoiled = [
        (unproposed, Offence::Signers),
        (with(7, &[(0, 0), (1, 1)]), Offence::Unsound),
        (with(7, &[(0, 1), (1, 1), (2, 2)]), Offence::Forged),
        (with(8, &[(0, 0), (1, 1), (2, 2)]), Offence::Unsound),
    ];
    for (shown, offence) in spoiled {
        assert_eq!(bench.show(ToStation::Proposal(shown.clone(), None)), [Blame(offence)]);
        assert_eq!(bench.invite(Some(bench.whole(Verdict::Level(shown)))), [Blame(offence)]);
    }
    let did = [7, 7, 8, 9].map(|level_mm| bench.propose(level_mm));
    assert_eq!(did, [vec![Echo(7), SaveProposals], vec![], vec![SaveProposals], vec![]]);
}

#[test]
fn a6_a_question_for_the_prevotes_restarts_the_wait_but_only_once() {
    let mut bench = Bench::new().called();
    for answer in [vec![EchoWithPrevotes(7)], vec![]] {
        assert_eq!(bench.run(DELTA_MS), []);
        assert_eq!(bench.show(ToStation::AskPrevotes(bench.epoch)), answer);
    }
    assert_eq!(bench.run(1), [Share]);
}

#[test]
fn a6_the_first_echo_carries_the_prevotes_once_there_is_no_time_for_a_second_wait() {
    let echoes = [2 * DELTA_MS - 1, 2 * DELTA_MS].map(|after_ms| {
        let mut bench = Bench::new();
        let instance = crate::agreement::Instance::new(bench.epoch, &bench.reach.known.rosters);
        bench.reach.now_ms = instance.last_call_ms() + after_ms;
        bench.show(ToStation::Proposal(bench.grounded(7), None)).remove(0)
    });
    assert_eq!(echoes, [Echo(7), EchoWithPrevotes(7)]);
}

#[test]
fn a6_a_late_signer_echoes_with_the_prevotes_and_waits_too() {
    let mut bench = Bench::new();
    bench.reach.now_ms += 1000 * PERIOD_MS;
    let whole = bench.whole(Verdict::Level(bench.grounded(7)));
    let did = bench.invite(Some(whole.clone()));
    assert_eq!(did, [EchoWithPrevotes(7), SaveProposals, SavePermit, Offer]);
    assert_eq!([bench.call(whole), bench.run(DELTA_MS)], [[], []]);
    assert_eq!(bench.run(1), [Share]);
}

#[test]
fn a6_a_pile_of_old_proposals_is_echoed_slowly_and_delays_no_echo_of_the_open_epoch() {
    let mut bench = Bench::new();
    bench.reach.now_ms += 200 * PERIOD_MS;
    let echoes = |did: Vec<Did>| did.into_iter().filter(|it| *it == EchoWithPrevotes(7)).count();
    let mut at_once = 0;
    for _ in 0..200 {
        at_once += echoes(bench.propose(7));
        bench.epoch += 1;
    }
    assert_eq!(at_once, 1);
    assert_eq!(bench.propose(7), [Echo(7), SaveProposals]);
    assert_eq!(echoes(bench.run(10 * DELTA_MS)), 5);
}

#[test]
fn a6_a_station_that_restarts_echoes_its_saved_permit_and_waits_again() {
    let mut bench = Bench::new().called();
    assert_eq!(bench.wait(), [Share]);
    bench.restart();
    assert_eq!(bench.invite(None), [Echo(7), Offer]);
    assert_eq!([bench.call(None), bench.run(DELTA_MS)], [[], []]);
    assert_eq!(bench.run(1), [Share]);
}

#[test]
fn a6_a_call_that_overtakes_its_proposal_is_answered() {
    let mut bench = Bench::new();
    assert_eq!(bench.invite(Some(bench.precommits(7))), []);
    assert_eq!(bench.propose(7), [Echo(7), SaveProposals, SavePermit, Offer]);
}

#[test]
fn a6_a_coordinator_has_only_so_many_calls_kept_and_for_so_long() {
    let offers = [0, 2 * PERIOD_MS].map(|after_ms| {
        let mut bench = Bench::new();
        (0..100).for_each(|_| _ = bench.invite(None));
        bench.run(after_ms);
        bench.propose(7).into_iter().filter(|it| *it == Offer).count()
    });
    assert_eq!(offers, [16, 0]);
}

#[test]
fn a7_a_proposal_that_was_only_shown_stops_another_level_after_a_restart() {
    let mut bench = Bench::new();
    assert_eq!(bench.show(bench.rival(8)), [SaveProposals]);
    bench.restart();
    bench.propose(7);
    bench.wait();
    assert_eq!(bench.invite(Some(bench.precommits(7))), [SavePermit, ShowRivals(vec![8, 7])]);
}

#[test]
fn a7_a_forged_rival_stops_nothing() {
    let mut bench = Bench::new().called();
    let mut forged = bench.grounded(7).proposal;
    forged.level_mm = 8;
    assert_eq!(bench.show(ToStation::Conflict(Conflict::Rival(forged))), [Blame(Offence::Forged)]);
    assert_eq!(bench.wait(), [Share]);
}

#[test]
fn a7_another_levels_reading_stops_the_share() {
    let mut bench = Bench::new().called();
    let (epoch, roster) = (bench.epoch, bench.roster());
    let reading = Reading::new(roster.reach, roster.schedule, epoch, 8);
    let signature = bench.reach.sign(reading.message().as_bytes());
    bench.show(ToStation::Conflict(Conflict::Signed { epoch, level_mm: 8, signature }));
    assert_eq!(bench.wait(), [ShowReading]);
}

#[test]
fn a7_the_record_of_a_page_stops_the_share_though_the_stations_log_has_forked() {
    for is_forked in [false, true] {
        let (mut bench, mut other) = (Bench::new().called(), Reach::founded(4));
        let page = other.fill_page();
        let head = other.head(Deed::Page(Box::new(page), vec![]));
        if is_forked {
            let made = bench.reach.known.log.state().sharings[0].id;
            let deed = bench.reach.known.log.entry(made).unwrap().deed.clone();
            bench.reach.settle(deed);
            bench.show_the_log();
        }
        bench.show(ToStation::Conflict(Conflict::Paged(Box::new(head))));
        assert_eq!(bench.node.known().log.state().is_paged(bench.epoch), !is_forked);
        assert_eq!(bench.wait(), []);
    }
}

/// It could check no reading without the key, and would save no rival of so distant an epoch.
#[test]
fn a7_a_station_echoes_nothing_of_which_it_could_not_be_warned() {
    let mut early = Bench::before_the_key();
    assert_eq!(early.propose(7), [SaveProposals]);
    let mut slow = Bench::new();
    slow.epoch += MAX_LEAD_EPOCHS + 1;
    assert_eq!(slow.propose(7), []);
}

#[test]
fn a8_a_station_without_the_signature_asks_for_it_once() {
    let asked = [false, true].map(|is_closed| {
        let mut bench = Bench::new();
        bench.propose(7);
        assert_eq!(bench.run(4 * DELTA_MS), []);
        bench.reach.archive.outcomes.extend(is_closed.then_some((bench.epoch, Outcome::Missed)));
        [bench.run(1), bench.run(3 * PERIOD_MS)].concat()
    });
    assert_eq!(asked, [vec![Echo(7)], vec![]]);
}

#[test]
fn r2_a_station_echoes_only_once_it_has_known_the_proposals_roster_for_delta() {
    let mut bench = Bench::new();
    let roster = bench.amend(bench.epoch);
    bench.hear(roster);
    assert_eq!(bench.propose(7), [SaveProposals]);
    assert_eq!(bench.run(DELTA_MS - 1), []);
    assert_eq!(bench.run(1), [Echo(7)]);
}

#[test]
fn r3_a_station_signs_only_while_the_proposals_roster_is_still_allowed() {
    let did = [1, 2].map(|rosters| {
        let mut bench = Bench::new().called();
        for before in (0..rosters).rev() {
            let roster = bench.amend(bench.epoch - before);
            bench.hear(roster);
        }
        bench.wait()
    });
    assert_eq!(did, [vec![Share], vec![]]);
}

/// Liars may have had the rival signed while they hid the roster that disallows it.
#[test]
fn a7_r3_a_rival_of_an_old_roster_counts_unless_that_was_retired_before_the_tick() {
    let signs = [0, 1].map(|epochs_ahead| {
        let mut bench = Bench::new();
        bench.epoch += epochs_ahead;
        let rival = bench.rival(8);
        for from_epoch in [bench.epoch - 1, bench.epoch] {
            let roster = bench.amend(from_epoch);
            bench.hear(roster);
        }
        bench.run(DELTA_MS + epochs_ahead * PERIOD_MS);
        let mut bench = bench.called();
        bench.show(rival);
        bench.wait() == [Share]
    });
    assert_eq!(signs, [false, true]);
}

#[test]
fn s1_a_station_signs_a_reading_only_with_its_permit_however_old() {
    let mut bench = Bench::new().called();
    assert_eq!(bench.wait(), [Share]);
    bench.epoch += 1;
    bench.reach.now_ms += 1000 * PERIOD_MS;
    bench.propose(7);
    bench.invite(None);
    bench.wait();
    assert_eq!(bench.call(bench.precommits(8)), [], "those are another level's");
    let ShownPermit::Precommits(mut few) = bench.precommits(7) else { unreachable!() };
    few.votes.0.pop_last();
    assert_eq!(bench.call(ShownPermit::Precommits(few)), [Blame(Offence::Signers)]);
    assert_eq!(bench.call(None), [], "a proposal is no permit");
    assert_eq!(bench.call(bench.precommits(7)), [SavePermit, Share]);
}

#[test]
fn s1_k7_a_station_signs_nothing_that_is_missed_or_under_a_signed_page() {
    let mut missed = Bench::new().called();
    missed.reach.archive.outcomes.insert(missed.epoch, Outcome::Missed);
    assert_eq!(missed.wait(), []);
    assert_eq!(missed.call(missed.precommits(7)), []);
    let (mut paged, mut other) = (Bench::new().called(), Reach::founded(4));
    let page = other.fill_page();
    paged.reach.archive.pages.push(other.signed(page));
    assert_eq!(paged.wait(), []);
    assert_eq!(paged.call(paged.precommits(7)), []);
}

#[test]
fn s1_a_permit_of_an_earlier_data_format_is_signed_by_its_decides() {
    let mut bench = Bench::new();
    let [few, enough] = [2, 3].map(|it| bench.whole(decided(bench.roster(), bench.epoch, 7, it)));
    assert_eq!(bench.invite(Some(few)), [Blame(Offence::Signers)]);
    assert_eq!(bench.invite(Some(enough.clone())), [SavePermit, Offer]);
    assert_eq!(bench.call(enough), [Share]);
}

#[test]
fn s1_bare_precommits_of_an_earlier_data_format_need_the_stations_own_saved_decide() {
    let mut bench = Bench::new();
    let decides = std::collections::BTreeMap::from([(bench.epoch, 7)]);
    bench.disk.insert(Label("decides".into()), encode(&decides).into());
    bench.restart();
    let [other, own] =
        [8, 7].map(|level_mm| bench.whole(Verdict::Decided { level_mm, decides: None }));
    assert_eq!(bench.invite(Some(other)), []);
    assert_eq!(bench.invite(Some(own.clone())), [SavePermit, Offer]);
    assert_eq!(bench.call(own), [Share]);

    bench.reach.archive.outcomes.insert(bench.epoch, Outcome::Missed);
    bench.run(PERIOD_MS);
    assert!(!bench.disk.contains_key(&Label("decides".into())), "it is erased once it has served");
}

/// A station and a copy of its memory have one nonce on offer. The station signs with it at once, and the
/// copy is asked to so much later, beside other signers. Two shares under one nonce give the key share away.
fn shares_under_one_nonce(resumed_after_ms: u64) -> usize {
    let signs = |after_ms: &u64| {
        let mut bench = Bench::new();
        bench.propose(7);
        bench.wait();
        bench.invite(Some(bench.precommits(7)));
        bench.reach.now_ms += after_ms;
        bench.call(None) == [Share]
    };
    [0, resumed_after_ms].iter().filter(|it| signs(it)).count()
}

#[test]
fn s3_a_copy_of_a_stations_memory_that_is_resumed_two_periods_later_has_no_nonce() {
    assert_eq!(shares_under_one_nonce(2 * PERIOD_MS + 1), 1);
}

/// A copy whose clock shows no gap cannot know that it is one.
#[test]
#[should_panic(expected = "a nonce signs twice")]
fn known_issue_a_copy_of_a_stations_memory_that_is_resumed_at_once_reuses_no_nonce() {
    assert!(shares_under_one_nonce(1) < 2, "a nonce signs twice");
}
