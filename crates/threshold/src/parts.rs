//! A share, split among keepers so that its holder can get it back after losing its disk.
//!
//! The share, plus a pad that only the holder can work out, is the constant term of a polynomial `F`
//! with `F(x, y) = F(y, x)`. Keeper `i` gets the row `F(i, y)`. So a thief needs both the pad and enough
//! keepers: fewer rows say nothing of that term (Blom; Ben-Or, Goldwasser and Wigderson). The other
//! coefficients are hashes of the share: a holder that splits it again makes the same parts, and need
//! remember nothing.
//!
//! **A lost part.** `F(i, j)` lies in the rows of both `i` and `j`. So enough keepers can each give `j`
//! one point of its own row, and it learns nothing else. Every part lists the hash of each such point.

use std::collections::BTreeMap;

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};
use zeroize::Zeroizing;

use crate::encryption::Ciphertext;
use crate::{DecryptionKey, Error, Holder, Share, Sharing, group};

const SCALAR_BYTES: usize = 32;
/// A liar needs a second preimage. A collision serves only the holder, against its own share.
const CHECK_BYTES: usize = 16;
/// What the cipher adds.
const TAG_BYTES: usize = 16;

/// One keeper's part: its row's coefficients, the hashes of the points, and the holder's seal on those.
/// One of format 4 is a single sealed value, which only its holder can replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part(Vec<u8>);

/// A part that others carry to its keeper. Without the key not even its holder can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedPart(Vec<u8>);

/// What one keeper knows of another's part: a point, and all but the row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    value: [u8; SCALAR_BYTES],
    checks: Vec<u8>,
}

/// A [`Part`] as format 4 saved it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldPart(Ciphertext);

/// A [`WrappedPart`] as format 4 saved it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldWrappedPart(Ciphertext, [u8; TAG_BYTES]);

impl From<OldPart> for Part {
    fn from(old: OldPart) -> Self {
        Self(old.0.to_bytes())
    }
}

impl From<OldWrappedPart> for WrappedPart {
    fn from(old: OldWrappedPart) -> Self {
        Self([&old.0.to_bytes()[..], &old.1].concat())
    }
}

impl Part {
    /// Whether it is no longer than a part among so many keepers.
    pub fn fits(&self, keepers: usize) -> bool {
        self.0.len() <= max_part_bytes(keepers)
    }

    /// Whether it is of format 4, and so of no help to another keeper.
    pub fn is_old(&self) -> bool {
        Ciphertext::from_bytes(&self.0).is_some()
    }

    /// Each key must wrap one part only, which makes a constant nonce safe.
    pub fn wrap(&self, key: &[u8; 32]) -> WrappedPart {
        let bytes = ChaCha20Poly1305::new(key.into()).encrypt(&Default::default(), &self.0[..]);
        WrappedPart(bytes.expect("a part is not too long to encrypt"))
    }

    /// For that keeper alone.
    pub fn crossing(&self, needed: usize, keeper: Holder) -> Option<Crossing> {
        let (row, checks) = self.row(needed)?;
        Some(Crossing { value: group::evaluate(&row, keeper).to_bytes(), checks: checks.into() })
    }

    /// This keeper's part, if enough of the others have given crossings that agree. One of those is
    /// honest, so it is the very part that the holder made.
    pub fn repair(needed: usize, keeper: Holder, given: &[(Holder, &Crossing)]) -> Option<Self> {
        let mut by_checks: BTreeMap<&[u8], BTreeMap<_, _>> = BTreeMap::new();
        for (other, Crossing { value, checks }) in given {
            let value = group::scalar(*value).filter(|it| is_listed(checks, (*other, keeper), it));
            by_checks.entry(checks).or_default().extend(value.map(|it| (*other, it)));
        }
        let (checks, points) = by_checks.into_iter().find(|(_, it)| it.len() >= needed)?;
        let points = Vec::from_iter(points.into_iter().take(needed));
        Some(Self::of(&group::interpolate(&points), checks))
    }

    fn of(row: &[Scalar], checks: &[u8]) -> Self {
        Self(row.iter().flat_map(Scalar::as_bytes).chain(checks).copied().collect())
    }

    fn row(&self, needed: usize) -> Option<(Zeroizing<Vec<Scalar>>, &[u8])> {
        let (row, checks) = self.0.split_at_checked(needed * SCALAR_BYTES)?;
        let row = row.as_chunks().0.iter().map(|it| group::scalar(*it)).collect::<Option<_>>()?;
        (checks.len() > CHECK_BYTES).then(|| (Zeroizing::new(row), checks))
    }
}

