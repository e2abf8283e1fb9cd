//! One witness lies, or none, while the witnesses choose a level (A2-A5). Every epoch must be signed on
//! time and in range, and no two honest witnesses may prevote different levels.

use std::collections::BTreeSet;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, World};
use basin_protocol::agreement::{SignedBid, Step, authors_of};
use basin_protocol::history;
use basin_protocol::seats::Seats;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Epoch;

use crate::script::*;
use crate::stage::*;

const LIAR: NodeId = WITNESSES[0];
const OTHERS: [NodeId; 3] = [WITNESSES[1], WITNESSES[2], WITNESSES[3]];

impl Stage {
    /// Leads each honest witness to bid by reports in which the liars read so. Stops at the last bid.
    fn steer(&mut self, lies_mm: [i32; 3]) {
        self.next_epoch();
        OTHERS.into_iter().zip(lies_mm).for_each(|(to, lie_mm)| self.send_views(&[to], lie_mm));
        while self.first_bids().len() < OTHERS.len() {
            assert_eq!(self.world.epoch(), self.epoch, "not all have bid");
            self.world.run_for_ms(5);
        }
    }

    #[track_caller]
    fn assert_ends_well(&mut self) {
        assert_on_time(&mut self.world, self.epoch..self.epoch + 1);
        assert_eq!(self.prevoted().len(), 1, "the honest witnesses are split");
        assert!(self.world.readings(self.epoch).keys().all(is_in_range));
    }

    /// Whether an honest witness has accepted a bid of the liar's in this epoch.
    fn is_relayed(&self) -> bool {
        let relays = self.told(|it| match it {
            ToWitness::Choosing { step: Step::Bid(it), .. } => {
                (it.bid.epoch == self.epoch && it.bid.author == 0).then_some(())
            }
            _ => None,
        });
        !relays.is_empty()
    }
}

fn levels_bid(tap: &Tap, world: &World, epoch: Epoch) -> usize {
    BTreeSet::from_iter(tap.first_bids(world, epoch).into_values()).len()
}

#[test]
fn a3_the_most_extreme_valid_bid_is_accepted_and_in_range() {
    let mut stage = Stage::new(far_flung(), 1);
    for lie_mm in [HIGH_MM, LOW_MM] {
        stage.steer([HIGH_MM, LOW_MM, lie_mm]);
        stage.send_bid(&OTHERS, stage.bid(LIAR, 1, stage.grounds(&HONEST, lie_mm)));
        stage.assert_ends_well();
        assert!(stage.is_relayed());
    }
}

#[test]
fn a3_no_bid_out_of_range_is_accepted() {
    type Cheat = fn(&Stage, &mut SignedBid);
    let cheats: [(&str, Cheat); 6] = [
        ("leaves out authors of the views", |_, _| {}),
        ("is not sound", |stage, bid| bid.reports = stage.grounds(&HONEST, HIGH_MM).1.into()),
        ("has too few views", |_, bid| bid.views.truncate(1)),
        ("has one view three times", |_, bid| bid.views = vec![bid.views[0]; 3]),
        ("has forged views", |_, bid| {
            let authors = bid.views[0].authors;
            bid.views.iter_mut().for_each(|view| view.authors = authors);
        }),
        ("has forged reports", |_, bid| {
            let (_, lie) = bid.reports.others[0];
            bid.reports.others.extend([5, 6, 7].map(|author| (author, lie)));
        }),
    ];
    let mut stage = Stage::new(far_flung(), 1);
    for (name, cheat) in cheats {
        stage.steer([HIGH_MM, LOW_MM, HIGH_MM]);
        let mut bid = stage.bid(LIAR, 1, stage.grounds(SIDES[0], HIGH_MM));
        assert_eq!(bid.bid.level_mm, HIGH_MM);
        cheat(&stage, &mut bid);
        stage.send_bid(&OTHERS, bid);
        stage.assert_ends_well();
        assert!(!stage.is_relayed(), "a bid that {name} is accepted");
    }
}

