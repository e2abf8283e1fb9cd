//! The text by which the group key vouches for a roster.
#![cfg(all(test, feature = "roster"))]

use basin_reading::{GroupKey, NodeKey, ReachId, Schedule, Signature, SignedVoucher, Voucher};
use ed25519_dalek::{Signer, SigningKey};

fn voucher() -> Voucher {
    Voucher {
        reach: ReachId(7),
        generation: 3,
        from_epoch: 359_812_345,
        schedule: Schedule { period_ms: 5000, phase_ms: 937 },
        charter: [0xaa; 32],
        roster: [0xbb; 32],
        stations: vec![("r07-s01".into(), NodeKey([1; 32]))],
        witnesses: vec![("w1".into(), NodeKey([2; 32])), ("w2".into(), NodeKey([3; 32]))],
    }
}

#[test]
fn the_text_is_frozen() {
    let [charter, roster, station, first, second] =
        ["aa", "bb", "01", "02", "03"].map(|byte| byte.repeat(32));
    let text = format!(
        "basin voucher v1\nreach r07\ngeneration 3\nfrom_epoch 359812345\n\
         period_ms 5000\nphase_ms 937\ncharter {charter}\nroster {roster}\n\
         station r07-s01 {station}\nwitness w1 {first}\nwitness w2 {second}\n"
    );
    assert_eq!(voucher().message(), text);
}

#[test]
fn a_witness_cannot_be_hidden_in_the_name_of_another() {
    let secret = SigningKey::from_bytes(&[7; 32]);
    let key = GroupKey::from_bytes(secret.verifying_key().as_bytes()).unwrap();
    let signature = Signature::from_bytes(&secret.sign(voucher().message().as_bytes()).to_bytes());
    let mut signed = SignedVoucher { voucher: voucher(), signature };
    assert!(signed.verify(&key).is_ok());

    let (_, hidden) = signed.voucher.witnesses.remove(0);
    signed.voucher.witnesses[0].0 = format!("w1 {hidden}\nwitness w2");
    assert_eq!(signed.voucher.message(), voucher().message());
    assert!(signed.verify(&key).is_err());
}