impl WrappedPart {
    pub fn fits(&self, keepers: usize) -> bool {
        self.0.len() <= max_part_bytes(keepers) + TAG_BYTES
    }

    pub fn open(&self, key: &[u8; 32]) -> Option<Part> {
        ChaCha20Poly1305::new(key.into()).decrypt(&Default::default(), &self.0[..]).ok().map(Part)
    }
}

impl Crossing {
    pub fn fits(&self, keepers: usize) -> bool {
        self.checks.len() <= max_part_bytes(keepers)
    }
}

/// One way of splitting one holder's share.
pub struct Splitting<'a> {
    /// Names the sharing and the keepers. Under one name, the share and `needed` never change.
    pub name: [u8; 32],
    /// How many parts give the share back.
    pub needed: usize,
    /// How many it took in format 4, and among six keepers up to format 9: as many, or one more.
    pub old_needed: usize,
    pub sealing_key: &'a [u8; 32],
}

impl Splitting<'_> {
    /// The parts of so many keepers, in order.
    pub fn split(&self, share: &Share, keepers: usize) -> Vec<Part> {
        self.split_secret(share.secret(), keepers)
    }

    /// The same for the key that opens a share which is still to come.
    pub fn split_key(&self, key: &DecryptionKey, keepers: usize) -> Vec<Part> {
        self.split_secret(key.secret(), keepers)
    }

    fn split_secret(&self, secret: &Scalar, keepers: usize) -> Vec<Part> {
        let degrees = || 0..self.needed as u64;
        let column = |y| Vec::from_iter(degrees().map(|x| self.coefficient(secret, x, y)));
        let columns = Zeroizing::new(Vec::from_iter(degrees().map(column)));
        let row = |keeper| Vec::from_iter(columns.iter().map(|it| group::evaluate(it, keeper)));
        let rows = Zeroizing::new(Vec::from_iter((0..).take(keepers).map(row)));
        let mut checks = Vec::new();
        for (row, keeper) in rows.iter().zip(0..) {
            checks.extend((0..=keeper).flat_map(|other| check(&group::evaluate(row, other))));
        }
        checks.extend(self.seal(&checks));
        rows.iter().map(|row| Part::of(row, &checks)).collect()
    }

    /// `F(x, 0)`, less the pad, is the polynomial of format 4, or lacks just its highest term. So the parts
    /// of both formats fit together.
    fn coefficient(&self, secret: &Scalar, x: u64, y: u64) -> Scalar {
        let hash = Sha512::new_with_prefix(b"basin part coefficient v1")
            .chain_update(self.name)
            .chain_update(secret.as_bytes())
            .chain_update(x.max(y).to_le_bytes());
        match (x.max(y), x.min(y)) {
            (0, _) => secret + *self.pad(),
            (_, 0) => to_scalar(hash),
            (_, lesser) => to_scalar(hash.chain_update(lesser.to_le_bytes())),
        }
    }

    /// The share, if enough of these parts are genuine. The others are left out.
    pub fn join(
        &self,
        parts: impl IntoIterator<Item = (Holder, Part)>,
        sharing: &Sharing,
        holder: Holder,
    ) -> Result<Share, Error> {
        Share::checked(holder, &*self.join_secret(parts).ok_or(Error::Share)?, sharing)
    }

    /// The key, if enough of these parts are genuine. Only the holder can have sealed those.
    pub fn join_key(
        &self,
        parts: impl IntoIterator<Item = (Holder, Part)>,
    ) -> Option<DecryptionKey> {
        DecryptionKey::from_bytes(self.join_secret(parts)?.as_bytes())
    }

    fn join_secret(
        &self,
        parts: impl IntoIterator<Item = (Holder, Part)>,
    ) -> Option<Zeroizing<Scalar>> {
        let (mut new, mut all) = (BTreeMap::new(), BTreeMap::new());
        for (keeper, part) in parts {
            let Some((value, needed)) = self.open(keeper, &part) else { continue };
            if needed == self.needed {
                new.insert(keeper, value.clone());
            }
            all.insert(keeper, value);
        }
        let through =
            |points: Vec<_>| Zeroizing::new(group::interpolate(&Zeroizing::new(points)).to_vec());
        all.extend(new.clone());
        let points_of = |values: &BTreeMap<Holder, Zeroizing<Scalar>>, count| {
            (values.len() >= count)
                .then(|| Vec::from_iter(values.iter().take(count).map(|(at, it)| (*at, **it))))
        };
        if let Some(points) = points_of(&new, self.needed) {
            return through(points).first().copied().map(Zeroizing::new);
        }
        // The new values lack the old polynomial's highest term. With it, they give that very term.
        let points = points_of(&all, self.old_needed)?;
        let power = [vec![Scalar::ZERO; self.needed], vec![Scalar::ONE]].concat();
        let lack_at =
            |at| if new.contains_key(&at) { group::evaluate(&power, at) } else { Scalar::ZERO };
        let lack = through(points.iter().map(|(at, _)| (*at, lack_at(*at))).collect());
        let given = through(points);
        let highest = given.last()? * (Scalar::ONE - lack.last()?).invert();
        Some(Zeroizing::new(given.first()? + highest * lack.first()?))
    }

    /// `F(keeper, 0)` less the pad, and how many such parts it takes, if the part is genuine.
    fn open(&self, keeper: Holder, part: &Part) -> Option<(Zeroizing<Scalar>, usize)> {
        if let Some(old) = Ciphertext::from_bytes(&part.0) {
            let key = self.keyed::<Sha256>(b"basin part key v1").chain_update([keeper]);
            return Some((old.open(&Zeroizing::new(key.finalize().into()))?, self.old_needed));
        }
        [self.needed, self.old_needed].into_iter().find_map(|needed| {
            let (row, checks) = part.row(needed)?;
            let (hashes, seal) = checks.split_last_chunk()?;
            let is_on_it =
                |other| is_listed(hashes, (keeper, other), &group::evaluate(&row, other));
            let is_genuine = *seal == self.seal(hashes) && (0..).take(needed).all(is_on_it);
            row.first().filter(|_| is_genuine).map(|it| (Zeroizing::new(it - *self.pad()), needed))
        })
    }

    fn pad(&self) -> Zeroizing<Scalar> {
        Zeroizing::new(to_scalar(self.keyed(b"basin part pad v1")))
    }

    fn seal(&self, hashes: &[u8]) -> [u8; CHECK_BYTES] {
        shortened(self.keyed::<Sha256>(b"basin part seal v1").chain_update(Sha256::digest(hashes)))
    }

    fn keyed<H: Digest>(&self, domain: &[u8]) -> H {
        H::new_with_prefix(domain).chain_update(self.sealing_key).chain_update(self.name)
    }
}

