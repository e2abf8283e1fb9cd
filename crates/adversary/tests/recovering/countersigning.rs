//! Recoveries that stall, go stale, have rivals, or are a thief's (O13, O14).

use basin_adversary::sim::{Disk, Loss, SignedRecovery};
use basin_protocol::Identity;
use basin_protocol::disaster_recovery::{Consent, Evidence, Request};
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::statement::{Statement, encode};

use super::*;

fn signed(world: &mut World, lost: &[(NodeId, Option<NodeId>)]) -> SignedRecovery {
    let evidence = world.collect_evidence();
    world.sign_recovery(&evidence, lost).unwrap()
}

/// As a liar does, or whoever has stolen the identity.
fn countersign_unchecked(world: &World, id: NodeId, recovery: &mut SignedRecovery) {
    let (node, scope) = (world.node(id), world.rosters.charter().scope);
    let signature = recovery.draft.approval().sign(scope, &node.identity);
    recovery.amendment.countersign(&node.member.key, signature);
}

#[track_caller]
fn assert_all_refuse(world: &mut World, recovery: &SignedRecovery, clue: &str) {
    for id in members(world) {
        let ruling = world.order(id, encode(&Order::Amend(recovery.amendment.clone())));
        assert!(ruling.clone().unwrap().is_err_and(|it| it.contains(clue)), "{id}: {ruling:?}");
    }
}

/// The log swaps a witness while a recovery waits. A witness that has lost its rosters then gives the third
/// countersignature. With a sleeper that takes it, there would be two quorums that share nobody.
#[test]
fn o14_a_stalled_recovery_is_not_completed_by_a_reinstalled_witness() {
    let (mut world, [a, b, c, d]) = (signing(), WITNESSES);
    let [x, e] = [(); 2].map(|()| world.add_node(Role::Witness));
    let mut recovery = signed(&mut world, &[(d, Some(x))]);
    [a, x].into_iter().for_each(|id| world.countersign(id, &mut recovery).unwrap());
    world.isolate(&[a, x]);
    assert!(world.swap(a, e, 2 * MINUTE_MS).is_some());

    world.isolate(&[b]);
    world.node_mut(b).amendments.clear();
    world.restart_after(b, Loss::Reinstalled, Disk::default());
    world.countersign(b, &mut recovery).unwrap();
    assert!(world.countersign(c, &mut recovery).unwrap_err().contains("is settled"));
    for id in [a, b, x] {
        let ruling = world.order(id, encode(&Order::Amend(recovery.amendment.clone())));
        assert!(ruling.unwrap().unwrap_err().contains("not every witness"));
    }
}

#[test]
fn o13_witnesses_that_have_countersigned_settle_no_record_even_after_a_restart() {
    let mut world = signing();
    let mut recovery = signed(&mut world, &[]);
    for &id in &WITNESSES[..2] {
        world.countersign(id, &mut recovery).unwrap();
        world.run_epochs(1);
        world.restart(id);
    }
    let records = world.history.records.len();
    world.run_epochs(Page::EPOCHS + 6);
    assert_eq!(world.history.records.len(), records);
    assert_signs(&mut world);
    world.carry_out(&mut recovery).unwrap();
    assert_history_is_whole(&mut world);
}

#[test]
fn o14_a_second_recovery_replaces_a_withholder_who_then_completes_the_first() {
    let (mut world, [a, b, liar, dead]) = (signing(), WITNESSES);
    world.switch_off(dead);
    let [x, y] = [(); 2].map(|()| world.add_node(Role::Witness));
    let mut first = signed(&mut world, &[(dead, Some(x))]);
    [a, x].into_iter().for_each(|id| world.countersign(id, &mut first).unwrap());
    world.switch_off(liar);
    let mut second = signed(&mut world, &[(dead, Some(x)), (liar, Some(y))]);
    world.countersign(b, &mut second).unwrap();
    assert!(world.countersign(b, &mut first).unwrap_err().contains("only higher numbers"));
    world.carry_out(&mut second).unwrap();

    [b, liar].into_iter().for_each(|id| countersign_unchecked(&world, id, &mut first));
    assert_all_refuse(&mut world, &first, "is settled");
    assert_signs(&mut world);
}