/// Nobody could make a valid bid on such a view, and the first seat's is the first that a bid cites.
#[test]
fn a2_a_view_that_names_an_author_without_a_report_holds_up_nothing() {
    let mut stage = Stage::new(far_flung(), 1);
    stage.next_epoch();
    let (_, mut reports) = stage.grounds(&HONEST, HIGH_MM);
    let signature = stage.view(LIAR, authors_of(&reports)).signature;
    let (author, _) = reports.remove(0);
    let listed =
        basin_protocol::agreement::Listed { known: vec![(author, HIGH_MM)], others: reports };
    stage.tell(LIAR, &OTHERS, Step::View(listed, signature));
    stage.assert_ends_well();
    assert!(stage.honest_views().iter().all(|it| it.authors != Seats::all(SMALL)));
}

/// Two honest witnesses bid high, and one low. The liar backs the low level in the open, in both turns.
/// At each moment it then shows one witness a high bid, which completes a quorum there.
#[test]
fn a4_a_liar_that_backs_one_level_openly_and_another_late_splits_nobody() {
    let slow_disks = Plan { sync_us: 50_000, ..far_flung().link(Link::between_ms(20, 20)) };
    for plan in [far_flung(), slow_disks] {
        let (mut stage, mut signed_mm) = (Stage::new(plan, 1), BTreeSet::new());
        for later_ms in moments_ms(0, 4) {
            stage.steer([HIGH_MM, HIGH_MM, LOW_MM]);
            let bids = stage.first_bids();
            let [high, low] = [(OTHERS[0], HIGH_MM), (OTHERS[2], LOW_MM)]
                .map(|(id, lie_mm)| (bids[&id], stage.grounds(&HONEST, lie_mm).1));
            for turn in [1, 2] {
                stage.send_bid(&OTHERS, stage.bid(LIAR, turn, low.clone()));
            }
            stage.world.run_for_ms(later_ms);
            stage.send_bid(&OTHERS[..1], stage.bid(LIAR, 1, high));
            stage.assert_ends_well();
            signed_mm.extend(stage.world.level_mm(stage.epoch));
        }
        assert_eq!(
            signed_mm.len(),
            2,
            "the second bid wins if it is early, and loses if it is late"
        );
    }
}

/// One witness gets the bids a second late, and the prevotes at once. The epoch needs its precommit.
#[test]
fn a5_a_proposal_that_reaches_a_witness_before_its_reports_is_signed() {
    let mut stage = Stage::new(far_flung(), 1);
    filter(&mut stage.world, |_, to, message| match message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(_), .. }) if to == OTHERS[2] => {
            Fate::DelayMs(1000)
        }
        _ => Fate::Pass,
    });
    stage.steer([HIGH_MM; 3]);
    stage.send_prevotes(&OTHERS[2..], stage.first_bids()[&OTHERS[2]]);
    stage.assert_ends_well();
}

/// Three honest sensors were dead, so nobody awaits them, and liars a metre high leave the rest no level.
#[test]
fn a3_reports_that_give_a_level_only_after_the_witnesses_have_closed_are_signed() {
    let mut world = World::signing(far_flung());
    suborn(&mut world, &[0, 1, 2]);
    (0..3).for_each(|id| world.shift_gauge(id, 1000));
    let epoch = world.epoch() + 3;
    SIDES[1].iter().for_each(|&id| world.kill_sensor(id, epoch));
    world.stall(SIDES[1], tick_ms(&world, epoch)..tick_ms(&world, epoch) + 1000);
    world.run_to_ms(tick_ms(&world, epoch));
    let tap = Tap::on(&mut world);
    world.run_for_ms(1000);
    let views = tap.count(|it| {
        matches!(it.message, Message::ToWitness(ToWitness::Choosing { step: Step::View(..), .. }))
    });
    assert_eq!((views, levels_bid(&tap, &world, epoch)), (4 * 3, 0));
    assert_all_signed(&mut world, epoch..epoch + 1);
}

