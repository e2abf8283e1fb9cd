//! One of the two surviving witnesses lies about what it has settled with the lost ones (O12, O14).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::Loss;
use basin_protocol::Identity;
use basin_protocol::consensus::{self, Settled};
use basin_protocol::disaster_recovery::Evidence;
use basin_protocol::log::{self, Confirmation, Deed, Erasure, Place, Post, Record};
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::statement::{Signatures, Statement, encode};
use basin_protocol::wire::{Message, ToWitness};

use super::*;

const LOST: [NodeId; 2] = [WITNESSES[0], WITNESSES[1]];
const LIAR: NodeId = WITNESSES[2];
const HONEST: NodeId = WITNESSES[3];

fn successors(world: &mut World) -> [(NodeId, Option<NodeId>); 2] {
    LOST.map(|id| (id, Some(world.add_node(Role::Witness))))
}

fn order(world: &mut World, changes: &[Change]) {
    let steps = changes.iter().cloned().map(Into::into).collect();
    let list = world.sign_list(steps, Default::default(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list));
}

/// Runs until the liar and the witnesses that will be lost have settled such a record, and cuts them off.
fn settle_apart(world: &mut World, is_hidden: fn(&Deed) -> bool) {
    world.lose(move |letter, message| match message {
        Message::ToWitness(ToWitness::Records(_)) => letter.to == HONEST,
        Message::Log(log::Message::Post(post)) => {
            matches!(*post, Post::Head(it) if is_hidden(&it.value.entry.deed))
        }
        _ => false,
    });
    let next_slot = world.node(HONEST).key_report().unwrap().next_slot;
    let is_settled =
        |it: &World| it.history.records.range(next_slot..).any(|(_, it)| is_hidden(&it.entry.deed));
    assert!(world.run_until(10 * MINUTE_MS, is_settled));
    world.isolate(&WITNESSES[..3]);
}

/// Destroys the two. The liar goes on as if it knew what the honest survivor does, and keeps its newest
/// record, which is returned.
fn lose_two(world: &mut World) -> Settled<Record> {
    world.run_epochs(2);
    let heads = world.collect_evidence().heads.into_iter();
    let newest = heads.max_by_key(|it| it.value.entry.slot).unwrap();
    LOST.into_iter().for_each(|id| world.switch_off(id));
    let known = world.node(HONEST).key_report().unwrap();
    assert!(known.next_slot <= newest.value.entry.slot, "no record is hidden");
    world.rosters = world.rosters.up_to(known.generation);
    world.node_mut(LIAR).amendments = world.node(HONEST).amendments.clone();
    world.restart_after(LIAR, Loss::Emptied, Default::default());
    world.heal_network();
    world.run_epochs(4);
    newest
}

fn recover_by(world: &mut World, evidence: &Evidence) -> Result<u64, String> {
    let seats = successors(world);
    let mut recovery = world.sign_recovery(evidence, &seats)?;
    world.run_for_ms(1000);
    world.carry_out(&mut recovery)
}

#[test]
fn o12_forged_records_add_nothing_to_a_recovery() {
    let mut world = signing();
    LOST.into_iter().for_each(|id| world.switch_off(id));
    let (seats, mut evidence) = (successors(&mut world), world.collect_evidence());
    let plain = world.sign_recovery(&evidence, &seats).unwrap();
    for slot in 100..1100 {
        let mut forged = evidence.heads[0].clone();
        forged.value.state.sharings[0].id.slot = slot;
        evidence.heads.push(forged);
    }
    let mut padded = world.sign_recovery(&evidence, &seats).unwrap();
    assert_eq!(encode(&padded.amendment).len(), encode(&plain.amendment).len());
    world.carry_out(&mut padded).unwrap();
}

/// The liar shows a genuine record, to the operator or to everybody, and not the entry before it.
fn recovers_without_the_entry_of(is_hidden: fn(&Deed) -> bool, pages_before: u64) {
    for is_shown_to_all in [false, true] {
        let mut world = signing();
        world.run_epochs(pages_before * Page::EPOCHS);
        order(&mut world, &[Change::ToleranceMm(None)]);
        world.plead(0);
        settle_apart(&mut world, is_hidden);
        let withheld = world.history.records.values().next_back().unwrap().entry.clone();
        order(&mut world, &[]);
        let head = lose_two(&mut world);
        assert!(head.value.entry != withheld);
        assert!(head.value.state.entries().any(|it| it == withheld.id()));
        let post = Message::Log(log::Message::Post(Post::Head(head.clone().into()).into()));
        for id in members(&world).into_iter().filter(|_| is_shown_to_all) {
            world.inject(LIAR, id, post.encode());
        }
        let mut evidence = world.collect_evidence();
        evidence.heads.push(head);
        assert!(!evidence.entries.contains(&withheld));

        recover_by(&mut world, &evidence).unwrap();
        assert_history_is_whole(&mut world);
        assert_one_sharing(&world);
    }
}

#[test]
fn o12_a_withheld_page_does_not_stop_a_recovery() {
    for pages_before in [0, 1] {
        recovers_without_the_entry_of(|it| matches!(it, Deed::Page(..)), pages_before);
    }
}

#[test]
fn o12_a_withheld_result_does_not_stop_a_recovery() {
    recovers_without_the_entry_of(|it| matches!(it, Deed::Result(_)), 0);
}

