//! The simulated world itself, tried with a machine that only chatters.

use std::rc::Rc;

use basin_adversary::sim::{Disk, Link, Plan, Program, Role, World};
use basin_links::Profile;
use basin_protocol::machine::{Label, Peer};
use basin_protocol::{Action, Event, Lane, Ledger, Machine, Now, Setup, Status};
use basin_reading::{NodeKey, Outcome, Roster};

const CHATTER_BYTES: usize = 3000;

/// At each tick it saves a value, then sends to all stations, itself too. It counts what it hears.
struct Chatterer {
    charter: Roster,
    me: NodeKey,
    started_ms: u64,
    from_itself: u64,
    wake_at_ms: u64,
    heard: u64,
    dials_everybody: bool,
}

impl Machine for Chatterer {
    fn handle(&mut self, now: Now, event: Event, _: &dyn Ledger) -> Vec<Action> {
        match event {
            Event::Message { from, .. } if from == self.me => self.from_itself += 1,
            Event::Message { .. } => self.heard += 1,
            _ => {}
        }
        if now.unix_ms < self.wake_at_ms {
            return Vec::new();
        }
        let epoch = self.charter.schedule.epoch_at(now.unix_ms);
        self.wake_at_ms = self.charter.schedule.deadline_ms(epoch);
        let to = self.charter.stations.iter().map(|member| member.key).collect();
        let peers = self.charter.members().map(|member| Peer {
            member: member.clone(),
            is_witness: self.dials_everybody || self.charter.witnesses.contains(member),
            is_expected: true,
        });
        vec![
            Action::Peers(peers.collect()),
            Action::Put(Label("post-before".into()), vec![1].into()),
            Action::Send { to, bytes: vec![0; CHATTER_BYTES].into(), lane: Lane::Urgent },
            Action::Put(Label("post-after".into()), vec![2].into()),
            Action::Sample { epoch, held_ms: 0 },
        ]
    }

    fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    fn status(&self) -> Status {
        let metrics =
            [("heard", self.heard), ("itself", self.from_itself), ("started", self.started_ms)];
        Status { metrics: metrics.map(|(name, it)| (name.into(), it)).into(), ..Status::default() }
    }
}

fn running(plan: Plan, dials_everybody: bool) -> World {
    let program: Program = Rc::new(move |Setup { charter, identity, now, .. }| {
        let (me, started_ms) = (identity.key(), now.unix_ms);
        let (wake_at_ms, from_itself, heard) = (started_ms, 0, 0);
        Box::new(Chatterer {
            charter,
            me,
            started_ms,
            from_itself,
            wake_at_ms,
            heard,
            dials_everybody,
        })
    });
    World::running(plan, program)
}

/// As in a reach: the stations dial the witnesses.
fn star(plan: Plan) -> World {
    running(plan, false)
}

/// The stations listen as witnesses do, and so hear each other. The witness is down.
fn chatterers(plan: Plan) -> World {
    let mut world = running(plan, true);
    world.crash(world.plan.stations);
    (0..world.plan.stations).for_each(|id| world.node_mut(id).role = Role::Witness);
    world
}

/// What each running node has heard.
fn heard(world: &World) -> Vec<u64> {
    world.nodes().iter().filter(|node| node.is_up()).map(|node| node.metric("heard")).collect()
}

#[test]
fn a_cut_works_one_way_and_is_noted() {
    let mut world = chatterers(Plan::of(3, 1));
    world.cut(&[0], &[1]);
    let epochs = world.run_epochs(4);
    assert_eq!(heard(&world), [8, 4, 8]);
    assert_eq!(world.history.epochs[&(epochs.start + 2)].cut, [(0, 1)].into());
}

#[test]
fn a_short_cut_delays_a_message_and_a_long_one_loses_it() {
    for (cut_ms, expected) in [(1000, 2), (4000, 1)] {
        let mut world = chatterers(Plan { period_ms: 20_000, ..Plan::of(3, 1) });
        world.cut(&[0], &[1]);
        world.run_for_ms(cut_ms);
        world.heal_network();
        world.run_epochs(0);
        assert_eq!(heard(&world)[1], expected, "{cut_ms} ms");
    }
}

#[test]
fn a_message_waits_for_a_restarted_node_only_if_its_death_had_been_noticed() {
    for (dead_epochs, expected) in [(0, 0), (2, 1)] {
        let mut world = star(Plan { period_ms: 5000, ..Plan::of(3, 1) });
        world.run_epochs(1);
        world.crash(0);
        world.run_epochs(dead_epochs);
        world.run_for_ms(1000);
        world.start(0);
        world.run_epochs(0);
        assert_eq!(heard(&world)[0], expected, "{dead_epochs} epochs");
    }
}

#[test]
fn b1_stations_hear_witnesses_and_never_each_other() {
    let mut world = star(Plan::of(3, 1));
    world.run_epochs(1);
    assert_eq!(heard(&world), [1, 1, 1, 0]);
}

#[test]
fn b1_a_listener_hears_a_caller_that_is_no_peer_and_tells_it_nothing_unasked() {
    let mut world = chatterers(Plan::of(3, 1));
    world.add_node(Role::Station);
    world.run_epochs(1);
    assert_eq!(heard(&world), [3, 3, 3, 0]);
}

#[test]
fn a_node_hears_itself_at_once_though_it_is_cut_off() {
    let mut world = chatterers(Plan::of(3, 1));
    world.isolate(&[0]);
    assert!(world.run_until(1, |world| world.node(0).disk.values.len() == 2));
    assert_eq!(world.node(0).metric("itself"), 1);
}

