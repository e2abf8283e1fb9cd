//! What a witness proposes and prevotes of a list. There are 5 stations, of which 3 are a quorum.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::*;
use crate::fixture::{PERIOD_MS, Reach, authority, member, signatures, station, witness};
use crate::identity::Identity;
use crate::log::{Confirmation, Erasure, Post};
use crate::orders::rehearsal::sign_old_format;
use crate::orders::{BadList, Conditions, Enactment, List, Premise, Step, StepState, Wait};
use crate::roster::{BadRoster, Calibration, Change, Gauge, Table};
use crate::statement::{decode, encode};

fn swap(outgoing: u8, incoming: u8) -> Change {
    Change::SwapStation {
        outgoing: station(outgoing).key(),
        incoming: member(station(incoming).key()),
    }
}

fn add(index: u8) -> Change {
    Change::AddWitness(member(witness(index).key()))
}

fn remove(index: u8) -> Change {
    Change::RemoveWitness(witness(index).key())
}

fn tolerate(tolerance_mm: u32) -> Change {
    Change::ToleranceMm(Some(tolerance_mm))
}

fn list(reach: &Reach, changes: impl IntoIterator<Item = Change>) -> List {
    let number = reach.known.log.state().orders.number + 1;
    let steps = Step::sequence(reach.known.rosters.newest(), changes);
    List { number, expires_ms: u64::MAX, steps, without: BTreeSet::new() }
}

/// Without the signer's checks.
fn signed(reach: &Reach, list: List) -> Signed<List> {
    Signed::new(list, reach.known.rosters.charter().scope, &authority())
}

fn adopt(reach: &mut Reach, list: List) {
    reach.settle(Deed::Adoption(signed(reach, list)));
}

fn ordered(changes: impl IntoIterator<Item = Change>) -> Reach {
    let mut reach = Reach::founded(4);
    let list = list(&reach, changes);
    adopt(&mut reach, list);
    reach
}

fn announce(reach: &mut Reach, nodes: impl IntoIterator<Item = Arc<Identity>>) {
    for node in nodes {
        let (author, rosters) = (node.key(), &reach.known.rosters);
        let (roster, epoch) = (rosters.newest().scope, reach.view().epoch());
        let whole_before = rosters.newest().witness_seat(&author).map_or(0, |_| epoch);
        let ready = Ready { author, roster, epoch, whole_before, wire_versions: (8, 9) };
        let ready = Signed::new(ready, rosters.charter().scope, &node);
        reach.readiness.on_ready(rosters, author, ready).unwrap();
    }
}

fn states(reach: &Reach) -> Vec<StepState> {
    review(&reach.situation(), &reach.readiness.all()).unwrap().report().steps
}

fn wait(reach: &Reach, index: usize) -> Option<Wait> {
    match states(reach).remove(index) {
        StepState::Waiting(wait) => Some(wait),
        StepState::Ready => None,
        other => panic!("step {index} is {other}"),
    }
}

fn proposed(reach: &Reach) -> Option<Deed> {
    propose(&reach.situation(), &reach.readiness)
}

/// Settles the step that is ready, and goes on to its date.
fn enact(reach: &mut Reach) {
    let deed = proposed(reach).unwrap();
    assert!(approves(&reach.situation(), &deed));
    reach.settle(deed);
    let roster = reach.known.rosters.newest();
    reach.now_ms = roster.schedule.tick_ms(roster.from_epoch);
}

fn names(nodes: impl IntoIterator<Item = Arc<Identity>>) -> Vec<String> {
    nodes.into_iter().map(|it| it.key().to_string()).collect()
}

