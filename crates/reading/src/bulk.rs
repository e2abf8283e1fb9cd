//! Checking many readings under one key, or many reports of the same stations, with exactly the answers of
//! [`SignedReading::verify`] and [`SignedReport::verify`].
//!
//! A signature `(R, s)` holds if `s·B − k·A` encodes to `R`, where `B` is the base point, `A` the key
//! and `k` a hash (RFC 8032). That point is worked out here for every signature by itself. What they
//! share is the multiples of `B` and `A`, so that each costs some 60 additions and no doubling.
//!
//! The usual batch, a random sum of all the equations, is not used. It would pass a signature whose
//! `R` is off by a point of small order, which dams and `openssl` refuse, and it names no culprit.

use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Ordering;
use core::iter::successors;

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{Epoch, GroupKey, NodeKey, Report, Scale, Signature, SignedReading, SignedReport};

/// Fewer readings than this would not repay the making of the multiples.
const LEAST_READINGS: usize = 24;
/// A scalar has 253 bits, and its signed digits may carry into one more.
const SCALAR_BITS: usize = 254;
const WIDEST_DIGIT_BITS: usize = 15;
/// So many multiples are fetched before any is added, so that their waits for the memory overlap.
const FETCHED_AT_ONCE: usize = 64;
/// All stations share the multiples of `B`, which take 640 KB.
const BASE_DIGIT_BITS: usize = 8;
const STATION_DIGIT_BITS: usize = 4;
/// A station has the multiples of only one place in so many, which take 5 KB. Doubling reaches the others.
const STATION_STRIDE: usize = 16;

impl GroupKey {
    /// Whether each of these is genuine. The more there are, up to a few thousand, the less each costs.
    pub fn verify_each(&self, readings: &[SignedReading]) -> Vec<bool> {
        if readings.len() < LEAST_READINGS {
            return readings.iter().map(|it| it.verify(self).is_ok()).collect();
        }
        let additions =
            |&bits: &usize| SCALAR_BITS.div_ceil(bits) * (readings.len() + (1 << (bits - 1)));
        let bits = (2..=WIDEST_DIGIT_BITS).min_by_key(additions).expect("the range is not empty");
        verify_by(self, self.points().map(|it| multiples(it, bits)), readings)
    }

    /// `B` and `−A`.
    fn points(&self) -> [EdwardsPoint; 2] {
        let key = CompressedEdwardsY(self.to_bytes()).decompress().expect("a key is a point");
        [ED25519_BASEPOINT_POINT, -key]
    }

    /// The first of these that is not genuine.
    pub fn first_forged<'a>(&self, readings: &'a [SignedReading]) -> Option<&'a SignedReading> {
        readings.get(self.verify_each(readings).iter().position(|is_genuine| !is_genuine)?)
    }
}

/// A key with 90 MB of multiples, which bring a reading down to 34 additions.
pub struct PreparedKey {
    key: GroupKey,
    multiples: [Vec<Vec<EdwardsPoint>>; 2],
}

impl PreparedKey {
    pub fn new(key: GroupKey) -> Self {
        Self { key, multiples: key.points().map(|it| multiples(it, WIDEST_DIGIT_BITS).collect()) }
    }

    /// The same as [`GroupKey::verify_each`].
    pub fn verify_each(&self, readings: &[SignedReading]) -> Vec<bool> {
        verify_by(&self.key, self.multiples.each_ref().map(|it| it.iter()), readings)
    }
}

/// A station's key, with a few of its multiples. Making them costs as much as three checks of a report.
pub struct PreparedStation {
    key: GroupKey,
    multiples: Vec<Vec<EdwardsPoint>>,
}

impl PreparedStation {
    /// `None` if no report is genuine under this key.
    pub fn new(station: NodeKey) -> Option<Self> {
        let key = GroupKey::from_bytes(&station.0).ok()?;
        let [_, point] = key.points();
        let multiples = multiples(point, STATION_DIGIT_BITS).step_by(STATION_STRIDE).collect();
        Some(Self { key, multiples })
    }

