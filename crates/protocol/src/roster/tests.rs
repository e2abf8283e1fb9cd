use basin_reading::Settings;

use super::*;
use crate::fixture::{self, amend, authority, member, rosters, station, witness};
use crate::statement::Statement;

fn swap(outgoing: u8, incoming: u8) -> Change {
    Change::SwapStation {
        outgoing: station(outgoing).key(),
        incoming: member(station(incoming).key()),
    }
}

#[test]
fn r1_a_roster_needs_the_authority_of_the_one_before() {
    let (mut rosters, heir) = (rosters(4, 4), station(99));
    let forged = Amendment::sign(rosters.newest(), 10, swap(0, 9), &heir).unwrap();
    assert_eq!(rosters.add(&forged, 0), Err(BadRoster::Signature));

    let settings = Settings { authority: heir.key(), ..rosters.newest().settings };
    amend(&mut rosters, 10, Change::Settings(settings));
    let stale = Amendment::sign(rosters.newest(), 20, swap(0, 9), &authority()).unwrap();
    assert_eq!(rosters.add(&stale, 0), Err(BadRoster::Signature));
    let genuine = Amendment::sign(rosters.newest(), 20, swap(0, 9), &heir).unwrap();
    assert_eq!([rosters.add(&genuine, 0), rosters.add(&genuine, 0)], [Ok(true), Ok(false)]);
    assert_eq!(rosters.newest().station_seat(&station(9).key()), Some(0));
}

// Known issue 167: a node that has missed the change knows no other authority than the old one.
#[test]
#[should_panic(expected = "it stays with the rival")]
fn r1_a_replaced_authority_cannot_lead_away_a_node_that_has_missed_the_change() {
    let (mut present, mut absent) = (rosters(4, 4), rosters(4, 4));
    let settings = Settings { authority: station(99).key(), ..present.newest().settings };
    let change = amend(&mut present, 10, Change::Settings(settings)).amendment.clone().unwrap();
    let rival = Amendment::sign(absent.newest(), 20, swap(0, 9), &authority()).unwrap();
    assert!(present.add(&rival, 0).is_err());
    let _ = [rival, change].map(|amendment| absent.add(&amendment, 0));
    assert_eq!(absent.newest().scope, present.newest().scope, "it stays with the rival");
}

#[test]
fn r1_a_roster_names_the_one_before_and_its_date_is_signed() {
    let (mut ours, mut theirs) = (rosters(4, 4), rosters(4, 4));
    amend(&mut ours, 10, swap(0, 8));
    amend(&mut theirs, 11, swap(0, 8));
    let next = amend(&mut theirs, 20, swap(1, 9)).amendment.clone().unwrap();
    assert_eq!(ours.add(&next, 0), Err(BadRoster::Signature));

    let genuine = Amendment::sign(ours.newest(), 20, swap(1, 9), &authority()).unwrap();
    assert_eq!(ours.add(&Amendment { from_epoch: 19, ..genuine }, 0), Err(BadRoster::Signature));
    assert_eq!(swap(1, 9).apply(ours.newest(), 10), Err(BadRoster::Date(10)));
}

#[test]
fn r1_no_change_gives_a_bad_roster() {
    let apply =
        |change: Change, witnesses| change.apply(rosters(4, witnesses).newest(), 1).unwrap_err();
    assert!(matches!(apply(swap(0, 1), 4), BadRoster::SameName(_)));
    assert_eq!(apply(swap(7, 8), 4), BadRoster::NoSuchMember);
    assert_eq!(apply(Change::RemoveWitness(witness(0).key()), 1), BadRoster::NoWitnesses);
    let alone = Roster { witnesses: Vec::new(), ..Roster::clone(rosters(4, 4).newest()) };
    assert_eq!(check(&alone), Err(BadRoster::NoWitnesses));
    let mut smuggler = member(witness(4).key());
    smuggler.http += &format!("\nwitness w6 {} host:1 host:1", witness(5).key());
    assert_eq!(apply(Change::AddWitness(smuggler.clone()), 4), BadRoster::Words(smuggler.name));
    let settings = Settings { delta_ms: 0, ..rosters(4, 4).newest().settings };
    assert_eq!(apply(Change::Settings(settings), 4), BadRoster::Delta(0));
}

#[test]
fn r2_what_is_learned_within_delta_of_a_tick_waits_for_the_next() {
    let rosters = rosters(4, 4);
    let in_time_ms = fixture::TICK_MS - fixture::DELTA_MS;
    assert!(rosters.newest().is_common_knowledge(in_time_ms, fixture::EPOCH));
    assert!(!rosters.newest().is_common_knowledge(in_time_ms + 1, fixture::EPOCH));
}

#[test]
fn r3_an_epoch_has_one_roster_and_takes_proofs_of_that_or_the_one_before() {
    let mut rosters = rosters(4, 4);
    amend(&mut rosters, 10, Change::AddWitness(member(witness(4).key())));
    amend(&mut rosters, 20, Change::RemoveWitness(witness(0).key()));
    assert_eq!([9, 10, 19, 20].map(|epoch| rosters.at(epoch).generation), [0, 1, 1, 2]);
    let vouching = |epochs: RangeInclusive<Epoch>| {
        Vec::from_iter(
            (0..4).filter(|generation| rosters.vouching_for(&epochs, *generation).is_some()),
        )
    };
    assert_eq!([9..=9, 10..=19, 20..=20].map(vouching), [vec![0], vec![0, 1], vec![1, 2]]);
    assert!(vouching(9..=20).is_empty());
}

#[test]
fn r4_only_a_change_of_witnesses_makes_a_new_set() {
    let mut rosters = rosters(4, 4);
    amend(&mut rosters, 10, Change::AddWitness(member(witness(4).key())));
    assert_eq!(amend(&mut rosters, 20, swap(0, 9)).witnesses_since, 1);
    assert_eq!(rosters.previous_witnesses_since(), 0);
    assert_eq!(amend(&mut rosters, 30, Change::RemoveWitness(witness(0).key())).witnesses_since, 3);
    assert_eq!(rosters.previous_witnesses_since(), 1);
}

#[test]
fn r3_a_statement_counts_only_in_its_scope_and_as_its_kind() {
    let mut rosters = rosters(5, 4);
    let (old, signer) = (rosters.charter().scope, witness(0));
    let new = amend(&mut rosters, 9, Change::AddWitness(member(witness(4).key()))).scope;
    let keep = Keep { generation: 0, sharing: EntryId { slot: 1, digest: old } };
    let signature = keep.sign(old, &signer);
    assert!(keep.check(old, &signer.key(), &signature).is_ok());
    assert!(keep.check(new, &signer.key(), &signature).is_err());
    assert!(crate::log::Confirmation(keep).check(old, &signer.key(), &signature).is_err());
}
