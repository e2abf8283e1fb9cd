use basin_reading::Settings;

use super::*;
use crate::fixture::{self, amend, authority, enacted, member, rosters, station, witness};
use crate::orders::rehearsal::{enact, sign_old_format};
use crate::statement::{Statement, decode, encode};

fn swap(outgoing: u8, incoming: u8) -> Change {
    Change::SwapStation {
        outgoing: station(outgoing).key(),
        incoming: member(station(incoming).key()),
    }
}

#[test]
fn r1_a_roster_needs_the_authority_of_the_one_before() {
    let (mut rosters, heir) = (rosters(4, 4), station(99));
    let forged = enacted(rosters.newest(), 10, swap(0, 9), &heir);
    assert_eq!(rosters.add(&forged, 0), Err(BadRoster::Signature));

    let settings = Settings { authority: heir.key(), ..rosters.newest().settings };
    amend(&mut rosters, 10, Change::Settings(settings));
    let stale = enacted(rosters.newest(), 20, swap(0, 9), &authority());
    assert_eq!(rosters.add(&stale, 0), Err(BadRoster::Signature));
    let genuine = enacted(rosters.newest(), 20, swap(0, 9), &heir);
    assert_eq!([rosters.add(&genuine, 0), rosters.add(&genuine, 0)], [Ok(true), Ok(false)]);
    assert_eq!(rosters.newest().station_seat(&station(9).key()), Some(0));
}

#[test]
fn r1_a_replaced_authority_cannot_lead_away_a_node_that_has_missed_the_change() {
    let (mut present, mut absent) = (rosters(4, 4), rosters(4, 4));
    let settings = Settings { authority: station(99).key(), ..present.newest().settings };
    let change = amend(&mut present, 10, Change::Settings(settings)).amendment.clone().unwrap();
    let old = sign_old_format(absent.newest(), 20, swap(0, 9), &authority()).unwrap();
    let new = enact(absent.newest(), 20, swap(0, 9), &authority(), [&*witness(0), &witness(1)]);
    let added = [old, new.unwrap(), change].map(|amendment| absent.add(&amendment, 0));
    assert_eq!(added, [Err(BadRoster::OldFormat(1)), Err(BadRoster::NotSettled), Ok(true)]);
    assert_eq!(absent.newest().scope, present.newest().scope, "it stays with the rival");
}

