//! The signed texts are frozen: dams in the field check these very bytes. OpenSSL made the vectors.
#![cfg(test)]

use basin_reading::{
    Grade, GroupKey, Member, NodeKey, ReachId, Reading, Roster, Score, Scorecard, Signature,
    SignedReading, SignedRoster,
};
use serde_json::Value;

fn vectors() -> Value {
    serde_json::from_str(include_str!("vectors.json")).unwrap()
}

fn bytes<const N: usize>(hex: &Value) -> [u8; N] {
    hex::decode(hex.as_str().unwrap()).unwrap().try_into().unwrap()
}

fn key() -> GroupKey {
    GroupKey::from_bytes(&bytes(&vectors()["public_key"])).unwrap()
}

fn signed(vector: &Value) -> SignedReading {
    let reading = Reading {
        reach: vector["reach"].as_str().unwrap().parse().unwrap(),
        epoch: vector["epoch"].as_u64().unwrap(),
        time_ms: vector["time_ms"].as_u64().unwrap(),
        level_mm: vector["level_mm"].as_i64().unwrap().try_into().unwrap(),
    };
    SignedReading { reading, signature: Signature::from_bytes(&bytes(&vector["signature"])) }
}

#[test]
fn each_reading_has_its_frozen_text_and_verifies() {
    for vector in vectors()["readings"].as_array().unwrap() {
        let signed = signed(vector);
        let frozen = vector["message"].as_str().unwrap();
        assert_eq!(signed.reading.message().as_bytes(), frozen.as_bytes());
        assert_eq!(signed.verify(&key()), Ok(()));
    }
}

#[test]
fn a_change_to_any_field_or_any_bit_of_the_signature_is_refused() {
    let SignedReading { reading, signature } = signed(&vectors()["readings"][0]);
    for reading in [
        Reading { reach: ReachId(8), ..reading },
        Reading { epoch: reading.epoch + 1, ..reading },
        Reading { time_ms: reading.time_ms - 1, ..reading },
        Reading { level_mm: -reading.level_mm, ..reading },
    ] {
        assert!(SignedReading { reading, signature }.verify(&key()).is_err(), "{reading:?}");
    }
    for bit in 0..512 {
        let mut flipped = signature.to_bytes();
        flipped[bit / 8] ^= 1 << (bit % 8);
        let signature = Signature::from_bytes(&flipped);
        assert!(SignedReading { reading, signature }.verify(&key()).is_err(), "bit {bit}");
    }
}

#[test]
fn a_key_is_spelled_as_openssl_spells_it() {
    let spki: [u8; 44] = bytes(&vectors()["spki"]);
    assert_eq!(key().to_spki(), spki);
    assert_eq!(GroupKey::from_spki(&spki), Ok(key()));
    assert!(GroupKey::from_spki(&spki[..43]).is_err());
    assert!(GroupKey::from_spki(&spki[1..]).is_err());
}

#[test]
fn a_key_under_which_anyone_could_sign_is_refused() {
    let mut neutral_point = [0; 32];
    neutral_point[0] = 1;
    assert!(GroupKey::from_bytes(&neutral_point).is_err());
    assert!(GroupKey::from_bytes(&[0; 32]).is_err());
}

fn signed_roster() -> SignedRoster {
    let member = |name: &str, key, host| Member {
        name: name.into(),
        key: NodeKey([key; 32]),
        peer: format!("{host}:7000"),
        http: format!("{host}:8000"),
    };
    let roster = Roster {
        reach: ReachId(7),
        generation: 2,
        first_epoch: 100,
        from_epoch: 250,
        stations: vec![member("r07-s01", 1, "a"), member("r07-s31", 2, "b")],
        witnesses: vec![member("w1", 3, "c")],
        sharing_digest: [0xab; 32],
    };
    let signature = Signature::from_bytes(&bytes(&vectors()["roster"]["signature"]));
    SignedRoster { roster, signature }
}

#[test]
fn a_roster_has_its_frozen_text_and_verifies() {
    assert_eq!(signed_roster().roster.message(), vectors()["roster"]["message"]);
    assert_eq!(signed_roster().verify(&key()), Ok(()));
}

#[test]
fn another_roster_with_the_same_text_is_refused() {
    let mut forged = signed_roster();
    let Member { name, key: hidden, peer, http } = forged.roster.stations.remove(1);
    forged.roster.stations[0].http += &format!("\nstation {name} {hidden} {peer} {http}");
    assert_eq!(forged.roster.message(), signed_roster().roster.message());
    assert!(forged.verify(&key()).is_err());
}

#[test]
fn a_scorecard_has_its_frozen_text() {
    let score = Score { off_mm: 230, unheard_percent: 4, flat: true, equivocated: false };
    let stations = vec![Grade { name: "r07-s01".into(), key: NodeKey([0xab; 32]), score }];
    let frozen = format!(
        "basin scorecard v1\nreach r07\nepoch 359812345\nstation r07-s01 {} stuck \
         off_mm 230 unheard_percent 4 flat true equivocated false\n",
        "ab".repeat(32)
    );
    assert_eq!(Scorecard { reach: ReachId(7), epoch: 359_812_345, stations }.message(), frozen);
}
