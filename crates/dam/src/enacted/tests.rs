use std::ops::Range;
use std::sync::Arc;

use basin_protocol::Identity;
use basin_protocol::orders::rehearsal::{enact, sign_old_format};
use basin_protocol::roster::{Change, Rosters};
use basin_reading::{
    Annex, Attestation, Challenge, ChallengeAnswer, GroupKey, Member, Nonce, ReachId, Recovered,
    Scale, Settings, Signers,
};

use super::*;
use crate::datum::Generations;
use crate::guard::Guard;
use crate::guard::tests::{SCHEDULE, at, during, new_guard};
use crate::reports::tests::{report, report_on, voucher};

const AUTHORITY: u8 = 200;
const WITNESSES: Range<u8> = 100..105;

fn identity(number: u8) -> Identity {
    Identity::from_seed(&[number; 32].into())
}

fn member(number: u8) -> Member {
    let (name, key) = (format!("s{number}"), identity(number).key());
    Member { name, key, peer: "host:1".into(), http: "host:2".into() }
}

/// Of its six stations two may lie.
fn charter() -> Roster {
    let authority = identity(AUTHORITY).key();
    Roster {
        reach: ReachId(7),
        schedule: SCHEDULE,
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings { delta_ms: 100, tolerance_mm: Some(500), authority },
        stations: (0..6).map(|it| Arc::new(member(it))).collect(),
        witnesses: WITNESSES.map(|it| Arc::new(member(it))).collect(),
        annex: Annex::default(),
    }
}

fn swap(outgoing: u8, incoming: u8) -> Change {
    Change::SwapStation { outgoing: member(outgoing).key, incoming: member(incoming) }
}

/// Each change is ordered by `authority` and enacted by `witnesses`. Then `stations` sign the last roster's digest.
fn is_proved(changes: &[Change], authority: u8, witnesses: Range<u8>, stations: &[u8]) -> bool {
    let (mut rosters, mut amendments) = (Rosters::new(charter(), 0), Vec::new());
    for (change, from_epoch) in changes.iter().zip(10..) {
        let by = |authority, witnesses: Range<u8>| {
            let (authority, witnesses) = (identity(authority), witnesses.map(identity));
            let witnesses = Vec::from_iter(witnesses);
            enact(rosters.newest(), from_epoch, change.clone(), &authority, &witnesses).unwrap()
        };
        amendments.push(by(authority, witnesses.clone()));
        rosters.add(&by(AUTHORITY, WITNESSES), 0).unwrap();
    }
    proves(amendments, rosters.newest(), stations)
}

fn proves(amendments: Vec<Amendment>, named: &Roster, stations: &[u8]) -> bool {
    let (reach, nonce, epoch, roster) = (named.reach, Nonce([3; 32]), 20, digest(named).0);
    let text = Challenge { nonce, epoch, roster }.message(reach);
    let words = stations.iter().map(|it| (member(*it).key, identity(*it).sign(text.as_bytes())));
    let attestation = Attestation::Stations(words.collect());
    let answer = ChallengeAnswer { epoch, roster, path: Vec::new(), attestation };
    let pin = Pin { reach, key: GroupKey::from_bytes(&member(99).key.0).unwrap() };
    let answered = Answered { asked_ms: 0, nonce, answer };
    Enacted::prove(pin, (&charter(), digest(&charter()).0), amendments, &answered).is_some()
}

#[test]
fn a_roster_takes_the_order_a_quorum_of_witnesses_and_an_honest_station() {
    let changes = [Change::DeltaMs(200), swap(0, 6)];
    assert!(is_proved(&changes, AUTHORITY, 100..104, &[1, 2, 6]));
    assert!(!is_proved(&changes, 201, WITNESSES, &[1, 2, 6]), "nobody has ordered it");
    assert!(!is_proved(&changes, AUTHORITY, 100..103, &[1, 2, 6]), "no quorum has settled it");
    assert!(!is_proved(&changes, AUTHORITY, WITNESSES, &[1, 2]), "only liars hold it");
    assert!(!is_proved(&changes, AUTHORITY, WITNESSES, &[0, 1, 2]), "a leaver has signed");
}

#[test]
fn stolen_keys_of_an_old_voucher_cannot_bring_stations_of_their_own() {
    assert!(!is_proved(&[swap(0, 6), swap(1, 7)], AUTHORITY, WITNESSES, &[2, 6, 7]));
    let alone = sign_old_format(&charter(), 10, swap(0, 6), &identity(AUTHORITY)).unwrap();
    assert!(!proves(vec![alone], &swap(0, 6).apply(&charter(), 10).unwrap(), &[1, 2, 6]));
}

