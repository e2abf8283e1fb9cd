//! When a station speaks, and what it offers to sign.

use basin_reading::Page;
use basin_threshold::Nonce;

use super::*;
use crate::fixture::{
    DELTA_MS, PERIOD_MS, Reach, amend, decided, entropy, settled, station, witness,
};
use crate::log::Deed;
use crate::roster::Change;
use crate::signing::Attempt;
use crate::time::{AHEAD_LABEL, SAVE_AHEAD_PARTS};
use crate::verdict::Proof;

/// Station 0, which has heard from so many witnesses. They bear its clock out.
fn start(heard: u8) -> (Reach, Station) {
    let mut reach = Reach::founded(4);
    reach.act_as(station(0).key(), (0..heard).map(|index| witness(index).key()));
    let now = reach.view().now;
    for key in (0..heard).map(|index| witness(index).key()) {
        reach.known.clocks.is_back(now, &key);
        reach.known.clocks.on_bound(now, &key, now.unix_ms);
    }
    let station = Station::new(station(0), entropy(7), &reach.disks[0]);
    (reach, station)
}

fn samples(reach: &Reach, station: &mut Station) -> bool {
    station.wake(reach.view()).iter().any(|it| matches!(it, Effect::Act(Action::Sample { .. })))
}

fn offers(reach: &Reach, station: &mut Station, topic: Topic) -> bool {
    let call = Call { topic, sharing: 1, attempt: None };
    let effects = station.on_call(reach.view(), witness(0).key(), call).unwrap();
    matches!(effects[..], [Effect::Send(_, Message::ToWitness(ToWitness::Signing(_)))])
}

fn learn_permit(reach: &mut Reach, epoch: Epoch) {
    let (known, roster) = (&mut reach.known, crate::fixture::rosters(5, 4));
    let permit =
        settled(roster.charter(), Span::one(epoch), decided(roster.charter(), epoch, 7, 3));
    known.history.keep(vec![Learned::Settled(Proof::of_checked(permit, &roster))], &reach.archive);
}

#[test]
fn a_station_hears_from_a_quorum_first_and_sits_out_the_epoch_that_it_started_in() {
    let (mut reach, mut early) = start(2);
    reach.known.started.monotonic_ms = reach.now_ms - 3 * PERIOD_MS + 1;
    assert!(!samples(&reach, &mut early));
    reach.now_ms += 1;
    assert!(samples(&reach, &mut early) && early.voters.is_empty(), "it only reports");
    let (mut reach, mut station) = start(3);
    reach.now_ms += 1;
    reach.known.started.unix_ms = reach.now_ms;
    assert!(!samples(&reach, &mut station) && station.voters.is_empty());
    reach.now_ms += PERIOD_MS;
    assert!(samples(&reach, &mut station));
}

#[test]
fn t3_the_gauge_is_told_how_long_its_station_meant_to_wait_and_not_how_long_it_was_paused() {
    for paused_ms in [0, 2000] {
        let (mut reach, mut station) = start(3);
        let now = reach.view().now;
        for key in (0..3).map(|index| witness(index).key()) {
            reach.known.clocks.on_bound(now, &key, now.unix_ms - 70);
        }
        assert!(!samples(&reach, &mut station));
        reach.now_ms += 70 + paused_ms;
        let is_told = |it: &Effect| matches!(it, Effect::Act(Action::Sample { held_ms: 70, .. }));
        assert!(station.wake(reach.view()).iter().any(is_told), "paused for {paused_ms} ms");
    }
}

#[test]
fn a1_a_station_reports_once() {
    let (reach, mut station) = start(3);
    assert!(samples(&reach, &mut station));
    let effects = [100, 101].map(|mm| station.on_sample(reach.view(), reach.first_epoch(), mm));
    assert!(matches!(effects[0][..], [Effect::Act(Action::Put(..)), Effect::Send(..)]));
    assert!(effects[1].is_empty());
}