    /// `−k·A`, by Horner's rule over the places between those whose multiples it has.
    fn product(&self, k: &Scalar) -> EdwardsPoint {
        (0..STATION_STRIDE).rfold(EdwardsPoint::identity(), |sum, offset| {
            // Four doublings shift the sum by one digit.
            let mut sum = (sum + sum).mul_by_cofactor();
            for (place, of_place) in (offset..).step_by(STATION_STRIDE).zip(&self.multiples) {
                let digit = signed_digit(k, place * STATION_DIGIT_BITS, STATION_DIGIT_BITS);
                add_term(&mut sum, digit, term(of_place, digit));
            }
            sum
        })
    }
}

/// Checks reports, each by itself, so that a forged one costs no more than a genuine one.
pub struct ReportChecker(Vec<Vec<EdwardsPoint>>);

impl Default for ReportChecker {
    fn default() -> Self {
        Self(multiples(ED25519_BASEPOINT_POINT, BASE_DIGIT_BITS).collect())
    }
}

impl ReportChecker {
    /// Those of these reports that the station beside them has signed.
    pub fn genuine<'a>(
        &self,
        (charter, epoch, scale): ([u8; 32], Epoch, Scale),
        claims: impl IntoIterator<Item = (&'a PreparedStation, SignedReport)>,
    ) -> Vec<SignedReport> {
        let (mut reports, mut equations, mut sums) = (Vec::new(), Vec::new(), Vec::new());
        for (station, report) in claims {
            if station.key.to_bytes() == report.station.0 {
                let text = Report { charter, epoch, level_mm: report.level_mm, scale }.message();
                let equation = Equation::new(text.as_bytes(), &report.signature, &station.key);
                sums.push(station.product(&equation.k));
                equations.push(equation);
                reports.push(report);
            }
        }
        let checked = reports.into_iter().zip(conclude(&equations, sums, self.0.iter()));
        checked.filter_map(|(report, is_genuine)| is_genuine.then_some(report)).collect()
    }
}

fn verify_by(
    key: &GroupKey,
    [of_base, of_key]: [impl Iterator<Item: AsRef<[EdwardsPoint]>>; 2],
    readings: &[SignedReading],
) -> Vec<bool> {
    let equations = Vec::from_iter(readings.iter().map(|it| Equation::of(it, key)));
    let mut sums = vec![EdwardsPoint::identity(); readings.len()];
    add_products(&mut sums, of_key, &Vec::from_iter(equations.iter().map(|it| it.k)));
    conclude(&equations, sums, of_base)
}

/// Whether each equation holds, given its `−k·A`.
fn conclude(
    equations: &[Equation],
    mut sums: Vec<EdwardsPoint>,
    of_base: impl Iterator<Item: AsRef<[EdwardsPoint]>>,
) -> Vec<bool> {
    add_products(
        &mut sums,
        of_base,
        &Vec::from_iter(equations.iter().map(|it| it.s.unwrap_or(Scalar::ZERO))),
    );
    // The points of small order are encoded with the others, to share their one inversion.
    sums.extend(EIGHT_TORSION);
    let encoded = EdwardsPoint::compress_batch_alloc(&sums);
    let (found, of_small_order) = encoded.split_at(equations.len());
    let holds = |(it, r): (&Equation, &CompressedEdwardsY)| {
        it.s.is_some() && it.r == r.0 && of_small_order.iter().all(|small| small.0 != r.0)
    };
    equations.iter().zip(found).map(holds).collect()
}

struct Equation {
    r: [u8; 32],
    /// `None` if it is not reduced, which RFC 8032 refuses.
    s: Option<Scalar>,
    k: Scalar,
}

impl Equation {
    fn of(SignedReading { reading, signature }: &SignedReading, key: &GroupKey) -> Self {
        Self::new(reading.message().as_bytes(), signature, key)
    }

    fn new(message: &[u8], signature: &Signature, key: &GroupKey) -> Self {
        let (r, s) = signature.halves();
        let hash = Sha512::new_with_prefix(r).chain_update(key.to_bytes());
        let hash = hash.chain_update(message).finalize();
        let k = Scalar::from_bytes_mod_order_wide(&hash.into());
        Self { r, s: Scalar::from_canonical_bytes(s).into(), k }
    }
}