#[test]
fn o1_the_signer_refuses_what_the_witnesses_would_skip() {
    let reach = Reach::founded(4);
    let vacate = |seat| Change::Vacate(station(seat).key());
    let name = station(0).key().to_string();
    let slow = BadRoster::SlowAgreement { delta_ms: 400, agreement_ms: 4400, period_ms: PERIOD_MS };
    for (changes, why) in [
        (vec![swap(7, 8)], BadRoster::NoSuchMember),
        (vec![swap(0, 8), swap(1, 0)], BadRoster::FormerMember(name)),
        (vec![tolerate(500)], BadRoster::NoChange),
        (vec![vacate(0), vacate(1), vacate(2)], BadRoster::Vacancies(2)),
        (vec![Change::DeltaMs(400)], slow),
    ] {
        let index = changes.len() - 1;
        assert_eq!(
            list(&reach, changes).preview(&reach.known.rosters),
            Err(BadList::Step { index, why })
        );
    }
    let key_first = list(&reach, [Change::Authority(station(99).key()), tolerate(1)]);
    assert_eq!(key_first.preview(&reach.known.rosters), Err(BadList::KeyIsNotLast));
}

#[test]
fn o2_a_list_is_adopted_if_it_is_unexpired_of_the_present_key_and_a_little_higher() {
    let reach = ordered([]);
    let adopts = |number, expires_ms, key: &Identity| {
        let list = List { number, expires_ms, ..list(&reach, []) };
        let list = Signed::new(list, reach.known.rosters.charter().scope, key);
        approves(&reach.situation(), &Deed::Adoption(list))
    };
    assert_eq!(
        [1, 2, 1001, 1002].map(|it| adopts(it, u64::MAX, &authority())),
        [false, true, true, false]
    );
    assert!(!adopts(2, reach.now_ms, &authority()) && !adopts(2, u64::MAX, &witness(0)));
}

#[test]
fn o2_a_step_runs_once_and_one_that_was_skipped_stays_so() {
    let mut reach = ordered([tolerate(500), tolerate(1), tolerate(2)]);
    enact(&mut reach);
    enact(&mut reach);
    assert!(matches!(states(&reach)[..], [StepState::Skipped(_), StepState::Enacted { .. }, _]));
    assert_eq!(
        (proposed(&reach), reach.known.rosters.newest().settings.tolerance_mm),
        (None, Some(2))
    );
}

#[test]
fn o2_a_list_ends_a_week_after_its_adoption() {
    let mut reach = ordered([tolerate(1)]);
    reach.now_ms += List::MAX_LIFE_MS;
    assert_eq!((states(&reach), proposed(&reach)), (vec![StepState::Lapsed], None));
}

#[test]
fn o3_a_step_waits_for_the_last_rosters_date() {
    let mut reach = ordered([tolerate(1), tolerate(2)]);
    enact(&mut reach);
    assert_eq!(wait(&reach, 1), None);
    reach.now_ms -= 1;
    assert_eq!(wait(&reach, 1), Some(Wait::Date(reach.first_epoch() + 1)));
}

#[test]
fn o3_no_step_is_prevoted_once_a_higher_list_has_been_held_for_a_round() {
    let mut reach = ordered([tolerate(1)]);
    let (step, higher) = (proposed(&reach).unwrap(), signed(&reach, list(&reach, [])));
    reach.post(Post::List(higher.clone()));
    assert_eq!(proposed(&reach), Some(Deed::Adoption(higher)));
    let later = Situation { now_ms: reach.now_ms + PERIOD_MS, ..reach.situation() };
    assert!(approves(&reach.situation(), &step) && !approves(&later, &step));
}

#[test]
fn o3_o4_a_leader_can_alter_nothing_of_an_enactment() {
    let mut reach = ordered([swap(0, 8)]);
    announce(&mut reach, [0, 4, 8].map(station));
    let Some(Deed::Enactment(good)) = proposed(&reach) else { panic!("it is not ready") };
    let lies: [fn(&mut Enactment); 6] = [
        |it| it.from_epoch -= 1,
        |it| it.change = swap(1, 8),
        |it| it.ready.clear(),
        |it| it.ready[0].signature = witness(0).sign(b"ready"),
        |it| it.exposes_a_disk = false,
        |it| _ = it.skipped.insert(1),
    ];
    for lie in lies {
        let mut bad = good.clone();
        lie(&mut bad);
        assert!(!approves(&reach.situation(), &Deed::Enactment(bad.clone())), "{bad:?}");
    }
}

