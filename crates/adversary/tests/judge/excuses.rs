//! Only an injected fault puts a node out, or excuses an epoch or a key.

use basin_adversary::sim::{Disk, Fate, Plan, Promise, Role, World};
use basin_links::Profile;
use basin_protocol::log::PART_PREFIX;
use basin_protocol::machine::Label;
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::signing::Reply;
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{Action, Lane};

use crate::trial::*;

#[test]
fn every_epoch_that_liars_make_late_is_reported() {
    for weakness in [Weakness::Stripped, Weakness::Mute, Weakness::Idle, Weakness::Choked] {
        let mut trial = Trial::signing(&LIARS);
        let epochs = trial.strike(weakness, 20);
        assert_eq!(trial.reported_late(), Vec::from_iter(epochs), "{weakness:?}");
    }
}

/// A lost packet may still excuse an epoch, and in one run of four it excuses half of them.
#[test]
fn a_full_radio_puts_nobody_out() {
    let liars = [LIARS[0], LIARS[1], WITNESSES[3]];
    let owed = |flooder, flooded, seed| {
        let mut trial =
            Trial::new(Plan::of(STATIONS, 4).seed(seed).radios(Profile::Cellular), &liars);
        assert!(trial.world.run_until_signing());
        let to = vec![trial.world.node(flooded).member.key];
        let junk = Action::Send { to, bytes: vec![0; 50_000].into(), lane: Lane::Urgent };
        trial.plant(&[flooder], u64::MAX, move |actions| {
            if actions.iter().any(sends(|it| matches!(it, Message::Position(_)))) {
                actions.splice(..0, vec![junk.clone(); 96]);
            }
        });
        trial.omit(&LIARS, u64::MAX, is_sent);
        let (epochs, world) = (trial.world.run_epochs(9).skip(1), &trial.world);
        let is_held_up = |epoch| world.latency_ms(epoch).is_none_or(|ms| ms > 1000);
        assert!(epochs.clone().all(is_held_up), "the flood of {flooder} is not felt");
        epochs.filter(|it| world.cell(*it).unwrap().owes_on_time()).count()
    };
    for (flooder, flooded) in [(WITNESSES[3], VICTIM), (VICTIM, WITNESSES[3])] {
        let owed = Vec::from_iter((0..16).map(|seed| owed(flooder, flooded, seed)));
        let is_most = owed.iter().sum::<usize>() > 4 * owed.len();
        assert!(is_most, "{owed:?} of 8 epochs are owed while {flooder} floods");
    }
}

#[test]
fn a_fault_elsewhere_does_not_put_a_stripped_station_out() {
    let faults: [fn(&mut World); 4] = [
        |world| world.restart(WITNESSES[0]),
        |world| world.restart(LIARS[0]),
        |world| world.partition(&[VICTIM], &LIARS),
        |world| world.partition(&[VICTIM], &WITNESSES[..1]),
    ];
    for fault in faults {
        let mut trial = Trial::signing(&LIARS);
        fault(&mut trial.world);
        let epochs = trial.strike(Weakness::Stripped, 6);
        assert_eq!(trial.reported_late(), Vec::from_iter(epochs));
    }
}

#[test]
fn a_restart_keeps_a_station_out_for_two_more_epochs_whatever_it_says() {
    let mut trial = Trial::signing(&LIARS);
    trial.world.restart(VICTIM);
    let epochs = trial.strike(Weakness::Stripped, 20);
    assert_eq!(trial.reported_late(), Vec::from_iter(epochs.skip(1 + 2)));
}

#[test]
fn a_missing_share_is_excused_only_by_a_fault_of_its_own_and_only_for_a_minute() {
    for (struck, excused_epochs) in [(VICTIM, 1 + 2 + 12), (WITNESSES[0], 0)] {
        let mut trial = Trial::new(Plan::of(STATIONS, 4), &LIARS);
        let is_a_share = |it: &Label| it.0.starts_with("secret-share");
        trial.omit(
            &[VICTIM],
            u64::MAX,
            move |it| matches!(it, Action::Put(it, _) if is_a_share(it)),
        );
        assert!(trial.world.run_until_signing());
        trial.world.run_epochs(0);
        trial.world.restart(struck);
        let epochs = trial.strike(Weakness::Mute, 20);
        assert_eq!(trial.reported_late(), Vec::from_iter(epochs.skip(excused_epochs)));
    }
}

#[test]
fn a_fault_from_before_a_swap_does_not_put_a_stripped_station_out() {
    let mut trial = Trial::signing(&LIARS);
    trial.world.restart(VICTIM);
    trial.world.run_epochs(2);
    let incoming = trial.world.add_node(Role::Station);
    assert!(trial.world.swap(1, incoming, 20_000).is_some());
    trial.world.run_epochs(3);
    let epochs = trial.strike(Weakness::Stripped, 3);
    assert_eq!(trial.reported_late(), Vec::from_iter(epochs));
}