#[test]
fn every_line_of_a_rosters_text_is_read_back() {
    let (mut roster, key) = (swap(0, 6).apply(&charter(), 10).unwrap(), member(1).key);
    let position = [-53_267, -99_163_375].try_into().unwrap();
    roster.settings.tolerance_mm = None;
    roster.annex = Annex {
        wire_version: Some(12),
        tables: [(key, [4; 32])].into(),
        recovered: Some(Recovered { number: 3, common: 1 }),
        datum: "NAVD 88".to_owned().try_into().ok(),
        scale: Scale { from_epoch: 9 },
        reference: Some(position),
        positions: [(key, position)].into(),
        rebuilt: Some((1, [5; 32])),
    };
    assert_eq!(Roster::from_message(&(roster.message() + "scale 9\n")), None);
    assert_eq!(Roster::from_message(&roster.message()), Some(roster));
}

/// Of one station.
fn roster_of(generation: u8, from_epoch: u64) -> Voucher {
    Voucher { roster: [2 + generation; 32], ..voucher(generation.into(), from_epoch, 0..1) }
}

fn calibrated(base: u8, datum: Option<&str>) -> Enacted {
    let datum = datum.map(|it| it.to_owned().try_into().unwrap());
    let annex = VouchedAnnex { scale: Scale { from_epoch: 20 }, datum, ..VouchedAnnex::default() };
    Enacted { base: roster_of(base, 0).roster, voucher: roster_of(2, 20), annex }
}

/// The witnesses name this generation, in this epoch.
fn tell(guard: &mut Guard, epoch: u64, generation: u64) {
    let (asked_ms, witnesses) = (during(epoch), roster_of(0, 0).witnesses);
    let told = |word| witnesses.iter().map(|it| (it.1, word)).collect();
    guard.tick(at(asked_ms));
    guard.hear_generations(&Generations { asked_ms, by_witness: told(generation) });
    guard.hear(crate::time::Answers { asked_ms, clocks_ms: told(asked_ms) });
}

/// The low end of the fresh bracket, a second into the epoch.
fn low_mm(guard: &mut Guard, epoch: u64) -> Option<i32> {
    let clocks = at(during(epoch) + 1000);
    guard.tick(clocks);
    guard.status().fresh_bracket(clocks).map(|it| it.bracket.low_mm())
}

fn running() -> Guard {
    let mut guard = new_guard(None, 0);
    guard.vouch_on(&roster_of(0, 0), Some(&VouchedAnnex::default())).unwrap();
    tell(&mut guard, 5, 0);
    assert!(guard.answer(5));
    guard.offer_report(report(0, 5, 1000));
    assert_eq!(low_mm(&mut guard, 5), Some(1000));
    guard
}

#[test]
fn a_running_dam_asks_for_the_roster_that_the_witnesses_name_and_has_its_bracket() {
    let (mut guard, enacted) = (running(), calibrated(0, None));
    assert!(!guard.status().wants(Signers::Stations));
    tell(&mut guard, 20, 2);
    guard.offer_report(report_on(enacted.annex.scale, 0, 20, 7000));
    assert!(guard.status().wants(Signers::Stations));
    assert!(!guard.follow(&calibrated(1, None)), "it follows another voucher than the dam's");
    assert!(guard.follow(&enacted));
    assert_eq!(low_mm(&mut guard, 20), Some(7000));
    assert!(!guard.status().wants(Signers::Stations));
    let [old, own] = [roster_of(0, 0), roster_of(2, 20)];
    assert_eq!(guard.vouch_on(&old, Some(&VouchedAnnex::default())), Ok(false));
    assert_eq!(guard.vouch_on(&own, Some(&enacted.annex)), Ok(true), "the owner must save it");
    assert_eq!(low_mm(&mut guard, 20), Some(7000));
}

#[test]
fn no_report_on_another_datum_counts_even_once_a_voucher_has_displaced_its_roster() {
    let (mut guard, enacted) = (running(), calibrated(0, Some("NAVD88")));
    assert!(guard.follow(&enacted));
    tell(&mut guard, 20, 1);
    guard.offer_report(report_on(enacted.annex.scale, 0, 20, 500_000));
    assert!(low_mm(&mut guard, 20).is_none() && guard.status().is_on_another_datum);
    assert_eq!(guard.vouch_on(&roster_of(1, 10), Some(&VouchedAnnex::default())), Ok(true));
    tell(&mut guard, 20, 1);
    assert_eq!(low_mm(&mut guard, 20), None);
}

#[test]
fn only_a_voucher_gives_a_new_dam_its_datum() {
    let mut guard = new_guard(None, 0);
    guard.vouch_on(&roster_of(0, 0), Some(&VouchedAnnex::default())).unwrap();
    assert!(!guard.follow(&calibrated(0, Some("NAVD88"))));
    assert!(guard.follow(&calibrated(0, None)));
}
