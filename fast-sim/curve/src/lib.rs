//! The part of `curve25519-dalek` 4 that Basin uses, for a process that plays every node.
//!
//! Such a process has itself made nearly every point that it meets, as a multiple of the base point.
//! So a point is kept as that multiple, its *logarithm*, and arithmetic on points is arithmetic on
//! scalars. The real curve is needed only to encode a new point, and for points of unknown origin.
//! Every answer and every byte is the one that the real library gives.
//!
//! It remembers every secret and takes variable time. **It must never be in a program that has a real key.**

/// Derives the owned and borrowed forms of an operator from one expression on copies.
macro_rules! operator {
    ($trait:ident, $method:ident, |$a:ident: $left:ty, $b:ident: $right:ty| -> $out:ty $body:block) => {
        impl std::ops::$trait<$right> for $left {
            type Output = $out;
            fn $method(self, $b: $right) -> $out {
                let $a = self;
                $body
            }
        }
        operator!(@borrowed $trait, $method, $out, &$left, $right);
        operator!(@borrowed $trait, $method, $out, $left, &$right);
        operator!(@borrowed $trait, $method, $out, &$left, &$right);
    };
    (@borrowed $trait:ident, $method:ident, $out:ty, $left:ty, $right:ty) => {
        impl std::ops::$trait<$right> for $left {
            type Output = $out;
            fn $method(self, other: $right) -> $out {
                std::ops::$trait::$method(self.to_owned(), other.to_owned())
            }
        }
    };
}

/// `+=`, `-=`, negation and sums, for a type that can add and subtract.
macro_rules! additive {
    ($type:ty) => {
        impl<T: Borrow<$type>> std::ops::AddAssign<T> for $type {
            fn add_assign(&mut self, other: T) {
                *self = *self + other.borrow();
            }
        }
        impl<T: Borrow<$type>> std::ops::SubAssign<T> for $type {
            fn sub_assign(&mut self, other: T) {
                *self = *self - other.borrow();
            }
        }
        impl std::ops::Neg for $type {
            type Output = $type;
            fn neg(self) -> $type {
                <$type>::default() - self
            }
        }
        impl std::ops::Neg for &$type {
            type Output = $type;
            fn neg(self) -> $type {
                -*self
            }
        }
        impl<T: Borrow<$type>> std::iter::Sum<T> for $type {
            fn sum<I: Iterator<Item = T>>(terms: I) -> Self {
                terms.fold(Self::default(), |sum, term| sum + term.borrow())
            }
        }
        impl zeroize::DefaultIsZeroes for $type {}
    };
}

pub mod edwards;
mod memory;
pub mod scalar;

pub use digest;

pub use self::edwards::{EdwardsPoint, constants, traits};
pub use self::scalar::Scalar;

pub mod montgomery {
    pub use real::montgomery::MontgomeryPoint;
}
