//! A share, split among keepers so that its holder can get it back after losing its disk.
//!
//! The share is the constant term of a polynomial (Shamir), and each keeper gets one value, sealed
//! under a key that only the holder can work out. So a thief needs both that key and enough
//! keepers. The other coefficients are hashes of the share: a holder that splits it again makes the
//! same parts, and need remember nothing.

use std::collections::BTreeMap;

use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256, Sha512};
use zeroize::Zeroizing;

use crate::encryption::{Ciphertext, Wrapping};
use crate::{DecryptionKey, Error, Holder, Share, Sharing, group};

/// One keeper's part, which the keeper can neither read nor change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part(Ciphertext);

/// A part that others carry to its keeper. Without the key not even its holder can read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedPart(Wrapping);

impl Part {
    /// Each key must wrap one part only.
    pub fn wrap(&self, key: &[u8; 32]) -> WrappedPart {
        WrappedPart(self.0.wrap(key))
    }
}

impl WrappedPart {
    pub fn open(&self, key: &[u8; 32]) -> Option<Part> {
        self.0.open(key).map(Part)
    }
}

/// One way of splitting one holder's share.
pub struct Splitting<'a> {
    /// Names the sharing and the keepers. Under one name, the share and `needed` never change.
    pub name: [u8; 32],
    /// How many parts give the share back.
    pub needed: usize,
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
        let mut polynomial = Zeroizing::new(Vec::with_capacity(self.needed));
        polynomial.push(*secret);
        polynomial.extend((1..self.needed as u64).map(|degree| {
            let hash = Sha512::new_with_prefix(b"basin part coefficient v1")
                .chain_update(self.name)
                .chain_update(secret.as_bytes())
                .chain_update(degree.to_le_bytes());
            Scalar::from_bytes_mod_order_wide(&Zeroizing::new(hash.finalize().into()))
        }));
        let part = |keeper| {
            let value = Zeroizing::new(group::evaluate(&polynomial, keeper));
            Part(Ciphertext::seal(&self.key(keeper), &value))
        };
        (0..).take(keepers).map(part).collect()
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
        let open = |(keeper, part): (Holder, Part)| Some((keeper, part.0.open(&self.key(keeper))?));
        let values: BTreeMap<_, _> = parts.into_iter().filter_map(open).collect();
        if values.len() < self.needed {
            return None;
        }
        let weights = group::lagrange_weights(&values.keys().copied().collect::<Vec<_>>());
        let weighted = values.values().zip(weights).map(|(value, weight)| **value * weight);
        Some(Zeroizing::new(weighted.sum()))
    }

    fn key(&self, keeper: Holder) -> Zeroizing<[u8; 32]> {
        let hash = Sha256::new_with_prefix(b"basin part key v1")
            .chain_update(self.sealing_key)
            .chain_update(self.name)
            .chain_update([keeper]);
        Zeroizing::new(hash.finalize().into())
    }
}
