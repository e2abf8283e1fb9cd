//! Points, by their logarithms where those are known.

use std::array::TryFromSliceError;
use std::borrow::Borrow;

use real::traits::VartimeMultiscalarMul as _;

use self::Form::{Logarithm, Real};
use crate::montgomery::MontgomeryPoint;
use crate::scalar::clamp_integer;
use crate::{Scalar, memory};

#[derive(Clone, Copy, Debug, Eq)]
pub struct EdwardsPoint(Form);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    /// So many times the base point, and therefore without torsion.
    Logarithm(Scalar),
    Real(real::EdwardsPoint),
}

impl EdwardsPoint {
    fn real(&self) -> real::EdwardsPoint {
        match self.0 {
            Logarithm(it) => memory::point(it),
            Real(it) => it,
        }
    }

    pub fn mul_base(scalar: &Scalar) -> Self {
        Self(Logarithm(*scalar))
    }

    pub fn mul_clamped(self, bytes: [u8; 32]) -> Self {
        match self.0 {
            Logarithm(_) => self * Scalar::from_bytes_mod_order(clamp_integer(bytes)),
            Real(it) => Self(Real(it.mul_clamped(bytes))),
        }
    }

    pub fn mul_by_cofactor(&self) -> Self {
        self * Scalar::from(8_u8)
    }

    pub fn vartime_double_scalar_mul_basepoint(a: &Scalar, point: &Self, b: &Scalar) -> Self {
        point * a + Self::mul_base(b)
    }

    pub fn is_small_order(&self) -> bool {
        match self.0 {
            Logarithm(it) => it == Scalar::ZERO,
            Real(it) => it.is_small_order(),
        }
    }

    pub fn is_torsion_free(&self) -> bool {
        matches!(self.0, Logarithm(_)) || self.real().is_torsion_free()
    }

    pub fn compress(&self) -> CompressedEdwardsY {
        CompressedEdwardsY(match self.0 {
            Logarithm(it) => memory::encoding(it),
            Real(it) => it.compress().0,
        })
    }

    pub fn to_montgomery(&self) -> MontgomeryPoint {
        self.real().to_montgomery()
    }
}

impl Default for EdwardsPoint {
    fn default() -> Self {
        Self::mul_base(&Scalar::ZERO)
    }
}

impl PartialEq for EdwardsPoint {
    fn eq(&self, other: &Self) -> bool {
        match (self.0, other.0) {
            (Logarithm(a), Logarithm(b)) => a == b,
            _ => self.real() == other.real(),
        }
    }
}

operator!(Add, add, |a: EdwardsPoint, b: EdwardsPoint| -> EdwardsPoint {
    EdwardsPoint(match (a.0, b.0) {
        (Logarithm(a), Logarithm(b)) => Logarithm(a + b),
        _ => Real(a.real() + b.real()),
    })
});
operator!(Sub, sub, |a: EdwardsPoint, b: EdwardsPoint| -> EdwardsPoint {
    EdwardsPoint(match (a.0, b.0) {
        (Logarithm(a), Logarithm(b)) => Logarithm(a - b),
        _ => Real(a.real() - b.real()),
    })
});
operator!(Mul, mul, |point: EdwardsPoint, scalar: Scalar| -> EdwardsPoint {
    EdwardsPoint(match point.0 {
        Logarithm(it) => Logarithm(it * scalar),
        Real(it) => Real(real::EdwardsPoint::vartime_multiscalar_mul([scalar.0], [it])),
    })
});
operator!(Mul, mul, |scalar: Scalar, point: EdwardsPoint| -> EdwardsPoint { point * scalar });
additive!(EdwardsPoint);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CompressedEdwardsY(pub [u8; 32]);

impl CompressedEdwardsY {
    pub fn from_slice(bytes: &[u8]) -> Result<Self, TryFromSliceError> {
        bytes.try_into().map(Self)
    }

    pub const fn to_bytes(&self) -> [u8; 32] {
        self.0
    }

    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn decompress(&self) -> Option<EdwardsPoint> {
        let real = || real::edwards::CompressedEdwardsY(self.0).decompress().map(Real);
        memory::logarithm(self.0).map(Logarithm).or_else(real).map(EdwardsPoint)
    }
}

impl Default for CompressedEdwardsY {
    fn default() -> Self {
        EdwardsPoint::default().compress()
    }
}

pub mod constants {
    use super::{EdwardsPoint, Logarithm, Scalar};

    pub const ED25519_BASEPOINT_POINT: EdwardsPoint = EdwardsPoint(Logarithm(Scalar::ONE));
    pub const ED25519_BASEPOINT_TABLE: &EdwardsPoint = &ED25519_BASEPOINT_POINT;
}

pub mod traits {
    use super::{Borrow, EdwardsPoint, Scalar};

    pub trait Identity: Default {
        fn identity() -> Self {
            Self::default()
        }
    }

    pub trait IsIdentity: Identity + PartialEq {
        fn is_identity(&self) -> bool {
            *self == Self::identity()
        }
    }

    pub trait VartimeMultiscalarMul {
        fn optional_multiscalar_mul(
            scalars: impl IntoIterator<Item: Borrow<Scalar>>,
            points: impl IntoIterator<Item = Option<EdwardsPoint>>,
        ) -> Option<EdwardsPoint> {
            scalars.into_iter().zip(points).map(|(it, point)| Some(point? * it.borrow())).sum()
        }

        fn vartime_multiscalar_mul(
            scalars: impl IntoIterator<Item: Borrow<Scalar>>,
            points: impl IntoIterator<Item: Borrow<EdwardsPoint>>,
        ) -> EdwardsPoint {
            scalars.into_iter().zip(points).map(|(it, point)| point.borrow() * it.borrow()).sum()
        }
    }

    impl Identity for EdwardsPoint {}
    impl IsIdentity for EdwardsPoint {}
    impl VartimeMultiscalarMul for EdwardsPoint {}
}