#[test]
fn o12_a_withheld_erasure_does_not_stop_a_recovery() {
    recovers_without_the_entry_of(|it| matches!(it, Deed::Erasure(_)), 0);
}

/// The station rightly refuses a recovery that undoes the change, until the new key signs one too.
#[test]
fn o14_a_sleeper_that_is_shown_a_hidden_change_of_key_follows_a_recovery_by_both_keys() {
    let (mut world, sleeper, heir) = (signing(), 0, Identity::from_seed(&[99; 32].into()));
    world.crash(sleeper);
    world.isolate(&WITNESSES[..3]);
    order(&mut world, &[Change::Authority(heir.key())]);
    world.await_enactment();
    let hidden = Message::Rosters(Vec::from_iter(world.roster().amendment.clone()));
    lose_two(&mut world);
    world.run_recovery(&LOST);
    world.start(sleeper);
    world.inject(LIAR, sleeper, hidden.encode());
    world.run_epochs(6);
    assert_ne!(world.node(sleeper).amendments, world.node(HONEST).amendments);

    let evidence = world.collect_evidence();
    let mut second = world.sign_recovery(&evidence, &[]).unwrap();
    second.amendment = second.draft.sign(&[&world.authority, &heir]).unwrap();
    world.carry_out(&mut second).unwrap();
    assert_history_is_whole(&mut world);
    assert_one_sharing(&world);
}

#[test]
fn o14_a_recovery_outlasts_a_lying_survivor_and_lying_stations_of_every_strategy() {
    for strategy in Strategy::ALL {
        let mut world = signing();
        world.form_gang(&[0, 1, 2, LIAR], strategy);
        let saved = world.run_epochs(4);
        LOST.into_iter().for_each(|id| world.switch_off(id));
        world.run_epochs(2);
        let evidence = world.collect_evidence();
        assert_eq!(recover_by(&mut world, &evidence).err(), None, "{strategy}");
        let later = world.run_epochs(Page::EPOCHS);
        assert_eq!(world.latencies(later.clone()).missed, 0, "{strategy}");
        let page = world.node(HONEST).disk.page(saved.start).expect("pages have stopped").page;
        assert!(saved.clone().all(|it| page.has_reading(it)), "{strategy}");
        assert!((saved.start..later.end).all(|it| world.readings(it).len() <= 1), "{strategy}");
        assert_eq!((&world.history.breaches[..], world.history.loot.breach()), (&[][..], None));
    }
}

/// The precommits of the next result reach only the liar.
fn settle_a_result_alone(world: &mut World) -> Settled<Record> {
    let precommit = |message| match message {
        Message::ToWitness(ToWitness::Records(it)) => match *it {
            consensus::Message::Precommit(lock, signature) => {
                matches!(lock.value.entry.deed, Deed::Result(_)).then_some((lock, signature))
            }
            _ => None,
        },
        _ => None,
    };
    let heard = world.tap(move |letter, it| Some((letter.from, precommit(it)?)));
    world.lose(move |_, it| precommit(it).is_some());
    assert!(world.run_until(MINUTE_MS, |_| !heard.borrow().is_empty()));
    world.run_for_ms(100);
    let heard = heard.take();
    let votes = heard.iter().map(|(id, (_, signature))| ((id - STATIONS) as u8, *signature));
    Settled { votes: Signatures(votes.collect()), ..heard[0].1.0.clone() }
}

/// The liar shows the stations a sharing that the recovery does not list, and the recovery is slow to
/// reach them. If they all confirmed that sharing, it could have them erase the only one that is listed.
#[test]
fn o14_stations_that_have_missed_a_recovery_confirm_no_sharing_that_it_has_dropped() {
    let mut world = signing();
    order(&mut world, &[Change::ToleranceMm(None)]);
    world.await_enactment();
    world.plead(0);
    let head = settle_a_result_alone(&mut world);
    let (keep, scope) = (head.value.state.sharings[1].keep(), world.roster().scope);
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &[]).unwrap();
    WITNESSES.into_iter().for_each(|id| world.countersign(id, &mut recovery).unwrap());

    world.lose(|letter, message| letter.to < STATIONS && matches!(message, Message::Rosters(_)));
    let confirmers = world.tap(move |letter, message| {
        let Message::Log(log::Message::Offer(names)) = message else { return None };
        let own = Place::Confirmation { sharing: keep.sharing.slot, holder: letter.from as u8 };
        names.iter().any(|(place, _)| *place == own).then_some(letter.from)
    });
    let post = Message::Log(log::Message::Post(Post::Head(head.into()).into()));
    (0..STATIONS).for_each(|id| world.inject(LIAR, id, post.encode()));
    assert!(world.run_until(MINUTE_MS, |it| (0..STATIONS).all(|id| shares(it, id).len() == 2)));
    let amend = encode(&Order::Amend(recovery.amendment.clone()));
    assert_eq!(world.order(HONEST, amend), Some(Ok(())));
    world.run_epochs(6);
    let sign = |id: NodeId| (id as u8, Confirmation(keep).sign(scope, &world.node(id).identity));
    let given = Signatures(confirmers.take().into_iter().map(sign).collect());
    let erasure = Message::Erasure(Erasure::Confirmed(keep, given)).encode();
    (0..STATIONS).for_each(|id| world.inject(LIAR, id, erasure.clone()));
    world.run_epochs(1);

    world.heal_network();
    world.run_epochs(12);
    assert_signs(&mut world);
    assert_one_sharing(&world);
}