#[test]
fn r1_a_roster_names_the_one_before_and_its_date_is_signed() {
    let (mut ours, mut theirs) = (rosters(4, 4), rosters(4, 4));
    amend(&mut ours, 10, swap(0, 8));
    amend(&mut theirs, 11, swap(0, 8));
    let next = amend(&mut theirs, 20, swap(1, 9)).amendment.clone().unwrap();
    assert_eq!(ours.add(&next, 0), Err(BadRoster::NotSettled));

    let genuine = enacted(ours.newest(), 20, swap(1, 9), &authority());
    assert_eq!(
        ours.add(&Amendment { from_epoch: 19, ..genuine.clone() }, 0),
        Err(BadRoster::NotSettled)
    );
    assert_eq!(
        ours.add(&Amendment { change: swap(2, 9), ..genuine }, 0),
        Err(BadRoster::Signature)
    );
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

#[test]
fn o10_four_of_six_witnesses_have_enacted_a_roster_only_by_votes_of_an_earlier_release() {
    let rosters = rosters(4, 6);
    let six = rosters.charter();
    let is_taken = |scope, voters| {
        let mut amendment = enact(six, 9, swap(0, 9), &authority(), []).unwrap();
        let next = amendment.change.apply(six, 9).unwrap();
        let Basis::Enacted(_, seal) = &mut amendment.basis else { panic!("it is not enacted") };
        seal.votes = fixture::signatures(&seal.vote(&next), scope, witness, 0..voters);
        rosters.clone().add(&amendment, 0).is_ok()
    };
    assert_eq!([3, 4].map(|voters| is_taken(six.scope, voters)), [false, true]);
    assert_eq!([4, 5].map(|voters| is_taken(six.vote_scope(), voters)), [false, true]);
}

#[test]
fn o10_any_quorum_proves_the_same_roster() {
    let mut rosters = rosters(4, 4);
    let [first, second] = [[0, 1, 2], [1, 2, 3]].map(|voters| {
        let voters = voters.map(witness);
        enact(rosters.newest(), 9, swap(0, 9), &authority(), voters.iter().map(|it| &**it)).unwrap()
    });
    assert_eq!([rosters.add(&first, 0), rosters.add(&second, 0)], [Ok(true), Ok(false)]);
}

#[test]
fn o10_a_stored_roster_of_the_old_format_keeps_its_bytes_and_none_follows_an_enacted_one() {
    let mut rosters = rosters(4, 4);
    let signature =
        authority().sign(swap(0, 8).apply(rosters.newest(), 9).unwrap().message().as_bytes());
    let stored = encode(&(1u64, 9u64, swap(0, 8), signature));
    let old: Amendment = decode(&stored).unwrap();
    assert_eq!((encode(&old), rosters.restore(&old, 0)), (stored, Ok(true)));
    let new = amend(&mut rosters, 20, swap(1, 9)).amendment.clone().unwrap();
    assert_eq!(decode(&encode(&new)), Ok(new));
    let late = sign_old_format(rosters.newest(), 30, swap(2, 10), &authority()).unwrap();
    assert_eq!(
        (rosters.bridge().generation, rosters.restore(&late, 0)),
        (1, Err(BadRoster::OldFormat(3)))
    );
}

#[test]
fn o10_a_node_takes_a_roster_of_the_old_format_from_two_witnesses_and_from_nobody_else() {
    let (mut rosters, mut vouchers) = (rosters(4, 4), Vouchers::default());
    let old = [sign_old_format(rosters.newest(), 9, swap(0, 9), &authority()).unwrap()];
    let taken = [station(1), station(2), witness(0), witness(0), witness(1)].map(|peer| {
        vouchers.on_shown(&rosters, peer.key(), &old);
        vouchers.add(&mut rosters, &old[0], 0).is_ok()
    });
    assert_eq!(taken, [false, false, false, false, true]);
}

#[test]
fn o11_a_table_holds_from_its_date_and_leaves_with_its_station() {
    let (mut rosters, key) = (rosters(4, 4), station(0).key());
    let table = Table::try_from(vec![(0, 10), (1000, 1020)]).unwrap();
    amend(&mut rosters, 10, Change::Calibrate { station: key, table: Some(table.clone()) });
    assert!(rosters.newest().message().contains(&format!("table {key} {}", table.digest())));
    amend(&mut rosters, 20, swap(0, 9));
    assert_eq!([9, 10, 20].map(|epoch| rosters.table(&key, epoch)), [None, Some(&table), None]);
    for bad in [vec![(0, 0)], vec![(0, 0), (0, 1)], vec![(0, 1), (1, 0)]] {
        assert!(decode::<Table>(&encode(&bad)).is_err(), "{bad:?}");
    }
}

#[test]
fn o11_a_table_is_linear_between_its_points_and_beyond_them() {
    let table = Table::try_from(vec![(0, 100), (1000, 2100), (2000, 2600)]).unwrap();
    for (stage_mm, level_mm) in [(-100, -100), (0, 100), (1000, 2100), (1500, 2350), (4000, 3600)] {
        assert_eq!(table.level_mm(stage_mm), level_mm);
        assert_eq!(table.stage_mm(level_mm), Some(stage_mm));
    }
    assert_eq!(table.level_mm(i32::MIN), i32::MIN);
    let flat = Table::try_from(vec![(0, 0), (10, 10), (20, 10), (30, 20), (40, 20)]).unwrap();
    let stages = [5, 10, 15, 20, 25].map(|it| flat.stage_mm(it));
    assert_eq!(stages, [Some(5), None, Some(25), None, None]);
}

#[test]
fn o11_a_station_without_a_table_reports_its_stage_only_until_the_reach_has_a_datum() {
    let (mut rosters, keys) = (rosters(4, 4), [0, 1].map(|it| station(it).key()));
    let raise = |mm| [(keys[0], Table::try_from(vec![(0, mm), (1, mm + 1)]).ok())].into();
    amend(&mut rosters, 10, Calibration { tables: raise(100), ..Calibration::default() }.into());
    let calibration = Calibration {
        datum: Some("NAVD88".to_owned().try_into().unwrap()),
        reference: Some([51_500_000, -120_000].try_into().unwrap()),
        tables: raise(200),
        ..Calibration::default()
    };
    amend(&mut rosters, 20, calibration.into());
    let reports = [9, 10, 20].map(|epoch| keys.map(|it| rosters.calibrated_mm(&it, epoch, 7)));
    assert_eq!(reports, [[Some(7), Some(7)], [Some(107), Some(7)], [Some(207), None]]);
    assert!(rosters.newest().message().ends_with("datum NAVD88\nreference 51.500000 -0.120000\n"));
    assert!(decode::<basin_reading::Datum>(&encode(&"two\nlines")).is_err());
}

fn calibration(datum: &str, stations: std::ops::Range<u8>, zero_mm: i32) -> Box<Calibration> {
    let table = Table::try_from(vec![(0, zero_mm), (1, zero_mm + 1)]).ok();
    Box::new(Calibration {
        datum: datum.to_owned().try_into().ok(),
        tables: stations.map(|it| (station(it).key(), table.clone())).collect(),
        ..Calibration::default()
    })
}

#[test]
fn o11_a_new_datum_ends_every_table_that_it_does_not_set() {
    let mut rosters = rosters(4, 4);
    amend(&mut rosters, 10, Change::Recalibrate(calibration("GAUGE", 0..4, 0)));
    amend(&mut rosters, 20, Change::Recalibrate(calibration("NAVD88", 0..3, 100)));
    amend(&mut rosters, 30, Change::Recalibrate(calibration("navd 88", 3..4, 100)));
    amend(&mut rosters, 40, Change::Recalibrate(calibration("", 3..4, 101)));
    let reports = |epoch| [0, 3].map(|it| rosters.calibrated_mm(&station(it).key(), epoch, 7));
    assert_eq!([20, 30].map(reports), [[Some(107), None], [Some(107); 2]]);
    assert_eq!(
        [9, 10, 20, 30, 40].map(|it| rosters.at(it).annex.scale.from_epoch),
        [0, 10, 20, 20, 40]
    );
}

#[test]
fn o11_a_calibration_of_data_format_8_makes_the_roster_that_it_made_then() {
    let mut rosters = rosters(4, 4);
    amend(&mut rosters, 10, Change::OldRecalibrate(calibration("GAUGE", 0..4, 0)));
    amend(&mut rosters, 20, Change::OldRecalibrate(calibration("NAVD88", 0..3, 100)));
    let text = rosters.newest().message();
    assert_eq!((text.matches("\ntable ").count(), text.contains("scale")), (4, false));
}

#[test]
fn o11_no_proposal_of_the_roster_before_crosses_a_calibration() {
    let mut rosters = rosters(4, 4);
    amend(&mut rosters, 10, Change::Recalibrate(calibration("NAVD88", 0..4, 100)));
    amend(&mut rosters, 20, swap(0, 9));
    let counts = |(epoch, generation)| {
        let prevotes = Default::default();
        let proposal = crate::agreement::Proposal { epoch, generation, level_mm: 7, prevotes };
        proposal.instance(&rosters).is_some()
    };
    assert_eq!([(9, 0), (10, 0), (10, 1), (20, 1)].map(counts), [true, false, true, true]);
}

#[test]
fn o11_a_table_that_data_format_8_left_on_an_earlier_datum_is_not_used() {
    let mut rosters = rosters(4, 4);
    amend(&mut rosters, 10, Change::OldRecalibrate(calibration("GAUGE", 0..4, 0)));
    amend(&mut rosters, 20, Change::OldRecalibrate(calibration("NAVD88", 0..3, 100)));
    assert_eq!(
        rosters.calibrated_mm(&station(3).key(), 20, 7),
        None,
        "it reports on the earlier datum"
    );
}
