//! What liars sign or show under an earlier roster must stop no reach, and steer no score (A7, C6, K7).

use std::collections::BTreeMap;

use basin_adversary::sim::{NodeId, Plan, Role, World};
use basin_protocol::agreement::Proposal;
use basin_protocol::consensus::{Phase, Settled, Span, Vote};
use basin_protocol::roster::Change;
use basin_protocol::signing::Topic;
use basin_protocol::statement::Signatures;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Conflict, Message, ToStation, ToWitness};
use basin_reading::{Epoch, Page};

use crate::script::*;
use crate::stage::*;

const LIAR: NodeId = WITNESSES[2];
const RETURNING: NodeId = 7;

/// Two witnesses are replaced while a station is off. It has just started again, in the epoch that is
/// returned. Their keys and the one lying witness's are a quorum of the only roster that it knows.
/// The lying stations give no shares, so every signature needs this station.
fn with_a_station_that_trusts_retired_keys() -> (World, Epoch) {
    let mut world = signing(Plan::of(SMALL, 4));
    world.crash(RETURNING);
    swap(&mut world, WITNESSES[0], 3 * MINUTE_MS);
    swap(&mut world, WITNESSES[1], 3 * MINUTE_MS);
    let epoch = world.run_epochs(3).end;
    suborn(&mut world, &[0, 1, 2, LIAR]);
    drop_where(&mut world, |from, _, it| {
        from < 3 && matches!(it, Message::ToWitness(ToWitness::Signing(_)))
    });
    world.run_for_ms(1000);
    world.start(RETURNING);
    (world, epoch)
}

fn retired_rival(world: &World, epoch: Epoch) -> Proposal {
    let rival = world.forge_permit((&WITNESSES[..3], 0), (epoch, 1), Vec::new());
    rival.value.grounded().expect("it is a level").proposal.clone()
}

fn show_a_retired_rival(world: &mut World, epoch: Epoch) {
    let rival = Conflict::Rival(retired_rival(world, epoch));
    show(world, LIAR, &[RETURNING], &Message::ToStation(ToStation::Conflict(rival)));
}

/// The station refuses the epoch for good, and the liars could have it signed at any time.
#[test]
#[should_panic(expected = "it took a recovery")]
fn known_issue_a_rival_of_retired_witnesses_that_a_station_has_saved_stops_no_reach() {
    let mut has_gone_on = true;
    for knows_the_rosters in [false, true] {
        let (mut world, epoch) = with_a_station_that_trusts_retired_keys();
        let has_all =
            |it: &World| it.node(RETURNING).disk.values.keys().any(|it| it.0 == "roster-4");
        assert!(!knows_the_rosters || world.run_until(4000, has_all));
        show_a_retired_rival(&mut world, epoch);
        world.run_to_ms(tick_ms(&world, epoch + 44));
        has_gone_on &= world.latencies(epoch + 3..epoch + 44).missed == 0;
        world.run_recovery(&[]);
        let resumed = world.run_epochs(8).end;
        assert_on_time(&mut world, resumed..resumed + 4);
        assert!(
            world.run_until(10 * MINUTE_MS, |it| it
                .history
                .pages
                .values()
                .any(|page| page.last_epoch >= epoch)),
            "pages stop"
        );
    }
    assert!(has_gone_on, "it took a recovery");
}

/// No station is misled. The calls for one epoch are lost for so many periods, and a liar says that it refuses.
fn assert_in_order_beside_a_false_refusal(periods: u64) {
    let (mut world, back) = with_a_station_that_trusts_retired_keys();
    let epoch = back + 4;
    drop_where(
        &mut world,
        move |_, _, it| matches!(it, Message::ToStation(ToStation::Signing { call, .. }) if call.topic == Topic::Reading(epoch)),
    );
    world.run_to_ms(tick_ms(&world, epoch) + 3000);
    let refusal = Message::ToWitness(ToWitness::Rivals(vec![retired_rival(&world, epoch)]));
    let witnesses = world.ids_of(&world.roster().witnesses);
    show(&mut world, 0, &witnesses, &refusal);
    world.run_to_ms(tick_ms(&world, epoch + periods));
    assert!((epoch..epoch + periods).all(|it| world.level_mm(it).is_none()), "out of order");
    world.heal_network();
    assert_on_time(&mut world, epoch + periods + 1..epoch + periods + 3);
    assert!(world.level_mm(epoch).is_some());
}