#[test]
fn a_machine_is_built_anew_when_its_clock_steps_back_by_more_than_a_period() {
    let mut world = chatterers(Plan::of(3, 1));
    let (started_ms, period_ms) = (world.now_ms(), world.plan.period_ms as i64);
    world.run_epochs(4);
    world.run_for_ms(1);
    world.set_clock(0, -period_ms);
    world.set_clock(1, -period_ms - 10);
    let started = [0, 1].map(|id| world.node(id).metric("started"));
    assert_eq!(started, [started_ms, world.now_ms() - period_ms as u64 - 10]);
}

#[test]
fn lost_packets_arrive_later_than_delta() {
    let lossy = Link { loss_ppm: 50_000, repairs: 0, ..Link::CELLULAR };
    let mut world = chatterers(Plan::of(3, 1).link(lossy));
    world.run_epochs(100);
    assert_eq!(heard(&world), [200; 3]);
    let late: usize = world.history.epochs.values().map(|record| record.late.len()).sum();
    assert!((50..130).contains(&late), "about 14% of 600 three-packet messages, not {late}");
}

#[test]
fn repairs_make_up_for_lost_packets() {
    let mut world = chatterers(Plan::of(3, 1).link(Link::CELLULAR));
    world.run_epochs(2000);
    assert_eq!(heard(&world), [4000; 3]);
    let late: usize = world.history.epochs.values().map(|record| record.late.len()).sum();
    assert!(
        late < 20,
        "of 12,000 messages about 7 lose two packets and 360 one, but {late} are late"
    );
}

#[test]
fn field_radios_hold_some_messages_up_and_deliver_each_once() {
    let mut world = chatterers(Plan::of(3, 1).radios(Profile::Field));
    let mut stalled = 0;
    for epoch in 1..=2000 {
        world.run_for_ms(1000);
        stalled += 6 * epoch - heard(&world).iter().sum::<u64>();
        world.run_epochs(0);
    }
    assert_eq!(heard(&world), [4000; 3]);
    assert!((70..280).contains(&stalled), "about 1.2% of 12,000 take a second, not {stalled}");
}

#[test]
fn a_radio_s_downlink_queues_what_many_send_at_once() {
    // Each sends to the first station before any other, so only its downlink can spread them out.
    let mut world = chatterers(Plan::of(30, 1).radios(Profile::Cellular));
    world.run_for_ms(120);
    let airtime_ms = world.node(0).traffic().received_bytes * 8 / 5000;
    assert!((55..=80).contains(&airtime_ms), "all but the way's 40 to 60 ms, not {airtime_ms}");
    assert!(heard(&world)[0] < 29);
    world.run_epochs(0);
    assert_eq!(heard(&world), [29; 30]);
}

#[test]
fn a_restarted_node_hears_what_was_sent_within_a_period() {
    let mut world = chatterers(Plan::of(3, 1));
    world.crash(2);
    world.run_for_ms(3 * world.plan.period_ms + 1000);
    world.start(2);
    world.run_for_ms(100);
    assert_eq!(heard(&world)[2], 2);
}

#[test]
fn a_thin_uplink_queues() {
    let thin = Link { uplink_kbit_s: 100, ..Link::LOCAL };
    let mut world = chatterers(Plan::of(3, 1).link(thin));
    world.run_for_ms(400);
    assert_eq!(heard(&world).iter().sum::<u64>(), 3, "each has sent one message of two");
    world.run_for_ms(200);
    assert_eq!(heard(&world), [2; 3]);
    assert!(world.node(0).traffic().largest_burst_bytes > 2 * CHATTER_BYTES as u64);
}

#[test]
fn a_crash_keeps_what_was_saved_before_a_send_and_may_lose_the_rest() {
    let kept_after: Vec<bool> = (0..20)
        .map(|seed| {
            let mut world = chatterers(Plan::of(3, 1).seed(seed));
            world.crash_after_actions(0, 4);
            world.run_epochs(1);
            let node = world.node(0);
            assert!(!node.is_up() && node.disk.values.contains_key(&Label("post-before".into())));
            node.disk.values.contains_key(&Label("post-after".into()))
        })
        .collect();
    assert!(kept_after.contains(&true) && kept_after.contains(&false));
}

#[test]
fn a_paused_node_hears_everything_on_waking() {
    let mut world = chatterers(Plan::of(3, 1));
    world.run_epochs(1);
    world.pause(2);
    world.run_epochs(2);
    assert_eq!(heard(&world), [4, 4, 2]);
    world.resume(2);
    assert_eq!(heard(&world)[2], 6);
}

#[test]
fn twins_both_hear_and_both_speak() {
    let mut world = chatterers(Plan::of(3, 1));
    world.twin(0);
    world.run_epochs(1);
    assert_eq!(heard(&world), [2, 3, 3, 2]);
}

#[test]
fn the_ledger_finds_the_newest_gap() {
    let mut disk = Disk::default();
    disk.outcomes.extend([3, 4, 6, 7, 9].map(|epoch| (epoch, Outcome::Missed)));
    assert_eq!(disk.newest_gap(3..=7), Some(5));
    assert_eq!(disk.newest_gap(3..=8), Some(8));
    assert_eq!(disk.newest_gap(6..=7), None);
    assert_eq!([disk.newest(0..=8), disk.newest(8..=8)], [Some(7), None]);
}