#[test]
fn o5_a_word_is_good_for_three_epochs_and_one_roster() {
    let mut reach = ordered([tolerate(1), swap(0, 8)]);
    announce(&mut reach, [0, 4, 8].map(station));
    assert_eq!(wait(&reach, 1), None);
    enact(&mut reach);
    assert!(matches!(wait(&reach, 1), Some(Wait::Newcomer(_))));
    announce(&mut reach, [0, 4, 8].map(station));
    let waits = [1, 2, 3].map(|_| {
        reach.now_ms += PERIOD_MS;
        wait(&reach, 1).is_some()
    });
    assert_eq!(waits, [false, false, true]);
}

#[test]
fn o5_a_witness_step_needs_a_quorum_of_the_next_roster() {
    let (peer, http) = ("other:1".to_string(), "other:2".to_string());
    let moved = Change::Readdress { member: witness(0).key(), peer, http };
    for (change, too_few, last) in [
        (add(4), vec![0, 1, 2, 3], 4),
        (add(4), vec![0, 1, 4], 2),
        (remove(0), vec![0, 1], 2),
        (moved, vec![0, 1, 2], 3),
    ] {
        let mut reach = ordered([change]);
        announce(&mut reach, too_few.into_iter().map(witness));
        assert_eq!(proposed(&reach), None);
        announce(&mut reach, [witness(last)]);
        enact(&mut reach);
    }
}

#[test]
fn o5_a_removal_is_skipped_if_its_replacement_was() {
    let mut reach = ordered([add(1), remove(0)]);
    announce(&mut reach, (0..4).map(witness));
    let too_few = BadRoster::TooFewRemain { left: 3, remain: 4 };
    assert_eq!(states(&reach)[1], StepState::Skipped(too_few.to_string()));
}

/// Station 4 has been swapped, and the four others have dealt to the new roster.
fn after_a_swap(is_guarded: bool) -> Reach {
    let mut reach = Reach::founded(4);
    let mut list = list(&reach, [swap(4, 8), swap(0, 9)]);
    list.steps[0].conditions.is_guarded = is_guarded;
    adopt(&mut reach, list);
    announce(&mut reach, [0, 4, 8].map(station));
    enact(&mut reach);
    announce(&mut reach, [0, 9].map(station));
    assert_eq!(wait(&reach, 1) == Some(Wait::Sharing), is_guarded);
    reach.share(reach.proposed().unwrap());
    reach
}

#[test]
fn o6_a_guarded_leaver_holds_up_no_other() {
    assert_eq!(wait(&after_a_swap(true), 1), None);
}

#[test]
fn o6_a_second_leaver_waits_for_its_own_word_and_not_only_for_the_erasure() {
    let mut reach = after_a_swap(false);
    let keep = reach.known.log.state().sharings[1].keep();
    let some = signatures(&Confirmation(keep), reach.known.rosters.newest().scope, station, 0..4);
    reach.settle(Deed::Erasure(Erasure::Retired(keep, some)));
    let word = |it: &Reach| it.holders[0].attest_wipes(&it.known.rosters, &it.known.log);
    assert_eq!(word(&reach), None, "it still holds the old share");
    assert!(matches!(wait(&reach, 1), Some(Wait::OldShares(_))));
    reach.run([0]);
    reach.post(word(&reach).unwrap());
    assert_eq!(wait(&reach, 1), None);
}

#[test]
fn o6_a_leaver_of_the_old_format_counts() {
    let mut reach = ordered([swap(0, 9)]);
    let rosters = &mut reach.known.rosters;
    rosters
        .restore(&sign_old_format(rosters.newest(), 1, swap(4, 8), &authority()).unwrap(), 0)
        .unwrap();
    assert!(matches!(wait(&reach, 0), Some(Wait::OldShares(_))));
}

#[test]
fn o8_a_vacate_goes_first_and_waits_for_no_erasure() {
    let mut reach = after_a_swap(false);
    let list = list(&reach, [tolerate(1), Change::Vacate(station(0).key())]);
    adopt(&mut reach, list);
    assert_eq!([wait(&reach, 0), wait(&reach, 1)], [Some(Wait::Vacate), None]);
}

