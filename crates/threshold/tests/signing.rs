//! Signing, judged by a foreign Ed25519 library.
#![cfg(test)]

use std::collections::BTreeMap;

use basin_threshold::rehearsal::{make_key, reshare};
use basin_threshold::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

const MESSAGE: &[u8] = b"high water";

type Signers = BTreeMap<Holder, Commitment>;

fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(1)
}

/// One signing attempt, whose list of commitments `tamper` may change before anybody signs.
fn attempt(
    sharing: &Sharing,
    shares: &[Share],
    tamper: impl FnOnce(&mut Signers),
) -> (Signers, BTreeMap<Holder, SignatureShare>) {
    let rng = &mut rng();
    let nonces: Vec<_> = shares.iter().map(|share| Nonce::draw(share, rng)).collect();
    let commitments = nonces.iter().map(Nonce::commitment);
    let mut signers = shares.iter().map(Share::holder).zip(commitments).collect();
    tamper(&mut signers);
    let parts = shares.iter().zip(nonces).filter_map(|(share, nonce)| {
        Some((share.holder(), sign(sharing, share, nonce, MESSAGE, &signers).ok()?))
    });
    let parts = parts.collect();
    (signers, parts)
}

fn signs_under(key: [u8; 32], sharing: &Sharing, shares: &[Share]) -> bool {
    let (signers, parts) = attempt(sharing, shares, |_| ());
    aggregate(sharing, MESSAGE, &signers, &parts).is_ok_and(|signature| {
        let key = ed25519_dalek::VerifyingKey::from_bytes(&key).unwrap();
        key.verify_strict(MESSAGE, &signature.into()).is_ok()
    })
}

fn decoded<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).unwrap()
}

#[test]
fn any_sixteen_of_thirty_sign_and_fifteen_do_not() {
    let (sharing, shares) = make_key(16, 30, &mut rng()).unwrap();
    assert!(signs_under(sharing.group_key(), &sharing, &shares[..16]));
    assert!(signs_under(sharing.group_key(), &sharing, &shares[14..]));
    assert!(!signs_under(sharing.group_key(), &sharing, &shares[15..]));
}

#[test]
fn resharing_keeps_the_key_and_generations_do_not_mix() {
    let (old, mut old_shares) = make_key(4, 7, &mut rng()).unwrap();
    assert_eq!(reshare(&old, &old_shares[4..], &mut rng()).unwrap_err(), Error::Dealers);
    let (new, mut shares) = reshare(&old, &old_shares[3..], &mut rng()).unwrap();
    assert!(signs_under(old.group_key(), &new, &shares[..4]));

    shares[0] = old_shares.remove(0);
    assert_eq!(Share::from_bytes(&shares[0].to_bytes(), &new).unwrap_err(), Error::Share);
    let (signers, parts) = attempt(&new, &shares[..4], |_| ());
    assert_eq!(aggregate(&new, MESSAGE, &signers, &parts), Err(Error::Culprits(vec![0])));
}

#[test]
fn every_bad_share_is_named() {
    let (sharing, shares) = make_key(4, 7, &mut rng()).unwrap();
    let (signers, mut parts) = attempt(&sharing, &shares[2..6], |_| ());
    parts.insert(3, parts[&2]);
    parts.insert(5, parts[&2]);
    assert_eq!(aggregate(&sharing, MESSAGE, &signers, &parts), Err(Error::Culprits(vec![3, 5])));
    assert!(check_share(&sharing, MESSAGE, &signers, 2, &parts[&2]));
    assert!(!check_share(&sharing, MESSAGE, &signers, 3, &parts[&3]));
    assert!(!check_share(&sharing, b"low water", &signers, 2, &parts[&2]));

    parts.insert(4, decoded(&[0xff; 32]));
    assert_eq!(aggregate(&sharing, MESSAGE, &signers, &parts), Err(Error::Culprits(vec![4])));
}

#[test]
fn nobody_signs_a_list_with_a_stranger_or_a_malformed_commitment() {
    let (sharing, shares) = make_key(4, 7, &mut rng()).unwrap();
    let small_order: Commitment = decoded(&[0; 64]);
    assert!(!small_order.is_valid());
    let (_, parts) = attempt(&sharing, &shares[..4], |list| _ = list.insert(5, small_order));
    assert!(parts.is_empty());
    let (_, parts) = attempt(&sharing, &shares[..4], |list| _ = list.insert(7, list[&0]));
    assert!(parts.is_empty());
}

#[test]
fn saved_shares_and_sharings_are_checked() {
    let (sharing, shares) = make_key(2, 3, &mut rng()).unwrap();
    let bytes = postcard::to_stdvec(&sharing).unwrap();
    assert_eq!(decoded::<Sharing>(&bytes), sharing);
    assert_eq!(Share::from_bytes(&shares[2].to_bytes(), &decoded(&bytes)).unwrap().holder(), 2);
    assert!(Share::from_bytes(&shares[2].to_bytes()[..32], &sharing).is_err());
    assert!(postcard::from_bytes::<Sharing>(&[3, 0]).is_err(), "no commitments");
    assert!(postcard::from_bytes::<Sharing>(&[&[1], &bytes[1..]].concat()).is_err(), "2 of 1");
}