#[test]
fn a_newcomers_first_start_excuses_no_epoch() {
    let mut trial = Trial::signing(&LIARS);
    let incoming = trial.world.add_node(Role::Station);
    trial.world.order_swap(1, incoming);
    let epochs = trial.strike(Weakness::Mute, 5);
    assert_eq!(trial.world.roster().from_epoch, epochs.start + 2);
    assert_eq!(trial.reported_late(), Vec::from_iter(epochs));
}

#[test]
fn a_dead_sensor_puts_a_station_out_for_as_long_as_it_is_dead() {
    let mut trial = Trial::signing(&LIARS);
    trial.world.kill_sensor(VICTIM, trial.world.epoch() + 2);
    let epochs = trial.strike(Weakness::Idle, 5);
    assert_eq!(trial.reported_late(), Vec::from_iter(epochs.skip(2)));
}

#[test]
fn the_judge_counts_who_is_out() {
    let mut world = World::signing(Plan::of(7, 4));
    world.crash(0);
    world.pause(1);
    world.cut(&[2], &world.ids(Role::Witness));
    let three_out = world.run_epochs(1).start;
    world.kill_sensor(5, three_out + 2);
    let four_out = world.run_epochs(1).start;
    assert_eq!(world.cell(three_out).unwrap().prompt_stations, Some(vec![3, 4, 5, 6]));
    assert!(!world.cell(four_out).unwrap().within_bounds);
    world.assert_promises_kept();
}

#[test]
fn one_witness_that_is_up_keeps_the_left_column_and_three_keep_it_on_time() {
    let mut world = World::signing(Plan::of(STATIONS, 4));
    let cells = WITNESSES.map(|id| {
        world.crash(id);
        let epoch = world.run_epochs(1).start;
        world.cell(epoch).map(|cell| (cell.within_bounds, cell.owes_on_time())).unwrap()
    });
    assert_eq!(cells, [(true, true), (true, false), (true, false), (false, false)]);
    world.assert_promises_kept();
}

#[test]
fn a_stall_excuses_an_epoch_only_if_it_outlasts_two_seconds_or_a_witness_lies() {
    for (stall_ms, liars, is_owed) in [(2000, 0, true), (2200, 0, false), (2000, 1, false)] {
        let Trial { mut world, .. } = Trial::signing(&WITNESSES[4 - liars..]);
        world.stall(&[0, 1, 2, 3], world.now_ms()..world.now_ms() + stall_ms);
        let epoch = world.run_epochs(1).start;
        let cell = world.cell(epoch).unwrap();
        assert_eq!((cell.within_bounds, cell.owes_on_time()), (false, is_owed), "{stall_ms} ms");
        world.assert_promises_kept();
    }
}

#[test]
fn a_reach_that_signs_only_with_the_liars_help_is_found_out_when_they_leave() {
    assert_eq!(Trial::signing(&LIARS).world.end_without_liars(), []);

    let mut trial = Trial::signing(&LIARS);
    trial.weaken(Weakness::Mute);
    assert_eq!(trial.world.heal_and_judge(), []);
    let breaches = trial.world.end_without_liars();
    assert!(breaches.iter().any(|it| it.promise == Promise::Recovery), "{breaches:?}");
}

/// So many honest witnesses prevote a level, and so many others then restart.
#[test]
fn c3_a_silent_witness_excuses_no_epoch_that_is_left_unknown() {
    let [liar, honest @ ..] = WITNESSES;
    for (prevotes, restarts) in [(2, 0), (1, 1), (1, 0), (0, 3)] {
        for is_planted in [false, true] {
            let mut trial = Trial::signing(&[liar]);
            let epoch = trial.world.run_epochs(1).end;
            trial.omit(&[liar], u64::MAX, is_sent);
            trial.omit(&[VICTIM], 40_000 * u64::from(is_planted), records(epoch));
            trial.world.lose(move |letter, message| {
                let is_report = matches!(message, Message::ToWitness(ToWitness::Report { .. }));
                is_report && !honest[..prevotes].contains(&letter.to)
            });
            trial.world.run_for_ms(trial.world.plan.period_ms / 2);
            honest[prevotes..][..restarts].iter().for_each(|&id| trial.world.restart(id));
            let broken = trial.broken();
            assert_eq!(broken, [Promise::Recovery][..usize::from(is_planted)], "{prevotes}");
        }
    }
}

/// The key is made while station 0 is down, which leaves the honest a bare quorum of shares. The
/// one liar then does nothing.
fn found_a_bare_quorum() -> Trial {
    let mut trial = Trial::new(Plan::of(STATIONS, 4), &LIARS[..1]);
    trial.world.crash(0);
    trial.world.run_epochs(1);
    trial.world.found_without(&[0]);
    assert!(trial.world.run_until_signing());
    trial.omit(&LIARS[..1], u64::MAX, is_sent);
    trial.world.run_epochs(1);
    trial
}

