//! One list is handed in once, and must be carried out whoever crashes or loses its disk meanwhile.

use basin_adversary::sim::{Disk, Link, Loss, Plan};
use basin_protocol::Action;

use super::*;

const STATIONS: usize = 5;
/// The second leaver, a witness that leaves, one that stays, and a newcomer of each kind.
const VICTIMS: [NodeId; 5] = [1, 5, 6, 9, 11];

/// The victim crashes just before this one of its saves. Returns whether it has made so many.
fn crash_in_a_days_orders(victim: NodeId, saves: u64, loss: Option<Loss>) -> bool {
    let mut world = World::signing(Plan::of(STATIONS, 4).link(Link::CELLULAR).seed(saves));
    let leaver = Change::RemoveWitness(world.node(STATIONS).member.key);
    let changes = [swap(&mut world, 0), swap(&mut world, 1), add_witness(&mut world), leaver];
    let (steps, copy) = (Step::sequence(world.roster(), changes), world.node(victim).disk.clone());
    let list = world.sign_list(steps, BTreeSet::new(), 60 * MINUTE_MS);
    let mut allowed = 0..saves;
    world.crash_before(victim, move |it| matches!(it, Action::Put(..)) && allowed.next().is_none());
    world.hand_in(&Order::List(list));
    let (first, case) = (world.epoch(), format!("node {victim}, save {saves}, {loss:?}"));
    let is_done = |it: &World| it.generation() == 4 && has_one_sharing_of_the_newest_roster(it);
    world.run_for_ms(1);
    assert!(world.run_until(2 * MINUTE_MS, |it| is_done(it) || !it.node(victim).is_up()), "{case}");
    if is_done(&world) || world.node(victim).has_left {
        return false;
    }
    match loss {
        Some(Loss::PutBack) => world.restart_after(victim, Loss::PutBack, copy),
        Some(loss) => world.restart_after(victim, loss, Disk::default()),
        None => world.start(victim),
    }
    assert!(world.run_until(2 * MINUTE_MS, is_done), "{case}: {:?}", world.steps());
    assert_eq!(world.latencies(first..world.epoch()).missed, 0, "{case}");
    assert_eq!((world.heal_and_judge(), world.history.fork), (vec![], None), "{case}");
    true
}

const LOSSES: [Option<Loss>; 4] =
    [None, Some(Loss::Emptied), Some(Loss::PutBack), Some(Loss::Reinstalled)];

/// The kinds of loss take turns.
fn crash_at_saves_so_far_apart(stride: usize) {
    let mut losses = LOSSES.into_iter().cycle();
    for victim in VICTIMS {
        let cases = (0..).step_by(stride).zip(&mut losses);
        let crashes =
            cases.take_while(|&(saves, loss)| crash_in_a_days_orders(victim, saves, loss));
        assert!(crashes.count() > 1, "node {victim} has hardly crashed");
    }
}

#[test]
fn o3_a_list_outlasts_a_crash_or_a_lost_disk() {
    crash_at_saves_so_far_apart(31);
}

#[test]
#[ignore = "slow: a run for each save"]
fn o3_a_list_outlasts_a_crash_or_a_lost_disk_at_every_save() {
    crash_at_saves_so_far_apart(1);
}
