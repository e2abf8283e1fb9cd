//! What follows when the operator's word is wrong, or a recovery is not enough (O6, O7, O12).

use super::*;

const LIARS: [NodeId; 3] = [0, 1, 2];

fn swap(world: &mut World, leaver: NodeId) {
    let incoming = world.add_node(Role::Station);
    world.swap(leaver, incoming, MINUTE_MS).unwrap();
}

#[test]
#[should_panic(expected = "old shares stay")]
fn known_issue_old_shares_are_erased_beside_a_dead_station() {
    let mut world = signing();
    world.crash(0);
    swap(&mut world, 6);
    let is_erased = world.run_until(2 * MINUTE_MS, |it| it.sharings().len() == 1);
    assert!(is_erased || world.retire_without(&[0], MINUTE_MS));
    assert!(is_erased, "old shares stay");
}

/// The station that is named has no new share. The liars confirm theirs, and then fall silent.
#[test]
#[should_panic(expected = "the key is lost")]
fn known_issue_the_key_outlives_a_retirement_without_an_honest_station() {
    let mut world = signing();
    world.crash(3);
    swap(&mut world, 6);
    assert!(world.retire_without(&[3], MINUTE_MS));
    LIARS.into_iter().for_each(|id| world.switch_off(id));
    world.restart_on(3, Default::default());
    world.run_epochs(1);
    let signs = world.run_until(3 * MINUTE_MS, |it| it.level_mm(it.epoch()).is_some());
    assert_eq!(world.history.keys.len(), 1);
    assert!(signs, "the key is lost");
}

/// The liars confirm nothing, so the operator calls the leavers guarded.
#[test]
#[should_panic(expected = "the key is stolen")]
fn known_issue_two_disks_that_were_wrongly_called_guarded_give_the_liars_no_key() {
    let mut world = World::signing(Plan::of(8, 4));
    for id in LIARS {
        world.seize_disk(id);
        world.crash(id);
    }
    [6, 7].into_iter().for_each(|id| swap(&mut world, id));
    world.seize_disk(6);
    assert!(world.history.loot.key().is_none());
    world.seize_disk(7);
    assert!(world.history.loot.key().is_none(), "the key is stolen");
}

/// The two that are called lost and a liar keep the recovery from one station, and so have its share.
#[test]
#[should_panic(expected = "a second level")]
fn known_issue_witnesses_that_are_called_lost_and_still_run_get_no_second_level_signed() {
    let (mut world, [a, b, liar, _], apart) = (signing(), WITNESSES, STATIONS - 1);
    world.isolate(&[a, b, apart]);
    let seats = [a, b].map(|id| (id, Some(world.add_node(Role::Witness))));
    world.partition(&[a, b, apart], &seats.map(|it| it.1.unwrap()));
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &seats).unwrap();
    world.carry_out(&mut recovery).unwrap();
    let epoch = world.epoch();
    let other_mm = world.level_mm(epoch).unwrap() + 1;
    let reports = [0, 1, 2, apart].map(|id| world.forge_report(id, epoch, other_mm));
    let permit = world.forge_permit((&[a, b, liar], 0), (epoch, other_mm), reports.into());
    world.mend(&[liar], &[apart]);
    world.cut(&[liar], &[apart]);
    assert!(world.levels_given_a_share(liar, &[(apart, &permit)]).is_empty(), "a second level");
}

/// The liar and the two that are called lost make a new sharing after the evidence, and erase the old one.
#[test]
#[should_panic(expected = "its shares are erased")]
fn known_issue_witnesses_that_are_called_lost_and_still_run_erase_no_share_of_the_evidence() {
    let (mut world, [a, b, _, honest]) = (signing(), WITNESSES);
    let evidence = world.collect_evidence();
    world.isolate(&[honest]);
    let old = world.sharings()[0];
    world.plead(0);
    world.run_for_ms(MINUTE_MS);
    let seats = [a, b].map(|id| (id, Some(world.add_node(Role::Witness))));
    let mut recovery = world.sign_recovery(&evidence, &seats).unwrap();
    let is_agreed = world.countersign(honest, &mut recovery).is_ok();
    assert!(!is_agreed || shares(&world, 3).contains(&old), "its shares are erased");
}

/// The lost witnesses may have helped to permit a level there, so nobody can swear to `missed`.
#[test]
fn o14_the_epochs_that_were_open_at_a_recovery_are_paged_as_undecided() {
    let (mut world, [a, b, ..]) = (signing(), WITNESSES);
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    let open = world.run_epochs(3).end - 1;
    world.run_recovery(&[a, b]);
    assert_history_is_whole(&mut world);
    assert!(world.history.is_undecided(open) && world.node(0).outcome(open).is_none());
}

#[test]
#[should_panic(expected = "epochs are lost")]
fn known_issue_a_recovery_of_a_reach_that_signs_costs_no_epoch() {
    let mut world = signing();
    let first = world.epoch();
    world.run_recovery(&[]);
    let lost = (first..world.epoch()).filter(|it| world.level_mm(*it).is_none()).count();
    assert!(lost <= 5, "{lost}");
    assert_eq!(lost, 0, "epochs are lost");
}

#[test]
#[should_panic(expected = "keeps 1 of the witnesses")]
fn known_issue_a_reach_is_recovered_after_three_witnesses_identities_are_lost() {
    let (mut world, [a, b, c, _]) = (signing(), WITNESSES);
    [a, b, c].into_iter().for_each(|id| world.switch_off(id));
    world.run_recovery(&[a, b, c]);
    assert_signs(&mut world);
}

#[test]
#[should_panic(expected = "it stays undecided")]
fn known_issue_an_epoch_that_was_open_at_a_recovery_gets_its_outcome() {
    let (mut world, lost) = (World::signing(Plan::of(STATIONS, 5)), [7, 8]);
    world.run_epochs(3);
    lost.into_iter().for_each(|id| world.switch_off(id));
    let open = world.run_epochs(3).end - 1;
    world.run_recovery(&lost);
    assert_history_is_whole(&mut world);
    assert!(world.node(0).outcome(open).is_some(), "it stays undecided");
}