#[test]
fn a1_an_epoch_is_saved_before_its_tick_so_that_the_report_waits_for_no_write() {
    let (mut reach, mut station) = start(3);
    station.wake(reach.view());
    reach.now_ms += PERIOD_MS - PERIOD_MS / SAVE_AHEAD_PARTS;
    let is_save =
        |it: &Effect| matches!(it, Effect::Act(Action::Put(label, _)) if label.0 == AHEAD_LABEL);
    assert!(station.wake(reach.view()).iter().any(is_save));
    reach.now_ms += PERIOD_MS / SAVE_AHEAD_PARTS;
    assert!(samples(&reach, &mut station));
    let effects = station.on_sample(reach.view(), reach.first_epoch() + 1, 100);
    assert!(matches!(effects[..], [Effect::Send(..)]));
}

#[test]
fn r2_a_station_takes_no_part_under_a_roster_that_it_has_only_just_learned() {
    let takes_part = [DELTA_MS, DELTA_MS - 1].map(|before_ms| {
        let (mut reach, mut station) = start(3);
        let charter = (*reach.known.rosters.charter().shared()).clone();
        reach.known.rosters = crate::roster::Rosters::new(charter, reach.now_ms - before_ms);
        station.voter(reach.view(), reach.first_epoch()).is_some()
    });
    assert_eq!(takes_part, [true, false]);
}

#[test]
fn s1_a_station_signs_a_reading_only_with_its_permit_however_old() {
    let (mut reach, mut station) = start(0);
    let epoch = reach.first_epoch();
    learn_permit(&mut reach, epoch);
    reach.now_ms += 1000 * PERIOD_MS;
    assert!(offers(&reach, &mut station, Topic::Reading(epoch)));
    assert!(!offers(&reach, &mut station, Topic::Reading(epoch + 1)));

    station.decided.insert(epoch + 1, 7);
    assert!(!offers(&reach, &mut station, Topic::Reading(epoch + 1)), "a decide is no permit");
    let bare = Verdict::Level { level_mm: 7, decides: None };
    let bare = settled(reach.known.rosters.charter(), Span::one(epoch + 1), bare);
    let own = station.on_precommits(reach.view(), bare).unwrap();
    reach.known.history.keep_precommits(own.unwrap());
    assert!(offers(&reach, &mut station, Topic::Reading(epoch + 1)));
}

#[test]
fn s1_k7_a_station_signs_nothing_that_is_missed_or_under_a_signed_page() {
    let (mut reach, mut station) = start(3);
    let epoch = reach.first_epoch();
    learn_permit(&mut reach, epoch);
    let page = reach.fill_page();
    assert!(!offers(&reach, &mut station, Topic::Reading(epoch)));
    reach.archive.outcomes.clear();
    reach.archive.pages.push(reach.signed(page));
    assert!(!offers(&reach, &mut station, Topic::Reading(epoch)));
}

#[test]
fn k7_a_station_signs_a_page_only_if_it_is_settled_and_agrees_with_its_archive() {
    let (mut reach, mut station) = start(3);
    let page = reach.fill_page();
    let topic = Topic::Page(page.first_epoch);
    assert!(!offers(&reach, &mut station, topic));
    let offered = [Page { missed: vec![], ..page.clone() }, page].map(|page| {
        reach.settle(Deed::Page(Box::new(page), vec![]));
        offers(&reach, &mut station, topic)
    });
    assert_eq!(offered, [false, true]);
}

#[test]
fn k8_a_station_lets_no_page_leave_undecided_what_it_saw_signed_or_no_witness_has_left() {
    let offered = [(true, false), (false, false), (true, true)].map(|(has_left, is_in_time)| {
        let (mut reach, mut station) = start(3);
        let first = reach.first_epoch();
        if is_in_time {
            reach.now_ms += PERIOD_MS;
            station.wake(reach.view());
        }
        let page = reach.fill_page_but(first + 1);
        station.wake(reach.view());
        reach.settle(Deed::Page(Box::new(page), vec![]));
        if has_left {
            amend(&mut reach.known.rosters, first + 9, Change::RemoveWitness(witness(3).key()));
        }
        offers(&reach, &mut station, Topic::Page(first))
    });
    assert_eq!(offered, [true, false, false]);
}

/// No witness has left. A liar keeps a reading back until its page is settled.
#[test]
fn k8_a_reading_that_turns_up_after_its_page_is_settled_does_not_stop_that_page() {
    let (mut reach, mut station) = start(3);
    let first = reach.first_epoch();
    let page = reach.fill_page_but(first + 1);
    let hoarded = reach.archive.outcomes.remove(&(first + 1)).unwrap();
    station.wake(reach.view());
    reach.settle(Deed::Page(Box::new(page), vec![]));
    reach.archive.outcomes.insert(first + 1, hoarded);
    assert!(offers(&reach, &mut station, Topic::Page(first)));
}

