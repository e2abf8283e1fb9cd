//! Half-aggregation of Ed25519 signatures on one message (Chalkias, Garillot, Kondi and Nikolaenko,
//! 2021): each keeps its point, and the scalars are folded into one.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::group::{self, PointBytes};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HalfAggregate {
    points: Vec<PointBytes>,
    sum: [u8; 32],
}

impl HalfAggregate {
    /// The signatures have been checked.
    pub fn of(keys: &[PointBytes], message: &[u8], signatures: &[[u8; 64]]) -> Self {
        let half = |it: &[u8; 64], from: usize| std::array::from_fn(|at| it[from + at]);
        let points: Vec<_> = signatures.iter().map(|it| half(it, 0)).collect();
        let scalars = signatures.iter().map(|it| Scalar::from_bytes_mod_order(half(it, 32)));
        let sum: Scalar = weights(keys, message, &points).zip(scalars).map(|(z, s)| z * s).sum();
        Self { points, sum: sum.to_bytes() }
    }

    #[must_use]
    pub fn verify(&self, keys: &[PointBytes], message: &[u8]) -> bool {
        let Some(sum) = group::scalar(self.sum).filter(|_| keys.len() == self.points.len()) else {
            return false;
        };
        let (mut scalars, mut points) = (vec![-sum], vec![Some(ED25519_BASEPOINT_POINT)]);
        for (z, (key, point)) in
            weights(keys, message, &self.points).zip(keys.iter().zip(&self.points))
        {
            let challenge =
                wide(Sha512::new_with_prefix(point).chain_update(key).chain_update(message));
            scalars.extend([z, z * challenge]);
            points.extend([point, key].map(|it| CompressedEdwardsY(*it).decompress()));
        }
        EdwardsPoint::optional_multiscalar_mul(scalars, points)
            .is_some_and(|it| it.mul_by_cofactor().is_identity())
    }
}

fn wide(hash: Sha512) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

fn weights(
    keys: &[PointBytes],
    message: &[u8],
    points: &[PointBytes],
) -> impl Iterator<Item = Scalar> + use<> {
    let all = Sha512::new_with_prefix(b"basin half-aggregate v1")
        .chain_update((keys.len() as u64).to_le_bytes())
        .chain_update(keys.concat())
        .chain_update(points.concat())
        .chain_update(message);
    (0u64..).map(move |at| wide(all.clone().chain_update(at.to_le_bytes())))
}
