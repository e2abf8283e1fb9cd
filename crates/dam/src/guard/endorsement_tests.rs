use basin_reading::{NodeKey, Signature};
use ed25519_dalek::{Signer, SigningKey};

use super::tests::{during, new_guard};
use super::*;

fn key(number: u8) -> NodeKey {
    NodeKey(SigningKey::from_bytes(&[number; 32]).verifying_key().to_bytes())
}

/// Its 30 stations begin with this one, and its five witnesses are 100 to 104.
fn voucher(generation: u64, first_station: u8) -> Voucher {
    let witnesses = (100..105).map(|it| (format!("w{it}"), key(it))).collect();
    let stations = first_station..first_station + 30;
    Voucher { witnesses, ..crate::reports::tests::voucher(generation, generation, stations) }
}

fn endorsement(of: &Voucher, annex: &str, signers: impl IntoIterator<Item = u8>) -> Endorsement {
    let mut roster_text = format!("generation {}\nfrom_epoch {}\n", of.generation, of.from_epoch);
    for (role, members) in [("station", &of.stations), ("witness", &of.witnesses)] {
        roster_text.extend(members.iter().map(|(name, key)| format!("{role} {name} {key} a b\n")));
    }
    let unsigned = Endorsement { roster_text: roster_text + annex, words: Vec::new() };
    let text = Endorsement::message(of.reach, &unsigned.claim(&voucher(0, 0)).unwrap().roster);
    let sign = |it| SigningKey::from_bytes(&[it; 32]).sign(text.as_bytes()).to_bytes();
    let words = signers.into_iter().map(|it| (key(it), Signature::from_bytes(&sign(it))));
    Endorsement { words: words.collect(), ..unsigned }
}

fn vouched_guard() -> Guard {
    let mut guard = new_guard(None, during(10));
    guard.vouch_on(&voucher(0, 0), Some(&VouchedAnnex::default())).unwrap();
    guard
}

#[test]
fn an_endorsement_takes_an_honest_station_and_an_honest_witness_of_the_voucher() {
    let (mut guard, next) = (vouched_guard(), voucher(1, 1));
    let true_one = endorsement(&next, "", (0..15).chain(100..103));
    let other_text = true_one.roster_text.clone() + "scale 1\n";
    for lie in [
        endorsement(&next, "", (0..14).chain(100..105)),
        endorsement(&next, "", (0..14).chain([13, 30]).chain(100..105)),
        endorsement(&next, "", (0..30).chain([100, 101, 101, 105])),
        Endorsement { roster_text: other_text, ..true_one.clone() },
    ] {
        assert_eq!(guard.endorse(&lie), None);
    }
    assert_eq!(guard.endorse(&true_one), Some(1));
    assert_eq!(guard.voucher.as_ref().unwrap().stations, next.stations);
    let by_its_newcomer = endorsement(&voucher(2, 2), "", (16..31).chain(100..105));
    assert_eq!((guard.endorse(&true_one), guard.endorse(&by_its_newcomer)), (None, None));
}

#[test]
fn any_newer_voucher_displaces_an_endorsed_roster_and_ends_its_signers_say() {
    let mut guard = vouched_guard();
    let by_a_leaver = endorsement(&voucher(1000, 50), "", (0..15).chain(100..103));
    assert_eq!(guard.endorse(&by_a_leaver), Some(1000));
    assert_eq!(guard.vouch_on(&voucher(1, 1), Some(&VouchedAnnex::default())), Ok(true));
    assert_eq!((guard.endorse(&by_a_leaver), guard.voucher), (None, Some(voucher(1, 1))));
}

#[test]
fn an_endorsed_roster_neither_hides_nor_chooses_a_datum() {
    let mut guard = vouched_guard();
    let annex = "scale 1\ndatum NAVD88\n";
    let moved = endorsement(&voucher(1, 0), annex, (0..15).chain(100..103));
    assert_eq!(guard.endorse(&moved), None);
    guard.datum.keep(0);
    assert_eq!(guard.endorse(&moved), Some(1));
    assert!(guard.status().is_on_another_datum);
}
