//! The signed texts are frozen: dams in the field check these very bytes. OpenSSL made the vectors.
#![cfg(test)]

use basin_reading::{
    Grade, GroupKey, Member, NodeKey, Page, ReachId, Reading, Roster, Schedule, Score, Scorecard,
    Settings, Signature, SignedReading,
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

#[test]
fn a_roster_has_its_frozen_text() {
    let member = |name: &str, key, host| {
        let (peer, http) = (format!("{host}:7000"), format!("{host}:8000"));
        Member { name: name.into(), key: NodeKey([key; 32]), peer, http }.into()
    };
    let roster = Roster {
        reach: ReachId(7),
        schedule: Schedule { period_ms: 5000, phase_ms: 937 },
        generation: 2,
        previous: [0xab; 32],
        from_epoch: 250,
        settings: Settings { delta_ms: 150, tolerance_mm: Some(500), authority: NodeKey([9; 32]) },
        stations: vec![member("r07-s01", 1, "a")],
        witnesses: vec![member("w1", 3, "c")],
        annex: Default::default(),
    };
    let [previous, authority, station, witness] = ["ab", "09", "01", "03"].map(|it| it.repeat(32));
    let frozen = format!(
        "basin roster v2\nreach r07\ngeneration 2\nprevious {previous}\nfrom_epoch 250\n\
         period_ms 5000\nphase_ms 937\ndelta_ms 150\ntolerance_mm 500\nauthority {authority}\n\
         station r07-s01 {station} a:7000 a:8000\nwitness w1 {witness} c:7000 c:8000\n"
    );
    assert_eq!(roster.message(), frozen);

    let mut smuggler = Member::clone(&roster.stations[0]);
    assert!(smuggler.is_well_formed());
    smuggler.http += &format!("\nwitness w1 {witness} c:7000 c:8000");
    assert!(!smuggler.is_well_formed(), "it would give another roster the same text");
}

#[test]
fn a_page_has_its_frozen_text() {
    let score = Score { off_mm: 230, unheard_percent: 4, flat: true, ..Score::default() };
    let stations = vec![Grade { name: "r07-s01".into(), key: NodeKey([0xab; 32]), score }];
    let page = Page {
        reach: ReachId(7),
        first_epoch: 100,
        last_epoch: 171,
        previous: [1; 32],
        missed: vec![120, 121],
        undecided: vec![],
        readings: [2; 32],
        scorecard: Scorecard { opinions: 29, stations },
    };
    let [previous, readings, station] = ["01", "02", "ab"].map(|it| it.repeat(32));
    let frozen = format!(
        "basin page v1\nreach r07\nfirst_epoch 100\nlast_epoch 171\nprevious {previous}\n\
         missed 120\nmissed 121\nreadings {readings}\nopinions 29\nstation r07-s01 {station} stuck \
         off_mm 230 unheard_percent 4 flat true equivocated false\n"
    );
    assert_eq!(page.message(), frozen);
    let listing = |undecided: &[u64]| Page { undecided: undecided.to_vec(), ..page.clone() };
    let lines = "undecided 119\nundecided 130\nreadings";
    assert_eq!(listing(&[119, 130]).message(), frozen.replace("readings", lines));
    let lists: [&[u64]; 4] = [&[119, 130], &[130, 119], &[120], &[172]];
    assert_eq!(lists.map(|it| listing(it).is_well_formed()), [true, false, false, false]);
    assert!(page.is_well_formed() && !Page { missed: vec![172], ..page }.is_well_formed());
}
