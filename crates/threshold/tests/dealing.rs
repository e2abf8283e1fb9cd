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
        let keys = (0..7).map(|holder| DecryptionKey::draw(&[holder], &mut rng).0).collect();
        Self { terms, keys, rng }
    }

    fn deal_under(&mut self, terms: &Terms, dealer: Holder, share: Option<&Share>) -> Dealing {
        let recipients: Vec<_> =
            self.keys.iter().zip(0..).map(|(key, seat)| key.recipient(seat)).collect();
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
    let twisted = EIGHT_TORSION[1..].iter().map(|it| last.decompress().unwrap() + it);
    for point in twisted.chain(EIGHT_TORSION) {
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

    // Without its own proof, a dealer could choose its commitment to cancel the others'.
    let unproved = edited(&own, COMMITMENTS_AT, &bytes(&honest)[COMMITMENTS_AT..KEY_AT]);
    assert_eq!(unproved.check(terms, 1).unwrap_err(), Error::Proof);

    let dealers_key: EncryptionKey = postcard::from_bytes(&bytes(&honest)[KEY_AT..]).unwrap();
    assert_eq!(dealers_key.check(&[0], 0).unwrap_err(), Error::Proof);
    let (_, key) = DecryptionKey::draw(b"r01-s03", &mut table.rng);
    assert!(key.check(b"r01-s03", 3).is_ok() && key.check(b"r01-s04", 3).is_err());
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
    assert!(sound.open(victim, 0).is_some());
    assert!(!sound.is_convicted_by(&sound.complain(victim, 0, rng), victim.recipient(0)));
    assert!(!sound.is_convicted_by(&sound.complain(bystander, 1, rng), victim.recipient(0)));

    for bad in [garbled, astray] {
        let bad = bad.check(terms, 0).unwrap();
        assert!(bad.open(victim, 0).is_none());
        assert!(bad.is_convicted_by(&bad.complain(victim, 0, rng), victim.recipient(0)));
    }
}

#[test]
fn a_key_that_was_saved_opens_its_piece() {
    let mut table = Table::new(None);
    let dealing = table.deal(0, None).check(&table.terms, 0).unwrap();
    let saved = DecryptionKey::from_bytes(&*table.keys[2].to_bytes()).unwrap();
    assert!(dealing.open(&saved, 2).is_some() && dealing.open(&saved, 3).is_none());
}

#[test]
fn a_share_comes_back_from_enough_genuine_parts_and_its_holders_key() {
    let (sharing, shares) = make_key(THRESHOLD, 7, &mut ChaCha20Rng::seed_from_u64(1)).unwrap();
    let splitting = Splitting { name: [1; 32], needed: 3, old_needed: 3, sealing_key: &[2; 32] };
    let parts = splitting.split(&shares[5], 4);
    assert_eq!(parts, splitting.split(&shares[5], 4), "it need remember nothing");
    let join = |splitting: &Splitting, keepers: &[(Holder, usize)]| {
        let given = keepers.iter().map(|&(keeper, part)| (keeper, parts[part].clone()));
        splitting.join(given, &sharing, 5).ok().map(|share| share.to_bytes())
    };
    let share = Some(shares[5].to_bytes());
    assert_eq!(join(&splitting, &[(0, 0), (2, 2), (3, 3)]), share);
    assert_eq!(join(&splitting, &[(0, 1), (1, 1), (2, 2), (3, 3)]), share, "a lie is left out");
    assert_eq!(join(&splitting, &[(0, 1), (2, 2), (3, 3)]), None);
    assert_eq!(join(&Splitting { needed: 2, old_needed: 2, ..splitting }, &[(2, 2), (3, 3)]), None);
    let all = [(0, 0), (1, 1), (2, 2), (3, 3)];
    assert_eq!(join(&Splitting { sealing_key: &[3; 32], ..splitting }, &all), None);
    assert_eq!(join(&Splitting { name: [3; 32], ..splitting }, &all), None);
}

/// A forger puts other commitments under the first dealer's signature, or other pieces or another sharing
/// beside the real commitments.
#[test]
fn pieces_make_a_share_only_if_they_fit_commitments_that_their_dealers_have_signed() {
    let (previous, shares) = make_key(THRESHOLD, 7, &mut ChaCha20Rng::seed_from_u64(1)).unwrap();
    let mut table = Table::new(Some(previous));
    let mut deal = |dealer: Holder| table.deal(dealer, Some(&shares[usize::from(dealer)]));
    let (dealings, other) = ([0, 1, 2, 3].map(&mut deal), deal(0));
    let (terms, key) = (&table.terms, &table.keys[5]);
    let share_by = |dealings: &[Dealing; 4], signed: &[Dealing; 4], given: &[Dealing; 4]| {
        let check = |(dealer, it): (Holder, &Dealing)| it.check(terms, dealer).unwrap();
        let sum = Vec::from_iter((0..).zip(dealings).map(check));
        let sharing = terms.combine(&Vec::from_iter(&sum)).unwrap();
        let pieces = Vec::from_iter((0..).zip(given).map(|it| check(it).open(key, 5).unwrap()));
        let signed = (0..).zip(signed.iter().map(|it| it.commitments().clone())).collect();
        terms.combine_signed((&sharing, 5), &signed, &Vec::from_iter((0..).zip(&pieces))).err()
    };
    let with_first = |first| [first, dealings[1].clone(), dealings[2].clone(), dealings[3].clone()];
    let forged = with_first(edited(&dealings[0], 0, &bytes(&other)[..KEY_AT - 64]));
    let others = with_first(other);
    assert_eq!(share_by(&dealings, &dealings, &dealings), None);
    assert_eq!(share_by(&others, &forged, &others), Some(Error::Proof));
    assert_eq!(share_by(&others, &dealings, &others), Some(Error::Share));
    assert_eq!(share_by(&others, &dealings, &dealings), Some(Error::Share));
}