/// Lying stations read high to the first witness, whose view is too late for the last two.
#[test]
fn a4_witnesses_that_are_300_ms_apart_and_bid_two_against_two_agree() {
    let mut stage = Stage::new(far_flung(), 0);
    filter(&mut stage.world, |from, to, message| match message {
        _ if from < SMALL || to < SMALL => Fate::Pass,
        Message::ToWitness(ToWitness::Choosing { step: Step::View(..), .. })
            if from == WITNESSES[0] && to >= WITNESSES[2] =>
        {
            Fate::DelayMs(330)
        }
        _ => Fate::DelayMs(230),
    });
    stage.next_epoch();
    let epoch = stage.epoch;
    for (liar, (to, lie_mm)) in (0..3)
        .flat_map(|liar| [(liar, (&WITNESSES[..1], HIGH_MM)), (liar, (&WITNESSES[1..], LOW_MM))])
    {
        let (_, report) = stage.world.forge_report(liar, epoch, lie_mm);
        let report = ToWitness::Report { epoch, report, offers: Vec::new(), promised_ms: None };
        show(&mut stage.world, liar, to, &Message::ToWitness(report));
    }
    stage.assert_ends_well();
    assert_eq!(Vec::from_iter(stage.first_bids().into_values()), [3070, 3070, 3030, 3030]);
}

/// The witness is told of no page, and its questions about the past get no answer.
fn keep_in_the_dark(world: &mut World, witness: NodeId) {
    drop_where(world, move |_, to, message| {
        let tells = match message {
            Message::History(history::Message::News(news)) => !news.pages.is_empty(),
            Message::History(_) | Message::Log(_) | Message::Welcome(_) => true,
            _ => matches!(message, Message::ToWitness(ToWitness::Records(_))),
        };
        tells && to == witness
    });
}

/// Another witness is dead, so the epoch needs the one that weighs the gauges differently.
#[track_caller]
fn assert_agree_though_their_bids_differ(world: &mut World) {
    world.crash(WITNESSES[1]);
    let (tap, epoch) = (Tap::on(world), world.epoch());
    assert_on_time(world, epoch..epoch + 1);
    assert_eq!(levels_bid(&tap, world, epoch), 2);
}

#[test]
fn a3_witnesses_that_hold_different_pages_agree() {
    let mut world = World::signing(Plan::of(SMALL, 4));
    (0..SMALL).for_each(|id| world.set_gauge(id, move |_| Some(3000 + 10 * id as i32)));
    suborn(&mut world, &[0, 1, 2]);
    keep_in_the_dark(&mut world, WITNESSES[0]);
    let epoch = world.run_epochs(1).end;
    for liar in 0..3 {
        let (_, report) = world.forge_report(liar, epoch, HIGH_MM);
        let report = ToWitness::Report { epoch, report, offers: Vec::new(), promised_ms: None };
        show(&mut world, liar, &WITNESSES, &Message::ToWitness(report));
    }
    let are_flagged =
        |world: &World| world.history.pages.values().any(|it| it.scorecard.flagged().count() == 3);
    assert!(world.run_until(20 * MINUTE_MS, are_flagged));
    world.run_epochs(13);
    assert_agree_though_their_bids_differ(&mut world);
}

/// Six gauges report, so the last readings choose between the middle two. The river moves while one
/// witness is cut off.
#[test]
fn a3_witnesses_that_hold_different_last_readings_agree() {
    let mut world = World::signing(Plan::of(SMALL, 4));
    let set_river = |world: &mut World, base_mm: i32| {
        (0..SMALL).for_each(|id| world.set_gauge(id, move |_| Some(base_mm + 10 * id as i32)));
    };
    (0..2).for_each(|id| world.crash(id));
    set_river(&mut world, 2000);
    world.run_epochs(3);
    drop_where(&mut world, |_, to, _| to == WITNESSES[0]);
    set_river(&mut world, 4000);
    world.run_epochs(2);
    world.heal_network();
    keep_in_the_dark(&mut world, WITNESSES[0]);
    // This reading shows it that the epochs which it lacks are closed (C6).
    set_river(&mut world, 3100);
    world.run_epochs(1);
    set_river(&mut world, 3000);
    assert_agree_though_their_bids_differ(&mut world);
}

/// Two stations' clocks are ahead, and the epoch needs both.
#[test]
fn a1_a_message_for_the_next_epoch_that_comes_a_little_early_is_kept() {
    let (mut world, _) = infested(Plan::of(SMALL, 4), Strategy::Silent, 0);
    SIDES[0].iter().for_each(|&id| world.set_clock(id, 60));
    world.run_epochs(4);
    let epochs = world.run_epochs(4);
    assert!(epochs.clone().all(|epoch| world.latency_ms(epoch) < Some(5 * DELTA_MS)));
    assert_all_signed(&mut world, epochs);
}