#[test]
fn o11_a_version_needs_the_word_of_all_who_are_not_excused_and_of_quorums() {
    let mut reach = Reach::founded(4);
    let mut list = list(&reach, [Change::WireVersion(9), Change::WireVersion(10)]);
    list.steps[0].conditions.excused =
        [station(4), witness(2), witness(3)].map(|it| it.key()).into();
    adopt(&mut reach, list);
    announce(&mut reach, (1..4).map(station).chain((0..3).map(witness)));
    assert_eq!(wait(&reach, 0), Some(Wait::Version(names([station(0)]))));
    reach.readiness.retain(|it| *it != witness(2).key());
    announce(&mut reach, (0..5).map(station));
    assert_eq!(wait(&reach, 0), Some(Wait::Version(names([2, 3].map(witness)))));
    announce(&mut reach, [witness(2)]);
    enact(&mut reach);
    announce(&mut reach, (0..5).map(station).chain((0..4).map(witness)));
    assert_eq!(
        (reach.known.rosters.newest().annex.wire_version, proposed(&reach)),
        (Some(9), None)
    );
}

#[test]
fn o11_no_excuse_lets_a_version_stop_a_reach_whose_stations_are_heard() {
    let mut reach = Reach::founded(5);
    let mut list = list(&reach, [Change::WireVersion(9)]);
    list.steps[0].conditions.excused = (2..5).map(|it| station(it).key()).collect();
    adopt(&mut reach, list);
    announce(&mut reach, (0..2).map(station).chain((0..5).map(witness)));
    assert_eq!(wait(&reach, 0), Some(Wait::Version(names((2..5).map(station)))));
}

#[test]
fn r4_a_removal_waits_until_two_that_stay_hold_the_history() {
    let mut reach = ordered([remove(0)]);
    announce(&mut reach, (0..4).map(witness));
    let (at, mut state) = (reach.situation(), reach.known.log.state().clone());
    for page in [Some((state.sharings[0].id, reach.first_epoch() + 1000)), None] {
        state.page = page;
        let states = [[0, 1], [1, 2]].map(|holders| {
            let mut ready = reach.readiness.all();
            for Signed { statement: word, .. } in &mut ready {
                let is_whole = holders.iter().any(|it| witness(*it).key() == word.author);
                word.whole_before = if is_whole { u64::MAX } else { 0 };
            }
            Review { state: &state, ..review(&at, &ready).unwrap() }.report().steps.remove(0)
        });
        assert_eq!(states, [StepState::Waiting(Wait::History), StepState::Ready], "{page:?}");
    }
}

#[test]
fn r4_a_second_removal_waits_for_the_stations_whose_parts_it_would_take() {
    let mut reach = ordered([remove(3), remove(2)]);
    announce(&mut reach, (0..4).map(witness));
    enact(&mut reach);
    announce(&mut reach, (0..3).map(witness));
    assert_eq!(wait(&reach, 1), Some(Wait::Parts(names((0..5).map(station)))));
    let mut list = list(&reach, [remove(2)]);
    list.steps[0].conditions.excused = (1..5).map(|seat| station(seat).key()).collect();
    adopt(&mut reach, list);
    assert_eq!(wait(&reach, 0), Some(Wait::Parts(names([station(0)]))));
}

#[test]
fn o6_in_a_reach_of_odd_size_a_leaver_is_running_or_guarded() {
    let mut reach = ordered([swap(0, 8)]);
    announce(&mut reach, [station(8)]);
    assert_eq!(wait(&reach, 0), Some(Wait::Leaver(station(0).key().to_string())));
    let mut guarded = list(&reach, [swap(0, 8), swap(1, 9)]);
    guarded.steps[0].conditions.is_guarded = true;
    adopt(&mut reach, guarded);
    announce(&mut reach, [1, 9].map(station));
    assert_eq!([wait(&reach, 0), wait(&reach, 1)], [None, None]);
}

