//! A reach outlives its stations, identities and all (K9).

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::Plan;
use basin_protocol::Identity;
use basin_protocol::log::{self, Post};
use basin_protocol::orders::Wait;
use basin_protocol::roster::{Calibration, Gauge, Table};
use basin_protocol::signing::Topic;
use basin_protocol::voucher::{self, VoucherSignature, voucher_of};
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::SignedVoucher;

use super::*;

const FEW_SHARES: &str = "shares are heard";

/// Loses these stations for good, once all have confirmed their shares.
fn flood(stations: usize, witnesses: usize, lost: Range<NodeId>) -> World {
    let mut world = World::signing(Plan::of(stations, witnesses));
    world.run_epochs(3);
    lost.for_each(|id| world.crash(id));
    world.run_epochs(2);
    world
}

/// With an heir that starts at once. `former` is an earlier key of the authority.
pub fn rebuild_with(world: &mut World, lost: NodeId, former: Option<&Identity>) -> Step {
    let Change::SwapStation { outgoing, incoming } = swap(world, lost) else { unreachable!() };
    let heir = (&outgoing, &incoming.key);
    let keys = Vec::from_iter([&world.authority].into_iter().chain(former));
    let bequest = world.log().unwrap().blank_bequest().filled_in(&world.rosters, heir, &keys);
    let gauge = Box::default();
    match world.rosters.is_dropped(&outgoing) {
        true => Change::Reseat { outgoing, incoming, gauge, bequest }.into(),
        false => Change::SwapCalibrated { outgoing, incoming, gauge, bequest }.into(),
    }
}

pub fn rebuild(world: &mut World, lost: Range<NodeId>) -> Vec<Step> {
    lost.map(|id| rebuild_with(world, id, None)).collect()
}

/// The witnesses adopt the list only once they have missed a station for a minute.
pub fn hand_in(world: &mut World, steps: Vec<Step>) {
    let list = world.sign_list(steps, BTreeSet::new(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list.clone()));
    let is_adopted = |it: &World| it.log().unwrap().orders.number == list.statement.number;
    assert!(world.run_until(2 * MINUTE_MS, is_adopted), "the list is not adopted");
}

pub fn signs_within(world: &mut World, limit_ms: u64) -> bool {
    world.run_epochs(1);
    world.run_until(limit_ms, |it| it.level_mm(it.epoch()).is_some())
}

#[track_caller]
pub fn assert_signs_again(world: &mut World, steps: Vec<Step>) {
    let count = steps.len() as u64;
    hand_in(world, steps);
    see_through(world, MINUTE_MS + count * 15_000);
    assert!(signs_within(world, MINUTE_MS), "it signs nothing");
    assert_eq!(world.history.keys.len(), 1, "a second key was made");
}

/// The judge knows no calibration. It also wants an outcome for each epoch of the blackout, and those stay
/// undecided if the witnesses have restarted. Such scenes use [`assert_signs_again`] alone.
#[track_caller]
fn assert_is_rebuilt(world: &mut World, steps: Vec<Step>) {
    assert_signs_again(world, steps);
    world.run_epochs(3);
    world.assert_promises_kept();
}

fn rebuilds_a_full_reach(lost: usize) {
    let mut world = flood(30, 5, 0..lost);
    assert!(!signs_within(&mut world, 15_000) && world.warns(30, FEW_SHARES));
    let steps = rebuild(&mut world, 0..lost);
    assert_signs_again(&mut world, steps);
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
    assert!(!world.warns(30, FEW_SHARES));
}

#[test]
fn k9_a_full_reach_is_rebuilt_after_fifteen_of_its_stations_are_lost() {
    rebuilds_a_full_reach(15);
}

#[test]
#[ignore = "takes minutes"]
fn k9_a_full_reach_is_rebuilt_after_all_of_its_stations_are_lost() {
    rebuilds_a_full_reach(30);
}

#[test]
fn k9_ordinary_swaps_bring_no_such_reach_back_and_keep_no_rebuild_from_it() {
    let mut world = flood(6, 4, 0..3);
    let steps = (0..3).map(|id| guarded(swap(&mut world, id))).collect();
    hand_in(&mut world, steps);
    assert!(!signs_within(&mut world, 3 * MINUTE_MS));
    let steps = rebuild(&mut world, 1..3);
    assert_is_rebuilt(&mut world, steps);
}

