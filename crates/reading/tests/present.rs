//! A witness's answer about the present.

use basin_reading::{NodeKey, Nonce, Present, ReachId, Signature, SignedPresent};
use ed25519_dalek::{Signer, SigningKey};

const REACH: ReachId = ReachId(7);
const MINE: Nonce = Nonce([1; 32]);
const PRESENT: Present =
    Present { clock_ms: 1_799_061_726_000, unvoted_from: 359_812_345, generation: 3 };

fn answer(path: Vec<Nonce>) -> SignedPresent {
    let key = SigningKey::from_bytes(&[9; 32]);
    let text = PRESENT.message(REACH, path.iter().copied().fold(MINE, Nonce::join));
    let signature = Signature::from_bytes(&key.sign(text.as_bytes()).to_bytes());
    let witness = NodeKey(key.verifying_key().to_bytes());
    SignedPresent { witness, present: PRESENT, path, signature }
}

/// The nonce was worked out with Python's `hashlib`.
#[test]
fn the_text_and_the_joining_of_nonces_are_frozen() {
    let text = "basin present v1\nreach r07\n\
        nonce 9e09ed1db296c796690153c4430d6bb64b6c38b6ba728fb8a0ca28eb8fb8c38f\n\
        clock_ms 1799061726000\nunvoted_from 359812345\ngeneration 3\n";
    assert_eq!(PRESENT.message(REACH, MINE.join(Nonce([2; 32]))), text);
    assert_eq!(PRESENT.message(REACH, Nonce([2; 32]).join(MINE)), text);
}

#[test]
fn an_answer_holds_only_for_its_own_nonce_reach_witness_and_words() {
    let genuine = answer(vec![Nonce([2; 32]), Nonce([0; 32])]);
    assert!(genuine.verify(REACH, MINE).is_ok());
    assert!(genuine.verify(REACH, Nonce([3; 32])).is_err());
    assert!(genuine.verify(ReachId(8), MINE).is_err());
    let changes: [fn(&mut SignedPresent); 5] = [
        |it| it.present.clock_ms -= 1,
        |it| it.present.unvoted_from -= 1,
        |it| it.present.generation -= 1,
        |it| it.path.reverse(),
        |it| it.witness = NodeKey([0; 32]),
    ];
    for change in changes {
        let mut forged = genuine.clone();
        change(&mut forged);
        assert!(forged.verify(REACH, MINE).is_err(), "{forged:?}");
    }
}

#[test]
fn a_path_has_a_limit() {
    let verifies = |steps| answer(vec![MINE; steps]).verify(REACH, MINE).is_ok();
    assert_eq!([0, 64, 65].map(verifies), [true, true, false]);
}
