//! Two witnesses that are restored from whole snapshots, and falsely vouched for, fork the log. No node guesses
//! which branch is live: each keeps its own, and a recovery picks the one whose shares exist (K6, O12).

use basin_adversary::sim::{Disk, Loss};
use basin_protocol::log::{self, Confirmation, Erasure, KeyPost, Post};
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::wire::Message;
use bytes::Bytes;

use super::*;

const LAST_STATION: NodeId = STATIONS - 1;
/// The witnesses that know only the dead branch, and only the live one.
const OF_THE_DEAD: NodeId = WITNESSES[2];
const OF_THE_LIVE: NodeId = WITNESSES[3];

/// The first two witnesses' machines.
struct Snapshot(Vec<(NodeId, Disk, Vec<Bytes>)>);

impl Snapshot {
    fn take(world: &World) -> Self {
        let copy =
            |&id: &NodeId| (id, world.node(id).disk.clone(), world.node(id).amendments.clone());
        Self(WITNESSES[..2].iter().map(copy).collect())
    }

    fn restore(self, world: &mut World) {
        for (id, disk, amendments) in self.0 {
            world.node_mut(id).amendments = amendments;
            world.restart_after(id, Loss::Snapshot, disk);
        }
    }
}

/// While these stations are down, three witnesses settle what `grow` has them settle. Then two of them are
/// put back, and start beside the fourth and those stations. Returns their machines on the dead branch.
fn fork(world: &mut World, stations: usize, grow: impl FnOnce(&mut World)) -> Snapshot {
    let (before, rosters) = (Snapshot::take(world), world.rosters.clone());
    (0..stations).chain([OF_THE_LIVE]).for_each(|id| world.crash(id));
    grow(world);
    (stations..=OF_THE_DEAD).for_each(|id| world.crash(id));
    let dead = Snapshot::take(world);
    world.rosters = rosters;
    world.abandon_orders();
    before.restore(world);
    (0..stations).chain([OF_THE_LIVE]).for_each(|id| world.start(id));
    world.run_for_ms(1000);
    [WITNESSES[0], WITNESSES[1], OF_THE_LIVE].into_iter().for_each(|id| world.vouch_for(id));
    dead
}

fn enact_rosters(world: &mut World, count: u64) {
    let last = world.generation() + count;
    (0..count).for_each(|_| world.order_a_roster_and_a_sharing());
    assert!(world.run_until(5 * MINUTE_MS, |world| world.generation() == last));
    world.run_epochs(4);
}

/// The branches have the same rosters. The dead one is longer, and the live one has a newer sharing, which
/// is returned.
fn forked_records(world: &mut World) -> (Snapshot, SharingRef) {
    (0..STATIONS).for_each(|id| world.crash(id));
    enact_rosters(world, 1);
    let dead = fork(world, STATIONS, |world| _ = world.run_epochs(9 * Page::EPOCHS));
    assert!(world.run_until(2 * MINUTE_MS, |world| shares(world, 0).len() == 2));
    let newer = shares(world, 0)[1];
    world.run_epochs(4);
    let slot = |id| world.node(id).key_report().map(|it| it.next_slot);
    assert!(world.history.records.keys().next_back().copied() > slot(OF_THE_LIVE));
    assert!(world.history.fork.is_some());
    (dead, newer)
}

/// It takes the witness that was on the dead branch, and the last station.
#[track_caller]
fn assert_all_are_on_one_branch(world: &mut World) {
    assert_history_is_whole(world);
    assert_one_sharing(world);
    [0, 1, 2, OF_THE_LIVE].into_iter().for_each(|id| world.crash(id));
    world.run_epochs(2);
    assert_signs(world);
}

#[test]
fn k6_a_longer_branch_that_names_only_erased_shares_does_not_cost_the_key() {
    let mut world = signing();
    let (dead, kept) = forked_records(&mut world);
    assert_eq!(shares(&world, 0), [kept]);
    dead.restore(&mut world);
    world.heal();
    world.run_epochs(12);
    world.run_recovery(&[]);
    assert_all_are_on_one_branch(&mut world);
}

#[test]
fn k6_a_quorum_on_the_live_branch_goes_on_signing_beside_a_longer_dead_one() {
    let mut world = signing();
    forked_records(&mut world);
    world.heal();
    world.run_epochs(12);
    assert_signs(&mut world);
}

/// The last station lies. It shows all the confirmations only when the longer branch has won.
#[test]
fn k6_one_station_cannot_end_the_only_branch_with_an_erasure_that_it_has_kept_back() {
    for is_recovered in [false, true] {
        let mut world = signing();
        world.lose(|letter, message| match message {
            Message::Log(log::Message::Post(post)) if letter.from == LAST_STATION => {
                matches!(*post, Post::Confirmation { .. })
            }
            _ => false,
        });
        let (kept, scope) = (forked_records(&mut world).1.keep(), world.roster().scope);
        let sign = |id: NodeId| Confirmation(kept).sign(scope, &world.node(id).identity);
        let all = Signatures((0..STATIONS).map(|id| (id as Seat, sign(id))).collect());
        world.start(OF_THE_DEAD);
        world.lose(|_, message| match message {
            Message::Log(log::Message::Post(post)) => matches!(*post, Post::Dealing(_)),
            _ => false,
        });
        world.run_epochs(12);
        if is_recovered {
            world.run_recovery(&[]);
        }
        let erasure = Message::Erasure(Erasure::Confirmed(kept, all)).encode();
        WITNESSES.into_iter().for_each(|id| world.inject(LAST_STATION, id, erasure.clone()));
        (0..STATIONS).for_each(|id| world.inject(OF_THE_DEAD, id, erasure.clone()));
        world.run_epochs(6);
        assert_signs(&mut world);
    }
}

