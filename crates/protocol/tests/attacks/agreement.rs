//! Attacks on one epoch. Stations 0 and 1 lie, and the honest gauges say 1020, 1030 and 1040. The
//! witnesses are the nodes from 5 on, and 5 leads.

use std::ops::Range;

use basin_protocol::agreement::{
    Certificate, Chain, Complaint, Echo, Header, Item, Summary, ToStation, ToWitness,
};
use basin_protocol::consensus::Backed;
use basin_protocol::history::Learned;
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{self, Message};
use basin_reading::{Epoch, Outcome};

use crate::epoch_moves::{EPOCH, tick_ms, to_station, to_witness};
use crate::world::{DELTA_MS, PERIOD_MS, World};

const TOLERANCE_MM: Option<u32> = Some(500);

/// Before the stations listen, a liar echoes two invented headers, which a witness shows only once.
fn show_two_early_headers(world: &mut World, liar: usize, witnesses: Range<usize>) {
    for level_mm in [1, 2] {
        let header = Header { epoch: EPOCH, term: 0, level_mm, authors: Seats::all(5) };
        let echo = world.signed(liar, Echo(header)).signature;
        let echo = ToWitness::Echo(world.signed(world.first_leader(), header), echo);
        world.say(liar, witnesses.clone(), &to_witness(EPOCH, echo));
    }
}

/// After two early headers, the lying leader proposes the liars' reports and only one honest one.
#[test]
fn a4_early_headers_do_not_disarm_the_objection() {
    for is_attacked in [false, true] {
        let mut world = World::new(5, 4, TOLERANCE_MM).turn_before(EPOCH, Some(5));
        if is_attacked {
            show_two_early_headers(&mut world, 0, 6..9);
        }
        world.run_to(tick_ms(EPOCH) + 30);
        let proposal = world.proposal(EPOCH, 1500, [0, 1, 4], 1500);
        world.say(5, 2..5, &to_station(EPOCH, ToStation::Proposal(proposal)));
        world.run_to(tick_ms(EPOCH + 1));
        for level in world.levels(EPOCH) {
            assert!(matches!(level, Some(Some(1020..=1040))), "recorded: {level:?}");
        }
    }
}

/// After two early headers, the lying leader gives two stations different proposals. With the
/// liars' votes, one honest vote is a certificate.
#[test]
fn a4_early_headers_give_no_second_certificate() {
    for is_attacked in [false, true] {
        let mut world = World::new(5, 4, TOLERANCE_MM).turn_before(EPOCH, Some(5));
        if is_attacked {
            show_two_early_headers(&mut world, 1, 6..9);
        }
        world.run_to(tick_ms(EPOCH) + 30);
        let camps = [(2, 1020, 900), (3, 1040, 1100)];
        for (station, level_mm, lie_mm) in camps {
            let proposal = world.proposal(EPOCH, level_mm, 0..5, lie_mm);
            world.say(5, [station], &to_station(EPOCH, ToStation::Proposal(proposal)));
        }
        world.run_for(DELTA_MS + 1);
        let has_voted = camps.map(|(station, ..)| {
            world
                .steps(EPOCH)
                .any(|(from, step)| from == station && matches!(step, ToWitness::Vote(_)))
        });
        assert_ne!(has_voted, [true, true], "two levels can be certified");
    }
}

/// After two early headers, the lying leader gives two stations different proposals of all five reports,
/// and shows each the certificate that the liars make of its vote.
#[test]
fn a4_early_headers_do_not_hide_two_proposals() {
    for is_attacked in [false, true] {
        let mut world = World::new(5, 4, TOLERANCE_MM).turn_before(EPOCH, Some(5));
        if is_attacked {
            show_two_early_headers(&mut world, 0, 6..9);
        }
        world.run_to(tick_ms(EPOCH) + 30);
        for (station, level_mm, lie_mm) in [(2, 1020, 900), (3, 1040, 1100)] {
            let proposal = world.proposal(EPOCH, level_mm, 0..5, lie_mm);
            world.say(5, [station], &to_station(EPOCH, ToStation::Proposal(proposal)));
        }
        world.run_for(DELTA_MS + 1);
        let votes = world.steps(EPOCH).filter_map(|(station, step)| match step {
            ToWitness::Vote(vote) => Some((station, *vote)),
            _ => None,
        });
        for (station, vote) in Vec::from_iter(votes) {
            let mut votes = world.liars_sign(&vote.statement, world.scope());
            votes.0.insert(station as Seat, vote.signature);
            let certificate = ToStation::Certificate(Certificate::Votes(vote.statement, votes));
            world.say(5, [station], &to_station(EPOCH, certificate));
        }
        world.run_to(tick_ms(EPOCH + 1));
        assert_eq!([2, 3].map(|station| world.decided_mm(station, EPOCH)), [Some(1030); 2]);
    }
}