#[test]
fn k9_a_rebuild_needs_no_station_though_every_witness_has_rebooted() {
    let mut world = flood(6, 5, 0..6);
    world.ids(Role::Witness).into_iter().for_each(|id| world.crash(id));
    world.run_epochs(30);
    for id in world.ids(Role::Witness) {
        // A reboot voids the stations' time that a witness has saved.
        let mut disk = world.node(id).disk.clone();
        disk.values.retain(|label, _| label.0 != "stations-time");
        world.restart_on(id, disk);
    }
    let steps = rebuild(&mut world, 0..6);
    assert_signs_again(&mut world, steps);
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
}

#[test]
fn k9_a_rebuild_bears_a_dead_witness() {
    for witnesses in [4, 5] {
        let mut world = flood(6, witnesses, 0..6);
        world.crash(6);
        let steps = rebuild(&mut world, 0..6);
        assert_is_rebuilt(&mut world, steps);
    }
}

#[test]
fn k9_witnesses_that_have_restarted_beside_a_dead_one_rebuild_once_they_are_vouched_for() {
    let mut world = flood(6, 5, 0..7);
    (7..11).for_each(|id| world.restart(id));
    world.run_epochs(3);
    (7..11).for_each(|id| world.vouch_for(id));
    let steps = rebuild(&mut world, 0..6);
    assert_signs_again(&mut world, steps);
}

/// Fallen towers look just like a flood. The stations that come back erase their shares and leave.
#[test]
fn k9_stations_that_were_wrongly_called_lost_may_come_back_at_any_step() {
    for steps_before in [1, 3, 4] {
        let mut world = flood(6, 4, 0..4);
        let steps = rebuild(&mut world, 0..4);
        hand_in(&mut world, steps);
        assert!(world.run_until(2 * MINUTE_MS, |it| it.generation() == steps_before));
        (0..4).for_each(|id| world.start(id));
        assert!(signs_within(&mut world, MINUTE_MS), "{steps_before}");
        assert!(world.run_until(2 * MINUTE_MS, has_one_sharing_of_the_newest_roster));
        assert!(
            (0..world.epoch() - world.first_epoch().unwrap())
                .all(|ago| world.readings(world.epoch() - ago).len() <= 1)
        );
    }
}

#[test]
fn k9_a_rebuild_bears_the_allowed_liars_and_a_lying_witness() {
    for strategy in [Strategy::Silent, Strategy::BadDealer, Strategy::Plead, Strategy::Equivocate] {
        let mut world = flood(6, 5, 0..4);
        world.form_gang(&[4, 5, 6], strategy);
        let steps = rebuild(&mut world, 0..4);
        hand_in(&mut world, steps);
        see_through(&mut world, 3 * MINUTE_MS);
        assert!(signs_within(&mut world, 2 * MINUTE_MS), "{strategy:?}");
    }
}

#[test]
fn k9_heirs_may_come_days_apart_and_may_be_lost_in_their_turn() {
    let mut world = flood(6, 4, 0..6);
    let steps = rebuild(&mut world, 0..3);
    hand_in(&mut world, steps);
    see_through(&mut world, 2 * MINUTE_MS);
    let heir = world.seated()[0];
    world.crash(heir);
    assert!(!signs_within(&mut world, 15 * MINUTE_MS));
    let steps = [heir, 3].map(|id| rebuild_with(&mut world, id, None));
    assert_is_rebuilt(&mut world, steps.into());
}

#[test]
fn k9_a_calibrated_reach_is_rebuilt_on_its_datum() {
    let (mut world, datum) = (flood(6, 4, 0..0), "NAVD88".to_owned().try_into().ok());
    let table = Table::try_from(vec![(0, 100_000), (1, 100_001)]).ok();
    let tables = (0..6).map(|id| (world.node(id).member.key, table.clone())).collect();
    let calibration = Calibration { datum: Clone::clone(&datum), tables, ..Calibration::default() };
    send(&mut world, vec![Change::from(calibration).into()]);
    see_through(&mut world, MINUTE_MS);
    (0..6).for_each(|id| world.crash(id));
    let mut steps = rebuild(&mut world, 0..6);
    for step in &mut steps {
        let Change::SwapCalibrated { gauge, .. } = &mut step.change else { unreachable!() };
        **gauge = Gauge { datum: datum.clone(), table: table.clone(), position: None };
    }
    assert_signs_again(&mut world, steps);
    assert!(world.level_mm(world.epoch()) > Some(100_000));
}

