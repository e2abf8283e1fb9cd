//! When a station reports, and which pages it offers to sign.

use std::collections::BTreeSet;

use basin_reading::Page;

use super::*;
use crate::fixture::{
    DELTA_MS, PERIOD_MS, Reach, amend, entropy, grounded, report, station, witness,
};
use crate::log::Deed;
use crate::machine::Action;
use crate::roster::Change;
use crate::signing::{Call, Topic};
use crate::time::{AHEAD_LABEL, SAVE_AHEAD_PARTS};
use crate::wire::{Message, ToWitness};

/// Station 0, which has heard from so many witnesses. They bear its clock out.
fn start(heard: u8) -> (Reach, Station) {
    let mut reach = Reach::founded(4);
    reach.act_as(station(0).key(), (0..heard).map(|index| witness(index).key()));
    let now = reach.view().now;
    for key in (0..heard).map(|index| witness(index).key()) {
        reach.known.clocks.is_back(now, &key);
        reach.known.clocks.on_bound(now, &key, now.unix_ms);
    }
    let station = Station::new(station(0), entropy(7), &reach.disks[0], now, 0);
    (reach, station)
}

fn samples(reach: &Reach, station: &mut Station) -> bool {
    station.wake(reach.view()).iter().any(|it| matches!(it, Effect::Act(Action::Sample { .. })))
}

fn offers(reach: &Reach, station: &mut Station, topic: Topic) -> bool {
    let call = Call { topic, sharing: 1, attempt: None };
    station.on_call(reach.view(), witness(0).key(), call, None);
    let effects = station.answer_calls(reach.view());
    matches!(effects[..], [Effect::Send(_, Message::ToWitness(ToWitness::Signing(_)))])
}

#[test]
fn a_station_hears_from_a_quorum_first_and_sits_out_the_epoch_that_it_started_in() {
    let (mut reach, mut early) = start(2);
    reach.known.started.monotonic_ms = reach.now_ms - 3 * PERIOD_MS + 1;
    assert!(!samples(&reach, &mut early));
    reach.now_ms += 1;
    assert!(samples(&reach, &mut early));
    let (mut reach, mut station) = start(3);
    reach.now_ms += 1;
    reach.known.started.unix_ms = reach.now_ms;
    assert!(!samples(&reach, &mut station));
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
fn a1_a_station_that_has_used_its_reservation_reports_that_epoch_no_more() {
    let reports = [1000, PERIOD_MS].map(|restart_after_ms| {
        let (mut reach, mut first) = start(3);
        let Some(Action::Put(label, value)) = first.reserve_next_epoch(reach.view()) else {
            panic!("it reserves nothing");
        };
        reach.disks[0].insert(label, value);
        let tick_ms = reach.now_ms + PERIOD_MS;
        reach.now_ms += restart_after_ms;
        let mut second = Station::new(station(0), entropy(8), &reach.disks[0], reach.view().now, 0);
        reach.now_ms = tick_ms;
        samples(&reach, &mut second)
    });
    assert_eq!(reports, [true, false]);
}

#[test]
fn a1_a_station_reports_once() {
    let (reach, mut station) = start(3);
    assert!(samples(&reach, &mut station));
    let effects = [100, 101].map(|mm| station.on_sample(reach.view(), reach.first_epoch(), mm));
    assert!(matches!(effects[0][..], [Effect::Act(Action::Put(..)), Effect::SendOn(..), ..]));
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
    assert!(effects.len() == 4 && effects.iter().all(|it| matches!(it, Effect::SendOn(..))));
}

#[test]
fn a1_each_copy_of_each_report_has_a_nonce_of_its_own() {
    let ((mut reach, mut station), mut nonces) = (start(3), BTreeSet::new());
    for epoch in reach.first_epoch()..reach.first_epoch() + 2 {
        assert!(samples(&reach, &mut station));
        for effect in station.on_sample(reach.view(), epoch, 100) {
            if let Effect::SendOn(_, to, Message::ToWitness(ToWitness::Report { offers, .. })) =
                effect
            {
                assert_eq!(to.len(), 1);
                nonces.extend(offers.iter().map(|it| it.commitment));
            }
        }
        reach.now_ms += PERIOD_MS;
    }
    assert_eq!(nonces.len(), 2 * 4);
}

#[test]
fn a2_a_station_tells_each_witness_that_asks_once_that_it_has_waited_and_no_sooner() {
    let (mut reach, mut station) = start(3);
    let epoch = reach.first_epoch();
    let at_ms = Instance::new(epoch, &reach.known.rosters).last_call_ms() - DELTA_MS;
    let steps =
        [(reach.now_ms, Some(0)), (at_ms - 1, Some(1)), (at_ms, None), (at_ms + 1, Some(2))];
    let told = steps.map(|(now_ms, asker)| {
        reach.now_ms = now_ms;
        let ask = |it| station.on_ask_whether_it_has_waited(reach.view(), witness(it).key(), epoch);
        let effects = asker.and_then(ask).into_iter().chain(station.wake(reach.view()));
        let told = effects.flat_map(|it| match it {
            Effect::Send(to, Message::ToWitness(ToWitness::Waited(_))) => to,
            _ => Vec::new(),
        });
        BTreeSet::from_iter(told)
    });
    let expected = [0..0, 0..0, 0..2, 2..3];
    assert_eq!(told, expected.map(|it| it.map(|at| witness(at).key()).collect()));
}

#[test]
fn k7_a_station_scores_by_the_reports_of_every_proposal_and_by_the_leftovers() {
    let (mut reach, mut station) = start(3);
    let (epoch, roster) = (reach.first_epoch(), reach.known.rosters.charter());
    station.wake(reach.view());
    let mut shown = grounded(roster, epoch, 7);
    station.on_proposal(reach.view(), witness(0).key(), shown.clone(), None).unwrap();
    shown.reports = crate::fixture::grounds(roster, (epoch, 7), &[(0, 0), (1, 1), (3, 2)]);
    assert!(station.on_proposal(reach.view(), witness(0).key(), shown.clone(), None).is_err());
    let forged = vec![(4, report(roster, 3, epoch, 9))];
    assert!(station.on_leftovers(reach.view(), (epoch, 0), &forged).is_err());
    shown.reports = crate::fixture::grounds(roster, (epoch, 7), &[(0, 0), (1, 1), (3, 3)]);
    station.on_proposal(reach.view(), witness(0).key(), shown, None).unwrap();
    station
        .on_leftovers(reach.view(), (epoch, 0), &vec![(4, report(roster, 4, epoch, 9))])
        .unwrap();
    reach.now_ms += PERIOD_MS;
    station.wake(reach.view());
    assert_eq!(station.stations_heard, 5);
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
    let mut station =
        Station::new(crate::fixture::station(0), entropy(8), &reach.disks[0], reach.view().now, 0);
    station.wake(reach.view());
    reach.archive.outcomes.insert(first + 1, reading);
    offers(&reach, &mut station, Topic::Page(first))
}

#[test]
fn k8_nor_does_it_stop_the_page_at_a_station_that_has_restarted_or_was_away() {
    assert_eq!([true, false].map(|is_up| signs_after_a_restart(true, is_up)), [true; 2]);
    assert_eq!([true, false].map(|is_up| signs_after_a_restart(false, is_up)), [false; 2]);
}