/// The dead branch has six rosters, and calls epochs missed under them. The last station draws a key there.
/// The live branch then erases its old shares without that station. Returns the key.
fn key_on_a_dead_branch() -> (World, KeyPost) {
    let mut world = signing();
    let posted = world.tap(|letter, message| match message {
        Message::Log(log::Message::Post(post)) if letter.from == LAST_STATION => match *post {
            Post::Key(key) => Some(key.statement),
            _ => None,
        },
        _ => None,
    });
    let dead = fork(&mut world, LAST_STATION, |world| {
        enact_rosters(world, 6);
        world.restart_on(LAST_STATION, Disk::default());
        world.run_epochs(4);
    });
    let drawn: KeyPost = *posted.borrow().last().unwrap();
    enact_rosters(&mut world, 1);
    assert!(world.run_until(MINUTE_MS, |world| shares(world, 0).len() == 2));
    let without = [world.node(LAST_STATION).member.key].into();
    let list = world.sign_list(Vec::new(), without, MINUTE_MS);
    world.hand_in(&Order::List(list));
    assert!(world.run_until(MINUTE_MS, |world| shares(world, 0).len() == 1));
    // Two witnesses on each branch.
    Snapshot(dead.0[..1].to_vec()).restore(&mut world);
    world.heal();
    world.run_epochs(6);
    (world, drawn)
}

#[test]
#[should_panic(expected = "an old secret stays")]
fn known_issue_an_erasure_reaches_a_dead_branch_without_a_recovery() {
    let (mut world, drawn) = key_on_a_dead_branch();
    world.run_epochs(24);
    assert!(world.node(LAST_STATION).disk.vault().key(&drawn).is_none(), "an old secret stays");
}

#[test]
fn o14_a_recovery_drops_the_rosters_the_proofs_and_the_secrets_of_a_dead_branch() {
    let (mut world, drawn) = key_on_a_dead_branch();
    assert!(world.node(LAST_STATION).disk.vault().key(&drawn).is_some());

    world.run_recovery(&[]);
    assert_eq!(world.generation(), 2);
    assert_all_are_on_one_branch(&mut world);
    assert!(world.node(LAST_STATION).disk.vault().key(&drawn).is_none());
}

/// Four stations hold shares of the dead branch's third roster. The live branch never gets so far.
#[test]
fn o14_shares_of_a_dropped_roster_go_with_the_next_erasure() {
    let mut world = signing();
    fork(&mut world, 3, |world| {
        enact_rosters(world, 3);
        let is_dealt = |world: &World| shares(world, 3).iter().any(|it| it.generation == 3);
        assert!(world.run_until(MINUTE_MS, is_dealt));
        world.run_epochs(1);
    });
    world.switch_off(OF_THE_DEAD);
    // Nobody learns the dead branch's rosters from those stations.
    world.lose(|letter, message| {
        (3..STATIONS).contains(&letter.from) && !matches!(message, Message::Surveyed(_))
    });
    (3..STATIONS).for_each(|id| world.start(id));
    let newcomer = world.add_node(Role::Witness);
    world.run_epochs(2);
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &[(OF_THE_DEAD, Some(newcomer))]).unwrap();
    world.heal_network();
    world.carry_out(&mut recovery).unwrap();
    assert_eq!(world.generation(), 1);
    assert_history_is_whole(&mut world);
    assert_one_sharing(&world);
}

/// Whether a station that was off on a dead branch takes part again, if the live one has made so many rosters.
fn leaves_a_branch_that_parted(rosters_ago: u64) -> bool {
    let mut world = signing();
    fork(&mut world, LAST_STATION, |world| {
        let list =
            world.sign_list(vec![Change::ToleranceMm(Some(777)).into()], [].into(), MINUTE_MS);
        world.hand_in(&Order::List(list));
        world.run_epochs(8);
    });
    world.switch_off(OF_THE_DEAD);
    enact_rosters(&mut world, rosters_ago);
    world.run_recovery(&[OF_THE_DEAD]);
    world.start(LAST_STATION);
    world.run_until(2 * MINUTE_MS, |it| it.holds_share(LAST_STATION))
}

#[test]
#[should_panic(expected = "it stays on its branch")]
fn known_issue_a_node_leaves_a_branch_that_parted_over_eight_rosters_before_the_recovery() {
    assert!(leaves_a_branch_that_parted(8));
    assert!(leaves_a_branch_that_parted(9), "it stays on its branch");
}

/// The dead branch has vacated a stolen station's seat.
#[test]
fn o12_a_recovery_keeps_the_evictions_of_both_branches() {
    let mut world = signing();
    let thief = world.node(LAST_STATION).member.key;
    fork(&mut world, LAST_STATION, |world| {
        let list = world.sign_list(vec![Change::Vacate(thief).into()], [].into(), MINUTE_MS);
        world.hand_in(&Order::List(list));
        world.run_epochs(8);
        assert_eq!(world.roster().station_seat(&thief), None);
    });
    enact_rosters(&mut world, 2);
    world.start(OF_THE_DEAD);
    world.run_epochs(2);
    world.run_recovery(&[]);
    assert_signs(&mut world);
    assert_eq!(world.roster().station_seat(&thief), None, "the thief is seated again");
}