#[test]
fn k5_a_lost_disk_excuses_the_key_only_if_the_parts_are_lost_too() {
    for (lost_parts, is_planted) in [(0, false), (0, true), (2, false)] {
        let mut trial = found_a_bare_quorum();
        let wants = sends(|it| matches!(it, Message::Log(basin_protocol::board::Message::Want(_))));
        trial.omit(&[1][..usize::from(is_planted)], u64::MAX, wants);
        trial.world.crash(1);
        WITNESSES[..lost_parts].iter().for_each(|&id| trial.world.restart_on(id, Disk::default()));
        trial.world.restart_on(1, Disk::default());
        assert_eq!(trial.broken().contains(&Promise::Recovery), is_planted);
        assert_eq!(trial.world.holds_share(1), lost_parts == 0 && !is_planted);
    }
}

#[test]
fn k5_parts_that_no_fault_took_do_not_excuse_the_key() {
    let mut trial = Trial::new(Plan::of(STATIONS, 4), &LIARS[..1]);
    let is_a_part = |it: &Action| matches!(it, Action::Put(it, _) if it.0.starts_with(PART_PREFIX));
    trial.omit(&WITNESSES, u64::MAX, is_a_part);
    trial.world.crash(0);
    trial.world.run_epochs(1);
    trial.world.found_without(&[0]);
    assert!(trial.world.run_until_signing());
    trial.omit(&LIARS[..1], u64::MAX, is_sent);
    trial.world.run_epochs(4);
    for id in WITNESSES {
        trial.world.restart(id);
    }
    trial.world.restart_on(1, Disk::default());
    assert!(trial.broken().contains(&Promise::Recovery));
}

#[test]
fn a_reach_that_has_lost_its_key_must_still_settle_what_it_can() {
    for is_planted in [false, true] {
        let mut trial = found_a_bare_quorum();
        let is_recorded = |it: &Action| matches!(it, Action::Record(_));
        trial.omit(&[2][..usize::from(is_planted)], u64::MAX, is_recorded);
        trial.world.crash(1);
        trial.world.run_epochs(2);
        WITNESSES[..2].iter().for_each(|&id| trial.world.restart_on(id, Disk::default()));
        trial.world.restart_on(1, Disk::default());
        assert_eq!(trial.broken().contains(&Promise::Recovery), is_planted);
        assert!(!trial.world.holds_share(1));
    }
}

#[test]
fn catching_up_outlasts_the_grace_only_without_a_quorum_of_honest_witnesses() {
    for (dead_witnesses, is_out) in [(0, false), (2, true)] {
        let mut trial = Trial::signing(&LIARS);
        WITNESSES[..dead_witnesses].iter().for_each(|&id| trial.world.crash(id));
        trial.weaken(Weakness::Stripped);
        trial.world.restart(VICTIM);
        let last = trial.world.run_epochs(6).end - 1;
        assert_eq!(trial.world.cell(last).unwrap().within_bounds, !is_out);
    }
}

#[test]
fn r3_a_roster_has_arrived_when_it_is_handed_in_whatever_the_witnesses_say() {
    let mut trial = Trial::signing(&[]);
    trial.omit(&trial.everybody(), u64::MAX, |it| matches!(it, Action::Publish(_)));
    let incoming = trial.world.add_node(Role::Station);
    let world = &mut trial.world;
    let (outgoing, incoming) = (world.node(1).member.key, world.node(incoming).member.clone());
    let swap = world.sign_roster(Change::SwapStation { outgoing, incoming }, world.epoch() + 2);
    world.hand_in(&Order::Amend(swap));
    let last = trial.world.run_epochs(4).end - 1;
    assert!(trial.world.roster().from_epoch <= last);
    assert!(trial.world.cell(last).unwrap().owes_on_time());
}

/// The first attempt needs a liar, and waits for a share that the network holds back.
#[test]
fn s2_a_second_attempt_is_an_ambush_only_if_a_liar_spoiled_the_first() {
    let is_a_share =
        |it| matches!(it, Message::ToWitness(ToWitness::Signing(Reply { share: Some(_), .. })));
    for do_liars_withhold in [false, true] {
        let mut trial = Trial::signing(&LIARS);
        trial.omit(&LIARS, u64::MAX * u64::from(do_liars_withhold), sends(is_a_share));
        trial.world.intercept(move |it| match Message::decode(&it.bytes).is_ok_and(is_a_share) {
            true if it.from == VICTIM => Fate::DelayMs(1000),
            _ if (1..3).contains(&it.from) => Fate::DelayMs(10),
            _ => Fate::Pass,
        });
        let epoch = trial.world.run_epochs(1).start;
        let is_ambushed = !trial.world.history.epochs[&epoch].ambushes.is_empty();
        assert_eq!(is_ambushed, do_liars_withhold);
    }
}

#[test]
fn a_witness_that_loses_its_disk_does_not_excuse_a_key_that_missed_a_station_for_no_reason() {
    let mut trial = Trial::new(Plan::of(STATIONS, 4), &LIARS);
    trial.omit(&[0], u64::MAX, sends(is_for_the_log));
    trial.world.run_epochs(1);
    trial.world.found_without(&[0]);
    assert!(trial.world.run_until_signing());
    trial.omit(&LIARS, u64::MAX, sends(is_for_the_log));
    trial.world.run_epochs(1);
    trial.world.restart_on(WITNESSES[0], Disk::default());
    assert!(trial.broken().contains(&Promise::Recovery));
}