fn max_part_bytes(keepers: usize) -> usize {
    keepers * SCALAR_BYTES + (pairs(keepers) + 1) * CHECK_BYTES
}

/// In either order, and each keeper with itself too.
fn pairs(keepers: usize) -> usize {
    keepers * (keepers + 1) / 2
}

/// Whether this is where the rows of these two keepers cross.
fn is_listed(checks: &[u8], (one, other): (Holder, Holder), value: &Scalar) -> bool {
    let at = pairs(one.max(other).into()) + usize::from(one.min(other));
    checks.as_chunks().0.get(at) == Some(&check(value))
}

fn check(value: &Scalar) -> [u8; CHECK_BYTES] {
    shortened(Sha256::new_with_prefix(b"basin part point v1").chain_update(value.as_bytes()))
}

fn shortened(hash: Sha256) -> [u8; CHECK_BYTES] {
    let whole = hash.finalize();
    std::array::from_fn(|at| whole[at])
}

fn to_scalar(hash: Sha512) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Zeroizing::new(hash.finalize().into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPLITTING: Splitting =
        Splitting { name: [1; 32], needed: 3, old_needed: 3, sealing_key: &[2; 32] };

    /// Written out, as that release made it.
    fn part_of_format_4(secret: &Scalar, needed: u64, keeper: Holder) -> Part {
        let coefficient = |degree: u64| {
            let input = [&b"basin part coefficient v1"[..], &[1; 32], secret.as_bytes()].concat();
            to_scalar(Sha512::new_with_prefix(input).chain_update(degree.to_le_bytes()))
        };
        let terms = Vec::from_iter([*secret].into_iter().chain((1..needed).map(coefficient)));
        let value = group::evaluate(&terms, keeper);
        let input = [&b"basin part key v1"[..], &[2; 32], &[1; 32], &[keeper]].concat();
        OldPart(Ciphertext::seal(&Sha256::digest(input).into(), &value)).into()
    }

    #[test]
    fn parts_of_both_formats_fit_together() {
        let secret = Scalar::from(7u8);
        let new = SPLITTING.split_secret(&secret, 4);
        for old_ones in 0..=3 {
            let part = |keeper: Holder| match keeper < old_ones {
                true => (keeper, part_of_format_4(&secret, 3, keeper)),
                false => (keeper, new[usize::from(keeper)].clone()),
            };
            assert_eq!(SPLITTING.join_secret((0..3).map(part)).as_deref(), Some(&secret));
        }
        assert_eq!(part_of_format_4(&secret, 3, 0).crossing(1, 0), None);
    }

    #[test]
    fn parts_of_which_six_keepers_needed_four_fit_with_those_of_which_they_need_three() {
        let (secret, splitting) = (Scalar::from(7u8), Splitting { old_needed: 4, ..SPLITTING });
        let old = Splitting { needed: 4, ..splitting }.split_secret(&secret, 6);
        let new = splitting.split_secret(&secret, 6);
        for (old_ones, count) in [(4, 4), (3, 3), (2, 4), (1, 3), (0, 3)] {
            let parts = (0..).zip(old[..old_ones].iter().chain(&new[old_ones..count]).cloned());
            let is_enough = count == 4 || old_ones == 0;
            assert_eq!(splitting.join_secret(parts).as_deref(), is_enough.then_some(&secret));
        }
    }

    /// Each keeper has no part, an old one or a new one.
    #[test]
    fn old_parts_still_give_a_share_back_where_fewer_are_now_needed() {
        let secret = Scalar::from(7u8);
        for (keepers, needed) in [(2u8, 1), (5, 3)] {
            let splitting = Splitting { needed, old_needed: needed + 1, ..SPLITTING };
            let new = splitting.split_secret(&secret, keepers.into());
            for case in 0..3u32.pow(keepers.into()) {
                let kind = |keeper: Holder| case / 3u32.pow(keeper.into()) % 3;
                let part = |keeper: Holder| match kind(keeper) {
                    0 => None,
                    1 => Some((keeper, part_of_format_4(&secret, needed as u64 + 1, keeper))),
                    _ => Some((keeper, new[usize::from(keeper)].clone())),
                };
                let count = |least| (0..keepers).filter(|it| kind(*it) >= least).count();
                let is_enough = count(2) >= needed || count(1) > needed;
                let joined = splitting.join_secret((0..keepers).filter_map(part));
                assert_eq!(joined.as_deref(), is_enough.then_some(&secret), "{case}");
            }
        }
    }

    #[test]
    fn a_part_with_any_byte_changed_is_left_out() {
        let part = SPLITTING.split_secret(&Scalar::from(7u8), 4).remove(1);
        assert!(SPLITTING.open(1, &part).is_some());
        for at in 0..part.0.len() {
            let mut spoiled = part.clone();
            spoiled.0[at] ^= 1;
            assert_eq!(SPLITTING.open(1, &spoiled), None, "{at}");
        }
    }

    #[test]
    fn a_lost_part_comes_back_from_enough_genuine_crossings_and_no_fewer() {
        for (needed, keepers) in [(1, 1), (2, 2), (3, 4), (4, 5), (11, 16)] {
            let splitting = Splitting { needed, old_needed: needed, ..SPLITTING };
            let [parts, false_parts] =
                [7u8, 8].map(|it| splitting.split_secret(&Scalar::from(it), keepers));
            assert!(parts.iter().all(|it| it.fits(keepers) && it.wrap(&[3; 32]).fits(keepers)));
            for (lost, keeper) in parts.iter().zip(0..) {
                let crossing = |part: &Part| part.crossing(needed, keeper).unwrap();
                let genuine = Vec::from_iter(parts.iter().map(crossing));
                let lie = Crossing { value: crossing(&false_parts[0]).value, ..genuine[0].clone() };
                let mut given = Vec::from_iter((0..).zip(&genuine).skip(keepers - needed));
                given.insert(0, (0, &lie));
                assert_eq!(Part::repair(needed, keeper, &given).as_ref(), Some(lost));
                given.pop();
                assert_eq!(Part::repair(needed, keeper, &given), None);
            }
        }
    }
}
