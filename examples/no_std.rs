//! Checks a reading in firmware, with neither `std` nor an allocator.
//!
//! `scripts/test lint` builds this as a static library, which fails if either is linked in.
#![no_std]

use basin_reading::{GroupKey, Reading, Signature, SignedReading};

pub fn is_genuine(key: &[u8; 32], reading: Reading, signature: &[u8; 64]) -> bool {
    let signed = SignedReading { reading, signature: Signature::from_bytes(signature) };
    GroupKey::from_bytes(key).is_ok_and(|key| signed.verify(&key).is_ok())
}

#[panic_handler]
fn halt(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
