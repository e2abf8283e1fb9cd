//! The real scalars, behind the older interface.

use std::borrow::Borrow;

use digest::Digest;
use digest::consts::U64;
use rand_core::{CryptoRng, RngCore};
pub use real::scalar::clamp_integer;
use subtle::{Choice, ConstantTimeEq, CtOption};

use crate::memory;

#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Scalar(pub(crate) real::Scalar);

impl Scalar {
    pub const ZERO: Self = Self(real::Scalar::ZERO);
    pub const ONE: Self = Self(real::Scalar::ONE);

    pub fn from_bytes_mod_order(bytes: [u8; 32]) -> Self {
        Self(real::Scalar::from_bytes_mod_order(bytes))
    }

    pub fn from_bytes_mod_order_wide(bytes: &[u8; 64]) -> Self {
        Self(real::Scalar::from_bytes_mod_order_wide(bytes))
    }

    pub fn from_canonical_bytes(bytes: [u8; 32]) -> CtOption<Self> {
        let reduced = Self::from_bytes_mod_order(bytes);
        CtOption::new(reduced, u8::from(reduced.to_bytes() == bytes).into())
    }

    pub fn from_hash(hash: impl Digest<OutputSize = U64>) -> Self {
        Self::from_bytes_mod_order_wide(&hash.finalize().into())
    }

    pub fn random(rng: &mut (impl RngCore + CryptoRng + ?Sized)) -> Self {
        let mut bytes = [0; 64];
        rng.fill_bytes(&mut bytes);
        Self::from_bytes_mod_order_wide(&bytes)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    pub fn invert(&self) -> Self {
        memory::inverse(*self)
    }

    /// Returns the product of the inverses.
    pub fn batch_invert(scalars: &mut [Self]) -> Self {
        scalars.iter_mut().for_each(|it| *it = it.invert());
        scalars.iter().product()
    }
}

impl PartialEq for Scalar {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl ConstantTimeEq for Scalar {
    fn ct_eq(&self, other: &Self) -> Choice {
        u8::from(self == other).into()
    }
}

impl<T: Into<u128>> From<T> for Scalar {
    fn from(number: T) -> Self {
        Self(number.into().into())
    }
}

impl<T: Borrow<Self>> std::ops::MulAssign<T> for Scalar {
    fn mul_assign(&mut self, other: T) {
        *self = *self * other.borrow();
    }
}

operator!(Add, add, |a: Scalar, b: Scalar| -> Scalar { Scalar(a.0 + b.0) });
operator!(Sub, sub, |a: Scalar, b: Scalar| -> Scalar { Scalar(a.0 - b.0) });
operator!(Mul, mul, |a: Scalar, b: Scalar| -> Scalar { Scalar(a.0 * b.0) });
additive!(Scalar);

impl<T: Borrow<Self>> std::iter::Product<T> for Scalar {
    fn product<I: Iterator<Item = T>>(factors: I) -> Self {
        factors.fold(Self::ONE, |product, it| product * it.borrow())
    }
}