#[test]
fn o2_a_step_lapses_at_its_own_expiry_and_those_after_it_wait_for_a_record() {
    let mut reach = Reach::founded(4);
    let expires_ms = reach.now_ms + PERIOD_MS;
    let mut list = List { expires_ms, ..list(&reach, [tolerate(1), tolerate(2)]) };
    list.steps[1].conditions.expires_ms = Some(u64::MAX);
    adopt(&mut reach, list);
    let first = proposed(&reach).unwrap();
    reach.now_ms = expires_ms + PERIOD_MS;
    assert!(!approves(&reach.situation(), &first));
    assert_eq!(states(&reach), [StepState::Lapsed, StepState::Waiting(Wait::Step(0))]);
    assert_eq!(proposed(&reach), Some(Deed::Pass));
    reach.settle(Deed::Pass);
    enact(&mut reach);
    assert_eq!(reach.known.rosters.newest().settings.tolerance_mm, Some(2));
    assert_eq!(proposed(&reach), None);
}

#[test]
fn o2_a_list_is_adopted_while_any_of_its_steps_is_unexpired() {
    let reach = Reach::founded(4);
    let mut list = List { expires_ms: 0, ..list(&reach, [tolerate(1)]) };
    list.steps[0].conditions.expires_ms = Some(u64::MAX);
    assert!(approves(&reach.situation(), &Deed::Adoption(signed(&reach, list))));
}

#[test]
fn o1_conditions_without_an_expiry_keep_the_bytes_that_earlier_releases_signed() {
    let old = Conditions { remain: 4, despite_lacking_history: true, ..Conditions::default() };
    assert_eq!(encode(&old), [0, 0, 4, 1, 0]);
    let dated = Conditions { expires_ms: Some(7), ..old.clone() };
    assert_eq!(encode(&dated), [0, 0, 4, 2, 1, 7, 0]);
    let premise = Some(Premise { datum: None, silenced: [station(0).key()].into() });
    for it in [Conditions { premise, ..old.clone() }, dated, Conditions::default(), old] {
        assert_eq!(decode(&encode(&it)), Ok(it));
    }
}

fn swap_with(outgoing: u8, incoming: u8, datum: &str, table: &Table) -> Change {
    let (datum, position) = (datum.to_owned().try_into().ok(), [1, 2].try_into().ok());
    Change::SwapCalibrated {
        outgoing: station(outgoing).key(),
        incoming: member(station(incoming).key()),
        gauge: Box::new(Gauge { datum, table: Some(table.clone()), position }),
        bequest: Default::default(),
    }
}

#[test]
fn o11_a_swap_needs_a_table_on_the_datum_and_its_newcomer_has_that_from_its_first_epoch() {
    let table = Table::try_from(vec![(0, 100), (1, 101)]).unwrap();
    let tables = (0..5).map(|it| (station(it).key(), Some(table.clone()))).collect();
    let datum = "NAVD88".to_owned().try_into().ok();
    let mut reach = ordered([
        Calibration { datum, tables, ..Calibration::default() }.into(),
        swap(1, 6),
        swap_with(2, 7, "ODN", &table),
        swap_with(0, 8, "NAVD88", &table),
    ]);
    reach.now_ms += PERIOD_MS;
    enact(&mut reach);
    let scale = reach.known.rosters.newest().annex.scale;
    assert!(matches!(states(&reach)[1..3], [StepState::Skipped(_), StepState::Skipped(_)]));
    announce(&mut reach, [0, 8].map(station));
    enact(&mut reach);
    let (rosters, roster) = (&reach.known.rosters, reach.known.rosters.newest());
    assert_eq!(rosters.calibrated_mm(&station(8).key(), roster.from_epoch, 5), Some(105));
    assert_eq!(roster.annex.scale, scale);
}

#[test]
fn o1_a_list_has_room_for_the_longest_table_in_each_of_its_steps() {
    let points = (i32::MIN..).map(|mm| (mm, mm)).take(Table::MAX_POINTS);
    let table = Table::try_from(Vec::from_iter(points)).unwrap();
    let swaps = (0..List::MAX_STEPS as u8).map(|it| swap_with(it, it + 5, "", &table));
    let reach = Reach::founded(4);
    list(&reach, swaps).preview(&reach.known.rosters).unwrap();
}