/// For each place of a scalar whose digits have so many bits: what the digits 1, 2, … there make of the point.
fn multiples(mut point: EdwardsPoint, bits: usize) -> impl Iterator<Item = Vec<EdwardsPoint>> {
    (0..SCALAR_BITS.div_ceil(bits)).map(move |_| {
        let of_place =
            Vec::from_iter(successors(Some(point), |it| Some(it + point)).take(1 << (bits - 1)));
        let half = of_place[of_place.len() - 1];
        point = half + half;
        of_place
    })
}

/// Adds to each sum its scalar times a point, given that point's [`multiples`]. It needs only one place's at
/// a time. All inputs are public, so its timing gives nothing away.
fn add_products(
    sums: &mut [EdwardsPoint],
    multiples: impl Iterator<Item: AsRef<[EdwardsPoint]>>,
    scalars: &[Scalar],
) {
    let (mut digits, mut terms) = (Vec::new(), Vec::new());
    for (place, of_place) in multiples.enumerate() {
        let of_place = of_place.as_ref();
        let bits = of_place.len().ilog2() as usize + 1;
        digits.clear();
        digits.extend(scalars.iter().map(|it| signed_digit(it, place * bits, bits)));
        for (sums, digits) in sums.chunks_mut(FETCHED_AT_ONCE).zip(digits.chunks(FETCHED_AT_ONCE)) {
            terms.clear();
            terms.extend(digits.iter().map(|it| *term(of_place, *it)));
            for ((sum, digit), term) in sums.iter_mut().zip(digits).zip(&terms) {
                add_term(sum, *digit, term);
            }
        }
    }
}

/// The multiple for a digit of this size.
fn term(of_place: &[EdwardsPoint], digit: i32) -> &EdwardsPoint {
    &of_place[digit.unsigned_abs().saturating_sub(1) as usize]
}

fn add_term(sum: &mut EdwardsPoint, digit: i32, term: &EdwardsPoint) {
    match digit.cmp(&0) {
        Ordering::Greater => *sum += term,
        Ordering::Less => *sum -= term,
        Ordering::Equal => {}
    }
}