#[test]
fn c6_a_rival_of_retired_witnesses_puts_no_late_epoch_out_of_order() {
    [2, 4].into_iter().for_each(assert_in_order_beside_a_false_refusal);
}

#[test]
fn a7_a_rival_of_retired_witnesses_costs_no_epoch_after_a_station_is_back() {
    let (mut world, epoch) = with_a_station_that_trusts_retired_keys();
    [3, 10].into_iter().for_each(|later| show_a_retired_rival(&mut world, epoch + later));
    assert_on_time(&mut world, epoch + 3..epoch + 14);
}

#[test]
fn c6_a_miss_of_retired_witnesses_that_a_station_has_saved_stops_no_reach() {
    let (mut world, epoch) = with_a_station_that_trusts_retired_keys();
    let (span, value) = (Span::one(epoch + 10), Verdict::Missed);
    let mut missed = Settled { span, round: 0, generation: 0, value, votes: Signatures::default() };
    let vote = Vote(Phase::Precommit, missed.ballot());
    missed.votes =
        signatures(&world, (world.rosters.charter(), Role::Witness), &WITNESSES[..3], &vote);
    show(&mut world, LIAR, &[RETURNING], &news_of(missed));
    assert_on_time(&mut world, epoch + 50..epoch + 54);
}

/// R3 allows the roster before for good. Station 0 reports to the lying witness alone, so that witness's
/// list is the longest. Station 1 gives it a true report, and the honest witnesses one that is a metre off.
#[test]
fn k7_leftovers_under_the_roster_before_hide_no_lie() {
    let mut world = signing(Plan::of(SMALL, 4));
    world.order_changes(vec![Change::ToleranceMm(Some(400))]);
    assert!(world.run_until(MINUTE_MS, |it| it.generation() == 1));
    world.run_epochs(3);
    world.shift_gauge(1, 1000);
    suborn(&mut world, &[0, 1, LIAR]);
    gag(&mut world, &[0]);
    let (tap, last_epoch) = (Tap::on(&mut world), world.log().unwrap().next_page_end().unwrap());
    // The gauge was right for a part of this page, so it is the next that must flag it.
    while world.epoch() < last_epoch + Page::EPOCHS + 4 {
        let epoch = world.run_epochs(0).start;
        world.run_to_ms(tick_ms(&world, epoch) + 1000);
        let mut reports: BTreeMap<_, _> = tap.find(|sent| match sent.message {
            Message::ToWitness(ToWitness::Report { epoch: of, report, .. }) if of == epoch => {
                Some((sent.from as u8, report))
            }
            _ => None,
        });
        let true_mm = reports[&7].level_mm;
        reports.extend([0, 1].map(|liar| world.forge_report(liar, epoch, true_mm)));
        let shown = ToStation::Leftovers { epoch, generation: 0, reports: Vec::from_iter(reports) };
        show(&mut world, LIAR, &[2, 3, 4, 5, 6, 7], &Message::ToStation(shown));
    }
    let (page, liar) =
        (world.history.pages.values().next_back().unwrap(), world.node(1).member.key);
    assert!(
        page.scorecard.flagged().any(|it| it.key == liar),
        "{:?}",
        page.scorecard.score_of(&liar)
    );
}

/// Four stations have become ten, of which three may lie. Three of the first four do, and so do the witnesses.
#[test]
fn o15_no_station_signs_a_level_of_the_former_size_once_its_limit_has_ended() {
    let gets_a_share = [20, 31].map(|epochs_since| {
        let (mut world, witnesses) = (signing(Plan::of(4, 4)), [4, 5, 6, 7]);
        let (growth, newcomers) = world.resize(&[], 6);
        world.order_changes(vec![growth]);
        let epoch = world.await_enactment() + epochs_since;
        world.run_to_ms(tick_ms(&world, epoch));
        assert_eq!(world.sharings().len(), 1);
        drop_where(&mut world, |_, _, it| {
            matches!(it, Message::ToWitness(ToWitness::Report { .. }))
        });
        suborn(&mut world, &[0, 1, 2, 4, 5, 6, 7]);
        let lies = Vec::from_iter((0..3).map(|liar| world.forge_report(liar, epoch, 9000)));
        let permit = world.forge_permit((&witnesses[..3], 0), (epoch, 9000), lies);
        world.run_for_ms(100);
        let signed =
            world.call_to_sign(4, &Vec::from_iter(newcomers.iter().map(|id| (*id, &permit))));
        world.run_for_ms(6 * DELTA_MS);
        !signed().is_empty()
    });
    assert_eq!(gets_a_share, [true, false]);
}