/// The second seat is rebuilt, and shows that the tap would see a part.
#[test]
fn k9_parts_go_to_no_heir_of_a_station_that_is_heard_and_to_nobody_but_their_own_heir() {
    let mut world = flood(6, 4, 1..2);
    let given = world.tap(|letter, message| match message {
        Message::Log(log::Message::Post(post)) => match *post {
            Post::Part(place, _) if place.sharing == 1 => Some((place.holder, letter.to)),
            _ => None,
        },
        _ => None,
    });
    let steps = rebuild(&mut world, 0..2);
    hand_in(&mut world, steps);
    world.run_for_ms(3 * MINUTE_MS);
    let name = world.node(0).member.name.clone();
    assert!(matches!(&world.steps()[0], StepState::Waiting(Wait::Silence(it)) if *it == [name]));
    assert_eq!(BTreeSet::from_iter(given.borrow().clone()), [(1, world.seated()[1])].into());
    assert!(world.roster().message().contains("\nrebuilt 1 "));
}

/// A list whose seats are all heard must not let restarted witnesses vote without the stations.
#[test]
fn k9_a_witness_that_has_just_started_calls_nobody_lost() {
    let mut world = flood(6, 4, 0..6);
    world.run_epochs(20);
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
    let steps = rebuild(&mut world, 0..6);
    let list = world.sign_list(steps, BTreeSet::new(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list));
    assert!(!world.run_until(55_000, |it| it.log().unwrap().orders.number > 0));
    assert!(world.run_until(30_000, |it| it.generation() > 0));
}

#[test]
fn k9_a_new_authority_gets_a_new_sharing_and_until_then_needs_the_former_key() {
    for has_reshared in [true, false] {
        let mut world = flood(6, 4, if has_reshared { 0..0 } else { 0..6 });
        let new = Identity::from_seed(&[7; 32].into());
        send(&mut world, vec![Change::Authority(new.key()).into()]);
        see_through(&mut world, MINUTE_MS);
        assert_eq!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster), has_reshared);
        let former = std::mem::replace(&mut world.authority, new);
        (0..6).filter(|_| has_reshared).for_each(|id| world.crash(id));
        let blank = world.log().unwrap().blank_bequest();
        let needless = if has_reshared { &former } else { &world.authority };
        assert!(
            blank
                .filled_in(&world.rosters, (&world.node(0).member.key, &former.key()), &[needless])
                .is_empty()
        );
        let former = (!has_reshared).then_some(&former);
        let steps = (0..6).map(|id| rebuild_with(&mut world, id, former)).collect();
        assert_is_rebuilt(&mut world, steps);
    }
}

#[test]
fn s6_every_roster_of_a_rebuild_gets_its_voucher_though_the_witnesses_restart() {
    let mut world = flood(6, 5, 0..4);
    let charter = world.roster().scope;
    let vouchers = world.tap(move |_, message| match message {
        Message::Voucher(voucher::Message::Signed(it)) if it.roster != charter => Some(it),
        _ => None,
    });
    let steps = rebuild(&mut world, 0..4);
    hand_in(&mut world, steps);
    assert!(world.run_until(3 * MINUTE_MS, |_| !vouchers.borrow().is_empty()));
    let first = vouchers.borrow()[0].roster;
    assert!(world.rosters.since(2).iter().any(|it| it.scope == first), "no roster was passed over");
    let is_stalled = Rc::new(Cell::new(true));
    let stall = is_stalled.clone();
    world.lose(move |_, message| match message {
        Message::ToWitness(ToWitness::Signing(it)) => {
            stall.get() && matches!(it.topic, Topic::Voucher(_))
        }
        _ => false,
    });
    world.run_epochs(1);
    (6..11).for_each(|id| world.restart(id));
    is_stalled.set(false);
    see_through(&mut world, 3 * MINUTE_MS);
    world.run_epochs(4);
    for roster in world.rosters.since(1) {
        let is_its = |it: &VoucherSignature| {
            let signed = SignedVoucher { voucher: voucher_of(roster), signature: it.signature };
            signed.verify(&world.key().unwrap()).is_ok()
        };
        assert!(vouchers.borrow().iter().any(is_its), "roster {} has none", roster.generation);
    }
}