#[test]
fn k8_a_station_that_is_up_throughout_knows_just_which_epochs_were_overdue() {
    let offered = [1, 2].map(|kept_back| {
        let (mut reach, mut station) = start(3);
        let first = reach.first_epoch();
        station.wake(reach.view());
        let page = reach.fill_page_but(first + 1);
        let hoarded = reach.archive.outcomes.remove(&(first + kept_back)).unwrap();
        reach.now_ms -= PERIOD_MS;
        station.wake(reach.view());
        reach.settle(Deed::Page(Box::new(page), vec![]));
        reach.archive.outcomes.insert(first + kept_back, hoarded);
        offers(&reach, &mut station, Topic::Page(first))
    });
    assert_eq!(offered, [true, false]);
}

/// Whether it signs a page that leaves an epoch undecided, after a restart, and with the reading in hand.
fn signs_after_a_restart(is_kept_back: bool, is_up_meanwhile: bool) -> bool {
    let (mut reach, mut station) = start(3);
    let first = reach.first_epoch();
    let page = reach.fill_page_but(first + 1);
    let reading = reach.archive.outcomes[&(first + 1)];
    reach.archive.outcomes.retain(|epoch, _| !(is_kept_back && *epoch == first + 1));
    if is_up_meanwhile {
        for effect in station.wake(reach.view()) {
            if let Effect::Act(Action::Put(label, bytes)) = effect {
                reach.disks[0].insert(label, bytes);
            }
        }
        reach.archive.outcomes.insert(first + 1, reading);
    }
    reach.settle(Deed::Page(Box::new(page), vec![]));
    let mut station = Station::new(crate::fixture::station(0), entropy(8), &reach.disks[0]);
    station.wake(reach.view());
    reach.archive.outcomes.insert(first + 1, reading);
    offers(&reach, &mut station, Topic::Page(first))
}

#[test]
fn k8_nor_does_it_stop_the_page_at_a_station_that_has_restarted_or_was_away() {
    assert_eq!([true, false].map(|is_up| signs_after_a_restart(true, is_up)), [true; 2]);
    assert_eq!([true, false].map(|is_up| signs_after_a_restart(false, is_up)), [false; 2]);
}

/// A station and a copy of its memory have one nonce on offer. The station signs with it at once, and the
/// copy is asked to so much later, beside other signers. Two shares under one nonce give the key share away.
fn shares_under_one_nonce(resumed_after_ms: u64) -> usize {
    let signs = |(after_ms, seed): &(u64, u64)| {
        let (mut reach, mut station) = start(3);
        let (epoch, coordinator) = (reach.first_epoch(), witness(0).key());
        learn_permit(&mut reach, epoch);
        let call = |attempt| Call { topic: Topic::Reading(epoch), sharing: 1, attempt };
        let offer = station.on_call(reach.view(), coordinator, call(None)).unwrap();
        let [Effect::Send(_, Message::ToWitness(ToWitness::Signing(offer)))] = &offer[..] else {
            panic!("no offer")
        };
        let other = |seat: u8| {
            let held = reach.holders[usize::from(seat)].vault().share(1).unwrap();
            (seat, Nonce::draw(&held.share, &mut entropy(*seed)).commitment())
        };
        let attempt =
            Attempt { number: 0, signers: [(0, offer.commitment), other(1), other(2)].into() };
        reach.now_ms += after_ms;
        !station.on_call(reach.view(), coordinator, call(Some(attempt))).unwrap().is_empty()
    };
    [(0, 1), (resumed_after_ms, 2)].into_iter().filter(signs).count()
}

#[test]
fn s3_a_copy_of_a_stations_memory_that_is_resumed_two_periods_later_has_no_nonce() {
    assert_eq!(shares_under_one_nonce(2 * PERIOD_MS + 1), 1);
}

/// A copy whose clock shows no gap cannot know that it is one.
#[test]
fn limit_a_copy_of_a_stations_memory_that_is_resumed_at_once_reuses_a_nonce() {
    assert_eq!(shares_under_one_nonce(0), 2);
}