/// The liars echo only to the lying witness, which shows the certificate to one station to save it its
/// vote. Then they complain of the honest leader.
#[test]
fn a5_a_certificate_shown_to_one_deposes_no_honest_leader() {
    for is_attacked in [false, true] {
        let mut world = World::new(5, 4, TOLERANCE_MM).turn_before(EPOCH, Some(8));
        world.run_to(tick_ms(EPOCH));
        for liar in world.lying_stations() {
            let report = ToWitness::Report(world.report(liar, EPOCH, 1030));
            world.say(liar, 5..8, &to_witness(EPOCH, report));
        }
        world.run_to(tick_ms(EPOCH) + 60);
        if is_attacked {
            let certificate = ToStation::Certificate(complete_the_echoes(&world));
            world.say(8, [2], &to_station(EPOCH, certificate));
        }
        for liar in world.lying_stations() {
            let complaint = world.signed(liar, Complaint { epoch: EPOCH, term: 1 });
            world.say(liar, 5..8, &to_witness(EPOCH, ToWitness::Complaint(complaint)));
        }
        world.run_to(tick_ms(EPOCH + 1));
        assert!(!world.levels(EPOCH).contains(&None));
        assert_eq!(world.node(2).known().terms.term(), 0, "the honest leader is deposed");
    }
}

/// The honest stations' echoes, with the liars' added.
fn complete_the_echoes(world: &World) -> Certificate {
    let honest = world.steps(EPOCH).filter_map(|(station, step)| match step {
        ToWitness::Echo(header, signature) => Some((station as Seat, header.statement, *signature)),
        _ => None,
    });
    let honest: Vec<_> = honest.collect();
    let echo = Echo(honest[0].1);
    let mut echoes = world.liars_sign(&echo, world.scope());
    echoes.0.extend(honest.iter().map(|(seat, _, signature)| (*seat, *signature)));
    Certificate::Echoes(echo, echoes)
}

/// The liars give a node their reports as soon as it will take them for the next attempt. If it passed
/// them on at once, those whose clocks are behind would drop them.
#[test]
fn a8_an_early_chain_reaches_a_witness_with_a_slower_clock() {
    for skew_ms in [0, 30] {
        // The honest gauges alone are too far apart for this tolerance, so the first attempt fails.
        let mut world = World::new(5, 4, Some(5)).turn_before(EPOCH, Some(5));
        world.hosts[6].clock_ahead_ms = skew_ms as i64;
        let chains = [(6, 1, 13 * DELTA_MS / 2 - skew_ms, 900), (7, 2, 21 * DELTA_MS / 2, 1100)];
        for (witness, attempt, earliest_ms, lie_mm) in chains {
            world.run_to(tick_ms(EPOCH) + earliest_ms + 1);
            for liar in world.lying_stations() {
                let item = Item::Report(liar as Seat, world.report(liar, EPOCH, lie_mm));
                let signatures = world.liars_vote(&item.relayed(EPOCH, attempt), world.scope());
                let step = ToWitness::Chains { attempt, chains: vec![Chain { item, signatures }] };
                world.say(5, [witness], &to_witness(EPOCH, step));
            }
        }
        // The liar endorses the first one's result just as the others may come to another.
        world.run_to(tick_ms(EPOCH) + 25 * DELTA_MS / 2);
        let result = Summary { epoch: EPOCH, level_mm: 1020, authors: Some(Seats::all(5)) };
        world.say(5, [6], &to_witness(EPOCH, ToWitness::Result(world.signed(5, result))));
        world.run_to(tick_ms(EPOCH) + 17 * DELTA_MS);
        let decided = [2, 3, 4].map(|station| world.decided_mm(station, EPOCH).unwrap());
        assert_eq!(decided, [decided[0]; 3]);
    }
}

/// The liars have a permit first, and show a station only its precommits. That is enough for it to
/// sign, but for nobody else, so the witnesses must go on voting.
#[test]
fn s1_bare_precommits_stop_no_witness_from_voting() {
    for is_attacked in [false, true] {
        let mut world = World::new(5, 3, TOLERANCE_MM).turn_before(EPOCH, Some(5));
        let permit = world.snatch_permit(6, EPOCH);
        if is_attacked {
            let value =
                Verdict::Level { level_mm: permit.value.level_mm().unwrap(), decides: None };
            assert!(world.call_to_sign(3, Backed { value, ..permit }));
        }
        world.run_to(tick_ms(EPOCH) + 12 * PERIOD_MS);
        assert!(matches!(world.levels(EPOCH + 10)[0], Some(Some(_))), "later epochs are signed");
        assert!(!world.levels(EPOCH).contains(&None), "no outcome a minute later");
    }
}

