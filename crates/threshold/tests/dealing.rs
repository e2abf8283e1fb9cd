//! Dealers and holders that cheat.
#![cfg(test)]

use basin_threshold::rehearsal::make_key;
use basin_threshold::*;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

const THRESHOLD: usize = 4;
/// Where the parts of an encoded dealing begin: commitments, a proof, a key with its proof, pieces.
const COMMITMENTS_AT: usize = 1;
const KEY_AT: usize = COMMITMENTS_AT + 32 * THRESHOLD + 64;
const PIECES_AT: usize = KEY_AT + 32 + 64;

struct Table {
    terms: Terms,
    keys: Vec<DecryptionKey>,
    rng: ChaCha20Rng,
}

impl Table {
    fn new(previous: Option<Sharing>) -> Self {
        let terms = Terms { ceremony: [9; 32], threshold: THRESHOLD, holders: 7, previous };
        let mut rng = ChaCha20Rng::seed_from_u64(5);
        let keys = (0..7).map(|holder| DecryptionKey::draw(&terms, holder, &mut rng).0).collect();
        Self { terms, keys, rng }
    }

    fn deal_under(&mut self, terms: &Terms, dealer: Holder, share: Option<&Share>) -> Dealing {
        let recipients: Vec<_> = self.keys.iter().map(DecryptionKey::recipient).collect();
        Dealing::new(terms, dealer, share, &recipients, &mut self.rng)
    }

    fn deal(&mut self, dealer: Holder, share: Option<&Share>) -> Dealing {
        self.deal_under(&self.terms.clone(), dealer, share)
    }
}

fn bytes(dealing: &Dealing) -> Vec<u8> {
    postcard::to_stdvec(dealing).unwrap()
}

fn edited(dealing: &Dealing, at: usize, with: &[u8]) -> Dealing {
    let mut bytes = bytes(dealing);
    bytes[at..at + with.len()].copy_from_slice(with);
    postcard::from_bytes(&bytes).unwrap()
}

#[test]
fn a_polynomial_of_the_wrong_length_is_refused() {
    let mut table = Table::new(None);
    for threshold in [THRESHOLD - 1, THRESHOLD + 1] {
        let dealing = table.deal_under(&Terms { threshold, ..table.terms.clone() }, 0, None);
        assert_eq!(dealing.check(&table.terms, 0).unwrap_err(), Error::Shape);
    }
}

#[test]
fn every_commitment_must_be_of_prime_order() {
    let mut table = Table::new(None);
    let (dealing, last_at) = (table.deal(0, None), COMMITMENTS_AT + 32 * (THRESHOLD - 1));
    let last = CompressedEdwardsY::from_slice(&bytes(&dealing)[last_at..][..32]).unwrap();
    // The identity in the last place would shorten the polynomial after all.
    for point in [EIGHT_TORSION[0], EIGHT_TORSION[1], last.decompress().unwrap() + EIGHT_TORSION[4]]
    {
        let bad = edited(&dealing, last_at, point.compress().as_bytes());
        assert_eq!(bad.check(&table.terms, 0).unwrap_err(), Error::Point);
    }
}

#[test]
fn a_dealer_must_deal_its_own_share() {
    let (previous, shares) = make_key(THRESHOLD, 7, &mut ChaCha20Rng::seed_from_u64(1)).unwrap();
    let mut table = Table::new(Some(previous));
    assert!(table.deal(2, Some(&shares[2])).check(&table.terms, 2).is_ok());
    for other in [None, Some(&shares[3])] {
        assert_eq!(table.deal(2, other).check(&table.terms, 2).unwrap_err(), Error::Secret);
    }
}

#[test]
fn no_proof_serves_another_owner_role_or_ceremony() {
    let mut table = Table::new(None);
    let (honest, own) = (table.deal(0, None), table.deal(1, None));
    let terms = &table.terms;
    let elsewhere = Terms { ceremony: [8; 32], ..terms.clone() };
    assert_eq!(honest.check(terms, 1).unwrap_err(), Error::Proof);
    assert_eq!(honest.check(&elsewhere, 0).unwrap_err(), Error::Proof);

    // Under a copy of the honest dealer's key, a complaint would open the honest dealer's piece.
    let copied = edited(&own, KEY_AT, &bytes(&honest)[KEY_AT..PIECES_AT]);
    assert_eq!(copied.check(terms, 1).unwrap_err(), Error::Proof);

    let dealers_key: EncryptionKey = postcard::from_bytes(&bytes(&honest)[KEY_AT..]).unwrap();
    assert_eq!(dealers_key.check(terms, 0).unwrap_err(), Error::Proof);
    let (_, key) = DecryptionKey::draw(terms, 3, &mut table.rng);
    assert!(key.check(terms, 3).is_ok() && key.check(terms, 4).is_err());
    assert!(key.check(&elsewhere, 3).is_err());
}

#[test]
fn a_complaint_convicts_a_cheat_and_nobody_else() {
    let mut table = Table::new(None);
    let (sound, other) = (table.deal(0, None), table.deal(0, None));
    let garbled = edited(&sound, PIECES_AT + 2, &[0; 8]);
    // These pieces decrypt well, but lie on another polynomial.
    let astray = edited(&sound, KEY_AT, &bytes(&other)[KEY_AT..]);
    let Table { terms, keys, rng } = &mut table;
    let (victim, bystander) = (&keys[0], &keys[1]);

    let sound = sound.check(terms, 0).unwrap();
    assert!(sound.open(victim).is_some());
    assert!(!sound.is_convicted_by(&sound.complain(victim, rng), victim.recipient()));
    assert!(!sound.is_convicted_by(&sound.complain(bystander, rng), victim.recipient()));

    for bad in [garbled, astray] {
        let bad = bad.check(terms, 0).unwrap();
        assert!(bad.open(victim).is_none());
        assert!(bad.is_convicted_by(&bad.complain(victim, rng), victim.recipient()));
    }
}
