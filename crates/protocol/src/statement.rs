//! Hashing of values that are signed.

use serde::Serialize;
use sha2::{Digest as _, Sha256};

pub type Digest = [u8; 32];

/// The one encoding of a value, on the wire, on disk and under signatures.
pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every protocol type encodes into memory")
}

/// Hashes a value. Different purposes never give the same digest.
pub fn digest(purpose: &str, value: &impl Serialize) -> Digest {
    Sha256::digest(encode(&(purpose, value))).into()
}