/// Nobody attacks. Station 3's link is slow, first for two epochs and then for long.
#[test]
fn a_witness_warns_of_a_link_that_is_close_to_delta_for_long_and_only_while_it_is() {
    let mut world = World::unfounded(5, 4);
    world.found();
    let mut warnings_after = |epochs, link_ms| {
        world.network = Box::new(move |from, _, _| Some(if from == 3 { link_ms } else { 1 }));
        world.run_for(epochs * PERIOD_MS);
        basin_protocol::Machine::status(world.node(5)).warnings
    };
    assert!(warnings_after(2, DELTA_MS).is_empty());
    assert!(warnings_after(12, DELTA_MS / 3).is_empty());
    let warnings = warnings_after(7, DELTA_MS / 2 - 1);
    assert!(matches!(&warnings[..], [it] if it.ends_with("clock of n3")), "{warnings:?}");
    assert!(warnings_after(8, 1).is_empty());
}

/// The news of the signature that this node holds.
fn signature_at(world: &World, node: usize, epoch: Epoch) -> Message {
    let Some(Outcome::Signed { level_mm, signature }) = world.outcome(node, epoch) else {
        panic!("node {node} holds no signature");
    };
    Message::news(Learned::Signed { epoch, level_mm, signature })
}

/// The lying witness has the signature first, and shows it to one station, from which the leader then
/// learns it. The liars complain of the leader, and need that one station to join them.
#[test]
fn a11_a_leader_that_learns_the_signature_from_a_station_is_not_deposed() {
    let ready = || World::new(5, 4, TOLERANCE_MM).turn_before(EPOCH, Some(8));
    let mut twin = ready();
    twin.run_to(tick_ms(EPOCH + 1));

    let mut world = ready();
    let is_call = |it: &Message| matches!(it, Message::ToStation(wire::ToStation::Signing { .. }));
    assert!(world.run_until(PERIOD_MS, |world| world.sent.iter().any(|it| is_call(&it.message))));
    world.say(8, [2], &signature_at(&twin, 2, EPOCH));
    for liar in world.lying_stations() {
        let complaint = world.signed(liar, Complaint { epoch: EPOCH, term: 1 });
        world.say(liar, 5..8, &to_witness(EPOCH, ToWitness::Complaint(complaint)));
    }
    world.run_to(tick_ms(EPOCH + 1));
    assert_eq!(world.levels(EPOCH), [Some(Some(1030)); 3]);
    assert_eq!(world.node(2).known().terms.term(), 0, "the honest leader is deposed");
}

/// The last two readings are 1020 and 1030. Witness 8 learns the second only just before the tick, as
/// when liars have put the signing off, and a liar's early report has opened the epoch there by then.
/// The lying leader proposes nothing, and endorses the result of a witness that expects 1020.
#[test]
fn a8_a_reading_that_comes_at_its_deadline_does_not_split_the_next_result() {
    let last = EPOCH - 1;
    let mut world = World::new(5, 4, TOLERANCE_MM).turn_before(last, Some(5));
    world.network = Box::new(|_, to, message| {
        let is_signing = matches!(message, Message::ToWitness(wire::ToWitness::Signing(_)));
        (to != 8 || !(is_signing || matches!(message, Message::History(_)))).then_some(20)
    });
    world.run_to(tick_ms(last) + 30);
    let proposal = world.proposal(last, 1030, 2..5, 0);
    world.say(5, 2..5, &to_station(last, ToStation::Proposal(proposal)));
    assert!(world.run_until(PERIOD_MS, |world| world.outcome(6, last).is_some()));
    world.say(5, 2..5, &signature_at(&world, 6, last));

    world.run_to(tick_ms(EPOCH) - DELTA_MS / 2 + 1);
    world.say(0, 6..9, &to_witness(EPOCH, ToWitness::Report(world.report(0, EPOCH, 1035))));
    assert_eq!(world.outcome(8, last), None);
    world.network = Box::new(|_, _, _| Some(20));
    world.say(6, [8], &signature_at(&world, 6, last));

    let authors = Some(Seats::from_iter([0, 2, 3, 4]));
    let stale = world.signed(5, Summary { epoch: EPOCH, level_mm: 1030, authors });
    world.say(5, [8], &to_witness(EPOCH, ToWitness::Result(stale)));
    world.run_to(tick_ms(EPOCH + 1));
    assert_eq!(world.levels(EPOCH), [Some(Some(1035)); 3]);
}
