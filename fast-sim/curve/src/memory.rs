//! What this thread has worked out lately. Forgetting costs time, and changes no answer.

use std::cell::RefCell;
use std::iter::successors;
use std::sync::LazyLock;

use real::EdwardsPoint;
use real::constants::ED25519_BASEPOINT_POINT;
use rustc_hash::FxHashMap;

use crate::Scalar;

type Bytes = [u8; 32];

/// The points of about a hundred epochs.
const GENERATION: usize = 50_000;
const DIGIT_BITS: usize = 10;

/// An entry is forgotten once it has gone unused for a whole generation.
#[derive(Default)]
struct Recent<T> {
    young: FxHashMap<Bytes, T>,
    old: FxHashMap<Bytes, T>,
}

impl<T: Copy> Recent<T> {
    fn get(&mut self, key: Bytes) -> Option<T> {
        let young = self.young.get(&key).copied();
        young.or_else(|| self.old.get(&key).copied().map(|it| self.put(key, it)))
    }

    fn put(&mut self, key: Bytes, value: T) -> T {
        if self.young.len() >= GENERATION {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(key, value);
        value
    }

    fn get_or(&mut self, key: Bytes, work: impl FnOnce() -> T) -> T {
        self.get(key).unwrap_or_else(|| self.put(key, work()))
    }
}

thread_local! {
    static ENCODINGS: RefCell<Recent<Bytes>> = RefCell::default();
    static LOGARITHMS: RefCell<Recent<Scalar>> = RefCell::default();
    static INVERSES: RefCell<Recent<Scalar>> = RefCell::default();
}

/// For each place of a scalar, what each digit there makes of the base point.
static MULTIPLES: LazyLock<Vec<Vec<EdwardsPoint>>> = LazyLock::new(|| {
    let mut unit = ED25519_BASEPOINT_POINT;
    let place = |_| {
        let multiples = successors(Some(EdwardsPoint::default()), |it| Some(it + unit));
        let multiples = Vec::from_iter(multiples.take(1 << DIGIT_BITS));
        unit += multiples[multiples.len() - 1];
        multiples
    };
    (0..256).step_by(DIGIT_BITS).map(place).collect()
});

pub fn point(logarithm: Scalar) -> EdwardsPoint {
    let byte = |at: usize| logarithm.as_bytes().get(at).map_or(0, |it| usize::from(*it));
    let digit = |bit: usize| (byte(bit / 8) | byte(bit / 8 + 1) << 8) >> (bit % 8);
    let places = (0..).step_by(DIGIT_BITS).zip(&*MULTIPLES);
    // All are fetched first, so that the waits for memory overlap.
    let terms = Vec::from_iter(places.map(|(bit, it)| it[digit(bit) % it.len()]));
    terms.iter().sum()
}

pub fn encoding(logarithm: Scalar) -> Bytes {
    ENCODINGS.with_borrow_mut(|known| {
        known.get_or(logarithm.to_bytes(), || {
            let bytes = point(logarithm).compress().0;
            LOGARITHMS.with_borrow_mut(|it| it.put(bytes, logarithm));
            bytes
        })
    })
}

pub fn logarithm(encoding: Bytes) -> Option<Scalar> {
    LOGARITHMS.with_borrow_mut(|it| it.get(encoding))
}

pub fn inverse(scalar: Scalar) -> Scalar {
    INVERSES.with_borrow_mut(|it| it.get_or(scalar.to_bytes(), || Scalar(scalar.0.invert())))
}