/// Booth's recoding: a digit's top bit counts against it, and for one in the next digit.
fn signed_digit(scalar: &Scalar, place: usize, bits: usize) -> i32 {
    let byte = |at: usize| i32::from(scalar.as_bytes().get(at).copied().unwrap_or(0));
    let from = |bit: usize| {
        (byte(bit / 8) | byte(bit / 8 + 1) << 8 | byte(bit / 8 + 2) << 16) >> (bit % 8)
    };
    let (digit, carry) =
        (from(place) & ((1 << bits) - 1), place.checked_sub(1).map_or(0, from) & 1);
    digit + carry - (digit >> (bits - 1) << bits)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ReachId, Reading};

    fn scalar(seed: u64) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&Sha512::digest(seed.to_le_bytes()).into())
    }

    /// As the holder of the secret `scalar(0)` signs, but with any point added to `R`.
    fn sign(key: &GroupKey, message: &[u8], nonce: Scalar, offset: EdwardsPoint) -> Signature {
        let r = (EdwardsPoint::mul_base(&nonce) + offset).compress().0;
        let with = |s: Scalar| {
            Signature::from_bytes(&[r, s.to_bytes()].concat().try_into().expect("64 bytes"))
        };
        with(nonce + Equation::new(message, &with(Scalar::ZERO), key).k * scalar(0))
    }

    fn altered(signature: Signature, alter: impl FnOnce(&mut [u8; 64])) -> Signature {
        let mut bytes = signature.to_bytes();
        alter(&mut bytes);
        Signature::from_bytes(&bytes)
    }

    /// A sound signature, or one of the kinds on which libraries differ, by turns.
    fn of_every_kind(key: &GroupKey, message: &[u8], turn: u64) -> Signature {
        let (nonce, small) = (scalar(turn + 1), EIGHT_TORSION[turn as usize % 8]);
        let sound = sign(key, message, nonce, EdwardsPoint::identity());
        match turn % 5 {
            0 => sound,
            1 => sign(key, message, nonce, small),
            2 => sign(key, message, Scalar::ZERO, small),
            3 => altered(sound, add_the_order_to_s),
            _ => altered(sound, |it| it[turn as usize / 8 % 64] ^= 1 << (turn % 8)),
        }
    }

    fn add_the_order_to_s(bytes: &mut [u8; 64]) {
        let mut carry = 1;
        for (byte, added) in bytes[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(added) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
    }

    #[test]
    fn many_readings_get_exactly_the_answers_of_the_single_check() {
        let none = EdwardsPoint::identity();
        for (count, key_offset) in [0, 23, 24, 72, 500, 4000]
            .map(|it| (it, none))
            .into_iter()
            .chain([(500, EIGHT_TORSION[1])])
        {
            let key = (EdwardsPoint::mul_base(&scalar(0)) + key_offset).compress();
            let key = GroupKey::from_bytes(&key.0).expect("a key");
            let reading = |epoch: u64| {
                let reading =
                    Reading { reach: ReachId(7), epoch, time_ms: epoch * 5000, level_mm: 3412 };
                let signature = of_every_kind(&key, reading.message().as_bytes(), epoch);
                SignedReading { reading, signature }
            };
            let readings = Vec::from_iter((0..count).map(reading));
            let singly = Vec::from_iter(readings.iter().map(|it| it.verify(&key).is_ok()));
            assert_eq!(key.verify_each(&readings), singly, "among {count}");
            if count == 500 {
                assert_eq!(PreparedKey::new(key).verify_each(&readings), singly);
            }
            assert_eq!(singly.contains(&true) && singly.contains(&false), count > 0);
        }
    }

    #[test]
    fn many_reports_get_exactly_the_answers_of_the_single_check() {
        let (charter, epoch, scale) = ([7; 32], 359_812_345, Scale::default());
        let keys = EIGHT_TORSION.map(|it| (EdwardsPoint::mul_base(&scalar(0)) + it).compress().0);
        let stations = keys.map(|it| PreparedStation::new(NodeKey(it)).expect("a key"));
        let claim = |turn: u64| {
            let (station, level_mm) = (&stations[turn as usize / 40 % 8], turn as i32);
            let text = Report { charter, epoch, level_mm, scale }.message();
            let signature = of_every_kind(&station.key, text.as_bytes(), turn);
            (
                station,
                SignedReport { station: NodeKey(station.key.to_bytes()), level_mm, signature },
            )
        };
        let checker = ReportChecker::default();
        for count in [0, 1, 30, 3200] {
            let claims = Vec::from_iter((0..count).map(claim));
            let reports = claims.iter().map(|it| it.1);
            let singly =
                Vec::from_iter(reports.filter(|it| it.verify(charter, epoch, scale).is_ok()));
            assert!((count / 40..=count).contains(&(singly.len() as u64)));
            assert_eq!(checker.genuine((charter, epoch, scale), claims), singly, "among {count}");
        }
        let misnamed = SignedReport { station: NodeKey(keys[1]), ..claim(0).1 };
        assert_eq!(checker.genuine((charter, epoch, scale), [(&stations[0], misnamed)]), []);
        assert!(
            EIGHT_TORSION.iter().all(|it| PreparedStation::new(NodeKey(it.compress().0)).is_none())
        );
    }

    #[test]
    fn the_digits_of_every_width_add_up_to_the_scalar() {
        let extremes = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX)];
        for scalar in (0..50).map(scalar).chain(extremes) {
            for bits in 2..=WIDEST_DIGIT_BITS {
                let sum = (0..SCALAR_BITS).step_by(bits).rfold(Scalar::ZERO, |sum, place| {
                    let digit = signed_digit(&scalar, place, bits);
                    let size = Scalar::from(digit.unsigned_abs());
                    assert!(digit.abs() <= 1 << (bits - 1));
                    sum * Scalar::from(1_u32 << bits) + if digit < 0 { -size } else { size }
                });
                assert_eq!(sum, scalar);
            }
        }
    }
}