/// The recovery would list only shares that are gone.
#[test]
fn o13_a_witness_refuses_evidence_from_before_its_newest_sharing() {
    let mut world = signing();
    let evidence = world.collect_evidence();
    world.order_rosters(1);
    assert!(world.run_until(MINUTE_MS, |world| world.generation() == 1));
    world.plead(0);
    let chains = vec![Vec::from_iter(world.roster().amendment.clone())];
    let evidence = Evidence { chains, ..evidence };
    let mut recovery = world.sign_recovery(&evidence, &[]).unwrap();
    world.run_epochs(8);
    assert_eq!(world.sharings()[0].generation, 1);
    assert!(world.carry_out(&mut recovery).unwrap_err().contains("collect the evidence again"));
    assert_signs(&mut world);
}

/// Whoever carries the evidence adds a record that nobody voted for, which names the sharing made since.
#[test]
fn o13_a_forged_record_does_not_make_old_evidence_pass_for_new() {
    let mut world = signing();
    let mut evidence = world.collect_evidence();
    world.order_a_roster_and_a_sharing();
    assert!(world.run_until(MINUTE_MS, |world| world.sharings()[0].generation == 1));
    evidence.chains = vec![Vec::from_iter(world.roster().amendment.clone())];
    let mut forged = evidence.heads[0].clone();
    forged.value.state.sharings = world.sharings().to_vec();
    evidence.heads.push(forged);
    let mut recovery = world.sign_recovery(&evidence, &[]).unwrap();
    let refusal = world.carry_out(&mut recovery);
    world.run_epochs(12);
    assert_signs(&mut world);
    assert!(refusal.unwrap_err().contains("collect the evidence again"));
}

/// Nobody holds the entry of the recovery's page any more, and two later pages are signed.
#[test]
fn o14_pages_that_were_signed_after_the_evidence_stand() {
    let mut world = signing();
    world.run_epochs(Page::EPOCHS + 3);
    let mut recovery = signed(&mut world, &[]);
    world.run_epochs(2 * Page::EPOCHS);
    world.carry_out(&mut recovery).unwrap();
    assert_history_is_whole(&mut world);
    assert_eq!(world.history.fork, None);
}

#[test]
fn o13_the_thief_of_a_replaced_key_gets_no_countersignature_from_a_sleeper() {
    let (mut world, [sleeper, ..]) = (signing(), WITNESSES);
    let evidence = world.collect_evidence();
    world.isolate(&[sleeper]);
    let new_key = Identity::from_seed(&[7; 32].into());
    world.order_changes(vec![Change::Authority(new_key.key())]);
    assert!(world.run_until(MINUTE_MS, World::is_at_rest));

    let mut stolen = world.sign_recovery(&evidence, &[]).unwrap();
    let scope = world.rosters.charter().scope;
    let consent = Consent(stolen.draft.approval()).sign(scope, &world.authority);
    let request = Order::from(Request::Countersign(Box::new(stolen.amendment.clone()), consent));
    assert!(world.order(sleeper, encode(&request)).unwrap().unwrap_err().contains("keeper"));

    // Not even with every witness's identity does it undo the change of key.
    world.heal_network();
    world.run_epochs(4);
    WITNESSES.into_iter().for_each(|id| countersign_unchecked(&world, id, &mut stolen));
    assert_all_refuse(&mut world, &stolen, "must sign it too");
    stolen.amendment.countersign(&new_key.key(), stolen.draft.approval().sign(scope, &new_key));
    assert_eq!(world.order(0, encode(&Order::Amend(stolen.amendment))), Some(Ok(())));
}

#[test]
fn o13_a_recovery_undoes_no_roster_that_its_signer_has_not_seen() {
    let mut world = signing();
    let evidence = world.collect_evidence();
    world.order_rosters(1);
    world.await_enactment();
    world.run_epochs(2);
    let mut recovery = world.sign_recovery(&evidence, &[]).unwrap();
    let refusal = world.countersign(WITNESSES[0], &mut recovery).unwrap_err();
    assert!(refusal.contains("would undo roster 1"), "{refusal}");
    let mut recovery = signed(&mut world, &[]);
    world.carry_out(&mut recovery).unwrap();
}
